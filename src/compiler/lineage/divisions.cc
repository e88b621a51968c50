#include "compiler/lineage/divisions.h"

#include <algorithm>
#include <array>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

struct Term {
  ExpressionPtr value;
  bool is_subtracted = false;
};

ExpressionPtr JoinConjuncts(const std::vector<ExpressionPtr>& predicates) {
  std::vector<ExpressionPtr> conjuncts;
  for (const ExpressionPtr& predicate : predicates) AppendConjuncts(predicate, {}, conjuncts);
  return MakeConjunction(std::move(conjuncts));
}

bool CanFailOrOverflow(const ExpressionPtr& condition) {
  using enum Function;
  return CanFail(condition) ||
         std::ranges::any_of(std::array{kAdd, kSubtract, kMultiply, kIntegerDivide, kModulo, kAbs, kRound},
                             [&](Function function) { return ContainsCallOf(condition, function); });
}

struct CommonType {
  SqlType type = kDoubleType;
  // If set, the terms are converted to `type` only where their magnitudes add up to less than this.
  std::optional<double> magnitude_limit;
};

// A type for the sums and differences of `terms`. It is exact if they are, as their released sums are.
// Without a magnitude_limit it overflows, which fails the query, only for values of about 10^19 or more.
CommonType FindCommonType(const std::vector<Term>& terms) {
  constexpr int kMaxPrecision = 38;
  constexpr double kRoundingMargin = 0.99;
  if (terms.size() == 1) return {terms[0].value->type};
  int scale = 0;
  int integer_digit_count = 0;
  for (const auto& [value, is_subtracted] : terms) {
    if (!IsIntegerOrDecimal(value->type)) return {};
    scale = std::max(scale, value->type.scale);
    const auto digit_count = static_cast<int>(GetTypeRange(value->type).maximum.get_str().size());
    integer_digit_count = std::max(integer_digit_count, digit_count - value->type.scale + 1);
  }
  const bool is_narrow = integer_digit_count + scale <= kMaxInt64Precision;
  const bool has_hugeint =
      std::ranges::any_of(terms, [](const Term& term) { return term.value->type == kHugeintType; });
  CommonType common{scale == 0 ? (is_narrow ? kBigintType : kHugeintType)
                               : MakeDecimalType(is_narrow ? kMaxInt64Precision : kMaxPrecision, scale)};
  if (integer_digit_count + scale > kMaxPrecision && (has_hugeint || scale > kMaxInt64Precision)) {
    BigInt limit;
    mpz_ui_pow_ui(limit.get_mpz_t(), 10, kMaxPrecision - scale);
    common.magnitude_limit = kRoundingMargin * limit.get_d();
  }
  return common;
}

// The sum of the magnitudes of the DOUBLE `operands`, each times `factor`.
ExpressionPtr AddMagnitudes(const std::vector<ExpressionPtr>& operands, double factor) {
  using enum Function;
  ExpressionPtr sum;
  for (const ExpressionPtr& operand : operands) {
    const ExpressionPtr magnitude = MakeFunction(
        kMultiply, {MakeFunction(kAbs, {operand}, kDoubleType), MakeConstant(factor, kDoubleType)},
        kDoubleType);
    sum = sum ? MakeFunction(kAdd, {sum, magnitude}, kDoubleType) : magnitude;
  }
  return sum;
}

ExpressionPtr AddTerms(const std::vector<Term>& terms, const std::vector<ExpressionPtr>& operands) {
  ExpressionPtr sum = operands[0];
  for (size_t index = 1; index < terms.size(); ++index) {
    sum = MakeFunction(terms[index].is_subtracted ? Function::kSubtract : Function::kAdd,
                       {sum, operands[index]}, sum->type);
  }
  return sum;
}

class DivisionLister {
 public:
  DivisionLister(const std::vector<Summand>& summands, size_t max_combined_count)
      : summands_(summands), values_(ListValues(summands)), max_combined_count_(max_combined_count) {}

  std::vector<Division> ListAll() {
    if (std::ranges::any_of(summands_, [](const Summand& summand) { return !summand.value; }))
      divisions_.push_back(DivideRows({Term()}));
    AppendCombinations({}, 0);
    return divisions_;
  }

 private:
  // Extends `terms` by the values from `first_index` on. The first term is never subtracted.
  void AppendCombinations(const std::vector<Term>& terms, size_t first_index) {
    if (terms.size() == 2 && values_.size() > max_combined_count_) return;
    for (size_t index = first_index; index < values_.size(); ++index) {
      for (const bool is_subtracted : {false, true}) {
        if (is_subtracted && terms.empty()) continue;
        std::vector<Term> extended = terms;
        extended.push_back({values_[index], is_subtracted});
        SetAmount(extended, divisions_.emplace_back(DivideRows(extended)));
        AppendCombinations(extended, index + 1);
      }
    }
  }

  // The distinct conditions under which `value` is summed.
  std::vector<ExpressionPtr> ListConditions(const ExpressionPtr& value) const {
    std::vector<ExpressionPtr> conditions;
    for (const Summand& summand : summands_) {
      if (value && summand.value ? AreEqual(summand.value, value) : value == summand.value)
        FindOrAppend(conditions, CombineConditions(summand.conditions));
    }
    return conditions;
  }

