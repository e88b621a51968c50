#include "local/ingest/csv/csv_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "local/ingest/csv/csv_text.h"

namespace tercet {
namespace {

using enum ParsedValue::Fit;

// Of a field that the table lacks. Longer numbers are identifiers.
SqlType GetIgnoredNumberType() { return MakeDecimalType(18, 4); }

void KeepFirst(CsvExcerpt& first, uint64_t line_number, std::string_view text) {
  if (first.line_number == 0) first = {line_number, fmt::format("{:.100}", text)};
}

// Returns whether some spelling still fits.
bool AddValue(ColumnProfile& profile, const CsvColumn& column, std::string_view text, uint64_t line_number,
              bool is_marked) {
  const uint32_t candidates = profile.fitting_spellings;
  // Both spellings of a number read digits alike.
  const bool needs_one_parse = profile.spellings.size() == 2 && candidates == 0b11 &&
                               std::ranges::all_of(text, [](char character) { return character >= '0'; });
  ParsedValue first_value;
  for (uint32_t rest = candidates; rest != 0; rest &= rest - 1) {
    const size_t index = std::countr_zero(rest);
    SpellingProfile& spelling = profile.spellings[index];
    const ParsedValue parsed =
        needs_one_parse && index > 0 ? first_value : column.parser.ParseValue(text, index);
    if (parsed.fit == kMismatch) {
      KeepFirst(spelling.first_mismatch, line_number, text);
      profile.fitting_spellings &= ~(1U << index);
      continue;
    }
    if (parsed.fit == kInexact) KeepFirst(spelling.first_inexact_value, line_number, text);
    const SqlType& type = column.parser.GetType();
    if (IsNumberType(type)) spelling.numbers.AddNumber(GetSummand(parsed, type), line_number, is_marked);
    if (first_value.fit == kMismatch) first_value = parsed;
    if (parsed == first_value) continue;
    profile.has_conflict_with_comma |= text.find(',') != std::string_view::npos;
    KeepFirst(profile.first_conflict, line_number, text);
  }
  return profile.fitting_spellings != 0;
}

// Returns whether `field` is a number of `parser` or NULL.
bool AddIgnoredNumber(SumProfile& profile, const ValueParser& parser, const CsvColumns& columns,
                      const CsvField& field, uint64_t line_number) {
  const std::string_view text = TrimSpaces(field.text);
  if (text.empty() || text == columns.GetFormat().null_text) return true;
  const size_t count = parser.GetSpellingCount();
  const size_t first = columns.GetLayout().dialect.separator == ";" ? 1 : 0;  // a decimal comma
  for (size_t index = first; index < first + count; ++index) {
    const ParsedValue parsed = parser.ParseValue(text, index % count);
    if (parsed.fit != kExact) continue;
    profile.AddNumber(parsed.value, line_number, /*is_marked=*/false);
    return true;
  }
  return false;
}

// In an ignored field, "GROUP Total" counts only if `record` has an empty field or `previous_row` has GROUP.
bool HasSubtotalLabel(const CsvRecord& record, std::string_view text, std::string_view previous_row,
                      bool is_ignored) {
  const std::optional<std::string_view> group = GetSubtotalGroup(text);
  return IsSubtotalLabel(text) ||
         (group && (!is_ignored || previous_row.find(*group) != std::string_view::npos ||
                    std::ranges::any_of(record.fields, IsBlankField)));
}

// Whether `text` is a number only with a decimal comma.
bool HasDecimalComma(std::string_view text) {
  static const ValueParser kParser(kDoubleType, {});
  if (text.find(',') == std::string_view::npos) return false;
  text = TrimSpaces(text);
  return kParser.ParseValue(text, 1).fit == kExact && kParser.ParseValue(text, 0).fit == kMismatch;
}

// The parts of a concatenated file start with a header, in any order of the columns, or a byte-order mark.
void CheckConcatenation(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record) {
  const auto has_name = [&](const CsvColumn& column) {
    if (!column.field) return true;
    const std::string_view text = TrimSpaces(record.fields[*column.field].text);
    // Comparing the ends, in either letter case, avoids most copies.
    return !text.empty() && std::ranges::any_of(header.field_names, [&](const std::string& name) {
      return !name.empty() && (name.front() | ' ') == (text.front() | ' ') &&
             (name.back() | ' ') == (text.back() | ' ') && name == NormalizeName(text);
    });
  };
  const CsvField& first = record.fields[0];
  const auto differs_from_first = [&](const CsvField& field) { return field.text != first.text; };
  if (std::ranges::all_of(columns.GetColumns(), has_name) &&
      (record.fields.size() == 1 ? first.is_quoted == header.is_quoted
                                 : std::ranges::any_of(record.fields, differs_from_first)))
    throw CsvError(record.line_number, " repeats the column names; remove it, or omit any --no-header");
  if (first.text == "HDR" && columns.GetFormat().title_line_count > 0U)
    throw CsvError(record.line_number, " is a second header record; add each part as a file of its own");
  if ((record.text.starts_with(kEndOfFileMarker) || record.text.ends_with(kEndOfFileMarker)) &&
      columns.GetFormat().escape.empty()) {
    throw CsvError(record.line_number,
                   " has the end-of-file marker Ctrl-Z; remove it, unless it belongs to a value",
                   {{"it belongs to a value", {{"escape", "none"}}}});
  }
  if (record.is_plain_ascii || !record.text.starts_with(kByteOrderMark) || first.is_quoted) return;
  for (const CsvColumn& column : columns.GetColumns()) {
    if (column.field == 0U && column.is_string)
      throw CsvError(record.line_number,
                     " starts with U+FEFF; remove it, or quote the text that contains it");
  }
}

}  // namespace

CsvProfile::CsvProfile(const CsvColumns& csv_columns) : feature_logs(csv_columns.GetLayout().field_count) {
  for (const CsvColumn& column : csv_columns.GetColumns()) {
    const size_t count = column.parser.GetSpellingCount();
    columns.push_back(
        {.spellings = std::vector<SpellingProfile>(count), .fitting_spellings = (1U << count) - 1});
  }
  for (size_t field = 0; field < feature_logs.size(); ++field) ignored_numbers[field] = {};
  for (const auto& [column, field] : csv_columns.GetLayout().column_fields) ignored_numbers.erase(field);
}

void CsvProfile::AddRecords(const CsvColumns& csv_columns, const CsvHeader& header, CsvParser& parser,
                            std::string_view& text, size_t kept_byte_count) {
  std::array<std::pair<uint64_t, std::string_view>, kLastRowCount> recent_rows;  // by row index, cyclically
  std::vector<bool> is_ignored(feature_logs.size(), true);
  for (const auto& [column, field] : csv_columns.GetLayout().column_fields) is_ignored[field] = false;
  const ValueParser ignored_parser(GetIgnoredNumberType(), csv_columns.GetFormat());
  for (bool is_valid = true; is_valid && text.size() > kept_byte_count;) {
    const CsvRecord& record = parser.ParseRecord(text);
    if (!csv_columns.IsRow(record)) continue;
    CheckConcatenation(csv_columns, header, record);
    const std::string_view previous_row = recent_rows[(row_count - 1) % kLastRowCount].second;
    recent_rows[row_count++ % kLastRowCount] = {record.line_number, record.text};
    const bool is_marked = marked_rows.AddRow(csv_columns.GetFormat(), record);
    const bool is_single_line = parser.GetNextLineNumber() <= record.line_number + 1;
    for (size_t index = 0; index < feature_logs.size(); ++index) {
      const std::string_view field_text = record.fields[index].text;
      if (HasSubtotalLabel(record, field_text, previous_row, is_ignored[index]))
        feature_logs[index].AddFeatures(MakeFeatureSet(CsvFeature::kTotal), record.line_number, field_text);
      if (is_ignored[index] && HasDecimalComma(field_text))
        feature_logs[index].AddFeatures(MakeFeatureSet(CsvFeature::kDecimalComma), record.line_number, "");
    }
    for (auto entry = ignored_numbers.begin(); entry != ignored_numbers.end();) {
      const bool is_number = AddIgnoredNumber(entry->second, ignored_parser, csv_columns,
                                              record.fields[entry->first], record.line_number);
      entry = is_number ? std::next(entry) : ignored_numbers.erase(entry);
    }
    // Stray quotes also merge rows in a field that is no text of the table.
    for (size_t index = 0; !is_single_line && index < feature_logs.size(); ++index)
      feature_logs[index].AddFeatures(ClassifyQuotes(csv_columns, header, record, record.fields[index]),
                                      record.line_number, "");
    for (size_t index = 0; index < columns.size(); ++index) {
      const CsvColumn& column = csv_columns.GetColumns()[index];
      if (column.is_string && column.field) {
        const CsvField& field = record.fields[*column.field];
        feature_logs[*column.field].AddFeatures(ClassifyField(csv_columns, header, record, field),
                                                record.line_number, field.text);
      } else if (const auto value = csv_columns.GetText(record.fields, column)) {
        is_valid &= columns[index].spellings.empty() ||
                    AddValue(columns[index], column, *value, record.line_number, is_marked);
      } else if (column.field) {
        constexpr FeatureSet kFeatures = MakeFeatureSet(CsvFeature::kNoIdentifier, CsvFeature::kNoTextExport);
        feature_logs[*column.field].AddFeatures(kFeatures, record.line_number, "");
      }
    }
  }
  for (uint64_t row = row_count - std::min(row_count, kLastRowCount); row < row_count; ++row) {
    const auto [line_number, row_text] = recent_rows[row % kLastRowCount];
    last_rows.push_back({line_number, std::string(row_text)});
  }
}

void CsvProfile::AppendProfile(const CsvProfile& other, uint64_t line_offset) {
  const auto keep_first = [&](CsvExcerpt& first, const CsvExcerpt& later) {
    if (first.line_number == 0 && later.line_number != 0)
      first = {later.line_number + line_offset, later.text};
  };
  row_count += other.row_count;
  marked_rows.AppendRows(other.marked_rows, line_offset);
  for (const CsvExcerpt& row : other.last_rows) keep_first(last_rows.emplace_back(), row);
  if (last_rows.size() > kLastRowCount) last_rows.erase(last_rows.begin(), last_rows.end() - kLastRowCount);
  std::erase_if(ignored_numbers,
                [&](const auto& entry) { return !other.ignored_numbers.contains(entry.first); });
  for (auto& [field, numbers] : ignored_numbers)
    numbers.AppendProfile(other.ignored_numbers.at(field), line_offset, {});
  for (size_t index = 0; index < feature_logs.size(); ++index)
    feature_logs[index].AppendLog(other.feature_logs[index], line_offset);
  for (size_t index = 0; index < columns.size(); ++index) {
    ColumnProfile& column = columns[index];
    const ColumnProfile& later = other.columns[index];
    column.fitting_spellings &= later.fitting_spellings;
    column.has_conflict_with_comma |= later.has_conflict_with_comma;
    keep_first(column.first_conflict, later.first_conflict);
    for (size_t spelling = 0; spelling < column.spellings.size(); ++spelling) {
      SpellingProfile& target = column.spellings[spelling];
      const SpellingProfile& source = later.spellings[spelling];
      keep_first(target.first_mismatch, source.first_mismatch);
      keep_first(target.first_inexact_value, source.first_inexact_value);
      target.numbers.AppendProfile(source.numbers, line_offset, marked_rows);
    }
  }
}

std::optional<CsvProfile> CsvProfile::MakeRecordingProfile(const CsvColumns& csv_columns,
                                                           const CsvProfile& other) const {
  std::optional<CsvProfile> profile;
  for (size_t index = 0; index < columns.size(); ++index) {
    const ColumnProfile& later = other.columns[index];
    for (uint32_t rest = columns[index].fitting_spellings & later.fitting_spellings; rest != 0;
         rest &= rest - 1) {
      const size_t spelling = std::countr_zero(rest);
      if (!columns[index].spellings[spelling].numbers.MayEndGroupIn(later.spellings[spelling].numbers))
        continue;
      if (!profile) profile.emplace(csv_columns);
      profile->columns[index].spellings[spelling].numbers.recorded_numbers.emplace();
    }
  }
  return profile;
}

void CsvProfile::CheckMismatches(const CsvColumns& csv_columns) const {
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].spellings.empty() || columns[index].fitting_spellings != 0) continue;
    const auto get_line = [](const SpellingProfile& spelling) { return spelling.first_mismatch.line_number; };
    FailInvalidValue(csv_columns.GetColumns()[index],
                     std::ranges::max(columns[index].spellings, {}, get_line).first_mismatch);
  }
}

