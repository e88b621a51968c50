// Conversions between arithmetic and Boolean shares, after ABY3 (Mohassel and Rindal, CCS 2018).
#pragma once

#include <memory>

#include "mpc/circuit_schedule.h"
#include "mpc/protocols/kernel.h"

namespace tercet {

// Whether `operation` converts one unsigned plane of `operations`, so that its rows are 0 or 1.
bool IsConvertedBit(std::span<const Operation> operations, const Operation& operation);

// The adder that makes `conversion` cheapest in bytes and rounds together, or null.
std::shared_ptr<const CircuitSchedule> ChooseConversionAdder(size_t value_width, const Operation& conversion);

// Boolean shares of two addends of the operand. Reveals nothing. One round; one word per row from
// replicated shares, in which a pair already knows one addend, and two words from two-party shares.
class AddendsKernel final : public Kernel, public CleartextForm {
 public:
  using Parameters = operation::Addends;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;
  size_t GetOperandRingWidth(const Operation& operation) const override;
};

// Without an adder: the outsider knows the XOR of two components of each bit and shares it arithmetically;
// the pair knows the third and applies it locally. Plane i costs a BitSharing in ring_width - i bits, or
// three for a pairwise result, in one round. With an adder: the parties add a mask that one member of the
// pair knows, and open the sum, which is uniform, to the other member. That costs the adder, ring_width bits
// per row and one more round.
class ToArithmeticKernel final : public Kernel, public CleartextForm {
 public:
  using Parameters = operation::ToArithmetic;

  ResultSharing GetResultSharing() const override { return ResultSharing::kAnyPair; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;
  uint64_t EstimateTemporaryBytes(const OperationInstance& instance, const ProtocolCost& cost) const override;
};

}  // namespace tercet
