// No size is measured under joins with public lists that together select one customer (bug 608).
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "compiler/size_statistics.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/public_database.h"
#include "tests/compiler/support/large_catalog.h"

namespace tercet {
namespace {

// The greatest number of joins with customers in a statistic of the loans that `clauses` select. In them,
// {key} is their customer, and {low} and {high} are long lists that have only customer 500 in common.
size_t CountMeasuredListJoins(const std::string& clauses) {
  Catalog catalog = MakeLargeCatalog();
  catalog.federation.size_disclosure = SizeDisclosure::kApprovedQueries;
  for (ColumnDefinition& column : catalog.federation.tables.at("loans").columns) {
    if (column.name == "counterparty_id") column.type = kBigintType;
  }
  catalog.federation.tables["customers"] = {
      .name = "customers",
      .columns = {{.name = "id", .type = kBigintType}, {.name = "parent", .type = kBigintType}},
      .is_public = true,
      .publisher = "office",
      .unique_keys = {{0}}};
  for (int id = 0; id < 1000; ++id) catalog.public_rows["customers"].push_back({BigInt(id), BigInt(id)});
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  const std::string sql = fmt::format(fmt::runtime("SELECT median(outstanding_amount) FROM loans " + clauses),
                                      fmt::arg("key", "counterparty_id"),
                                      fmt::arg("low", "(SELECT id FROM customers WHERE parent <= 500)"),
                                      fmt::arg("high", "(SELECT id FROM customers WHERE parent >= 500)"));
  const auto is_keyed_join = [](const PlanPtr& node) {
    const auto* join = node->GetIf<Join>();
    return join != nullptr && !IsConstant(join->condition);
  };
  size_t join_count = 0;
  for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql))
    join_count =
        std::max<size_t>(join_count, std::ranges::count_if(ListNodes(statistic.relation), is_keyed_join));
  return join_count;
}

TEST(EntitySelectionTest, OneLongListIsMeasured) {
  EXPECT_EQ(CountMeasuredListJoins("WHERE {key} IN {low}"), 1);
}

TEST(EntitySelectionTest, ComputedPrivateKeyIsNotMeasured) {
  EXPECT_EQ(CountMeasuredListJoins("WHERE ({key} - 500) * 1000 IN {low}"), 0);
}

TEST(EntitySelectionTest, InequalityIsNotMeasured) {
  EXPECT_EQ(CountMeasuredListJoins("WHERE {key} >= (SELECT max(id) FROM customers)"), 0);
}

// The number of statistics under `condition`, in which `customer` is an undeclared column of `type`.
size_t CountStatistics(const std::string& type, const std::string& condition) {
  Catalog catalog = MakeLargeCatalog();
  catalog.federation.size_disclosure = SizeDisclosure::kApprovedQueries;
  catalog.federation.tables.at("loans").columns.back() = {.name = "customer", .type = ParseType(type)};
  for (auto& [owner, manifest] : catalog.manifests.at("loans")) manifest.columns.back() = {};
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  return ListSizeStatistics(analyzer, "SELECT median(outstanding_amount) FROM loans WHERE " + condition)
      .size();
}

TEST(EntitySelectionTest, AnUndeclaredIntegerIsMeasuredOnlyUnderListedTests) {
  for (const char* condition :
       {"customer::VARCHAR LIKE '4711'", "abs(customer - 4711) < 1", "customer * 100 BETWEEN 650 AND 750",
        "customer >= 4711 AND customer - 1 < 4711", "sign(customer - 4711) = 0", "customer < 2",
        "customer % 200 = 111 AND customer % 199 = 134", "abs(customer - 4711) < least(days_past_due, 1)"})
    EXPECT_EQ(CountStatistics("INTEGER", condition), 0) << condition;
  for (const char* condition : {"customer > 90", "customer BETWEEN 100 AND 200", "customer % 10 = 0"})
    EXPECT_GT(CountStatistics("INTEGER", condition), 0) << condition;
}

TEST(EntitySelectionTest, AnUndeclaredTimestampIsMeasuredOnlyUnderListedTests) {
  for (const char* condition :
       {"customer::VARCHAR LIKE '2026-01-01 10:00:0_'", "abs(epoch(customer) - 1767261600) < 1",
        "customer BETWEEN '2026-01-01 10:00:00' AND '2026-01-01 10:00:00.000001'"})
    EXPECT_EQ(CountStatistics("TIMESTAMP", condition), 0) << condition;
  for (const char* condition :
       {"customer >= '2026-01-01'", "customer::DATE >= '2026-01-01'", "quarter(customer) = 4"})
    EXPECT_GT(CountStatistics("TIMESTAMP", condition), 0) << condition;
}

TEST(EntitySelectionTest, AnUndeclaredIdOfAnyTypeIsNotMeasured) {
  for (const auto& [type, value] :
       {std::pair("INTEGER", "7"), std::pair("SMALLINT", "7"), std::pair("DECIMAL(12,0)", "7"),
        std::pair("DOUBLE", "7"), std::pair("TIMESTAMP", "'2026-01-01 10:00:00'")}) {
    EXPECT_EQ(CountStatistics(type, std::string("customer = ") + value), 0) << type;
    EXPECT_GT(CountStatistics(type, "customer IS NULL"), 0) << type;
  }
}

class SeveralListsTest : public testing::TestWithParam<const char*> {};

TEST_P(SeveralListsTest, AreNotMeasuredTogether) { EXPECT_LE(CountMeasuredListJoins(GetParam()), 1); }

INSTANTIATE_TEST_SUITE_P(
    Conditions, SeveralListsTest,
    testing::Values("WHERE ({key} IN {low}) = ({key} IN {high})",
                    "WHERE {key} IN {low} AND ({key} IN {high} OR days_past_due = 77)",
                    "WHERE {key} IN {low} AND {key} IN (SELECT id::DECIMAL(22,1) FROM {high})",
                    "WHERE {key} IN {low} AND {key} - 500 IN {low}",
                    "WHERE {key} IN {low} AND {key} >= ANY {high}",
                    "JOIN (FROM customers WHERE parent <= 500) ON {key} = id "
                    "WHERE parent IN {high} OR days_past_due = 77"));

}  // namespace
}  // namespace tercet
