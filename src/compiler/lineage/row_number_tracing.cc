// Whether the uses of row numbers leave very few rows in a group. A use that is not shown to be coarse does.
#include <algorithm>
#include <limits>
#include <ranges>

#include "compiler/lineage/count_conditions.h"
#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

namespace {

constexpr double kMinRangeRowCount = kMaxExposedRowCount + 1;
constexpr double kMaxThresholdsPerKey = 4;  // quintiles
constexpr size_t kMaxAdjacentOffsetCount = 4;
constexpr double kMaxCombinationsPerKey = 8;  // of the ranges of several numbers
constexpr double kMaxTilesBesideKey = 16;

struct PositionLimits {
  double min_row_count = 0;
  double exempt_row_count = 0;  // the first rows are extremes of their partition
  double max_threshold_count = 0;
};

PositionLimits GetPositionLimits(PartitionExposure exposure) {
  switch (exposure) {
    case PartitionExposure::kKey:
      return {9, 0, kMaxThresholdsPerKey};
    case PartitionExposure::kSmallKey:
      return {kMinRangeRowCount, 0, kMaxThresholdsPerKey};
    case PartitionExposure::kPossibleKey:
      return {kMinRangeRowCount, 3, kMaxThresholdsPerKey};
    default:
      return {kMinRangeRowCount, 5, kFewValuesBound};
  }
}

size_t CountAdjacentOffsets(const std::set<double>& offsets) {
  return std::ranges::count_if(
      offsets, [&](double offset) { return offsets.contains(offset - 1) || offsets.contains(offset - 2); });
}

}  // namespace

RowNumbering& LineageTracer::DefineNumbering(ColumnId column, const PlanPtr& input,
                                             const Sources& partition) {
  RowNumbering& numbering = numberings_[{.scan_id = column, .is_row_number = true}];
  if (!options_.traces_positions) return numbering;
  for (const auto& [source, resolution] : TraceColumns(input)) {
    if (source.use != kRowValue || !graph_.IsHidden(source.origin)) continue;
    numbering.scans.insert(source.origin.scan_id);
    numbering.tables.insert(source.origin.column.table);
  }
  SetPartition(numbering, partition);
  return numbering;
}

void LineageTracer::SetPartition(RowNumbering& numbering, const Sources& partition) const {
  for (const auto& [source, resolution] : partition) {
    if (!source.IsDirect() || !source.origin.IsTableColumn()) continue;
    numbering.partition.insert(source.origin);
    if (!resolution.IsExact() || !HasEntityKey({source})) continue;
    numbering.keys.insert(source);
    numbering.can_merge_keys |= !resolution.IsWholeColumn();
  }
}

PositionSelection LineageTracer::TracePositions(const ExpressionPtr& call, size_t argument_index,
                                                const Origin& number, const PositionSelection& argument) {
  if (!argument.IsVariable() || call->kind == ExpressionKind::kCase) return argument;
  PositionOperands operands{.values = std::set<double>()};
  std::set<Origin> origins;
  for (size_t index = 0; index < call->arguments.size(); ++index) {
    if (index == argument_index) continue;
    KnownValues values = known_values_.TraceValue(call->arguments[index]);
    // The thresholds `count - k` are as far apart as the values of k.
    if (!values && call->type == kBooleanType) values = known_values_.TraceSummand(call->arguments[index]);
    if (!values) operands.values.reset();
    if (operands.values) operands.values->insert(values->begin(), values->end());
    Sources sources = TraceValue(call->arguments[index]);
    for (const auto& [source, resolution] : sources)
      operands.reads_number |= source.origin == number && resolution.GetPositions().IsVariable();
    std::erase_if(sources, [&](const auto& entry) {
      return entry.first.use == kRowSelector || entry.first.origin == number;
    });
    const bool is_data_dependent =
        !values && std::ranges::any_of(std::views::keys(sources), [&](const Source& source) {
          return graph_.IsHidden(source.origin) || hidden_results_.contains(source.origin.scan_id);
        });
    operands.is_data_dependent |= is_data_dependent;
    for (const Source& source : std::views::keys(sources)) {
      if (source.IsDirect() || !is_data_dependent) origins.insert(source.origin);
    }
    if (Intersects(GetColumns(call->arguments[index]), united_constants_))
      origins.insert({.is_summary = true});
  }
  PositionSelection result = argument.ApplyCall(call, argument_index, operands);
  numberings_[number].operands.merge(origins);
  return result;
}

