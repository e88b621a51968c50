#include "local/snapshot/source_csv_conversion.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxQuotedValueLength = 100;

class CsvConverter {
 public:
  CsvConverter(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
               const CsvReader& reader)
      : database_(database), table_(table), file_(file), reader_(reader), source_(reader_.FormatTextRows()) {}

  std::string ConvertRows() {
    const std::vector<std::string> names = GetPositionalNames(GetAllColumnIndexes(table_));
    const SqlRow flags = FlagColumns();
    std::vector<std::string> texts;
    std::vector<std::string> items;
    for (size_t column = 0; column < names.size(); ++column) {
      const SqlType& type = table_.columns[column].type;
      std::string text = names[column];
      if (IsSet(flags[column])) {
        if (type.kind == TypeKind::kVarchar) RefuseText(column);
        text = ChooseSpelling(column).canonical_text;
      }
      texts.push_back(text + " AS " + names[column]);
      items.push_back(FormatTextCast(names[column], type) + " AS " + names[column]);
    }
    return fmt::format("(SELECT {} FROM (SELECT {} FROM {}))", JoinSql(items), JoinSql(texts), source_);
  }

 private:
  static bool IsSet(const SqlValue& flag) { return flag == SqlValue(BigInt(1)); }

  bool IsPartitionColumn(size_t column) const { return !reader_.GetLayout().column_fields.contains(column); }

  // Exporters name a partition's directory in DuckDB's spelling, whatever the options of its files.
  std::string FormatPlainFlag(size_t column) const {
    const std::string name = GetPositionalName(column);
    const CsvFormat& format =
        IsPartitionColumn(column) ? CsvFormat{.decimal_separator = "."} : file_.csv_format;
    return fmt::format(
        "bool_or({} IS NOT NULL AND ({}) IS NOT TRUE)", name,
        FormatPlainCheck(name, table_.columns[column].type, format, reader_.GetLayout().separator));
  }

  // A file with a space after each separator would store keys that match no other owner's.
  std::string FormatSpaceFlag(size_t column) const {
    if (file_.csv_format.trims_spaces || IsPartitionColumn(column)) return "FALSE";
    return fmt::format("{}(starts_with({}, ' '))",
                       reader_.GetLayout().is_header_padded ? "bool_or" : "bool_and",
                       GetPositionalName(column));
  }

  // Also flags a column of a file that quotes every field, and so spells NULL and the empty string alike.
  std::string FormatTextFlag(size_t column) const {
    const CsvFormat& format = file_.csv_format;
    if (!reader_.GetLayout().is_header_quoted || IsPartitionColumn(column) ||
        !table_.columns[column].is_nullable || !format.quoted_empty.empty() || !format.null_text.empty()) {
      return FormatSpaceFlag(column);
    }
    return fmt::format("{0} OR (bool_or({1} = '') AND count({1}) = count(*))", FormatSpaceFlag(column),
                       GetPositionalName(column));
  }

  // One scan, which is all that a clean file costs. Flags each column that needs more than a plain cast.
  SqlRow FlagColumns() {
    std::vector<std::string> items;
    items.reserve(table_.columns.size());
    for (size_t column = 0; column < table_.columns.size(); ++column) {
      const bool is_text = table_.columns[column].type.kind == TypeKind::kVarchar;
      items.push_back(is_text ? FormatTextFlag(column) : FormatPlainFlag(column));
    }
    return database_.GetConnection()
        .QueryRows(fmt::format("SELECT {} FROM {}", JoinSql(items), source_))
        .rows[0];
  }

  // For each SQL condition, the number of the first row that satisfies it, or zero.
  std::vector<uint64_t> FindFirstRows(const std::vector<std::string>& conditions) {
    std::vector<std::string> items;
    items.reserve(conditions.size());
    for (const std::string& condition : conditions) {
      items.push_back(fmt::format("coalesce(min(if({}, position, NULL)), 0)", condition));
    }
    const RowSet result = database_.GetConnection().QueryRows(fmt::format(
        "SELECT {} FROM (SELECT *, row_number() OVER () AS position FROM {})", JoinSql(items), source_));
    std::vector<uint64_t> row_numbers;
    for (const SqlValue& value : result.rows[0]) row_numbers.push_back(std::get<BigInt>(value).get_ui());
    return row_numbers;
  }

