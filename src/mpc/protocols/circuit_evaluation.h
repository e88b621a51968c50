// Evaluates a Boolean circuit on replicated shares (Araki et al., CCS 2016). Reveals nothing.
// Cost: one bit per sum of AND gates (see CircuitSchedule), row and party; one round per level of AND gates.
//
// The parties send their masked addends around a ring. With a hub, the one message between the other two
// parties is replaced by a keystream of theirs. Its sender masks it with that keystream and sends it to the
// hub, and both add it to their common component. The total is the same, and two links stay free for other
// protocols.
#pragma once

#include <span>

#include "mpc/circuit_schedule.h"
#include "mpc/protocols/kernel.h"

namespace tercet {

// The circuit's inputs are the concatenated planes of `inputs`, which have `row_count` rows.
Protocol<BooleanShares> EvaluateSharedCircuit(ProtocolContext& context, const CircuitSchedule& schedule,
                                              std::span<const BooleanShares* const> inputs, size_t row_count,
                                              std::optional<int> hub = std::nullopt);
ProtocolCost DeclareCircuit(RoleAssignment roles, const CircuitSchedule& schedule, size_t row_count,
                            std::optional<int> hub = std::nullopt);
// The memory that EvaluateSharedCircuit holds between rounds.
uint64_t EstimateCircuitBytes(const CircuitSchedule& schedule, size_t row_count);

class CircuitKernel final : public Kernel, public CleartextForm {
 public:
  using Parameters = operation::EvaluateCircuit;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;
  bool IsRecomputable(const Operation& operation) const override;
  uint64_t EstimateTemporaryBytes(const OperationInstance& instance, const ProtocolCost& cost) const override;
};

}  // namespace tercet
