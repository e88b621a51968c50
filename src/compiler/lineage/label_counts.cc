// How many groups the labels of constant rows and of releasable tables can form.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "compiler/lineage/date_conditions.h"
#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

double MultiplyLargestCounts(const std::set<double>& counts, size_t factor_count) {
  return std::accumulate(
      counts.rbegin(),
      std::next(counts.rbegin(), static_cast<ptrdiff_t>(std::min(factor_count, counts.size()))), 1.0,
      std::multiplies());
}

}  // namespace

double LineageTracer::CountFilteredRows(const PlanPtr& input, ColumnId scan_id) const {
  const double row_count = leaves_.at(scan_id).row_count;
  const PlanPtr rows = FilterLeaf(input, scan_id).rows;
  if (!rows || rows->inputs.empty()) return row_count;
  const std::vector<SqlRow>* filtered_rows = options_.evaluate_plan(rows);
  return filtered_rows == nullptr ? row_count
                                  : std::clamp(static_cast<double>(filtered_rows->size()), 1.0, row_count);
}

bool LineageTracer::HasFewSpacedTimes(const PlanPtr& input, const ExpressionPtr& group,
                                      const Origin& label) const {
  const FilteredLeaf leaf = DeriveLeaf(input, label.scan_id, options_);
  if (!leaf.rows || !leaves_.at(label.scan_id).columns.contains({.origin = label})) return false;
  const ExpressionPtr time =
      leaf.CanEvaluate(group) ? Substitute(group, leaf.definitions) : leaf.GetColumn(label);
  if (!IsTemporal(time->type)) return false;
  const std::optional<std::set<double>> days = ListPossibleDays(leaf, time, options_);
  return days && CountCloseDays(*days) <= kMaxCloseDaysPerKey;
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

double ScanLabels::EstimatePeriodCount() const {
  const double count = has_known_rows ? combination_count
                                      : std::min(combination_count, MultiplyLargestCounts(result_counts, 2));
  return std::min(count * std::min(1.0, kAssumedDayCount / row_count), kAssumedDayCount / kMinDaysPerBucket);
}

void LineageTracer::AddLabelClasses(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                    bool has_key, GroupingShape& shape) {
  for (const auto& [scan_id, labels] : ListScanLabels(input, groups)) {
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

double LineageTracer::CountOffsets(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                   const ExpressionPtr& shift, const Source& value) {
  std::set<ColumnId> series;
  for (const Source& source : std::views::keys(TraceValue(shift))) {
    const Origin& origin = source.origin;
    if (!source.IsDirect() || !graph_.IsReleasable(origin)) continue;
    const Leaf& leaf = leaves_.at(origin.scan_id);
    const auto is_hidden = [&](const Source& equal) { return graph_.IsHidden(equal.origin); };
    // A calendar's days are judged as thresholds, and a lookup gives each row one offset.
    if (!IsTemporal(FilterLeaf(leaf.plan, origin.scan_id).GetColumn(origin)->type) &&
        std::ranges::none_of(graph_.AddEqualSources(leaf.columns, /*requires_many_values=*/false), is_hidden))
      series.insert(origin.scan_id);
  }
  double row_count = 1;
  for (const ColumnId scan_id : series) row_count *= CountFilteredRows(input, scan_id);
  double label_count = 1;
  for (const ExpressionPtr& group : groups) {
    const Sources sources = TraceValue(group);
    const auto is_label = [&](const Source& source) {
      return source.IsDirect() && series.contains(source.origin.scan_id);
    };
    if (!sources.contains(value) && std::ranges::any_of(std::views::keys(sources), is_label))
      label_count *= DescribeGroup(input, group).result_count;
  }
  return std::min(row_count, label_count);
}

void LineageTracer::TraceShiftedBuckets(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                        std::set<Source>& grouping) {
  const bool has_key = HasManyValuedKey(grouping);
  for (const auto& entry : TraceValues(groups)) {
    const Source& value = entry.first;
    if (!graph_.IsProtected(value)) continue;
    const auto is_hidden_offset = [&](const Source& source) {
      return source.IsDirect() && source.origin != value.origin && graph_.IsProtected(source);
    };
    double boundaries_per_value = 0;
    for (const auto& [shift, relative_width] : entry.second.GetGrids()) {
      if (shift && std::ranges::any_of(ListExactSources(TraceValue(shift)), is_hidden_offset)) continue;
      // Without a key, the rows before each day are an ordinary report.
      const bool counts_series = shift && (has_key || !graph_.IsTime(value.origin));
      boundaries_per_value +=
          (counts_series ? CountOffsets(input, groups, shift, value) : 1) / relative_width;
    }
    if (boundaries_per_value >= 1) grouping.insert(value);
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
