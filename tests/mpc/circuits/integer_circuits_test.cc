#include "mpc/circuits/integer_circuits.h"

#include <gtest/gtest.h>

#include "mpc/circuit_schedule.h"
#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/clear_evaluator.h"
#include "mpc/circuits/lookup_circuit.h"
#include "mpc/circuits/shift_circuits.h"
#include "tests/mpc/support/circuit_testing.h"

namespace tercet {
namespace {

class IntegerCircuitsTest : public testing::TestWithParam<CircuitForm> {
 protected:
  // Compares `body` with `reference`, modulo the output's width, on pairs of words of several widths.
  static void ExpectAgreement(bool is_signed, const TestCircuit::Body& body,
                              const std::function<BigInt(const BigInt&, const BigInt&)>& reference) {
    for (const size_t bit_width : {1, 2, 7, 33, 91}) {
      const TestCircuit circuit({bit_width, bit_width}, body, GetParam());
      const BigInt mask = GetPowerOfTwo(circuit.GetCircuit().outputs.size()) - 1;
      const std::vector<BigInt> values = MakeTestIntegers(bit_width, is_signed, 20);
      for (const BigInt& left : values) {
        for (const BigInt& right : values) {
          ASSERT_EQ(circuit.Evaluate({left, right}), reference(left, right) & mask) << left << ", " << right;
        }
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Forms, IntegerCircuitsTest,
                         testing::Values(CircuitForm::kRipple, CircuitForm::kCarrySkip, CircuitForm::kBlocked,
                                         CircuitForm::kShallow),
                         [](const auto& parameter) { return GetFormName(parameter.param); });

TEST_P(IntegerCircuitsTest, AddsAndSubtracts) {
  ExpectAgreement(
      false,
      [](auto& builder, auto& words) { return AddWithCarry(builder, words[0], words[1], words[1][0]); },
      [](auto& left, auto& right) -> BigInt { return left + right + right % 2; });
  ExpectAgreement(
      false, [](auto& builder, auto& words) { return SubtractWords(builder, words[0], words[1]); },
      std::minus<BigInt>());
}

TEST_P(IntegerCircuitsTest, NegatesAndIncrements) {
  ExpectAgreement(
      false, [](auto& builder, auto& words) { return NegateWordIf(builder, words[1][0], words[0]); },
      [](auto& left, auto& right) -> BigInt { return left * (1 - 2 * (right % 2)); });
  ExpectAgreement(
      false, [](auto& builder, auto& words) { return IncrementWordIf(builder, words[1][0], words[0]); },
      [](auto& left, auto& right) -> BigInt { return left + right % 2; });
}

TEST_P(IntegerCircuitsTest, Compares) {
  for (const bool is_signed : {false, true}) {
    ExpectAgreement(
        is_signed,
        [&](auto& builder, auto& words) {
          return Word{TestLess(builder, words[0], words[1], is_signed),
                      TestEqual(builder, words[0], words[1])};
        },
        [](auto& left, auto& right) -> BigInt { return (left < right ? 1 : 0) + (left == right ? 2 : 0); });
  }
}

TEST_P(IntegerCircuitsTest, TestsASumWithoutCarries) {
  ExpectAgreement(
      false,
      [](auto& builder, auto& words) {
        return Word{TestSumEqual(builder, words[0], words[1], AddWords(builder, words[0], words[0]))};
      },
      [](auto& left, auto& right) -> BigInt { return left == right ? 1 : 0; });
}

TEST_P(IntegerCircuitsTest, MultipliesAndSumsWeightedWords) {
  ExpectAgreement(
      false,
      [](auto& builder, auto& words) {
        return MultiplyWords(builder, words[0], words[1], 2 * words[0].size());
      },
      std::multiplies<BigInt>());
  ExpectAgreement(
      true,
      [](auto& builder, auto& words) {
        BitHeap heap(builder, 120);
        heap.AddWord(words[0], 1'000'003, true);
        heap.AddWord(words[1], -77, true);
        heap.AddConstant(-5);
        return heap.ComputeSum();
      },
      [](auto& left, auto& right) -> BigInt { return 1'000'003 * left - 77 * right - 5; });
}

TEST_P(IntegerCircuitsTest, Shifts) {
  const auto get_amount = [](const BigInt& value) { return BigInt(value % 256).get_ui(); };
  ExpectAgreement(
      false, [](auto& builder, auto& words) { return ShiftLeft(builder, words[0], ResizeWord(words[1], 8)); },
      [&](auto& left, auto& right) -> BigInt { return left << get_amount(right); });
  ExpectAgreement(
      false,
      [](auto& builder, auto& words) { return ShiftRightSticky(builder, words[0], ResizeWord(words[1], 8)); },
      [&](auto& left, auto& right) -> BigInt {
        const BigInt shifted = left >> get_amount(right);
        return shifted | (shifted << get_amount(right) == left ? 0 : 1);
      });
}

TEST_P(IntegerCircuitsTest, CountsLeadingZeros) {
  ExpectAgreement(
      false,
      [](auto& builder, auto& words) { return CountLeadingZeros(builder, ResizeWord(words[0], 91), 88); },
      [](auto& left, auto&) -> BigInt { return std::min<size_t>(91 - GetBitLength(left), 88); });
}

TEST(ComparatorCostTest, MatchesTheDocumentedFigures) {
  const auto measure = [](CircuitForm form) {
    const TestCircuit circuit(
        {64, 64}, [](auto& builder, auto& words) { return Word{TestLess(builder, words[0], words[1])}; },
        form);
    // Eight rows send one byte per bit and row.
    return std::pair<int, int>(CircuitSchedule(circuit.GetCircuit()).GetMessageBytes(8),
                               CountAndLevels(circuit.GetCircuit()));
  };
  EXPECT_EQ(measure(CircuitForm::kRipple), std::pair(64, 11));
  EXPECT_EQ(measure(CircuitForm::kBlocked), std::pair(75, 8));
  EXPECT_EQ(measure(CircuitForm::kShallow), std::pair(90, 7));
}

TEST(LookupCircuitTest, DecodesToOneHot) {
  const TestCircuit circuit({5}, [](auto& builder, auto& words) { return DecodeWord(builder, words[0]); });
  EXPECT_EQ(CountAndGates(circuit.GetCircuit()), 26U);
  for (size_t code = 0; code < 32; ++code) {
    EXPECT_EQ(circuit.Evaluate({code}), GetPowerOfTwo(code));
  }
}

TEST(LookupCircuitTest, FindsDenseAndSparseKeys) {
  for (const size_t key_width : {1, 8, 70}) {
    for (const size_t value_width : {2, 40}) {
      const std::vector<BigInt> keys = MakeTestIntegers(key_width, true, 300);
      const std::vector<BigInt> values = MakeTestIntegers(value_width, true, 300, 2);
      std::vector<LookupEntry> entries;
      for (const BigInt& key : std::set(keys.begin(), keys.end())) {
        entries.push_back({key, values[entries.size() + 1]});
      }
      const TestCircuit circuit({key_width}, [&](auto& builder, auto& words) {
        return LookUpWord(builder, words[0], entries, value_width);
      });
      for (const LookupEntry& entry : entries) {
        ASSERT_EQ(circuit.Evaluate({entry.key}, true), entry.value);
      }
    }
  }
}

}  // namespace
}  // namespace tercet