void CsvProfile::ChooseSpellings(const CsvColumns& csv_columns, CsvLayout& layout) const {
  layout.may_have_decimal_commas =
      layout.dialect.separator == ";" || std::ranges::any_of(feature_logs, [](const FeatureLog& log) {
        return (log.features & MakeFeatureSet(CsvFeature::kDecimalComma)) != 0;
      });
  for (const auto& [spellings, fitting, conflict, has_comma] : columns)
    layout.may_have_decimal_commas |=
        spellings.size() == 2 && (fitting == 0b10 || (fitting == 0b11 && has_comma));
  for (size_t index = 0; index < columns.size(); ++index) {
    const ColumnProfile& profile = columns[index];
    const CsvColumn& column = csv_columns.GetColumns()[index];
    const size_t first = profile.spellings.empty() ? 0 : std::countr_zero(profile.fitting_spellings);
    layout.spellings.push_back(first);
    if (profile.spellings.empty()) continue;
    const size_t last = std::bit_width(profile.fitting_spellings) - 1;
    if (first != last && profile.first_conflict.line_number != 0) {
      // 1.500 is SQL's own spelling of a value of a type with three decimal digits.
      const SqlType& type = column.parser.GetType();
      const auto& [line_number, text] = profile.first_conflict;
      if ((type != kDoubleType && type.scale < 3) || layout.may_have_decimal_commas) {
        throw CsvError(line_number,
                       fmt::format(", column {}: the value {} is ambiguous", column.definition.name, text),
                       {column.parser.GetReading(first), column.parser.GetReading(last)});
      }
      layout.assumes_decimal_point = true;
    }
    if (first == last && column.field && !column.parser.GetConvention(first).empty())
      layout.conventions[index] = column.parser.GetConvention(first);
    const CsvExcerpt& inexact_value = profile.spellings[first].first_inexact_value;
    if (inexact_value.line_number != 0) FailInvalidValue(column, inexact_value);
  }
}

