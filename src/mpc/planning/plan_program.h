// Turns a builder's graph into a Program: the passes behind ProgramBuilder::Finish.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "mpc/program.h"

namespace tercet {

// Operations in topological order.
struct OperationGraph {
  std::vector<Operation> operations;
  std::vector<ValueId> outputs;
};

Program PlanProgram(std::span<const Operation> operations, const std::vector<ValueId>& outputs,
                    const std::vector<uint32_t>& output_tiers, const std::vector<size_t>& ring_widths = {});

// The number of Exchange and Broadcast operations on the longest path to each value, itself included.
std::vector<uint32_t> ComputeLevels(std::span<const Operation> operations);

// Gives the values that depend only on one computing party's inputs Sharing::Form::kOneParty, and inserts the
// Reshare operations between the forms. The result has unused operations. Nothing if no value changes.
std::optional<OperationGraph> IsolateKnownValues(const OperationGraph& graph);

// Applies the product of consecutive permutations to a wide Boolean value, where that sends fewer bytes.
// Returns whether it did; `operations` are then no longer in topological order.
bool ComposePermutationChains(std::vector<Operation>& operations);

// Replaces products of a converted bit and a value by MaskAddends, where replicating both would cost more.
// The result is as for ComposePermutationChains.
bool MaskAdditiveShares(std::vector<Operation>& operations);

// The computing party that knows the whole of `permutation`, which is its input or a placement of its values.
std::optional<int> GetSupplierParty(const std::vector<Operation>& operations, const Operation& permutation);

// Chooses the pairs that know each permutation's factors. Where the result of one permutation flows through
// linear operations into another, the second starts at the pair at which the first ends.
void AssignFactorPairs(std::vector<Operation>& operations);

// Chooses each value's Sharing and inserts the Reshare operations that consumers need. Needs ring widths
// and factor pairs. Products, conversions and permutations leave additive shares, which linear operations and
// further permutations accept; a value is replicated where that is estimated to send the fewest bytes.
OperationGraph AssignSharings(OperationGraph graph);

// Gives the products of a converted bit and a replicated value a conversion to Sharing::Form::kPairwise,
// where that is cheaper than replicating the bit. Needs sharings. The result is as for
// ComposePermutationChains.
bool ShareFactorsPairwise(std::vector<Operation>& operations);

// Groups operations into stages, by tier (tiers.h), level, phase (assign_phases.h) and connected component,
// and links the stages. Sets no estimates.
Program CutStages(OperationGraph graph, const std::vector<uint32_t>& output_tiers);

// Gives an input that stays within one stage two-party or split shares, if all its consumers can use those at
// no cost. Its supplier then sends one word less per row.
void ReduceInputSharings(Program& program);

// Gives Sharing::Form::kOneParty to each permutation that one stage applies only in its supplier's cleartext.
void KeepPrivatePermutations(Program& program);

// Greedily gives the operations and inputs of an estimated stage the roles that use the least loaded links.
// Rotation alone leaves an imbalance: a computing party's permutations load only the links from the other
// two. Sets Stage::link_bytes.
void BalanceLinks(Program& program, Stage& stage);

}  // namespace tercet
