#include <gtest/gtest.h>

#include "common/error.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

TEST(PermuteTest, AppliesSuppliedPermutationsAndTheirInverses) {
  for (const std::optional<int> supplier : std::vector<std::optional<int>>{std::nullopt, 0, 1, 2}) {
    for (const size_t row_count : {1, 2, 65, 1025}) {
      CheckedProgram program(row_count);
      const Shape shape{6, row_count};
      const ValueId permutation = program.AddRandomInput(kPermutation, shape, 0, supplier);
      for (const auto& [kind, bit_width] : {std::pair(kArithmetic, 130), {kBoolean, 1}, {kBoolean, 70}}) {
        const ValueId value = program.AddRandomInput(kind, shape, bit_width);
        program.AddOutput(program.AddPermute(permutation, value, false), bit_width);
        program.AddOutput(program.AddPermute(permutation, value, true), bit_width);
      }
      program.ExpectCorrectRun();
    }
  }
}

TEST(PermuteTest, PlacesRowsAtTheirDestinations) {
  for (const size_t row_count : {1, 2, 3, 256, 257}) {
    CheckedProgram program(row_count);
    const Shape shape{6, row_count};
    const ValueId placement =
        program.AddPlacement(program.AddInput(kArithmetic, shape, program.DrawPermutation(shape)));
    program.AddOutput(program.AddPermute(placement, program.AddRandomInput(kBoolean, shape, 20)));
    program.AddOutput(program.AddPermute(placement, program.AddRandomInput(kArithmetic, shape, 20), true),
                      20);
    program.ExpectCorrectRun();
  }
}

TEST(PermuteTest, RejectsRepeatedDestinations) {
  ProgramBuilder builder;
  const ValueId placement = builder.AddPlacement(builder.AddInput(0, std::nullopt, kArithmetic, {1, 3}));
  const Program program =
      builder.Finish({builder.AddPermute(placement, builder.AddConstant(kBoolean, {1, 3}, {1, 2, 3}, 2))});
  EXPECT_THROW(RunProgram(program, [](size_t, size_t, const Operation&) { return MakeColumn({0, 1, 1}, 2); }),
               InternalError);
}

}  // namespace
}  // namespace tercet
