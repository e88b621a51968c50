#include "local/snapshot/source_csv_record_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

#include "local/snapshot/source_csv_text.h"

namespace tercet {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kThousandsGroupDigits = 3;
// An address has fewer numbers that fit the adjacent columns.
constexpr size_t kMinEnclosedValueCount = 4;
// Among so many rows, some surname or street is longer than a code.
constexpr uint64_t kMinRecordsWithCodes = 100;

// Such as a country or a currency.
bool IsCode(std::string_view text) {
  return text.size() <= 3 && text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string_view::npos;
}

// By field, whether it is a number or a date.
std::vector<bool> ListTypedFields(const TableDefinition& table, const CsvLayout& layout) {
  std::vector<bool> is_typed_field(layout.field_names.size());
  for (const auto& [column, field] : layout.column_fields)
    is_typed_field[field] =
        IsNumberType(table.columns[column].type) || IsTemporal(table.columns[column].type);
  return is_typed_field;
}

// Such as `-12` or `1.234`, but no date or fraction.
bool IsIntegerPart(std::string_view text) {
  constexpr auto kGroupSeparators =
      std::to_array<std::string_view>({".", " ", "'", "\u00A0", "\u202F", "\u2019"});
  text.remove_prefix(std::min(text.find_first_not_of("+-( "), text.size()));
  while (text.size() > kThousandsGroupDigits) {
    const std::string_view prefix = text.substr(0, text.size() - kThousandsGroupDigits);
    const auto* separator = std::ranges::find_if(
        kGroupSeparators, [&](std::string_view suffix) { return prefix.ends_with(suffix); });
    if (separator == kGroupSeparators.end()) break;
    text = prefix.substr(0, prefix.size() - separator->size());
  }
  return !text.empty() && text.find_first_not_of(kDigits) == std::string_view::npos;
}

// Whether one space and no digit follows each separator inside the fields of `record`, and no space those
// between them.
bool HasOnlySeparatorsOfProse(const CsvRecord& record, const std::string& separator) {
  const auto continues_prose = [](const auto& part) {
    const std::string_view text(part.begin(), part.end());
    return text.starts_with(' ') && text.find_first_not_of(" +-0123456789") == 1;
  };
  return std::ranges::all_of(record.fields, [&](const CsvField& field) {
    return !field.text.starts_with(' ') &&
           std::ranges::all_of(std::views::split(field.text, separator) | std::views::drop(1),
                               continues_prose);
  });
}

}  // namespace

CsvRecordChecker::CsvRecordChecker(const TableDefinition& table, const SourceFile& file,
                                   const CsvLayout& layout)
    : file_(file),
      layout_(layout),
      field_columns_(layout.field_names.size()),
      field_names_(layout.field_names.begin(), layout.field_names.end()),
      stray_quotes_(layout.separator, ListTypedFields(table, layout)) {
  for (const auto& [column, field] : layout.column_fields) field_columns_[field] = &table.columns[column];
  field_names_.erase("");
}

void CsvRecordChecker::CheckRecord(const CsvRecord& record) {
  const size_t field_count = record.fields.size();
  if (field_count < field_columns_.size() ||
      !std::ranges::all_of(
          std::span(record.fields).subspan(field_columns_.size()),
          [](const CsvField& field) { return TrimSpaces(field.text).empty(); }))
    FailFieldCount(record.line_number, field_count);
  if (IsHeader(record)) {
    throw UserError(fmt::format("{}: line {} repeats the column names; remove it{}", file_.path,
                                record.line_number,
                                file_.csv_format.has_no_header ? ", or omit --no-header" : ""));
  }
  CheckByteOrderMark(record);
  if (!layout_.is_header_quoted && file_.csv_format.escape.empty()) {
    if (EnclosesTypedValues(record)) FailStrayQuote(record.line_number);
    stray_quotes_.AddRecord(record, MayBeSeveralRows(record, 2));
  }
  if (!uses_quotes_ && std::ranges::any_of(record.fields, &CsvField::is_quoted)) {
    ++quoted_record_count_;
    // An address of two lines can have the fields of two rows, so the quotes must enclose a complete row.
    if (!MayBeSeveralRows(record, IsSeparatorCommonInText() ? 3 : 2)) {
      uses_quotes_ =
          std::ranges::any_of(record.fields, [&](const CsvField& field) { return RequiresQuotes(field); });
    } else if (ambiguous_quote_line_ == 0) {
      ambiguous_quote_line_ = record.line_number;
    }
  }
  if (record_count_++ == 0) {
    first_line_number_ = record.line_number;
    first_field_count_ = field_count;
  }
  if (field_count > first_field_count_) FailFieldCount(record.line_number, field_count);
  if (field_count < first_field_count_) FailFieldCount(first_line_number_, first_field_count_);
  if (field_count == field_columns_.size()) return;
  has_unsplit_record_ = has_unsplit_record_ || !MayHaveSplitValue(record, /*ignores_codes=*/false);
  has_only_split_codes_ =
      has_only_split_codes_ && !has_unsplit_record_ && !MayHaveSplitValue(record, /*ignores_codes=*/true);
  has_only_house_numbers_ = has_only_house_numbers_ && MayEndWithHouseNumber(record);
  const CsvField& surplus_field = record.fields[field_columns_.size()];
  has_null_surplus_field_ |= surplus_field.text.empty() && !surplus_field.is_quoted;
}

