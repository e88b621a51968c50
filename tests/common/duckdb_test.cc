#include "common/duckdb.h"

#include <gmock/gmock.h>

#include <chrono>
#include <future>

namespace tercet {
namespace {

using ::testing::ElementsAre;

class DuckDbTest : public ::testing::Test {
 protected:
  std::optional<DuckDbErrorKind> GetErrorKind(const std::string& sql) {
    try {
      connection_.Execute(sql);
    } catch (const DuckDbError& error) {
      return error.GetKind();
    }
    return std::nullopt;
  }

  DuckDbConnection connection_{DuckDbDatabase({.memory_limit_bytes = 64 << 20})};
};

TEST_F(DuckDbTest, RoundTripsTheExtremesOfEveryExactType) {
  for (const char* name : {"BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT", "UTINYINT",
                           "USMALLINT", "UINTEGER", "UBIGINT", "UHUGEINT", "DECIMAL(4,1)", "DECIMAL(18,2)",
                           "DECIMAL(38,0)", "DECIMAL(38,38)", "DATE", "TIMESTAMP"}) {
    const SqlType type = ParseType(name);
    const Range range = GetTypeRange(type);
    const RowSet expected{{"x"}, {type}, {{range.minimum}, {SqlValue()}, {BigInt(1)}, {range.maximum}}};
    connection_.CreateTable("t", expected);
    const RowSet actual = connection_.QueryRows("SELECT * FROM t");
    EXPECT_EQ(actual.column_types, expected.column_types) << name;
    EXPECT_EQ(actual.rows, expected.rows) << name;
  }
}

TEST_F(DuckDbTest, RoundTripsStringsDoublesAndOtherTypes) {
  const RowSet expected{{"a \"b\"", "real", "period"},
                        {kVarcharType, kDoubleType, ParseType("INTERVAL")},
                        {{std::string("it's \\ \0 é", 11), 0.1, std::string("1 month")},
                         {std::string(), -std::numeric_limits<double>::infinity(), SqlValue()},
                         {SqlValue(), 5e-324, std::string("00:00:01")}}};
  connection_.CreateTable("t", expected);
  const RowSet actual = connection_.QueryRows("SELECT * FROM t;");
  EXPECT_EQ(actual.column_names, expected.column_names);
  EXPECT_EQ(actual.column_types, expected.column_types);
  EXPECT_EQ(actual.rows, expected.rows);
}

TEST_F(DuckDbTest, StreamsTypedBatches) {
  ResultStream stream =
      connection_.StreamQuery("SELECT i, CASE WHEN i % 2 = 0 THEN 'x' || i END FROM range(5000) t(i)");
  EXPECT_THAT(stream.GetColumnTypes(), ElementsAre(kBigintType, kVarcharType));
  int64_t row_count = 0;
  while (const auto batch = stream.ReadBatch()) {
    for (size_t row = 0; row < batch->GetRowCount(); ++row, ++row_count) {
      ASSERT_EQ(static_cast<int64_t>(batch->GetColumn(0).GetInteger(row)), row_count);
      ASSERT_EQ(batch->GetColumn(1).IsNull(row), row_count % 2 == 1);
      if (row_count % 2 == 1) continue;
      ASSERT_EQ(batch->GetColumn(1).GetString(row), "x" + std::to_string(row_count));
    }
  }
  EXPECT_EQ(row_count, 5000);
  EXPECT_FALSE(stream.ReadBatch());
}

TEST_F(DuckDbTest, ClassifiesErrors) {
  EXPECT_EQ(GetErrorKind("SELECT 'x'::INTEGER"), DuckDbErrorKind::kData);
  EXPECT_EQ(GetErrorKind("SELECT i::INTEGER * 1000 FROM range(3000000) t(i)"), DuckDbErrorKind::kData);
  EXPECT_EQ(GetErrorKind("SELEC 1"), DuckDbErrorKind::kStatement);
  EXPECT_EQ(GetErrorKind("SELECT * FROM missing"), DuckDbErrorKind::kStatement);
  EXPECT_EQ(GetErrorKind("SELECT * FROM read_csv('input.csv')"), DuckDbErrorKind::kStatement);
  EXPECT_EQ(GetErrorKind("SELECT list(i) FROM range(100000000) t(i)"), DuckDbErrorKind::kLimitExceeded);
  EXPECT_EQ(GetErrorKind("SELECT 1; SELECT 2"), std::nullopt);
}

TEST_F(DuckDbTest, CancelsOnlyTheRunningStatement) {
  auto kind = std::async([this] { return GetErrorKind("SELECT sum(i) FROM range(1000000000000000) t(i)"); });
  while (kind.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) connection_.Cancel();
  EXPECT_EQ(kind.get(), DuckDbErrorKind::kInterrupted);
  EXPECT_EQ(GetErrorKind("SELECT 1"), std::nullopt);
}

}  // namespace
}  // namespace tercet
