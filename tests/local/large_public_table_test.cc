// A public table whose rows are in segments, and not in the catalog.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/error.h"
#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kSchema = R"(
  CREATE TABLE securities (isin VARCHAR NOT NULL, parent VARCHAR, sector VARCHAR, issuer INTEGER, price DECIMAL(9,2));
  CREATE TABLE positions (isin VARCHAR, sector VARCHAR, quantity INTEGER);
)";
const std::string kDeclarations = R"(
  [tables.securities]
  public = true
  publisher = "c"
  unique = [["isin"]]
  domains.parent = "securities.isin"
  [tables.positions]
  owners = ["a", "b"]
  keys = [["isin"]]
  domains.isin = "securities.isin"
  domains.sector = "securities.sector"
  allow_row_level_release = true
)";

class LargePublicTableTest : public testing::Test {
 protected:
  LargePublicTableTest() {
    connection_.Execute(kSchema);
    AddRows("securities", "c",
            "SELECT 'X' || range, 'X' || nullif(range // 9, 0), 'S' || nullif(range % 5, 0), range % 4500, "
            "range / 4 FROM range(6000)");
  }

  void AddRows(const std::string& table, const std::string& owner, const std::string& query) {
    federation_.AddQuery(table, owner, query);
    connection_.Execute(fmt::format("INSERT INTO {} {}", table, query));
  }

  TestFederation federation_{MakeFederation(kSchema, kDeclarations), 2};
  DuckDbConnection connection_{DuckDbDatabase()};
};

TEST_F(LargePublicTableTest, HasStatisticsInsteadOfRows) {
  EXPECT_THAT(federation_.GetCatalog().public_rows, testing::IsEmpty());
  const PublicTableStatistics& statistics = federation_.GetCatalog().public_statistics.at("securities");
  EXPECT_EQ(statistics.row_count, 6000);
  EXPECT_EQ(statistics.columns[0].values, std::nullopt);
  EXPECT_EQ(statistics.columns[2].values, (SqlRow{"S1", "S2", "S3", "S4"}));
  EXPECT_TRUE(statistics.columns[2].has_nulls);
  EXPECT_EQ(statistics.columns[3].distinct_count, 4500);
  EXPECT_EQ(statistics.columns[4].maximum, SqlValue(BigInt(149'975)));
}

TEST_F(LargePublicTableTest, ServesAsADomain) {
  EXPECT_THAT(
      [&] { AddRows("positions", "a", "VALUES ('X1', 'S1', 1), (NULL, NULL, 1), ('X6000', 'S1', 1)"); },
      ThrowsMessage<UserError>(
          HasSubstr("row 3, column isin: the value X6000 is outside the declared domain")));
  EXPECT_THAT([&] { AddRows("positions", "a", "VALUES ('X1', 'S0', 1)"); },
              ThrowsMessage<UserError>(HasSubstr("column sector")));
  AddRows("positions", "a", "VALUES ('X1', 'S1', 1)");
  EXPECT_EQ(federation_.GetCatalog().manifests.at("positions").at("a").columns[0].max_length, 8);
}

TEST_F(LargePublicTableTest, AnswersEqualDuckDb) {
  AddRows("positions", "a", "SELECT 'X' || range * 7 % 900, 'S1', range % 13 FROM range(5000)");
  AddRows("positions", "b", "SELECT 'X' || nullif(range * 11, 0), 'S2', range FROM range(200)");
  const std::vector<std::string> queries = {
      "SELECT sector, count(*), sum(price) FROM securities GROUP BY 1 ORDER BY 1",
      "SELECT isin, price FROM securities ORDER BY price DESC LIMIT 3",
      R"(SELECT s.sector, sum(quantity * price) FROM positions LEFT JOIN securities s USING (isin)
         GROUP BY 1 ORDER BY 1)",
      R"(SELECT issuer, sum(quantity) FROM positions JOIN securities USING (isin)
         GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5)",
      "SELECT count(*) FROM securities s WHERE NOT EXISTS (FROM positions p WHERE p.isin = s.isin)",
      R"(SELECT sum(price) FROM (SELECT isin FROM positions GROUP BY 1 HAVING sum(quantity) > 40)
         JOIN securities USING (isin))",
      "SELECT count(*) FROM positions WHERE quantity * 100 > (SELECT max(price) FROM securities)"};
  const std::vector<SqlResult> results =
      RunSqlBatch(federation_, federation_.GetCatalog(), queries, {.partition_rows = 4096});
  for (size_t index = 0; index < queries.size(); ++index) {
    ASSERT_EQ(results[index].refusal, std::nullopt) << queries[index];
    EXPECT_EQ(results[index].answer.rows.rows, connection_.QueryRows(queries[index]).rows) << queries[index];
  }
}

// Two aligned blocks, whose keys have a large public domain.
const std::string kSectorChanges = R"(
    SELECT sector, count(*), sum(total * previous) FROM (
      SELECT sector, sum(quantity) AS total, lag(total) OVER (PARTITION BY isin ORDER BY sector) AS previous
      FROM positions WHERE sector IN ('S1', 'S2') GROUP BY isin, sector) GROUP BY 1 ORDER BY 1)";

TEST_F(LargePublicTableTest, ShrunkDomainBoundsNoCompaction) {
  AddRows("positions", "a", "SELECT 'X' || range % 5001, 'S' || range % 2 + 1, range FROM range(8000)");
  AddRows("positions", "b", "SELECT 'X' || nullif(range, 2000), 'S2', 3 FROM range(1000, 6000)");
  const CompileOptions options{.recipient = "a", .partition_rows = 4096, .forces_compaction = true};
  const auto run_query = [&] {
    return RunSqlBatch(federation_, federation_.GetCatalog(), {kSectorChanges}, options).front().answer;
  };
  EXPECT_EQ(run_query().rows.rows, connection_.QueryRows(kSectorChanges).rows);

  federation_.AddQuery("securities", "c",
                       "SELECT 'X' || range, NULL, 'S' || range % 4 + 1, 1, 1 FROM range(4100)");
  const Answer answer = run_query();
  EXPECT_EQ(answer.error, std::nullopt);
  EXPECT_EQ(answer.rows.rows, connection_.QueryRows(kSectorChanges).rows);
}

}  // namespace
}  // namespace tercet
