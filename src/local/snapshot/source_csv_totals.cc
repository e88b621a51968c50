#include "local/snapshot/source_csv_totals.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "common/error.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// Each matches one line of CsvReader's column `labels`.
constexpr std::string_view kCertainLabel =
    R"((?im)^[\pZ*]*((grand|sub)[\pZ-]?totals?|total\pZg[eé]n[eé]ral|sous-total|totale\pZ(generale|complessivo)|(gesamt|zwischen|end)(summe|ergebnis)|(eind|sub)totaal)[\pZ:*]*$)";
constexpr std::string_view kLikelyLabel =
    R"((?im)^[\pZ*]*(total[se]?|totaal|sum|sum+[ae]|somme|(ins)?gesamt)[\pZ:*.]*$)";
constexpr std::string_view kPossibleLabel =
    R"((?im)(^|[\pZ*-])(grand_?|sub_?|eind|gesamt|zwischen|end)?(total[se]?|totaal|sum|sum+[ae]|somme|(ins)?gesamt|ergebnis|all)($|[\pZ:*.]))";
// These count only in a last row that has an exact sum.
constexpr std::string_view kTrailerLabel =
    R"((?im)^[\pZ*]*(trailer|trl|footer|overall|totaux|totali|totales|totalt|summen|razem|celkem|toplam|итого|всего|合計|合计|总计|합계)[\pZ:*.]*$)";
constexpr std::string_view kLabelFragment = R"((?i)tota+l|\bsum(m[ae])?\b|gesamt)";
// A company's name starts with the word instead.
constexpr std::string_view kTrailingLabel = R"((?im)\pZtotals?[\pZ:*.]*$)";
constexpr std::string_view kCurrencySuffix = R"(\([A-Z]{3}\)|\b(EUR|USD|GBP|CHF|JPY)\b)";
// Further summaries and notes may follow a total.
constexpr uint64_t kMaxFooterRows = 8;
// With fewer, the last of some numbers is too often their sum by chance.
constexpr uint64_t kMinRowsOfUnlabeledTotal = 4;
// Likewise for a row that has a text, unless it has a fraction and alone leaves some column empty.
constexpr uint64_t kMinRowsOfUnknownLabel = 10;
// DuckDB's planning time grows faster than the number of aggregates, so each query checks a few columns.
constexpr size_t kColumnsPerQuery = 8;
// Of a total from the sum.
constexpr double kMaxRelativeDeviation = 0.05;

std::string FormatMatch(std::string_view pattern) {
  return fmt::format("coalesce(regexp_matches(labels, {}), FALSE)", QuoteString(pattern));
}

bool IsSet(const SqlValue& flag) { return flag == SqlValue(BigInt(1)); }

struct TotalRow {
  uint64_t number = 0;              // zero if there is none
  bool is_certain = false;          // it is the last row, and is unlikely to be data
  bool may_be_coincidence = false;  // although it is certain: it has a name, or follows few rows
};

struct Sums {
  bool has_sum = false;        // some number of the candidates is a sum
  bool has_only_sums = false;  // each number of the last row is one
  bool is_zero = false;        // each of the sums
};

// What a number is of the numbers above it, in ascending order of the evidence for a total row.
enum class Summary {
  kNone,
  kCount,
  kConstant,  // it equals each of them
  kWeakSum,   // which is often met by chance
  kAverage,
  kSum,
};

// The SQL that computes Sums for some columns.
struct SumChecks {
  std::vector<std::string> numbers;  // select items
  std::string has_sum = "FALSE";
  std::string has_zero_sum = "FALSE";  // like `has_sum`, but the sum may be zero
  std::string has_only_sums = "TRUE";
};

// Examines the first `row_count` rows.
class TotalFinder {
 public:
  TotalFinder(TaskDatabase& database, const TableDefinition& table, const CsvFormat& format,
              const CsvReader& reader, uint64_t row_count)
      : database_(database),
        table_(table),
        format_(format),
        layout_(reader.GetLayout()),
        row_count_(row_count),
        rows_(fmt::format("(SELECT *, row_number() OVER () AS position FROM (FROM {} LIMIT {}))",
                          reader.FormatTextRows(), row_count)) {}

