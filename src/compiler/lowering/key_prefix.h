// Composite keys whose leading columns an organization may see, and whose other columns have few values.
// Their index extends a hybrid index of the leading columns (secure/composite_grouping.h).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "secure/inputs/keyed_relation.h"

namespace tercet {

struct KeyPrefix {
  size_t column_count = 0;
  uint64_t max_keys_per_value = 1;  // at one owner
  std::string organization;         // may see the prefix
  // By the fingerprint of each list of whole keys: the unfiltered list of their prefixes.
  std::map<std::string, PlanPtr> key_lists;
};

// Nothing if `relations` have no such prefix, or if an organization may see their whole key.
std::optional<KeyPrefix> FindVisiblePrefix(PlanAnalyzer& analyzer,
                                           const std::vector<KeyedRelation>& relations);

// The combinations of the columns of `key_list` from `first_column` on; UINT64_MAX if too many for a suffix.
uint64_t CountSuffixValues(PlanAnalyzer& analyzer, const PlanPtr& key_list, size_t first_column);

// Canonical: `key_list` and a BIGINT column that is 1 in the last key of each value of its first
// `column_count` columns, in the order of a RowLayout.
PlanPtr RankKeysInReverse(const PlanPtr& key_list, size_t column_count);

}  // namespace tercet
