#include "compiler/size_statistics.h"

#include <gmock/gmock.h>

#include "compiler/compiler.h"
#include "compiler/import/importer.h"
#include "plan/analysis/relation_signature.h"
#include "plan/public_database.h"
#include "tests/compiler/support/large_catalog.h"

namespace tercet {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

const std::string kLargeBorrowers =
    "SELECT count(*) FROM (SELECT counterparty_id FROM loans WHERE days_past_due > 90 "
    "GROUP BY counterparty_id HAVING sum(outstanding_amount) > 1000)";

class SizeStatisticsTest : public ::testing::Test {
 protected:
  SizeStatisticsTest() { catalog_.federation.size_disclosure = SizeDisclosure::kApprovedQueries; }

  std::string GetRelationId(const std::string& sql) {
    PlanAnalyzer analyzer(catalog_, database_);
    return analyzer.GetSignature(ImportQuery(database_, catalog_, sql).root).id;
  }

  std::vector<std::string> DescribeStatistics(const std::string& sql) {
    std::vector<std::string> descriptions;
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer_, sql))
      descriptions.push_back(DescribeSizeStatistic(statistic, catalog_.federation));
    return descriptions;
  }

  // The catalog after every owner has published the floor for each statistic of `sql`.
  Catalog PublishFloors(const std::string& sql) {
    Catalog catalog = catalog_;
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer_, sql)) {
      for (const std::string& owner : analyzer_.GetPlacement(statistic.relation).owners)
        catalog.size_bounds[statistic.id][owner] = GetSizeBoundFloor(statistic.kind);
    }
    return catalog;
  }

  Catalog catalog_ = MakeLargeCatalog();
  PublicDatabase database_{catalog_};
  PlanAnalyzer analyzer_{catalog_, database_};
};

QueryPlan CompileQuery(const Catalog& catalog, const std::string& sql) {
  return CompileBatch(catalog, {{"query", sql}}, {.recipient = "office"}).queries.front();
}

TEST_F(SizeStatisticsTest, AFilterThatCanFailLowersTheSizesBelowAJoin) {
  EXPECT_THAT(DescribeStatistics("SELECT sector, median(outstanding_amount) FROM loans JOIN counterparties "
                                 "USING (counterparty_id) WHERE ln(length(product_type)) > 2 GROUP BY 1"),
              Contains(HasSubstr("ln(")));
}

TEST_F(SizeStatisticsTest, NoStatisticCountsTheRowsThatPassACaseOfAFormula) {
  EXPECT_THAT(
      DescribeStatistics("SELECT count(*) FROM loans JOIN counterparties USING (counterparty_id) "
                         "WHERE days_past_due > 90 AND outstanding_amount > if(is_on_watch_list, 1, 500)"),
      ::testing::AllOf(Contains(HasSubstr("days_past_due")), Not(Contains(HasSubstr("Join")))));
}

TEST_F(SizeStatisticsTest, NoStatisticCountsTheRowsOfAChosenCustomer) {
  const auto describe_filtered_rows = [&](const std::string& condition) {
    return DescribeStatistics("SELECT median(outstanding_amount) FROM loans WHERE " + condition);
  };
  for (const char* condition : {
           "counterparty_id = 'X'",
           "counterparty_id IN ('X', 'Y') AND days_past_due > 0",
           "counterparty_id >= 'X' AND counterparty_id < 'X0'",
           "NOT counterparty_id <> 'X' OR days_past_due < 0",
           "md5(counterparty_id) = 'X'",
           "counterparty_id LIKE '529900T8BM49%'",
           "counterparty_id IN (VALUES ('X'), ('Y'))",
           "counterparty_id IN (SELECT sector FROM stress_scenarios)",
           ("counterparty_id IN (SELECT counterparty_id FROM trades WHERE trade_id = 7 AND bank_id = "
            "loans.bank_id)"),
       }) {
    EXPECT_THAT(describe_filtered_rows(condition), Not(Contains(AnyOf(HasSubstr("where"), HasSubstr(";")))))
        << condition;
  }
  for (const char* condition : {"days_past_due = 0", "origination_date = DATE '2026-12-31'",
                                "outstanding_amount % 1000 = 0", "counterparty_id LIKE 'DE%'"})
    EXPECT_THAT(describe_filtered_rows(condition), Contains(HasSubstr("where"))) << condition;
}

