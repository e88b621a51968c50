#include "local/ingest/csv/csv_signs.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "common/ascii.h"
#include "local/ingest/csv/csv_text.h"

namespace tercet {
namespace {

using enum CsvFeature;

// A FeatureLog has the sign if it has `feature`, but not `refuting_feature`.
struct Sign {
  CsvFeature feature;
  std::string_view description;
  std::string option;
  // Pairs of a value of `option` and its CsvReading::condition. "{}" stands for the text of the occurrence.
  CsvSettings choices;
  CsvFeature refuting_feature = kCount;
};

std::vector<Sign> ListSigns() {
  const CsvSettings quoting = {{"\"", "quotes enclose values"}, {"none", "they are ordinary characters"}};
  const CsvSettings padding = {{"true", "the spaces are padding"}, {"false", "they belong to the values"}};
  const CsvSettings skipping = {{"{}", "it is no row"}, {"0", "it is a row"}};
  const CsvSettings emptiness = {{"null", "it is NULL"}, {"text", "it is the empty string"}};
  const CsvSettings::value_type literal = {"none", "backslashes are ordinary characters"};
  return {
      {kUnderline, "consists of dashes", "subheader-lines", skipping},
      {kHeaderRecord, "may be a header record", "title-lines", skipping},
      {kTrailer, "may be a footer, such as a row count or a trailer record", "footer-lines", skipping},
      {kTotal, "looks like a total of other rows", "total-row", {{"keep", "no row is a total"}}},
      {kEscapeSequence, "has a backslash that may start an escape sequence", "escape",
       CsvSettings{{"sequences", "it is a text export of PostgreSQL or MySQL"}, literal}, kLiteralBackslash},
      {kQuotedEscape, "has a backslash that may be an escape inside quotes", "escape",
       CsvSettings{{"\\", "it is an export of Spark"}, {"sequences", "it is one of MySQL"}, literal},
       kLiteralBackslash},
      {kNullMarker, "has the text {}, which may mean NULL", "null-text",
       CsvSettings{{"{}", "it does"}, {"", "it is a text"}}},
      {kEmptyBesideNullText, "has an empty field, although NULL has a text", "unquoted-empty", emptiness},
      {kQuotedEmpty, R"(has "" in a file that quotes every field)", "quoted-empty", emptiness,
       kUnquotedEmpty},
      {kTextFormula, "has the spreadsheet formula {}", "text-formulas",
       CsvSettings{{"unwrap", "it means the text inside"}, {"keep", "it is literal"}}},
      {kPaddingAsInHeader, "has spaces around a text, as the header has", "trim-spaces", padding},
      {kPadding, "has spaces around a text, as its whole column has", "trim-spaces", padding, kNoPadding},
      {kQuotedRows, "opens a quote that encloses further rows, or a value of several lines", "quote",
       quoting},
      {kFewQuotedRows, "opens a quote that encloses further rows, or a value of several lines", "quote",
       quoting, kCertainQuotes},
      {kNeedlessQuotes, "has quotes that its text does not need", "quote", quoting, kCertainQuotes},
      {kUnreadQuotes, "has {} around a text, as its whole column has", "quote",
       CsvSettings{{"{}", quoting[0].second}, quoting[1]}, kBareText},
      {kEmptyInTextExport, "has an empty field, which is not NULL in a text export of PostgreSQL or MySQL",
       "unquoted-empty", emptiness, kNoTextExport},
  };
}

bool IsNullMarker(std::string_view text) {
  constexpr auto kMarkers = std::to_array<std::string_view>(
      {"\\N", "NULL", "null", "(null)", "(NULL)", "<null>", "<NULL>", "[NULL]", "<NA>", "#N/A"});
  return std::ranges::any_of(kMarkers, [&](auto marker) { return text[0] == marker[0] && text == marker; });
}

FeatureSet ClassifyBackslashes(const CsvField& field) {
  const std::string_view escaped_characters = field.is_quoted ? "\\\"0\r\n" : "\\\"0bfnrtvZ";
  FeatureSet features = 0;
  for (size_t index = field.text.find('\\'); index != std::string_view::npos;
       index = field.text.find('\\', index + 2)) {
    // A final backslash may escape the separator or the line break.
    if (index + 1 < field.text.size()
            ? escaped_characters.find(field.text[index + 1]) == std::string_view::npos
            : field.is_quoted)
      return MakeFeatureSet(kLiteralBackslash);
    features = MakeFeatureSet(field.is_quoted ? kQuotedEscape : kEscapeSequence);
  }
  return features;
}

}  // namespace

void FeatureLog::AddFeatures(FeatureSet added_features, uint64_t line_number, std::string_view text) {
  for (FeatureSet rest = added_features & ~features; rest != 0; rest &= rest - 1)
    first_occurrences[std::countr_zero(rest)] = {line_number, fmt::format("{:.100}", text)};
  features |= added_features;
}

void FeatureLog::AppendLog(const FeatureLog& other, uint64_t line_offset) {
  for (size_t index = 0; index < first_occurrences.size(); ++index) {
    const auto& [line_number, text] = other.first_occurrences[index];
    AddFeatures(other.features & MakeFeatureSet(index), line_number + line_offset, text);
  }
}

FeatureSet ClassifyField(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                         const CsvField& field) {
  const std::string_view text = field.text;
  const CsvFormat& format = columns.GetFormat();
  const CsvDialect::Escape escape = columns.GetLayout().dialect.escape;
  const bool has_sequences = escape == CsvDialect::Escape::kSequences;
  FeatureSet features = 0;
  const auto add_feature = [&](CsvFeature feature, bool is_present) {
    features |= is_present ? MakeFeatureSet(feature) : 0;
  };
  const auto is_digit = [](char byte) { return byte >= '0' && byte <= '9'; };
  add_feature(kNoIdentifier, std::ranges::none_of(text, is_digit));
  if (text.empty()) {
    add_feature(kQuotedEmpty, field.is_quoted && header.is_quoted && !format.null_text && !has_sequences);
    add_feature(kUnquotedEmpty, !field.is_quoted);
    if (field.is_quoted || has_sequences) return features;
    add_feature(kEmptyBesideNullText, format.null_text == "\\N" || format.null_text == "NULL");
    add_feature(kEmptyInTextExport, columns.GetLayout().dialect.separator == "\t" && format.escape.empty() &&
                                        !format.null_text &&
                                        (format.quote.empty() || format.quote == "none") &&
                                        !header.is_quoted && header.title_lines.empty());
    return features;
  }
  if (text == "\\N" && !field.is_quoted) return has_sequences ? 0 : MakeFeatureSet(kNullMarker);
  add_feature(kTextFormula, text[0] == '=' && IsTextFormula(text));
  if (!record.is_plain_ascii && (!field.is_quoted || escape == CsvDialect::Escape::kDoubledQuote))
    features |= ClassifyBackslashes(field);
  const bool is_padded = text.starts_with(' ') || text.ends_with(' ');
  add_feature(kNoPadding, !is_padded);
  const bool is_enclosed = text.size() > 1 && (text[0] == '\'' || text[0] == '"') && text.ends_with(text[0]);
  add_feature(is_enclosed ? kUnreadQuotes : kBareText, !field.is_quoted || has_sequences);
  if (field.is_quoted) return features | ClassifyQuotes(columns, header, record, field);
  add_feature(header.is_padded ? kPaddingAsInHeader : kPadding, is_padded);
  // R quotes every text, and writes NULL as NA.
  const std::string_view word = is_padded ? TrimSpaces(text) : text;
  add_feature(kNullMarker, !word.empty() && (IsNullMarker(word) || (header.is_quoted && word == "NA")));
  return features;
}

FeatureLog ClassifyFirstRow(const CsvFormat& format, const CsvExcerpt& line) {
  FeatureLog log;
  const std::string text = ConvertToLowerCase(line.text);
  if (text.find_first_of("-=") != std::string::npos &&
      text.find_first_not_of("-=+:,;| \t" + format.separator) == std::string::npos)
    log.AddFeatures(MakeFeatureSet(kUnderline), line.line_number, "1");
  const auto word = text.substr(0, text.find_first_of(text.starts_with("hdr") ? ",;| \t012" : ",;|\t"));
  if (format.has_no_header && (word == "hdr" || word == "header" || word == "h" || word == "00"))
    log.AddFeatures(MakeFeatureSet(kHeaderRecord), line.line_number, std::to_string(line.line_number));
  return log;
}

void CheckSigns(const CsvFormat& format, std::span<const FeatureLog> logs) {
  CsvSettings declared = ListCsvSettings(format);
  std::erase(declared, CsvSettings::value_type("total-row", "skip"));  // it concerns only the last row
  const bool is_no_text_export = std::ranges::any_of(logs, [](const FeatureLog& log) {
    return (log.features & MakeFeatureSet(kNoTextExport, kLiteralBackslash, kCertainQuotes)) != 0;
  });
  for (const Sign& sign : ListSigns()) {
    if (sign.refuting_feature == kNoTextExport && is_no_text_export) continue;
    if (std::ranges::count(declared, sign.option, &CsvSettings::value_type::first) > 0) continue;
    for (const FeatureLog& log : logs) {
      if ((log.features & MakeFeatureSet(sign.feature, sign.refuting_feature)) !=
          MakeFeatureSet(sign.feature))
        continue;
      const CsvExcerpt& occurrence = log.GetOccurrence(sign.feature);
      const std::string text(
          TrimSpaces(occurrence.text).substr(0, sign.feature == kUnreadQuotes ? 1 : SIZE_MAX));
      CsvError error(occurrence.line_number, " " + fmt::format(fmt::runtime(sign.description), text));
      for (const auto& [value, condition] : sign.choices)
        error.readings.push_back({condition, {{sign.option, value == "{}" ? text : value}}});
      if (sign.feature == kQuotedEscape) error.readings[1].settings.emplace_back("quote", "\"");
      throw CsvError(error);
    }
  }
}

}  // namespace tercet
