// Whether the groups of an aggregate or a window can be single rows.
#include <algorithm>

#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

GroupingShape LineageTracer::DescribeGrouping(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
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
  // A date that repeats across all keys need not do so within one.
  const auto is_repeated_date = [&](const Source& source) {
    return source.origin.IsTableColumn() && options_.is_repeated_date(source.origin.column);
  };
  if (HasManyValuedKey(grouping) &&
      std::ranges::any_of(graph_.AddEqualSources(grouping, /*requires_many_values=*/false), is_repeated_date))
    shape.class_count = kAssumedDayCount;
  std::set<Origin> row_numbers;
  for (const ExpressionPtr& group : groups) {
    ResultCounts classes;
    bool reads_row_number = false;
    for (const auto& [source, resolution] : ExpandSummaries(input, group)) {
      if (!source.IsDirect() || resolution.IsExact() || !graph_.HasManyValues(source.origin)) continue;
      if (source.origin.is_row_number && resolution.GetClasses().CountCombinations() == 1) continue;
      classes.Merge(resolution.GetClasses());
      reads_row_number |= source.origin.is_row_number;
      if (source.origin.is_row_number) row_numbers.insert(source.origin);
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
  // Tiles within tiles are the digits of a row number.
  shape.is_arbitrary_split |= row_numbers.size() > 1 && shape.row_number_class_count > kFewValuesBound;
  AddLabelClasses(input, groups, HasManyValuedKey(grouping), shape);
  AddNeighborValues(input, groups, shape);
  return shape;
}

Sources LineageTracer::ExpandSummaries(const PlanPtr& input, const ExpressionPtr& group) {
  Sources sources = TraceGroup(input, group);
  for (const auto& [source, resolution] : Sources(sources)) {
    if (options_.expands_summaries && source.origin.is_summary && resolution.IsExact() &&
        options_.count_results(input, group) > kFewValuesBound)
      MergeSources(sources, summarized_groups_[source.origin]);
  }
  return sources;
}

Sources LineageTracer::ListLabels(const PlanPtr& input, const ExpressionPtr& group) {
  Sources labels;
  for (const auto& [source, resolution] : ExpandSummaries(input, group)) {
    if (source.IsDirect() && graph_.IsReleasable(source.origin)) labels[source] = resolution;
    if (source.origin.is_summary) MergeSources(labels, summary_labels_[source.origin]);
  }
  return labels;
}

void LineageTracer::TraceDigitLabels(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                     std::set<Source>& grouping) {
  struct TableLabels {
    std::set<size_t> columns;
    double result_count = 1;
  };
  std::map<std::pair<ColumnId, std::string>, TableLabels> labels_by_scan;
  for (const ExpressionPtr& group : groups) {
    for (const auto& [label, resolution] : ListLabels(input, group)) {
      const Origin& origin = label.origin;
      if (HasManyLabels(input, group, origin, resolution)) continue;
      TableLabels& labels = labels_by_scan[{origin.scan_id, origin.column.table}];
      labels.columns.insert(origin.column.column);
      labels.result_count *=
          static_cast<double>(std::min(options_.count_results(input, group), kFewValuesBound));
    }
  }
  for (const auto& [scan, labels] : labels_by_scan) {
    if (std::min(labels.result_count, leaves_.at(scan.first).row_count) <= kFewValuesBound) continue;
    for (const Source& source : links_.ListSeparatedSources(scan.first)) {
      if (graph_.IsProtected(source) && !graph_.IsTime(source.origin) &&
          !graph_.IsRowIdentifier(source.origin) &&
          (scan.second.empty() || options_.count_combinations(scan.second, labels.columns) > kFewValuesBound))
        grouping.insert(source);
    }
  }
}

std::map<Source, GroupSize> LineageTracer::TraceLabels(const PlanPtr& input,
                                                       const std::vector<ExpressionPtr>& groups,
                                                       std::set<Source>& grouping) {
  std::map<Source, GroupSize> labeled;
  std::map<Source, double> label_counts;                      // of the labels with few values
  std::map<Source, std::map<ColumnId, double>> series_sizes;  // by scan of few constant rows
  const bool has_key = std::ranges::any_of(grouping, [&](const Source& source) {
    return !graph_.IsReleasable(source.origin) && graph_.IsIdentifier(source.origin);
  });
  constexpr double kSmallKeyValueCount = 64;
  double key_value_count = HasEntityKey(grouping) ? kSmallKeyValueCount : 1;
  if (has_key) key_value_count = kFewValuesBound;
  const std::set<Source> determined = AddDeterminedSources(grouping);
  JoinLinks filtered_links = links_;
  if (HasFewNonlinearOperands(input)) filtered_links.RemoveNonlinearCallsOfAmounts();
  for (const ExpressionPtr& group : groups) {
    std::map<Source, double> split;  // with the combinations of its labels
    for (const auto& [label, resolution] : ListLabels(input, group)) {
      const ColumnId scan_id = label.origin.scan_id;
      const JoinLinks& links = graph_.HasManyValues(label.origin) ? filtered_links : links_;
      std::set<Source> other_grouping = grouping;
      std::erase_if(other_grouping, [&](const Source& source) { return source.origin.scan_id == scan_id; });
      std::set<Source> separated = links.ListSeparatedSources(
          scan_id, /*counts_matches=*/true,
          HasEntityKey(other_grouping) && (!IsTemporal(group->type) || !graph_.HasManyValues(label.origin) ||
                                           !HasFewSpacedTimes(input, group, label.origin)));
      // Unless a key has one row of the label's scan, it can have a threshold for each of its values.
      for (const Source& bounded : links.ListBoundedSources(label.origin)) {
        if (!AddLookupScans({bounded.origin.scan_id}).contains(scan_id)) separated.insert(bounded);
      }
      // A count per declared key tells no more than that key.
      if (label.use == kAggregate)
        std::erase_if(separated, [&](const Source& source) { return !graph_.IsProtected(source); });
      // However few its values are, a label that equals a row number is one.
      for (const Source& equal : graph_.AddEqualSources({label}, /*requires_many_values=*/false)) {
        if (equal.origin.is_row_number && resolution.IsExact()) grouping.insert(equal);
      }
      const bool is_filtered_series = graph_.HasManyValues(label.origin) && IsColumn(group) &&
                                      IsNumberType(group->type) && resolution.IsWholeColumn() &&
                                      options_.count_results(input, group) <= kFewValuesBound;
      if (label.origin.has_few_rows || is_filtered_series) {
        for (const Source& source : separated)
          series_sizes[source][label.origin.scan_id] =
              static_cast<double>(std::min(options_.count_results(input, group), kFewValuesBound));
      }
      if (graph_.HasManyChosenDates(label.origin) && resolution.IsExact() &&
          options_.count_results(input, group) > kFewValuesBound)
        TraceChosenDate(label, separated, grouping);
      if (!HasManyLabels(input, group, label.origin, resolution)) {
        for (const Source& source : separated) split.emplace(source, 1).first->second *= kFewValuesBound;
        continue;
      }
      const bool is_key = graph_.IsIdentifier(label.origin);
      for (const Source& source : separated) {
        if (source.origin.is_row_number) grouping.insert(source);
        GroupSize& size = labeled.emplace(source, GroupSize::kSmall).first->second;
        // A key can have many rows, each of which equals one value.
        if (is_key &&
            (!graph_.IsProtected(source) || (EqualsReleasableColumn(source) && !determined.contains(source))))
          continue;
        size = GroupSize::kSingleRow;
        if (graph_.IsProtected(source) && resolution.IsExact() &&
            !options_.is_coarse_label(label.origin.column))
          grouping.insert(source);
      }
    }
    // Such labels of a hidden unique key can be its digits.
    for (const auto& [source, combination_count] : split) {
      if (!graph_.IsProtected(source) || !graph_.IsRowIdentifier(source.origin)) continue;
      double& count = label_counts.emplace(source, key_value_count).first->second;
      count *= std::min(static_cast<double>(options_.count_results(input, group)), combination_count);
      if (count > kFewValuesBound) labeled[source] = GroupSize::kSingleRow;
    }
  }
  // Several short series can be the digits of a long one.
  for (const auto& [source, sizes] : series_sizes) {
    double count = 1;
    for (const auto& [scan_id, size] : sizes) count *= size;
    if (count > kFewValuesBound && (graph_.IsProtected(source) || source.origin.is_row_number))
      grouping.insert(source);
  }
  return labeled;
}

bool LineageTracer::EqualsReleasableColumn(const Source& source) const {
  return std::ranges::any_of(graph_.AddEqualSources({source}, /*requires_many_values=*/false),
                             [&](const Source& equal) { return graph_.IsReleasable(equal.origin); });
}

std::set<Source> LineageTracer::AddDeterminedSources(std::set<Source> grouping) const {
  for (size_t known_count = 0; std::exchange(known_count, grouping.size()) < grouping.size();) {
    std::set<ColumnId> scans = graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/true);
    for (const Source& label : grouping) {
      // As for a declared key, over 3 values per 4 rows identify most rows.
      const Origin& origin = label.origin;
      if (options_.traces_positions && origin.IsTableColumn() && !graph_.IsPrivate(origin) &&
          graph_.HasManyValues(origin) &&
          4 * CountColumnValues(origin) > 3 * leaves_.at(origin.scan_id).row_count)
        scans.insert(origin.scan_id);
    }
    for (const ColumnId scan_id : scans) {
      const std::set<Source>& columns = leaves_.at(scan_id).columns;
      if (graph_.IsReleasable(columns.begin()->origin)) grouping.insert(columns.begin(), columns.end());
    }
    grouping = graph_.AddEqualSources(grouping, /*requires_many_values=*/false);
  }
  return grouping;
}

void LineageTracer::TraceChosenDate(const Source& label, const std::set<Source>& separated,
                                    std::set<Source>& grouping) const {
  // The groups of a hidden date share no rows, so their thresholds cannot be subtracted.
  if (std::ranges::any_of(
          graph_.AddEqualSources({label}, /*requires_many_values=*/false),
          [&](const Source& equal) { return graph_.IsHidden(equal.origin) && graph_.IsTime(equal.origin); }))
    return;
  for (const Source& source : separated) {
    if (graph_.IsProtected(source) && !graph_.IsTime(source.origin) &&
        (!EqualsReleasableColumn(source) || links_.ListTestedOrigins(label.origin).contains(source.origin)))
      grouping.insert(source);
  }
}

bool LineageTracer::HasManyLabels(const PlanPtr& input, const ExpressionPtr& group, const Origin& label,
                                  const Resolution& resolution) const {
  return graph_.HasManyValues(label) && options_.count_results(input, group) > kFewValuesBound &&
         (resolution.IsExact() || resolution.GetClasses().CountCombinations() > kFewValuesBound ||
          (IsNumberType(group->type) && !graph_.IsTime(label)));
}

bool LineageTracer::NumbersAllRows(const Origin& number, std::set<Source> grouping) {
  const std::set<Source> copies =
      graph_.AddEqualSources({{kRowValue, number}}, /*requires_many_values=*/false);
  const auto can_label_partition = [&](const Source& source) {
    return !copies.contains(source) && source.origin.IsScanColumn() && graph_.HasManyValues(source.origin);
  };
  if (std::ranges::any_of(grouping, can_label_partition)) return true;
  grouping.insert(fixed_sources_.begin(), fixed_sources_.end());
  return std::ranges::includes(graph_.AddEqualSources(grouping, /*requires_many_values=*/false),
                               numbered_partitions_[number]);
}

IdentifiedScans LineageTracer::IdentifyScans(const PlanPtr& input, std::vector<ExpressionPtr> groups) {
  groups = ReplaceDaysByPeriods(input, std::move(groups));
  Sources group_sources;
  for (const ExpressionPtr& group : groups) {
    MergeSources(group_sources, ExpandSummaries(input, group));
    // A group of a union joins its inputs.
    if (IsColumn(group)) links_.RecordTest(TraceValue(group), /*is_inequality=*/false);
  }
  std::set<Source> grouping = ListExactSources(group_sources);
  std::map<Source, GroupSize> labeled_sources = TraceLabels(input, groups, grouping);
  TraceDigitLabels(input, groups, grouping);
  TraceShiftedBuckets(input, groups, grouping);
  for (const Source& date : ListSeparatedDates(input, groups, grouping)) {
    grouping.insert(date);
    separated_dates_.insert(date.origin.column);
  }
  IdentifiedScans scans{.grouped = graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/false),
                        .causes = graph_.ListProtectedSources(grouping),
                        .group_size = EstimateGroupSize(DescribeGrouping(input, groups, grouping)),
                        .group_sources = std::move(group_sources),
                        .labeled_sources = std::move(labeled_sources),
                        .input = input};
  for (const ExpressionPtr& group : groups) scans.groups.push_back(DescribeGroup(input, group));
  scans.includes_all = GroupsByPositions(scans);
  for (const Source& source : scans.causes) scans.grouped.insert(source.origin.scan_id);
  for (const auto& [source, resolution] : scans.group_sources) {
    if (!source.IsDirect() || !source.origin.is_row_number) continue;
    // A partition can have fewer rows than a remainder has results.
    scans.includes_all |= resolution.GetClasses().HasRemainder() &&
                          !numbered_partitions_[source.origin].empty() &&
                          NumbersAllRows(source.origin, grouping);
  }
  for (const Source& source : grouping) {
    scans.includes_all |= source.origin.is_row_number && NumbersAllRows(source.origin, grouping);
    if (source.use == kRowValue && scans.grouped.contains(source.origin.scan_id)) scans.causes.insert(source);
  }
  return scans;
}

