#include "compiler/compiler.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "compiler/explain.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// The nightly federation, in which each bank has `row_count` rows and `key_count` counterparties per table.
Catalog MakeNightlyCatalog(uint64_t row_count = 4'000'000, uint64_t key_count = 25'000) {
  Catalog catalog = GetSqlDataSet("nightly").catalog;
  for (const char* table : {"loans", "trades"}) {
    for (auto& [owner, manifest] : catalog.manifests.at(table)) {
      manifest.row_bound = row_count;
      manifest.key_bounds = {key_count, 2 * key_count, 4 * key_count};
    }
  }
  Manifest& register_manifest = catalog.manifests.at("counterparties").at("office");
  register_manifest.row_bound = 4 * key_count;
  register_manifest.key_bounds = {4 * key_count, 2 * key_count};
  // The corpus has so few rows that every column has few values.
  for (auto& [table, manifests] : catalog.manifests) {
    for (auto& [owner, manifest] : manifests) {
      for (size_t index = 0; index < manifest.columns.size(); ++index) {
        const ColumnDefinition& column = catalog.federation.tables.at(table).columns[index];
        manifest.columns[index].has_few_values = column.type == kVarcharType && !column.name.ends_with("_id");
      }
    }
  }
  return catalog;
}

Catalog RemoveAnnotations(Catalog catalog) {
  for (auto& [name, table] : catalog.federation.tables) {
    for (ColumnDefinition& column : table.columns) column.visible_to.clear();
  }
  return catalog;
}

std::vector<QueryText> ListReports(const std::string& name_part = "") {
  std::vector<QueryText> queries;
  for (const SqlTestCase& test : ListSqlTests("nightly")) {
    if (test.name.find(name_part) != std::string::npos) queries.push_back({test.name, test.sql});
  }
  return queries;
}

BatchPlan Compile(const Catalog& catalog, const std::vector<QueryText>& queries,
                  std::set<std::string> disabled_passes = {}) {
  return CompileBatch(catalog, queries,
                      {.recipient = "office", .hash_seed = 1, .disabled_passes = std::move(disabled_passes)});
}

std::string GetRefusal(const Catalog& catalog, const std::string& sql) {
  return Compile(catalog, {{"query", sql}}).queries.front().refusal.value_or("");
}

TEST(CompilerTest, TenTimesTheRowsChangesNoReportsSharedRows) {
  const BatchPlan small = Compile(MakeNightlyCatalog(4'000'000), ListReports());
  const BatchPlan large = Compile(MakeNightlyCatalog(40'000'000), ListReports());
  ASSERT_EQ(small.queries.size(), 30);
  for (size_t index = 0; index < small.queries.size(); ++index) {
    SCOPED_TRACE(small.queries[index].name);
    EXPECT_EQ(large.queries[index].refusal, std::nullopt);
    EXPECT_GT(small.queries[index].cost.shared_rows, 0);
    EXPECT_EQ(large.queries[index].cost.shared_rows, small.queries[index].cost.shared_rows);
  }
}

