#include "local/snapshot/source_csv_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/ascii.h"
#include "common/error.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/source_csv_text.h"
#include "local/snapshot/source_paths.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxTitleLineCount = 50;
constexpr size_t kMaxFieldCount = 4096;
const std::vector<std::string> kSeparators = {",", ";", "\t", "|"};

std::string NormalizeName(const std::string& name) {
  const size_t first = name.find_first_not_of(' ');
  if (first == std::string::npos) return "";
  std::string normalized = ConvertToLowerCase(name.substr(first, name.find_last_not_of(' ') + 1 - first));
  std::ranges::replace(normalized, ' ', '_');
  std::ranges::replace(normalized, '\n', '_');
  std::erase(normalized, '\r');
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

std::string GetFieldName(size_t field) { return fmt::format("field_{}", field); }

std::vector<std::string> ListSeparators(const CsvFormat& format) {
  if (format.separator.size() > 1) return {std::string{kUnitSeparator}};
  return format.separator.empty() ? kSeparators : std::vector{format.separator};
}

// The line at `index`, with the following ones up to the end of its last quoted field. Unchanged if there is
// no end.
std::string JoinQuotedLines(const std::vector<std::string>& lines, size_t index) {
  std::string record = lines[index];
  for (size_t next = index + 1; std::ranges::count(record, '"') % 2 == 1; ++next) {
    if (next == lines.size()) return lines[index];
    record += '\n' + lines[next];
  }
  return record;
}

}  // namespace

bool SkipsEmptyRows(const TableDefinition& table, const CsvFormat& format) {
  if (!format.empty_rows.empty()) return format.empty_rows == "skip";
  return table.owner_column || !std::ranges::all_of(table.columns, &ColumnDefinition::is_nullable);
}

CsvReader::CsvReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file)
    : database_(database), table_(table), file_(file), text_path_(file.path) {
  if (file.needs_normalization) WriteNormalizedCsv(file, text_path_ = database.MakeTemporaryPath());
  file.csv_format.has_no_header ? AssumeSchemaOrder() : FindHeader();
  if (field_names_.size() > kMaxFieldCount) {
    throw UserError(fmt::format("{}: line {} has {} fields, but at most {} are supported", file.path,
                                header_line_index_ + 1, field_names_.size(), kMaxFieldCount));
  }
  MatchColumns();
  if (!file.csv_format.has_no_header) CountTitleRecords();
}

// The parallel reader guesses where a record starts, and fails on some quoted line breaks and blank lines.
// The other one silently drops the rows after an unclosed quote, for which ScanCsvText checks.
std::string CsvReader::FormatCommonOptions() const {
  const std::string extension = ConvertToLowerCase(text_path_.extension());
  const std::map<std::string, std::string> compressions = {{".gz", "gzip"}, {".zst", "zstd"}};
  return fmt::format(
      "{}, auto_detect = false, header = false, hive_partitioning = false, parallel = {}, compression = '{}'",
      QuoteInputPath(text_path_), !file_.needs_sequential_reader,
      compressions.contains(extension) ? compressions.at(extension) : "none");
}

// A blank line is NULL.
std::string CsvReader::FormatLines() const {
  return fmt::format(
      "read_csv({}, delim = chr(1), quote = '', escape = '', strict_mode = false, columns = {{line: "
      "'VARCHAR'}})",
      FormatCommonOptions());
}

std::string CsvReader::FormatRecords(size_t skipped_record_count, std::string_view extra_options) const {
  std::vector<std::string> fields(field_names_.size());
  for (size_t field = 0; field < fields.size(); ++field) fields[field] = GetFieldName(field) + ": 'VARCHAR'";
  // In a file of one column, DuckDB 1.5.1 reads a blank line once for each empty string in nullstr.
  const std::string& null_text = file_.csv_format.null_text;
  return fmt::format(
      R"(read_csv({}, delim = {}, quote = '"', escape = {}, allow_quoted_nulls = {}, nullstr = [''{}], )"
      "skip = {}, columns = {{{}}}{})",
      FormatCommonOptions(), QuoteString(separator_),
      QuoteString(file_.csv_format.escape.empty() ? "\"" : file_.csv_format.escape),
      file_.csv_format.quoted_empty == "null", null_text.empty() ? "" : ", " + QuoteString(null_text),
      skipped_record_count, JoinSql(fields), extra_options);
}

