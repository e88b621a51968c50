#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "local/ingest/csv/csv_profile.h"
#include "local/ingest/csv/csv_text.h"

namespace tercet {
namespace {

// These match a line whose fields are trimmed, and each end with a line feed.
constexpr std::string_view kTotalWord =
    "(grand|report|sub|eind|gesamt|zwischen|end)?[ _-]?(total[seit]?|totales|totaal|totaux|sum|summ?[ae]n?|"
    "m[eé]diane?|std? ?dev|"
    "somme|ergebnis|(ins)?gesamt|overall|trailer|razem|celkem|toplam|итого|всего|合計|合计|总计|합계)"
    "( g[eé]n[eé]rale?| complessivo)?";
constexpr std::string_view kStatisticWord =
    "(average|avg|mean|durchschnitt|mittelwert|moyenne|promedio|m[eé]dia|gemiddelde?|среднее|平均|ø|"
    "count|anzahl|nombre|recuento|conteggio|contagem|aantal|antal|количество|件数|"
    "min(imum)?|max(imum)?|lowest|highest|smallest|largest)";
constexpr std::string_view kBoundary = R"([ -/:-@_\x{A0}])";
constexpr std::string_view kTrailer =
    R"((?i)^\s*((\(\d+ [^\d\n]+\)|end|\\\.|```|COPY \d+|[-=+*]{3}[-=+*\s]*)\s*$|SQL>|)"
    R"((\d+|no) (row|record|line)(s|\(s\))?( (selected|affected|in set|exported|copied).*)?\W*$|)"
    R"(((total|number of) )?(row|record|line)(s|[ _]?count)\W+\d+\W*$|(elapsed|(completion )?time):|)"
    R"(\W*(trailer|trlr?|tlr|footer|eof|end of \w+)([\W\d_]|$)))";
// The row count {0} after a record type, which may be {1}, or at the start of a sentence.
constexpr std::string_view kCountRecord = R"(^((T|Z|(?i:count)|{1})\n(.*\n)*0*({0})|({0}) \pL+ [\pL ]+\.)\n)";

using enum SumMatch;

// Whether a row like those with `values` has the count or mean `number` only by a rare coincidence: they span
// 1,000 possible values, or `number` is an outlier among them.
bool IsImprobable(__int128 number, const std::vector<__int128>& values, bool is_count) {
  const auto [min, max] = std::ranges::minmax(values);
  uint64_t step = 0;
  for (const __int128 value : values)
    step = std::gcd(step, static_cast<uint64_t>(std::max(value, number) - std::min(value, number)));
  return std::ranges::count(values, number) == 0 &&
         (max / 1000 - min / 1000 > step || (is_count && (min > 2 * number + 2 || max < number / 2)));
}

// A number may vary only after a label or an initial parenthesis, so that the pattern matches no other rows.
std::string MakeLinePattern(std::string_view line, const std::string& separator) {
  constexpr size_t kMaxPrefixBytes = 100;
  const size_t first_field_size = line.find(separator);
  std::string pattern = "^";
  bool has_label = false;
  for (size_t index = 0; index < line.size(); ++index) {
    const auto byte = static_cast<unsigned char>(line[index]);
    if (index >= kMaxPrefixBytes && (byte & 0xC0) != 0x80) return pattern;
    has_label |= std::isalpha(byte) != 0 || byte >= 0x80;
    if (std::isdigit(byte) != 0 && (line.starts_with('(') || (has_label && index > first_field_size))) {
      if (!pattern.ends_with(R"(\d+)")) pattern += R"(\d+)";
      continue;
    }
    if (std::string_view(R"(\^$.|?*+()[]{})").find(line[index]) != std::string_view::npos) pattern += '\\';
    pattern += line[index];
  }
  return pattern + "$";
}

// `decimal_separator` settles a text such as 1.500. If it is empty, such a text has a separator of thousands.
std::optional<__int128> ParseControlValue(std::string_view text, const SqlType& type,
                                          std::string_view decimal_separator) {
  const ValueParser parser(type, {});
  const bool prefers_comma =
      decimal_separator.empty() ? text.find('.') != std::string_view::npos : decimal_separator == ",";
  ParsedValue parsed = parser.ParseValue(text, prefers_comma ? 1 : 0);
  if (parsed.fit == ParsedValue::Fit::kMismatch) parsed = parser.ParseValue(text, prefers_comma ? 0 : 1);
  return parsed.fit == ParsedValue::Fit::kExact ? std::optional(parsed.value) : std::nullopt;
}

class FooterChecker {
 public:
  FooterChecker(TaskDatabase& database, const CsvColumns& columns, CsvProfile profile)
      : database_(database), columns_(columns), format_(columns.GetFormat()), profile_(std::move(profile)) {}