  // As FindFirstRows, among the rows in which `column` is not NULL.
  std::vector<uint64_t> FindFirstValues(size_t column, const std::vector<std::string>& conditions) {
    const std::string name = GetPositionalName(column);
    std::vector<std::string> restricted_conditions;
    restricted_conditions.reserve(conditions.size());
    for (const std::string& condition : conditions) {
      restricted_conditions.push_back(fmt::format("{} IS NOT NULL AND ({})", name, condition));
    }
    return FindFirstRows(restricted_conditions);
  }

  Spelling ChooseSpelling(size_t column) {
    const SqlType& type = table_.columns[column].type;
    const std::vector<Spelling> spellings = ListSpellings(GetPositionalName(column), type, file_.csv_format);
    std::vector<std::string> conditions;
    conditions.reserve(spellings.size());
    for (const Spelling& spelling : spellings) conditions.push_back(spelling.canonical_text + " IS NULL");
    const std::vector<uint64_t> mismatch_rows = FindFirstValues(column, conditions);
    std::vector<Spelling> matches;
    for (size_t index = 0; index < spellings.size(); ++index) {
      if (mismatch_rows[index] == 0) matches.push_back(spellings[index]);
    }
    if (matches.empty()) RefuseInvalidValue(column, std::ranges::max(mismatch_rows));

    const std::string& text = matches[0].canonical_text;
    conditions = {fmt::format("({}) IS NOT TRUE", FormatExactnessCheck(text, type))};
    for (size_t index = 1; index < matches.size(); ++index) {
      conditions.push_back(fmt::format("{} <> {}", text, matches[index].canonical_text));
    }
    const std::vector<uint64_t> violation_rows = FindFirstValues(column, conditions);
    for (size_t index = 1; index < matches.size(); ++index) {
      if (violation_rows[index] == 0) continue;
      RefuseValue(column, violation_rows[index],
                  fmt::format(" is ambiguous; state {} or {}", matches[0].option, matches[index].option));
    }
    if (violation_rows[0] != 0) RefuseInvalidValue(column, violation_rows[0]);
    return matches[0];
  }

  [[noreturn]] void RefuseValue(size_t column, uint64_t row_number, const std::string& cause) {
    const RowSet value = database_.GetConnection().QueryRows(
        fmt::format("SELECT left({}, {}) FROM {} LIMIT 1 OFFSET {}", GetPositionalName(column),
                    kMaxQuotedValueLength, source_, row_number - 1));
    throw UserError(fmt::format("{}: line {}, column {}: the value {}{}", file_.path,
                                reader_.FindLineNumber(row_number), table_.columns[column].name,
                                std::get<std::string>(value.rows.at(0)[0]), cause));
  }

  [[noreturn]] void RefuseInvalidValue(size_t column, uint64_t row_number) {
    const SqlType& type = table_.columns[column].type;
    RefuseValue(
        column, row_number,
        fmt::format(" is not a valid {} ({})", type.name, DescribeExpectedSpelling(type, file_.csv_format)));
  }

  [[noreturn]] void RefuseText(size_t column) {
    const std::string name = GetPositionalName(column);
    const std::vector<uint64_t> row_numbers =
        FindFirstRows({fmt::format("starts_with({}, ' ')", name), name + " = ''"});
    if (IsSet(database_.GetConnection()
                  .QueryRows(fmt::format("SELECT {} FROM {}", FormatSpaceFlag(column), source_))
                  .rows[0][0])) {
      RefuseValue(column, row_numbers[0],
                  " starts with a space, as the other fields do; state --trim-spaces, or use Parquet if the "
                  "spaces belong to the values");
    }
    RefuseValue(
        column, row_numbers[1],
        R"("" is ambiguous in a file that quotes every field; state --quoted-empty null or --quoted-empty text)");
  }

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  const CsvReader& reader_;
  const std::string source_;
};

}  // namespace

std::string ConvertCsvRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                           const CsvReader& reader) {
  return CsvConverter(database, table, file, reader).ConvertRows();
}

}  // namespace tercet
