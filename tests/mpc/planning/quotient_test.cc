#include "mpc/planning/quotient.h"

#include <gtest/gtest.h>

#include <cmath>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

// In rings this small, the random addends cover every combination of wrap, borrow and carry.
TEST(QuotientTest, DividesEveryValueOfSmallRanges) {
  for (const Range& range : {Range{0, 0}, Range{0, 15}, Range{-16, 16}, Range{-40, -9}, Range{21, 30}}) {
    for (uint64_t divisor = 1; divisor <= 40; ++divisor) {
      CheckedProgram program(divisor);
      CheckedProgram::Rows rows(6 * 200);
      for (size_t row = 0; row < rows.size(); ++row)
        rows[row] = range.minimum + row % BigInt(range.maximum - range.minimum + 1);
      program.AddOutput(program.AddQuotient(program.AddInput(kArithmetic, {6, 200}, rows), range, divisor),
                        70);
      program.ExpectCorrectRun();
    }
  }
}

TEST(QuotientTest, DividesWideValuesInEverySharing) {
  for (const size_t bit_width : {62, 63, 64, 91, 127, 200}) {
    for (const uint64_t divisor : {uint64_t{3}, uint64_t{1'000'000}, uint64_t{1} << 63, UINT64_MAX}) {
      CheckedProgram program(bit_width);
      const Shape shape{3, 65};
      const ValueId replicated = program.AddRandomInput(kArithmetic, shape, bit_width);
      const ValueId two_party = program.AddPermute(program.AddRandomInput(kPermutation, shape), replicated);
      const ValueId three_party = program.AddMask(program.AddRandomInput(kBoolean, shape, 1), replicated);
      const BigInt bound = GetPowerOfTwo(bit_width - 1);
      for (const ValueId value : {replicated, two_party, three_party}) {
        program.AddOutput(program.AddQuotient(value, {-bound, bound - 1}, divisor),
                          1 + program.DrawBelow(250));
      }
      program.ExpectCorrectRun();
    }
  }
}

TEST(QuotientTest, ApproximatesWithinTheDocumentedInterval) {
  constexpr size_t kOutputWidth = 170;
  const Range range{-GetPowerOfTwo(70), GetPowerOfTwo(69)};
  std::vector<BigInt> values(500);
  for (size_t row = 0; row < values.size(); ++row)
    values[row] = range.minimum + (range.maximum - range.minimum) * row / (values.size() - 1);
  for (const std::optional<int> supplier : {std::optional<int>(), std::optional(1)}) {
    for (const auto& [exponent, divisor] : std::vector<std::pair<int, uint64_t>>{
             {0, 1}, {-3, 1}, {-64, 1}, {-80, 1}, {64, 25}, {77, 390'625}}) {
      ProgramBuilder builder;
      const ValueId input = builder.AddInput(0, supplier, kArithmetic, {1, values.size()});
      const Program program = builder.Finish({builder.AddAddends(
          AddApproximateQuotient(builder, input, range, exponent, divisor), kOutputWidth)});
      const HarnessResult result = RunProgram(program, [&](size_t, size_t, const Operation& operation) {
        return MakeColumn(values, operation.bit_width);
      });
      for (size_t row = 0; row < values.size(); ++row) {
        const BigInt addends = result.outputs[0].GetValue(row);
        const BigInt half = GetPowerOfTwo(kOutputWidth - 1);
        const BigInt actual = (addends + (addends >> kOutputWidth) + half) % (2 * half) - half;
        const mpq_class error = actual - mpq_class(values[row]) * std::ldexp(1.0, exponent) / divisor;
        ASSERT_TRUE(error > -2 && (divisor == 1 ? error <= 0 : error < 1) && (exponent != 0 || error == 0))
            << exponent << " " << error;
      }
    }
  }
}

// Two tasks may see different sharings of the dividend, after a recomputation or if it is a small input.
// The chains move the middle of the stage's rounds, where it is cut, across the division.
TEST(QuotientTest, PhasesDoNotSeparateQuotientsFromRemainders) {
  for (size_t length = 156; length < 172; ++length) {
    CheckedProgram program(length);
    const Shape shape{1, 20};
    const auto add_chain = [&](ValueId value, size_t product_count) {
      const ValueId one = program.AddInput(kArithmetic, shape, CheckedProgram::Rows(shape.row_count, 1));
      for (size_t i = 0; i < product_count; ++i) value = program.AddProducts({{value, one}});
      return value;
    };
    const ValueId dividend = add_chain(program.AddRandomInput(kArithmetic, shape, 20), length);
    const ValueId quotient = program.AddQuotient(dividend, {-(1 << 20), 1 << 20}, 1000);
    program.AddOutput(add_chain(program.AddProducts({{quotient, dividend}}), 160), 40);
    const Program finished = program.Finish();
    ASSERT_GT(finished.stages.size(), 1);
    for (const Stage& stage : finished.stages) {
      const auto is_division = [&](ValueId value) {
        return finished.operations[value].Is<operation::DivideAddends>();
      };
      EXPECT_NE(std::ranges::count_if(stage.operations, is_division), 1) << length;
    }
    program.ExpectCorrectRun();
  }
}

TEST(QuotientTest, DividendKeepsItsNarrowRing) {
  CheckedProgram program(1);
  program.AddOutput(program.AddQuotient(program.AddInput(kArithmetic, {1, 2}, {0, 1023}), {0, 1023}, 10),
                    150);
  const Program finished = program.Finish();
  EXPECT_EQ(finished.operations[ListInputs(finished).at(0)].bit_width, 11);
}

}  // namespace
}  // namespace tercet
