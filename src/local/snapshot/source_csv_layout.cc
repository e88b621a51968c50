#include "local/snapshot/source_csv_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "common/ascii.h"
#include "local/snapshot/source_csv_row_sample.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/source_csv_text.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kMaxTitleLineCount = 50;
constexpr size_t kMaxSummaryRowCount = 3;
constexpr size_t kMaxFieldCount = 4096;
constexpr size_t kSampleRecordCount = 100;
// Matches NormalizeName of a label that introduces the date of a report, and is unlikely to be a row's value.
constexpr std::string_view kReportDateLabel =
    "(.*_)?as[_-](of|at)(_date)?|(report(ing)?|business|export|extract|run|snapshot|statement)_(date|period)|"
    "(created|exported|generated|printed)_(on|at)|date|stand|stichtag";
// Like kReportDateLabel, but only if dates follow.
constexpr std::array kPeriodLabels = {"period", "date_range", "from", "zeitraum"};
// Like kReportDateLabel, but only if the value matches kYearOrMonth.
constexpr std::string_view kReportYearLabel =
    "((fiscal|financial|calendar|tax|report(ing)?)_)?(year|month|period)|fy|jahr|monat";
constexpr std::string_view kYearOrMonth = "(19|20)[0-9]{2}(-?(0[1-9]|1[0-2]))?";
constexpr std::string_view kDatedTitle = R"(\pL.*\s.*\b(19|20)[0-9]{2}([01][0-9]([0-3][0-9])?)?\b)";
constexpr std::string_view kTitleWords =
    "report_export_extract_statement_title_list_summary_overview_sheet_table_data_bericht";

// The most likely one is first.
std::vector<std::string> ListSeparators(const CsvFormat& format) {
  if (!format.separator.empty()) return {format.separator};
  if (format.decimal_separator == ",") return {";", "\t", "|", ","};
  return {",", ";", "\t", "|"};
}

bool IsBlankField(const CsvField& field) { return TrimSpaces(field.text).empty(); }

struct Line {
  std::string_view text;  // from the start of the line to the end of the known text
  uint64_t number = 0;
};

// How well a line fits the names above it, in ascending order.
enum class RowEvidence {
  kNone,
  kFieldCount,   // it has their fields, but an invalid value
  kValidValues,  // which are texts or NULL
  kTypedValue,   // and one of them is neither
};

// Of a line above the header.
enum class LineKind {
  kTitle,
  kSingleText,    // a valid row whose only value resembles the first field of the rows
  kLabeledValue,  // a valid row that is more likely a title, such as `Year,2026,,`
  kRow,
};

class LayoutFinder {
 public:
  LayoutFinder(TaskDatabase& database, const TableDefinition& table, const SourceFile& file)
      : database_(database), table_(table), file_(file) {}

  CsvLayout FindLayout(std::string_view& text, uint64_t line_number) {
    data_ = {text, line_number};
    header_line_number_ = line_number;
    std::vector<Line> lines = ListFirstLines();
    file_.csv_format.has_no_header ? AssumeSchemaOrder() : FindHeader(lines);
    if (layout_.field_names.size() > kMaxFieldCount) {
      throw UserError(fmt::format("{}: line {} has {} fields, but at most {} are supported", file_.path,
                                  header_line_number_, layout_.field_names.size(), kMaxFieldCount));
    }
    MatchColumns();
    std::erase_if(lines, [&](const Line& line) { return line.number <= file_.csv_format.title_line_count; });
    CheckEarlierHeaders(lines);
    CheckTitle(lines);
    layout_.has_byte_order_mark = text.starts_with(kByteOrderMark);
    text = data_.text;
    layout_.first_data_line_number = data_.number;
    return layout_;
  }

 private:
  // Those that may be a title or the header, without the empty ones.
  std::vector<Line> ListFirstLines() const {
    std::vector<Line> lines;
    for (Line line = data_; !line.text.empty() && lines.size() <= kMaxTitleLineCount &&
                            data_.text.size() - line.text.size() <= kMaxRecordBytes;
         ++line.number) {
      const size_t size = std::min(line.text.find_first_of("\r\n"), line.text.size());
      if (size > 0) lines.push_back(line);
      line.text.remove_prefix(size);
      SkipLineBreak(line.text);
    }
    return lines;
  }