// The mark starts either a concatenated file or a text. In a file that starts with one, the former is likely.
void CsvRecordChecker::CheckByteOrderMark(const CsvRecord& record) {
  if (!record.has_byte_order_mark || record.line_number == 1 || record.fields[0].is_quoted ||
      field_columns_[0] == nullptr || !IsTextField(0) || byte_order_mark_line_ != 0)
    return;
  byte_order_mark_line_ = record.line_number;
  if (layout_.has_byte_order_mark) return;
  throw UserError(fmt::format(
      "{}: line {} starts with U+FEFF, which is ambiguous; remove it if it is the byte-order mark of a "
      "concatenated file, or quote the value of column {} if it contains that character",
      file_.path, record.line_number, field_columns_[0]->name));
}

std::vector<std::string> CsvRecordChecker::ListWarnings() const {
  std::vector<std::string> warnings;
  if (byte_order_mark_line_ != 0) {
    warnings.push_back(fmt::format(
        "U+FEFF at the start of line {} was removed as the byte-order mark of a concatenated file; quote the "
        "value of column {} if it contains that character",
        byte_order_mark_line_, field_columns_[0]->name));
  }
  if (stray_quotes_.GetAmbiguousLine() != 0) {
    warnings.push_back(fmt::format(
        "line {} opens a quote whose lines were read as one value, but each can be a row; quote each value "
        "that contains a quote, or state --escape '\"' if those lines are one value",
        stray_quotes_.GetAmbiguousLine()));
  }
  if (MayEndWithEmptyValue() && file_.csv_format.escape.empty() &&
      (has_only_split_codes_ || has_only_house_numbers_)) {
    warnings.emplace_back(
        "the empty surplus field of each row was ignored, but an unquoted separator may have shifted the "
        "last "
        "values; quote each value that contains the separator, or state --escape '\"' if none is unquoted");
  }
  return warnings;
}

// If a value was split, the empty surplus field is the record's last value.
bool CsvRecordChecker::MayEndWithEmptyValue() const {
  return first_field_count_ > field_columns_.size() &&
         (field_columns_.back() == nullptr || field_columns_.back()->is_nullable ||
          (IsTextField(field_columns_.size() - 1) && !has_null_surplus_field_));
}

void CsvRecordChecker::CheckSurplusFields() const {
  // A comma can split values of more forms than MayHaveSplitValue knows, so one record is no evidence.
  if (!MayEndWithEmptyValue() || (has_unsplit_record_ && (record_count_ > 1 || layout_.separator != ",")))
    return;
  // --escape states that the exporter quotes its values.
  if (file_.csv_format.escape == "\"" || (has_only_split_codes_ && record_count_ >= kMinRecordsWithCodes))
    return;
  FailFieldCount(
      first_line_number_, first_field_count_,
      "; if every row ends with the separator and no unquoted value contains it, state --escape '\"'");
}

// In a file without quoting, one value may start with a quote and a later one end with it.
void CsvRecordChecker::CheckQuoting() const {
  const bool are_most_quoted = quoted_record_count_ > 1 && 2 * quoted_record_count_ > record_count_;
  if (!are_most_quoted && stray_quotes_.HasMergedRows()) FailStrayQuote(stray_quotes_.GetAmbiguousLine());
  if (uses_quotes_ || ambiguous_quote_line_ == 0 || are_most_quoted) return;
  FailStrayQuote(ambiguous_quote_line_);
}