  void CheckSkippedLines(const CsvHeader& header, const std::vector<CsvExcerpt>& footer, bool is_complete) {
    for (const auto* lines : {&header.title_lines, &header.subheader_lines, &footer})
      skipped_lines_.insert(skipped_lines_.end(), lines->begin(), lines->end());
    const uint64_t count = profile_.row_count + format_.control_count_offset.value_or(0);
    if (!format_.control_count.empty()) CheckControlValue("count", format_.control_count, count, 0, "");
    if (!format_.control_total.empty()) CheckControlTotal();
    suggested_pattern_ = MakeSkippedLinePattern(header, footer, columns_.GetLayout().dialect.separator);
    for (const CsvExcerpt& line : header.subheader_lines) {
      const bool has_sign = NormalizeName(GetFirstField(line)) == header.field_names[0] ||
                            ClassifyFirstRow(format_, line).features != 0;
      // A valid row may have a sign by coincidence, so only the declaration can identify it.
      CheckSkippedLine(
          line, has_sign && (!columns_.MayBeRow(columns_.ParseLine(line).fields) ||
                             line.text.find("---") != std::string::npos || !format_.control_count.empty()));
    }
    for (const CsvExcerpt& line : footer) {
      const Classification kind = ClassifyLine(line, /*is_row=*/false, /*is_last=*/true, is_complete);
      if (format_.total_row != "skip" || &line != footer.data()) {
        CheckSkippedLine(line, kind.is_no_row && (kind.may_be_total || kind.may_be_trailer), is_complete);
      } else if (!kind.is_total) {
        throw CsvError(line.line_number,
                       " may be data: --total-row skip needs a labelled sum of the other rows",
                       {{"no row is a total", {{"total-row", "keep"}}}});
      }
    }
  }

  FeatureLog ClassifyLastRows() {
    FeatureLog log;
    // Only a column with decimal commas fits just the second of two spellings.
    for (const ColumnProfile& column : profile_.columns) {
      if (column.spellings.size() == 2 && column.fitting_spellings == 0b10)
        log.features = MakeFeatureSet(CsvFeature::kNoTextExport);
    }
    for (size_t count = 1; !profile_.last_rows.empty(); ++count) {
      const CsvExcerpt row = profile_.last_rows.back();
      profile_.last_rows.pop_back();
      --profile_.row_count;
      const Classification kind = ClassifyLine(row, /*is_row=*/true, /*is_last=*/count == 1);
      const FeatureSet features = (kind.may_be_total ? MakeFeatureSet(CsvFeature::kTotal) : 0) |
                                  (kind.may_be_trailer ? MakeFeatureSet(CsvFeature::kTrailer) : 0);
      log.features &= ~features;  // so that the earlier occurrence counts
      log.AddFeatures(features, row.line_number, std::to_string(count));
    }
    return log;
  }

 private:
  struct Classification {
    bool may_be_trailer = false;
    bool may_be_total = false;
    bool is_no_row = false;  // not even a truncated one, or one with an invalid value
    bool is_total = false;   // it has a sum, and is no row or has a label and no other number
  };

  // The group `group` of the first match of the RE2 `pattern`, trimmed. Empty if there is none.
  std::string ExtractMatch(std::string_view text, std::string_view pattern, int group = 0) const {
    const std::string sql = fmt::format("SELECT trim(regexp_extract({}, {}, {}))", QuoteString(text),
                                        QuoteString(pattern), group);
    return std::get<std::string>(database_.GetConnection().QueryRows(sql).rows[0][0]);
  }