std::set<ColumnId> LineageTracer::ListSingleRowScans(const AggregateCall& call, std::set<Source> grouping) {
  grouping.insert(fixed_sources_.begin(), fixed_sources_.end());
  for (const ExpressionPtr& condition : ListCallConditions(call))
    grouping.merge(ListFixedSources(condition, grouping));
  return graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/true);
}

bool LineageTracer::CanSelectFewRows(const AggregateCall& call, const Sources& group_sources,
                                     const Origin& value) {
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
    if (!source.IsDirect() || (!graph_.IsIdentifier(source.origin) && !source.origin.is_row_number)) continue;
    Resolution resolution;
    for (const Source& equal : graph_.AddEqualSources({source}, /*requires_many_values=*/true)) {
      if (selectors.contains(equal)) resolution.Merge(selectors.at(equal));
    }
    // Two scans of a table differ by the rows between their ranges.
    for (const auto& [other, other_resolution] : selectors) {
      if (other.IsDirect() && source.origin.IsTableColumn() && other.origin.column == source.origin.column &&
          other_resolution.GetSelectivity() == Selectivity::kWideRange &&
          resolution.GetSelectivity() == Selectivity::kWideRange)
        resolution.Merge(other_resolution);
    }
    // A threshold on a running total is no limit on the rows.
    if (running_totals_.contains(source.origin) ? resolution.GetSelectivity() != Selectivity::kFewValues
                                                : !resolution.CanSelectFewValues())
      continue;
    if (resolution.IsEquatedWithConstant() && numbered_scans_[source.origin].contains(value.scan_id))
      return true;
    confined.insert(source);
    const std::set<Source>& partition = numbered_partitions_[source.origin];
    if (!partition.empty() && std::ranges::includes(grouping, partition)) return true;
  }
  return graph_.ListScansWithUniqueKey(confined, /*requires_many_values=*/true).contains(value.scan_id);
}