// The descriptions of the statistics under `condition`, in which `x` is a stored DECIMAL(`precision`,2).
std::vector<std::string> DescribeAmountStatistics(Catalog catalog, int precision,
                                                  const std::string& condition) {
  for (ColumnDefinition& column : catalog.federation.tables.at("loans").columns) {
    if (column.name == "outstanding_amount") column.type = MakeDecimalType(precision, 2);
  }
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  const std::string sql =
      "SELECT median(x) FROM (SELECT outstanding_amount AS x, interest_rate AS rate FROM loans) WHERE " +
      condition;
  std::vector<std::string> descriptions;
  for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql))
    descriptions.push_back(DescribeSizeStatistic(statistic, catalog.federation));
  return descriptions;
}

// Most arithmetic on a DECIMAL(18,2) can overflow, which alone excludes it. On a DECIMAL(12,2) it cannot.
TEST_F(SizeStatisticsTest, NoStatisticCountsTheRowsOfAChosenAmount) {
  const auto expect_statistics = [&](const std::string& condition, const auto& matcher) {
    for (const int precision : {12, 18})
      EXPECT_THAT(DescribeAmountStatistics(catalog_, precision, condition), matcher)
          << condition << ", precision " << precision;
  };
  for (const char* condition : {"abs(x - 4711.13) < 0.001",
                                "x BETWEEN 4711.125 AND 4711.135",
                                "x >= 4711.13 AND x <= 4711.13",
                                "x > 4711 AND x < 4712",
                                "(x - 4711.13) * (x - 4711.13) < 0.0001",
                                "x + 1 = 4712.13",
                                "round(x) = 4711",
                                "x % 4711.13 = 0",
                                "x % 1000000 = 4711.13",
                                "ln(x) > 8.4576 AND x < 4711.14",
                                "1 / (x - 4711.125) > 100",
                                "sign(x - 4711.13) = 0",
                                "x::VARCHAR LIKE '4711%'",
                                "rate BETWEEN 0.04711 AND 0.04712",
                                "TRY_CAST((x - 4711.13) * 10000 AS TINYINT) IS NOT NULL",
                                "TRY(((x - 4711.13) * 10000)::TINYINT) IS NOT NULL",
                                "TRY_CAST((x - 4711.13) * 10000 AS TINYINT) > -9",
                                "(x - 4711.13) / 0 > 'inf'::DOUBLE",
                                "(x - 4711.13) * 'inf'::DOUBLE > 'inf'::DOUBLE",
                                "exp(-greatest((x - 4711.13) / 0, 0)) > 5",
                                "ln(x / 4711.13) / (rate * 0) > 'inf'::DOUBLE",
                                "sqrt(x - 4711.125) > 0.1",
                                "ln(x - 4711.125) > -4",
                                "ln(x) > -4",
                                "ln(x * rate) > 15",
                                "x * rate > 100",
                                "x > 1000 * rate",
                                "x / 12 > 392.5937 AND x < 4711.135",
                                "round(x * 3.815839e304, -1) > 1.797691e308",
                                "round(x * 3.815839e304, -1 - (rate > 0)::INTEGER) > 1.797691e308",
                                "(x * 1000 - 4711130)::TINYINT > 100",
                                "round(4711.13 - x, 2)::UINTEGER > 0",
                                "(x * 6.9552)::SMALLINT < 32767",
                                "(x * 2.12263)::DECIMAL(38,34) < 9999.99"})
    expect_statistics(condition, Not(Contains(HasSubstr("where"))));
  for (const char* condition :
       {"x > 0", "x BETWEEN 1000 AND 5000", "rate BETWEEN 0.01 AND 0.05", "x * rate::DOUBLE > 100",
        "abs(x) > 1000", "x > 1000 * rate::DOUBLE", "round(x / 12) > 15", "x / 12 - 50 > 100",
        "x > 0 AND rate > 0.05", "round(x / 12, 2) > 15"})
    expect_statistics(condition, Contains(HasSubstr("where")));
}

