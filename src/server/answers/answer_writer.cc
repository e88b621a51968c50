#include "server/answers/answer_writer.h"

#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "local/columnar/parquet_writer.h"
#include "local/snapshot/table_columns.h"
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

// Writes each value's text to a Parquet file, whose columns have positional names.
void WriteValueTexts(const PackedRows& answer, const std::filesystem::path& path) {
  constexpr size_t kRowGroupBytes = 16 << 20;
  std::vector<NamedColumn> columns;
  columns.reserve(answer.column_names.size());
  for (size_t column = 0; column < answer.column_names.size(); ++column)
    columns.push_back({GetPositionalName(column), kVarcharType});
  ParquetWriter writer(path, columns, false);
  std::vector<ColumnVector> vectors(columns.size(), ColumnVector(kVarcharType));
  size_t byte_count = 0;
  const auto write_row_group = [&] {
    const std::vector<uint32_t> rows = ListRowIndexes(vectors.front().values.size());
    for (ColumnVector& vector : vectors)
      writer.AppendColumn(std::exchange(vector, ColumnVector(kVarcharType)), rows);
    byte_count = 0;
  };
  answer.VisitRows([&](const SqlRow& row) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string text =
          IsNull(row[column]) ? "" : FormatValue(row[column], answer.column_types[column]);
      vectors[column].AppendString(IsNull(row[column]) ? std::nullopt
                                                       : std::optional<std::string_view>(text));
      byte_count += sizeof(int64_t) + text.size();
    }
    if (byte_count > kRowGroupBytes) write_row_group();
  });
  write_row_group();
  writer.WriteFooter();
}

// The query that restores `answer` from the file of WriteValueTexts.
std::string PrintValueQuery(const PackedRows& answer, const std::filesystem::path& path) {
  std::vector<std::string> outputs;
  const std::vector<bool> is_narrow = FindNarrowColumns(answer);
  for (size_t column = 0; column < answer.column_names.size(); ++column) {
    const std::string& type = answer.column_types[column].name;
    // DuckDB's cast from text to 128 bits divides for each digit, and takes 10 microseconds per value.
    const std::string narrow_cast = is_narrow[column] ? fmt::format("::DECIMAL({},{})", kMaxNarrowDigits,
                                                                    answer.column_types[column].scale)
                                                      : "";
    // DuckDB would write a HUGEINT to Parquet as a DOUBLE, and lose digits.
    outputs.push_back(fmt::format("texts.{}{}::{} AS {}", GetPositionalName(column), narrow_cast,
                                  type.ends_with("HUGEINT") ? "DECIMAL(38,0)" : type,
                                  QuoteIdentifier(answer.column_names[column])));
  }
  return fmt::format("SELECT {} FROM read_parquet({}, hive_partitioning = false) AS texts",
                     fmt::join(outputs, ", "), QuoteInputPath(path));
}

// DuckDB's dictionaries merge values that compare equal: 0.0 and -0.0, or the intervals 1 month and 30 days.
bool PermitsDictionaries(const PackedRows& answer) {
  bool has_negative_zero = false;
  answer.VisitRows([&](const SqlRow& row) {
    for (const SqlValue& value : row) {
      const auto* real = std::get_if<double>(&value);
      has_negative_zero |= real != nullptr && *real == 0 && std::signbit(*real);
    }
  });
  return !has_negative_zero && std::ranges::count(answer.column_types, TypeKind::kOther, &SqlType::kind) == 0;
}

std::string FormatParquet(const PackedRows& answer, const std::string& provenance) {
  const TemporaryDirectory directory;
  const std::filesystem::path text_path = directory.GetPath() / "texts.parquet";
  const std::filesystem::path parquet_path = directory.GetPath() / "answer.parquet";
  WriteValueTexts(answer, text_path);
  try {
    DuckDbConnection(DuckDbDatabase({.enable_external_access = true}))
        .Execute(fmt::format(
            "COPY ({}) TO {} (FORMAT parquet{}{})", PrintValueQuery(answer, text_path),
            QuoteString(parquet_path.string()),
            PermitsDictionaries(answer) ? "" : ", DICTIONARY_SIZE_LIMIT 0",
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
