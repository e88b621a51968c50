#include "compiler/lineage/output_lineage.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/group_size.h"
#include "compiler/lineage/literals.h"
#include "compiler/lineage/source_graph.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace lineage {
namespace {

using enum SourceUse;

// Whether `call` returns its argument's value in a row that another column chooses.
bool PicksRow(const AggregateCall& call) {
  return HasProperty(call.function, FunctionProperty::kSelectsRow) && call.function != Function::kMode;
}

// Whether the result of `call` is the argument's value in one of the rows, or lies between two adjacent ones.
bool PicksValue(const AggregateCall& call) {
  return HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow |
                                        FunctionProperty::kQuantile);
}

// The minimum and the maximum of this many rows are all of their values.
constexpr int kMaxExposedRowCount = 2;

bool KeepsVeryFewRows(const PlanPtr& plan) {
  const auto* sort = plan->GetIf<Sort>();
  if (sort != nullptr && sort->limit && std::cmp_less_equal(*sort->limit, kMaxExposedRowCount)) return true;
  return plan->inputs.size() == 1 && KeepsVeryFewRows(plan->inputs[0]);
}

// The operand that `comparison` bounds by at most kMaxExposedRowCount, or null.
ExpressionPtr FindVerySmallOperand(ExpressionPtr comparison) {
  if (!IsComparison(comparison)) return nullptr;
  if (FindLiteralNumber(comparison->arguments[0])) comparison = MirrorComparison(comparison);
  const std::optional<double> bound = FindLiteralNumber(comparison->arguments[1]);
  const bool is_small = bound && !HasProperty(comparison->function, FunctionProperty::kHoldsIfGreater) &&
                        *bound <= kMaxExposedRowCount + (comparison->function == Function::kLess ? 1 : 0);
  return is_small ? comparison->arguments[0] : nullptr;
}

// The scans of which each group of an aggregate or a window holds a single row, or a single protected value.
struct IdentifiedScans {
  bool includes_all = false;
  std::set<ColumnId> grouped;
  std::set<Source> causes;  // the grouping columns that identify those
  GroupSize group_size = GroupSize::kLarge;
  Sources group_sources;
};

// Works on a tree in which each column is defined once.
class LineageTracer {
 public:
  LineageTracer(const Federation& federation, const LineageOptions& options)
      : graph_(federation, options), options_(options) {}

  // Returns the grouping columns of the rows of `plan`.
  std::set<Source> TracePlan(const PlanPtr& plan) {
    std::set<Source> grouping;
    const auto* join = plan->GetIf<Join>();
    for (size_t index = 0; index < plan->inputs.size(); ++index) {
      std::set<Source> input_grouping = TracePlan(plan->inputs[index]);
      if (index == 0 || join == nullptr || join->type <= JoinType::kFull) grouping.merge(input_grouping);
    }
    const std::vector<PlanColumn>& columns = plan->columns;
    if (plan->inputs.empty()) {
      TraceLeaf(plan);
    } else if (plan->GetIf<Project>() != nullptr) {
      TraceProjection(plan);
    } else if (const auto* aggregate = plan->GetIf<Aggregate>()) {
      return TraceAggregate(plan, *aggregate);
    } else if (const auto* window = plan->GetIf<Window>()) {
      TraceWindow(plan, *window);
    } else if (plan->GetIf<Union>() != nullptr) {
      for (size_t index = 0; index < columns.size(); ++index) {
        for (const PlanPtr& input : plan->inputs)
          MergeSources(sources_[columns[index].id], TraceValue(MakeColumn(input->columns[index])));
      }
    } else {
      const auto* sort = plan->GetIf<Sort>();
      if (sort == nullptr) RecordCondition(GetExpressions(plan->op).front());
      if (sort != nullptr && KeepsVeryFewRows(plan))
        fixed_sources_.merge(ListExactSources(TraceColumns(plan)));
      if (sort == nullptr || sort->limit) MergeSources(selectors_, TraceValues(GetExpressions(plan->op)));
      if (join == nullptr || join->type <= JoinType::kFull) AddSelectors(columns, GetExpressions(plan->op));
    }
    return grouping;
  }