void CsvRecordChecker::FailStrayQuote(uint64_t line_number) const {
  throw UserError(
      fmt::format("{}: line {} opens a quote that encloses further rows; quote each value that contains a "
                  "quote, or state --escape '\"' if those lines are one value",
                  file_.path, line_number));
}

bool CsvRecordChecker::MayBeSeveralRows(const CsvRecord& record, int min_row_count) const {
  const auto has_line_break = [](const CsvField& field) {
    return field.is_quoted && field.text.find_first_of("\r\n") != std::string_view::npos;
  };
  if (field_columns_.size() < 2 || std::ranges::none_of(record.fields, has_line_break)) return false;
  const std::string text = record.JoinFields(layout_.separator);
  const auto line_count =
      std::ranges::count_if(std::views::split(text, '\n'), [](const auto& line) { return !line.empty(); });
  if (line_count < min_row_count) return false;
  if (!layout_.is_header_padded && HasOnlySeparatorsOfProse(record, layout_.separator)) return false;
  return std::ranges::all_of(std::views::split(text, '\n'), [&](const auto& line) {
    return line.empty() || MayBeUnquotedRow({line.begin(), line.end()});
  });
}

// Whether `record` may be several rows, of which its quotes enclose many numbers or dates.
bool CsvRecordChecker::EnclosesTypedValues(const CsvRecord& record) const {
  size_t value_count = 0;
  for (size_t field = 0; field < field_columns_.size(); ++field) {
    const auto& [text, is_quoted] = record.fields[field];
    if (!is_quoted || text.find('\n') == std::string_view::npos) continue;
    size_t index = field;
    for (const auto line : std::views::split(text, '\n')) {
      for (const auto value : std::views::split(line, layout_.separator)) {
        if (index < field_columns_.size() && !IsTextField(index) &&
            std::ranges::find_first_of(value, kDigits) != value.end())
          ++value_count;
        ++index;
      }
      index = 0;
    }
  }
  return value_count >= kMinEnclosedValueCount && MayBeSeveralRows(record, 2);
}

// A file without quoting can have a value such as `"Acme"` too.
bool CsvRecordChecker::RequiresQuotes(const CsvField& field) const {
  return field.is_quoted &&
         (field.text.empty() || field.text.find(layout_.separator) != std::string_view::npos ||
          field.text.find_first_of("\"\r\n") != std::string_view::npos);
}

bool CsvRecordChecker::IsSeparatorCommonInText() const {
  return layout_.separator == "," || layout_.separator == ";";
}

bool CsvRecordChecker::MayBeUnquotedRow(std::string_view line) const {
  size_t index = 0;
  bool has_number_or_date = false;
  for (const auto field : std::views::split(line, layout_.separator)) {
    if (index == field_columns_.size()) return false;
    const ColumnDefinition* column = field_columns_[index++];
    const std::string_view text = TrimSpaces({field.begin(), field.end()});
    if (column == nullptr || (!IsNumberType(column->type) && !IsTemporal(column->type)) || text.empty() ||
        text == file_.csv_format.null_text)
      continue;
    if (text.find_first_of(kDigits) == std::string_view::npos) return false;
    has_number_or_date |= text.find_first_not_of("0123456789+-.,/: TZ") == std::string_view::npos;
  }
  return index == field_columns_.size() && (has_number_or_date || !IsSeparatorCommonInText());
}

// A concatenated file may have its columns in another order. In a file of one field, its name can be a value.
bool CsvRecordChecker::IsHeader(const CsvRecord& record) const {
  const auto is_name = [&](size_t field) {
    return field_names_.contains(NormalizeName(record.fields[field].text));
  };
  const auto fields = std::views::values(layout_.column_fields);
  if (!std::ranges::all_of(fields, is_name)) return false;
  std::set<std::string> names;
  for (const CsvField& field : record.fields) names.insert(NormalizeName(field.text));
  names.erase("");
  if (names == field_names_) return names.size() > 1 || record.has_byte_order_mark;
  return fields.size() > 1 && std::ranges::all_of(fields, [&](size_t field) {
           return NormalizeName(record.fields[field].text) == layout_.field_names[field];
         });
}

