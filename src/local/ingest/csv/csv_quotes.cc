// The signs that a quote is an ordinary character, which ClassifyQuotes finds.
#include <algorithm>
#include <cctype>

#include "local/ingest/csv/csv_signs.h"

namespace tercet {
namespace {

using enum CsvFeature;

constexpr size_t kMaxAddressLineCount = 4;

// The lines of a record, as an exporter without quoting would have meant them.
struct EnclosedLines {
  size_t row_count = 0;             // they have a row's fields, and at least half of their values are valid
  size_t exact_row_count = 0;       // those of them without a surplus field
  size_t typed_row_count = 0;       // the exact ones with a valid number, date or BOOLEAN
  size_t line_count = 0;            // without empty ones
  bool has_exact_ends = true;       // the first and the last have as many fields as a row
  bool has_short_end = false;       // the first or the last has fewer fields than a row
  bool has_only_line_feeds = true;  // between them
  bool has_spaced_word_in_rows = true;  // each row below the first line has a field such as " Paris"
};

// Of the best way to read `fields` as a row, in which one value contains the surplus separators.
ValueCounts CountRowValues(const CsvColumns& columns, std::span<const CsvField> fields, size_t field_count) {
  std::vector<CsvField> row(fields.end() - static_cast<ptrdiff_t>(field_count), fields.end());
  ValueCounts best = columns.CountValues(row);
  for (size_t index = 0; index < field_count && fields.size() > field_count && best.invalid_count > 0;
       ++index) {
    row[index] = fields[index];
    best = std::min(best, columns.CountValues(row), [](const ValueCounts& left, const ValueCounts& right) {
      return left.invalid_count < right.invalid_count;
    });
  }
  return best;
}

bool IsSpacedWord(const CsvField& field) {
  const auto is_letter = [](unsigned char byte) { return std::isalpha(byte) != 0 || byte >= 0x80; };
  return field.text.starts_with(' ') && std::ranges::any_of(field.text, is_letter);
}

EnclosedLines InspectLines(const CsvColumns& columns, const CsvRecord& record) {
  const CsvLayout& layout = columns.GetLayout();
  const size_t field_count = layout.field_count + layout.surplus_field_count;
  CsvParser parser({.separator = layout.dialect.separator, .quote = '\0'});
  EnclosedLines lines;
  for (std::string_view text = record.text; !text.empty();) {
    const CsvRecord& line = parser.ParseRecord(text);
    const bool is_first = line.line_number == 1;
    lines.has_only_line_feeds &= text.empty() || line.line_break == "\n";
    lines.has_short_end |= (is_first || text.empty()) && line.fields.size() < field_count;
    lines.has_exact_ends &= !(is_first || text.empty()) || line.fields.size() == field_count;
    lines.line_count += line.text.empty() ? 0 : 1;
    if (line.text.empty() || line.fields.size() < field_count) continue;
    const auto [valid_count, invalid_count] = CountRowValues(columns, line.fields, field_count);
    if (valid_count < invalid_count) continue;
    ++lines.row_count;
    if (line.fields.size() == field_count) {
      ++lines.exact_row_count;
      lines.typed_row_count += valid_count > 0 ? 1 : 0;
    }
    lines.has_spaced_word_in_rows &= is_first || std::ranges::any_of(line.fields, IsSpacedWord);
  }
  return lines;
}

// Whether `text` has separators, and a space after each.
bool HasSpaceAfterEachSeparator(std::string_view text, const std::string& separator) {
  size_t index = text.find(separator);
  if (index == std::string_view::npos) return false;
  for (; index != std::string_view::npos; index = text.find(separator, index + 1)) {
    if (!text.substr(index + separator.size()).starts_with(' ')) return false;
  }
  return true;
}

// The quoted `text` in `record`, which has several lines, is one value if at most one of the lines may be a
// row, or if it has a form that rows do not have.
CsvFeature ClassifyLines(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                         std::string_view text) {
  const EnclosedLines lines = InspectLines(columns, record);
  if (lines.row_count < 2) return kCertainQuotes;
  const bool is_prose =
      !header.is_padded && HasSpaceAfterEachSeparator(text, columns.GetLayout().dialect.separator);
  const bool has_doubled_quote = text.find('"') != std::string_view::npos;
  // Without quoting, the record would not even start and end with rows.
  if (lines.has_short_end && (is_prose || has_doubled_quote)) return kCertainQuotes;
  const bool is_spreadsheet_cell = lines.has_only_line_feeds && record.line_break == "\r\n";
  const bool has_words = is_prose && lines.has_spaced_word_in_rows;
  if (lines.row_count <= kMaxAddressLineCount && (is_spreadsheet_cell || has_words)) return kCertainQuotes;
  const size_t min_row_count = has_words || has_doubled_quote        ? 50
                               : columns.GetLayout().field_count > 1 ? 3
                                                                     : 10;
  const bool is_table = lines.has_exact_ends && !is_spreadsheet_cell &&
                        lines.exact_row_count >= min_row_count &&
                        2 * lines.exact_row_count >= lines.line_count;
  return is_table || lines.typed_row_count > kMaxAddressLineCount ? kQuotedRows : kFewQuotedRows;
}

}  // namespace

FeatureSet ClassifyQuotes(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                          const CsvField& field) {
  const auto& [text, is_quoted] = field;
  // A quoted header, or a declared escape of quotes, implies quoting.
  const CsvFormat& format = columns.GetFormat();
  if (!is_quoted || header.is_quoted || !format.quote.empty() ||
      (!format.escape.empty() && format.escape != "none"))
    return 0;
  if (CountLineBreaks(text) > 0) return MakeFeatureSet(ClassifyLines(columns, header, record, text));
  if (text.find('"') != std::string_view::npos) return MakeFeatureSet(kCertainQuotes);
  // Exporters without quoting avoid the separators that are common in texts, except SQL clients.
  const std::string& separator = columns.GetLayout().dialect.separator;
  if ((separator == "," || separator == ";") && !format.subheader_line_count && !format.footer_line_count)
    return 0;
  return MakeFeatureSet(text.find(separator) == std::string_view::npos ? kNeedlessQuotes : kCertainQuotes);
}

}  // namespace tercet
