#include "mpc/protocols/conversion.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

bool HasAdder(const Program& program) {
  return std::ranges::any_of(program.operations, [](const Operation& operation) {
    const auto* conversion = std::get_if<operation::ToArithmetic>(&operation.parameters);
    return conversion != nullptr && conversion->adder;
  });
}

TEST(ConversionTest, ArithmeticRoundTripsThroughBooleanAtEveryWidth) {
  for (size_t bit_width = 1; bit_width <= 300; ++bit_width) {
    SCOPED_TRACE(bit_width);
    CheckedProgram program(bit_width);
    const ValueId value = program.AddRandomInput(ShareKind::kArithmetic, {1, 1 + bit_width % 11}, bit_width);
    const ValueId restored = program.AddArithmetic(program.AddBoolean(value, bit_width), bit_width % 2 == 0);
    program.AddOutput(restored, 1 + program.DrawBelow(300));
    program.ExpectCorrectRun();
  }
}

TEST(ConversionTest, ManyRowsUseAnAdder) {
  for (const auto& [value_width, ring_width] : {std::pair(64, 91), {100, 100}, {200, 70}, {65, 200}}) {
    for (const bool is_signed : {false, true}) {
      CheckedProgram program(value_width);
      const ValueId value = program.AddRandomInput(ShareKind::kBoolean, {6, 3001}, value_width);
      program.AddOutput(program.AddRowSum(program.AddArithmetic(value, is_signed), 50), ring_width);
      EXPECT_TRUE(HasAdder(program.Finish())) << value_width;
      program.ExpectCorrectRun();
    }
  }
}

TEST(ConversionTest, FewRowsOrPlanesConvertInOneRound) {
  for (const auto& [row_count, value_width] : {std::pair<size_t, size_t>(100, 64), {100'000'000, 3}}) {
    const Operation conversion{operation::ToArithmetic{}, {}, ShareKind::kArithmetic, {1, row_count}, 91};
    EXPECT_EQ(ChooseConversionAdder(value_width, conversion), nullptr);
  }
}

TEST(ConversionTest, ConvertsConstantsWithoutTraffic) {
  CheckedProgram program(1);
  const ValueId constant = program.AddConstant(ShareKind::kBoolean, {1, 4}, {0, 7, 8, 15}, 4);
  program.AddOutput(program.AddArithmetic(constant, true), 8);
  EXPECT_TRUE(std::ranges::none_of(program.Finish().operations, &Operation::Is<operation::ToArithmetic>));
  program.ExpectCorrectRun();
}

}  // namespace
}  // namespace tercet
