// Lookups through a key index, which several join methods share.
//
// The build side is split into subsets with one row per key. Each subset is summed per key and copied to the
// probe rows of that key.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "secure/joins/join_method.h"

namespace tercet {

// If both inputs lie on one key index and the join equates its whole key: one equality per key column.
std::optional<std::vector<KeyPair>> FindIndexKey(const JoinRequest& request);
// The same for inputs that lie on any indexes with one root.
std::optional<std::vector<KeyPair>> FindKeyEqualities(const JoinRequest& request);

// `block` without the Boolean forms that cost more to move than to derive from the arithmetic ones.
Block DropWidePlanes(const ProgramBuilder& builder, Block block);

// Build blocks among which each key has at most one valid row.
using UniqueSubset = std::vector<Block>;

struct SubsetPlan {
  std::vector<UniqueSubset> FormSubsets(const SecureContext& context, std::vector<Block> build_blocks) const;

  // The columns whose values tell the subsets apart. Without them, each block is a subset.
  std::optional<std::vector<ColumnId>> columns;
  size_t subset_count = 0;  // an upper bound
};

// std::nullopt if few subsets cannot hold the build rows of one value of `key`. Emits no operation.
std::optional<SubsetPlan> PlanSubsets(const JoinRequest& request, const std::vector<KeyPair>& key,
                                      bool is_unique_per_block);

// `probe_blocks` and `subsets` lie in the spaces of `index`, whose key is `key`.
std::vector<ProbeBlock> LookUpSubsets(const JoinRequest& request, const std::vector<KeyPair>& key,
                                      const KeyIndex& index, const std::vector<Block>& probe_blocks,
                                      std::vector<UniqueSubset> subsets);
// The cost of moving one subset of the build side through an index of `index_row_count` rows.
Cost EstimateSubsetLookup(const JoinRequest& request, uint64_t index_row_count);

using SubsetSplitter = std::function<std::vector<UniqueSubset>(const std::vector<Block>&)>;

// Builds an index of request.equalities for this join alone, in which each block of either side is one part.
std::vector<ProbeBlock> LookUpBySort(const JoinRequest& request, const std::vector<Block>& build_blocks,
                                     const SubsetSplitter& split);
JoinEstimate EstimateLookupBySort(const JoinRequest& request, size_t subset_count);

}  // namespace tercet