void CsvProfile::CheckTotalRows(const CsvColumns& csv_columns, const CsvHeader& header) const {
  const CsvFormat& format = csv_columns.GetFormat();
  if (format.total_row == "keep") return;
  // A declared total shows that each row is one of its summands.
  const bool needs_label = format.total_row == "skip" || !format.control_total.empty();
  const auto check_line = [](uint64_t line_number, const std::string& column_name) {
    if (line_number == 0) return;
    throw CsvError(line_number,
                   fmt::format(" looks like a total of other rows in column {}; remove it, unless it is data",
                               column_name),
                   {{"no row is a total", {{"total-row", "keep"}}}});
  };
  for (size_t index = 0; index < columns.size(); ++index) {
    const CsvColumn& column = csv_columns.GetColumns()[index];
    if (!IsNumberType(column.parser.GetType())) continue;
    const SumProfile& numbers = columns[index].spellings[csv_columns.GetLayout().spellings[index]].numbers;
    check_line(FindTotalRow(numbers, marked_rows, column.parser.GetType(), needs_label),
               column.definition.name);
  }
  if (needs_label) return;
  // A sum of adjacent rows is no sign here: a journal's unsigned amounts have one in each entry.
  for (const auto& [field, numbers] : ignored_numbers)
    check_line(FindGrandTotalRow(numbers, GetIgnoredNumberType()), header.field_names[field]);
}

__int128 GetSummand(const ParsedValue& parsed, const SqlType& type) {
  if (type.kind != TypeKind::kDouble) return parsed.value;
  const double millionths = 1e6 * std::bit_cast<double>(static_cast<int64_t>(parsed.value));
  return std::abs(millionths) < 1e30 ? static_cast<__int128>(std::round(millionths)) : 0;
}

void FailInvalidValue(const CsvColumn& column, const CsvExcerpt& value) {
  std::vector<CsvReading> readings;
  if (IsTextFormula(value.text)) {
    readings.push_back({"the formula means the text inside", {{"text-formulas", "unwrap"}}});
  } else if (value.text.find_first_of("123456789") == std::string::npos) {
    readings.push_back({"it means NULL", {{"null-text", value.text}}});
  }
  throw CsvError(
      value.line_number,
      fmt::format(", column {}: the value {} is not a valid {} (expected {})", column.definition.name,
                  value.text, column.definition.type.name, column.parser.DescribeExpectedText()),
      readings);
}

}  // namespace tercet