  ExpressionPtr MakeSummedTest(const ExpressionPtr& value) const {
    const std::vector<ExpressionPtr> conditions = ListConditions(value);
    if (ContainsEqual(conditions, MakeBoolean(true))) return MakeBoolean(true);
    return conditions.size() == 1 ? conditions[0] : MakePredicate(Function::kOr, conditions);
  }

  // The conditions of all sums divide each sum, since two values can cancel wherever both are summed. Those
  // of all counts divide the counts.
  std::vector<ExpressionPtr> ListPredicates(bool is_count) const {
    std::vector<ExpressionPtr> conditions;
    for (const Summand& summand : summands_) {
      if (is_count == !summand.value) FindOrAppend(conditions, CombineConditions(summand.conditions));
    }
    std::vector<ExpressionPtr> predicates;
    for (const ExpressionPtr& condition : conditions) {
      if (conditions.size() > 1 && !IsConstant(condition))
        predicates.push_back(MakePredicate(Function::kCoalesce, {condition, MakeBoolean(false)}));
    }
    return predicates;
  }

  Division DivideRows(const std::vector<Term>& terms) const {
    Division division{.predicates = ListPredicates(/*is_count=*/!terms.front().value),
                      .is_nonzero = MakeBoolean(true)};
    std::vector<ExpressionPtr> summed_tests;
    summed_tests.reserve(terms.size());
    for (const Term& term : terms) summed_tests.push_back(MakeSummedTest(term.value));
    division.is_summed = JoinConjuncts(summed_tests);
    return division;
  }

  // A computed value can fail in the rows that no sum reads.
  ExpressionPtr RestrictValue(const ExpressionPtr& value) const {
    const ExpressionPtr is_summed = MakeSummedTest(value);
    if (IsColumn(value) || IsConstant(is_summed, 1)) return value;
    return MakeCase({is_summed, value, MakeConstant({}, value->type)});
  }

  std::vector<ExpressionPtr> ConvertTerms(const std::vector<Term>& terms, const SqlType& type) const {
    std::vector<ExpressionPtr> operands;
    for (const Term& term : terms) {
      ExpressionPtr& operand = operands.emplace_back(MakeCast(RestrictValue(term.value), type));
      if (terms.size() > 1) operand = MakeFunction(Function::kCoalesce, {operand, MakeZero(type)}, type);
    }
    return operands;
  }

  void SetAmount(const std::vector<Term>& terms, Division& division) const {
    using enum Function;
    const auto [type, magnitude_limit] = FindCommonType(terms);
    division.value_count = terms.size();
    division.amount = AddTerms(terms, ConvertTerms(terms, type));
    division.is_nonzero = MakePredicate(kNotEqual, {division.amount, MakeZero(type)});
    if (terms.size() == 1 || (type != kDoubleType && !magnitude_limit)) return;
    // DOUBLE terms that cancel leave a rounding error, in proportion to their magnitudes.
    constexpr double kRelativeError = 1e-12;
    const std::vector<ExpressionPtr> operands = ConvertTerms(terms, kDoubleType);
    const ExpressionPtr error = AddMagnitudes(operands, kRelativeError);
    division.amount = AddTerms(terms, operands);
    const ExpressionPtr exceeds_error =
        MakePredicate(kGreater, {MakeFunction(kAbs, {division.amount}, kDoubleType), error});
    division.is_nonzero =
        magnitude_limit
            ? MakeCase({MakePredicate(kLess,
                                      {error, MakeConstant(*magnitude_limit * kRelativeError, kDoubleType)}),
                        division.is_nonzero, exceeds_error})
            : exceeds_error;
  }

  const std::vector<Summand>& summands_;
  const std::vector<ExpressionPtr> values_;
  const size_t max_combined_count_;
  std::vector<Division> divisions_;
};

}  // namespace

ExpressionPtr Division::MakeContribution() const { return JoinConjuncts({is_summed, is_nonzero}); }

ExpressionPtr CombineConditions(const std::vector<ExpressionPtr>& conditions) {
  std::vector<ExpressionPtr> conjuncts;
  for (const ExpressionPtr& condition : conditions) {
    if (!conjuncts.empty() && CanFailOrOverflow(condition)) {
      conjuncts = {MakeCase({MakeConjunction(conjuncts), condition, MakeBoolean(false)})};
    } else {
      conjuncts.push_back(condition);
    }
  }
  return MakeConjunction(std::move(conjuncts));
}

std::vector<ExpressionPtr> ListValues(const std::vector<Summand>& summands) {
  std::vector<ExpressionPtr> values;
  for (const Summand& summand : summands) {
    if (summand.value) FindOrAppend(values, summand.value);
  }
  return values;
}

std::vector<Division> ListDivisions(const std::vector<Summand>& summands, size_t max_combined_count) {
  return DivisionLister(summands, max_combined_count).ListAll();
}

}  // namespace tercet