  TotalRow FindTotalRow() {
    if (row_count_ == 0) return {};
    const TotalRow total = FindTotalOfAllRows();
    if (total.number != 0) return total;
    if (row_count_ < kMinRowsOfUnlabeledTotal) return FindTotalOfFewRows();
    const TotalRow trailer = FindTotalWithUnknownLabel();
    return trailer.number != 0 ? trailer : TotalRow{FindTotalInFooter()};
  }

  // Whether the last row is a total that includes the row above it, although that row is the sum of the
  // others. Such a row is data, like the posting that balances a journal.
  bool IncludesBalancingRow() const {
    return std::ranges::any_of(std::views::keys(layout_.column_fields), [&](size_t column) {
      return IsNumberType(table_.columns[column].type) &&
             ClassifyNumber(column, row_count_) == Summary::kSum &&
             ClassifyNumber(column, row_count_ - 1) == Summary::kSum;
    });
  }

  // Of the last row. Requires a call of FindTotalRow.
  bool HasTotalLabel() const { return has_possible_label_ || MatchesLastLabels(kTrailerLabel); }

 private:
  TotalRow FindTotalOfAllRows() {
    DescribeLastRow();
    const bool is_unlabeled_candidate = !has_label_ && row_count_ >= kMinRowsOfUnlabeledTotal;
    if (!is_unlabeled_candidate &&
        QueryRows(fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", rows_, FormatMatch(kPossibleLabel)))
            .empty())
      return {};
    const std::string candidates = fmt::format(
        "(SELECT *, {0} AS has_label, has_label OR ({1} AND position = {2}) AS is_candidate FROM {3})",
        FormatMatch(kPossibleLabel), is_unlabeled_candidate, row_count_, rows_);
    const Sums sums = FindSums(candidates);
    const uint64_t number =
        std::get<BigInt>(
            QueryRows(fmt::format("SELECT coalesce(max(position), 0) FROM {} WHERE {}", candidates,
                                  sums.has_sum ? "is_candidate" : FormatMatch(kCertainLabel)))[0][0])
            .get_ui();
    const bool has_only_sums = sums.has_only_sums;
    if (has_likely_label_ && row_count_ > 1 && (has_gap_ || has_only_sums)) return {row_count_, true};
    if (number == row_count_) {
      if (has_certain_label_ || has_likely_label_ || IsInvalidAsData()) return {number, true};
      const bool has_exact_sum = !HasOwnNumber() && HasStrongSum();
      if (!has_name_) return {number, (has_label_ && has_gap_) || has_only_sums || has_exact_sum};
      const bool has_total_label = has_label_word_ && (!sums.is_zero || MatchesLastLabels(kTrailingLabel));
      return {number, has_exact_sum || (has_only_sums && (has_gap_ || has_total_label)), !has_exact_sum};
    }
    // The user expects a total, so its label alone raises the doubt.
    return {number == 0 && has_likely_label_ && format_.total_row == "skip" ? row_count_ : number};
  }

  // Such as `TRAILER,1002345.67,`. The last posting of a journal can equal the sum of the others too, so a
  // row without kTrailerLabel is never certain.
  TotalRow FindTotalWithUnknownLabel() const {
    const bool has_several_texts = MatchesLastLabels(R"(\S\s*\n\s*\S)");
    const bool is_sparse = has_empty_field_ || !has_several_texts;
    const bool has_many_rows = row_count_ >= kMinRowsOfUnknownLabel;
    if (!has_label_ || (!is_sparse && format_.total_row != "skip")) return {};
    // Few round numbers, such as the bounds 30, 60, 90 and 180, often end with their sum.
    if (!has_many_rows && !(has_gap_ && HasFraction())) return {};
    if (!MayEndWithNonzeroSum()) return {};
    const bool has_own_number = HasOwnNumber();
    if ((has_own_number && !(has_gap_ && has_many_rows)) || !HasStrongSum()) return {};
    if (!MatchesLastLabels(kTrailerLabel))
      return {has_several_texts && ContinuesNumbering() ? 0 : row_count_};
    return {row_count_, (is_sparse && !has_own_number) || IsInvalidAsData(), !has_gap_ || has_several_texts};
  }

  // Whether some column increases by one in every row, including the last.
  bool ContinuesNumbering() const {
    return std::ranges::any_of(std::views::keys(layout_.column_fields), [&](size_t column) {
      return IsNumberType(table_.columns[column].type) &&
             IsSet(QueryRows(
                 fmt::format("SELECT count(base) = count(*) AND min(base) = max(base) "
                             "FROM (SELECT TRY_CAST({} AS BIGINT)::HUGEINT - position AS base FROM {})",
                             GetPositionalName(column), rows_))[0][0]);
    });
  }

  // A necessary condition for HasStrongSum, at a fraction of its cost. It is true if a column may have
  // separators of thousands, which a plain cast misreads.
  bool MayEndWithNonzeroSum() const {
    const SqlRow row = ReadLastRow();
    std::vector<std::string> checks;
    for (const size_t column : std::views::keys(layout_.column_fields)) {
      if (!IsNumberType(table_.columns[column].type) || IsNull(row[column])) continue;
      const auto& text = std::get<std::string>(row[column]);
      if (text.find_first_of("123456789") == std::string::npos) continue;
      const auto format_cast = [](const std::string& value) {
        return fmt::format("TRY_CAST(replace({}, ',', '.') AS DOUBLE)", value);
      };
      const std::string name = GetPositionalName(column);
      checks.push_back(
          fmt::format("count({1}) < count({0}) OR bool_or({0} LIKE '%.___' OR {0} LIKE '%,___') OR "
                      "abs(sum({1}) - 2 * {2}) <= 1e-6 * abs({2})",
                      name, format_cast(name), format_cast(QuoteString(text))));
    }
    for (size_t first = 0; first < checks.size(); first += kColumnsPerQuery) {
      const std::vector group(checks.begin() + first,
                              checks.begin() + std::min(first + kColumnsPerQuery, checks.size()));
      if (IsSet(QueryRows(fmt::format("SELECT {} FROM {}", JoinSql(group, " OR "), rows_))[0][0]))
        return true;
    }
    return false;
  }

  // Whether a number of the last row has one or two decimal digits that are not zero.
  bool HasFraction() const {
    const SqlRow row = ReadLastRow();
    return std::ranges::any_of(std::views::keys(layout_.column_fields), [&](size_t column) {
      if (!IsNumberType(table_.columns[column].type) || IsNull(row[column])) return false;
      const auto& text = std::get<std::string>(row[column]);
      const size_t index = text.find_last_of(".,");
      return index != std::string::npos && text.size() - index <= 3 &&
             text.find_first_of("123456789", index) != std::string::npos;
    });
  }

  bool MatchesLastLabels(std::string_view pattern) const {
    return IsSet(QueryRows(fmt::format("SELECT {} FROM (SELECT {} AS labels)", FormatMatch(pattern),
                                       QuoteString(labels_)))[0][0]);
  }

  // An unlabeled total of at most two rows. Such sums are frequent in data, so `--total-row skip` is
  // required.
  TotalRow FindTotalOfFewRows() const {
    if (has_label_ || format_.total_row != "skip") return {};
    if (row_count_ == 1)
      return HasLeadingGap() && HasOnlyZeros() ? TotalRow{1, true, !IsInvalidAsData()} : TotalRow{};
    const Sums sums = FindSums(fmt::format(
        "(SELECT *, FALSE AS has_label, position = {} AS is_candidate FROM {})", row_count_, rows_));
    if (!sums.has_sum) return {};
    // The first field may be an ID, and the ID 3 is the sum of the IDs 1 and 2.
    if (!HasLeadingGap()) return {sums.has_only_sums ? row_count_ : 0};
    // The total of one row has no rounding error.
    if (row_count_ == 2 && HasOwnNumber()) return {row_count_};
    return {row_count_, sums.has_only_sums || IsInvalidAsData(), !IsInvalidAsData()};
  }

  SqlRow ReadLastRow() const {
    return QueryRows(fmt::format("FROM {} WHERE position = {}", rows_, row_count_))[0];
  }

  // Whether the last row has a zero, and no other value.
  bool HasOnlyZeros() const {
    std::vector<std::string> names;
    names.reserve(layout_.column_fields.size());
    for (const size_t column : std::views::keys(layout_.column_fields))
      names.push_back(GetPositionalName(column));
    return !QueryRows(
                fmt::format(
                    "SELECT 1 FROM {} WHERE position = {} AND regexp_full_match(concat({}), '0[0., ]*')",
                    rows_, row_count_, JoinSql(names)))
                .empty();
  }

  // Whether the last row has a word such as "Total" in a number or date column.
  bool HasLabelInTypedColumn() const {
    if (!has_possible_label_) return false;
    std::vector<std::string> names = {"NULL"};
    for (const size_t column : std::views::keys(layout_.column_fields)) {
      const SqlType& type = table_.columns[column].type;
      if (IsNumberType(type) || IsTemporal(type)) names.push_back(GetPositionalName(column));
    }
    return IsSet(QueryRows(
        fmt::format("SELECT {} FROM (SELECT concat_ws(chr(10), {}) AS labels FROM {} WHERE position = {})",
                    FormatMatch(kPossibleLabel), JoinSql(names), rows_, row_count_))[0][0]);
  }

  // Whether the last row violates the schema as a total does. A row that has its first field and a number of
  // its own is more likely to be data with a missing value.
  bool IsInvalidAsData() const {
    if (HasLabelInTypedColumn()) return true;
    const SqlRow row = ReadLastRow();
    const bool lacks_required_value = std::ranges::any_of(
        std::views::keys(layout_.column_fields),
        [&](size_t column) { return !table_.columns[column].is_nullable && IsNull(row[column]); });
    return lacks_required_value && (HasLeadingGap() || !HasOwnNumber());
  }

  // The first of the last rows that IsFooterTotal, or zero.
  uint64_t FindTotalInFooter() const {
    std::vector<std::string> items;
    items.reserve(table_.columns.size() + 1);
    for (const size_t column : GetAllColumnIndexes(table_))
      items.push_back(
          fmt::format("coalesce(min(if({} IS NULL, position, NULL)), 0)", GetPositionalName(column)));
    items.push_back(fmt::format("coalesce(min(if({} AND position + {} > {}, position, NULL)), 0)",
                                FormatMatch(kLabelFragment), kMaxFooterRows, row_count_));
    const SqlRow row = QueryRows(fmt::format("SELECT {} FROM {}", JoinSql(items), rows_))[0];
    std::vector<uint64_t> positions(row.size());
    std::ranges::transform(row, positions.begin(),
                           [](const SqlValue& value) { return std::get<BigInt>(value).get_ui(); });
    for (const uint64_t position : std::set(positions.begin(), positions.end())) {
      if (position >= kMinRowsOfUnlabeledTotal && position + kMaxFooterRows > row_count_ &&
          IsFooterTotal(position, position == positions.back(), positions))
        return position;
    }
    return 0;
  }

  // Such a row has a sum of the rows above it, and two of these: a label, no number but sums and averages,
  // and a field to the left of the sum that it is the first to leave empty. A weak sum, such as zero, needs
  // all three. `first_null_positions` is by column.
  bool IsFooterTotal(uint64_t position, bool has_label,
                     const std::vector<uint64_t>& first_null_positions) const {
    const SqlRow row = QueryRows(fmt::format("FROM {} WHERE position = {}", rows_, position))[0];
    std::map<Summary, size_t> last_fields;
    size_t first_gap_field = SIZE_MAX;
    for (const auto& [column, field] : layout_.column_fields) {
      if (first_null_positions[column] == position) first_gap_field = std::min(first_gap_field, field);
      if (!IsNumberType(table_.columns[column].type) || IsNull(row[column])) continue;
      size_t& last_field = last_fields[ClassifyNumber(column, position)];
      last_field = std::max(last_field, field);
    }
    auto sum = last_fields.find(Summary::kSum);
    if (sum == last_fields.end() && last_fields.contains(Summary::kAverage))
      sum = last_fields.find(Summary::kWeakSum);
    const bool is_weak = sum == last_fields.end();
    // A sum of zero is also the average.
    if (is_weak) sum = last_fields.lower_bound(Summary::kWeakSum);
    if (sum == last_fields.end()) return false;
    const bool has_only_summaries = last_fields.begin()->first >= Summary::kConstant;
    if (is_weak) return first_gap_field < sum->second && has_label && has_only_summaries;
    return first_gap_field < sum->second ? has_label || has_only_summaries : has_label && has_only_summaries;
  }

  // A sum of few or small integers is weak, as is a repeated posting in a balanced ledger. An average may be
  // rounded.
  Summary ClassifyNumber(size_t column, uint64_t position) const {
    Summary summary = Summary::kNone;
    for (const Spelling& spelling : ListSpellings(GetPositionalName(column), kDoubleType, format_)) {
      const std::string statistics = fmt::format(
          R"(SELECT max(if(position = {0}, number, NULL)) AS total,
                    max(if(position = {0} - 1, number, NULL)) AS previous,
                    count(nullif(number, 0)) AS nonzero_count,
                    sum(term) AS data_sum, avg(term) AS average, min(term) AS minimum, max(term) AS maximum
             FROM (SELECT position, TRY_CAST({1} AS DOUBLE) AS number,
                          if(position < {0}, number, NULL) AS term FROM {2} WHERE position <= {0}))",
          position, spelling.canonical_text, rows_);
      // Parallel to the enumerators from kCount.
      const SqlRow flags = QueryRows(fmt::format(
          R"(SELECT total = {} - 1,
                    total = minimum AND total = maximum,
                    isfinite(total)
                      AND abs(data_sum - total) <= 1e-9 * if(total = 0, maximum, abs(total)) AS is_sum,
                    minimum < total AND total < maximum AND abs(total - average) <= {} * abs(average)
                      AND list_min([abs(round(average, digits::INTEGER) - total) FOR digits IN range(10)])
                        <= 1e-9 * abs(total),
                    is_sum AND previous IS DISTINCT FROM total AND nonzero_count >= {}
                      AND (abs(total) >= 100 OR total <> round(total))
             FROM ({}))",
          position, kMaxRelativeDeviation, kMinRowsOfUnlabeledTotal, statistics))[0];
      for (size_t index = 0; index < flags.size(); ++index) {
        if (IsSet(flags[index])) summary = std::max(summary, static_cast<Summary>(index + 1));
      }
    }
    return summary;
  }

  // Whether the last row has a number, such as an account's, that does not follow from the other rows.
  bool HasOwnNumber() const { return HasNumber(Summary::kNone); }
  bool HasStrongSum() const { return HasNumber(Summary::kSum); }

  bool HasNumber(Summary summary) const {
    const SqlRow row = ReadLastRow();
    return std::ranges::any_of(std::views::keys(layout_.column_fields), [&](size_t column) {
      return IsNumberType(table_.columns[column].type) && !IsNull(row[column]) &&
             ClassifyNumber(column, row_count_) == summary;
    });
  }

  std::vector<SqlRow> QueryRows(const std::string& sql) const {
    return database_.GetConnection().QueryRows(sql).rows;
  }

  void DescribeLastRow() {
    // Words of the schema may complete a label, as in "Total Amount".
    std::string words = fmt::format(R"((?i)\b(\Q{}\E)", NormalizeWords(table_.name));
    std::string has_gap = "FALSE";
    const auto format_empty_check = [&](const std::string& name) {
      return fmt::format("count({0}) > 0 AND bool_or({0} IS NULL AND position = {1})", name, row_count_);
    };
    std::string has_empty_field = format_empty_check("labels");
    for (const size_t column : std::views::keys(layout_.column_fields)) {
      words += fmt::format(R"(|\Q{}\E)", NormalizeWords(table_.columns[column].name));
      has_gap += fmt::format(" OR count({0}) = {1} AND bool_or({0} IS NULL AND position = {2})",
                             GetPositionalName(column), row_count_ - 1, row_count_);
      has_empty_field += " OR " + format_empty_check(GetPositionalName(column));
    }
    const SqlRow row = QueryRows(fmt::format(
        R"(SELECT labels IS NOT NULL, {}, {}, labels = 'ALL' OR regexp_matches(regexp_replace(regexp_replace()"
        R"(labels, {}, ' '), {}, ' ', 'g'), '\p{{Lu}}|\S\s*\n\s*\S'), has_gap, {}, has_empty_field, )"
        R"(regexp_matches(regexp_replace(labels, '(?m)^ *ALL *$', '', 'g'), {}), coalesce(labels, '') )"
        R"(FROM (SELECT any_value(labels) FILTER )"
        R"((position = {}) AS labels, {} AS has_gap, {} AS has_empty_field FROM {}))",
        FormatMatch(kCertainLabel), FormatMatch(kLikelyLabel), QuoteString(kPossibleLabel),
        QuoteString(fmt::format(R"({}|{})s?\b)", kCurrencySuffix, words)), FormatMatch(kPossibleLabel),
        QuoteString(kPossibleLabel), row_count_, has_gap, has_empty_field, rows_))[0];
    has_label_ = IsSet(row[0]);
    has_certain_label_ = IsSet(row[1]);
    has_likely_label_ = IsSet(row[2]);
    has_name_ = IsSet(row[3]);
    has_gap_ = IsSet(row[4]);
    has_possible_label_ = IsSet(row[5]);
    has_empty_field_ = IsSet(row[6]);
    has_label_word_ = IsSet(row[7]);
    labels_ = std::get<std::string>(row[8]);
  }

  // Whether only the last row leaves the first of the table's fields empty, which usually identifies a row.
  bool HasLeadingGap() const {
    const size_t column = std::ranges::min_element(layout_.column_fields, {}, [](const auto& entry) {
                            return entry.second;
                          })->first;
    return IsSet(QueryRows(fmt::format("SELECT bool_and(({} IS NULL) = (position = {})) FROM {}",
                                       GetPositionalName(column), row_count_, rows_))[0][0]);
  }

  static std::string NormalizeWords(std::string name) {
    std::ranges::replace_if(name, [](char character) { return character == '_' || character == '\\'; }, ' ');
    return name;
  }

  Sums FindSums(const std::string& candidates) const {
    std::vector<size_t> columns;
    for (const size_t column : std::views::keys(layout_.column_fields)) {
      if (IsNumberType(table_.columns[column].type)) columns.push_back(column);
    }
    Sums sums{.has_only_sums = !columns.empty()};
    bool has_zero_sum = false;
    for (size_t first = 0; first < columns.size(); first += kColumnsPerQuery) {
      SumChecks checks;
      for (size_t index = first; index < std::min(first + kColumnsPerQuery, columns.size()); ++index)
        AddSumChecks(columns[index], checks);
      const SqlRow result = QueryRows(fmt::format("SELECT {}, {}, {} FROM (SELECT *, {} FROM {})",
                                                  checks.has_sum, checks.has_only_sums, checks.has_zero_sum,
                                                  JoinSql(checks.numbers), candidates))[0];
      sums.has_sum |= IsSet(result[0]);
      sums.has_only_sums &= IsSet(result[1]);
      has_zero_sum |= IsSet(result[2]);
    }
    // Any groups of a ledger may add up to zero, so only a last row that is set apart is a total of zero.
    sums.is_zero = !sums.has_sum;
    sums.has_sum |= has_zero_sum && MayBeZeroTotal(sums.has_only_sums);
    return sums;
  }

  // Of the last row. Its other numbers may be a count or a constant.
  bool MayBeZeroTotal(bool has_only_sums) const {
    if (has_likely_label_) return true;
    if (!has_label_) return (has_empty_field_ && has_only_sums) || (HasLeadingGap() && !HasOwnNumber());
    if (!has_possible_label_) return false;
    return !has_name_ || (has_gap_ && has_only_sums) || HasLabelInTypedColumn() ||
           (has_label_word_ && (has_only_sums || !HasOwnNumber()));
  }

  // A report rounds each row and the total separately. The errors of n rows add up to about the root of n.
  void AddSumChecks(size_t column, SumChecks& checks) const {
    std::string is_last_sum =
        fmt::format("bool_or({} IS NULL AND position = {})", GetPositionalName(column), row_count_);
    for (const Spelling& spelling : ListSpellings(GetPositionalName(column), kDoubleType, format_)) {
      const std::string name = fmt::format("number_{}", checks.numbers.size());
      checks.numbers.push_back(
          fmt::format("{0} AS {1}_text, TRY_CAST({1}_text AS DOUBLE) AS {1}", spelling.canonical_text, name));
      const std::string magnitude = fmt::format("sum(abs({}))", name);
      const std::string digits = fmt::format(
          R"(max(if(is_candidate, NULL, strlen(regexp_extract({}_text, '\.(\d*[1-9])', 1)))))", name);
      const std::string data_sum = fmt::format("sum(if(is_candidate, NULL, {}))", name);
      const std::string rounding = fmt::format("1.5 * sqrt(count({})) * pow(0.1, {})", name, digits);
      // Any row is near the sum of a column that about balances, so that sum must be exact.
      const std::string max_deviation = fmt::format("{} * abs({})", kMaxRelativeDeviation, data_sum);
      const auto format_equality = [&](const std::string& total, const std::string& sum,
                                       const std::string& tolerance) {
        return fmt::format("coalesce(isfinite({0}) AND abs({1} - {2}) <= 1e-9 * {0} + {3}, FALSE)", magnitude,
                           total, sum, tolerance);
      };
      // Integers in whole hundreds, such as account numbers, have no total that is rounded to units.
      const std::string may_be_rounded =
          table_.columns[column].type.kind == TypeKind::kInteger
              ? fmt::format("bool_or(if(is_candidate, {0} % 10 = 0, {0} % 100 <> 0))", name)
              : "TRUE";
      const std::string tolerance = fmt::format("if({} AND {} OR bool_or(has_label), least({}, {}), 0)",
                                                has_gap_, may_be_rounded, rounding, max_deviation);
      const std::string last_tolerance =
          has_likely_label_ ? fmt::format("greatest({}, if({} > 0, least({}, {} * {}), 0))", max_deviation,
                                          digits, rounding, kMaxRelativeDeviation, magnitude)
                            : tolerance;
      const std::string last_value = fmt::format("arg_max_null({}, if(is_candidate, position, 0))", name);
      // One total, a total of subtotals and rows, or only subtotals.
      const std::string is_total =
          format_equality("2 * " + last_value, fmt::format("sum({})", name), last_tolerance) + " OR " +
          format_equality(last_value, data_sum, last_tolerance);
      const std::string has_subtotals =
          format_equality(fmt::format("sum(if(is_candidate, {}, NULL))", name), data_sum,
                          fmt::format("if({} > 0, {}, 0)", digits, tolerance));
      const std::string is_nonzero = fmt::format("abs({}) > 1e-9 * {}", data_sum, magnitude);
      checks.has_sum +=
          fmt::format(" OR {} <> 0 AND ({}) OR {} AND {}", last_value, is_total, is_nonzero, has_subtotals);
      checks.has_zero_sum += fmt::format(" OR {} > 0 AND ({})", magnitude, is_total);
      is_last_sum += " OR " + is_total;
    }
    checks.has_only_sums += " AND (" + is_last_sum + ")";
  }

  TaskDatabase& database_;
  const TableDefinition& table_;
  const CsvFormat& format_;
  const CsvLayout& layout_;
  const uint64_t row_count_;
  const std::string rows_;
  // Of the last row.
  std::string labels_;
  bool has_label_ = false;
  bool has_certain_label_ = false;
  bool has_likely_label_ = false;
  bool has_possible_label_ = false;
  bool has_name_ = false;         // such as "Total Energies" or the currency ALL, or a second label
  bool has_gap_ = false;          // it is the only row with NULL in some column
  bool has_empty_field_ = false;  // in which another row has a value
  bool has_label_word_ = false;   // a possible label other than the currency ALL
};

}  // namespace