  // An output that equals a protected column, by a join or a subquery, carries its values too. `all_sources`
  // are those of all outputs, which can together give an exact value.
  std::set<OutputSource> ListOutputSources(const PlanColumn& column, const Sources& all_sources) {
    std::set<OutputSource> result;
    for (const Source& source : std::views::keys(sources_[column.id])) {
      const bool needs_exact_value = source.is_from_small_group || source.use == kPickedValue;
      if (source.origin.IsTableColumn() && (!needs_exact_value || all_sources.at(source).IsExact()))
        result.insert({source.use, source.origin.column, source.is_from_small_group});
    }
    for (const Source& source : graph_.ListProtectedSources(ListExactSources(sources_[column.id])))
      result.insert({kRowValue, source.origin.column, source.is_from_small_group});
    return result;
  }

  Sources TraceColumns(const PlanPtr& plan) { return TraceValues(MakeColumns(plan->columns)); }

  std::map<ColumnReference, Selectivity> ListSelectedColumns() {
    std::map<ColumnReference, Selectivity> columns;
    const auto add_column = [&](const Source& source, Selectivity selectivity) {
      for (const Source& equal : graph_.AddEqualSources({source}, /*requires_many_values=*/false)) {
        const ColumnReference& column = equal.origin.column;
        if (equal.origin.IsTableColumn()) columns[column] = std::max(columns[column], selectivity);
      }
    };
    Sources tests;
    for (const auto& [expression, sources] : expression_sources_) MergeSources(tests, sources);
    for (const auto& [source, resolution] : tests) {
      const std::optional<Selectivity> selectivity = resolution.GetSelectivity();
      if (source.IsDirect() && selectivity) add_column(source, *selectivity);
    }
    for (const Source& source : graph_.ListSourcesEqualToFewValues())
      add_column(source, Selectivity::kFewValues);
    return columns;
  }

 private:
  void TraceLeaf(const PlanPtr& plan) {
    const auto* scan = plan->GetIf<Scan>();
    const bool has_few_rows = scan == nullptr && plan->GetIf<Values>()->rows.size() <= kFewValuesBound;
    for (size_t index = 0; index < plan->columns.size(); ++index) {
      const ColumnReference column = scan == nullptr
                                         ? ColumnReference{"", index}
                                         : ColumnReference{scan->table, scan->column_indexes[index]};
      sources_[plan->columns[index].id] = {
          {{kRowValue, {plan->columns.front().id, column, /*is_row_number=*/false, has_few_rows}},
           Resolution(plan->columns[index].type)}};
    }
  }

  void TraceProjection(const PlanPtr& plan) {
    std::map<ColumnId, ColumnId> copies;  // by input column
    for (const auto& [column, expression] : GetDefinitions(plan)) {
      sources_[column] = TraceValue(expression);
      if (IsColumn(expression)) copies[expression->column] = column;
    }
    for (const auto& [count, count_copy] : copies) {
      for (const auto& [column, sources] : counted_values_[count]) {
        if (copies.contains(column)) counted_values_[count_copy][copies.at(column)] = sources;
      }
    }
  }

  Sources TraceValue(const ExpressionPtr& expression) {
    if (IsColumn(expression)) return sources_[expression->column];
    if (const auto known = expression_sources_.find(expression); known != expression_sources_.end())
      return known->second;
    const std::vector<ExpressionPtr>& arguments = expression->arguments;
    // A scalar subquery fails on a second row.
    if (expression->kind == ExpressionKind::kCase && IsCallOf(arguments[0], {Function::kGreater}) &&
        IsConstant(arguments[0]->arguments[1], 1) && ContainsCallOf(arguments[1], Function::kError)) {
      ExposeSingleRows(arguments[0]->arguments[0]);
    }
    Sources sources;
    for (size_t index = 0; index < arguments.size(); ++index) {
      FactorKind factor = FactorKind::kUnknown;
      if (IsCallOf(expression, {Function::kMultiply, Function::kDivide, Function::kIntegerDivide}))
        factor = ClassifyFactor(arguments.at(expression->function == Function::kMultiply ? 1 - index : 1));
      const bool is_comparison =
          IsComparison(expression) ||
          IsCallOf(expression, {Function::kIsDistinctFrom, Function::kIsNotDistinctFrom});
      for (const auto& [source, resolution] : TraceValue(arguments[index])) {
        const ComparedOperand operand =
            is_comparison ? ClassifyOperand(arguments[1 - index], source.origin) : ComparedOperand::kOther;
        sources[source].Merge(resolution.ApplyCall(expression, index, factor, operand));
      }
    }
    return expression_sources_[expression] = sources;
  }

