// How owners lay out the rows of a local subplan: over which list of keys, and pivoted by which columns.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/properties.h"

namespace tercet {

// The most values of one column, and of all columns together, that a relation is pivoted by.
inline constexpr size_t kMaxPivotValues = 32;
inline constexpr size_t kMaxPivotBlocks = 128;

struct KeyedRelation {
  PlanPtr plan;  // of Placement::kLocal; unique per owner on `key` and `pivots` together
  std::vector<ColumnId> key;
  std::vector<ColumnId> pivots;  // columns with few possible values; each combination is one block
  size_t pivot_block_count = 1;
  // Canonical: distinct values of the key, among them all that `plan` has.
  PlanPtr key_list;
  // If not empty, `key_list` is the unfiltered keys of these tables, and so independent of the query.
  std::vector<KeyOrigin> origins;
  PlanPtr own_key_list;  // canonical: exactly the keys that `plan` has
  // If not empty, these lists of one origin each replace `key_list`. A row lies in the first that has its
  // key.
  std::vector<PlanPtr> origin_key_lists;

  // The lists that are parts of the index.
  std::vector<PlanPtr> GetKeyLists() const {
    return origin_key_lists.empty() ? std::vector{key_list} : origin_key_lists;
  }
};

bool HasFewValues(const ValueBounds& bounds);

// Canonical: each owner's distinct values of the columns of all `origins`.
PlanPtr ListUnfilteredKeys(const Federation& federation, const std::vector<KeyOrigin>& origins);

// Each owner's distinct values of the columns `key` of the local `plan`, in that order.
PlanPtr SelectDistinctKeys(const PlanPtr& plan, const std::vector<ColumnId>& key);

// The most rows of one owner that agree on `key` in the local `plan`.
uint64_t BoundOwnerRowsPerKey(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key);

// Lays out `plan` by `key`; std::nullopt if an owner's rows per key cannot be pivoted into few blocks.
std::optional<KeyedRelation> LayOutByKey(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                         const std::vector<ColumnId>& key);

// Sets relation.origin_key_lists.
void UseOriginKeyLists(const Federation& federation, KeyedRelation& relation);

// `relation` without the rows whose key is in the same owner's `key_list`. Only owners may evaluate its plan:
// PlanAnalyzer would match the keys of all owners.
KeyedRelation RemoveListedKeys(KeyedRelation relation, const PlanPtr& key_list);

// The local `plan` with a last column that numbers each owner's rows with equal `key` from 1. Every
// evaluation gives a row the same number.
PlanPtr NumberRowsPerKey(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key);

// Lays out any local `plan` as one block per owner. The result's plan may have extra columns. Its key
// begins with `leading_columns`.
KeyedRelation LayOutRows(PlanAnalyzer& analyzer, const PlanPtr& plan,
                         const std::vector<ColumnId>& leading_columns = {});

// The keys of all owners together, counting a key once per owner.
uint64_t CountListedKeys(PlanAnalyzer& analyzer, const PlanPtr& key_list);

// An organization that may see the key lists of all `relations` (I3), preferably a computing party.
std::optional<std::string> FindIndexBuilder(PlanAnalyzer& analyzer,
                                            const std::vector<KeyedRelation>& relations);

}  // namespace tercet
