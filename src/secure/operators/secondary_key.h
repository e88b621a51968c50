// Joins and aggregates by a key that the rows are not laid out by, but that each row's owner knows.
//
// Each owner's distinct values of the key are a part of an ordinary key index, hybrid or oblivious. The owner
// groups its rows and that key list together (owner_reducer.h), which gives linear maps between the two.
// Rows stay where they are, so a chain of joins can use one such key after another. Nothing is opened, and
// the organization that builds a hybrid index sees only the key lists, not how many rows have a key (I3).
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "secure/operators/owner_reducer.h"

namespace tercet {

class OwnerGroupings;

// Two sources of one owner's grouping.
struct KeyRoute {
  std::vector<size_t> block_indexes;  // the parts of `rows`
  size_t list_index = 0;              // in SecondaryKey::key_lists; the only part of `list`
  SharedOwnerGrouping rows;
  SharedOwnerGrouping list;
};

struct SecondaryKey {
  size_t input = 0;               // of the operator
  std::vector<ColumnId> columns;  // of that input
  // Has an index, the key columns `columns`, and in each owner's block all keys of that owner's valid rows.
  SecretTable key_lists;
  OwnerGroupings* owner_groupings = nullptr;  // shares the routes; must outlive the key
  PlanPtr distinct_keys;                      // the local plan of the valid rows of `key_lists`
};

// Copies each group's row of `group_value` to the group's rows in the part `part` of `grouping`.
ValueId SpreadValidGroups(const SecureContext& context, const SharedOwnerGrouping& grouping,
                          ValueId group_value, size_t part);

// Copies each row of `list_rows`, which lies in the route's key list, to the rows of `part` with its key.
Block CopyFromList(const SecureContext& context, const KeyRoute& route, const Block& list_rows, size_t part);

// For each of `blocks`, which are those of the key's input: an integer of few bits that is equal exactly in
// the valid rows whose keys are not distinct.
std::vector<SecretValue> NumberSecondaryKey(SecureContext& context, const SecondaryKey& key,
                                            const std::vector<Block>& blocks);

// Groups `blocks` by `columns`, which hold the key. The groups lie in a space of the key's index.
std::unique_ptr<Reducer> MakeSecondaryKeyReducer(const SecureContext& context, const SecondaryKey& key,
                                                 const std::vector<Block>& blocks,
                                                 const std::vector<ColumnId>& columns);

}  // namespace tercet
