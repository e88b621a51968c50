#include "local/ingest/csv/csv_title.h"

#include <algorithm>
#include <optional>
#include <regex>
#include <set>
#include <utility>

#include "local/ingest/csv/csv_columns.h"
#include "local/ingest/csv/csv_text.h"

namespace tercet {
namespace {

constexpr size_t kMaxDateLineBytes = 200;
// A line such as `Opening balance,1200.50` is a property of the export if its key has only these words.
constexpr std::string_view kKeyWords =
    " account accounting am as at author balance bank bic bis branch business by closing code company "
    "count created currency cutoff date datum department description end endsaldo anfangssaldo entity "
    "erstellt export exported extract file filter from generated holder iban id institution konto "
    "kontoinhaber kontonummer kontostand name no number of on opening page period prepared printed "
    "records reference report reporting rows run saldo scope sorted sortierung source stand start statement "
    "status "
    "stichtag system time title to type unit user version von währung year zeitraum ";

size_t CountFilledFields(const CsvRecord& record) {
  return record.fields.size() - std::ranges::count_if(record.fields, IsBlankField);
}

bool HasDigit(std::string_view text) { return text.find_first_of("0123456789") != std::string_view::npos; }

// Whether `text` is the first value of a comment or of a property. It ends at any separator, so that a
// decimal comma after a key does not count as one.
bool IsTitleKey(std::string_view text) {
  text = TrimSpaces(text.substr(0, text.find_first_of(",;\t|")));
  // `#A7` and `# 4711` are identifiers.
  const bool is_comment =
      text.starts_with('#') && !HasDigit(text.starts_with("# ") ? text.substr(0, 3) : text);
  if (is_comment || text.ends_with(':') || text.find(": ") != std::string_view::npos) return true;
  const std::string name = NormalizeName(text);
  for (std::string_view rest = name; !rest.empty();) {
    const std::string_view word = rest.substr(0, rest.find_first_of("_-."));
    if (!word.empty() && kKeyWords.find(" " + std::string(word) + " ") == std::string_view::npos)
      return false;
    rest.remove_prefix(std::min(rest.size(), word.size() + 1));
  }
  return name.find_first_not_of("_-.") != std::string::npos;
}

bool IsNumberOrDate(std::string_view text) {
  return text.find_first_not_of("0123456789.,-/") == std::string_view::npos && HasDigit(text);
}

// Replaces each date by a letter: the commas of `Thursday, December 31, 2026` are no separators, and the
// digits of `Run date: 2026-12-31` are no identifier.
std::string MaskDates(const std::string& line) {
  static const std::regex kDate(
      R"(\b(((mon|tues|wednes|thurs|fri|satur|sun)day, )?(\d\d? )?)"
      R"((jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z.]*( \d\d?,)? [12][09]\d\d)"
      R"(|\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4})([ T]\d\d?:\d\d(:\d\d)?)?\b)",
      std::regex::icase);
  return line.size() <= kMaxDateLineBytes ? std::regex_replace(line, kDate, "x") : line;
}

class TitleChecker {
 public:
  TitleChecker(const TableDefinition& table, const SourceFile& file, const CsvHeader& header,
               std::span<const CsvExcerpt> lines)
      : table_(table), format_(file.csv_format), layout_(file.csv_layout), header_(header), lines_(lines) {}

  void CheckLines() const {
    // An earlier export may have another separator, even if the header's is declared.
    std::set<std::string> separators(kUsualSeparators.begin(), kUsualSeparators.end());
    separators.insert(layout_.dialect.separator);
    size_t table_index = lines_.size();
    for (const std::string& separator : separators) {
      for (size_t index = 0; index < lines_.size(); ++index) {
        if (IsEarlierHeader(index, separator))
          FailLine(index, " starts the first of two parts with different headers, unless it is a title");
        if (StartsRegularTable(index, separator)) table_index = std::min(table_index, index);
      }
      table_index = std::min(table_index, FindTable(separator));
    }
    if (table_index < lines_.size())
      FailLine(table_index,
               " starts a table above the header; add it as a file of its own, unless it is a title");
    for (const std::string& separator : separators) CheckRows(separator);
  }

 private:
  void CheckRows(const std::string& separator) const {
    const CsvColumns columns(table_, format_, layout_);
    for (size_t index = 0; index < lines_.size(); ++index) {
      std::string text;  // a record may have several lines
      for (const CsvExcerpt& line : lines_.subspan(index)) text.append(line.text).push_back('\n');
      const CsvRecord record = ParseFields(text, separator);
      if (CountFilledFields(record) == 0) continue;
      const auto [valid_count, invalid_count] = columns.CountValues(record.fields);
      const bool has_only_valid_values = valid_count > 0 && invalid_count == 0;
      const bool is_short = record.fields.size() < layout_.field_count;
      const bool may_be_row = separator == layout_.dialect.separator
                                  ? valid_count >= invalid_count + (is_short ? 2 : 0) ||
                                        (has_only_valid_values && CountFilledFields(record) >= 3)
                                  : has_only_valid_values && columns.MayBeRow(record.fields) &&
                                        record.fields.size() > 1 &&
                                        record.text.find(separator + " ") == std::string_view::npos;
      if (may_be_row)
        FailLine(index, " looks like a row, but is above the header; move it, unless it is a title");
    }
  }

