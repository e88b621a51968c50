#include "local/ingest/csv/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <span>

#include "common/ascii.h"
#include "local/ingest/csv/csv_columns.h"
#include "local/ingest/csv/csv_text.h"
#include "local/ingest/csv/csv_title.h"

namespace tercet {
namespace {

constexpr size_t kMaxTitleLineCount = 50;  // unless it is declared
constexpr size_t kMaxFieldCount = 4096;
constexpr size_t kSampleRecordCount = 100;

// The separator that Excel's first line `sep=;` names. Empty for another line.
std::string GetNamedSeparator(std::string_view line) {
  if (line.size() > 2 && line.starts_with('"') && line.ends_with('"')) line = line.substr(1, line.size() - 2);
  return line.starts_with("sep=") && line.size() == 5 ? std::string(line.substr(4)) : "";
}

// Whether `column` has an integer type, and the number `text` has a fraction or exceeds its range.
bool IsInexactInteger(const CsvColumn& column, std::string_view text) {
  if (column.definition.type.kind != TypeKind::kInteger) return false;
  for (size_t spelling = 0; spelling < column.parser.GetSpellingCount(); ++spelling) {
    if (column.parser.ParseValue(text, spelling).fit == ParsedValue::Fit::kExact) return false;
  }
  return true;
}

// False only if the first of `rows` gives `column` an invalid value and no other gives it a valid one, or if
// an integer is inexact. A DECIMAL may be, since exporters write floating-point rounding errors.
bool MayFitColumn(const CsvColumns& columns, const CsvColumn& column,
                  const std::vector<std::span<const CsvField>>& rows) {
  constexpr auto kNullTexts = std::to_array<std::string_view>(
      {"na", "n/a", "#n/a", "<na>", "nan", "nat", "none", "null", "\\n", "-", ".", "?"});
  if (!column.field) return true;
  const std::optional<std::string_view> first_text = columns.GetText(rows.front(), column);
  bool may_fit = first_text ? std::ranges::count(kNullTexts, ConvertToLowerCase(std::string(*first_text))) > 0
                            : column.definition.is_nullable;
  for (const std::span<const CsvField> fields : rows) {
    const std::optional<std::string_view> text = columns.GetText(fields, column);
    if (!text || (column.parser.GetSpellingCount() > 0 && !column.parser.HasSpelling(*text))) continue;
    if (IsInexactInteger(column, *text)) return false;
    may_fit = true;
  }
  return may_fit;
}

class HeaderReader {
 public:
  HeaderReader(const TableDefinition& table, SourceFile& file, std::string_view& text, uint64_t& line_number)
      : table_(table),
        file_(file),
        format_(file.csv_format),
        layout_(file.csv_layout),
        separators_(format_.separator.empty()
                        ? std::vector<std::string>(kUsualSeparators.begin(), kUsualSeparators.end())
                        : std::vector{format_.separator}),
        min_text_size_(text.size() - std::min(text.size(), kMaxRecordBytes)),
        text_(text),
        line_number_(line_number) {}

  CsvHeader ReadHeader() {
    std::string_view rest = text_;
    if (const std::string separator = GetNamedSeparator(RemoveLine(rest));
        !separator.empty() && line_number_ == 1) {
      if (format_.separator.empty() && format_.has_no_header) separators_ = {separator};
      if (format_.separator.empty() && std::ranges::count(separators_, separator) == 0)
        separators_.push_back(separator);
      text_ = rest;
      ++line_number_;
    }
    while (line_number_ <= format_.title_line_count.value_or(0) && !text_.empty())
      SkipLine(format_.has_no_header ? header_.subheader_lines : header_.title_lines);
    const size_t declared_line_count = header_.title_lines.size();
    format_.has_no_header ? AssumeSchemaOrder() : FindHeader();
    CheckTitle(table_, file_, header_, std::span(header_.title_lines).subspan(declared_line_count));
    for (uint64_t count = 0; count < format_.subheader_line_count.value_or(0) && !text_.empty(); ++count)
      SkipLine(header_.subheader_lines);
    CountSurplusFields();
    return header_;
  }