  // Compares `line` with `profile_`, from whose sums it first removes a row.
  Classification ClassifyLine(const CsvExcerpt& line, bool is_row, bool is_last, bool is_complete = true) {
    const CsvLayout& layout = columns_.GetLayout();
    const CsvRecord record = columns_.ParseLine(line);
    std::string text;
    for (const CsvField& field : record.fields)
      text += fmt::format("{:.200}\n", CountLineBreaks(field.text) == 0 ? TrimSpaces(field.text) : "text");
    const auto has_match = [&](const char* pattern) {
      return !ExtractMatch(text, fmt::format(fmt::runtime(pattern), kBoundary, kTotalWord, kStatisticWord))
                  .empty();
    };
    // ALL is a currency.
    const bool has_word = has_match("(?im)(^|{0}){1}($|{0})|^all |(?-i:^[Aa]ll$)");
    const bool has_label = has_word && has_match("(?im)^{0}*({1}|(?-i:All)){0}*$");
    std::set<SumMatch> matches;
    const bool has_statistic_word = has_match("(?im)^{0}*{2}($|{0})");
    bool has_count_or_mean = false;
    bool is_improbable = false;
    size_t statistic_count = 0;
    size_t other_count = 0;  // of the numbers that are no statistic, sum or constant
    for (size_t index = 0; index < profile_.columns.size(); ++index) {
      const CsvColumn& column = columns_.GetColumns()[index];
      const SqlType& type = column.parser.GetType();
      if (!IsNumberType(type) || column.field.value_or(SIZE_MAX) >= record.fields.size()) continue;
      const std::string_view value = columns_.GetText(record.fields, column).value_or("");
      ParsedValue parsed = column.parser.ParseValue(value, layout.spellings[index]);
      // Only the total may have a separator of thousands.
      if (parsed.fit != ParsedValue::Fit::kExact)
        parsed = column.parser.ParseValue(value, column.parser.GetSpellingCount() - 1);
      if (parsed.fit != ParsedValue::Fit::kExact) continue;
      SumProfile& numbers = profile_.columns[index].spellings[layout.spellings[index]].numbers;
      const __int128 number = GetSummand(parsed, type);
      const auto sum = static_cast<__int128>(numbers.sum.value -= is_row ? number : 0);
      const uint64_t count = numbers.sum.nonzero_count -= is_row && number != 0 ? 1 : 0;
      const SumMatch match = CompareSum(number, sum, static_cast<double>(count), type);
      matches.insert(has_word || !is_row || count >= (is_last ? 1 : 2) ? match : kNone);
      const std::vector<__int128> values = ListLastSummands(index);
      const auto [min, negated_max] = numbers.minima;
      if (min.first == -negated_max.first || values.empty()) continue;
      bool has_statistic = (number == min.first && min.second < line.line_number) ||
                           (number == -negated_max.first && negated_max.second < line.line_number);
      const bool is_row_number = values.back() + 1 == number && values.front() + values.size() == number;
      for (const uint64_t summand_count : {count, profile_.row_count}) {
        if (summand_count < 2 || number == 0 || (is_row_number && !has_statistic_word)) continue;
        const bool is_count =
            value.substr(0, value.find_first_of(".,")) == std::to_string(summand_count) &&
            value.find_first_of("123456789", value.find_first_of(".,")) == std::string_view::npos;
        if (!is_count && CompareSum(number, sum / summand_count, 1, type) == kNone) continue;
        has_statistic = has_count_or_mean = true;
        is_improbable |= IsImprobable(number, values, is_count && profile_.row_count + 2 >= row_count_);
      }
      if (has_statistic || match == kNone) ++(has_statistic ? statistic_count : other_count);
    }
    const SumMatch match = matches.empty() ? kNone : *matches.rbegin();
    SumMatch min_match = std::ranges::any_of(record.fields, IsBlankField) ? kManyDigits : kManySummands;
    // A declared total shows that each row is one of its summands.
    const bool is_summand =
        is_row && !has_word && (format_.total_row == "skip" || !format_.control_total.empty());
    const bool is_labeled = has_word || text.starts_with('\n');
    if (is_labeled) min_match = kRounded;
    const bool has_only_sums = !matches.contains(kNone) && (has_label || (has_word && match > kRounded));
    // An ordinary row often repeats an extreme, so only its first field counts then.
    const bool differs = is_row && DiffersFromRowsAbove(line, has_count_or_mean ? layout.field_count : 1);
    const bool is_statistic =
        (has_count_or_mean && has_statistic_word) ||
        (statistic_count > 0 && other_count == 0 && (has_statistic_word || is_improbable || differs));
    const bool may_be_trailer =
        !ExtractMatch(text, kTrailer).empty() || (is_last && IsCountRecord(line, text));
    const bool is_short = record.fields.size() < layout.field_count;
    // A trailer is also a vehicle, whose number may repeat that of the only other row.
    const SumMatch min_labeled_match = has_match("(?im)^trailer$") ? kManyDigits : kRounded;
    const bool is_labeled_sum = match >= min_labeled_match && has_only_sums && (is_complete || !is_short);
    const bool is_no_row =
        !columns_.MayBeRow(record.fields) &&
        (is_labeled_sum ||
         (is_complete && (is_labeled || is_statistic || may_be_trailer || (match > kRounded && !is_short))) ||
         (record.fields.size() > 1 && columns_.CountValues({record.fields.data(), 1}).invalid_count > 0));
    return {.may_be_trailer = may_be_trailer,
            .may_be_total = is_statistic || (is_last && has_label) ||
                            ((is_last || is_labeled) && match >= min_match && !is_summand),
            .is_no_row = is_no_row,
            .is_total = is_labeled_sum || (match != kNone && is_no_row)};
  }