// Enough for a title and a header with line breaks.
std::vector<std::string> CsvReader::ReadFirstLines() const {
  std::vector<std::string> lines;
  const std::string sql = fmt::format("FROM {} LIMIT {}", FormatLines(), 4 * kMaxTitleLineCount);
  for (const SqlRow& row : database_.GetConnection().QueryRows(sql).rows) lines.push_back(GetText(row[0]));
  return lines;
}

// Takes the first separator that gives the first record that many fields.
void CsvReader::AssumeSchemaOrder() {
  for (const ColumnDefinition& column : table_.columns) {
    if (!file_.partition_values.contains(ConvertToLowerCase(column.name)))
      field_names_.push_back(NormalizeName(column.name));
  }
  const std::vector<std::string> lines = ReadFirstLines();
  const std::vector<std::string> separators = ListSeparators(file_.csv_format);
  const auto separator = std::ranges::find_if(separators, [&](const std::string& candidate) {
    return !lines.empty() && SplitHeader(JoinQuotedLines(lines, 0), candidate).size() == field_names_.size();
  });
  separator_ = separator == separators.end() ? separators.front() : *separator;
}

// Takes the first line and separator that name the most columns, so that an error can list the missing one.
void CsvReader::FindHeader() {
  const std::vector<std::string> lines = ReadFirstLines();
  std::pair<size_t, size_t> best_counts;  // of the table's columns, and of all fields
  for (size_t index = 0;
       index < std::min(lines.size(), kMaxTitleLineCount + 1) && best_counts.first < table_.columns.size();
       ++index) {
    const std::string record = JoinQuotedLines(lines, index);
    for (const std::string& separator : ListSeparators(file_.csv_format)) {
      std::vector<std::string> names = SplitHeader(record, separator);
      const size_t match_count = std::ranges::count_if(table_.columns, [&](const ColumnDefinition& column) {
        return std::ranges::count(names, NormalizeName(column.name)) > 0;
      });
      if (match_count == 0 || std::pair(match_count, names.size()) <= best_counts) continue;
      best_counts = {match_count, names.size()};
      separator_ = separator;
      header_line_ = record;
      skipped_line_count_ = index + 1 + std::ranges::count(record, '\n');
      field_names_ = std::move(names);
      header_line_index_ = index;
    }
  }
  if (best_counts.first > 0) return;
  throw UserError(
      fmt::format("{}: none of the first {} lines is a header that names a column of {}, such as {}; add a "
                  "header, or state --no-header, --separator or --encoding",
                  file_.path, kMaxTitleLineCount + 1, table_.name, table_.columns.at(0).name));
}

void CsvReader::MatchColumns() {
  for (size_t index = 0; index < table_.columns.size(); ++index) {
    const std::string& name = table_.columns[index].name;
    const auto count = std::ranges::count(field_names_, NormalizeName(name));
    if (count == 0 && file_.partition_values.contains(ConvertToLowerCase(name)) && !field_names_.empty())
      continue;
    if (count != 1) {
      throw UserError(fmt::format("{}: line {}: column {} is {}; the file has the columns {:.1000}",
                                  file_.path, header_line_index_ + 1, name,
                                  count == 0 ? "missing" : "repeated", JoinSql(field_names_)));
    }
    column_fields_[index] = std::ranges::find(field_names_, NormalizeName(name)) - field_names_.begin();
  }
}