  Sources TraceValues(const std::vector<ExpressionPtr>& expressions) {
    Sources sources;
    for (const ExpressionPtr& expression : expressions) MergeSources(sources, TraceValue(expression));
    return sources;
  }

  FactorKind ClassifyFactor(const ExpressionPtr& expression) {
    FactorKind kind = FactorKind::kUnknown;
    for (const auto& [source, resolution] : TraceValue(expression)) {
      const Origin& origin = source.origin;
      if (source.use == kAggregate) return FactorKind::kSummary;
      if (!source.IsDirect() || !resolution.IsExact() || !origin.IsTableColumn() ||
          kind == FactorKind::kMeasure)
        continue;
      kind =
          graph_.IsPrivate(origin) && graph_.HasManyValues(origin) ? FactorKind::kMeasure : FactorKind::kRate;
    }
    return kind;
  }

  ComparedOperand ClassifyOperand(const ExpressionPtr& operand, const Origin& compared) {
    ComparedOperand kind = ComparedOperand::kOther;
    for (const auto& [source, resolution] : TraceValue(operand)) {
      const Origin& origin = source.origin;
      if (!origin.IsTableColumn() || origin == compared || !resolution.IsExact()) continue;
      if (origin.scan_id == compared.scan_id && !(graph_.IsIdentifier(origin) && resolution.IsIdentity()))
        continue;
      if (resolution.IsIdentity())
        return source.IsDirect() ? ComparedOperand::kJoinedColumn : ComparedOperand::kAggregatedColumn;
      if (source.IsDirect()) kind = ComparedOperand::kJoinedExpression;
    }
    return kind;
  }

  // If `count` is a count that is now known to be very small, the other calls of its aggregate hold row
  // values.
  void ExposeSingleRows(const ExpressionPtr& count) {
    const ExpressionPtr column = StripLosslessCasts(count);
    if (!IsColumn(column)) return;
    for (const auto& [call_column, sources] : counted_values_[column->column])
      MergeSources(sources_[call_column], sources);
  }

  bool HasManyValues(const std::vector<ExpressionPtr>& expressions) {
    return std::ranges::any_of(ListExactSources(TraceValues(expressions)),
                               [&](const Source& source) { return graph_.HasManyValues(source.origin); });
  }

  void AddSelectors(const std::vector<PlanColumn>& columns, const std::vector<ExpressionPtr>& expressions) {
    for (const auto& [source, resolution] : TraceValues(expressions)) {
      if (source.use > kRowSelector || source.is_from_small_group) continue;
      for (const PlanColumn& column : columns) sources_[column.id][{kRowSelector, source.origin}];
    }
  }

  // The columns to which `condition` leaves one value in a group of `grouping`.
  std::set<Source> ListFixedSources(const ExpressionPtr& condition, const std::set<Source>& grouping) {
    const auto is_fixed = [&](const ExpressionPtr& operand) {
      return std::ranges::all_of(TraceValue(operand), [&](const auto& entry) {
        return entry.first.use == kRowSelector || grouping.contains(entry.first);
      });
    };
    std::set<Source> fixed;
    for (const auto& [left, right] : ListEqualities(condition)) {
      if (is_fixed(left) || is_fixed(right)) fixed.merge(ListExactSources(TraceValues({left, right})));
    }
    return fixed;
  }

  void RecordPartialEqualities(const ExpressionPtr& expression) {
    for (const auto& [left_operand, right_operand] : ListPartialEqualities(expression)) {
      for (const auto& [origin, other] : PairSources(left_operand, right_operand))
        graph_.RecordPartialEquality(origin, other);
    }
  }

  // Each pair of exact sources of the two operands that belong to different scans, in both orders.
  std::set<std::pair<Origin, Source>> PairSources(const ExpressionPtr& left_operand,
                                                  const ExpressionPtr& right_operand) {
    std::set<std::pair<Origin, Source>> pairs;
    for (const Source& right : ListExactSources(TraceValue(right_operand))) {
      for (const Source& left : ListExactSources(TraceValue(left_operand))) {
        if (left.origin.scan_id != right.origin.scan_id)
          pairs.insert({{left.origin, right}, {right.origin, left}});
      }
    }
    return pairs;
  }