GroupSize LineageTracer::EstimateJoinedGroupSize(const IdentifiedScans& scans, const Origin& value) const {
  GroupSize size = GroupSize::kLarge;
  std::set<Source> labeled;
  for (const GroupSize label_size : {GroupSize::kSingleRow, GroupSize::kSmall}) {
    for (const auto& [source, source_size] : scans.labeled_sources) {
      if (source_size == label_size) labeled.insert(source);
    }
    if (graph_.ListScansWithUniqueKey(labeled, /*requires_many_values=*/true).contains(value.scan_id))
      size = std::min(size, label_size);
  }
  for (const Source& group : ListExactSources(scans.group_sources)) {
    if (!graph_.HasManyValues(group.origin)) continue;
    // Under an inequality, the groups of adjacent thresholds differ by a row.
    for (const auto& [origin, threshold] : compared_sources_) {
      if (threshold.origin != group.origin || origin.scan_id != value.scan_id) continue;
      if (graph_.IsRowIdentifier(origin)) return GroupSize::kSingleRow;
      if (origin == value) size = std::min(size, GroupSize::kSmall);
    }
  }
  return size;
}

bool LineageTracer::HasEntityKey(const std::set<Source>& grouping) const {
  return std::ranges::any_of(graph_.AddEqualSources(grouping, /*requires_many_values=*/false),
                             [&](const Source& source) { return graph_.CanNameEntity(source.origin); });
}