  // Of the first records: how many have the expected fields, and how many of those have no quote in an
  // unquoted field.
  std::pair<size_t, size_t> CountMatchingRecords(const std::string& separator) const {
    CsvParser parser = MakeCsvParser(file_, separator, data_.number);
    const size_t field_count = layout_.field_names.size();
    std::pair<size_t, size_t> counts;
    try {
      for (std::string_view text = data_.text; !text.empty() && counts.first < kSampleRecordCount &&
                                               data_.text.size() - text.size() <= kMaxRecordBytes;) {
        const CsvRecord& record = parser.ParseRecord(text);
        if (record.IsBlank()) continue;
        if (record.fields.size() < field_count ||
            !std::ranges::all_of(std::span(record.fields).subspan(field_count), IsBlankField))
          break;
        ++counts.first;
        counts.second +=
            std::ranges::all_of(record.fields,
                                [](const CsvField& field) {
                                  return field.is_quoted || field.text.find('"') == std::string::npos;
                                })
                ? 1
                : 0;
      }
    } catch (const CsvSyntaxError&) {
      return counts;
    }
    return counts;
  }

  void AssumeSchemaOrder() {
    for (const ColumnDefinition& column : table_.columns) {
      if (!file_.partition_values.contains(ConvertToLowerCase(column.name)))
        layout_.field_names.push_back(NormalizeName(column.name));
    }
    const std::vector<std::string> separators = ListSeparators(file_.csv_format);
    std::vector<std::pair<size_t, size_t>> counts;
    counts.reserve(separators.size());
    for (const std::string& separator : separators) counts.push_back(CountMatchingRecords(separator));
    const size_t best = std::ranges::max_element(counts) - counts.begin();
    layout_.separator = separators[best];
    if (layout_.field_names.size() <= 1 || counts[best].first == 0) return;
    for (size_t other = best + 1; other < separators.size(); ++other) {
      const bool is_decimal_comma = separators[other] == file_.csv_format.decimal_separator;
      if (counts[other] != counts[best] || is_decimal_comma) continue;
      throw UserError(fmt::format(
          "{}: the separator is ambiguous, because both {:?} and {:?} give {} fields; state --separator",
          file_.path, separators[best], separators[other], layout_.field_names.size()));
    }
  }

  // Takes the first line and separator that name the most columns, so that an error can list the missing one.
  // The lines of `--title-lines` are searched last, for a file that lacks the title.
  void FindHeader(std::vector<Line> lines) {
    std::ranges::rotate(
        lines, std::ranges::upper_bound(lines, file_.csv_format.title_line_count, {}, &Line::number));
    std::pair<size_t, size_t> best_counts;  // of the table's columns, and of all fields
    for (const Line& line : lines) {
      if (best_counts.first == table_.columns.size()) break;
      for (const std::string& separator : ListSeparators(file_.csv_format)) {
        CsvParser parser = MakeCsvParser(file_, separator, line.number);
        std::string_view text = line.text;
        const std::vector<CsvField> fields = ParseFields(parser, text);
        std::vector<std::string> names;
        names.reserve(fields.size());
        for (const CsvField& field : fields) names.push_back(NormalizeName(field.text));
        const size_t match_count = std::ranges::count_if(table_.columns, [&](const ColumnDefinition& column) {
          return std::ranges::count(names, NormalizeName(column.name)) > 0;
        });
        if (match_count == 0 || std::pair(match_count, names.size()) <= best_counts) continue;
        best_counts = {match_count, names.size()};
        const std::string_view header = line.text.substr(0, line.text.size() - text.size());
        layout_ = {.separator = separator,
                   .field_names = std::move(names),
                   .is_header_quoted = fields.front().is_quoted && fields.back().is_quoted,
                   .is_header_padded = header.find(separator + ' ') != std::string::npos};
        header_line_number_ = line.number;
        data_ = {text, parser.GetNextLineNumber()};
      }
    }
    if (best_counts.first > 0) return;
    throw CsvSyntaxError(
        fmt::format("{}: none of the first {} lines is a header that names a column of {}, such as {}; add a "
                    "header, or state --no-header, --separator or --encoding",
                    file_.path, kMaxTitleLineCount + 1, table_.name, table_.columns.at(0).name),
        0);
  }

