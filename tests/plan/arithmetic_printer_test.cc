#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/duckdb.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

class ArithmeticPrinterTest : public ::testing::Test {
 protected:
  void ExpectResult(Function function, const ExpressionPtr& left, const ExpressionPtr& right,
                    const std::string& type, const BigInt& expected) {
    const std::string sql = PrintExpression(MakeFunction(function, {left, right}, ParseType(type)));
    const RowSet result = connection_.QueryRows("SELECT " + sql);
    EXPECT_EQ(result.column_types[0].name, type) << sql;
    EXPECT_EQ(result.rows[0][0], SqlValue(expected)) << sql;
  }

  static ExpressionPtr MakeNumber(const BigInt& unscaled, const std::string& type) {
    return MakeConstant(unscaled, ParseType(type));
  }

  DuckDbConnection connection_{DuckDbDatabase()};
};

TEST_F(ArithmeticPrinterTest, ComputesOnUnscaledIntegersBeyondTheOperandPrecision) {
  const BigInt large = GetPowerOfTen(18) - 1;
  const ExpressionPtr amount = MakeNumber(large, "DECIMAL(18,2)");
  ExpectResult(Function::kExactMultiply, amount, amount, "DECIMAL(38,4)", large * large);
  ExpectResult(Function::kExactMultiply, amount, MakeNumber(-3, "BIGINT"), "DECIMAL(38,2)", large * -3);
  ExpectResult(Function::kExactMultiply, amount, MakeNumber(-3, "DECIMAL(5,4)"), "HUGEINT", large * -3);
  ExpectResult(Function::kExactMultiply, amount, MakeNumber(100, "INTEGER"), "DECIMAL(38,4)", large * 100);
  ExpectResult(Function::kExactMultiply, MakeNumber(15, "DECIMAL(4,1)"), MakeBoolean(true), "DECIMAL(9,1)",
               15);
  ExpectResult(Function::kExactAdd, amount, amount, "DECIMAL(38,2)", large * 2);
  ExpectResult(Function::kExactAdd, amount, MakeNumber(5, "BIGINT"), "DECIMAL(38,2)", large + 5);
  ExpectResult(Function::kExactAdd, MakeNumber(127, "TINYINT"), MakeNumber(1, "TINYINT"), "BIGINT", 128);
}

TEST_F(ArithmeticPrinterTest, AverageEqualsAvgInEveryBit) {
  // With 20,000 groups, about ten quotients are rounded differently by one rounding step than by two.
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"SMALLINT", "h % 30000"},
      {"INTEGER", "h % 1000000"},
      {"BIGINT", "h"},
      {"HUGEINT", "h::HUGEINT * (h // 99)"},
      {"DECIMAL(4,2)", "h % 9999 * 0.01"},
      {"DECIMAL(18,8)", "h % 1000000000 * 0.00000001"},
      {"DECIMAL(38,8)", "h::DECIMAL(30,0) * 1.23456789"},
      {"DECIMAL(38,20)", "h * 0.00000000000000012347"}};
  for (const auto& [name, value] : cases) {
    const SqlType type = ParseType(name);
    const SqlType sum_type = type.kind == TypeKind::kDecimal ? MakeDecimalType(38, type.scale) : kHugeintType;
    const std::string average = PrintExpression(MakeFunction(
        Function::kFinishAverage,
        {MakeColumn(0, sum_type), MakeColumn(1, kBigintType), MakeConstant({}, type)}, kDoubleType));
    const RowSet mismatches = connection_.QueryRows(fmt::format(
        "WITH hashes AS (SELECT i, (hash(i) >> 1)::BIGINT - 4e18::BIGINT AS h FROM range(70000) t(i)), "
        "inputs AS (SELECT i, CAST({} AS {}) AS x FROM hashes UNION ALL VALUES (-1, NULL), (-2, 0)) "
        "FROM (SELECT sum(x) AS c0, count(x) AS c1, avg(x) AS expected FROM inputs GROUP BY i % 20000) "
        "WHERE expected IS DISTINCT FROM {}",
        value, name, average));
    EXPECT_EQ(mismatches.rows.size(), 0) << name;
  }
}

}  // namespace
}  // namespace tercet
