// The sources of the results of windows.
#include <algorithm>
#include <limits>

#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

std::set<Source> LineageTracer::ListPartitionKeys(const Window& window) {
  std::set<Source> keys;
  for (const auto& [source, resolution] : TraceValues(window.partitions)) {
    if (source.IsDirect() && resolution.IsWholeColumn() && graph_.HasManyValues(source.origin))
      keys.insert(source);
  }
  return keys;
}

Resolution LineageTracer::GetWindowResolution(const WindowCall& window_call, const PlanColumn& column) {
  const auto& [call, frame] = window_call;
  // A fraction of the rows is as fine as one of four decimal places.
  if (call.function == Function::kPercentRank || call.function == Function::kCumeDist)
    return Resolution(MakeDecimalType(5, 4));
  if (call.function == Function::kNtile) return GetCountResolution({});
  Resolution argument = IsCount(call) ? Resolution() : MergeExactResolutions(TraceValues(call.arguments));
  if (call.function == Function::kSum && argument.IsExact() && (!frame.start || !frame.end)) {
    // Each row can add any amount, so only a share of the total has buckets.
    return argument.Scale(std::numeric_limits<float>::max());
  }
  if (argument.IsExact()) return argument;
  return IsNumberType(column.type) ? GetCountResolution(call) : Resolution(column.type);
}

void LineageTracer::TraceMovingCall(const PlanPtr& plan, const WindowCall& window_call,
                                    const PlanColumn& column) {
  const Window& window = *plan->GetIf<Window>();
  const auto& [call, frame] = window_call;
  Sources& sources = sources_[column.id] = TraceValues(call.arguments);
  const std::vector<ExpressionPtr> keys = GetExpressions(Window{window.partitions, window.order});
  AddSelectors({column}, keys);
  // It is one of its argument's values.
  if (PicksValue(call)) {
    // Over a union, it can be another input's, as in an ASOF join.
    for (size_t index = 0; index < keys.size(); ++index)
      links_.RecordTest(TraceValue(keys[index]), /*is_inequality=*/index >= window.partitions.size());
    return;
  }
  const std::set<Source> partition = ListPartitionKeys(window);
  const bool is_per_entity = std::ranges::any_of(
      partition, [&](const Source& source) { return graph_.IsIdentifier(source.origin); });
  const std::vector<ExpressionPtr> order = GetExpressions(Window{{}, window.order});
  if (call.function == Function::kNtile) {
    const double tile_count = FindLiteralNumber(call.arguments.at(0)).value_or(kFewValuesBound + 1);
    if (tile_count <= kFewValuesBound && !is_per_entity)
      return AddRowNumber(column.id, Resolution().Classify(MakeColumn(column), tile_count), {}, sources);
  }
  const bool has_frame = GetDefinition(call.function).kind == FunctionKind::kAggregate;
  const bool is_positional = has_frame ? !frame.is_range && (frame.start || frame.end)
                                       : !HasProperty(call.function, FunctionProperty::kRanksPeers);
  const bool has_fine_order = std::ranges::any_of(TraceValues(order), [&](const auto& entry) {
    const auto& [source, resolution] = entry;
    return source.IsDirect() && graph_.HasManyValues(source.origin) &&
           (is_per_entity || resolution.IsExact());
  });
  const Resolution resolution = GetWindowResolution(window_call, column);
  if (const auto groups = row_groups_.find(plan); groups != row_groups_.end())
    return AddSummary(column.id, resolution, groups->second, sources);
  if (!is_positional && !has_fine_order) {
    // Peers have one result.
    Sources group_sources;
    for (const ExpressionPtr& key : keys) MergeSources(group_sources, ExpandSummaries(plan->inputs[0], key));
    return AddSummary(column.id, resolution, group_sources, sources);
  }
  // A count or a sum of flags over a short frame has few values.
  if (has_frame && frame.start && frame.end && !frame.is_range &&
      !MergeExactResolutions(TraceValues(call.arguments)).IsExact() && IsNumberType(column.type) &&
      static_cast<double>(*frame.end) - static_cast<double>(*frame.start) < kFewValuesBound)
    return;
  AddRowNumber(column.id, resolution, partition, sources);
  const bool is_count = !has_frame || IsCount(call) || GetColumns(call.arguments.at(0)).empty();
  if (is_count && is_positional && window.partitions.empty()) {
    for (const Source& source : ListExactSources(TraceColumns(plan->inputs[0])))
      numbered_scans_[{.scan_id = column.id, .is_row_number = true}].insert(source.origin.scan_id);
  }
  if (!is_count) running_totals_.insert({.scan_id = column.id, .is_row_number = true});
}

void LineageTracer::TraceWindow(const PlanPtr& plan, const Window& window) {
  MergeSources(selectors_, TraceValues(GetExpressions(Window{{}, window.order})));
  size_t index = plan->inputs.front()->columns.size();
  for (const WindowCall& window_call : window.calls) {
    const auto& [call, frame] = window_call;
    const PlanColumn& column = plan->columns[index++];
    // A frame that is not the whole partition moves row by row, and so gives away each row's value.
    const bool is_positional = call.function == Function::kLag || call.function == Function::kLead ||
                               call.function == Function::kRowNumber || call.function == Function::kNtile;
    if (window.order.empty() && frame.is_range && !is_positional) {
      sources_[column.id] = TraceCall(call, column.id, IdentifyScans(plan->inputs[0], window.partitions));
    } else {
      TraceMovingCall(plan, window_call, column);
    }
  }
}

}  // namespace tercet::lineage