  // Of several lines with several values, a title has distinct keys, and a comment or property after each
  // unknown one. A header and its rows have not. Returns the index of the first of them, or the number of
  // lines.
  size_t FindTable(const std::string& separator) const {
    std::optional<size_t> first_index;  // of the lines with several values
    bool has_unknown_key = false;       // in the latest of them
    std::set<std::string> keys;
    for (size_t index = 0; index < lines_.size(); ++index) {
      if (index > 0 && IsNumberOrDate(lines_[index - 1].text) && IsNumberOrDate(lines_[index].text))
        return first_index.value_or(index - 1);
      const std::string text = MaskDates(lines_[index].text);
      const CsvRecord record = ParseFields(text, separator);
      const size_t value_count = CountFilledFields(record);
      if (value_count == 0 || record.fields.size() == 1) continue;
      // Only the header's separator may be padding. Another one may precede the NULL of a row.
      if (value_count == 1 && !has_unknown_key && (!first_index || separator == layout_.dialect.separator))
        continue;
      const std::string_view key = std::ranges::find_if_not(record.fields, IsBlankField)->text;
      // Below a possible header, `Loan: 4711` is a row's identifier.
      const bool is_unknown = !IsTitleKey(key) || (has_unknown_key && HasDigit(key) && !key.ends_with(':'));
      if (!keys.emplace(key).second || (is_unknown && has_unknown_key)) return *first_index;
      has_unknown_key = is_unknown;
      first_index = first_index.value_or(index);
    }
    return has_unknown_key && keys.size() > 1 ? *first_index : lines_.size();
  }

  // Whether the lines from `first_index` on are too regular for a title, whatever their keys: three have
  // equally many fields and at least three values, twelve have two values, or five have a number in the same
  // field, which the same unit may follow.
  bool StartsRegularTable(size_t first_index, const std::string& separator) const {
    const size_t field_count = ParseFields(lines_[first_index].text, separator).fields.size();
    size_t filled_line_count = 0;
    size_t pair_line_count = 0;
    std::vector<size_t> number_counts(field_count);
    std::vector<std::string> units(field_count);
    for (const CsvExcerpt& line : lines_.subspan(first_index)) {
      const CsvRecord record = ParseFields(line.text, separator);
      if (record.fields.size() != field_count) break;
      if (CountFilledFields(record) >= 3 && ++filled_line_count == 3) return true;
      if (CountFilledFields(record) >= 2 && ++pair_line_count == 12) return true;
      for (size_t index = 0; index < field_count; ++index) {
        std::string_view text = record.fields[index].text;
        const std::string unit(text.substr(std::min(text.find(' '), text.size())));
        if (field_count > 1) text.remove_suffix(unit.size());
        if (std::exchange(units[index], unit) != unit) number_counts[index] = 0;
        number_counts[index] = IsNumberOrDate(text) ? number_counts[index] + 1 : 0;
        if (number_counts[index] == 5) return true;
      }
    }
    return false;
  }

  // Quotes that are malformed also under the header's separator count as ordinary characters.
  CsvRecord ParseFields(std::string_view text, const std::string& separator) const {
    CsvRecord record = TryParseRecord({separator, layout_.dialect.quote, layout_.dialect.escape}, text);
    if (!record.fields.empty() || !TryParseRecord(layout_.dialect, text).fields.empty()) return record;
    return TryParseRecord({.separator = separator, .quote = '\0'}, text);
  }

  // Whether two or half of the fields of the line `index` are the header's, and a later line fits them.
  bool IsEarlierHeader(size_t index, const std::string& separator) const {
    const std::vector<std::string> names = NormalizeNames(ParseFields(lines_[index].text, separator));
    const CsvLayout layout{.field_count = names.size(), .column_fields = MatchColumns(table_, names)};
    const size_t match_count = std::ranges::count_if(names, [&](const std::string& name) {
      return !name.empty() && std::ranges::count(header_.field_names, name) > 0;
    });
    if (match_count == 0 || (match_count == 1 && 2 + std::ranges::count(names, "") < std::ssize(names)))
      return false;
    const CsvColumns columns(table_, format_, layout);
    return std::ranges::any_of(lines_.subspan(index + 1), [&](const CsvExcerpt& line) {
      const CsvRecord row = ParseFields(line.text, separator);
      if (match_count == 1) return CountFilledFields(row) > 0 && columns.MayBeRow(row.fields);
      return CountFilledFields(row) > 0 && row.fields.size() >= names.size();
    });
  }

  [[noreturn]] void FailLine(size_t index, const std::string& cause) const {
    const CsvSettings title = {{"title-lines", std::to_string(lines_.back().line_number)}};
    throw CsvError(lines_[index].line_number, cause, {{"the lines above the header are a title", title}});
  }

  const TableDefinition& table_;
  const CsvFormat& format_;
  const CsvLayout& layout_;
  const CsvHeader& header_;
  std::span<const CsvExcerpt> lines_;
};

}  // namespace

void CheckTitle(const TableDefinition& table, const SourceFile& file, const CsvHeader& header,
                std::span<const CsvExcerpt> lines) {
  TitleChecker(table, file, header, lines).CheckLines();
}

}  // namespace tercet