TEST_F(SizeStatisticsTest, NoKeyCountsTheRowsOfAChosenCustomer) {
  const auto describe_key = [&](const std::string& condition) {
    return DescribeStatistics(
        "SELECT max(n) FROM (SELECT count(*) n FROM loans GROUP BY outstanding_amount * (" + condition +
        ")::INTEGER)");
  };
  EXPECT_THAT(describe_key("currency = 'EUR'"), Contains(HasSubstr("EUR")));
  EXPECT_THAT(describe_key("counterparty_id = 'ACME'"), Not(Contains(HasSubstr("ACME"))));
}

TEST_F(SizeStatisticsTest, NoStatisticTestsAStringWithManyValues) {
  for (auto& [owner, manifest] : catalog_.manifests.at("trades")) manifest.columns[4].has_few_values = false;
  const std::string sql = "SELECT median(notional_amount) FROM trades WHERE ";
  for (const char* condition : {"product_type LIKE 'Name 777'", "trim(product_type) = 'Name 777'",
                                "contains(product_type, '777')", "product_type BETWEEN 'N7' AND 'N8'"})
    EXPECT_THAT(DescribeStatistics(sql + condition), Not(Contains(HasSubstr("where")))) << condition;
  EXPECT_THAT(DescribeStatistics(sql + "product_type LIKE 'FX%'"), Contains(HasSubstr("where")));
}

TEST_F(SizeStatisticsTest, NoStatisticCountsOneRowManyTimes) {
  const auto describe_join = [&](const std::string& other) {
    return DescribeStatistics("SELECT median(l.outstanding_amount + x) FROM loans l, " + other +
                              " AND l.days_past_due = 777");
  };
  for (const char* other :
       {"range(100000) r(x) WHERE true", "range(0, 100000, 10) r(x) WHERE x < outstanding_amount",
        "(SELECT a.range * b.range AS x FROM range(60) a, range(60) b) WHERE true",
        "(SELECT bank_id, trade_id AS x FROM trades) t WHERE t.bank_id = l.bank_id"})
    EXPECT_THAT(describe_join(other), Not(Contains(HasSubstr("Join")))) << other;
  EXPECT_THAT(describe_join("range(12) r(x) WHERE true"), Contains(HasSubstr("Join")));
}

TEST_F(SizeStatisticsTest, AManyToManyJoinKeepsABoundAfterItsPublicTableChanges) {
  for (const std::string condition : {"true", "outstanding_amount * eur_rate > 100"}) {
    const std::string sql =
        "WITH e AS (SELECT counterparty_id, outstanding_amount * eur_rate AS v FROM loans JOIN fx_rates "
        "USING "
        "(currency) WHERE " +
        condition +
        ") SELECT count(*) FROM e x JOIN e y USING (counterparty_id) "
        "WHERE x.v + y.v > 9 AND x.v > y.v * 2";
    Catalog catalog = PublishFloors(sql);
    catalog.public_rows.at("fx_rates").front().back() = BigInt(123);
    EXPECT_EQ(CompileQuery(catalog, sql).refusal, std::nullopt) << condition;
  }
}

TEST_F(SizeStatisticsTest, SignatureIgnoresJoinOrderAndFilterPosition) {
  const std::string id =
      GetRelationId("SELECT 1 FROM loans l JOIN fx_rates f ON l.currency = f.currency WHERE eur_rate > 1");
  EXPECT_EQ(
      GetRelationId("SELECT l.* FROM fx_rates f, loans l WHERE 1 < eur_rate AND f.currency = l.currency"),
      id);
  EXPECT_EQ(GetRelationId("SELECT 1 FROM loans JOIN (FROM fx_rates WHERE eur_rate > 1) USING (currency)"),
            id);
  EXPECT_NE(GetRelationId("SELECT 1 FROM loans JOIN fx_rates USING (currency)"), id);
  EXPECT_NE(
      GetRelationId("SELECT 1 FROM loans LEFT JOIN (FROM fx_rates WHERE eur_rate > 1) USING (currency)"), id);
}