  // The numbers of the column `index` in `profile_.last_rows`.
  std::vector<__int128> ListLastSummands(size_t index) const {
    const CsvColumn& column = columns_.GetColumns()[index];
    std::vector<__int128> summands;
    for (const CsvExcerpt& row : profile_.last_rows) {
      const CsvRecord record = columns_.ParseLine(row);
      if (column.field >= record.fields.size()) continue;
      if (const auto text = columns_.GetText(record.fields, column))
        summands.push_back(GetSummand(column.parser.ParseValue(*text, columns_.GetLayout().spellings[index]),
                                      column.parser.GetType()));
    }
    return summands;
  }

  // Whether `row` follows a blank line, or one of its first `field_count` fields is its column's first that
  // lacks a number, a date or an identifier.
  bool DiffersFromRowsAbove(const CsvExcerpt& row, size_t field_count) const {
    const std::vector<CsvExcerpt>& rows = profile_.last_rows;
    if (rows.size() < 3) return false;
    const uint64_t next_line_number = rows.front().line_number + rows.size();
    return (rows.back().line_number < next_line_number && row.line_number > next_line_number) ||
           std::ranges::any_of(
               std::span(profile_.feature_logs).first(field_count), [&](const FeatureLog& log) {
                 return log.GetOccurrence(CsvFeature::kNoIdentifier).line_number == row.line_number;
               });
  }

  std::string GetFirstField(const CsvExcerpt& line) const {
    const CsvRecord record = columns_.ParseLine(line);
    return record.fields.empty() ? "" : std::string(record.fields[0].text);
  }

  // It has another type than the row above, and the row count, which may include a header and itself.
  bool IsCountRecord(const CsvExcerpt& line, const std::string& text) const {
    const std::vector<CsvExcerpt>& rows = profile_.last_rows;
    if (rows.empty() || GetFirstField(rows.back()) == GetFirstField(line)) return false;
    const uint64_t count = profile_.row_count;
    const std::string counts = fmt::format("{}|{}|{}", count, count + 1, count + 2);
    const char* nines =
        rows.size() > 1 && GetFirstField(rows.front()) == GetFirstField(rows.back()) ? "9+" : "9{9,}";
    const std::string compact = rows.back().text[0] == text[0] ? "" : R"(|^\pL{1,3}\W*0+()" + counts + ")\n";
    return !ExtractMatch(text, fmt::format(kCountRecord, counts, nines) + compact).empty();
  }

  // Whether `line` is neither a row, however invalid its values, nor the start of one.
  bool CannotBeRow(const CsvExcerpt& line) const {
    const CsvLayout& layout = columns_.GetLayout();
    CsvRecord record = columns_.ParseLine(line);
    if (record.fields.empty()) {
      // An open quote or a final escape may continue on the next line.
      if (std::ranges::count(line.text, layout.dialect.quote) % 2 == 1 || line.text.ends_with('\\'))
        return false;
      record = TryParseRecord({.separator = layout.dialect.separator, .quote = '\0'}, line.text);
    }
    return record.fields.size() < layout.field_count && columns_.CountValues(record.fields).valid_count == 0;
  }

