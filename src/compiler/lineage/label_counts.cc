// How many groups the labels of constant rows and of releasable tables can form.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

constexpr double kMinDaysPerBucket = 4;
constexpr size_t kDatePartCount = 3;  // year, month and day

struct FilteredLeaf {
  PlanPtr rows;              // a superset of those that the plan uses
  Substitution definitions;  // of the plan's outputs that depend on one of `rows` alone

  bool CanEvaluate(const ExpressionPtr& expression) const {
    const ColumnSet columns = GetColumns(expression);
    return !columns.empty() &&
           std::ranges::all_of(columns, [&](ColumnId column) { return definitions.contains(column); });
  }

  void DefineEquatedColumn(const ExpressionPtr& conjunct) {
    if (!IsCallOf(conjunct, {Function::kEqual})) return;
    for (size_t index = 0; index < 2; ++index) {
      const ExpressionPtr& operand = conjunct->arguments[index];
      const ExpressionPtr& value = conjunct->arguments[1 - index];
      if (IsColumn(operand) && CanEvaluate(value))
        definitions.emplace(operand->column, Substitute(value, definitions));
    }
  }
};

// Applies to the leaf `scan_id` the conjuncts in `plan` that read only that leaf. `rows` is null if `plan`
// does not contain it. With `derives_columns`, it also defines computed columns and those equated with them.
FilteredLeaf FilterLeaf(const PlanPtr& plan, ColumnId scan_id, bool derives_columns = false) {
  if (plan->inputs.empty() && !plan->columns.empty() && plan->columns.front().id == scan_id)
    return {plan, MapColumnsByIndex(plan, plan)};
  FilteredLeaf leaf;
  for (const PlanPtr& input : plan->inputs) {
    if (!leaf.rows) leaf = FilterLeaf(input, scan_id, derives_columns);
  }
  if (!leaf.rows) return leaf;
  const auto* join = plan->GetIf<Join>();
  if (plan->GetIf<Filter>() != nullptr || (join != nullptr && join->type == JoinType::kInner)) {
    for (const ExpressionPtr& conjunct : SplitConjunction(GetExpressions(plan->op).front())) {
      if (derives_columns) leaf.DefineEquatedColumn(conjunct);
      if (leaf.CanEvaluate(conjunct))
        leaf.rows = MakeFilter(leaf.rows, Substitute(conjunct, leaf.definitions));
    }
  } else if (plan->GetIf<Project>() != nullptr) {
    for (const auto& [column, definition] : GetDefinitions(plan)) {
      if ((derives_columns || IsColumn(definition)) && leaf.CanEvaluate(definition))
        leaf.definitions[column] = Substitute(definition, leaf.definitions);
    }
  } else if (join == nullptr) {
    leaf.definitions.clear();
  }
  return leaf;
}

PlanPtr SelectDistinctValues(const PlanPtr& rows, std::vector<ExpressionPtr> expressions) {
  ColumnId last_id = std::ranges::max(GetColumnIds(rows->columns));
  std::vector<PlanColumn> columns;
  columns.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) columns.push_back({++last_id, expression->type});
  return MakeNode(Aggregate{.groups = std::move(expressions)}, {rows}, std::move(columns));
}

// The values of `times`, which has one column, that another follows within fewer than kMinDaysPerBucket days.
PlanPtr SelectCloseTimes(const PlanPtr& times) {
  ColumnId next_id = times->columns.front().id + 1;
  const PlanPtr successors = CopyWithFreshIds(times, next_id);
  const ExpressionPtr time = MakeColumn(times->columns.front());
  const ExpressionPtr successor = MakeColumn(successors->columns.front());
  const SqlType date_type = ParseType("DATE");
  const ExpressionPtr distance = MakeFunction(
      Function::kSubtract, {MakeCast(successor, date_type), MakeCast(time, date_type)}, kBigintType);
  const ExpressionPtr min_distance = MakeConstant(BigInt(kMinDaysPerBucket), kBigintType);
  return MakeJoin(JoinType::kSemi, times, successors,
                  MakeConjunction({MakePredicate(Function::kLess, {time, successor}),
                                   MakePredicate(Function::kLess, {distance, min_distance})}));
}

double MultiplyLargestCounts(const std::set<double>& counts, size_t factor_count) {
  return std::accumulate(
      counts.rbegin(),
      std::next(counts.rbegin(), static_cast<ptrdiff_t>(std::min(factor_count, counts.size()))), 1.0,
      std::multiplies());
}

// Whether a product of some of `counts` barely reaches `row_count`, as years * 12 * 31 does in a calendar.
bool CanNumberRows(const std::set<double>& counts, double row_count) {
  constexpr double kMaxCombinationsPerRow = 1.125;
  constexpr size_t kMaxProductCount = 4096;
  std::set<double> products = {1};
  for (const double count : std::views::reverse(counts)) {
    if (products.size() > kMaxProductCount) break;
    for (const double product : std::set(products)) {
      if (product * count <= row_count * kMaxCombinationsPerRow) products.insert(product * count);
    }
  }
  return *products.rbegin() >= row_count;
}

}  // namespace

