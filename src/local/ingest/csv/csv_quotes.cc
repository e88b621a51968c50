// The signs that a quote is an ordinary character, which ClassifyQuotes finds.
#include <algorithm>

#include "local/ingest/csv/csv_signs.h"

namespace tercet {
namespace {

using enum CsvFeature;

// The lines of a record, as an exporter without quoting would have meant them.
struct LineCounts {
  size_t line_count = 0;
  size_t row_count = 0;            // they have a row's fields, and at least half of their values are valid
  size_t typed_row_count = 0;      // those of them with a valid number, date or BOOLEAN
  size_t spaced_count = 0;         // the lines after the first that have a space before a text
  bool shares_line_break = false;  // one of them ends like the record
  bool has_irregular_end = false;  // the first or the last has another number of fields than a row
};

LineCounts CountLines(const CsvColumns& columns, const CsvRecord& record) {
  const CsvLayout& layout = columns.GetLayout();
  CsvParser parser({.separator = layout.dialect.separator, .quote = '\0'});
  LineCounts counts{.shares_line_break = record.line_break.empty()};
  for (std::string_view text = record.text; !text.empty();) {
    const CsvRecord& line = parser.ParseRecord(text);
    counts.shares_line_break |= line.line_break == record.line_break;
    if (line.text.empty()) continue;
    ++counts.line_count;
    if (line.fields.size() != layout.field_count + layout.surplus_field_count) {
      counts.has_irregular_end |= line.line_number == 1 || text.empty();
      continue;
    }
    const auto [valid_count, invalid_count] = columns.CountValues(line.fields);
    counts.row_count += valid_count >= invalid_count ? 1 : 0;
    counts.typed_row_count += valid_count >= std::max<size_t>(invalid_count, 1) ? 1 : 0;
    const auto has_space = [&](const CsvColumn& column) {
      return column.is_string && column.field > 0U && line.fields[*column.field].text.starts_with(' ');
    };
    counts.spaced_count +=
        line.line_number > 1 && std::ranges::any_of(columns.GetColumns(), has_space) ? 1 : 0;
  }
  return counts;
}

bool HasSpaceAfterEachSeparator(std::string_view text, const std::string& separator) {
  for (size_t index = text.find(separator); index != std::string_view::npos;
       index = text.find(separator, index + 1)) {
    if (!text.substr(index + separator.size()).starts_with(' ')) return false;
  }
  return true;
}

// Of the quoted `text` in `record`, which has several lines. No single line refutes that the others are rows.
FeatureSet ClassifyLines(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                         std::string_view text) {
  const LineCounts counts = CountLines(columns, record);
  const bool is_prose = !header.is_padded && counts.spaced_count > 0 &&
                        counts.spaced_count + 1 == counts.line_count &&
                        HasSpaceAfterEachSeparator(text, columns.GetLayout().dialect.separator);
  const bool is_text = is_prose || text.find('"') != std::string_view::npos;
  const bool has_many_rows = counts.row_count >= (columns.GetLayout().field_count > 1 ? 3 : 10) &&
                             2 * counts.row_count >= counts.line_count;
  if (counts.typed_row_count >= 5 || (has_many_rows && (!is_text || counts.row_count >= 50))) {
    const bool is_irregular = counts.has_irregular_end || !counts.shares_line_break;
    return MakeFeatureSet(is_irregular ? kIrregularQuotedRows : kManyQuotedRows) |
           (counts.typed_row_count >= 5 ? MakeFeatureSet(kQuotedTypedRows) : 0);
  }
  return MakeFeatureSet(counts.row_count == counts.line_count && counts.shares_line_break && !is_text
                            ? kQuotedRows
                            : kCertainQuotes);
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
  if (CountLineBreaks(text) > 0) return ClassifyLines(columns, header, record, text);
  if (text.find('"') != std::string_view::npos) return MakeFeatureSet(kCertainQuotes);
  // Exporters without quoting avoid the separators that are common in texts, except SQL clients.
  const std::string& separator = columns.GetLayout().dialect.separator;
  if ((separator == "," || separator == ";") && !format.subheader_line_count && !format.footer_line_count)
    return 0;
  return MakeFeatureSet(text.find(separator) == std::string_view::npos ? kNeedlessQuotes : kCertainQuotes);
}

}  // namespace tercet