std::set<ColumnId> LineageTracer::AddLookupScans(std::set<ColumnId> scans) const {
  for (size_t known_count = 0; std::exchange(known_count, scans.size()) < scans.size();) {
    std::set<Source> columns = fixed_sources_;
    for (const ColumnId scan : scans)
      columns.insert(leaves_.at(scan).columns.begin(), leaves_.at(scan).columns.end());
    scans.merge(graph_.ListScansWithUniqueKey(columns, /*requires_many_values=*/false));
  }
  return scans;
}

bool LineageTracer::IsLabel(const TracedGroup& group, const RowNumbering& numbering) const {
  const auto is_numbered = [&](const Source& source) {
    return numbering.scans.contains(source.origin.scan_id);
  };
  return group.reads_united_constants ||
         std::ranges::any_of(std::views::keys(group.sources), [&](const Source& source) {
           return source.use != kRowSelector && !source.origin.is_row_number &&
                  std::ranges::none_of(graph_.AddEqualSources({source}, /*requires_many_values=*/false),
                                       is_numbered);
         });
}

double LineageTracer::CountOperandValues(const RowNumbering& numbering, const IdentifiedScans& scans) {
  const std::set<ColumnId> lookups = AddLookupScans(numbering.scans);
  const std::set<Source> keys = graph_.AddEqualSources(numbering.keys, /*requires_many_values=*/false);
  std::map<ColumnId, double> row_counts;  // of the scans that can pair each numbered row with several values
  for (const Origin& operand : numbering.operands) {
    if (lookups.contains(operand.scan_id)) continue;
    // A number of the same partitions pairs each row with one row.
    if (operand.is_row_number && !numberings_[operand].scans.empty() &&
        graph_.AddEqualSources(numberings_[operand].keys, /*requires_many_values=*/false) == keys)
      continue;
    row_counts[operand.scan_id] = operand.IsScanColumn() ? leaves_.at(operand.scan_id).row_count
                                                         : std::numeric_limits<double>::infinity();
  }
  double row_count = 1;
  for (const double count : std::views::values(row_counts)) row_count *= count;
  const auto is_own_operand = [&](const Source& source) {
    return source.IsDirect() && numbering.scans.contains(source.origin.scan_id) &&
           numbering.operands.contains(source.origin);
  };
  double label_count = 1;
  double own_value_count = 1;
  for (const TracedGroup& group : scans.groups) {
    if (IsLabel(group, numbering)) {
      label_count *= group.result_count;
    } else if (std::ranges::any_of(ListExactSources(group.sources), is_own_operand)) {
      own_value_count *= group.result_count;
    }
  }
  return std::min(row_count, label_count) * own_value_count;
}

std::set<Origin> LineageTracer::ListIndependentColumns(const RowNumbering& numbering) const {
  const std::set<ColumnId> lookups =
      graph_.ListScansWithUniqueKey(numbering.keys, /*requires_many_values=*/false);
  std::set<Origin> columns = numbering.partition;
  std::erase_if(columns, [&](const Origin& origin) {
    return lookups.contains(origin.scan_id) || fixed_sources_.contains({kRowValue, origin});
  });
  return columns;
}

