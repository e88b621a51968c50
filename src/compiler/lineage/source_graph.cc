#include "compiler/lineage/source_graph.h"

#include <algorithm>

#include "compiler/lineage/column_cardinality.h"

namespace tercet::lineage {

void SourceGraph::RecordEquality(const std::set<Source>& left, const std::set<Source>& right) {
  for (const Source& source : left) equal_sources_[source.origin].insert(right.begin(), right.end());
  for (const Source& source : right) equal_sources_[source.origin].insert(left.begin(), left.end());
}

void SourceGraph::RecordPartialEquality(const Origin& origin, const Source& source) {
  partially_equal_sources_[origin].insert(source);
}

bool SourceGraph::IsPrivate(const Origin& origin) const {
  return origin.IsTableColumn() && !federation_.tables.at(origin.column.table).is_public;
}

bool SourceGraph::IsReleasable(const Origin& origin) const {
  return origin.IsScanColumn() && (!IsPrivate(origin) || options_.is_releasable(origin.column.table));
}

bool SourceGraph::CanNameEntity(const Origin& origin) const {
  return IsPrivate(origin) && !IsTime(origin) &&
         (HasManyValues(origin) || options_.is_small_key(origin.column));
}

bool SourceGraph::IsProtected(const Source& source) const {
  return source.use == SourceUse::kRowValue && source.origin.IsTableColumn() &&
         options_.is_protected(source.origin.column);
}

const SqlType& SourceGraph::GetType(const Origin& origin) const {
  return federation_.tables.at(origin.column.table).columns[origin.column.column].type;
}

bool SourceGraph::IsTime(const Origin& origin) const {
  return origin.IsTableColumn() && IsTemporal(GetType(origin));
}

bool SourceGraph::HasManyValues(const Origin& origin) const {
  return origin.IsTableColumn() ? options_.has_many_values(origin.column) : !origin.has_few_rows;
}

bool SourceGraph::HasManyChosenDates(const Origin& origin) const {
  return origin.IsTableColumn() && options_.has_many_chosen_dates(origin.column);
}

bool SourceGraph::IsIdentifier(const Origin& origin) const {
  return origin.IsTableColumn() && IsIdentifierColumn(federation_, origin.column) && HasManyValues(origin);
}

bool SourceGraph::IsRowIdentifier(const Origin& origin) const {
  return IsIdentifier(origin) &&
         !ListScansWithUniqueKey(std::set{origin}, /*requires_many_values=*/true).empty();
}

std::set<Source> SourceGraph::AddEqualSources(std::set<Source> sources, bool requires_many_values) const {
  std::vector<Source> pending(sources.begin(), sources.end());
  while (!pending.empty()) {
    const Origin origin = pending.back().origin;
    pending.pop_back();
    if (!equal_sources_.contains(origin) || (requires_many_values && !HasManyValues(origin))) continue;
    for (const Source& equal : equal_sources_.at(origin)) {
      if (sources.insert(equal).second) pending.push_back(equal);
    }
  }
  return sources;
}

std::set<Source> SourceGraph::ListProtectedSources(const std::set<Source>& exact_sources) const {
  std::set<Source> sources = AddEqualSources(exact_sources, /*requires_many_values=*/true);
  for (const Source& source : std::set(sources)) {
    if (!partially_equal_sources_.contains(source.origin) || !HasManyValues(source.origin)) continue;
    const std::set<Source>& matches = partially_equal_sources_.at(source.origin);
    sources.insert(matches.begin(), matches.end());
  }
  std::erase_if(sources, [&](const Source& source) { return !IsProtected(source); });
  return sources;
}

std::set<ColumnId> SourceGraph::ListScansWithUniqueKey(const std::set<Source>& sources,
                                                       bool requires_many_values) const {
  std::set<Origin> origins;
  for (const Source& source : AddEqualSources(sources, /*requires_many_values=*/false))
    origins.insert(source.origin);
  return ListScansWithUniqueKey(origins, requires_many_values);
}

std::set<ColumnId> SourceGraph::ListScansWithUniqueKey(const std::set<Origin>& origins,
                                                       bool requires_many_values) const {
  std::set<ColumnId> scans;
  for (const Origin& origin : origins) {
    if (!origin.IsTableColumn() || (requires_many_values && !HasManyValues(origin))) continue;
    const TableDefinition& table = federation_.tables.at(origin.column.table);
    const auto is_covered = [&](size_t column) {
      return origins.contains({origin.scan_id, {origin.column.table, column}}) ||
             IsOwnerColumn(table, column);
    };
    for (const std::vector<size_t>& key : table.unique_keys) {
      if (std::ranges::count(key, origin.column.column) > 0 && std::ranges::all_of(key, is_covered))
        scans.insert(origin.scan_id);
    }
  }
  return scans;
}

std::set<Source> SourceGraph::ListEquatedSources(const std::set<ColumnId>& scans) const {
  std::set<Source> equated;
  for (const auto& [origin, equals] : equal_sources_) {
    if (!scans.contains(origin.scan_id)) continue;
    for (const Source& equal : AddEqualSources(equals, /*requires_many_values=*/true)) {
      if (equal.origin.scan_id != origin.scan_id && scans.contains(equal.origin.scan_id) &&
          HasManyValues(equal.origin))
        equated.insert(equal);
    }
  }
  return equated;
}

bool SourceGraph::CoversNearlyUniqueKey(const std::set<Source>& sources) const {
  std::map<std::pair<ColumnId, std::string>, std::set<size_t>> columns_by_scan;
  for (const Source& source : AddEqualSources(sources, /*requires_many_values=*/false)) {
    const Origin& origin = source.origin;
    if (IsPrivate(origin))
      columns_by_scan[{origin.scan_id, origin.column.table}].insert(origin.column.column);
  }
  for (const auto& [scan, columns] : columns_by_scan) {
    const std::vector<std::vector<size_t>>& keys = federation_.tables.at(scan.second).keys;
    for (size_t index = 0; index < keys.size(); ++index) {
      if (std::ranges::includes(columns, std::set(keys[index].begin(), keys[index].end())) &&
          options_.is_nearly_unique(scan.second, index))
        return true;
    }
  }
  return false;
}

std::set<Source> SourceGraph::ListSourcesEqualToFewValues() const {
  std::set<Source> sources;
  for (const auto& [origin, matches] : partially_equal_sources_) {
    if (!IsPrivate(origin) && !HasManyValues(origin)) sources.insert(matches.begin(), matches.end());
  }
  return sources;
}

}  // namespace tercet::lineage
