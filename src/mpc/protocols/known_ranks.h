// The cleartext evaluation of operation::RankKnownRows, by the party that knows the key. It sends nothing.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// Has no form on shares.
class RankKnownRowsKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::RankKnownRows;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
