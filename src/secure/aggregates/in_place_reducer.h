// Reduces rows by an oblivious sort of each partition, and leaves each group's result in one of its own rows.
//
// It costs two more uses of a permutation per sum than MakeSortReducer, but moves no grouping column, and the
// rows keep their key index and the columns that their owners know. It opens what AddSort and AddPlacement
// open.
#pragma once

#include <memory>
#include <vector>

#include "secure/operators/reducers.h"

namespace tercet {

// No group of `block` by `columns` spans two partitions, or has more than `max_group_size` valid rows.
// The groups have no columns: each is in a row that has its values in `block`.
std::unique_ptr<Reducer> MakeInPlaceReducer(const SecureContext& context, const Block& block,
                                            const std::vector<ColumnId>& columns, size_t max_group_size);

}  // namespace tercet