PartitionExposure LineageTracer::ClassifyPartitions(const RowNumbering& numbering,
                                                    const IdentifiedScans& scans,
                                                    const Sources& call_sources) const {
  using enum PartitionExposure;
  if (numbering.keys.empty()) return kCategory;
  // Two scans that are joined by their table's unique key have equal columns.
  Sources group_sources = scans.group_sources;
  const std::set<ColumnId> lookups = AddLookupScans(numbering.scans);
  Sources equal_sources = scans.group_sources;
  for (const Source& source :
       graph_.AddEqualSources(ListExactSources(group_sources), /*requires_many_values=*/false))
    equal_sources.emplace(source, Resolution(kVarcharType));
  for (const auto& [source, resolution] : equal_sources) {
    for (const Origin& origin : numbering.partition) {
      if (origin.column == source.origin.column && numbering.scans.contains(origin.scan_id) &&
          lookups.contains(source.origin.scan_id))
        group_sources[{source.use, origin}].Merge(resolution);
    }
  }
  const std::set<Source> grouping = AddDeterminedSources(ListExactSources(group_sources));
  std::set<Origin> read_origins;
  for (const Source& source : grouping) read_origins.insert(source.origin);
  for (const Source& source : std::views::keys(group_sources)) {
    if (source.IsDirect()) read_origins.insert(source.origin);
  }
  const auto has_many_values = [&](const Source& source) {
    return source.origin.IsScanColumn() && graph_.HasManyValues(source.origin);
  };
  const bool is_small_key = std::ranges::none_of(numbering.keys, has_many_values);
  if (std::ranges::includes(grouping, numbering.keys) &&
      std::ranges::includes(read_origins, numbering.partition))
    return is_small_key ? kSmallKey : kKey;
  if (std::ranges::any_of(grouping, has_many_values) || HasEntityKey(grouping)) return kPossibleKey;
  const auto is_label = [&](const TracedGroup& group) { return IsLabel(group, numbering); };
  for (const Source& key : graph_.AddEqualSources(numbering.keys, /*requires_many_values=*/false)) {
    const auto group = scans.group_sources.find(key);
    const auto test = call_sources.find(key);
    if (fixed_sources_.contains(key) || (test != call_sources.end() && test->second.GetSelectivity()) ||
        (group != scans.group_sources.end() &&
         group->second.GetClasses().CountCombinations() > kMaxTilesBesideKey))
      return kPossibleKey;
    for (const Origin& linked : links_.ListTestedOrigins(key.origin)) {
      if (graph_.IsReleasable(linked) && (is_small_key || !linked.IsTableColumn()) &&
          std::ranges::any_of(scans.groups, is_label))
        return kPossibleKey;
    }
  }
  return numbering.can_merge_keys ? kCategory : kNone;
}

double LineageTracer::CountGroupsOfNumber(const Source& number, const IdentifiedScans& scans,
                                          bool counts_labels) {
  double count = 1;
  for (const TracedGroup& group : scans.groups) {
    if (group.sources.contains(number) || (counts_labels && IsLabel(group, numberings_[number.origin])))
      count *= group.result_count;
  }
  return count;
}

bool LineageTracer::HasNarrowPositions(const Source& number, const Sources& uses,
                                       const IdentifiedScans& scans, PartitionExposure exposure) {
  if (exposure == PartitionExposure::kNone) return false;
  const PositionLimits limits = GetPositionLimits(exposure);
  const RowNumbering& numbering = numberings_[number.origin];
  PositionSelection positions = uses.at(number).GetPositions();
  // Two scans of a table differ by the rows between their ranges.
  for (const auto& [other, resolution] : uses) {
    if (other.IsDirect() && other.origin.is_row_number &&
        numberings_[other.origin].tables == numbering.tables &&
        numberings_[other.origin].sort_columns == numbering.sort_columns)
      positions.MergeBoundaries(resolution.GetPositions());
  }
  double threshold_count = positions.CountThresholds();
  for (const TracedGroup& group : scans.groups) {
    const auto entry = group.sources.find(number);
    if (entry == group.sources.end() || !entry->second.GetPositions().IsVariable()) continue;
    const double class_count = entry->second.GetClasses().CountCombinations();
    const bool has_buckets = !entry->second.IsExact() && class_count > 1;
    // The estimate of the groups judges the buckets of a large partition.
    if (has_buckets && exposure == PartitionExposure::kCategory) continue;
    threshold_count = std::max(threshold_count, group.result_count - 1);
  }
  return positions.HasNarrowRange(limits.min_row_count, limits.exempt_row_count) ||
         threshold_count > limits.max_threshold_count / CountOperandValues(numbering, scans);
}