// Such as `Smith, John`, `1,234.50` or `12,5`.
bool CsvRecordChecker::MayHaveSplitValue(const CsvRecord& record, bool ignores_codes) const {
  for (size_t field = 0; field + 1 < field_columns_.size(); ++field) {
    const auto& [left, is_left_quoted] = record.fields[field];
    const auto& [right, is_right_quoted] = record.fields[field + 1];
    if (is_left_quoted || is_right_quoted || left.empty()) continue;
    if (right.starts_with(' ') || MayBeSplitNumber(record, field) ||
        (MayBeSplitText(record, field) && !(ignores_codes && IsCode(left))))
      return true;
  }
  return false;
}

// Such as `Main St,12`.
bool CsvRecordChecker::MayEndWithHouseNumber(const CsvRecord& record) const {
  const size_t field_count = field_columns_.size();
  if (field_count < 2 || layout_.separator != "," || !IsTextField(field_count - 2)) return false;
  const CsvField& street = record.fields[field_count - 2];
  const CsvField& number = record.fields[field_count - 1];
  return !street.is_quoted && !street.text.empty() && !number.is_quoted && IsIntegerPart(number.text);
}

bool CsvRecordChecker::MayBeSplitNumber(const CsvRecord& record, size_t field) const {
  const std::string_view left = record.fields[field].text;
  const std::string_view right = TrimSpaces(record.fields[field + 1].text);
  const size_t digit_count = std::min(right.find_first_not_of(kDigits), right.size());
  if (layout_.separator != "," || digit_count == 0) return false;
  // Digits in a text column are more likely the fraction of `12,0` or `13:02:03,5` than a value.
  const bool is_fraction =
      right.find_first_not_of("0123456789eE+-)Z") == std::string_view::npos && IsTextField(field + 1);
  if (!IsIntegerPart(left)) return is_fraction && std::ranges::count(left, ':') == 2;
  const bool is_integer =
      field_columns_[field] != nullptr && field_columns_[field]->type.kind == TypeKind::kInteger;
  if (digit_count == kThousandsGroupDigits) return true;
  if (is_integer) return is_fraction && right.find_first_not_of('0') >= digit_count;
  return is_fraction || digit_count == right.size();
}

// Such as `Lee,Ann`, unless a later value fits only the column in which it stands. A text rarely has a tab or
// a vertical bar.
bool CsvRecordChecker::MayBeSplitText(const CsvRecord& record, size_t field) const {
  const auto is_null = [&](size_t index) {
    const std::string_view text = TrimSpaces(record.fields[index].text);
    return text.empty() || text == file_.csv_format.null_text;
  };
  if (!IsSeparatorCommonInText() || !IsTextField(field) || is_null(field + 1)) return false;
  for (size_t index = field + 1; index < field_columns_.size(); ++index) {
    const ColumnDefinition* previous_column = field_columns_[index - 1];
    if (is_null(index)) {
      if (previous_column != nullptr && !previous_column->is_nullable && !record.fields[index].is_quoted)
        return false;
    } else if (IsTextField(index - 1)
                   ? !IsTextField(index)
                   : IsIntegerOrDecimal(previous_column->type) &&
                         record.fields[index].text.find_first_of(kDigits) == std::string_view::npos) {
      return false;
    }
  }
  return true;
}

bool CsvRecordChecker::IsTextField(size_t field) const {
  return field_columns_[field] == nullptr || field_columns_[field]->type.kind == TypeKind::kVarchar;
}

void CsvRecordChecker::FailFieldCount(uint64_t line_number, size_t field_count,
                                      std::string_view message_suffix) const {
  throw CsvSyntaxError(
      fmt::format("{}: line {} has {} field{} separated by {:?}, but the {} has {}; {}{}", file_.path,
                  line_number, field_count, field_count == 1 ? "" : "s", layout_.separator,
                  file_.csv_format.has_no_header ? "table" : "header", field_columns_.size(),
                  field_count > field_columns_.size()
                      ? "quote each value that contains the separator, remove the surplus fields or add them "
                        "to the header, or state another --separator"
                      : "complete or remove the line, or quote each value that contains a line break",
                  message_suffix),
      line_number);
}

}  // namespace tercet
