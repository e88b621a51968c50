#include <gtest/gtest.h>

#include "common/error.h"
#include "mpc/circuits/circuit_builder.h"
#include "mpc/program_builder.h"

namespace tercet {
namespace {

TEST(ProgramLimitsTest, RefusesOperationsBeyondTheLimitUntilItIsReset) {
  ProgramBuilder builder;
  const auto add_input = [&] { return builder.AddInput(0, std::nullopt, ShareKind::kBoolean, {}, 2); };
  builder.SetLimits(1, 0);
  add_input();
  EXPECT_THROW(add_input(), UserError);
  builder.SetLimits(1, 0);
  EXPECT_NO_THROW(add_input());
}

TEST(ProgramLimitsTest, RefusesGatesBeyondTheLimit) {
  ProgramBuilder builder;
  const ValueId input = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, {}, 2);
  const auto build_conjunction = [] {
    CircuitBuilder circuit(CircuitForm::kShallow);
    const Word bits = circuit.AddInput(2);
    return circuit.Finish({circuit.And(bits[0], bits[1])});
  };
  builder.SetLimits(UINT64_MAX, 0);
  EXPECT_THROW(builder.AddCircuit("conjunction", {input}, build_conjunction), UserError);
}

}  // namespace
}  // namespace tercet
