// Lookups through a key index, which several join methods share.
//
// The build side is split into slots with one row per key. Each slot is summed per key and copied to the
// probe rows of that key.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "secure/joins/join_method.h"

namespace tercet {

// False if `conjuncts` that read only constants of the two blocks reject all their pairs.
bool CanMatch(SecureContext& context, const Block& probe, const Block& build,
              std::vector<ExpressionPtr> conjuncts);

// Build blocks among which each key has at most one valid row.
using Slot = std::vector<Block>;

struct SlotPlan {
  std::vector<Slot> FormSlots(const SecureContext& context, std::vector<Block> build_blocks) const;

  // The columns whose values tell the slots apart. Without them, each block is a slot.
  std::optional<std::vector<ColumnId>> columns;
  size_t slot_count = 0;  // an upper bound
};

// std::nullopt if few slots cannot hold the build rows of one value of `key`. Emits no operation.
std::optional<SlotPlan> PlanSlots(const JoinRequest& request, const std::vector<KeyPair>& key,
                                  bool is_unique_per_block);

// `probe_blocks` and `slots` lie in the spaces of `index`, whose key is `key`.
std::vector<ProbeBlock> LookUpSlots(const JoinRequest& request, const std::vector<KeyPair>& key,
                                    const KeyIndex& index, const std::vector<Block>& probe_blocks,
                                    std::vector<Slot> slots);
// The cost of moving one slot of the build side through an index of `index_row_count` rows.
Cost EstimateSlotLookup(const JoinRequest& request, uint64_t index_row_count);

using SlotSplitter = std::function<std::vector<Slot>(const std::vector<Block>&)>;

// Builds an index of request.equalities for this join alone, in which each block of either side is one part.
std::vector<ProbeBlock> LookUpBySort(const JoinRequest& request, const std::vector<Block>& build_blocks,
                                     const SlotSplitter& split);
JoinEstimate EstimateLookupBySort(const JoinRequest& request, size_t slot_count);

}  // namespace tercet