  // An incomplete line may be a truncated row.
  void CheckSkippedLine(const CsvExcerpt& line, bool has_sign, bool is_complete = true) const {
    const std::string& pattern = format_.skipped_line_pattern;
    if ((pattern.empty() ? has_sign : !ExtractMatch(line.text, pattern).empty()) ||
        control_line_numbers_.contains(line.line_number) || (is_complete && CannotBeRow(line)))
      return;
    const std::string cause = " is declared to be skipped, but may be a row of an incomplete file";
    if (!pattern.empty())
      throw CsvError(line.line_number,
                     cause + "; if it is none, state a --skipped-line-pattern that matches it");
    throw CsvError(line.line_number, cause,
                   {{"it is no row", {{"skipped-line-pattern", suggested_pattern_}}}});
  }

  void CheckControlTotal() {
    const size_t name_size = format_.control_total.find('=');
    for (size_t index = 0; index < profile_.columns.size() && name_size != std::string::npos; ++index) {
      const ColumnDefinition& column = columns_.GetColumns()[index].definition;
      if (column.name != format_.control_total.substr(0, name_size) || !IsIntegerOrDecimal(column.type))
        continue;
      const size_t spelling = columns_.GetLayout().spellings[index];
      std::string separator = format_.decimal_separator;
      if (separator.empty() && column.type.scale >= 3) separator = spelling == 0 ? "." : ",";
      return CheckControlValue("total", format_.control_total.substr(name_size + 1),
                               profile_.columns[index].spellings[spelling].numbers.sum.value,
                               column.type.scale, separator);
    }
    throw CsvError(0, "--control-total must be COLUMN=REGEX, with an integer or DECIMAL column of the table");
  }

  // The first group of `pattern`, in the last skipped line that has a match, must be `expected`.
  void CheckControlValue(std::string_view name, const std::string& pattern, __int128 expected, int scale,
                         std::string_view decimal_separator) {
    for (const CsvExcerpt& line : std::views::reverse(skipped_lines_)) {
      const std::string text = ExtractMatch(line.text, pattern, 1);
      if (text.empty()) continue;
      control_line_numbers_.insert(line.line_number);
      const SqlType type = MakeDecimalType(38, scale);
      if (ParseControlValue(text, type, decimal_separator) == expected) return;
      // A mainframe omits the decimal separator.
      if (text.find_first_of(".,") == std::string::npos &&
          ParseControlValue(text, kHugeintType, "") == expected)
        return;
      throw CsvError(line.line_number, fmt::format(" has the control {} {}, but the rows give {}", name, text,
                                                   FormatExactNumber(expected, type)));
    }
    throw CsvError(0, fmt::format("no skipped line matches the group of --control-{} '{}'", name, pattern));
  }

  TaskDatabase& database_;
  const CsvColumns& columns_;
  const CsvFormat& format_;
  CsvProfile profile_;  // of the rows above the line that is classified
  const uint64_t row_count_ = profile_.row_count;
  std::vector<CsvExcerpt> skipped_lines_;
  std::string suggested_pattern_;
  std::set<uint64_t> control_line_numbers_;
};

}  // namespace

std::string MakeSkippedLinePattern(const CsvHeader& header, const std::vector<CsvExcerpt>& footer,
                                   const std::string& separator) {
  std::vector<std::string> patterns;
  for (const auto* lines : {&header.subheader_lines, &footer}) {
    for (const CsvExcerpt& line : *lines) patterns.push_back(MakeLinePattern(line.text, separator));
  }
  return fmt::to_string(fmt::join(patterns, "|"));
}

FeatureLog CheckFooter(TaskDatabase& database, const CsvColumns& columns, const CsvProfile& profile,
                       const CsvHeader& header, const std::vector<CsvExcerpt>& footer,
                       bool ends_with_line_break) {
  FooterChecker checker(database, columns, profile);
  checker.CheckSkippedLines(header, footer, ends_with_line_break);
  return checker.ClassifyLastRows();
}

}  // namespace tercet
