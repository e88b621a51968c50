// The operations by which values enter and leave a task. The runtime moves their shares within a party, and
// input_sharing.h declares the traffic of a supplier.
#pragma once

#include "common/error.h"
#include "mpc/protocols/kernel.h"

namespace tercet {

// Input, Exchange, Broadcast and Load, whose shares TaskDefinition::load_input supplies.
template <typename InputParameters>
class TaskInputKernel final : public LocalKernel {
 public:
  using Parameters = InputParameters;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }

 protected:
  Shares Compute(ProtocolContext& /*context*/, const Operation& /*operation*/,
                 Operands /*operands*/) const override {
    FailCheck("an input of a task is missing from Stage::inputs");
  }
};

class StoreKernel final : public LocalKernel {
 public:
  using Parameters = operation::Store;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
