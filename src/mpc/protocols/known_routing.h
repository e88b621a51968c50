// The cleartext evaluation of operation::RouteKnownGroups, by the party that knows the key.
#pragma once

#include "mpc/program_builder.h"
#include "mpc/protocols/kernel.h"
#include "mpc/vectors/bit_planes.h"
#include "mpc/vectors/group_routing.h"

namespace tercet {

// The planes that follow the two row indexes in the operation's result.
inline constexpr size_t kRoutingFlagCount = 3;

// The rows of the result for a key of `key_rows` rows: those of GroupRouting::compaction.
size_t CountRoutingRows(size_t key_rows, const RoutingSubpartitions& subpartitions);

// See ProgramBuilder::AddKnownRouting.
BitPlanes ComputeKnownRouting(const BitPlanes& key, const RoutingSubpartitions& subpartitions);

// Splits `planes`, the result for a key of `key_rows` rows, and turns the destinations into permutations.
KnownRouting UnpackKnownRouting(ProgramBuilder& builder, ValueId planes, size_t key_rows,
                                const RoutingSubpartitions& subpartitions);

// Has no form on shares.
class RouteKnownGroupsKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::RouteKnownGroups;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
