// The row-level check of lengths and comparisons that encode a value.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/compiler/support/loan_catalog.h"

namespace tercet {
namespace {

bool IsGroupRefused(const std::string& group) {
  return IsRefusedAsRowLevel("SELECT DISTINCT " + group + " FROM loans");
}

// One number that holds the results of `test` for 12 powers of two, which {0} stands for.
std::string CombineTests(const char* test) {
  std::string sum = "0";
  for (int power = 1; power < 1 << 12; power *= 2)
    sum += fmt::format(" + {} * ({})::INTEGER", power, fmt::format(fmt::runtime(test), power));
  return sum;
}

TEST(EncodedValuesTest, RefusesTestsOfSingleBits) {
  for (const char* test :
       {"amount // {0} <> amount // (2 * {0}) * 2", "amount - floor(amount / (2 * {0})) * 2 * {0} >= {0}",
        "sin(amount * pi() / {0}) > 0", "sign(cos(amount / {0}))", "xor(amount, {0}) > amount"})
    EXPECT_TRUE(IsGroupRefused(CombineTests(test))) << test;
}

TEST(EncodedValuesTest, AcceptsThresholds) {
  for (const char* test :
       {"amount > {0}", "sqrt(abs(amount)) > {0}", "amount > 0.0001 * {0} * (amount + customer)",
        "round(amount / 7) > {0}", "opened + {0} > closed", "abs(amount) * {0} > customer"})
    EXPECT_FALSE(IsGroupRefused(CombineTests(test))) << test;
}

TEST(EncodedValuesTest, OffsetsNarrowABucket) {
  const auto is_refused = [](const char* groups, int offset_count) {
    return IsRefusedAsRowLevel(
        fmt::format("SELECT DISTINCT k, {} FROM loans, range({}) t(k)", groups, offset_count));
  };
  for (const char* groups : {"round(amount - 7 * k, -3)", "customer, last_day(opened - k::INTEGER)"}) {
    EXPECT_TRUE(is_refused(groups, 31)) << groups;
    EXPECT_FALSE(is_refused(groups, 5)) << groups;
  }
  for (const char* groups :
       {"(amount + k) // 100000", "(DATE '2026-01-01' + k::INTEGER - opened) // 30",
        "customer, week(opened), yearweek(opened), date_trunc('week', opened), month(opened)"})
    EXPECT_FALSE(is_refused(groups, 200)) << groups;
}

TEST(EncodedValuesTest, RefusesALengthThatAValueDecides) {
  const std::string text(3000, 'x');
  for (const char* length : {"length(left('{}', amount))", "strlen(substring('{}', amount))",
                             "length(right('{}', amount) || 'y')"})
    EXPECT_TRUE(IsGroupRefused(fmt::format(fmt::runtime(length), text))) << length;
  for (const char* length : {"length(name)", "length(printf('%d', amount))", "length(amount::VARCHAR)",
                             "length(replace(name, ' ', ''))"})
    EXPECT_FALSE(IsGroupRefused(length)) << length;
}

}  // namespace
}  // namespace tercet
