// A DOUBLE quotient shows a computing party nothing about its operands: their signs, lengths or remainders
// (I4).
#include <gmock/gmock.h>

#include <bit>

#include "secure/expressions/double_arithmetic.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

constexpr Shape kShape{3, 1};
constexpr int kDivisorSupplier = 0;
enum InputId : size_t { kDividend, kDivisor };

Program BuildQuotientProgram(std::optional<int> divisor_supplier) {
  ProgramBuilder builder;
  const RowOperations rows(builder, kShape);
  const auto add_operand = [&](InputId id, std::optional<int> supplier) {
    return MakeDoubleTerm(rows,
                          {.type = MakeDecimalType(4, 2),
                           .bounds = {.range = {-9999, 9999}},
                           .arithmetic = builder.AddInput(id, supplier, ShareKind::kArithmetic, kShape)});
  };
  const DoubleTerm dividend = add_operand(kDividend, std::nullopt);
  const DoubleTerm quotient = DivideDoubleTerms(rows, dividend, add_operand(kDivisor, divisor_supplier));
  return builder.Finish({builder.AddExchange(rows.GetBits(PackDoubleTerm(rows, quotient)), 1)});
}

InputProvider ProvideOperands(int dividend, int divisor) {
  return [=](size_t input_id, size_t, const Operation& input) {
    return MakeColumn({input_id == kDividend ? dividend : divisor}, input.bit_width);
  };
}

// The roles rotate with the partition, so one observer has each of them.
TEST(QuotientViewTest, DependsOnTheOperandsOnlyWithAPlantedKnownKey) {
  const Program program = BuildQuotientProgram(std::nullopt);
  EXPECT_EQ(FindViewDifference(program, ProvideOperands(0, 0), ProvideOperands(-9999, 7), {}), std::nullopt);
  EXPECT_NE(FindViewDifference(program, ProvideOperands(0, 0), ProvideOperands(-9999, 7),
                               {.knows_third_key = true}),
            std::nullopt);
}

TEST(QuotientViewTest, HidesADivisorThatItsSupplierInvertsInCleartext) {
  const Program program = BuildQuotientProgram(kDivisorSupplier);
  EXPECT_EQ(RunProgram(program, ProvideOperands(-9999, 7)).outputs[0].GetValue(0),
            std::bit_cast<uint64_t>(-99.99 / 0.07));
  EXPECT_EQ(FindViewDifference(program, ProvideOperands(25, 50), ProvideOperands(-3200, -6400),
                               {.observer = kDivisorSupplier + 1, .is_recipient = true}),
            std::nullopt);
}

}  // namespace
}  // namespace tercet
