// The sources of the results of windows.
#include <algorithm>
#include <limits>

#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

namespace {

double CountFrameRows(const WindowFrame& frame) {
  if (!frame.start || !frame.end || frame.is_range) return std::numeric_limits<double>::infinity();
  return static_cast<double>(*frame.end) - static_cast<double>(*frame.start) + 1;
}

// The distances from the current row, or from the frame's start, at which `window_call` reads rows.
// Empty if they are no literals.
std::set<double> ListOffsets(const WindowCall& window_call) {
  const auto& [call, frame] = window_call;
  if (call.function == Function::kLag || call.function == Function::kLead ||
      call.function == Function::kNthValue) {
    const std::optional<double> offset = call.arguments.size() > 1 ? FindLiteralNumber(call.arguments[1]) : 1;
    if (!offset) return {};
    return {call.function == Function::kLag ? -*offset : *offset};
  }
  return {static_cast<double>(frame.start.value_or(0)), static_cast<double>(frame.end.value_or(0))};
}

}  // namespace

bool PicksSameRowInEachFrame(const WindowCall& window_call) {
  const auto& [call, frame] = window_call;
  if (call.function == Function::kLastValue) return !frame.end;
  return (call.function == Function::kFirstValue || call.function == Function::kNthValue) && !frame.start;
}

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

PositionSelection LineageTracer::GetWindowPositions(const WindowCall& window_call) {
  const auto& [call, frame] = window_call;
  if (call.function == Function::kPercentRank || call.function == Function::kCumeDist)
    return PositionSelection::MakeDataDependent();
  if (GetDefinition(call.function).kind != FunctionKind::kAggregate)
    return PositionSelection::MakeRowNumber(1);
  const bool is_sum = call.function == Function::kSum || call.function == Function::kCountIf;
  if (!IsCount(call) && (!is_sum || !ListExactSources(TraceValues(call.arguments)).empty()))
    return PositionSelection::MakeDataDependent();
  const double step = is_sum ? factors_.TraceValue(call.arguments[0]).maximum : 1;
  if ((frame.start && frame.end) || call.filter || (is_sum && !GetColumns(call.arguments[0]).empty()))
    return PositionSelection::MakeRunningCount(step, CountFrameRows(frame));
  return PositionSelection::MakeRowNumber(step);
}

void LineageTracer::TraceMovingCall(const PlanPtr& plan, const WindowCall& window_call,
                                    const PlanColumn& column) {
  const Window& window = *plan->GetIf<Window>();
  const auto& [call, frame] = window_call;
  Sources& sources = sources_[column.id] = TraceValues(call.arguments);
  const std::vector<ExpressionPtr> keys = GetExpressions(Window{window.partitions, window.order});
  AddSelectors({column}, keys);
  Sources partition_sources;
  for (const ExpressionPtr& key : window.partitions)
    MergeSources(partition_sources, ExpandSummaries(plan->inputs[0], key));
  RowNumbering& numbering = DefineNumbering(column.id, plan->inputs[0], partition_sources);
  numbering.offsets = ListOffsets(window_call);
  numbering.has_variable_offset = numbering.offsets.empty();
  for (const Source& source : ListExactSources(TraceValues(keys)))
    numbering.sort_columns.insert(source.origin.column);
  if (PicksSameRowInEachFrame(window_call)) {
    for (const Source& source : ListExactSources(sources)) numbering.picked_values.insert(source.origin);
  }
  const auto add_number = [&](Resolution number, PositionSelection positions,
                              const std::set<Source>& columns) {
    number.SetPositions(std::move(positions));
    AddRowNumber(column.id, number, columns, sources);
  };
  // It is one of its argument's values.
  if (PicksValue(call)) {
    if (!numbering.keys.empty()) add_number({}, {}, {});
    if (!numbering.scans.empty()) RecordPickedNeighbor(window, window_call, column.id, partition_sources);
    // Over a union, it can be another input's, as in an ASOF join.
    for (size_t index = 0; index < keys.size(); ++index)
      links_.RecordTest(TraceValue(keys[index]), /*is_inequality=*/index >= window.partitions.size());
    return;
  }
  const std::set<Source> partition = ListPartitionKeys(window);
  const bool is_per_entity =
      std::ranges::any_of(partition,
                          [&](const Source& source) { return graph_.IsIdentifier(source.origin); }) ||
      std::ranges::any_of(numbering.keys,
                          [&](const Source& key) { return graph_.HasManyValues(key.origin); });
  const std::vector<ExpressionPtr> order = GetExpressions(Window{{}, window.order});
  const bool has_frame = GetDefinition(call.function).kind == FunctionKind::kAggregate;
  const bool is_positional = has_frame ? !frame.is_range && (frame.start || frame.end)
                                       : !HasProperty(call.function, FunctionProperty::kRanksPeers);
  // Any column can break the ties of a positional call.
  if (!hidden_results_.contains(column.id))
    window_keys_[column.id] = is_positional ? TraceColumns(plan->inputs[0]) : TraceValues(keys);
  if (call.function == Function::kNtile) {
    const double tile_count = FindLiteralNumber(call.arguments.at(0)).value_or(kFewValuesBound + 1);
    if (tile_count <= kFewValuesBound && !is_per_entity)
      return add_number(Resolution().Classify(MakeColumn(column), tile_count),
                        PositionSelection::MakeTiles(MakeColumn(column), tile_count), {});
  }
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
  if (has_frame && CountFrameRows(frame) <= kFewValuesBound &&
      !MergeExactResolutions(TraceValues(call.arguments)).IsExact() && IsNumberType(column.type)) {
    // Those can still number the few rows of a key.
    if (!numbering.keys.empty()) add_number({}, GetWindowPositions(window_call), {});
    return;
  }
  add_number(resolution, GetWindowPositions(window_call), partition);
  const bool is_count = !has_frame || IsCount(call) || GetColumns(call.arguments.at(0)).empty();
  if (is_count && is_positional && window.partitions.empty()) {
    for (const Source& source : ListExactSources(TraceColumns(plan->inputs[0])))
      numbered_scans_[{.scan_id = column.id, .is_row_number = true}].insert(source.origin.scan_id);
  }
  if (!is_count) running_totals_.insert({.scan_id = column.id, .is_row_number = true});
}