  // Two inequalities between the same columns can confine one to a narrow band around the other.
  void RecordBands(const ExpressionPtr& condition) {
    for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
      if (!IsOrderComparison(conjunct)) continue;
      for (const auto& pair : PairSources(conjunct->arguments[0], conjunct->arguments[1])) {
        if (!compared_sources_.insert(pair).second) graph_.RecordPartialEquality(pair.first, pair.second);
      }
    }
  }

  void RecordCondition(const ExpressionPtr& condition) {
    RecordBands(condition);
    RecordPartialEqualities(condition);
    fixed_sources_.merge(ListFixedSources(condition, {}));
    for (const auto& [left_operand, right_operand] : ListEqualities(condition)) {
      graph_.RecordEquality(ListExactSources(TraceValue(left_operand)),
                            ListExactSources(TraceValue(right_operand)));
    }
    for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
      if (const ExpressionPtr count = FindVerySmallOperand(conjunct)) ExposeSingleRows(count);
    }
  }

  GroupingShape DescribeGrouping(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                 const std::set<Source>& grouping) {
    std::set<Source> constant_in_group = fixed_sources_;
    constant_in_group.insert(grouping.begin(), grouping.end());
    GroupingShape shape{.covers_nearly_unique_key = graph_.CoversNearlyUniqueKey(constant_in_group)};
    std::map<ColumnId, std::set<Origin>> keys_by_scan;
    for (const Source& source : grouping) {
      if (!graph_.IsPrivate(source.origin) || !graph_.HasManyValues(source.origin)) continue;
      std::set<Origin>& keys = keys_by_scan[source.origin.scan_id];
      if (!options_.is_releasable(source.origin.column.table)) keys.insert(source.origin);
      shape.key_count = std::max<size_t>({shape.key_count, keys.size(), 1});
    }
    for (const ExpressionPtr& group : groups) {
      ResultCounts classes;
      bool reads_row_number = false;
      for (const auto& [source, resolution] : TraceGroup(input, group)) {
        if (!source.IsDirect() || resolution.IsExact() || !graph_.HasManyValues(source.origin)) continue;
        classes.Merge(resolution.GetClasses());
        reads_row_number |= source.origin.is_row_number;
        shape.is_arbitrary_split |=
            (graph_.IsRowIdentifier(source.origin) && !options_.is_releasable(source.origin.column.table)) ||
            (resolution.GetClasses().HasRemainder() && !graph_.ListProtectedSources({source}).empty());
      }
      if (classes.CountCombinations() == 1) continue;
      const double count =
          std::min(classes.CountCombinations(), static_cast<double>(options_.count_results(input, group)));
      shape.class_count *= std::max(count, 1.0);
      if (reads_row_number) shape.row_number_class_count *= count;
    }
    return shape;
  }

  IdentifiedScans IdentifyScans(const PlanPtr& input, const std::vector<ExpressionPtr>& groups) {
    Sources group_sources;
    for (const ExpressionPtr& group : groups) MergeSources(group_sources, TraceGroup(input, group));
    const std::set<Source> grouping = ListExactSources(group_sources);
    IdentifiedScans scans{.grouped = graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/false),
                          .causes = graph_.ListProtectedSources(grouping),
                          .group_size = EstimateGroupSize(DescribeGrouping(input, groups, grouping)),
                          .group_sources = std::move(group_sources)};
    for (const Source& source : scans.causes) scans.grouped.insert(source.origin.scan_id);
    for (const Source& source : grouping) {
      scans.includes_all |=
          source.origin.is_row_number &&
          std::ranges::includes(graph_.AddEqualSources(grouping, /*requires_many_values=*/false),
                                numbered_partitions_[source.origin]);
      if (source.use == kRowValue && scans.grouped.contains(source.origin.scan_id))
        scans.causes.insert(source);
    }
    return scans;
  }

  // The scans of which `call` reads one row, because conditions fix their unique key.
  std::set<ColumnId> ListSingleRowScans(const AggregateCall& call, std::set<Source> grouping) {
    grouping.insert(fixed_sources_.begin(), fixed_sources_.end());
    if (call.filter) grouping.merge(ListFixedSources(call.filter, grouping));
    for (const ExpressionPtr& argument : call.arguments) {
      if (argument->kind == ExpressionKind::kCase && argument->arguments.size() == 3)
        grouping.merge(ListFixedSources(argument->arguments[0], grouping));
    }
    return graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/true);
  }

  // `sources` after grouping: those of other scans than `scans` get `summary_use`, or vanish if they select.
  static Sources SummarizeSources(const Sources& sources, const IdentifiedScans& scans,
                                  SourceUse summary_use) {
    Sources result;
    for (const auto& [source, resolution] : sources) {
      if (scans.includes_all || scans.grouped.contains(source.origin.scan_id)) {
        result[source].Merge(resolution);
      } else if (source.use != kRowSelector) {
        result[{source.IsDirect() || summary_use == kAggregate ? summary_use : source.use, source.origin}]
            .Merge(resolution);
      }
    }
    for (const Source& cause : scans.causes) result[{kRowSelector, cause.origin}];
    return result;
  }

  Sources TraceProtectedValues(const AggregateCall& call) {
    if (IsCount(call) || call.arguments.empty()) return {};
    Sources sources = TraceValue(call.arguments[0]);
    const std::set<Source> protected_sources = graph_.ListProtectedSources(ListExactSources(sources));
    std::erase_if(sources, [&](const auto& entry) { return !protected_sources.contains(entry.first); });
    return sources;
  }

  // Whether conditions, groups and the operands of `call` can confine a group to a few rows of the scan of
  // `value`.
  bool CanSelectFewRows(const AggregateCall& call, const Sources& group_sources, const Origin& value) {
    Sources selectors = TraceValues(GetExpressions(Aggregate{.calls = {call}}));
    std::erase_if(selectors, [&](const auto& entry) { return entry.first.origin == value; });
    MergeSources(selectors, selectors_);
    MergeSources(selectors, group_sources);
    const std::set<Source> grouping =
        graph_.AddEqualSources(ListExactSources(group_sources), /*requires_many_values=*/false);
    std::set<Source> confined = fixed_sources_;
    confined.insert(grouping.begin(), grouping.end());
    for (const auto& entry : selectors) {
      const Source& source = entry.first;
      if (!source.IsDirect() || (!graph_.IsIdentifier(source.origin) && !source.origin.is_row_number))
        continue;
      Resolution resolution;
      for (const Source& equal : graph_.AddEqualSources({source}, /*requires_many_values=*/true)) {
        if (selectors.contains(equal)) resolution.Merge(selectors.at(equal));
      }
      if (!resolution.CanSelectFewValues()) continue;
      confined.insert(source);
      const std::set<Source>& partition = numbered_partitions_[source.origin];
      if (!partition.empty() && std::ranges::includes(grouping, partition)) return true;
    }
    return graph_.ListScansWithUniqueKey(confined, /*requires_many_values=*/true).contains(value.scan_id);
  }

  // How many rows of the scan of `value` remain per value of another scan's grouping column.
  GroupSize EstimateJoinedGroupSize(const Sources& group_sources, const Origin& value) const {
    GroupSize size = GroupSize::kLarge;
    for (const Source& group : ListExactSources(group_sources)) {
      if (!graph_.HasManyValues(group.origin)) continue;
      // The recipient's table can map the unique key to any groups.
      if (graph_.IsPrivate(group.origin) && options_.is_releasable(group.origin.column.table) &&
          graph_.ListScansKeyedByScan(group.origin.scan_id).contains(value.scan_id))
        size = std::min(size, graph_.IsIdentifier(group.origin) ? GroupSize::kSmall : GroupSize::kSingleRow);
      // Under an inequality, the groups of adjacent thresholds differ by a row.
      for (const auto& [origin, threshold] : compared_sources_) {
        if (threshold.origin != group.origin || origin.scan_id != value.scan_id) continue;
        if (graph_.IsRowIdentifier(origin)) return GroupSize::kSingleRow;
        if (origin == value) size = std::min(size, GroupSize::kSmall);
      }
    }
    return size;
  }

  // The values of single rows that `call` returns, or that its groups are too small to hide.
  Sources TracePickedValues(const AggregateCall& call, const IdentifiedScans& scans) {
    if (IsCount(call) || call.arguments.empty()) return {};
    Sources result;
    if (PicksValue(call)) {
      for (const auto& [source, resolution] : TraceValue(call.arguments.at(0))) {
        if (source.use == kRowValue || source.use == kPickedValue)
          result[{kPickedValue, source.origin}].Merge(resolution);
      }
    }
    for (const auto& [source, resolution] : TraceValue(call.arguments[0])) {
      if (!graph_.ListProtectedSources({source}).contains(source)) continue;
      const GroupSize max_size =
          PicksValue(call) || source.is_from_small_group ? GroupSize::kSmall : GroupSize::kSingleRow;
      if (std::min(scans.group_size, EstimateJoinedGroupSize(scans.group_sources, source.origin)) <=
              max_size ||
          CanSelectFewRows(call, scans.group_sources, source.origin))
        result[{kRowValue, source.origin, /*is_from_small_group=*/true}].Merge(resolution);
    }
    return result;
  }

  Sources TraceCall(const AggregateCall& call, const IdentifiedScans& scans) {
    const std::set<Source> grouping = ListExactSources(scans.group_sources);
    const Sources arguments = TraceValues(call.arguments);
    Sources result = SummarizeSources(arguments, scans, kAggregate);
    result[{kAggregate, {}}];
    const std::set<ColumnId> single_row_scans = ListSingleRowScans(call, grouping);
    for (const auto& [source, resolution] : arguments) {
      if (source.use == kRowValue && single_row_scans.contains(source.origin.scan_id))
        result[source].Merge(resolution);
    }
    MergeSources(result, TracePickedValues(call, scans));
    const bool has_many_groups = std::ranges::any_of(
        grouping, [&](const Source& source) { return graph_.HasManyValues(source.origin); });
    if (has_many_groups && PicksRow(call)) MergeSources(result, TraceProtectedValues(call));
    if (call.function == Function::kList || call.function == Function::kStringAgg) {
      for (const Source& source :
           graph_.ListProtectedSources(ListExactSources(TraceValue(call.arguments.at(0)))))
        result[source] = Resolution(kVarcharType);
    }
    return result;
  }

  // An exact function of a protected column is a bucket if it has few results.
  Sources TraceGroup(const PlanPtr& input, const ExpressionPtr& group) {
    Sources sources = TraceValue(group);
    const bool is_exact = !graph_.ListProtectedSources(ListExactSources(sources)).empty();
    const auto is_protected = [&](const auto& entry) {
      return !graph_.ListProtectedSources({entry.first}).empty();
    };
    const bool is_remainder =
        ContainsCallOf(group, Function::kModulo) && std::ranges::any_of(sources, is_protected);
    if (!is_exact && !is_remainder) return sources;
    const uint64_t result_count = std::max<uint64_t>(options_.count_results(input, group), 1);
    const bool is_bucket = result_count <= kFewValuesBound;
    for (auto& [source, resolution] : sources) {
      if (is_bucket && is_exact) resolution = resolution.Classify(group, static_cast<double>(result_count));
      if (!is_bucket && !is_exact) resolution = Resolution(kVarcharType);
    }
    return sources;
  }

  std::set<Source> TraceAggregate(const PlanPtr& plan, const Aggregate& aggregate) {
    for (const ExpressionPtr& expression : GetExpressions(Aggregate{.calls = aggregate.calls})) {
      RecordPartialEqualities(expression);
      // The difference of two calls has the rows between their conditions.
      Sources conditions = TraceValue(expression);
      std::erase_if(conditions, [](const auto& entry) { return entry.second.IsExact(); });
      MergeSources(selectors_, conditions);
    }
    const std::vector<ExpressionPtr>& groups = aggregate.groups;
    IdentifiedScans scans = IdentifyScans(plan->inputs[0], groups);
    scans.includes_all |= KeepsVeryFewRows(plan->inputs[0]);
    std::map<ColumnId, Sources> values;
    for (size_t index = 0; index < aggregate.calls.size(); ++index) {
      const ColumnId column = plan->columns[groups.size() + index].id;
      sources_[column] = TraceCall(aggregate.calls[index], scans);
      values[column] = TraceProtectedValues(aggregate.calls[index]);
    }
    for (size_t index = 0; index < aggregate.calls.size(); ++index) {
      const AggregateCall& call = aggregate.calls[index];
      if (IsCount(call) && !call.filter && !call.is_distinct && std::ranges::all_of(call.arguments, IsColumn))
        counted_values_[plan->columns[groups.size() + index].id] = values;
    }
    for (size_t index = 0; index < groups.size(); ++index)
      sources_[plan->columns[index].id] =
          SummarizeSources(TraceGroup(plan->inputs[0], groups[index]), scans, kGroup);
    return graph_.AddEqualSources(ListExactSources(scans.group_sources), /*requires_many_values=*/false);
  }

  // Whether `call` gives nearly every row of a partition, or every value of a column with many, a result of
  // its own.
  bool IsRowNumber(const Window& window, const AggregateCall& call) {
    static const std::set<Function> kRanks = {Function::kRank,        Function::kDenseRank,
                                              Function::kPercentRank, Function::kCumeDist,
                                              Function::kCount,       Function::kCountStar};
    if (call.function == Function::kNtile) {
      const ExpressionPtr count = StripLosslessCasts(call.arguments.at(0));
      return !IsConstant(count) || count->value > SqlValue(BigInt(kFewValuesBound));
    }
    return call.function == Function::kRowNumber ||
           (kRanks.contains(call.function) && HasManyValues(GetExpressions(Window{{}, window.order})));
  }

  void TraceWindow(const PlanPtr& plan, const Window& window) {
    const std::set<Source> grouping = ListExactSources(TraceValues(window.partitions));
    MergeSources(selectors_, TraceValues(GetExpressions(Window{{}, window.order})));
    size_t index = plan->inputs.front()->columns.size();
    for (const auto& [call, frame] : window.calls) {
      const PlanColumn& column = plan->columns[index++];
      // A frame that is not the whole partition moves row by row, and so gives away each row's value.
      const bool is_positional = call.function == Function::kLag || call.function == Function::kLead ||
                                 call.function == Function::kRowNumber;
      if (window.order.empty() && frame.is_range && !is_positional) {
        sources_[column.id] = TraceCall(call, IdentifyScans(plan->inputs[0], window.partitions));
      } else {
        sources_[column.id] = TraceValues(call.arguments);
        AddSelectors({column}, GetExpressions(Window{window.partitions, window.order}));
      }
      const Origin origin{.scan_id = column.id, .is_row_number = true};
      if (call.function == Function::kNtile) {
        const double tile_count = FindLiteralNumber(call.arguments.at(0)).value_or(1);
        sources_[column.id][{kRowValue, origin}] = Resolution().Classify(MakeColumn(column), tile_count);
      }
      if (!IsRowNumber(window, call)) continue;
      // A fraction of the rows is as fine as one of four decimal places.
      const SqlType type =
          column.type.kind == TypeKind::kDouble ? MakeDecimalType(5, 4) : ParseType("INTEGER");
      sources_[column.id][{kRowValue, origin}] = Resolution(type);
      std::ranges::copy_if(grouping,
                           std::inserter(numbered_partitions_[origin], numbered_partitions_[origin].end()),
                           [&](const Source& source) { return graph_.HasManyValues(source.origin); });
    }
  }

  SourceGraph graph_;
  const LineageOptions& options_;
  std::map<ColumnId, Sources> sources_;
  std::map<ExpressionPtr, Sources> expression_sources_;  // expressions share their arguments
  // A row number's partition columns with many values.
  std::map<Origin, std::set<Source>> numbered_partitions_;
  // By count(*): the arguments of its aggregate's calls.
  std::map<ColumnId, std::map<ColumnId, Sources>> counted_values_;
  std::set<std::pair<Origin, Source>> compared_sources_;  // by an inequality
  std::set<Source> fixed_sources_;                        // equal to a constant
  Sources selectors_;  // of all conditions, and of the orders of limits and windows
};

}  // namespace
}  // namespace lineage

OutputLineage TraceOutputs(const Query& query, const Federation& federation, const LineageOptions& options) {
  ColumnId next_id = 0;
  const PlanPtr tree = CopyWithFreshIds(query.root, next_id);
  lineage::LineageTracer tracer(federation, options);
  OutputLineage result;
  for (const lineage::Source& source : tracer.TracePlan(tree)) {
    if (source.origin.IsTableColumn()) result.grouping_columns.insert(source.origin.column);
  }
  const lineage::Sources all_sources = tracer.TraceColumns(tree);
  for (const PlanColumn& column : tree->columns)
    result.sources.push_back(tracer.ListOutputSources(column, all_sources));
  result.selected_columns = tracer.ListSelectedColumns();
  return result;
}

}  // namespace tercet
