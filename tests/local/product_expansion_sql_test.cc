// Expansion joins that need no sort of their pairs, and the aggregates that reuse their order.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "compiler/size_statistics.h"
#include "plan/public_database.h"
#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

const std::string kSchema =
    "CREATE TABLE claims (owner INTEGER NOT NULL, object INTEGER, day INTEGER, amount DECIMAL(9,2));";
const std::string kDeclarations = R"(
  [tables.claims]
  owners = ["a", "b", "c"]
  owner_column = { name = "owner", values = { a = 1, b = 2, c = 3 } }
  ranges.day = [0, 1000]
  allow_row_level_release = true
)";
const CompileOptions kOptions{.recipient = "a", .partition_rows = 256, .forced_method = "expansion_join"};

std::string FormatJoin(const std::string& type, const std::string& owner_condition) {
  return fmt::format(
      " FROM claims x {} JOIN claims y ON x.object = y.object AND {} AND abs(x.day - y.day) <= 9 ", type,
      owner_condition);
}

std::string FormatTotals(const std::string& groups, const std::string& owner_condition) {
  return fmt::format(
      "SELECT {}, count(*), sum(least(x.amount, y.amount)), max(x.day * y.day){}GROUP BY ALL ORDER BY ALL",
      groups, FormatJoin("INNER", owner_condition));
}

class ProductExpansionSqlTest : public testing::Test {
 protected:
  // Small objects repeat most often. Each owner has duplicate rows, and NULLs in every column.
  ProductExpansionSqlTest() {
    connection_.Execute(kSchema);
    for (const int owner : {1, 2, 3}) {
      const std::string rows = fmt::format(
          "SELECT {0}, nullif(i * i // (30 * {0}), 3), nullif(i * 7 * {0} % 31, 5), nullif(i * 37 % 101, 10) "
          "- 9 "
          "FROM (SELECT range % 38 AS i FROM range(54 - 4 * {0}))",
          owner);
      federation_.AddQuery("claims", std::string(1, static_cast<char>('a' + owner - 1)), rows);
      connection_.Execute("INSERT INTO claims " + rows);
    }
  }

  Catalog ApproveSizes(const std::string& sql, uint64_t pair_count) const {
    const std::map<SizeKind, uint64_t> bounds = {{SizeKind::kRowCount, 50},
                                                 {SizeKind::kDistinctCount, 38},
                                                 {SizeKind::kMaxGroupSize, 14},
                                                 {SizeKind::kPairCount, pair_count}};
    Catalog catalog = federation_.GetCatalog();
    PublicDatabase database(federation_.GetCatalog());
    PlanAnalyzer analyzer(federation_.GetCatalog(), database);
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql, 1)) {
      for (const char* owner : {"a", "b", "c"})
        catalog.size_bounds[statistic.id][owner] = bounds.at(statistic.kind);
    }
    return catalog;
  }

  // Returns the plan's steps.
  std::vector<std::string> ExpectReferenceAnswer(const std::string& sql) {
    SCOPED_TRACE(sql);
    const Catalog catalog = ApproveSizes(sql, 300);
    const SqlResult result = RunSqlBatch(federation_, catalog, {sql}, kOptions).front();
    EXPECT_EQ(result.refusal, std::nullopt);
    EXPECT_EQ(result.answer.error, std::nullopt);
    EXPECT_EQ(result.answer.rows.rows, connection_.QueryRows(sql).rows);
    return CompileBatch(catalog, {{"query", sql}}, kOptions).queries.front().steps;
  }

  TestFederation federation_{MakeFederation(kSchema, kDeclarations), 1};
  DuckDbConnection connection_{DuckDbDatabase()};
};

TEST_F(ProductExpansionSqlTest, AggregateByKeyAndOwnersNeedsNoSort) {
  for (const char* condition : {"x.owner < y.owner", "x.owner >= y.owner"}) {
    for (const char* groups : {"y.object", "x.object, x.owner", "y.owner, x.owner, x.object"}) {
      EXPECT_THAT(
          ExpectReferenceAnswer(FormatTotals(groups, condition)),
          testing::IsSupersetOf({HasSubstr("without sorting them"), HasSubstr("runs of adjacent rows")}))
          << groups;
    }
  }
}

TEST_F(ProductExpansionSqlTest, GroupsThatAreNoRunsAreSorted) {
  for (const std::string& sql : {FormatTotals("x.object, y.owner", "x.owner < y.owner"),
                                 FormatTotals("x.object, x.owner, y.owner", "x.owner <> y.owner"),
                                 FormatTotals("x.object, x.owner, y.owner, x.day", "x.owner < y.owner")})
    EXPECT_THAT(ExpectReferenceAnswer(sql), Not(Contains(HasSubstr("runs of adjacent rows")))) << sql;
}

TEST_F(ProductExpansionSqlTest, OuterJoinsFindTheirUnmatchedRows) {
  for (const char* type : {"LEFT", "FULL"}) {
    EXPECT_THAT(ExpectReferenceAnswer("SELECT count(*), count(y.owner), sum(least(x.amount, y.amount))" +
                                      FormatJoin(type, "x.owner > y.owner")),
                Contains(HasSubstr("without sorting them")));
  }
}

TEST_F(ProductExpansionSqlTest, TooManyPairsAreAnErrorWithoutRows) {
  const std::string sql = FormatTotals("x.owner", "x.owner < y.owner");
  const SqlResult result = RunSqlBatch(federation_, ApproveSizes(sql, 100), {sql}, kOptions).front();
  EXPECT_THAT(result.answer.error, testing::Optional(HasSubstr("partition overflowed")));
  EXPECT_THAT(result.answer.rows.rows, testing::IsEmpty());
}

TEST_F(ProductExpansionSqlTest, OwnersGroupRowsUnlessEachPairReadsBothAmounts) {
  const auto has_owner_counts = Contains(testing::ContainsRegex("Aggregate[^\n]*count"));
  const std::string join = FormatJoin("INNER", "x.owner < y.owner");
  EXPECT_THAT(ExpectReferenceAnswer("SELECT sum(least(x.amount, y.amount))" + join), Not(has_owner_counts));
  EXPECT_THAT(ExpectReferenceAnswer("SELECT sum(least(x.day, y.day))" + join), has_owner_counts);
}

}  // namespace
}  // namespace tercet