void LineageTracer::AddNeighborValues(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                      GroupingShape& shape) {
  constexpr double kMaxUnrelatedValuesPerKey = 16;
  ColumnSet call_columns;
  double unrelated_count = 1;
  for (const ExpressionPtr& group : groups) {
    for (const ColumnId call_column : ListCallColumns(group)) {
      if (!IsMovingPick(call_column) || !call_columns.insert(call_column).second) continue;
      const std::set<Source>& keys = numberings_[{.scan_id = call_column, .is_row_number = true}].keys;
      std::set<Source> values = ListExactSources(TraceValue(group));
      std::erase_if(values, [&](const Source& value) {
        return keys.contains(value) || !graph_.IsHidden(value.origin);
      });
      // The rows of one key have related values, which count as further columns.
      if (!keys.empty()) {
        if (HasManyValuedKey(values)) ++shape.key_count;
        continue;
      }
      // The values of unrelated rows divide a group as a hash does.
      unrelated_count *= std::min(DescribeGroup(input, group).result_count, kAssumedDayCount);
    }
  }
  shape.class_count *= unrelated_count;
  shape.is_arbitrary_split |=
      unrelated_count > (shape.key_count > 0 ? kMaxUnrelatedValuesPerKey : kFewValuesBound);
}

bool LineageTracer::IsMovingPick(ColumnId call_column) const {
  const auto pick = picked_rows_.find(call_column);
  return pick != picked_rows_.end() && pick->second.is_moving;
}

void LineageTracer::TraceWindow(const PlanPtr& plan, const Window& window) {
  for (const SortKey& key : window.order) {
    Sources sources = TraceValue(key.expression);
    // An order of row numbers among other values compares them, as in an ASOF join.
    const bool has_thresholds = std::ranges::any_of(
        ListExactSources(sources), [&](const Source& source) { return graph_.IsReleasable(source.origin); });
    for (auto& [source, resolution] : sources) {
      if (source.origin.is_row_number && has_thresholds)
        resolution.SetPositions(resolution.GetPositions().ApplyUnknownTest());
    }
    MergeSources(selectors_, sources);
  }
  for (const WindowCall& window_call : window.calls) RecordCallConditions(window_call.call);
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
  RecordNonlinearResults(plan, window.partitions);
}

}  // namespace tercet::lineage