bool LineageTracer::HasManyValuedKey(const std::set<Source>& grouping) const {
  return std::ranges::any_of(grouping, [&](const Source& source) {
    return graph_.CanNameEntity(source.origin) && graph_.HasManyValues(source.origin);
  });
}

TracedGroup LineageTracer::DescribeGroup(const PlanPtr& input, const ExpressionPtr& group) {
  TracedGroup result{ExpandSummaries(input, group),
                     static_cast<double>(std::max<uint64_t>(options_.count_results(input, group), 1)),
                     Intersects(GetColumns(group), united_constants_), group};
  double combination_count = result.reads_united_constants ? result.result_count : 1;
  for (const auto& [source, resolution] : Sources(result.sources)) {
    if (source.use != kRowSelector)
      combination_count *= graph_.HasManyValues(source.origin) ? result.result_count : kFewValuesBound;
    if (!source.origin.is_summary) continue;
    // A result per position, over all keys, is a label of that position.
    const Sources& summarized = summarized_groups_[source.origin];
    if (HasEntityKey(ListExactSources(summarized))) continue;
    for (const auto& [number, positions] : summarized) {
      if (number.origin.is_row_number && !numberings_[number.origin].keys.empty())
        result.sources[number].Merge(positions);
    }
  }
  result.result_count = std::min(result.result_count, combination_count);
  return result;
}

bool LineageTracer::HasHiddenCause(const IdentifiedScans& scans) const {
  return std::ranges::any_of(scans.causes,
                             [&](const Source& cause) { return !graph_.IsReleasable(cause.origin); });
}

Sources LineageTracer::TraceGroup(const PlanPtr& input, const ExpressionPtr& group) {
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

}  // namespace tercet::lineage