  // None if the record is malformed, as a title may be.
  static std::vector<CsvField> ParseFields(CsvParser& parser, std::string_view& text) {
    try {
      return parser.ParseRecord(text).fields;
    } catch (const CsvSyntaxError&) {
      return {};
    }
  }

  void MatchColumns() {
    const std::vector<std::string>& names = layout_.field_names;
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      const std::string& name = table_.columns[index].name;
      const auto count = std::ranges::count(names, NormalizeName(name));
      if (count == 0 && file_.partition_values.contains(ConvertToLowerCase(name)) && !names.empty()) continue;
      if (count != 1) {
        throw UserError(fmt::format("{}: line {}: column {} is {}; the file has the columns {:.1000}",
                                    file_.path, header_line_number_, name,
                                    count == 0 ? "missing" : "repeated", JoinSql(names)));
      }
      layout_.column_fields[index] = std::ranges::find(names, NormalizeName(name)) - names.begin();
    }
  }

  std::vector<std::string> ParseTrimmedFields(Line line, const std::string& separator) const {
    CsvParser parser = MakeCsvParser(file_, separator, line.number);
    const std::vector<CsvField> fields = ParseFields(parser, line.text);
    std::vector<std::string> texts(fields.size());
    std::ranges::transform(fields, texts.begin(),
                           [](const CsvField& field) { return TrimSpaces(field.text); });
    return texts;
  }

  // The first of two concatenated exports may have fewer columns, or another separator.
  void CheckEarlierHeaders(const std::vector<Line>& lines) const {
    const auto header = std::ranges::find(lines, header_line_number_, &Line::number);
    for (auto line = lines.begin(); header != lines.end() && line != header; ++line) {
      for (const std::string& separator : ListSeparators(file_.csv_format)) {
        if (!IsEarlierExport({line, header}, *header, separator)) continue;
        throw UserError(fmt::format(
            "{0}: lines {1} and {2} are different headers; add each part as a file of its own, or "
            "state --title-lines {3} if lines {1} to {3} are a title",
            file_.path, line->number, header_line_number_, header_line_number_ - 1));
      }
    }
  }

  // Whether `block`, which ends above `header`, starts with a header and has a row. A line that starts with a
  // label, such as `Sorted by,name,amount`, or has one name, such as `Customer,Acme`, needs more evidence.
  bool IsEarlierExport(std::span<const Line> block, const Line& header, const std::string& separator) const {
    const std::vector<std::string> names = ParseTrimmedFields(block.front(), separator);
    const size_t match_count =
        std::ranges::count_if(names, [&](const std::string& name) { return IsFieldName(name); });
    const auto is_number_or_date = [](const std::string& name) {
      return !name.empty() && name.find_first_not_of("0123456789.,-/: ") == std::string::npos;
    };
    if (match_count == 0) return false;
    std::vector<RowEvidence> rows;
    uint64_t last_line_number = block.front().number;
    for (const Line& line : block.subspan(1)) {
      const std::vector<std::string> values = ParseTrimmedFields(line, separator);
      if (std::ranges::all_of(values, &std::string::empty)) continue;
      rows.push_back(ClassifyRow(names, values));
      last_line_number = line.number;
    }
    const bool is_adjacent = last_line_number + 1 == header.number;
    if (rows.empty()) return false;
    // Two exports of one program spell their names alike, and a concatenation adds no blank line.
    const bool has_same_spelling =
        std::ranges::find_first_of(names, ParseTrimmedFields(header, layout_.separator)) != names.end();
    if (std::ranges::max(rows) < RowEvidence::kValidValues && std::ranges::any_of(names, is_number_or_date))
      return false;
    const auto typed_row_count = std::ranges::count(rows, RowEvidence::kTypedValue);
    if (!has_same_spelling && !is_adjacent) {
      const bool has_only_names = match_count + std::ranges::count(names, "") == names.size();
      const bool has_row = rows.front() >= RowEvidence::kValidValues ||
                           std::cmp_greater(typed_row_count, has_only_names ? 0 : kMaxSummaryRowCount);
      return match_count > 1 && has_row && (rows.size() > kMaxSummaryRowCount || !LacksRequiredColumn(names));
    }
    if (!IsFieldName(names.front()))
      return match_count > 1 && (rows.front() >= RowEvidence::kValidValues || typed_row_count > 0);
    if (match_count > 1)
      return std::ranges::max(rows) >=
             (is_adjacent && has_same_spelling ? RowEvidence::kFieldCount : RowEvidence::kValidValues);
    return typed_row_count > 1 || (names.size() == 1 && is_adjacent && layout_.column_fields.size() <= 2 &&
                                   std::ranges::max(rows) >= RowEvidence::kValidValues);
  }

  bool IsFieldName(const std::string& name) const {
    return !name.empty() && std::ranges::count(layout_.field_names, NormalizeName(name)) > 0;
  }

  bool LacksRequiredColumn(const std::vector<std::string>& names) const {
    return std::ranges::any_of(layout_.column_fields, [&](const auto& entry) {
      return !table_.columns[entry.first].is_nullable &&
             std::ranges::count(names, layout_.field_names[entry.second], NormalizeName) == 0;
    });
  }

  RowEvidence ClassifyRow(const std::vector<std::string>& names,
                          const std::vector<std::string>& values) const {
    if (values.size() < names.size() || NormalizeName(values[0]) == "total" || values[0].ends_with(':') ||
        (values.size() > 1 && IsReportDate(values[0], values[1])))
      return RowEvidence::kNone;
    RowEvidence evidence = RowEvidence::kValidValues;
    for (const ColumnDefinition& column : table_.columns) {
      const size_t index =
          std::ranges::find(names, NormalizeName(column.name), NormalizeName) - names.begin();
      if (index == names.size() || column.type.kind == TypeKind::kVarchar || values[index].empty() ||
          values[index] == file_.csv_format.null_text)
        continue;
      if (!HasSpelling(values[index], column.type)) return RowEvidence::kFieldCount;
      evidence = RowEvidence::kTypedValue;
    }
    return evidence;
  }

  // Sorting or concatenating files moves rows above the header.
  void CheckTitle(const std::vector<Line>& lines) {
    if (lines.empty() || lines.front().number >= header_line_number_) return;
    const CsvRowSample sample(MakeCsvParser(file_, layout_.separator, data_.number), data_.text);
    uint64_t adjacent_line_number = header_line_number_;  // from there to the header, no line is empty
    std::map<LineKind, uint64_t> first_line_numbers;
    bool resembles_row = false;
    for (const Line& line : std::views::reverse(lines)) {
      if (line.number >= header_line_number_) continue;
      CsvParser parser = MakeCsvParser(file_, layout_.separator, line.number);
      std::string_view text = line.text;
      const std::vector<CsvField> fields = ParseFields(parser, text);
      if (!fields.empty() && std::ranges::all_of(fields, IsBlankField)) continue;
      if (line.number + 1 == adjacent_line_number) adjacent_line_number = line.number;
      const LineKind kind = ClassifyLine(fields, line.number == adjacent_line_number, sample);
      if (kind == LineKind::kRow) FailRowAboveHeader(line.number);
      first_line_numbers[kind] = line.number;
      if (kind == LineKind::kSingleText) resembles_row |= !sample.IsEmpty() || !IsDatedTitle(fields[0].text);
    }
    auto line = first_line_numbers.find(LineKind::kLabeledValue);
    if (first_line_numbers.size() == 1 && first_line_numbers.contains(LineKind::kSingleText)) {
      line = first_line_numbers.begin();
      // A row with one NULL is common, and one with nothing but NULLs in several columns is rare.
      if (resembles_row && layout_.field_names.size() == 2 && line->second == adjacent_line_number)
        FailRowAboveHeader(line->second);
    }
    if (line == first_line_numbers.end()) return;
    layout_.title_warning = fmt::format("line {} was skipped as a title, but is also a valid row of {}; {}",
                                        line->second, table_.name, FormatTitleRemedy());
  }

  std::string FormatTitleRemedy() const {
    return fmt::format("move the header above it, or state --title-lines {} if it is a title",
                       header_line_number_ - 1);
  }

  [[noreturn]] void FailRowAboveHeader(uint64_t line_number) const {
    throw UserError(fmt::format("{}: line {} looks like a row of {}, but is above the header on line {}; {}",
                                file_.path, line_number, table_.name, header_line_number_,
                                FormatTitleRemedy()));
  }

  // The columns that are not text decide. If they are absent or NULL, a title has one value, or a blank line
  // after it.
  LineKind ClassifyLine(const std::vector<CsvField>& fields, bool is_adjacent_to_header,
                        const CsvRowSample& sample) const {
    if (fields.empty()) return LineKind::kTitle;
    const auto continues_sentence = [&](const CsvField& field) {
      return !layout_.is_header_padded && !field.is_quoted && field.text.find_first_not_of(' ') == 1;
    };
    const std::string_view label = fields[0].text;
    if (TrimSpaces(label).ends_with(':') || label.starts_with("sep=") ||
        (layout_.separator == "," && fields.size() > 1 && continues_sentence(fields[1])))
      return LineKind::kTitle;
    const auto [valid_count, invalid_count] = CountTypedValues(fields);
    const size_t value_count = fields.size() - std::ranges::count_if(fields, IsBlankField);
    if (fields.size() < layout_.field_names.size()) {
      const bool is_row =
          valid_count > 1 && invalid_count == 0 && (is_adjacent_to_header || valid_count == fields.size());
      return is_row && !IsReportPeriod(fields) ? LineKind::kRow : LineKind::kTitle;
    }
    if (valid_count == 0 && invalid_count == 0) {
      if (value_count < std::min<size_t>(layout_.field_names.size(), 2)) {
        return sample.MatchesFirstPattern(label) && !DescribesTable(label) ? LineKind::kSingleText
                                                                           : LineKind::kTitle;
      }
      if (!is_adjacent_to_header) return LineKind::kTitle;
    } else if (valid_count <= invalid_count) {
      return LineKind::kTitle;
    }
    const LineKind labeled_kind = invalid_count == 0 ? LineKind::kLabeledValue : LineKind::kTitle;
    const bool is_pair = value_count == 2 && !IsBlankField(fields[0]) && !IsBlankField(fields[1]);
    if (IsReportPeriod(fields) || (is_pair && IsReportDate(label, fields[1].text)) ||
        (is_pair && fields.size() > 2 && IsReportYear(label, fields[1].text)))
      return sample.HasFirstValue(label) ? LineKind::kRow : labeled_kind;
    // Such as `Branch,12,,` above a blank line, or above rows that it does not resemble.
    const bool is_labeled_value = is_pair && valid_count == 1 && fields.size() > 2 &&
                                  label.find_first_of("0123456789") == std::string_view::npos &&
                                  (!is_adjacent_to_header || (!sample.MatchesFirstPattern(label) &&
                                                              sample.CountUnusualEmptyFields(fields) > 1));
    return is_labeled_value ? labeled_kind : LineKind::kRow;
  }

  // Of the columns that are not text, the numbers of valid and of invalid values. A NULL in a NOT NULL column
  // of any type is invalid.
  std::pair<size_t, size_t> CountTypedValues(const std::vector<CsvField>& fields) const {
    size_t valid_count = 0;
    size_t invalid_count = 0;
    for (const auto& [column, field] : layout_.column_fields) {
      if (field >= fields.size()) continue;
      const ColumnDefinition& definition = table_.columns[column];
      const std::string_view text = TrimSpaces(fields[field].text);
      if (text.empty() || text == file_.csv_format.null_text) {
        invalid_count += definition.is_nullable ? 0 : 1;
      } else if (definition.type.kind != TypeKind::kVarchar) {
        ++(HasSpelling(text, definition.type) ? valid_count : invalid_count);
      }
    }
    return {valid_count, invalid_count};
  }

  // Whether `text` contains a word such as "report", or a word of the table's name or of the header.
  bool DescribesTable(std::string_view text) const {
    constexpr size_t kMinWordLength = 4;
    const std::string name = NormalizeName(text);
    const std::string words =
        fmt::format("{}_{}_{}", kTitleWords, NormalizeName(table_.name), fmt::join(layout_.field_names, "_"));
    return std::ranges::any_of(std::views::split(words, '_'), [&](const auto& part) {
      std::string_view word(part.begin(), part.end());
      if (word.size() > kMinWordLength && word.ends_with('s')) word.remove_suffix(1);
      return word.size() >= kMinWordLength && name.find(word) != std::string::npos;
    });
  }

  // Such as `Overdrafts 2026-12-31`.
  bool IsDatedTitle(std::string_view text) const {
    const std::string sql =
        fmt::format("SELECT 1 WHERE regexp_matches({}, {})", QuoteString(text), QuoteString(kDatedTitle));
    return !database_.GetConnection().QueryRows(sql).rows.empty();
  }

  // Such as `As of,2026-12-31`.
  bool IsReportDate(std::string_view label, std::string_view value) const {
    const std::string sql = fmt::format("SELECT 1 WHERE regexp_full_match({}, {})",
                                        QuoteString(NormalizeName(label)), QuoteString(kReportDateLabel));
    return value.find_first_of("0123456789") != std::string_view::npos &&
           !database_.GetConnection().QueryRows(sql).rows.empty();
  }

  // Such as `Year,2026` or `Period,202612`.
  bool IsReportYear(std::string_view label, std::string_view value) const {
    const std::string sql =
        fmt::format("SELECT 1 WHERE regexp_full_match({}, {}) AND regexp_full_match({}, {})",
                    QuoteString(NormalizeName(label)), QuoteString(kReportYearLabel),
                    QuoteString(TrimSpaces(value)), QuoteString(kYearOrMonth));
    return !database_.GetConnection().QueryRows(sql).rows.empty();
  }

  // Such as `Reporting period,2026-01-01,2026-12-31,` or `Period,2026-01-01,to,2026-12-31`.
  bool IsReportPeriod(const std::vector<CsvField>& fields) const {
    std::vector<std::string_view> values;
    for (const CsvField& field : fields) {
      if (!IsBlankField(field)) values.push_back(TrimSpaces(field.text));
    }
    if (values.size() == 4 && (NormalizeName(values[2]) == "to" || values[2] == "bis" || values[2] == "-"))
      values.erase(values.begin() + 2);
    return values.size() == 3 &&
           (std::ranges::count(kPeriodLabels, NormalizeName(values[0])) > 0 ||
            IsReportDate(values[0], values[1])) &&
           HasSpelling(values[1], ParseType("DATE")) && HasSpelling(values[2], ParseType("DATE"));
  }

  // Disregards the precision and the scale, so that a row with an invalid value is no title.
  bool HasSpelling(std::string_view text, const SqlType& type) const {
    const SqlType& lenient_type = IsNumberType(type) ? kDoubleType : type;
    std::vector<std::string> casts;
    for (const Spelling& spelling : ListSpellings("value", lenient_type, file_.csv_format))
      casts.push_back(fmt::format("TRY_CAST({} AS {})", spelling.canonical_text, lenient_type.name));
    return !database_.GetConnection()
                .QueryRows(fmt::format("FROM (SELECT {} AS value) WHERE coalesce({}) IS NOT NULL",
                                       QuoteString(text), JoinSql(casts)))
                .rows.empty();
  }

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  CsvLayout layout_;
  uint64_t header_line_number_ = 0;
  Line data_;  // the first line after the header
};

}  // namespace

std::string NormalizeName(std::string_view name) {
  std::string normalized = ConvertToLowerCase(std::string(TrimSpaces(name)));
  std::ranges::replace(normalized, ' ', '_');
  std::ranges::replace(normalized, '\n', '_');
  std::erase(normalized, '\r');
  return normalized;
}

CsvLayout FindCsvLayout(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                        std::string_view& text, uint64_t line_number) {
  return LayoutFinder(database, table, file).FindLayout(text, line_number);
}

CsvParser MakeCsvParser(const SourceFile& file, const std::string& separator, uint64_t line_number) {
  return {file.path, separator, file.csv_format.escape == "\\", line_number};
}

}  // namespace tercet