 private:
  void SkipLine(std::vector<CsvExcerpt>& lines) {
    std::string_view line = RemoveLine(text_);
    if (text_.size() < min_text_size_) throw CsvError(0, "the lines above the first row exceed 2 MB");
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    CheckCharacters(line, line_number_, format_);
    if (!line.empty()) lines.push_back({line_number_, std::string(line)});
    ++line_number_;
  }

  CsvRecord TryParse(std::string_view text, const std::string& separator) const {
    return TryParseRecord({separator, layout_.dialect.quote, layout_.dialect.escape}, text);
  }

  // The first records that are not empty, up to a malformed one.
  std::vector<CsvRecord> SampleRecords(const std::string& separator) const {
    std::vector<CsvRecord> records;
    for (std::string_view text = text_;
         text.size() > min_text_size_ && records.size() < kSampleRecordCount;) {
      CsvRecord record = TryParse(text, separator);
      if (record.fields.empty()) break;
      text.remove_prefix(record.text.size() + record.line_break.size());
      if (!std::ranges::all_of(record.fields, IsBlankField)) records.push_back(std::move(record));
    }
    return records;
  }

  void SetFieldNames(const std::vector<std::string>& names) {
    if (names.size() > kMaxFieldCount) {
      throw CsvError(line_number_, fmt::format(" has {} fields, but at most {} are supported", names.size(),
                                               kMaxFieldCount));
    }
    for (const ColumnDefinition& column : table_.columns) {
      const auto count = std::ranges::count(names, NormalizeName(column.name));
      if (count == 1 || (count == 0 && HasPartitionValue(column) && !names.empty())) continue;
      throw CsvError(line_number_, fmt::format(": column {} is {}; the file has the columns {:.1000}",
                                               column.name, count == 0 ? "missing" : "repeated",
                                               fmt::to_string(fmt::join(names, ", "))));
    }
    header_.field_names = names;
    layout_.field_count = names.size();
    layout_.column_fields = MatchColumns(table_, names);
  }

  bool HasPartitionValue(const ColumnDefinition& column) const {
    return file_.partition_values.contains(ConvertToLowerCase(column.name));
  }

  // For a file of one field, which shows no separator. It must be none that the values may have unquoted.
  std::string GetDefaultSeparator() const {
    if (separators_.size() == 1) return separators_[0];
    if (layout_.dialect.quote == '\0' || layout_.dialect.escape == CsvDialect::Escape::kSequences)
      return "\t";
    return format_.decimal_separator == "," ? ";" : ",";
  }

  // Every record must have the table's fields, so only the separator that fits the most can be valid.
  void AssumeSchemaOrder() {
    std::vector<std::string> names;
    for (const ColumnDefinition& column : table_.columns) {
      if (!HasPartitionValue(column)) names.push_back(NormalizeName(column.name));
    }
    SetFieldNames(names);
    std::vector<CsvReading> readings;
    std::pair<size_t, size_t> best_counts;  // of the fitting records, and of the further signs
    layout_.dialect.separator = GetDefaultSeparator();
    const bool has_sequences = layout_.dialect.escape == CsvDialect::Escape::kSequences;
    for (const std::string& separator : separators_) {
      std::pair<size_t, size_t> counts;
      for (const CsvRecord& record : SampleRecords(separator)) {
        if (record.fields.size() < names.size() ||
            !std::ranges::all_of(std::span(record.fields).subspan(names.size()), IsBlankField))
          break;
        ++counts.first;
        if (!has_sequences) counts.second += std::ranges::count_if(record.fields, &CsvField::is_quoted);
      }
      // A text export escapes each tab of a value, so the others are separators.
      if (has_sequences && separator == "\t") counts.second = 1;
      if (names.size() == 1 || counts.first == 0 || counts < best_counts) continue;
      if (counts > best_counts || layout_.dialect.separator == format_.decimal_separator) readings.clear();
      best_counts = counts;
      layout_.dialect.separator = separator;
      readings.push_back(
          {fmt::format("it is {:?}", separator), {{"separator", separator == "\t" ? "tab" : separator}}});
    }
    if (readings.size() > 1) throw CsvError(0, "several separators give the table's columns", readings);
  }

