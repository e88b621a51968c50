// The methods by which a join finds, for each row of its probe side, the candidate rows of its build side.
// None opens a value that depends on the data, and none reveals how many rows match.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "secure/key_index.h"

namespace tercet {

// The pairs of one partition must fit in the memory of one task.
inline constexpr size_t kMaxNestedLoopPairs = size_t{1} << 23;
// Every later operator emits its operations once per block.
inline constexpr size_t kMaxJoinOutputBlocks = size_t{1} << 13;
// The most pairs of a probe block and a candidate, including those that constants rule out.
inline constexpr size_t kMaxCandidateBlocks = size_t{1} << 17;

struct ProbeBlock {
  Block probe;
  // Build-side columns in the rows of `probe`: each row has at most one candidate per block.
  std::vector<Block> candidates;
};

struct JoinCandidates {
  std::vector<ProbeBlock> blocks;
  // For a nested loop, instead of ProbeBlock::candidates: the whole build side in each partition.
  std::optional<Block> nested_build;
  // What a probe row and a candidate must still satisfy to match.
  std::vector<ExpressionPtr> residuals;
  bool has_one_match_at_most = false;
  // The probe blocks lie in the spaces of the probe side's index, if it has one.
  bool keeps_probe_index = false;
  // If the key index was used: the build side's aliases of its key columns.
  std::vector<ColumnSet> build_key_columns;
  std::string method;
};

// The condition of the join `node`. A column name that both inputs have is prefixed with its side.
std::string FormatJoinCondition(const PlanPtr& node, const Federation& federation);

// Throws UserError if the Join `node` needs a `block_count` above `limit`. Each join multiplies the block
// counts of its inputs, and compilation takes time and memory in proportion to them.
void CheckJoinBlockCount(const SecureContext& context, const PlanPtr& node, size_t block_count, size_t limit);

// Chooses the cheapest method for the Join `node` with input `probe_side` (0 or 1) as the probe side:
// the inputs' common key index, a broadcast of a few rows, an oblivious sort, or a nested loop. An equi-join
// with too many pairs for a nested loop ranks its build rows (ranked_build.h).
class JoinMethod {
 public:
  // `context` and `inputs` must outlive the object.
  JoinMethod(SecureContext& context, PlanPtr node, const std::array<SecretTable, 2>& inputs,
             size_t probe_side);

  // Orders the methods of the two choices of `probe_side`; lower is cheaper.
  std::array<size_t, 3> EstimateCost() const;
  bool UsesKeyIndex() const { return kind_ == Kind::kKeyIndex; }
  JoinCandidates FindCandidates() const;

 private:
  enum class Kind { kKeyIndex, kBroadcast, kSort, kNestedLoop, kRankedSort };
  // Build blocks among which each key has at most one valid row.
  using Slot = std::vector<Block>;
  struct KeyPair {
    ExpressionPtr conjunct;
    ExpressionPtr probe;
    ExpressionPtr build;
    bool matches_nulls = false;
  };

  std::optional<std::vector<KeyPair>> FindIndexKey() const;
  static ColumnSet GetBuildColumns(const std::vector<KeyPair>& key);
  bool IsBuildUnique(const std::vector<KeyPair>& key, const std::vector<ColumnId>& extra_columns) const;
  std::optional<std::vector<Slot>> FormSlots(const std::vector<Block>& blocks,
                                             const std::vector<KeyPair>& key, bool is_unique_per_block) const;
  bool IsBuildUniquePerOwner() const;
  std::vector<ProbeBlock> LookUp(const KeyIndex& index, const std::vector<Block>& probe_blocks,
                                 std::vector<Slot> slots) const;
  using SlotSplitter = std::function<std::vector<Slot>(const std::vector<Block>&)>;
  std::vector<ProbeBlock> LookUpBySort(const std::vector<Block>& build_blocks,
                                       const SlotSplitter& split) const;
  std::vector<ProbeBlock> LookUpByRank() const;
  std::vector<ProbeBlock> Broadcast() const;

  SecureContext& context_;
  PlanPtr node_;
  PlanPtr build_plan_;
  const SecretTable& probe_;
  const SecretTable& build_;
  std::vector<KeyPair> equalities_;
  Kind kind_ = Kind::kNestedLoop;
  std::vector<KeyPair> key_;  // the equalities that the method enforces
  std::vector<Slot> slots_;
};

}  // namespace tercet