double LineageTracer::CountFilteredRows(const PlanPtr& input, ColumnId scan_id) const {
  const double row_count = leaves_.at(scan_id).row_count;
  const PlanPtr rows = FilterLeaf(input, scan_id).rows;
  if (!rows || rows->inputs.empty()) return row_count;
  return std::clamp(static_cast<double>(options_.count_plan_rows(rows)), 1.0, row_count);
}

bool LineageTracer::HasFewSpacedTimes(const PlanPtr& input, const ExpressionPtr& group,
                                      const Origin& label) const {
  if (CountFilteredRows(input, label.scan_id) > kFewValuesBound) return false;
  const FilteredLeaf leaf = FilterLeaf(input, label.scan_id, /*derives_columns=*/true);
  if (!leaf.rows) return false;
  ExpressionPtr time;
  if (leaf.CanEvaluate(group)) {
    time = Substitute(group, leaf.definitions);
  } else {
    size_t index = label.column.column;
    if (const auto* scan = ListNodes(leaf.rows).front()->GetIf<Scan>())
      index =
          static_cast<size_t>(std::ranges::find(scan->column_indexes, index) - scan->column_indexes.begin());
    time = MakeColumn(leaf.rows->columns.at(index));
  }
  // One close pair is a comparison with the previous day.
  return IsTemporal(time->type) &&
         options_.count_plan_rows(SelectCloseTimes(SelectDistinctValues(leaf.rows, {time}))) <= 1;
}

double LineageTracer::CountDerivedGroups(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                         ColumnId scan_id) const {
  const FilteredLeaf leaf = FilterLeaf(input, scan_id, /*derives_columns=*/true);
  std::vector<ExpressionPtr> expressions;
  for (const ExpressionPtr& group : groups) {
    if (leaf.CanEvaluate(group)) expressions.push_back(Substitute(group, leaf.definitions));
  }
  if (expressions.size() < 2) return 1;
  const uint64_t count = options_.count_plan_rows(SelectDistinctValues(leaf.rows, std::move(expressions)));
  return count == UINT64_MAX ? 1 : static_cast<double>(count);
}

std::map<ColumnId, ScanLabels> LineageTracer::ListScanLabels(const PlanPtr& input,
                                                             const std::vector<ExpressionPtr>& groups) {
  const auto is_hidden = [&](const Source& source) { return graph_.IsHidden(source.origin); };
  std::map<ColumnId, ScanLabels> labels_by_scan;
  for (const ExpressionPtr& group : groups) {
    for (const auto& [label, resolution] : ListLabels(input, group)) {
      const Origin& origin = label.origin;
      // DescribeGrouping counts buckets and hidden columns itself.
      if (!label.IsDirect() || (graph_.HasManyValues(origin) && !resolution.IsExact()) ||
          (origin.IsTableColumn() &&
           std::ranges::any_of(graph_.AddEqualSources({label}, /*requires_many_values=*/false), is_hidden)))
        continue;
      ScanLabels& labels = labels_by_scan[origin.scan_id];
      auto count = static_cast<double>(options_.count_results(input, group));
      labels.has_unknown_count |= graph_.IsPrivate(origin) && count > kFewValuesBound;
      labels.has_many_values |= graph_.HasManyValues(origin);
      if (!graph_.HasManyValues(origin)) count = std::min<double>(count, kFewValuesBound);
      if (origin.IsTableColumn())
        count = std::min(count, static_cast<double>(options_.count_combinations(origin.column.table,
                                                                                {origin.column.column})));
      labels.table = origin.column.table;
      labels.columns.insert(origin.column.column);
      labels.result_counts.insert(count);
      labels.combination_count *= count;
    }
  }
  for (auto& [scan_id, labels] : labels_by_scan) {
    labels.row_count = leaves_.at(scan_id).row_count;
    labels.has_known_rows = labels.row_count <= kMaxSmallPublicRows &&
                            !graph_.IsPrivate(leaves_.at(scan_id).columns.begin()->origin);
    labels.combination_count =
        std::min(labels.combination_count,
                 labels.table.empty()
                     ? labels.row_count
                     : static_cast<double>(options_.count_combinations(labels.table, labels.columns)));
    labels.combination_count = std::min(labels.combination_count, CountFilteredRows(input, scan_id));
  }
  return labels_by_scan;
}

bool ScanLabels::CanIdentifyDays(bool has_key) const {
  if (combination_count <= kFewValuesBound || combination_count * kMinDaysPerBucket <= row_count)
    return false;
  if (has_known_rows || (has_many_values && columns.size() == 1)) return true;
  // Without the rows, a day of the month can look like a label that the others determine.
  if (has_unknown_count) return has_key && (has_many_values || columns.size() >= kDatePartCount);
  return CanNumberRows(result_counts, row_count) ||
         (has_key && !has_many_values && columns.size() >= kDatePartCount &&
          MultiplyLargestCounts(result_counts, kDatePartCount) * kMinDaysPerBucket > row_count);
}