// Checks against DuckDB's own parser where the header is, since skipping one record too many would lose a
// row.
void CsvReader::CountTitleRecords() {
  for (size_t index = header_line_index_ + 1; index-- > 0;) {
    const RowSet records = database_.GetConnection().QueryRows(
        fmt::format("FROM {} LIMIT 1", FormatRecords(index, ", ignore_errors = true")));
    if (records.rows.empty() || !std::ranges::all_of(std::views::values(column_fields_), [&](size_t field) {
          return NormalizeName(GetText(records.rows[0][field])) == field_names_[field];
        })) {
      continue;
    }
    skipped_record_count_ = index + 1;
    return;
  }
  throw UserError(fmt::format("{}: line {}: the header, or the title above it, has a misplaced quote",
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
        can_be_blank ? GetFieldName(field) : fmt::format("nullif(trim({}), '')", GetFieldName(field));
  }
  return fmt::format("coalesce({}) IS NOT NULL", JoinSql(fields));
}

std::string CsvReader::FormatRowDescription() const {
  std::vector<std::string> fields(field_names_.size());
  for (size_t field = 0; field < fields.size(); ++field) fields[field] = GetFieldName(field);
  std::vector<std::string> labels = fields;
  // In a file of one column, its name can be a value.
  std::string is_header = column_fields_.size() > 1 ? "TRUE" : "FALSE";
  for (const auto& [column, field] : column_fields_) {
    if (IsNumberType(table_.columns[column].type)) std::erase(labels, fields[field]);
    is_header += fmt::format(" AND replace(lower(trim({})), ' ', '_') = lower({})", fields[field],
                             QuoteString(field_names_[field]));
  }
  const size_t first_field = column_fields_.begin()->second;
  const std::string label_list = labels.empty() ? "'-'" : JoinSql(labels);
  return fmt::format(
      "coalesce({0}) IS NULL AS is_empty, if(strlen(trim({1})) = {2}, {3}, FALSE) AS is_header, "
      "concat_ws(chr(10), {4}) AS labels, coalesce({4}) IS NULL AS has_only_numbers",
      JoinSql(fields), fields[first_field], field_names_[first_field].size(), is_header, label_list);
}

std::string CsvReader::FormatTextRows() const {
  std::vector<std::string> items;
  for (size_t column = 0; column < table_.columns.size(); ++column) {
    std::string value = column_fields_.contains(column)
                            ? GetFieldName(column_fields_.at(column))
                            : FormatPartitionValue(
                                  file_.partition_values.at(ConvertToLowerCase(table_.columns[column].name)));
    if (table_.columns[column].type.kind != TypeKind::kVarchar) {
      value = fmt::format("nullif(trim({}), '')", value);
    } else if (file_.csv_format.trims_spaces) {
      value = fmt::format("if({0} = '', '', nullif(trim({0}), ''))", value);
    }
    items.push_back(value + " AS " + GetPositionalName(column));
  }
  return fmt::format("(SELECT {}, {} FROM {} WHERE {}{})", JoinSql(items), FormatRowDescription(),
                     FormatRecords(skipped_record_count_), FormatRowFilter(),
                     file_.has_total_row ? fmt::format(" LIMIT {}", file_.row_count) : "");
}

// DuckDB's reader drops blank lines and joins the lines of a quoted value, so this counts non-blank lines.
uint64_t CsvReader::FindLineNumber(uint64_t row_number) const {
  const std::string record_text =
      field_names_.size() == 1 ? R"('"' || field_0 || '"')" : R"('"' || concat_ws(',', *COLUMNS(*)) || '"')";
  const RowSet result = database_.GetConnection().QueryRows(fmt::format(
      R"(WITH records AS (SELECT *, coalesce(len(regexp_extract_all({}, '[^\r\n]+')), 0) AS line_count FROM {}),
         starts AS (SELECT *, sum(line_count) OVER (ROWS UNBOUNDED PRECEDING) - line_count AS start FROM records),
         lines AS (SELECT line, row_number() OVER () AS number FROM {}),
         data_lines AS (SELECT number, row_number() OVER () - 1 AS start FROM lines
                        WHERE line IS NOT NULL AND number > {})
         SELECT number FROM data_lines WHERE start = (SELECT start FROM starts WHERE {} LIMIT 1 OFFSET {}))",
      record_text, FormatRecords(skipped_record_count_), FormatLines(), skipped_line_count_,
      FormatRowFilter(), row_number - 1));
  // A file of one column can end in blank lines that are rows.
  if (result.rows.empty()) return skipped_line_count_ + row_number;
  return std::get<BigInt>(result.rows[0][0]).get_ui();
}

}  // namespace tercet
