#include "server/answers/answer_writer.h"

#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "server/answers/value_text.h"

namespace tercet {
namespace {

constexpr int kMaxNarrowDigits = 18;  // of a DECIMAL that DuckDB stores in 64 bits

std::string FormatTable(const PackedRows& answer) {
  TextTable table;
  for (size_t column = 0; column < answer.column_names.size(); ++column)
    table.columns.push_back({answer.column_names[column], IsNumberType(answer.column_types[column])});
  answer.VisitRows([&](const SqlRow& row) {
    std::vector<std::string>& cells = table.rows.emplace_back(row.size());
    for (size_t column = 0; column < row.size(); ++column)
      cells[column] = IsNull(row[column]) ? "NULL" : FormatValue(row[column], answer.column_types[column]);
  });
  return FormatTextTable(std::move(table));
}

// Quotes an empty field, to tell it from NULL.
void AppendCsvField(std::string& csv, const std::string& text) {
  const auto is_special = [](char byte) {
    return byte == ',' || byte == '"' || byte == '#' || byte == '\n' || byte == '\r';
  };
  csv += text.empty() || std::ranges::any_of(text, is_special) ? QuoteIdentifier(text) : text;
}

// A spreadsheet may split unquoted text at a semicolon or a tab, so text is always quoted.
void AppendSpreadsheetText(std::string& csv, const std::string& text) {
  const size_t start = text.find_first_not_of(' ');
  const bool is_formula = start != std::string::npos && text.find_first_of("=+-@\t\r\n") == start;
  csv += QuoteIdentifier(is_formula ? "'" + text : text);
}

std::string FormatCsv(const PackedRows& answer, decltype(&AppendCsvField) append_text = AppendCsvField) {
  std::string csv;
  for (const std::string& name : answer.column_names) {
    append_text(csv, name);
    csv += ',';
  }
  csv.back() = '\n';
  answer.VisitRows([&](const SqlRow& row) {
    for (size_t column = 0; column < row.size(); ++column) {
      const auto append_field =
          answer.column_types[column].kind == TypeKind::kVarchar ? append_text : AppendCsvField;
      if (!IsNull(row[column])) append_field(csv, FormatValue(row[column], answer.column_types[column]));
      csv += ',';
    }
    csv.back() = '\n';
  });
  return csv;
}

// A number keeps all of its digits. JSON has no NaN or Infinity (RFC 8259), so those become strings.
std::string FormatJsonValue(const SqlValue& value, const SqlType& type) {
  if (IsNull(value)) return "null";
  if (const auto* real = std::get_if<double>(&value); real != nullptr && !std::isfinite(*real)) {
    if (std::isnan(*real)) return R"("NaN")";
    return *real < 0 ? R"("-Infinity")" : R"("Infinity")";
  }
  if (type.kind == TypeKind::kDecimal) return FormatScaledInteger(std::get<BigInt>(value), type.scale);
  std::string text = FormatValue(value, type);
  return IsNumberType(type) || type.kind == TypeKind::kBoolean ? text
                                                               : nlohmann::json(std::move(text)).dump();
}

std::string FormatJsonArray(const PackedRows& answer) {
  std::vector<std::string> prefixes;
  prefixes.reserve(answer.column_names.size());
  for (const std::string& name : answer.column_names)
    prefixes.push_back((prefixes.empty() ? "\n\t{" : ",") + nlohmann::json(name).dump() + ":");
  std::string json = "[";
  answer.VisitRows([&](const SqlRow& row) {
    for (size_t column = 0; column < row.size(); ++column)
      json.append(prefixes[column]).append(FormatJsonValue(row[column], answer.column_types[column]));
    json += "},";
  });
  if (json.ends_with(',')) json.pop_back();
  return json + "\n]\n";
}

// By column: whether it has an exact type of more than 18 digits, of which no value needs more than 18.
std::vector<bool> FindNarrowColumns(const PackedRows& answer) {
  std::vector<bool> is_narrow;
  is_narrow.reserve(answer.column_types.size());
  for (const SqlType& type : answer.column_types) {
    is_narrow.push_back(type.name.ends_with("HUGEINT") ||
                        (type.kind == TypeKind::kDecimal && type.precision > kMaxNarrowDigits &&
                         type.scale <= kMaxNarrowDigits));
  }
  const BigInt limit = GetPowerOfTen(kMaxNarrowDigits);
  answer.VisitRows([&](const SqlRow& row) {
    for (size_t column = 0; column < row.size(); ++column) {
      const auto* exact = std::get_if<BigInt>(&row[column]);
      if (exact != nullptr && mpz_cmpabs(exact->get_mpz_t(), limit.get_mpz_t()) >= 0)
        is_narrow[column] = false;
    }
  });
  return is_narrow;
}

// The query that reads `path`, which holds `csv`, the result of FormatCsv(answer).
std::string PrintCsvQuery(const PackedRows& answer, const std::string& csv,
                          const std::filesystem::path& path) {
  constexpr size_t kMinBufferBytes = size_t{1} << 20;
  std::vector<std::string> definitions;
  std::vector<std::string> outputs;
  const std::vector<bool> is_narrow = FindNarrowColumns(answer);
  for (size_t column = 0; column < answer.column_names.size(); ++column) {
    const std::string& type = answer.column_types[column].name;
    definitions.push_back(fmt::format("c{}: 'VARCHAR'", column));
    // DuckDB's cast from text to 128 bits divides for each digit, and takes 10 microseconds per value.
    const std::string narrow_cast = is_narrow[column] ? fmt::format("::DECIMAL({},{})", kMaxNarrowDigits,
                                                                    answer.column_types[column].scale)
                                                      : "";
    // DuckDB would write a HUGEINT to Parquet as a DOUBLE, and lose digits.
    outputs.push_back(fmt::format("c{}{}::{} AS {}", column, narrow_cast,
                                  type.ends_with("HUGEINT") ? "DECIMAL(38,0)" : type,
                                  QuoteIdentifier(answer.column_names[column])));
  }
  return fmt::format(
      "SELECT {0} FROM read_csv({1}, columns = {{{2}}}, auto_detect = false, header = true, delim = ',', "
      "quote = '\"', escape = '\"', new_line = '\\n', allow_quoted_nulls = false, hive_partitioning = false, "
      "max_line_size = {3}, buffer_size = {3})",
      fmt::join(outputs, ", "), QuoteString(path.string()), fmt::join(definitions, ", "),
      csv.size() + kMinBufferBytes);
}

std::string FormatParquet(const PackedRows& answer, const std::string& provenance) {
  const TemporaryDirectory directory;
  const std::filesystem::path csv_path = directory.GetPath() / "answer.csv";
  const std::filesystem::path parquet_path = directory.GetPath() / "answer.parquet";
  const std::string csv = FormatCsv(answer);
  GetSystemFileSystem().OpenForWriting(csv_path, WriteMode::kTruncateOwnerOnly)->Append(csv);
  try {
    DuckDbConnection(DuckDbDatabase({.enable_external_access = true}))
        .Execute(fmt::format(
            "COPY ({}) TO {} (FORMAT parquet{})", PrintCsvQuery(answer, csv, csv_path),
            QuoteString(parquet_path.string()),
            provenance.empty() ? "" : ", KV_METADATA {tercet_provenance: " + QuoteString(provenance) + "}"));
  } catch (const DuckDbError& error) {
    if (error.GetKind() != DuckDbErrorKind::kData) throw EnvironmentError(error.what());
    throw UserError(fmt::format("the answer does not fit this format; fetch it as CSV ({})", error.what()));
  }
  return ReadFile(parquet_path);
}

}  // namespace

std::string FormatAnswer(const PackedRows& answer, AnswerFormat format, const std::string& provenance) {
  Check(!answer.column_names.empty(), "the answer has no columns");
  switch (format) {
    case AnswerFormat::kTable:
      return FormatTable(answer);
    case AnswerFormat::kCsv:
      return FormatCsv(answer);
    case AnswerFormat::kSpreadsheet:
      return "\xEF\xBB\xBF" + FormatCsv(answer, AppendSpreadsheetText);
    case AnswerFormat::kJson:
      return FormatJsonArray(answer);
    case AnswerFormat::kParquet:
      return FormatParquet(answer, provenance);
  }
  FailCheck("unknown AnswerFormat");
}

void WriteAnswer(const PackedRows& answer, AnswerFormat format, const std::filesystem::path& path,
                 const std::string& provenance) {
  WriteFileAtomically(std::filesystem::absolute(path), FormatAnswer(answer, format, provenance));
}

}  // namespace tercet