double ScanLabels::EstimatePeriodCount() const {
  const double count = has_known_rows ? combination_count
                                      : std::min(combination_count, MultiplyLargestCounts(result_counts, 2));
  return std::min(count * std::min(1.0, kAssumedDayCount / row_count), kAssumedDayCount / kMinDaysPerBucket);
}

bool LineageTracer::SeparatesDays(ColumnId scan_id, const ScanLabels& labels, bool has_key) const {
  bool separates_days = false;
  for (const Source& source : links_.ListSeparatedSources(scan_id, /*counts_matches=*/true, has_key)) {
    // A table that is joined by a key too is no calendar.
    if (graph_.IsIdentifier(source.origin)) return false;
    if (!graph_.IsTime(source.origin)) continue;
    // TraceLabels judges the labels with many values of a protected time.
    separates_days |= graph_.IsProtected(source) ? !labels.has_many_values || labels.columns.size() > 1
                                                 : has_key && options_.is_repeated_date(source.origin.column);
  }
  return separates_days;
}

void LineageTracer::AddLabelClasses(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                    bool has_key, GroupingShape& shape) {
  for (const auto& [scan_id, labels] : ListScanLabels(input, groups)) {
    ScanLabels date_parts = labels;
    const double derived_count = labels.has_known_rows && labels.row_count > kFewValuesBound
                                     ? CountDerivedGroups(input, groups, scan_id)
                                     : 0;
    if (derived_count > labels.combination_count) {
      date_parts.combination_count = derived_count;
      date_parts.has_many_values = false;  // TraceLabels does not count the buckets
    }
    if (date_parts.CanIdentifyDays(has_key) && SeparatesDays(scan_id, date_parts, has_key))
      shape.class_count *= kAssumedDayCount * kFewValuesBound;
    double class_count = 1;
    for (const auto& [source, resolution] : links_.ListMatchedSources(scan_id, has_key)) {
      const Origin& origin = source.origin;
      const bool is_exact_time = resolution.IsExact() && graph_.IsTime(origin);
      if (!graph_.IsProtected(source)) continue;
      if (!resolution.IsExact()) {
        const bool is_arbitrary = resolution.GetClasses().HasRemainder() || graph_.IsRowIdentifier(origin);
        shape.is_arbitrary_split |= is_arbitrary;
        if (is_arbitrary || labels.table.empty() || labels.has_many_values)
          class_count *= resolution.GetClasses().CountCombinations();
      } else if (is_exact_time && !labels.has_unknown_count) {
        class_count *= labels.EstimatePeriodCount();
      } else if (!labels.has_unknown_count && labels.row_count <= kFewValuesBound) {
        // A larger table maps many codes to each category.
        class_count *= labels.combination_count;
      }
    }
    shape.class_count *= std::max(1.0, std::min(class_count, labels.combination_count));
  }
}

double LineageTracer::CountUnitedSeriesValues(const IdentifiedScans& scans) const {
  std::set<ColumnId> united_scans;
  for (const PlanPtr& node : ListNodes(scans.input)) {
    if (node->GetIf<Union>() == nullptr) continue;
    for (const PlanPtr& leaf : ListNodes(node)) {
      if (leaf->inputs.empty() && !leaf->columns.empty()) united_scans.insert(leaf->columns.front().id);
    }
  }
  const auto is_joined = [&](const Source& column) {
    return std::ranges::any_of(links_.ListTestedOrigins(column.origin),
                               [&](const Origin& origin) { return graph_.IsPrivate(origin); });
  };
  const auto is_series = [&](const Source& source) {
    return graph_.IsReleasable(source.origin) && united_scans.contains(source.origin.scan_id) &&
           std::ranges::none_of(leaves_.at(source.origin.scan_id).columns, is_joined);
  };
  double value_count = 1;
  for (const TracedGroup& group : scans.groups) {
    if (std::ranges::any_of(ListExactSources(group.sources), is_series)) value_count *= group.result_count;
  }
  return value_count;
}

bool LineageTracer::HasFewNonlinearOperands(const PlanPtr& input) const {
  double combination_count = 1;
  for (const ColumnId scan_id : links_.ListNonlinearScans()) {
    if (!FilterLeaf(input, scan_id).rows) continue;
    std::set<ColumnId> hidden_scans;
    for (const Source& source : links_.ListSeparatedSources(scan_id)) {
      if (source.origin.IsTableColumn()) hidden_scans.insert(source.origin.scan_id);
    }
    if (leaves_.at(scan_id).row_count > kFewValuesBound || !AddLookupScans(hidden_scans).contains(scan_id))
      combination_count *= CountFilteredRows(input, scan_id);
  }
  return combination_count <= kFewValuesBound;
}

}  // namespace tercet::lineage
