// What lets a later batch on the same snapshots reuse an oblivious key index (journal/index_cache.md).
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/catalog.h"
#include "plan/batch_plan.h"

namespace tercet {

// The key count by which to choose the partition count of an oblivious index that has `key_count` keys of the
// types of `key_list`. Where it is similar, that is the count of all declared keys of those types, which is
// the same for every batch.
uint64_t ChooseStableKeyCount(const Catalog& catalog, const PlanPtr& key_list, uint64_t key_count);

// Identifies the grouping by key of the concatenated rows of `layouts`, in any plan.
CacheKey MakeIndexCacheKey(const Federation& federation, const BatchPlan& plan,
                           const std::vector<size_t>& layouts);

}  // namespace tercet