TEST_F(SizeStatisticsTest, SignatureIncludesPublicRows) {
  const std::string sql = "SELECT 1 FROM loans JOIN fx_rates USING (currency)";
  const std::string id = GetRelationId(sql);
  catalog_.public_rows.at("fx_rates").pop_back();
  EXPECT_NE(GetRelationId(sql), id);
}

TEST_F(SizeStatisticsTest, CountsGroupsButNotRowsBelowAggregate) {
  EXPECT_THAT(DescribeStatistics(kLargeBorrowers),
              ElementsAre("distinct (loans.counterparty_id) of loans where loans.days_past_due > 90"));
  EXPECT_THAT(
      DescribeStatistics("SELECT currency, count(*) FROM loans WHERE days_past_due > 90 GROUP BY currency"),
      ElementsAre());
}

TEST_F(SizeStatisticsTest, SkipsPublicJoinThatRepeatsRows) {
  catalog_.federation.tables.at("fx_rates").unique_keys.clear();
  catalog_.public_rows.at("fx_rates").push_back(catalog_.public_rows.at("fx_rates").front());
  EXPECT_THAT(DescribeStatistics("SELECT count(DISTINCT counterparty_id) FROM loans JOIN fx_rates USING "
                                 "(currency) WHERE eur_rate > 1"),
              Not(Contains(HasSubstr("fx_rates"))));
}

TEST_F(SizeStatisticsTest, FilteredKeysGetObliviousIndex) {
  const QueryPlan unbounded = CompileQuery(catalog_, kLargeBorrowers);
  const QueryPlan bounded = CompileQuery(PublishFloors(kLargeBorrowers), kLargeBorrowers);
  EXPECT_THAT(unbounded.steps, Contains(HasSubstr("hybrid key index")));
  EXPECT_THAT(bounded.steps, Not(Contains(HasSubstr("hybrid key index"))));
  EXPECT_LT(bounded.cost.shared_rows, 8 * kSizeBoundFloor);
  EXPECT_LT(bounded.cost.bytes, unbounded.cost.bytes / 2);
}

TEST_F(SizeStatisticsTest, SmallJoinSideCompactsBeforeSort) {
  const std::string sql =
      "SELECT max(gap) FROM (SELECT debt - lag(debt) OVER (ORDER BY debt) AS gap FROM "
      "(SELECT counterparty_id, sum(outstanding_amount) AS debt FROM loans GROUP BY ALL) "
      "JOIN counterparties USING (counterparty_id) WHERE country = 'DE')";
  const QueryPlan bounded = CompileQuery(PublishFloors(sql), sql);
  ASSERT_FALSE(bounded.refusal);
  EXPECT_LT(bounded.cost.bytes, CompileQuery(catalog_, sql).cost.bytes * 2 / 3);
}

TEST_F(SizeStatisticsTest, OwnerWithoutBoundKeepsItsManifest) {
  Catalog catalog = PublishFloors(kLargeBorrowers);
  catalog.size_bounds.begin()->second.erase("bank1");
  PlanAnalyzer analyzer(catalog, database_);
  const PlanPtr keys =
      ImportQuery(database_, catalog,
                  "SELECT bank_id, counterparty_id FROM loans WHERE days_past_due > 90 GROUP BY ALL")
          .root;
  EXPECT_EQ(analyzer.GetRowBound(keys, "bank1"), kLargeKeyBound);
  EXPECT_EQ(analyzer.GetRowBound(keys, "bank2"), kSizeBoundFloor);
}

}  // namespace
}  // namespace tercet