  // Takes the first line and separator that name the most columns, so that an error can list the missing one.
  void FindHeader() {
    std::pair<size_t, size_t> best_counts;  // of the table's columns, and of all fields
    uint64_t header_line_number = 0;
    std::string_view text = text_;
    for (uint64_t line_number = line_number_, line_count = 0;
         text.size() > min_text_size_ && line_count <= kMaxTitleLineCount &&
         best_counts.first < table_.columns.size();
         ++line_number) {
      const std::string_view start = text;
      const std::string_view line = RemoveLine(text);
      if (line.empty()) continue;
      ++line_count;
      if (line.size() < kMaxRecordBytes) CheckCharacters(line, line_number, format_);
      for (const std::string& separator : separators_) {
        const CsvRecord record = TryParse(start, separator);
        const std::pair counts(MatchColumns(table_, NormalizeNames(record)).size(), record.fields.size());
        if (counts.first == 0 || counts <= best_counts) continue;
        best_counts = counts;
        header_line_number = line_number;
        layout_.dialect.separator = separator;
      }
    }
    if (header_line_number == 0) {
      const std::string cause =
          fmt::format("none of the first {} lines{} names a column such as {}", kMaxTitleLineCount + 1,
                      format_.title_line_count ? " below --title-lines" : "", table_.columns.at(0).name);
      throw CsvSyntaxError(0, cause + "; add a header, or see --separator and --title-lines",
                           {{"the fields are the table's columns in order", {{"no-header", "true"}}}});
    }
    if (best_counts.second == 1) layout_.dialect.separator = GetDefaultSeparator();
    while (line_number_ < header_line_number) SkipLine(header_.title_lines);
    CsvParser parser(layout_.dialect, line_number_);
    const CsvRecord& record = parser.ParseRecord(text_);
    CheckCharacters(record.text, line_number_, format_);
    SetFieldNames(NormalizeNames(record));
    header_.is_quoted = record.fields.front().is_quoted && record.fields.back().is_quoted;
    header_.is_padded = std::ranges::any_of(
        record.fields, [](const CsvField& field) { return TrimSpaces(field.text) != field.text; });
    line_number_ = parser.GetNextLineNumber();
  }

  // If a value contains an unquoted separator, the empty surplus field is the row's last value.
  void CountSurplusFields() {
    if (format_.has_trailing_separator) {
      layout_.surplus_field_count = header_.field_names.back().empty() ? 0 : 1;
      return;
    }
    const std::vector<CsvRecord> records = SampleRecords(layout_.dialect.separator);
    if (records.empty() || records[0].fields.size() <= layout_.field_count ||
        !IsBlankField(records[0].fields.back()))
      return;
    const auto fail_record = [&](std::string_view subject, std::string_view remedy) {
      throw CsvError(line_number_ + CountLineBreaks({text_.begin(), records[0].text.begin()}),
                     fmt::format(" has {} fields, but {} has {}; {}", records[0].fields.size(), subject,
                                 layout_.field_count, remedy),
                     {{"each row ends with a separator", {{"trailing-separator", "true"}}}});
    };
    if (HasOmittedInnerColumn()) {
      fail_record("the table without the columns of the directories COLUMN=VALUE",
                  "if the file has those too, add a header or rename the directories");
    }
    // A declared escape of quotes implies that the exporter quotes such values.
    if (format_.escape != "\"" && MayHaveSplitValue(records[0]))
      fail_record("the header", "quote each value that contains the separator");
    if (MayStartWithIndex(records))
      fail_record("the header", "if each row starts with its name or index, export the file without those");
    layout_.surplus_field_count = records[0].fields.size() - layout_.field_count;
  }

