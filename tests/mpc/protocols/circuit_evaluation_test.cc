#include <gtest/gtest.h>

#include <thread>

#include "mpc/circuit_schedule.h"
#include "mpc/circuits/clear_evaluator.h"
#include "mpc/circuits/integer_circuits.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

// Includes gates on constants, gates with equal operands, unused inputs and repeated outputs.
Circuit DrawCircuit(CheckedProgram& program, size_t input_count, size_t gate_count) {
  Circuit circuit{input_count};
  for (uint32_t wire = 2 + input_count; circuit.gates.size() < gate_count; ++wire) {
    circuit.gates.push_back(
        {program.DrawBelow(3) == 0, wire - 1, static_cast<uint32_t>(program.DrawBelow(wire))});
  }
  const size_t wire_count = 2 + input_count + gate_count;
  circuit.outputs = {static_cast<uint32_t>(wire_count - 1), 0, 1, 2, 2};
  while (circuit.outputs.size() < 40) circuit.outputs.push_back(program.DrawBelow(wire_count));
  return circuit;
}

TEST(CircuitEvaluationTest, RandomCircuitsMatchCleartext) {
  for (const size_t row_count : {1, 7, 63, 64, 65, 513, 4097}) {
    for (const size_t gate_count : {0, 1, 300}) {
      CheckedProgram program(row_count + gate_count);
      const ValueId low = program.AddRandomInput(ShareKind::kBoolean, {2, row_count}, 3);
      const ValueId high = program.AddRandomInput(ShareKind::kBoolean, {2, row_count}, 70, 1);
      program.AddOutput(program.AddCircuit("random", {low, high}, DrawCircuit(program, 73, gate_count)));
      program.ExpectCorrectRun();
    }
  }
}

TEST(CircuitEvaluationTest, SendsOneBitPerSumOfAndGatesAndParty) {
  CheckedProgram program(1);
  CircuitBuilder builder;
  const Word bits = builder.AddInput(8);
  const Wire shared = builder.And(bits[0], bits[1]);
  const Word terms = {shared, builder.And(bits[2], bits[3]), bits[4], builder.And(shared, bits[5]),
                      builder.And(bits[6], bits[7])};
  const Circuit circuit = builder.Finish({builder.XorAll(terms)});
  program.AddOutput(
      program.AddCircuit("random", {program.AddRandomInput(ShareKind::kBoolean, {1, 800}, 8)}, circuit));
  const ProgramCost cost = program.ExpectCorrectRun();
  // One bit each for the shared gate, for the sum of the other three, and for re-randomizing the output.
  EXPECT_EQ(cost.total_bytes - cost.input_bytes, 3 * 100 * 3);
  EXPECT_EQ(cost.round_count, CountAndLevels(circuit) + 1);
}

TEST(CircuitEvaluationTest, FusedSumsOfMixedDepthMatchCleartext) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    CheckedProgram program(seed);
    CircuitBuilder builder;
    Word wires = builder.AddInput(10);
    while (wires.size() < 30) {
      const auto draw_wire = [&] {
        return wires[program.DrawBelow(wires.size())] ^ static_cast<Wire>(program.DrawBelow(2));
      };
      Word terms(1 + program.DrawBelow(5));
      for (Wire& term : terms) {
        term = draw_wire();
        if (program.DrawBelow(4) > 0) term = builder.And(term, draw_wire());
      }
      wires.push_back(builder.XorAll(terms));
    }
    const ValueId input = program.AddRandomInput(ShareKind::kBoolean, {1, 70}, 10);
    program.AddOutput(program.AddCircuit("sums", {input}, builder.Finish(SliceWord(wires, 25, 5))));
    program.ExpectCorrectRun();
  }
}

TEST(CircuitEvaluationTest, BlocksOfRowsRunConcurrently) {
  CheckedProgram program(2);
  const ValueId input = program.AddRandomInput(ShareKind::kBoolean, {1, 70001}, 8);
  program.AddOutput(program.AddCircuit("random", {input}, DrawCircuit(program, 8, 20)));
  size_t largest_count = 0;
  program.ExpectCorrectRun({.parallel_for = [&](size_t count, const std::function<void(size_t)>& body) {
    largest_count = std::max(largest_count, count);
    std::vector<std::jthread> threads;
    while (threads.size() < count) threads.emplace_back(body, threads.size());
  }});
  EXPECT_EQ(largest_count, 4);
}

TEST(CircuitScheduleTest, ReusesTheSlotsOfDeadWires) {
  Circuit chain{2, {}, {1003}};
  for (uint32_t wire = 4; wire <= 1003; ++wire) chain.gates.push_back({wire % 2 == 0, wire - 1, wire - 2});
  EXPECT_LE(CircuitSchedule(chain).GetLayout().slot_count, 5);
}

}  // namespace
}  // namespace tercet
