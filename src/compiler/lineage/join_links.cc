#include "compiler/lineage/join_links.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "plan/plan_rewriting.h"

namespace tercet::lineage {

void JoinLinks::RecordTest(const Sources& operands, bool is_inequality, ExpressionPtr test) {
  Link link{.is_inequality = is_inequality, .test = std::move(test)};
  for (const auto& [source, resolution] : operands) {
    if (source.use == SourceUse::kRowSelector || source.origin.is_summary) continue;
    link.operands[source] = resolution;
    link.scans.insert(source.origin.scan_id);
  }
  if (link.scans.size() > 1) links_.push_back(std::move(link));
}

void JoinLinks::RecordNonlinearCall(const Sources& operands, bool is_rounding) {
  NonlinearCall call{.is_rounding = is_rounding};
  for (const auto& [source, resolution] : operands) {
    if (source.use == SourceUse::kRowSelector) continue;
    if (graph_.IsReleasable(source.origin)) {
      call.thresholds.insert(source.origin);
      call.scans.insert(source.origin.scan_id);
    }
    if (graph_.IsProtected(source) && resolution.IsExact()) call.values.insert(source);
  }
  // Between two scans of one column, the call can rank the rows.
  for (const Source& value : call.values) {
    Sources copies = operands;
    std::erase_if(copies,
                  [&](const auto& entry) { return entry.first.origin.column != value.origin.column; });
    if (!is_rounding) RecordTest(copies, /*is_inequality=*/true);
  }
  if (!call.values.empty() && !call.scans.empty()) nonlinear_calls_.push_back(std::move(call));
}

std::set<ColumnId> JoinLinks::ListConnectedScans(ColumnId scan_id) const {
  std::set<ColumnId> scans = {scan_id};
  for (size_t known_count = 0; std::exchange(known_count, scans.size()) < scans.size();) {
    for (const Link& link : links_) {
      const auto is_releasable = [&](const Source& source) { return graph_.IsReleasable(source.origin); };
      if (!std::ranges::all_of(std::views::keys(link.operands), is_releasable)) continue;
      std::set<ColumnId> tested;
      for (const Source& source : std::views::keys(link.operands)) {
        if (graph_.HasManyValues(source.origin)) tested.insert(source.origin.scan_id);
      }
      if (Intersects(tested, scans)) scans.merge(tested);
    }
  }
  return scans;
}

std::set<Source> JoinLinks::ListSeparatedSources(ColumnId scan_id, bool counts_matches,
                                                 bool is_per_key) const {
  const std::set<ColumnId> scans = ListConnectedScans(scan_id);
  Sources equated;  // several tests can read the digits of one column
  std::map<Source, size_t> inequality_counts;
  for (const Link& link : links_) {
    if (!Intersects(link.scans, scans)) continue;
    for (const auto& [source, resolution] : link.operands) {
      if (!source.IsDirect() || graph_.IsReleasable(source.origin)) continue;
      if (!link.is_inequality || graph_.IsRowIdentifier(source.origin)) {
        equated[source].Merge(resolution);
      } else if (resolution.IsExact()) {
        ++inequality_counts[source];
      }
    }
  }
  const auto has_many_values = [&](const Source& source) { return graph_.HasManyValues(source.origin); };
  std::set<Source> separated = ListExactSources(equated);
  const double max_class_count = std::ranges::any_of(separated, has_many_values) ? 1 : kFewValuesBound;
  for (const auto& [source, resolution] : equated) {
    const ResultCounts& classes = resolution.GetClasses();
    if ((graph_.IsRowIdentifier(source.origin) || classes.HasRemainder()) &&
        classes.CountCombinations() > max_class_count)
      separated.insert(source);
  }
  // A lookup by a declared key has one label per value of that key, whatever else is tested.
  std::set<Source> keys = separated;
  const auto is_protected = [&](const Source& source) { return graph_.IsProtected(source); };
  std::erase_if(keys,
                [&](const Source& source) { return is_protected(source) || source.origin.is_row_number; });
  if (graph_.ListScansWithUniqueKey(keys, /*requires_many_values=*/true).contains(scan_id) &&
      std::ranges::none_of(graph_.AddEqualSources(keys, /*requires_many_values=*/true), is_protected))
    return keys;
  // Beside an equality of keys, an inequality only filters the matches.
  if (std::ranges::any_of(separated, has_many_values)) return separated;
  // The rows before each day are an ordinary report, and so is a rounded conversion by each day's rate.
  const auto is_time = [&](const Source& source) { return graph_.IsTime(source.origin); };
  const auto has_thresholds = [&](const Source& source) {
    return counts_matches && (is_per_key || !is_time(source));
  };
  const bool is_joined_by_time = std::ranges::any_of(std::views::keys(equated), is_time) ||
                                 std::ranges::any_of(std::views::keys(inequality_counts), is_time);
  for (const auto& [source, count] : inequality_counts) {
    if (count > 1 || has_thresholds(source)) separated.insert(source);
  }
  for (const NonlinearCall& call : nonlinear_calls_) {
    if (Intersects(call.scans, scans) && !(call.is_rounding && is_joined_by_time))
      std::ranges::copy_if(call.values, std::inserter(separated, separated.end()), has_thresholds);
  }
  return separated;
}

Sources JoinLinks::ListMatchedSources(ColumnId scan_id, bool is_per_key) const {
  const std::set<ColumnId> scans = ListConnectedScans(scan_id);
  Sources matched;
  std::set<Source> compared;
  std::set<Source> keys;
  for (const Link& link : links_) {
    if (!Intersects(link.scans, scans)) continue;
    for (const auto& [source, resolution] : link.operands) {
      if (!source.IsDirect() || !graph_.IsHidden(source.origin)) continue;
      if (!link.is_inequality || !compared.insert(source).second || resolution.GetClasses().HasRemainder() ||
          (is_per_key && !graph_.IsTime(source.origin)))
        matched[source].Merge(resolution);
      if (!link.is_inequality && !graph_.IsProtected(source) && !graph_.IsTime(source.origin))
        keys.insert(source);
    }
  }
  if (graph_.ListScansWithUniqueKey(keys, /*requires_many_values=*/false).contains(scan_id)) return {};
  return matched;
}

std::set<ColumnId> JoinLinks::ListNonlinearScans() const {
  std::set<ColumnId> scans;
  for (const NonlinearCall& call : nonlinear_calls_) {
    for (const ColumnId scan_id : call.scans) {
      if (!scans.contains(scan_id)) scans.merge(ListConnectedScans(scan_id));
    }
  }
  return scans;
}

void JoinLinks::RemoveNonlinearCallsOfAmounts() {
  std::erase_if(nonlinear_calls_, [&](const NonlinearCall& call) {
    return std::ranges::none_of(call.values,
                                [&](const Source& value) { return graph_.IsRowIdentifier(value.origin); });
  });
}

std::set<Source> JoinLinks::ListBoundedSources(const Origin& threshold) const {
  std::set<Source> bounded;
  const auto is_threshold = [&](const Source& source) { return source.origin == threshold; };
  for (const Link& link : links_) {
    if (link.is_inequality && std::ranges::any_of(std::views::keys(link.operands), is_threshold))
      bounded.merge(ListExactSources(link.operands));
  }
  for (const NonlinearCall& call : nonlinear_calls_) {
    if (!call.is_rounding && call.thresholds.contains(threshold))
      bounded.insert(call.values.begin(), call.values.end());
  }
  std::erase_if(bounded, [&](const Source& source) {
    return !graph_.IsProtected(source) || graph_.IsTime(source.origin);
  });
  return bounded;
}

std::set<Source> JoinLinks::ListSourcesWithThresholds() const {
  std::set<Source> compared;
  for (const Link& link : links_) {
    const std::set<Source> exact = ListExactSources(link.operands);
    const auto is_threshold = [&](const Source& source) {
      return graph_.IsReleasable(source.origin) && graph_.HasManyValues(source.origin);
    };
    if (!link.is_inequality || std::ranges::none_of(exact, is_threshold)) continue;
    std::ranges::copy_if(exact, std::inserter(compared, compared.end()), [&](const Source& source) {
      return graph_.IsProtected(source) && !graph_.IsTime(source.origin);
    });
  }
  return compared;
}

std::vector<const JoinLinks::Link*> JoinLinks::ListLinks(ColumnId scan_id) const {
  std::vector<const Link*> links;
  for (const Link& link : links_) {
    if (link.scans.contains(scan_id)) links.push_back(&link);
  }
  return links;
}

std::set<Origin> JoinLinks::ListTestedOrigins(const Origin& origin) const {
  std::set<Origin> tested;
  for (const Link& link : links_) {
    std::set<Origin> origins;
    for (const Source& source : std::views::keys(link.operands)) origins.insert(source.origin);
    if (origins.erase(origin) > 0) tested.merge(origins);
  }
  return tested;
}

std::optional<std::set<Source>> JoinLinks::FindRankPartition(const std::set<ColumnId>& scans) const {
  for (const Link& link : links_) {
    std::set<ColumnId> compared;
    for (const Source& source : ListExactSources(link.operands)) {
      if (graph_.HasManyValues(source.origin)) compared.insert(source.origin.scan_id);
    }
    if (!link.is_inequality || compared.size() < 2 || !Intersects(compared, scans)) continue;
    std::set<Source> partition = graph_.ListEquatedSources(compared);
    // The matches of a unique key are the details of one row.
    if (!Intersects(graph_.ListScansWithUniqueKey(partition, /*requires_many_values=*/true), compared))
      return partition;
  }
  return std::nullopt;
}

}  // namespace tercet::lineage
