// What lets a later batch on the same snapshots reuse an oblivious key index (journal/index_cache.md).
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "catalog/catalog.h"
#include "secure/grouping.h"
#include "secure/inputs/input_registry.h"
#include "secure/secure_context.h"

namespace tercet {

// The key count by which to choose the partition count of an oblivious index that has `key_count` keys of the
// types of `key_list`. Where it is similar, that is the count of all declared keys of those types, which is
// the same for every batch.
uint64_t ChooseStableKeyCount(const Catalog& catalog, const PlanPtr& key_list, uint64_t key_count);

// Caches a grouping, and then those derived from it, together with the errors of the key lists that they were
// built from. The arguments must outlive the object.
class IndexCache {
 public:
  IndexCache(SecureContext& context, InputRegistry& registry) : context_(context), registry_(registry) {}

  // `grouping` groups the concatenated rows of `layouts` by key. The result may be that of an earlier batch.
  Grouping CacheGrouping(const Grouping& grouping, const std::vector<size_t>& layouts);
  // If one of `layouts` had an error in that batch and has none in this one, records a partition overflow.
  // The query then runs again under a new hash seed, for which no index is cached.
  void RecordStaleErrors(const std::vector<size_t>& layouts);

 private:
  // One row per partition: whether the key list of `layout` has an error in this batch.
  Condition TestKeyListError(size_t layout);

  SecureContext& context_;
  InputRegistry& registry_;
  bool is_disabled_ = false;
  std::map<size_t, Condition> cached_errors_;  // by layout
};

}  // namespace tercet