  // Whether AssumeSchemaOrder has omitted a column before another one. A file that has it would be read
  // shifted.
  bool HasOmittedInnerColumn() const {
    return format_.has_no_header && std::ranges::any_of(layout_.column_fields, [](const auto& entry) {
             return entry.first != entry.second;
           });
  }

  // pandas and R's write.table may start each row with index fields of any type that the header lacks.
  bool MayStartWithIndex(const std::vector<CsvRecord>& records) const {
    // Both quote a value without need only if they also quote the header.
    const CsvField& first = records[0].fields.front();
    if (first.is_quoted && !header_.is_quoted && !format_.has_no_header && !first.text.empty() &&
        first.text.find_first_of("\"\r\n" + layout_.dialect.separator) == std::string_view::npos &&
        first.text.find_first_not_of("0123456789") != std::string_view::npos)
      return false;
    const CsvColumns columns(table_, format_, layout_);
    const size_t field_count = records[0].fields.size();
    for (size_t index_count = 1; index_count + layout_.field_count <= field_count; ++index_count) {
      std::vector<std::span<const CsvField>> rows;
      for (const CsvRecord& record : records) {
        if (record.fields.size() == field_count)
          rows.push_back(std::span(record.fields).subspan(index_count));
      }
      if (std::ranges::all_of(columns.GetColumns(),
                              [&](const CsvColumn& column) { return MayFitColumn(columns, column, rows); }))
        return true;
    }
    return false;
  }

  // Whether `record` may be a row once some adjacent fields are joined.
  bool MayHaveSplitValue(const CsvRecord& record) const {
    if (record.fields.size() > layout_.field_count + 1) return true;
    // Nothing shows that a file of one text has a separator at all.
    if (layout_.field_count == 1 && format_.separator.empty() && !record.fields[0].is_quoted &&
        table_.columns[layout_.column_fields.begin()->first].type == kVarcharType)
      return true;
    const CsvColumns columns(table_, format_, layout_);
    for (size_t index = 0; index + 1 < layout_.field_count; ++index) {
      std::vector<CsvField> fields = record.fields;
      if (fields[index].is_quoted || fields[index + 1].is_quoted) continue;
      const std::string text =
          fmt::format("{}{}{}", fields[index].text, layout_.dialect.separator, fields[index + 1].text);
      fields[index + 1].text = text;
      fields.erase(fields.begin() + static_cast<ptrdiff_t>(index));
      if (columns.MayBeRow(fields)) return true;
    }
    return false;
  }

  const TableDefinition& table_;
  const SourceFile& file_;
  const CsvFormat& format_;
  CsvLayout& layout_;
  std::vector<std::string> separators_;
  const size_t min_text_size_;  // a record that starts later may be incomplete
  std::string_view& text_;
  uint64_t& line_number_;
  CsvHeader header_;
};

}  // namespace

std::string NormalizeName(std::string_view name) {
  std::string normalized = ConvertToLowerCase(std::string(TrimSpaces(name)));
  std::ranges::replace(normalized, ' ', '_');
  std::ranges::replace(normalized, '\n', '_');
  std::erase(normalized, '\r');
  return normalized;
}

std::vector<std::string> NormalizeNames(const CsvRecord& record) {
  std::vector<std::string> names(record.fields.size());
  std::ranges::transform(record.fields, names.begin(), NormalizeName, &CsvField::text);
  return names;
}

std::map<size_t, size_t> MatchColumns(const TableDefinition& table, const std::vector<std::string>& names) {
  std::map<size_t, size_t> column_fields;
  for (size_t column = 0; column < table.columns.size(); ++column) {
    const auto name = std::ranges::find(names, NormalizeName(table.columns[column].name));
    if (name != names.end()) column_fields[column] = name - names.begin();
  }
  return column_fields;
}

CsvHeader ReadCsvHeader(const TableDefinition& table, SourceFile& file, std::string_view& text,
                        uint64_t& line_number) {
  return HeaderReader(table, file, text, line_number).ReadHeader();
}

}  // namespace tercet