bool LineageTracer::GroupsByPositions(const IdentifiedScans& scans) {
  Sources uses = selectors_;
  for (const TracedGroup& group : scans.groups) MergeSources(uses, group.sources);
  const bool has_key = HasEntityKey(ListExactSources(scans.group_sources));
  size_t number_count = 0;
  double combination_count = 1;
  double count_per_key = 1;
  for (const auto& [number, resolution] : uses) {
    if (!number.IsDirect() || !number.origin.is_row_number || numberings_[number.origin].scans.empty())
      continue;
    const RowNumbering& numbering = numberings_[number.origin];
    const bool is_joined =
        std::ranges::any_of(links_.ListTestedOrigins(number.origin), [&](const Origin& origin) {
          return origin.IsScanColumn() && !numbering.scans.contains(origin.scan_id);
        });
    const double group_count = CountGroupsOfNumber(number, scans, is_joined);
    if (group_count <= 1) continue;
    const PartitionExposure exposure =
        std::min(ClassifyPartitions(numbering, scans, {}), PartitionExposure::kPossibleKey);
    if (HasNarrowPositions(number, uses, scans, exposure)) return true;
    // Tiles within a key or within other tiles are the digits of a row number.
    const double tile_count = std::min(group_count, resolution.GetPositions().CountThresholds() + 1);
    if (exposure == PartitionExposure::kPossibleKey) count_per_key *= tile_count;
    if (exposure != PartitionExposure::kCategory) continue;
    combination_count *= tile_count;
    if ((has_key && (tile_count > kMaxTilesBesideKey || resolution.GetClasses().HasRemainder())) ||
        (++number_count > 1 && combination_count > kFewValuesBound))
      return true;
  }
  return count_per_key > kMaxCombinationsPerKey;
}

bool LineageTracer::CanSelectFewPositions(const AggregateCall& call, const IdentifiedScans& scans,
                                          const Origin& value) {
  const Sources call_sources = TraceValues(GetExpressions(Aggregate{.calls = {call}}));
  Sources uses = selectors_;
  MergeSources(uses, call_sources);
  for (const TracedGroup& group : scans.groups) MergeSources(uses, group.sources);
  std::set<double> offsets;
  for (const auto& [number, resolution] : uses) {
    if (!number.IsDirect() || !number.origin.is_row_number || numberings_[number.origin].scans.empty())
      continue;
    const RowNumbering& numbering = numberings_[number.origin];
    PartitionExposure exposure = ClassifyPartitions(numbering, scans, call_sources);
    // Each numbered row can match many rows of another table.
    if (!numbering.tables.contains(value.column.table))
      exposure = std::min(exposure, PartitionExposure::kPossibleKey);
    if (HasNarrowPositions(number, uses, scans, exposure) ||
        (numbering.has_variable_offset && exposure >= PartitionExposure::kPossibleKey))
      return true;
    // Such a column has the same value as `first` per key.
    if (exposure == PartitionExposure::kKey && numbering.picked_values.contains(value) &&
        !call.arguments.empty() && IsColumn(call.arguments[0]) && call_sources.contains(number))
      return true;
    // A polynomial can vanish in all rows of a key but one.
    if (exposure >= PartitionExposure::kSmallKey && call_sources.contains(number) &&
        call_sources.at(number).GetPositions().IsNonlinear())
      return true;
    if (exposure >= PartitionExposure::kSmallKey)
      offsets.insert(numbering.offsets.begin(), numbering.offsets.end());
  }
  return CountAdjacentOffsets(offsets) > kMaxAdjacentOffsetCount;
}

}  // namespace tercet::lineage
