#include "local/ingest/csv/csv_totals.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/ascii.h"

namespace tercet {
namespace {

constexpr double kMaxRelativeRoundingError = 0.02;
// A file with subtotals of several levels has each amount that many times.
constexpr int kMaxLevelCount = 4;
constexpr size_t kMaxOpenGroupCount = 4;
constexpr size_t kMaxSampleSize = 512;
constexpr uint64_t kMaxStepSampleSize = 64;
constexpr double kMaxSquareSumError = 1e-10;  // relative
constexpr double kMinLabeledMeanOdds = 1e3;
constexpr double kMinUnlabeledMeanOdds = 1e6;

double GetMagnitude(__int128 number) {
  const auto narrow = static_cast<int64_t>(number);  // its conversion needs no library call
  return std::abs(narrow == number ? static_cast<double>(narrow) : static_cast<double>(number));
}

NumberSum MakeSum(__int128 number) {
  const double magnitude = GetMagnitude(number);
  return {static_cast<unsigned __int128>(number), magnitude, number != 0 ? 1U : 0U, 1, magnitude * magnitude};
}

uint64_t UpdateStep(uint64_t step, __int128 number) {
  if (step == 1) return 1;
  return std::gcd(step, static_cast<uint64_t>(number < 0 ? -static_cast<unsigned __int128>(number) : number));
}

bool IsDominant(const SumProfile::Candidate& candidate) {
  return GetMagnitude(candidate.number) >= (1 - kMaxRelativeRoundingError) * candidate.sum_above.magnitude;
}

bool IsSumOf(__int128 total, const NumberSum& sum) {
  const double error = GetMagnitude(static_cast<__int128>(sum.value - total));
  const auto count = static_cast<double>(sum.nonzero_count);
  // Rounded summands, if they are large enough that few sums come that close by chance.
  return error == 0 ||
         (count >= 3 && 2 * error <= count + 1 && GetMagnitude(total) >= 1000 * count * (2 * error + 1));
}

bool IsLetter(char byte) { return (byte | ' ') >= 'a' && (byte | ' ') <= 'z'; }

bool IsTotalWord(std::string_view word) {
  constexpr auto kWords = std::to_array<std::string_view>(
      {"total", "totals", "totale", "totales", "totaal", "totalt", "subtotal", "sum", "summe", "summa",
       "somme", "gesamt", "insgesamt", "ergebnis", "zwischensumme", "overall"});
  if (word.size() < 3) return false;
  return word == "All" || word == "all" ||  // ALL is a currency
         std::ranges::any_of(kWords, [&](std::string_view expected) {
           return std::ranges::equal(word, expected, {}, ConvertLetterToLowerCase);
         });
}

bool IsMeanWord(std::string_view word) {
  // The Italian and Spanish "media" is omitted, since it is also a sector and a part of company names.
  constexpr auto kWords = std::to_array<std::string_view>(
      {"average", "avg", "mean", "durchschnitt", "mittelwert", "moyenne", "promedio", "gemiddelde"});
  return std::ranges::any_of(kWords, [&](std::string_view expected) {
    return std::ranges::equal(word, expected, {}, ConvertLetterToLowerCase);
  });
}

struct LabelWords {
  bool has_total = false;
  bool has_mean = false;
};

// Adds those in the first or the last word of `text`, or after an initial "Sub " or "Grand ".
[[gnu::flatten]] void AddLabelWords(std::string_view text, LabelWords& words) {
  for (const std::string_view prefix : {"sub ", "sub-", "grand "}) {
    if (std::ranges::equal(text.substr(0, prefix.size()), prefix, {}, ConvertLetterToLowerCase))
      text.remove_prefix(prefix.size());
  }
  const auto first = std::ranges::find_if(text, IsLetter);
  if (first == text.end()) return;
  const auto add_word = [&](std::string_view word) {
    words.has_total |= IsTotalWord(word);
    words.has_mean |= IsMeanWord(word);
  };
  const auto first_end = std::find_if_not(first, text.end(), IsLetter);
  const auto last = std::find_if(text.rbegin(), text.rend(), IsLetter);
  add_word({first, first_end});
  if (last.base() != first_end) add_word({std::find_if_not(last, text.rend(), IsLetter).base(), last.base()});
}

// The largest power of ten that divides the non-zero `number`.
double GetDecimalStep(__int128 number) {
  double step = 1;
  for (; number % 10 == 0; number /= 10) step *= 10;
  return step;
}

// The smallest difference of `numbers`, if all differences are its multiples but for rounding to `unit`, as
// for amounts that are a quantity times a price. Otherwise `unit`.
double EstimateStep(std::vector<__int128> numbers, double unit) {
  std::ranges::sort(numbers);
  std::vector<double> gaps;
  for (size_t index = 1; index < numbers.size(); ++index) {
    if (numbers[index] != numbers[index - 1])
      gaps.push_back(
          static_cast<double>(static_cast<unsigned __int128>(numbers[index]) - numbers[index - 1]));
  }
  if (gaps.empty()) return unit;
  const double step = std::ranges::min(gaps);
  const auto is_multiple = [&](double gap) {
    return std::abs(std::remainder(gap, step)) <= std::min(unit * (gap / step + 1), step / 10);
  };
  return std::ranges::all_of(gaps, is_multiple) ? step : unit;
}

bool IsNullField(const CsvFormat& format, const CsvField& field) {
  return field.text.empty() || (field.text[0] == ' ' && IsBlankField(field)) || field.text == "\\N" ||
         field.text == format.null_text;
}

// The comparison of a number with a sum.
struct Evidence {
  Evidence(__int128 number, const NumberSum& sum, const SqlType& type, uint64_t column_step,
           int level_count = 1)
      : summand_count(sum.nonzero_count),
        has_cancellation(sum.magnitude > 1.5 * level_count * GetMagnitude(number)) {
    const __int128 expected = static_cast<__int128>(sum.value) / level_count;
    const auto count = static_cast<double>(summand_count);
    if (number == 0 || summand_count == 0) return;
    // CompareSum allows a relative error, which for large integers such as hashes covers all small summands.
    const double integer_error =
        GetMagnitude(static_cast<__int128>((MakeSum(number) - MakeSum(expected)).value));
    if (type != kDoubleType && type.scale == 0 && integer_error > (count + 1) / 2) return;
    match = CompareSum(number, expected, count, type);
    const double error = std::abs(static_cast<double>(number) - static_cast<double>(expected));
    is_exact = match > SumMatch::kRounded || error == 0;
    if (match != SumMatch::kNone) {
      odds = GetMagnitude(number) /
             std::max({GetDecimalStep(number), static_cast<double>(column_step), 2 * error + 1});
    }
  }

