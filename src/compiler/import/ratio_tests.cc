#include "compiler/import/ratio_tests.h"

#include <algorithm>

#include "compiler/import/rule_builders.h"
#include "compiler/lineage/summand.h"

namespace tercet {
namespace {

using rule_builders::AggregateBuilder;
using rule_builders::CompareCount;

using enum Function;

// Builds a Window whose frames are whole partitions.
class PartitionBuilder {
 public:
  PartitionBuilder(std::vector<ExpressionPtr> partitions, ColumnId& next_id)
      : window_{std::move(partitions)}, next_id_(next_id) {}

  ExpressionPtr AddCall(AggregateCall call, const SqlType& type) {
    window_.calls.push_back({std::move(call), {.is_range = false, .end = std::nullopt}});
    columns_.push_back({next_id_++, type});
    return MakeColumn(columns_.back());
  }
  PlanPtr BuildNode(PlanPtr input) const {
    std::vector<PlanColumn> columns = input->columns;
    std::ranges::copy(columns_, std::back_inserter(columns));
    return MakeNode(window_, {std::move(input)}, std::move(columns));
  }

 private:
  Window window_;
  ColumnId& next_id_;
  std::vector<PlanColumn> columns_;
};

ExpressionPtr MakeDouble(Function function, std::vector<ExpressionPtr> arguments) {
  return MakeFunction(function, std::move(arguments), kDoubleType);
}

// FALSE for NULL.
ExpressionPtr TestLessEqual(const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakePredicate(kCoalesce, {MakePredicate(kLessEqual, {left, right}), MakeBoolean(false)});
}

// Each row's ratio is an interval as wide as a rounding error, so that only comparisons follow on shares.
// The bounds are those of the intersection of a contributor's intervals, and NULL if it is empty.
struct ContributorRatio {
  ExpressionPtr lower_bound;
  ExpressionPtr upper_bound;
  ExpressionPtr row_count;  // of the rows that add to either total
};

ContributorRatio AddContributorRatio(const TotalPair& pair, const ExpressionPtr& contributor,
                                     AggregateBuilder& contributors) {
  constexpr double kRelativeError = 1e-12;
  const ExpressionPtr null = MakeConstant({}, kDoubleType);
  const auto count_rows = [&](const ExpressionPtr& condition) {
    const ExpressionPtr filter = MakeConjunction({MakePredicate(kIsNotNull, {contributor}), condition});
    return contributors.AddCall({.function = kCountStar, .filter = filter}, kBigintType);
  };
  const ExpressionPtr has_base = MakePredicate(kNotEqual, {pair.base_value, MakeZero(kDoubleType)});
  const ExpressionPtr has_weighted = MakePredicate(kNotEqual, {pair.weighted_value, MakeZero(kDoubleType)});
  const ExpressionPtr row_count = count_rows(MakePredicate(kOr, {has_base, has_weighted}));
  const ExpressionPtr ratio =
      MakeCase({has_base, MakeDouble(kDivide, {pair.weighted_value, pair.base_value}), null});
  const ExpressionPtr error =
      MakeDouble(kMultiply, {MakeDouble(kAbs, {ratio}), MakeConstant(kRelativeError, kDoubleType)});
  const ExpressionPtr lower_bound = contributors.AddCall({kMax, {ratio}}, kDoubleType);
  const ExpressionPtr upper_bound =
      contributors.AddCall({kMin, {MakeDouble(kAdd, {ratio, error})}}, kDoubleType);
  const ExpressionPtr is_constant = MakeConjunction({CompareCount(kGreater, row_count, 0),
                                                     MakePredicate(kEqual, {count_rows(has_base), row_count}),
                                                     TestLessEqual(lower_bound, upper_bound)});
  return {MakeCase({is_constant, lower_bound, null}), MakeCase({is_constant, upper_bound, null}), row_count};
}

}  // namespace

PlanPtr FindGroupsWithVaryingRatios(std::vector<ExpressionPtr> groups, const PlanPtr& input,
                                    const PlanColumn& contributor, uint64_t min_count,
                                    const std::vector<TotalPair>& pairs, ColumnId& next_id) {
  const size_t group_count = groups.size();
  std::ranges::copy(pairs.front().predicates, std::back_inserter(groups));
  const size_t cell_key_count = groups.size();
  groups.push_back(MakeColumn(contributor));
  AggregateBuilder contributors(groups, next_id);
  PartitionBuilder extremes(contributors.ListFirstOutputs(cell_key_count), next_id);
  PartitionBuilder cell_counts(contributors.ListFirstOutputs(cell_key_count), next_id);
  AggregateBuilder totals(contributors.ListFirstOutputs(group_count), next_id);
  const auto count_in_cell = [&](const ExpressionPtr& condition) {
    return cell_counts.AddCall({.function = kCountStar, .filter = condition}, kBigintType);
  };
  std::vector<ExpressionPtr> tests;
  for (const TotalPair& pair : pairs) {
    const auto [lower_bound, upper_bound, row_count] = AddContributorRatio(pair, groups.back(), contributors);
    const auto select_others = [&](const ExpressionPtr& condition) {
      return MakeConjunction({CompareCount(kGreater, row_count, 0), MakePredicate(kNot, {condition})});
    };
    const auto test_majority = [&](const ExpressionPtr& condition) {
      return MakeConjunction({condition, MakePredicate(kGreater, {count_in_cell(condition),
                                                                  count_in_cell(select_others(condition))})});
    };
    // A median would also find a ratio between those of two contributors, but costs a sort for each pair.
    const ExpressionPtr is_common = MakePredicate(
        kOr,
        {test_majority(TestLessEqual(lower_bound, extremes.AddCall({kMin, {upper_bound}}, kDoubleType))),
         test_majority(TestLessEqual(extremes.AddCall({kMax, {lower_bound}}, kDoubleType), upper_bound))});
    const ExpressionPtr deviating_count =
        totals.AddCall({.function = kCount,
                        .arguments = {contributors.ListFirstOutputs(groups.size()).back()},
                        .is_distinct = cell_key_count > group_count,
                        .filter = select_others(is_common)},
                       kBigintType);
    const ExpressionPtr common_row_count = totals.AddCall(
        {kSum, {MakeCase({is_common, row_count, MakeZero(kBigintType)})}}, GetSumType(kBigintType));
    tests.push_back(MakePredicate(
        kOr,
        {CompareCount(kEqual, deviating_count, 0), CompareCount(kGreaterEqual, deviating_count, min_count),
         CompareCount(kLess, MakeCast(common_row_count, kBigintType), pair.min_row_count)}));
  }
  return MakeFilter(
      totals.BuildNode(cell_counts.BuildNode(extremes.BuildNode(contributors.BuildNode(input)))),
      MakeConjunction(std::move(tests)));
}

}  // namespace tercet
