#include "mpc/circuits/circuit_builder.h"

#include <gtest/gtest.h>

#include "mpc/circuits/clear_evaluator.h"

namespace tercet {
namespace {

TEST(CircuitBuilderTest, FoldsConstantsAndComplements) {
  CircuitBuilder builder;
  const Word inputs = builder.AddInput(2);
  EXPECT_EQ(builder.And(inputs[0], kTrueWire), inputs[0]);
  EXPECT_EQ(builder.And(inputs[0], CircuitBuilder::Not(inputs[0])), kFalseWire);
  EXPECT_EQ(builder.Xor(inputs[0], CircuitBuilder::Not(inputs[0])), kTrueWire);
  EXPECT_EQ(builder.Select(kTrueWire, inputs[0], inputs[1]), inputs[0]);
}

TEST(CircuitBuilderTest, SharesEqualGatesAndRemovesDeadGates) {
  CircuitBuilder builder;
  const Word inputs = builder.AddInput(3);
  builder.And(inputs[1], inputs[2]);
  const Circuit circuit =
      builder.Finish({builder.And(inputs[0], inputs[1]), builder.And(inputs[1], inputs[0])});
  EXPECT_EQ(circuit.input_count, 3U);
  EXPECT_EQ(circuit.gates.size(), 1U);
  EXPECT_EQ(EvaluateCircuit(circuit, 0b011), 0b11);
  EXPECT_EQ(EvaluateCircuit(circuit, 0b110), 0);
}

TEST(CircuitBuilderTest, PutsTheDeepestOperandOfATreeLast) {
  CircuitBuilder builder;
  Word operands = builder.AddInput(8);
  operands.insert(operands.begin(), builder.OrAll(builder.AddInput(8)));
  EXPECT_EQ(CountAndLevels(builder.Finish({builder.AndAll(operands)})), 4U);
}

TEST(CircuitBuilderTest, ChoosesFewerGatesForMoreRows) {
  EXPECT_EQ(ChooseCircuitForm(100), CircuitForm::kShallow);
  EXPECT_EQ(ChooseCircuitForm(100'000), CircuitForm::kBlocked);
  EXPECT_EQ(ChooseCircuitForm(30'000'000), CircuitForm::kRipple);
}

}  // namespace
}  // namespace tercet
