// The interface of a protocol: its cost, its evaluation, and what the planner needs to know about it.
//
// Each alternative of OperationParameters has one class that derives from Kernel and names that alternative
// as `Parameters`. dispatch.cc lists the classes, and does not compile if one is missing. Kernels have no
// state, so they are thread-safe.
#pragma once

#include <optional>
#include <span>

#include "mpc/protocols/context.h"

namespace tercet {

// An operand of a running operation.
struct Operand {
  const Operation* definition = nullptr;
  const Shares* shares = nullptr;
  // Caches the product of a permutation's factors at its supplier, as long as `shares` lives. Initially
  // empty.
  Permutation* factor_product = nullptr;

  template <typename Component>
  const PartyShares<Component>& GetShares() const {
    return std::get<PartyShares<Component>>(*shares);
  }
};
using Operands = std::span<const Operand>;

// One partition of one operation of a graph, without its values.
struct OperationInstance {
  std::span<const Operation> graph;
  RoleAssignment roles;

  const Operation& GetOperation() const { return graph[roles.operation]; }
  const Operation& GetOperand(size_t index) const { return graph[GetOperation().operands[index]]; }
  // The bytes of one word per row of the result.
  uint64_t GetResultSize() const {
    return GetPackedSize(GetOperation().shape.row_count, GetOperation().bit_width);
  }
};

// The Sharing in which a protocol leaves its result.
enum class ResultSharing : uint8_t {
  kReplicated,
  kThreeParty,
  kAnyPair,         // two-party, in the pairs that the planner chooses
  kOperandPair,     // two-party, in the pairs that hold the operand
  kLastFactorPair,  // two-party, in the pairs that apply the last factor of a Permute
  kOfOperands,      // any form to which all operands convert locally
};

class Kernel {
 public:
  // The bytes on each link, and the rounds, of Evaluate. Tests compare them with the measured traffic.
  virtual ProtocolCost DeclareCost(const OperationInstance& instance) const = 0;
  // The coroutine that each party runs. It gets messages and randomness only from `context`. The arguments
  // outlive it.
  virtual Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                                    Operands operands) const = 0;
  virtual ResultSharing GetResultSharing() const = 0;

  // The pairs whose two-party sharing of the last operand serves as well as replicated shares, if any.
  virtual std::optional<PairRotation> GetOperandPairs(const OperationInstance& /*instance*/) const {
    return std::nullopt;
  }
  // The ring width that `operation` needs of its arithmetic operands.
  virtual size_t GetOperandRingWidth(const Operation& operation) const { return operation.bit_width; }
  // Whether replicated operands give a replicated result without messages or randomness, so that every task
  // that needs the result can recompute it.
  virtual bool IsRecomputable(const Operation& /*operation*/) const { return false; }
  // The memory that Evaluate holds between rounds, besides its result and its messages. `cost` is
  // DeclareCost's.
  virtual uint64_t EstimateTemporaryBytes(const OperationInstance& instance, const ProtocolCost& cost) const;

 protected:
  ~Kernel() = default;
};

// A protocol without messages.
class LocalKernel : public Kernel {
 public:
  ProtocolCost DeclareCost(const OperationInstance& /*instance*/) const final { return {}; }
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const final;

 protected:
  ~LocalKernel() = default;
  virtual Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const = 0;
};

// The second base class of a kernel that one party can evaluate alone if it knows all operands.
class CleartextForm {
 public:
  // Runs at the holder of a Sharing::Form::kOneParty result. A cleartext is the `first` of its Shares.
  virtual Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                                  Operands operands) const = 0;

 protected:
  ~CleartextForm() = default;
};

// The memory of `plane_count` planes, and of one component or addend of the result of `operation`.
uint64_t GetPlaneBytes(size_t row_count, size_t plane_count);
uint64_t GetComponentBytes(const Operation& operation);

}  // namespace tercet
