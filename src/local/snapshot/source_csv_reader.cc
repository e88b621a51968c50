#include "local/snapshot/source_csv_reader.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxTitleLineCount = 50;
const std::vector<std::string> kSeparators = {",", ";", "\t", "|"};

std::string NormalizeName(const std::string& name) {
  const size_t first = name.find_first_not_of(' ');
  if (first == std::string::npos) return "";
  std::string normalized = ToLowerCase(name.substr(first, name.find_last_not_of(' ') + 1 - first));
  std::ranges::replace(normalized, ' ', '_');
  return normalized;
}

std::vector<std::string> SplitHeader(std::string_view line, std::string_view separator) {
  std::vector<std::string> names(1);
  for (bool is_quoted = false; !line.empty();) {
    const bool is_separator = !is_quoted && line.starts_with(separator);
    if (is_separator) {
      names.emplace_back();
    } else if (line[0] == '"') {
      is_quoted = !is_quoted;
    } else {
      names.back() += line[0];
    }
    line.remove_prefix(is_separator ? separator.size() : 1);
  }
  std::ranges::transform(names, names.begin(), NormalizeName);
  return names;
}

std::string GetText(const SqlValue& value) {
  return std::holds_alternative<std::string>(value) ? std::get<std::string>(value) : "";
}

std::string GetFieldName(size_t field) { return std::format("field_{}", field); }

std::string FormatCommonOptions(const SourceFile& file) {
  return std::format("{}, auto_detect = false, header = false, hive_partitioning = false, encoding = {}",
                     QuoteInputPath(file.path),
                     QuoteString(file.csv_format.encoding.empty() ? "utf-8" : file.csv_format.encoding));
}

}  // namespace

bool SkipsEmptyRows(const TableDefinition& table, const CsvFormat& format) {
  if (!format.empty_rows.empty()) return format.empty_rows == "skip";
  return table.owner_column || !std::ranges::all_of(table.columns, &ColumnDefinition::is_nullable);
}

CsvReader::CsvReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file)
    : database_(database), table_(table), file_(file) {
  FindHeader();
  MatchColumns();
  CountTitleRecords();
}

// A blank line is NULL.
std::string CsvReader::FormatLines() const {
  return std::format(
      "read_csv({}, delim = chr(1), quote = '', escape = '', strict_mode = false, columns = {{line: "
      "'VARCHAR'}})",
      FormatCommonOptions(file_));
}

std::string CsvReader::FormatRecords(size_t skipped_record_count, std::string_view extra_options) const {
  std::vector<std::string> fields(field_names_.size());
  for (size_t field = 0; field < fields.size(); ++field) fields[field] = GetFieldName(field) + ": 'VARCHAR'";
  return std::format(
      R"(read_csv({}, delim = {}, quote = '"', escape = '"', allow_quoted_nulls = {}, nullstr = ['', {}], )"
      "skip = {}, columns = {{{}}}{})",
      FormatCommonOptions(file_), QuoteString(separator_), file_.csv_format.quoted_empty == "null",
      QuoteString(file_.csv_format.null_text), skipped_record_count, JoinSql(fields), extra_options);
}

// Takes the first line and separator that name the most columns, so that an error can list the missing one.
void CsvReader::FindHeader() {
  const std::vector<SqlRow> lines =
      database_.GetConnection()
          .QueryRows(std::format("FROM {} LIMIT {}", FormatLines(), kMaxTitleLineCount + 1))
          .rows;
  const std::string& stated_separator = file_.csv_format.separator;
  std::pair<size_t, size_t> best_counts;  // of the table's columns, and of all fields
  for (size_t index = 0; index < lines.size() && best_counts.first < table_.columns.size(); ++index) {
    for (const std::string& separator :
         stated_separator.empty() ? kSeparators : std::vector{stated_separator}) {
      std::vector<std::string> names = SplitHeader(GetText(lines[index][0]), separator);
      const size_t match_count = std::ranges::count_if(table_.columns, [&](const ColumnDefinition& column) {
        return std::ranges::count(names, NormalizeName(column.name)) > 0;
      });
      if (match_count == 0 || std::pair(match_count, names.size()) <= best_counts) continue;
      best_counts = {match_count, names.size()};
      separator_ = separator;
      header_line_ = GetText(lines[index][0]);
      field_names_ = std::move(names);
      header_line_index_ = index;
    }
  }
  if (best_counts.first > 0) return;
  throw UserError(
      std::format("{}: none of the first {} lines is a header that names a column of {}, such as {}; add a "
                  "header, or state "
                  "--separator or --encoding",
                  file_.path, kMaxTitleLineCount + 1, table_.name, table_.columns.at(0).name));
}