  // For a row that nothing else sets apart. The postings of a ledger cancel, and so often leave one amount.
  bool IsConclusive() const {
    if (has_cancellation) return false;
    if (!is_exact) return summand_count >= 3 && odds >= 10'000;
    return (summand_count >= 3 && odds >= 1000) || (summand_count >= 8 && odds >= 100) ||
           (summand_count >= 20 && odds >= 1);
  }

  uint64_t summand_count;
  bool has_cancellation;
  SumMatch match = SumMatch::kNone;
  bool is_exact = false;
  double odds = 0;  // the number of equally round values of that size per value that is as close to the sum
};

class TotalFinder {
 public:
  TotalFinder(const SumProfile& profile, const SqlType& type) : profile_(profile), type_(type) {}

  // The numbers of such a column add up by construction, as 1 + 2 = 3 does.
  bool IsConstantOrRowNumber() const {
    const auto min = static_cast<double>(profile_.minima[0].first);
    const auto max = -static_cast<double>(profile_.minima[1].first);
    const auto count = static_cast<double>(profile_.sum.nonzero_count + (min == 0 ? 1 : 0));
    return min == max ||
           (count > 3 && max - min + 1 == count && profile_.sum.magnitude == count * (min + max) / 2);
  }

  void FindUnmarkedTotals() {
    for (const SumProfile::Candidate& candidate : profile_.candidates) {
      if (CompareGroup(candidate.number, {candidate.sum_above, candidate.step_above}).IsConclusive())
        AddLine(candidate.line_number);
    }
    for (const auto& [line_number, number, group] : profile_.groups.trailing_subtotals) {
      Evidence evidence = CompareGroup(number, group);
      // Each equal pair, such as a debit and its credit, opens a group, which is another chance of a match.
      evidence.odds /= static_cast<double>(std::max<uint64_t>(profile_.groups.equal_pair_count, 1));
      if (evidence.IsConclusive()) AddLine(line_number);
    }
    for (const auto& [line_number, number, group] : profile_.groups.leading_subtotals) {
      Evidence evidence = CompareGroup(number, group);
      // Small summands reach almost any number on their way.
      evidence.odds /= static_cast<double>(evidence.summand_count);
      if (evidence.IsConclusive() && evidence.odds >= 1000) AddLine(line_number);
    }
    FindGrandTotals();
  }

