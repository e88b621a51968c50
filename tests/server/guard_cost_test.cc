// The bytes that the guard against values of single rows adds to reports and nights, at full scale.
#include <gtest/gtest.h>

#include "common/files.h"
#include "compiler/compiler.h"
#include "server/plans/manifest_file.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

struct GuardCost {
  size_t guarded_count = 0;  // the reports that are no detail
  uint64_t unguarded_bytes = 0;
  uint64_t guarded_bytes = 0;
};

GuardCost MeasureGuardCost(const fs::path& directory, const std::string& policy,
                           const std::vector<QueryText>& queries) {
  Federation federation = LoadFederation(directory / (policy + ".toml"));
  // Most workloads set this for every table, which leaves nothing to guard.
  for (auto& [name, table] : federation.tables) table.allow_row_level_release = false;
  const Catalog catalog = MakeCatalog(federation, ReadManifestFile(directory / "manifests.json", federation));
  CompileOptions options{.recipient = federation.recipients.front()};
  const BatchPlan unguarded = CompileBatch(catalog, queries, options);
  for (const QueryPlan& query : unguarded.queries) {
    if (!query.refusal && query.detail.empty()) options.guarded_queries.insert(query.name);
  }
  const BatchPlan guarded = CompileBatch(catalog, queries, options);
  for (size_t index = 0; index < queries.size(); ++index)
    EXPECT_EQ(guarded.queries[index].refusal, unguarded.queries[index].refusal) << queries[index].name;
  std::cout << directory.filename().string() << ' ' << policy << ": " << options.guarded_queries.size()
            << " of " << queries.size() << " reports guarded, " << unguarded.cost.bytes << " -> "
            << guarded.cost.bytes << " bytes\n";
  return {options.guarded_queries.size(), unguarded.cost.bytes, guarded.cost.bytes};
}

// The example's own reports are all detail. Each limit is a quarter above the figure in
// journal/bugs/bug_611_guard_cost.md.
TEST(GuardCostTest, PlainReportsOnTheExampleKeepTheirRecordedCost) {
  const std::string joined = " FROM loans JOIN counterparties USING (counterparty_id) GROUP BY 1";
  const std::vector<std::pair<std::string, uint64_t>> reports = {
      {"SELECT currency, count(*), sum(outstanding_amount) FROM loans GROUP BY 1", 250'000},
      {"SELECT currency, count(*), avg(interest_rate), avg(collateral_value) FROM loans GROUP BY 1",
       1'100'000},
      {"SELECT product_type, count(*), count(DISTINCT counterparty_id) FROM loans GROUP BY 1", 4'200'000'000},
      {"SELECT sector, count(*), sum(outstanding_amount)" + joined, 19'000'000'000},
  };
  for (const auto& [sql, max_bytes] : reports) {
    SCOPED_TRACE(sql);
    const GuardCost cost =
        MeasureGuardCost(fs::path(TERCET_SOURCE_DIRECTORY) / "examples/nightly", "hybrid", {{"report", sql}});
    EXPECT_EQ(cost.guarded_count, 1);
    EXPECT_GT(cost.guarded_bytes, cost.unguarded_bytes);
    EXPECT_LE(cost.guarded_bytes, max_bytes);
  }
}

// Disabled because it takes minutes. It shows bug 611.
TEST(GuardCostTest, DISABLED_AddsAtMostFivePercentToEachNight) {
  std::set<fs::path> directories(
      fs::directory_iterator(fs::path(TERCET_SOURCE_DIRECTORY) / "tests/workloads"), {});
  directories.insert(fs::path(TERCET_SOURCE_DIRECTORY) / "examples/nightly");
  size_t guarded_count = 0;
  for (const fs::path& directory : directories) {
    if (!fs::exists(directory / "manifests.json")) continue;
    std::vector<QueryText> queries;
    for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(directory / "queries"), {}))
      queries.push_back({path.stem(), ReadFile(path)});
    for (const char* policy : {"hybrid", "strict"}) {
      const GuardCost cost = MeasureGuardCost(directory, policy, queries);
      EXPECT_LE(cost.guarded_bytes, cost.unguarded_bytes / 100 * 105) << directory << ' ' << policy;
      guarded_count += cost.guarded_count;
    }
  }
  EXPECT_GT(guarded_count, 0);
}

}  // namespace
}  // namespace tercet