void CsvReader::MatchColumns() {
  for (const ColumnDefinition& column : table_.columns) {
    const std::string name = NormalizeName(column.name);
    if (const auto count = std::ranges::count(field_names_, name); count != 1) {
      throw UserError(std::format("{}: line {}: column {} is {}; the file has the columns {}", file_.path,
                                  header_line_index_ + 1, column.name, count == 0 ? "missing" : "repeated",
                                  JoinSql(field_names_)));
    }
    column_fields_.push_back(std::ranges::find(field_names_, name) - field_names_.begin());
  }
}

// Checks against DuckDB's own parser where the header is, since skipping one record too many would lose a
// row.
void CsvReader::CountTitleRecords() {
  for (size_t index = header_line_index_ + 1; index-- > 0;) {
    const RowSet records = database_.GetConnection().QueryRows(
        std::format("FROM {} LIMIT 1", FormatRecords(index, ", ignore_errors = true")));
    if (records.rows.empty() || !std::ranges::all_of(column_fields_, [&](size_t field) {
          return NormalizeName(GetText(records.rows[0][field])) == field_names_[field];
        })) {
      continue;
    }
    header_record_index_ = index;
    return;
  }
  throw UserError(std::format("{}: line {}: the header, or the title above it, has a misplaced quote",
                              file_.path, header_line_index_ + 1));
}

std::string CsvReader::FormatRowFilter() const {
  if (!SkipsEmptyRows(table_, file_.csv_format)) return "TRUE";
  // Some exporters quote the fields of an empty row. Such a row is data only if it can be valid.
  const bool can_be_blank = std::ranges::all_of(table_.columns, [](const ColumnDefinition& column) {
    return column.is_nullable || column.type.kind == TypeKind::kVarchar;
  });
  std::vector<std::string> fields(field_names_.size());
  for (size_t field = 0; field < fields.size(); ++field) {
    fields[field] =
        can_be_blank ? GetFieldName(field) : std::format("nullif(trim({}), '')", GetFieldName(field));
  }
  return std::format("coalesce({}) IS NOT NULL", JoinSql(fields));
}

std::string CsvReader::FormatTextRows() const {
  std::vector<std::string> items;
  for (size_t column = 0; column < table_.columns.size(); ++column) {
    std::string value = GetFieldName(column_fields_[column]);
    if (table_.columns[column].type.kind != TypeKind::kVarchar) {
      value = std::format("nullif(trim({}), '')", value);
    } else if (file_.csv_format.trims_spaces) {
      value = std::format("if({0} = '', '', nullif(trim({0}), ''))", value);
    }
    items.push_back(value + " AS " + GetPositionalName(column));
  }
  return std::format("(SELECT {} FROM {} WHERE {})", JoinSql(items), FormatRecords(header_record_index_ + 1),
                     FormatRowFilter());
}

// DuckDB's reader drops blank lines and joins the lines of a quoted value, so this counts non-blank lines.
uint64_t CsvReader::FindLineNumber(uint64_t row_number) const {
  const std::string record_text =
      field_names_.size() == 1 ? R"('"' || field_0 || '"')" : R"('"' || concat_ws(',', *COLUMNS(*)) || '"')";
  const RowSet result = database_.GetConnection().QueryRows(std::format(
      R"(WITH records AS (SELECT *, coalesce(len(regexp_extract_all({}, '[^\r\n]+')), 0) AS line_count FROM {}),
         starts AS (SELECT *, sum(line_count) OVER (ROWS UNBOUNDED PRECEDING) - line_count AS start FROM records),
         lines AS (SELECT line, row_number() OVER () AS number FROM {}),
         data_lines AS (SELECT number, row_number() OVER () - 1 AS start FROM lines
                        WHERE line IS NOT NULL AND number > {})
         SELECT number FROM data_lines WHERE start = (SELECT start FROM starts WHERE {} LIMIT 1 OFFSET {}))",
      record_text, FormatRecords(header_record_index_ + 1), FormatLines(), header_line_index_ + 1,
      FormatRowFilter(), row_number - 1));
  // A file of one column can end in blank lines that are rows.
  if (result.rows.empty()) return header_line_index_ + 1 + row_number;
  return std::get<BigInt>(result.rows[0][0]).get_ui();
}

}  // namespace tercet
