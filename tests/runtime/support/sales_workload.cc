#include "tests/runtime/support/sales_workload.h"

#include <gtest/gtest.h>

#include <array>

#include "common/duckdb.h"

namespace tercet {
namespace {

constexpr const char* kSchema = "CREATE TABLE sales (customer_id INTEGER NOT NULL, amount INTEGER NOT NULL);";
constexpr const char* kFederation = R"(
schema = "schema.sql"
computing_parties = ["office", "north", "helper"]
recipients = ["office"]
organizations = { office = {}, north = {}, helper = {}, south = {}, registry = {}, observer = {} }

[tables.sales]
owners = ["north", "south"]
keys = [["customer_id"]]
ranges.customer_id = [0, 4000]
ranges.amount = [-1000, 1000]
visible_to.customer_id = ["registry"]
)";

const std::map<std::string, std::string> kOwnerRows = {
    {"north", "SELECT hash(i) % 900, (hash(i + 1) % 1500)::INTEGER - 500 FROM range(9000) AS t(i)"},
    {"south", "SELECT 500 + hash(i) % 700, (hash(i + 2) % 900)::INTEGER - 300 FROM range(5000) AS t(i)"}};

// The last query reads a broadcast value, so it has a stage after the first gather.
constexpr std::array<const char*, kSalesQueryCount> kQueries = {
    "SELECT SUM(amount), COUNT(*) FROM sales",
    "SELECT SUM(amount) AS total FROM sales GROUP BY customer_id ORDER BY total DESC LIMIT 5",
    "SELECT COUNT(*) FROM (SELECT SUM(amount) AS total FROM sales GROUP BY customer_id) "
    "WHERE total * 1000 > (SELECT SUM(amount) FROM sales)"};

Federation LoadSalesFederation() {
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "schema.sql", kSchema);
  WriteFileAtomically(directory.GetPath() / "federation.toml", kFederation);
  return LoadFederation(directory.GetPath() / "federation.toml");
}

}  // namespace

const TestFederation& GetSalesData() {
  static const auto kData = [] {
    auto data = std::make_unique<TestFederation>(LoadSalesFederation(), 2);
    for (const auto& [owner, query] : kOwnerRows) data->AddQuery("sales", owner, query);
    return data;
  }();
  return *kData;
}

BatchSpec MakeSalesBatch(const std::string& batch_id) {
  BatchSpec spec{.batch_id = batch_id,
                 .catalog = GetSalesData().GetCatalog(),
                 .options = {.recipient = "office", .hash_seed = 7, .partition_rows = 512}};
  for (const char* sql : kQueries) spec.queries.push_back({"q" + std::to_string(spec.queries.size()), sql});
  return spec;
}

void ExpectSalesAnswers(TestCluster& cluster, const std::string& batch_id) {
  DuckDbConnection reference{DuckDbDatabase()};
  reference.Execute(kSchema);
  for (const auto& [owner, query] : kOwnerRows) reference.Execute("INSERT INTO sales " + query);
  for (size_t query = 0; query < kSalesQueryCount; ++query) {
    const TestCluster::Result result = cluster.WaitForResult(batch_id, query);
    EXPECT_EQ(result.failure, std::nullopt) << kQueries[query];
    EXPECT_EQ(result.answer.rows.rows, reference.QueryRows(kQueries[query]).rows) << kQueries[query];
  }
}

}  // namespace tercet
