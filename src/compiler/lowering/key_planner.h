// Chooses the key indexes of a query by cost.
//
// For each secret join and aggregate, from the leaves up, it traces the key columns down to the local
// subplans. If each of those can be laid out by that key, they become parts of one index. If one cannot,
// its distinct keys take its place (secure/operators/secondary_key.h). An operator whose inputs have no
// common index falls back to a sort, so a missed index costs bytes only (I8).
#pragma once

#include <map>
#include <vector>

#include "plan/decisions.h"
#include "secure/inputs/keyed_relation.h"

namespace tercet {

// A key by which the Join or Aggregate `node` reaches an index from rows that are laid out otherwise.
struct PlannedSecondaryKey {
  PlanPtr node;
  size_t input = 0;
  std::vector<ColumnId> columns;  // of that input
  PlanPtr keys;                   // each owner's distinct values of `columns`; a relation of the index
  // For the joins and aggregates below `node`, the input whose rows have `columns`.
  std::map<PlanPtr, size_t> probe_sides;
  PlanPtr source;                        // the local subplan that has those rows
  std::vector<ColumnId> source_columns;  // parallel to `columns`
  bool is_numbered = false;              // `node` is a Window that sorts by the numbers of these keys
};

struct PlannedIndex {
  std::vector<KeyedRelation> relations;
  size_t partition_count = 1;
  // Key lists of other queries that are sorted together with those of `relations`.
  std::vector<PlanPtr> other_key_lists;
  std::vector<PlannedSecondaryKey> secondary_keys;
  bool is_only_searched = false;  // no operator needs the grouping of its keys
  // If set, this index extends the oblivious index of that number, whose key is a prefix of its own.
  std::optional<size_t> prefix_index;
  bool is_series = false;  // see series_indexes.h
};

// Null if `node` has none.
const PlannedSecondaryKey* FindPlannedSecondaryKey(const std::vector<PlannedIndex>& indexes,
                                                   const PlanPtr& node);

// The input of `node` whose rows a secondary key above it needs where they are.
std::optional<size_t> FindNeededInput(const std::vector<PlannedIndex>& indexes, const PlanPtr& node);

// A local subplan occurs in at most one of the results.
std::vector<PlannedIndex> PlanKeyIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan, Decisions& decisions);

}  // namespace tercet