void CountCsvRows(TaskDatabase& database, const TableDefinition& table, const CsvReader& reader,
                  SourceFile& file) {
  file.row_count = reader.GetRowCount();
  if (file.csv_format.total_row == "keep") return;
  TotalFinder finder(database, table, file.csv_format, reader, file.row_count);
  TotalRow total = finder.FindTotalRow();
  if (total.is_certain && file.csv_format.total_row == "skip") {
    file.has_total_row = true;
    if (total.may_be_coincidence) {
      file.warnings.push_back(
          fmt::format("line {} was skipped as a total, but is also a valid row of {}; state --total-row keep "
                      "if it is data",
                      reader.FindLineNumber(total.number), table.name));
    }
    CsvFormat format = file.csv_format;
    format.total_row.clear();
    TotalFinder remainder_finder(database, table, format, reader, --file.row_count);
    total = {remainder_finder.FindTotalRow().number};
    if (total.number != 0 && total.number == file.row_count && !remainder_finder.HasTotalLabel() &&
        finder.IncludesBalancingRow())
      return;
  }
  if (total.number == 0) return;
  throw UserError(fmt::format(
      "{}: line {} looks like a total of other rows; {}, or state --total-row keep if it is data", file.path,
      reader.FindLineNumber(total.number), total.is_certain ? "state --total-row skip" : "remove it"));
}

}  // namespace tercet
