// The methods by which a join finds, for each row of its probe side, the candidate rows of its build side.
// None opens a value that depends on the data, and none reveals how many rows match.
//
// A method is one file of this directory with a subclass of JoinMethod, and one entry of kJoinMethods.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "secure/cost_model.h"
#include "secure/joins/constant_matcher.h"
#include "secure/operators/secondary_key.h"
#include "secure/row_uses.h"

namespace tercet {

// The most FormedPairs of one join.
inline constexpr uint64_t kMaxJoinPairs = uint64_t{1} << 34;
// Every later operator emits its operations once per block.
inline constexpr size_t kMaxJoinOutputBlocks = size_t{1} << 13;
// The most pairs of a probe block and a candidate, including those that constants rule out.
inline constexpr size_t kMaxCandidateBlocks = size_t{1} << 17;

// The most pairs of a probe and a build block whose constants a method compares.
inline constexpr size_t kMaxComparedBlocks = size_t{1} << 21;
// The most probe rows of a search, whose bytes and CPU time grow with the product of both sides.
inline constexpr size_t kMaxSearchedKeyCount = 2048;

// In an inner join, the two inputs may have exchanged their roles.
struct ProbeBlock {
  Block probe;
  // Build-side columns in the rows of `probe`: each row has at most one candidate per block.
  std::vector<Block> candidates;
};

// Rows of their own, with the columns of both sides.
struct FormedPairs {
  Block rows;
  std::function<ValueId(ValueId)> sum_by_probe_row;  // of an arithmetic value of `rows`
};

struct JoinCandidates {
  std::vector<ProbeBlock> blocks;
  std::optional<FormedPairs> pairs;  // instead of the candidates of the one probe block
  // What a probe row and a candidate must still satisfy to match.
  std::vector<ExpressionPtr> residuals;
  bool has_one_match_at_most = false;
  // The probe blocks lie in the spaces of the probe side's index, if it has one.
  bool keeps_probe_index = false;
  // If the key index was used: the build side's aliases of its key columns.
  std::vector<ColumnSet> build_key_columns;
  std::string method;
  std::vector<AdjacentKey> adjacent_keys;  // as in SecretTable, for an inner join
};

// The condition of the join `node`. A column name that both inputs have is prefixed with its side.
std::string FormatJoinCondition(const PlanPtr& node, const Federation& federation);

// Throws UserError if the Join `node` needs a `block_count` above `limit`. Each join multiplies the block
// counts of its inputs, and compilation takes time and memory in proportion to them.
void CheckJoinBlockCount(const SecureContext& context, const PlanPtr& node, size_t block_count, size_t limit);

// A conjunct of a join's condition that equates an expression of each side.
struct KeyPair {
  ExpressionPtr conjunct;
  ExpressionPtr probe;
  ExpressionPtr build;
  bool matches_nulls = false;
};

// The build expressions of `key` that are columns.
ColumnSet GetBuildColumns(const std::vector<KeyPair>& key);

// What key planning has prepared for a join, and what later operators need of it.
struct JoinOptions {
  std::optional<SecondaryKey> secondary_key;
  // The input of an inner join whose rows a later operator needs where they are.
  std::optional<size_t> preferred_probe_side;
  bool requires_probe_side = false;  // no cost outweighs that preference
  RowUses uses;                      // of the output
};

// The Join `node` with input `probe_side` as its probe side. The constructor's arguments must outlive it.
struct JoinRequest {
  JoinRequest(SecureContext& context, const PlanPtr& node, const SecretTable& probe, const SecretTable& build,
              size_t probe_side, const JoinOptions& options);

  // True if no two build rows agree on the build columns of `key` and on `extra_columns`.
  bool IsBuildUnique(const std::vector<KeyPair>& key, const std::vector<ColumnId>& extra_columns = {}) const;
  // Within which a sort brings all rows of both sides with an equal key together.
  RowScope GetSortScope() const;
  // The planes of the build expressions of `equalities`.
  uint64_t GetKeyBitWidth() const;
  // The planes of a build row, apart from the key columns, which a lookup need not move.
  uint64_t GetPayloadBitWidth() const;
  // JoinEstimate::pair_count for `candidate_count` candidate blocks per probe block.
  uint64_t CountPairs(uint64_t candidate_count) const;
  // The result, without blocks, of a method that enforces the equalities `key`.
  JoinCandidates MakeCandidates(const std::vector<KeyPair>& key, std::string method) const;

  SecureContext& context;
  const PlanPtr& node;
  size_t probe_side;
  const JoinOptions& options;
  const PlanPtr& probe_plan;
  const PlanPtr& build_plan;
  const SecretTable& probe;
  const SecretTable& build;
  std::vector<KeyPair> equalities;
  ConstantMatcher constants;  // of `probe` and `build`
};

struct JoinEstimate {
  Cost cost;
  // The pairs of a probe row and a candidate, padding included. Later operators pay for each.
  uint64_t pair_count = 0;
  bool keeps_probe_index = false;  // as in JoinCandidates
};

// One method, planned for one JoinRequest, which must outlive it.
class JoinMethod {
 public:
  virtual ~JoinMethod() = default;

  // Emits no operation.
  virtual JoinEstimate EstimateCost() const = 0;
  virtual JoinCandidates FindCandidates() const = 0;
};

// Each returns null if its method does not apply, and emits no operation.
std::unique_ptr<JoinMethod> PlanIndexJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanGroupJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanPairJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanSecondaryKeyJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanSecondaryGroupJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanKnownKeyJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanBroadcastJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanSearchJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanSortJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanBandJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanExpansionJoin(const JoinRequest& request);
std::unique_ptr<JoinMethod> PlanNestedLoopJoin(const JoinRequest& request);

struct JoinMethodEntry {
  std::string_view name;  // for CompileOptions::forced_method
  std::unique_ptr<JoinMethod> (*plan)(const JoinRequest& request);
};

// The cheapest method wins, and of equally cheap ones the first.
inline constexpr std::array kJoinMethods = {
    JoinMethodEntry{"index_join", PlanIndexJoin},
    JoinMethodEntry{"group_join", PlanGroupJoin},
    JoinMethodEntry{"pair_join", PlanPairJoin},
    JoinMethodEntry{"secondary_key_join", PlanSecondaryKeyJoin},
    JoinMethodEntry{"secondary_group_join", PlanSecondaryGroupJoin},
    JoinMethodEntry{"known_key_join", PlanKnownKeyJoin},
    JoinMethodEntry{"broadcast_join", PlanBroadcastJoin},
    JoinMethodEntry{"search_join", PlanSearchJoin},
    JoinMethodEntry{"sort_join", PlanSortJoin},
    JoinMethodEntry{"band_join", PlanBandJoin},
    JoinMethodEntry{"expansion_join", PlanExpansionJoin},
    JoinMethodEntry{"nested_loop_join", PlanNestedLoopJoin},
};

}  // namespace tercet
