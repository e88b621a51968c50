// Oblivious sort: shuffle, then sort with opened comparisons (Hamada et al., ICISC 2012).
//
// The row index is appended to each key before the shuffle, which makes the keys distinct and the sort
// stable. Every party lacks one factor of the shuffle, so the opened results describe a uniformly random
// order whatever the keys are (I4). The opened order is merged into the shuffle's last factor.
//
// Cost: four words per row for the shuffle, then about 1.2 log2(row_count) comparisons per row in as many
// passes; a pass takes the comparator's rounds plus one. With a small limit, two to three comparisons per
// row. SortPlan chooses the comparator, and whether keys are encoded for it.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// `sort` is an operation::Sort. An estimate: the number of comparisons depends on the shuffle.
ProtocolCost DeclareSortByKey(RoleAssignment roles, size_t key_width, const Operation& sort);

class SortKernel final : public Kernel {
 public:
  using Parameters = operation::Sort;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
  uint64_t EstimateTemporaryBytes(const OperationInstance& instance, const ProtocolCost& cost) const override;
};

}  // namespace tercet
