// Compares the circuits with DuckDB itself, bit for bit.
#include "secure/expressions/double_circuits.h"

#include <gtest/gtest.h>

#include <bit>

#include "common/duckdb.h"
#include "mpc/circuits/clear_evaluator.h"
#include "tests/mpc/support/circuit_testing.h"

namespace tercet {
namespace {

class DoubleCircuitsTest : public testing::Test {
 protected:
  // Seeded values of `type`, each with an index, in the table `samples`.
  std::vector<BigInt> StoreSamples(const SqlType& type, size_t count) {
    const Range range = GetTypeRange(type);
    std::vector<BigInt> values = MakeTestIntegers(range.GetBitWidth(), range.IsSigned(), count);
    for (const int distance : {-1, 0, 1, 2}) {
      values.insert(values.end(), {GetPowerOfTwo(53) + distance, -GetPowerOfTwo(53) - distance,
                                   -GetPowerOfTwo(64) + distance});
    }
    std::erase_if(values, [&](const BigInt& value) { return !range.Contains({value, value}); });
    std::vector<SqlRow> rows;
    rows.reserve(values.size());
    for (const BigInt& value : values) {
      rows.push_back({BigInt(rows.size()), value});
    }
    connection_.QueryRows("DROP TABLE IF EXISTS samples");
    connection_.CreateTable("samples", {{"row_index", "x"}, {kBigintType, type}, {}});
    connection_.InsertRows("samples", {kBigintType, type}, rows);
    return values;
  }

  std::vector<BigInt> QueryDoubleBits(const std::string& sql) {
    std::vector<BigInt> results;
    for (const SqlRow& row : connection_.QueryRows(sql).rows) {
      results.emplace_back(std::bit_cast<uint64_t>(std::get<double>(row[0])));
    }
    return results;
  }

  DuckDbConnection connection_{DuckDbDatabase({.thread_count = 1})};
};

TEST_F(DoubleCircuitsTest, CastsToDouble) {
  for (const char* name : {"BIGINT", "UBIGINT", "HUGEINT", "UHUGEINT", "DECIMAL(9,2)", "DECIMAL(18,2)",
                           "DECIMAL(18,17)", "DECIMAL(20,1)", "DECIMAL(38,0)", "DECIMAL(38,8)",
                           "DECIMAL(38,17)", "DECIMAL(38,25)", "DECIMAL(38,37)"}) {
    const SqlType type = ParseType(name);
    const Range range = GetTypeRange(type);
    const TestCircuit circuit({range.GetBitWidth()}, [&](auto& builder, auto& words) {
      return PackDouble(builder, CastToDouble(builder, {words[0], range.IsSigned()}, type));
    });
    const std::vector<BigInt> values = StoreSamples(type, 1500);
    const std::vector<BigInt> expected = QueryDoubleBits("SELECT x::DOUBLE FROM samples ORDER BY row_index");
    for (size_t row = 0; row < values.size(); ++row) {
      ASSERT_EQ(std::bit_cast<uint64_t>(CastConstantToDouble(values[row], type)), expected[row])
          << values[row] << " as " << name;
      ASSERT_EQ(circuit.Evaluate({values[row]}), expected[row]) << values[row] << " as " << name;
    }
  }
}

}  // namespace
}  // namespace tercet