TEST(CompilerTest, WithoutPreAggregationSharedRowsGrowWithTheRows) {
  const auto count_shared_rows = [](uint64_t row_count) {
    return Compile(MakeNightlyCatalog(row_count), ListReports("q08"), {"preaggregate"}).cost.shared_rows;
  };
  EXPECT_GT(count_shared_rows(4'000'000), 5 * count_shared_rows(400'000));
}

TEST(CompilerTest, ManyToManyJoinUnderAnAggregateIsLinearInTheKeys) {
  const QueryCost small = Compile(MakeNightlyCatalog(400'000'000, 100'000), ListReports("q20")).cost;
  const QueryCost large = Compile(MakeNightlyCatalog(400'000'000, 1'000'000), ListReports("q20")).cost;
  EXPECT_NEAR(static_cast<double>(large.shared_rows) / static_cast<double>(small.shared_rows), 10, 1);
  EXPECT_LT(large.bytes, 12 * small.bytes);
  EXPECT_LT(small.shared_rows, 2 * 6 * 100'000 * 1.3);
}

TEST(CompilerTest, AnswerLimitSparesABatchOfAnEarlierRelease) {
  const std::string sql =
      fmt::format("SELECT '{}' AS note, sum(outstanding_amount) FROM loans GROUP BY counterparty_id",
                  std::string(20'000, 'x'));
  const std::vector<QueryText> queries = {{"wide", sql}};
  Catalog catalog = MakeNightlyCatalog();
  for (auto& [name, table] : catalog.federation.tables) table.allow_row_level_release = true;
  CompileOptions options{.recipient = "office"};
  EXPECT_THAT(CompileBatch(catalog, queries, options).queries.at(0).refusal,
              testing::Optional(HasSubstr("at most 512 MiB can be released")));
  options.limits_answer_size = false;
  EXPECT_EQ(CompileBatch(catalog, queries, options).queries.at(0).refusal, std::nullopt);
}

TEST(CompilerTest, AFilterDoesNotChangeTheCost) {
  const auto compile = [](const std::string& predicate) {
    return Compile(MakeNightlyCatalog(),
                   {{"query",
                     "SELECT c.sector, SUM(l.outstanding_amount) FROM loans l JOIN counterparties c "
                     "USING (counterparty_id) WHERE " +
                         predicate + " GROUP BY 1"}})
        .cost;
  };
  const QueryCost narrow = compile("l.days_past_due > 100000");
  const QueryCost wide = compile("l.days_past_due > -100000");
  EXPECT_GT(wide.bytes, 0);
  EXPECT_EQ(narrow.shared_rows, wide.shared_rows);
  EXPECT_EQ(narrow.bytes, wide.bytes);
}

TEST(CompilerTest, QueriesOfABatchShareWork) {
  const std::vector<QueryText> once = ListReports("q16");
  const std::vector<QueryText> twice = {once.front(), {"copy", once.front().sql}};
  EXPECT_LT(Compile(MakeNightlyCatalog(), twice).cost.bytes,
            1.01 * Compile(MakeNightlyCatalog(), once).cost.bytes);

  const BatchPlan plan =
      Compile(MakeNightlyCatalog(), {ListReports("q26").front(), ListReports("q27").front()});
  EXPECT_EQ(plan.hybrid_indexes.size(), 1);
  EXPECT_LT(plan.cost.bytes, plan.queries[0].cost.bytes + plan.queries[1].cost.bytes);
}

TEST(CompilerTest, StrictBatchSortsRelatedKeysOnce) {
  const Catalog catalog = RemoveAnnotations(MakeNightlyCatalog());
  const std::vector<QueryText> queries = {ListReports("q08").front(), ListReports("q14").front(),
                                          ListReports("q17").front()};
  const BatchPlan plan = Compile(catalog, queries);
  uint64_t separate_bytes = 0;
  for (const QueryPlan& query : plan.queries) separate_bytes += query.cost.bytes;
  // The three queries sort 10, 10 and 6 lists' worth of keys alone, and 16 together. Their other sorts order
  // a few result rows.
  const auto is_large_sort = [](const Operation& operation) {
    return operation.Is<operation::Sort>() && operation.shape.GetTotalRowCount() > 1000;
  };
  EXPECT_EQ(std::ranges::count_if(plan.program.operations, is_large_sort), 1);
  EXPECT_LT(plan.cost.bytes, separate_bytes);
}

TEST(CompilerTest, PlanSizeDoesNotDependOnTheRowCount) {
  const auto count_operations = [](uint64_t key_count) {
    return Compile(MakeNightlyCatalog(400'000'000, key_count), ListReports("q08")).program.operations.size();
  };
  // Both exceed the row counts from which sums use protocols with more operations, such as RestartRing.
  EXPECT_EQ(count_operations(10'000'000), count_operations(100'000'000));
}

TEST(CompilerTest, AnnotationSelectsTheHybridIndex) {
  const BatchPlan hybrid = Compile(MakeNightlyCatalog(), ListReports("q08"));
  ASSERT_EQ(hybrid.hybrid_indexes.size(), 1);
  EXPECT_EQ(hybrid.hybrid_indexes.front().organization, "office");
  EXPECT_THAT(hybrid.queries.front().disclosures,
              Contains(HasSubstr("office learns all distinct values of loans.counterparty_id")));

  const BatchPlan strict = Compile(RemoveAnnotations(MakeNightlyCatalog()), ListReports("q08"));
  EXPECT_TRUE(strict.hybrid_indexes.empty());
  EXPECT_THAT(strict.queries.front().disclosures, Not(Contains(HasSubstr("distinct values"))));
  EXPECT_GT(strict.cost.bytes, hybrid.cost.bytes);
}

TEST(CompilerTest, DisclosesAnAnnotatedColumnEvenIfThisPlanDoesNotSendIt) {
  const BatchPlan plan =
      Compile(MakeNightlyCatalog(), {{"query", "SELECT COUNT(counterparty_id) FROM loans"}});
  EXPECT_TRUE(plan.hybrid_indexes.empty());
  EXPECT_THAT(plan.queries.front().disclosures, Contains(HasSubstr("values of loans.counterparty_id")));
}

TEST(CompilerTest, InputsIncludeTheSourcesOfDomains) {
  const auto list_tables = [](const std::string& sql) {
    return Compile(MakeNightlyCatalog(), {{"query", sql}}).queries.front().tables;
  };
  EXPECT_THAT(list_tables("SELECT currency, COUNT(*) FROM loans GROUP BY 1"),
              testing::ElementsAre("fx_rates", "loans"));
  EXPECT_THAT(list_tables("SELECT COUNT(*) FROM loans"), testing::ElementsAre("loans"));
}

TEST(CompilerTest, RefusesRowsThatDependOnHiddenColumns) {
  for (const char* sql :
       {"SELECT l.counterparty_id, fx.eur_rate FROM loans l JOIN fx_rates fx USING (currency)",
        "SELECT counterparty_id FROM loans WHERE days_past_due > 90",
        "SELECT counterparty_id FROM loans ORDER BY outstanding_amount LIMIT 5",
        "SELECT counterparty_id, rank() OVER (ORDER BY outstanding_amount) FROM loans"}) {
    EXPECT_THAT(GetRefusal(MakeNightlyCatalog(), sql), HasSubstr("row by row")) << sql;
  }
}

TEST(CompilerTest, HybridKeysAreUnfilteredAndLackHiddenColumns) {
  const BatchPlan plan = Compile(MakeNightlyCatalog(), ListReports());
  ASSERT_FALSE(plan.hybrid_indexes.empty());
  const std::function<void(const PlanPtr&)> check = [&](const PlanPtr& node) {
    EXPECT_EQ(node->GetIf<Filter>(), nullptr);
    EXPECT_EQ(node->GetIf<Join>(), nullptr);
    if (const auto* scan = node->GetIf<Scan>()) {
      const TableDefinition table = MakeNightlyCatalog().federation.tables.at(scan->table);
      for (const size_t column : scan->column_indexes)
        EXPECT_EQ(table.columns[column].name, "counterparty_id");
    }
    std::ranges::for_each(node->inputs, check);
  };
  for (const HybridIndex& index : plan.hybrid_indexes) {
    for (const HybridIndex::Part& part : index.parts) {
      for (const ColumnInput& column : part.key_columns) check(plan.relations[column.relation].plan);
    }
  }
}

TEST(CompilerTest, HashIsReproducibleAndCoversSeedAndManifests) {
  const std::vector<QueryText> queries = ListReports("q2");
  const std::string hash = Compile(MakeNightlyCatalog(), queries).hash;
  EXPECT_EQ(Compile(MakeNightlyCatalog(), queries).hash, hash);
  EXPECT_NE(Compile(MakeNightlyCatalog(4'000'000, 26'000), queries).hash, hash);
  EXPECT_NE(CompileBatch(MakeNightlyCatalog(), queries, {.recipient = "office", .hash_seed = 2}).hash, hash);
}

TEST(CompilerTest, RefusalLeavesTheOtherQueriesAlone) {
  const BatchPlan plan =
      Compile(MakeNightlyCatalog(), {{"bad", "SELECT missing FROM loans"}, ListReports("q01").front()});
  EXPECT_THAT(plan.queries[0].refusal.value_or(""), HasSubstr("missing"));
  EXPECT_EQ(plan.queries[1].refusal, std::nullopt);
  EXPECT_EQ(plan.program.outputs.size(), 1);
}

TEST(CompilerTest, RefusalNamesTheOwnerWithoutASnapshot) {
  Catalog catalog = MakeNightlyCatalog();
  catalog.manifests.at("loans").erase("bank4");
  EXPECT_THAT(GetRefusal(catalog, "SELECT COUNT(*) FROM loans"),
              HasSubstr("table loans has no snapshot of bank4"));
}

TEST(CompilerTest, RefusesALargeJoinWithoutAnEquality) {
  EXPECT_THAT(GetRefusal(MakeNightlyCatalog(),
                         "SELECT COUNT(*) FROM loans l JOIN trades t "
                         "ON l.outstanding_amount * t.notional_amount > t.mark_to_market"),
              HasSubstr("has no equality"));
}

TEST(CompilerTest, NamesTheSidesOfARefusedSelfJoin) {
  EXPECT_THAT(GetRefusal(MakeNightlyCatalog(),
                         "SELECT COUNT(*) FROM trades a JOIN trades b "
                         "ON a.notional_amount * b.notional_amount > b.mark_to_market"),
              HasSubstr("left.trades.notional_amount"));
}

// Each broadcast of `largest` multiplies the blocks of a join's output by 30.
constexpr std::string_view kChainedJoins =
    "WITH largest AS (SELECT SUM(outstanding_amount) AS total FROM loans "
    "GROUP BY counterparty_id ORDER BY 1 DESC LIMIT 30) "
    "FROM {} a JOIN largest b ON a.total < b.total "
    "JOIN largest c ON a.total < b.total + c.total JOIN largest d ON a.total < b.total + c.total + d.total";

TEST(CompilerTest, UsesNestedLoopInsteadOfBroadcastAboveTheBlockLimit) {
  const BatchPlan plan = Compile(MakeNightlyCatalog(), {{"query", fmt::format(kChainedJoins, "largest")}});
  EXPECT_EQ(plan.queries.front().refusal, std::nullopt);
  EXPECT_THAT(plan.queries.front().steps, Contains(HasSubstr("nested loop")));
}

TEST(CompilerTest, UsesNestedLoopWhereBroadcastsMultiplyBlocksBeyondTheLimit) {
  const std::string sql = fmt::format(
      kChainedJoins, "(SELECT SUM(notional_amount) AS total FROM trades GROUP BY counterparty_id)");
  EXPECT_THAT(Compile(MakeNightlyCatalog(), {{"query", sql}}).queries.front().steps,
              Contains(HasSubstr("nested loop")));
}

TEST(CompilerTest, RefusesAPlanOverEachLimit) {
  for (const auto& [limit, name] :
       {std::pair(&Limits::max_shared_rows, "max_shared_rows"), std::pair(&Limits::max_bytes, "max_bytes"),
        std::pair(&Limits::max_rounds, "max_rounds")}) {
    Catalog catalog = MakeNightlyCatalog();
    catalog.federation.limits.*limit = 10;
    EXPECT_THAT(GetRefusal(catalog, ListReports("q08").front().sql),
                HasSubstr(std::string("limits.") + name));
  }
}

TEST(ExplainTest, ShowsLocationsCostsAndDisclosures) {
  const Catalog catalog = MakeNightlyCatalog();
  const BatchPlan plan = Compile(catalog, {ListReports("q08").front(), {"bad", "SELECT missing FROM loans"}});
  const std::string text = FormatPlanText(catalog, plan);
  for (const char* expected :
       {"local at bank1, bank2", "hybrid: office sorts", "secret: join on the hybrid key index",
        "discloses: office learns the answer", "Secret stages, at office, bank2, bank3", "bad: refused"}) {
    EXPECT_THAT(text, HasSubstr(expected));
  }
  const auto json = nlohmann::json::parse(FormatPlanJson(catalog, plan));
  EXPECT_EQ(json["queries"][0]["shared_rows"], plan.queries[0].cost.shared_rows);
  EXPECT_EQ(json["stages"].size(), plan.program.stages.size());
  EXPECT_EQ(json["stages"][0]["queries"][0], plan.queries[0].name);
}

}  // namespace
}  // namespace tercet