  void FindGrandTotals() {
    for (const SumProfile::Candidate& candidate : profile_.candidates) {
      if (IsGrandTotal(candidate.number)) AddLine(candidate.line_number);
    }
    const auto [min, negated_max] = profile_.minima;
    if (IsGrandTotal(min.first)) AddLine(min.second);
    if (IsGrandTotal(-negated_max.first)) AddLine(negated_max.second);
  }

  // Weaker evidence suffices if every row with the mark has it.
  void FindMarkedTotals(const std::vector<uint64_t>& line_numbers, bool is_label) {
    const std::vector<SumProfile::Candidate> rows = ListCandidates(line_numbers);
    const bool has_all_rows = line_numbers.size() < MarkedRows::kMaxRowCount;
    bool are_all_sums = true;
    bool has_several_summands = false;
    for (size_t index = 0; index + (has_all_rows ? 0 : 1) < rows.size(); ++index) {
      bool is_sum = false;
      for (const NumberSum& sum : ListSummedRanges(rows, index)) {
        const bool is_sum_above = sum.value == rows[index].sum_above.value;
        Evidence evidence = is_label
                                ? Evidence(rows[index].number, sum, type_, profile_.step)
                                : CompareGroup(rows[index].number,
                                               {sum, is_sum_above ? rows[index].step_above : profile_.step});
        if (evidence.match == SumMatch::kNone) continue;
        is_sum = true;
        if (evidence.summand_count < 2) continue;
        const bool has_digits = GetMagnitude(rows[index].number) >= 10 * static_cast<double>(profile_.step);
        evidence.odds /= static_cast<double>(rows.size() * rows.size());  // each row is another chance
        const bool may_be_posting = !is_label && evidence.has_cancellation;
        if (evidence.IsConclusive() || (!may_be_posting && evidence.odds >= (is_label ? 100 : 10'000)))
          AddLine(rows[index].line_number);
        has_several_summands |= is_label || (evidence.match > SumMatch::kRounded && has_digits &&
                                             (!may_be_posting || rows.size() > 1));
      }
      are_all_sums &= is_sum;
    }
    if (are_all_sums && has_several_summands) AddLine(rows[0].line_number);
  }

  // The odds of one row must reach `min_odds` per row with the mark. If every such row has the mean of an
  // adjacent group, the product of their odds must reach it.
  void FindMarkedMeans(const std::vector<uint64_t>& line_numbers, double min_odds) {
    const std::vector<SumProfile::Candidate> rows = ListCandidates(line_numbers);
    const bool has_all_rows = line_numbers.size() < MarkedRows::kMaxRowCount;
    double odds_product = 1;
    for (size_t index = 0; index + (has_all_rows ? 0 : 1) < rows.size(); ++index) {
      const std::array<NumberSum, 4> sums = ListSummedRanges(rows, index);
      const double odds =
          std::max(GetMeanOdds(rows[index].number, sums[0]), GetMeanOdds(rows[index].number, sums[1]));
      if (odds >= min_odds * static_cast<double>(rows.size())) AddLine(rows[index].line_number);
      odds_product *= odds;
    }
    if (odds_product >= min_odds) AddLine(rows[0].line_number);
  }

  uint64_t GetFirstLine() const { return first_line_number_; }

 private:
  std::vector<SumProfile::Candidate> ListCandidates(const std::vector<uint64_t>& line_numbers) const {
    std::vector<SumProfile::Candidate> rows;
    std::ranges::copy_if(profile_.candidates, std::back_inserter(rows), [&](const auto& candidate) {
      return std::ranges::binary_search(line_numbers, candidate.line_number);
    });
    return rows;
  }

  // Zero unless `number` is the rounded mean of `sum`. Otherwise the number of possible values within
  // one standard deviation of the summands, or within `number` if that is less, as when they cancel. It is at
  // least 1.
  double GetMeanOdds(__int128 number, const NumberSum& sum) const {
    if (sum.count == 0) return 0;
    const __int128 mean = static_cast<__int128>(sum.value) / static_cast<__int128>(sum.count);
    if (CompareSum(number, mean, 1, type_) == SumMatch::kNone) return 0;
    // The subtraction of sums of squares leaves a rounding error, also for a constant group.
    const double variance =
        (sum.square_sum - kMaxSquareSumError * profile_.sum.square_sum) / static_cast<double>(sum.count) -
        std::pow(GetMagnitude(mean) + 1, 2);
    // A number that other rows have, such as a price, is as likely as its frequency shows.
    if (variance <= 0 || std::ranges::count(profile_.groups.first_numbers, number) > 1) return 1;
    std::vector<__int128> numbers = profile_.groups.first_numbers;
    numbers.push_back(number);
    const double step = std::max({GetDecimalStep(number), GetMagnitude(number - mean),
                                  EstimateStep(std::move(numbers), static_cast<double>(profile_.step))});
    return std::max(std::min(std::sqrt(variance), GetMagnitude(number)) / step, 1.0);
  }

  void AddLine(uint64_t line_number) {
    if (first_line_number_ == 0 || line_number < first_line_number_) first_line_number_ = line_number;
  }

  // How many of the matches of the GroupTracker have `number`.
  ptrdiff_t CountSubtotals(__int128 number) const {
    const auto count_matches = [&](const auto& subtotals) {
      return std::ranges::count(subtotals, number, &GroupTracker::Subtotal::number);
    };
    return std::max(count_matches(profile_.groups.trailing_subtotals),
                    count_matches(profile_.groups.leading_subtotals));
  }

  // Corrects the evidence by the column's first numbers.
  Evidence CompareGroup(__int128 number, const GroupTracker::Group& group) const {
    Evidence evidence(number, group.sum, type_, group.step);
    const std::vector<__int128>& numbers = profile_.groups.first_numbers;
    const ptrdiff_t count = std::ranges::count(numbers, number);
    // A number that many other rows have, such as a price, is as likely as its frequency shows.
    if (const ptrdiff_t repeat_count = count - CountSubtotals(number); repeat_count >= kMaxLevelCount)
      evidence.odds =
          std::min(evidence.odds, static_cast<double>(numbers.size()) / static_cast<double>(repeat_count));
    // Postings that cancel leave the amount of one of them, which a subtotal of signed amounts is not.
    const auto exact_sum = static_cast<__int128>(group.sum.value);
    if (count == 1 && std::ranges::count(numbers, -number) == 0 &&
        (exact_sum == number || std::ranges::count(numbers, exact_sum) == 0) &&
        evidence.odds >= 1000 * static_cast<double>(evidence.summand_count))
      evidence.has_cancellation = false;
    return evidence;
  }

  bool IsGrandTotal(__int128 number) const {
    const NumberSum others = profile_.sum - MakeSum(number);
    const Evidence evidence(number, others, type_, profile_.step);
    if (evidence.IsConclusive() || (evidence.summand_count >= 3 && evidence.odds >= 10'000)) return true;
    // A total is likelier in the first row, so fewer digits suffice there.
    if (number == profile_.candidates[0].number && evidence.is_exact && !evidence.has_cancellation &&
        evidence.summand_count >= 6 && evidence.odds >= 10)
      return true;
    for (int level_count = 2; level_count < kMaxLevelCount && others.nonzero_count >= 8; ++level_count) {
      if (Evidence(number, others, type_, profile_.step, level_count).odds >= 10'000) return true;
    }
    return false;
  }

  // The rows up to the previous and the next of `rows`, all other rows, and those that are none of `rows`.
  std::array<NumberSum, 4> ListSummedRanges(const std::vector<SumProfile::Candidate>& rows,
                                            size_t index) const {
    const auto get_sum_through = [&](size_t row) { return rows[row].sum_above + MakeSum(rows[row].number); };
    NumberSum unmarked_sum = profile_.sum;
    for (const SumProfile::Candidate& row : rows) unmarked_sum = unmarked_sum - MakeSum(row.number);
    return {rows[index].sum_above - (index > 0 ? get_sum_through(index - 1) : NumberSum()),
            (index + 1 < rows.size() ? rows[index + 1].sum_above : profile_.sum) - get_sum_through(index),
            profile_.sum - MakeSum(rows[index].number), unmarked_sum};
  }

  const SumProfile& profile_;
  const SqlType& type_;
  uint64_t first_line_number_ = 0;
};

}  // namespace

bool MarkedRows::AddRow(const CsvFormat& format, const CsvRecord& record) {
  bool is_kept = false;
  const auto add_mark = [&](size_t mark, const auto& has_mark) {
    if (line_numbers[mark].size() == kMaxRowCount || !has_mark()) return;
    line_numbers[mark].push_back(record.line_number);
    is_kept = true;
  };
  LabelWords words;
  for (const CsvField& field : record.fields) AddLabelWords(field.text, words);
  add_mark(kLabelMark, [&] { return words.has_total; });
  add_mark(kMeanMark, [&] { return words.has_mean; });
  for (size_t field = 0; field < std::min(record.fields.size(), kMarkCount - kFirstNullMark); ++field)
    add_mark(kFirstNullMark + field, [&] { return IsNullField(format, record.fields[field]); });
  return is_kept;
}

void MarkedRows::AppendRows(const MarkedRows& other, uint64_t line_offset) {
  for (size_t mark = 0; mark < kMarkCount; ++mark) {
    for (const uint64_t line_number : other.line_numbers[mark]) {
      if (line_numbers[mark].size() < kMaxRowCount) line_numbers[mark].push_back(line_number + line_offset);
    }
  }
}

bool MarkedRows::HasLine(uint64_t line_number) const {
  return std::ranges::any_of(
      line_numbers, [&](const auto& lines) { return std::ranges::binary_search(lines, line_number); });
}

void GroupTracker::Group::AddNumber(__int128 number) {
  if (sum.nonzero_count < kMaxStepSampleSize) step = UpdateStep(step, number);
  sum = sum + MakeSum(number);
}

void GroupTracker::AddNumber(__int128 number, uint64_t line_number) {
  if (first_numbers.size() < kMaxSampleSize) first_numbers.push_back(number);
  const auto keep_subtotal = [](std::vector<Subtotal>& subtotals, const Subtotal& subtotal) {
    if (subtotal.group.sum.nonzero_count > 1 && subtotals.size() < kMaxSampleSize)
      subtotals.push_back(subtotal);
  };
  bool has_match = false;
  for (Group& group : open_groups) {
    if (IsSumOf(number, group.sum)) {
      keep_subtotal(trailing_subtotals, {line_number, number, group});
      has_match = true;
      if (group.sum.nonzero_count == 1) ++equal_pair_count;
    }
    group.AddNumber(number);
  }
  // The earlier groups stay open, since a match may be a coincidence, such as two equal amounts.
  if (has_match) open_groups.emplace_back();
  if (open_groups.size() > kMaxOpenGroupCount) open_groups.erase(open_groups.begin());
  if (open_subtotal.number == 0) {
    open_subtotal = {line_number, number, {}};
    return;
  }
  open_subtotal.group.AddNumber(number);
  if (!IsSumOf(open_subtotal.number, open_subtotal.group.sum)) return;
  keep_subtotal(leading_subtotals, open_subtotal);
  open_subtotal = {};
}

void GroupTracker::AddGroup(const Group& group) {
  const auto extend_group = [&](Group& target) {
    target = {target.sum + group.sum, std::gcd(target.step, group.step)};
  };
  std::ranges::for_each(open_groups, extend_group);
  if (open_subtotal.number != 0) extend_group(open_subtotal.group);
}

bool SumProfile::MayEndGroupIn(const SumProfile& other) const {
  // Constant columns and ledgers have short or cancelling groups in every part.
  const auto& [line_number, number, leading_group] = groups.open_subtotal;
  const double remainder = GetMagnitude(number) - leading_group.sum.magnitude;
  if (leading_group.sum.nonzero_count >= 2 && remainder > 0 &&
      remainder <= (1 + kMaxRelativeRoundingError) * other.sum.magnitude)
    return true;
  // The subtotal below a group that starts before `other` is as large as all numbers above it there.
  return std::ranges::any_of(other.candidates, [&](const Candidate& candidate) {
    return std::ranges::any_of(groups.open_groups, [&](const GroupTracker::Group& group) {
      const NumberSum group_sum = group.sum + candidate.sum_above;
      return group_sum.nonzero_count >= 3 && group_sum.magnitude <= 1.5 * GetMagnitude(candidate.number) &&
             IsSumOf(candidate.number, group_sum);
    });
  });
}

void SumProfile::AddNumber(__int128 number, uint64_t line_number, bool is_marked) {
  const Candidate candidate{line_number, number, sum, step};
  if (number != 0 && (is_marked || IsDominant(candidate))) candidates.push_back(candidate);
  sum = sum + MakeSum(number);
  if (number != 0) groups.AddNumber(number, line_number);
  if (number != 0 && recorded_numbers) recorded_numbers->emplace_back(number, line_number);
  step = UpdateStep(step, number);
  minima = {std::min(minima[0], {number, line_number}), std::min(minima[1], {-number, line_number})};
}

void SumProfile::AppendProfile(const SumProfile& other, uint64_t line_offset, const MarkedRows& marked_rows) {
  for (const auto& [line_number, number, sum_above, step_above] : other.candidates) {
    const Candidate candidate{line_number + line_offset, number, sum + sum_above, std::gcd(step, step_above)};
    if (IsDominant(candidate) || marked_rows.HasLine(candidate.line_number)) candidates.push_back(candidate);
  }
  if (sum.nonzero_count == 0) {
    groups = other.groups;
    for (auto* subtotals : {&groups.trailing_subtotals, &groups.leading_subtotals}) {
      for (GroupTracker::Subtotal& subtotal : *subtotals) subtotal.line_number += line_offset;
    }
    groups.open_subtotal.line_number += line_offset;
  } else if (other.recorded_numbers) {
    for (const auto& [number, line_number] : *other.recorded_numbers)
      groups.AddNumber(number, line_number + line_offset);
  } else {
    groups.AddGroup({other.sum, other.step});
  }
  sum = sum + other.sum;
  step = std::gcd(step, other.step);
  for (const size_t side : {0, 1})
    minima[side] =
        std::min(minima[side], {other.minima[side].first, other.minima[side].second + line_offset});
}

SumMatch CompareSum(__int128 number, __int128 exact_sum, double count, const SqlType& type) {
  using enum SumMatch;
  const double magnitude = GetMagnitude(exact_sum);
  const double error = std::abs(static_cast<double>(number) - static_cast<double>(exact_sum));
  double unit = 1;  // of the last non-zero decimal digit
  for (int scale = type == kDoubleType ? 6 : type.scale; scale > 0 && number % 10 == 0; --scale, number /= 10)
    unit *= 10;
  // Few or small numbers often add up by chance, as 1 + 2 = 3 does.
  const bool is_exact = error <= 1e-12 * magnitude + (type == kDoubleType ? std::sqrt(count) : 0);
  if (is_exact && count >= 3 && magnitude >= 10 * unit) return kManySummands;
  if (is_exact && count >= 2 && magnitude >= 1000 * unit && number % 10 != 0) return kManyDigits;
  const double max_error = std::min(unit * (count + 1) / 2, kMaxRelativeRoundingError * magnitude);
  return error <= max_error ? kRounded : kNone;
}

uint64_t FindTotalRow(const SumProfile& profile, const MarkedRows& marked_rows, const SqlType& type,
                      bool needs_label) {
  TotalFinder finder(profile, type);
  if (profile.candidates.empty() || finder.IsConstantOrRowNumber()) return 0;
  if (!needs_label) finder.FindUnmarkedTotals();
  for (size_t mark = 0; mark < MarkedRows::kMarkCount; ++mark) {
    const bool is_label = mark == MarkedRows::kLabelMark;
    const bool is_mean = mark == MarkedRows::kMeanMark;
    const std::vector<uint64_t>& line_numbers = marked_rows.line_numbers[mark];
    if (is_label || (!needs_label && !is_mean)) finder.FindMarkedTotals(line_numbers, is_label);
    if (!needs_label && !is_label)
      finder.FindMarkedMeans(line_numbers, is_mean ? kMinLabeledMeanOdds : kMinUnlabeledMeanOdds);
  }
  return finder.GetFirstLine();
}

uint64_t FindGrandTotalRow(const SumProfile& profile, const SqlType& type) {
  TotalFinder finder(profile, type);
  if (profile.candidates.empty() || finder.IsConstantOrRowNumber()) return 0;
  finder.FindGrandTotals();
  return finder.GetFirstLine();
}

bool IsSubtotalLabel(std::string_view text) {
  constexpr auto kLabels = std::to_array<std::string_view>(
      {"subtotal", "subtotals", "subtotaal", "subtotale", "soustotal", "grandtotal", "grandtotals",
       "totalgeneral", "totalgénéral", "totalegenerale", "totalecomplessivo", "eindtotaal", "gesamtsumme",
       "gesamtergebnis", "zwischensumme", "zwischenergebnis", "endsumme", "endergebnis"});
  if (text.size() < 8 || text.size() > 32) return false;
  const auto first = std::ranges::find_if(text, IsLetter);
  if (first == text.end() ||
      std::string_view("egstz").find(ConvertLetterToLowerCase(*first)) == std::string::npos)
    return false;
  std::string label = ConvertToLowerCase(std::string(text));
  std::erase_if(label, [](char byte) { return std::string_view(" -_:*").find(byte) != std::string::npos; });
  return std::ranges::count(kLabels, label) > 0;
}

std::optional<std::string_view> GetSubtotalGroup(std::string_view text) {
  for (const std::string_view suffix : {" Total", " Ergebnis"}) {
    if (text.ends_with(suffix)) return text.substr(0, text.size() - suffix.size());
  }
  return std::nullopt;
}

}  // namespace tercet
