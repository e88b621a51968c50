#include "local/query/query_job.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "common/error.h"
#include "local/job_runner.h"
#include "local/query/scan_merging.h"
#include "plan/domain_check.h"
#include "plan/hash_seed.h"
#include "tests/local/support/relation_fixture.h"

namespace tercet {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAreArray;

// The first column of each is unique.
// NOLINTBEGIN(bugprone-suspicious-missing-comma): long queries span lines.
const std::vector<std::string> kQueries = {
    // Aggregations that share scans.
    "SELECT customer, count(*), sum(amount), min(days), max(code) FROM loans GROUP BY 1",
    "SELECT customer, sum(amount), count(amount) FROM loans WHERE days > 190 GROUP BY 1",
    "SELECT customer, count(*) FILTER (days > 150), sum(weight) FILTER (currency = 'USD') FROM loans GROUP "
    "BY 1",
    "SELECT customer, sum(amount * rate) FROM loans JOIN rates USING (currency) GROUP BY 1",
    "SELECT customer, bool_and(days > 5) FROM rates r JOIN loans l ON l.currency = r.currency AND rate < 1 "
    "GROUP BY 1",
    "SELECT currency, sum(CASE WHEN days > 90 THEN amount ELSE 0 END) FROM loans GROUP BY 1",
    "SELECT 1, count(*), sum(amount), min(customer) FROM loans WHERE days > 1000",
    "SELECT 1, count(*), sum(amount) FROM loans",
    "SELECT loan, sum(units), count(*) FROM payments GROUP BY 1",
    "SELECT loan, max(units) FROM payments WHERE units % 2 = 0 GROUP BY 1",
    // Groups and conditional sums that other groups determine, and comparisons that can be narrowed.
    "SELECT customer, sum(CASE WHEN days <= 190 THEN amount ELSE 0 END) FROM loans WHERE currency <> 'USD' "
    "GROUP BY 1",
    "SELECT currency, count(*) FROM loans WHERE days <= 190 AND currency IN ('USD', 'JPY') GROUP BY 1",
    "SELECT currency, count(*) FROM loans WHERE days > 190 GROUP BY 1",
    "SELECT currency, count(*) FILTER (amount < (days / 3)::DECIMAL(18,2) * 0.6) FROM loans GROUP BY 1",
    "SELECT customer, count(*) FILTER ((id * 1e12)::DECIMAL(18,2) > amount * 0.6) FROM trades GROUP BY 1",
    "SELECT customer, count(*) FILTER (DATE '2026-01-01' + days <= TIMESTAMP '2026-03-01'), count(*) FILTER "
    "(DATE '2026-01-01' + days >= TIMESTAMP '2026-03-01 12:00:00') FROM loans GROUP BY 1",
    // Aggregations that share a semi or anti join, which needs an exchange for `payments`.
    "SELECT customer, count(*) FROM loans l WHERE NOT EXISTS (FROM loans o WHERE o.customer = l.customer AND "
    "o.days > 195) GROUP BY 1",
    "SELECT customer, sum(amount) FROM loans l WHERE NOT EXISTS (FROM loans o WHERE o.customer = l.customer "
    "AND o.days > 195) GROUP BY 1",
    "SELECT days, count(*) FROM loans SEMI JOIN payments ON loan = id WHERE days > 9 GROUP BY 1",
    "SELECT days, max(code) FROM loans SEMI JOIN payments ON loan = id WHERE days > 9 AND amount > 0 GROUP "
    "BY 1",
    // Aggregations of `trades`, whose lookup of `rates` is lossless.
    "SELECT customer, count(*) FROM trades GROUP BY 1",
    "SELECT customer, sum(amount * rate) FROM trades JOIN rates USING (currency) GROUP BY 1",
    // The owner column as a key, also where an outer join makes it NULL.
    "SELECT loan, bank, sum(amount) FROM balances GROUP BY 1, 2",
    "SELECT bank, count(*) FROM balances WHERE amount < 0 GROUP BY 1",
    "SELECT b.bank, count(*) FROM balances a LEFT JOIN balances b ON a.bank = b.bank AND a.loan = b.loan AND "
    "a.day < b.day GROUP BY 1, a.bank",
    "SELECT 1, count(*) FROM balances JOIN (SELECT 4::SMALLINT AS bank, id AS loan FROM loans) USING (bank, "
    "loan)",
    "SELECT loan, rank() OVER (PARTITION BY bank ORDER BY amount) FROM balances WHERE day IS NULL",
    // Repeated subexpressions, of which one would fail outside its condition.
    "SELECT date_part('quarter', day), sum(amount * loan), max(loan * amount + 1), sum(loan * amount), "
    "min(date_part('dow', day)) FROM balances GROUP BY 1",
    "SELECT days, sum(if(code <> 'x', code::INTEGER, 0)), max(code::INTEGER) FILTER (code <> 'x') FROM loans "
    "WHERE id < 4000 GROUP BY 1",
    // Unions, and a table that the owner lacks.
    "SELECT customer, sum(amount * rate) FROM (SELECT customer, currency, amount FROM loans UNION ALL SELECT "
    "customer, currency, amount FROM trades) JOIN rates USING (currency) GROUP BY 1",
    "SELECT customer FROM loans UNION SELECT customer FROM trades UNION SELECT customer FROM register",
    "SELECT id FROM loans WHERE days < 9 UNION ALL SELECT -1 - id FROM trades UNION ALL SELECT -9999",
    "SELECT customer, sum(n) FROM (SELECT customer, days AS n FROM loans UNION ALL SELECT customer, count(*) "
    "% 3 FROM trades GROUP BY 1) GROUP BY 1",
    "SELECT 1, count(*) FROM register",
    // Holistic aggregations, and nested ones.
    "SELECT customer, count(DISTINCT currency), quantile_disc(amount, 0.5) FROM loans GROUP BY 1",
    "SELECT days, count(DISTINCT customer) FROM loans GROUP BY 1",
    "SELECT 1, quantile_disc(amount, 0.25) FROM loans",
    "SELECT n, count(*), max(s) FROM (SELECT customer, count(*) AS n, sum(amount) AS s FROM loans GROUP BY "
    "1) GROUP BY 1",
    // Calls that need several partial results.
    "SELECT currency, avg(amount), avg(days) FILTER (days > 198), avg(weight) FROM loans GROUP BY 1",
    "SELECT currency, count(DISTINCT customer), avg(DISTINCT days) FILTER (id < 9), count(*) FROM loans "
    "GROUP BY 1",
    "SELECT 1, count(DISTINCT customer), sum(DISTINCT days), avg(days), var_pop(days) FROM loans WHERE id < "
    "0",
    "SELECT currency, arg_min(customer, id), arg_max(nullif(days % 2, 0), id) FROM loans GROUP BY 1",
    "SELECT currency, round(stddev_samp(amount), 6), round(var_pop(days + 1e9), 2), var_samp(0.1), "
    "var_samp(days) FILTER (id = 1), stddev_pop(days) FILTER (id = 1) FROM loans GROUP BY 1",
    "SELECT currency, median(amount), quantile_cont(amount, 0.123), quantile_cont(id, 0.9), "
    "quantile_cont(weight, 1), "
    "quantile_disc(id, 0), quantile_disc(id, 0.7::DOUBLE), median(customer), median(id) FILTER (id < 3), "
    "quantile_cont(id * 0.01::DECIMAL(30,2), 0.37), count(*) FROM loans GROUP BY 1",
    "SELECT 1, median(days), quantile_disc(days, 0.5) FROM loans WHERE id < 0",
    "SELECT currency, mode(days ORDER BY days), mode(customer ORDER BY customer DESC) FILTER (id < 2), "
    "mad(amount), mad(weight) FILTER (id < 50), mad(days) FROM loans GROUP BY 1",
    "SELECT days % 3, first(amount ORDER BY days DESC, id), last(customer ORDER BY id) FILTER (amount > 170) "
    "FROM loans GROUP BY 1",
    "SELECT 1, mode(days), mad(amount), first(days ORDER BY id) FROM loans WHERE id < 0",
    "SELECT 1, mad(if(id % 3 = 0, -9.9, 9.8 + id % 2 / 10)::DECIMAL(2,1)) FROM loans",
    "SELECT id % 7, mad((id % 40 * 9000000000000027 + id)::DECIMAL(18,0)) FROM loans GROUP BY 1",
    "SELECT id % 2 = 0, mad((hash(id) % 999999999999999999)::DECIMAL(18,0)), mad(hash(id)::DECIMAL(30,2)) "
    "FROM loans GROUP BY 1",
    "SELECT currency, mad(if(id % 9 = 0, 'inf', weight)), mad(if(id % 9 = 0, 'nan', weight)), "
    "isnan(mode(if(id % 9 = 0, 'nan', weight))) FROM loans GROUP BY 1",
    // Joins.
    "SELECT l.customer, count(*), sum(t.amount) FROM loans l JOIN trades t USING (customer) GROUP BY 1",
    "SELECT l.id, count(p.units), sum(p.units) FROM loans l LEFT JOIN payments p ON p.loan = l.id GROUP BY 1",
    "SELECT l.customer IS NULL, count(*), count(t.id) FROM loans l FULL JOIN trades t ON l.customer = "
    "t.customer GROUP BY 1",
    "SELECT t.id, count(l.id) FROM trades t LEFT JOIN loans l ON l.id + 1 = t.id * 3 AND l.days > 50 GROUP "
    "BY 1",
    "SELECT id FROM loans WHERE customer IN (SELECT customer FROM trades WHERE amount > 2000)",
    "SELECT id FROM trades t WHERE NOT EXISTS (FROM loans l WHERE l.customer IS NOT DISTINCT FROM "
    "t.customer)",
    "SELECT id, EXISTS (FROM payments WHERE loan = id) FROM trades",
    "SELECT customer, s - total FROM (SELECT customer, sum(amount) AS s FROM loans GROUP BY 1), capital",
    "SELECT id FROM trades WHERE amount > (SELECT max(amount) FROM loans) + 2000",
    "SELECT r.currency, count(t.id) FROM rates r LEFT JOIN trades t USING (currency) GROUP BY 1",
    "SELECT r.currency, count(t.id) FROM rates r FULL JOIN trades t USING (currency) GROUP BY 1",
    "SELECT customer, a, b FROM (SELECT customer, count(*) AS a FROM loans GROUP BY 1) FULL JOIN (SELECT "
    "customer, count(*) AS b FROM trades WHERE customer IS NOT NULL GROUP BY 1) USING (customer)",
    "SELECT id, sector FROM trades LEFT JOIN register USING (customer)",
    "SELECT 1, count(*) FROM (FROM loans WHERE days = 1) l JOIN (FROM trades WHERE id < 300) t ON l.amount < "
    "t.amount",
    // Windows and limits.
    "SELECT id, count(DISTINCT days) OVER (PARTITION BY customer), median(days) OVER () FROM loans",
    "SELECT id, rank() OVER (PARTITION BY currency ORDER BY days) AS r FROM loans QUALIFY r <= 20",
    "SELECT id, dense_rank() OVER (ORDER BY days) AS r FROM loans QUALIFY r < 3",
    "SELECT id FROM loans QUALIFY row_number() OVER (PARTITION BY currency ORDER BY days, id) = 1",
    "SELECT id FROM loans QUALIFY row_number() OVER (PARTITION BY currency ORDER BY days, id) = 2",
    "SELECT id, rank() OVER (PARTITION BY customer ORDER BY days) FROM loans",
    "SELECT id, sum(amount) OVER (PARTITION BY days % 7 ORDER BY id) FROM loans",
    "SELECT id, row_number() OVER (ORDER BY amount DESC, id) FROM trades",
    "SELECT id, amount FROM loans ORDER BY amount DESC, id LIMIT 20 OFFSET 5",
    "SELECT id FROM trades ORDER BY id OFFSET 4490",
};
// NOLINTEND(bugprone-suspicious-missing-comma)

constexpr uint64_t GetErrorBit(ErrorClass error_class) {
  return uint64_t{1} << static_cast<int>(error_class);
}

// Building the snapshots takes longer than most tests.
RelationFixture& GetSharedFixture() {
  static RelationFixture fixture;
  return fixture;
}

void ExpectReferenceRows(const RelationBatch& batch, size_t query, const std::string& sql) {
  std::vector<SqlRow> actual = batch.GetRows(query);
  std::vector<SqlRow> expected = GetSharedFixture().GetReference().QueryRows(sql).rows;
  std::ranges::sort(actual);
  std::ranges::sort(expected);
  EXPECT_EQ(batch.GetErrorWord(query), 0) << sql;
  EXPECT_TRUE(actual == expected) << actual.size() << " rows, expected " << expected.size() << ": " << sql;
}

class QueryJobOptionsTest : public ::testing::TestWithParam<QueryJobOptions> {
 protected:
  RelationBatch batch_{GetSharedFixture()};
};

TEST_P(QueryJobOptionsTest, MatchesDuckDb) {
  for (const std::string& sql : kQueries) batch_.AddQuery(sql);
  batch_.Run(GetParam());
  for (size_t i = 0; i < kQueries.size(); ++i) ExpectReferenceRows(batch_, i, kQueries[i]);
}

TEST_P(QueryJobOptionsTest, FailsOnlyTheRelationsThatCauseAnError) {
  const std::vector<std::string> failing = {
      "SELECT customer, sum(code::INTEGER) FROM loans GROUP BY 1",
      "SELECT customer, count(*) FROM loans WHERE code::INTEGER > 3 GROUP BY 1",
      "SELECT customer, sum((1::HUGEINT << 126) + days) FROM loans GROUP BY 1",
      "SELECT customer, sum(code::INTEGER) FROM loans ANTI JOIN payments ON loan = id GROUP BY 1",
      "SELECT customer, count(*) FROM loans JOIN payments ON code::BIGINT = loan GROUP BY 1",
      "SELECT customer, (count(*) * 50)::TINYINT FROM loans GROUP BY 1"};
  const std::vector<std::string> valid = {
      "SELECT customer, sum(days) FROM loans GROUP BY 1",
      "SELECT customer, count(*) FROM loans ANTI JOIN payments ON loan = id GROUP BY 1",
      "SELECT customer, sum(code::INTEGER) FROM loans WHERE code <> 'x' GROUP BY 1",
      "SELECT customer, sum((1::HUGEINT << 126) + days) FROM loans WHERE id = 5 GROUP BY 1"};
  for (const std::string& sql : valid) batch_.AddQuery(sql, 1, "SELECT customer FROM loans");
  for (const std::string& sql : failing) batch_.AddQuery(sql, 1, "SELECT customer FROM loans");
  batch_.Run(GetParam());
  for (size_t i = 0; i < valid.size(); ++i) ExpectReferenceRows(batch_, i, valid[i]);
  for (size_t i = 0; i < failing.size(); ++i) {
    EXPECT_EQ(batch_.GetErrorWord(valid.size() + i), GetErrorBit(ErrorClass::kOutOfRange)) << failing[i];
    EXPECT_EQ(batch_.CountFailedPartitionsWithRows(valid.size() + i), 0) << failing[i];
  }
}

INSTANTIATE_TEST_SUITE_P(
    AllOptions, QueryJobOptionsTest,
    ::testing::Values(QueryJobOptions{.worker_count = 1}, QueryJobOptions{.worker_count = 4},
                      QueryJobOptions{.worker_count = 4, .use_clustering = false},
                      QueryJobOptions{.worker_count = 2, .share_scans = false},
                      QueryJobOptions{.worker_count = 3, .min_slice_rows = 100},
                      QueryJobOptions{.worker_count = 4, .min_prioritized_rows = 10'000}));

class QueryJobTest : public ::testing::Test {
 protected:
  const SegmentStore& store_ = GetSharedFixture().GetFederation().GetStore();
  RelationBatch batch_{GetSharedFixture()};
  TemporaryDirectory directory_;
};

TEST_F(QueryJobTest, OrdersRowsByKeyAndDropsUnlistedKeys) {
  const std::string sql = "SELECT currency, days, count(*) FROM loans GROUP BY ALL";
  batch_.AddQuery(sql, 2, "SELECT currency, days FROM loans WHERE days > 20", {1, 1024});
  batch_.Run({.worker_count = 4});
  EXPECT_EQ(
      batch_.GetRows(0),
      GetSharedFixture().GetReference().QueryRows(sql + " HAVING days > 20 ORDER BY ALL NULLS FIRST").rows);
}

TEST_F(QueryJobTest, BreaksTiesOfALimitByTheOtherColumns) {
  batch_.AddQuery("SELECT id, currency FROM loans ORDER BY currency LIMIT 10");
  batch_.Run({.worker_count = 4});
  ExpectReferenceRows(batch_, 0, "SELECT id, currency FROM loans ORDER BY currency, id LIMIT 10");
}

TEST_F(QueryJobTest, PivotsBySelector) {
  batch_.AddQuery("SELECT customer, currency, sum(amount) FROM loans GROUP BY ALL");
  const ExpressionPtr currency = MakeColumn(batch_.GetPlan().relations[0].plan->columns[1]);
  for (InputSource& source : batch_.GetPlan().inputs) {
    if (auto* input = std::get_if<ColumnInput>(&source))
      input->selector = MakePredicate(Function::kEqual, {currency, MakeConstant("JPY", kVarcharType)});
  }
  batch_.Run({});
  ExpectReferenceRows(
      batch_, 0, "SELECT customer, currency, sum(amount) FROM loans WHERE currency = 'JPY' GROUP BY ALL");
}

TEST_F(QueryJobTest, ReportsExceededBoundsAndCapacities) {
  batch_.AddQuery("SELECT id, rpad('', 24, 'x') || if(id = 77, 'x', '') FROM trades");
  batch_.AddQuery("SELECT id FROM trades", 1, "", {1, 4499});
  batch_.AddQuery("SELECT id FROM trades", 1, "", {1, 4500});
  batch_.AddQuery("SELECT id FROM trades", 1, "", {1, 4499});
  batch_.GetPlan().layouts.back().has_assumed_bound = true;
  batch_.Run({});
  EXPECT_EQ(batch_.GetErrorWord(3), GetErrorBit(ErrorClass::kBoundExceeded));
  EXPECT_EQ(batch_.GetErrorWord(0), GetErrorBit(ErrorClass::kBoundExceeded));
  EXPECT_EQ(batch_.GetErrorWord(1), GetErrorBit(ErrorClass::kPartitionOverflow));
  EXPECT_THAT((std::vector{batch_.GetRows(0), batch_.GetRows(1)}), Each(IsEmpty()));
  ExpectReferenceRows(batch_, 2, "SELECT id FROM trades");
}

TEST_F(QueryJobTest, ReportsAValueThatItsDomainNoLongerContains) {
  RelationFixture fixture;
  RelationBatch batch(fixture);
  batch.AddQuery("SELECT currency, count(*) FROM loans GROUP BY 1");
  batch.AddQuery("SELECT days, count(*) FROM loans GROUP BY 1");
  // The lookup stops being lossless, so the last query must not share it.
  batch.AddQuery("SELECT customer, sum(rate) FROM trades JOIN rates USING (currency) GROUP BY 1");
  batch.AddQuery("SELECT customer, count(*) FROM trades GROUP BY 1");
  // As the compiler does for each column that a statement reads.
  for (const auto& [name, table] : fixture.GetFederation().GetCatalog().federation.tables) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      if (table.columns[index].domain_source)
        batch.GetPlan().relations.push_back({MakeDomainCheck(table, index), 1});
    }
  }
  fixture.GetFederation().AddQuery("rates", "a", "VALUES ('EUR', 1), ('USD', 1), ('JPY', 1), ('GBP', 1)");
  batch.Run({});
  EXPECT_EQ(batch.GetErrorWord(0), 0);
  fixture.GetFederation().AddQuery("rates", "a", "VALUES ('EUR', 1), ('USD', 1)");
  batch.Run({});
  EXPECT_EQ(batch.GetErrorWord(0), GetErrorBit(ErrorClass::kBoundExceeded));
  EXPECT_EQ(batch.GetErrorWord(1), 0);
  ExpectReferenceRows(batch, 3, "SELECT customer, count(*) FROM trades GROUP BY 1");
}

TEST_F(QueryJobTest, NeedsNoExchangeForAggregationsByTheClusteringKey) {
  for (size_t i = 0; i < 5; ++i) batch_.AddQuery(kQueries[i], 1, "SELECT customer FROM loans");
  // 4 tasks that scan, and 3 that assemble.
  EXPECT_THAT(batch_.MakeJob({.worker_count = 4}).GetTasks(), SizeIs(7));
  EXPECT_THAT(batch_.MakeJob({.worker_count = 4, .use_clustering = false}).GetTasks(), SizeIs(11));
}

TEST_F(QueryJobTest, FinishesTheFirstPartitionBeforeTheOtherSegmentsAreScanned) {
  batch_.AddQuery(kQueries[0], 1, "", {4, 512});
  const QueryJob job = batch_.MakeJob({.worker_count = 4});
  for (size_t partition = 0; partition < 4; ++partition) {
    const size_t task = job.GetPartitionOutput(0, partition).task;
    EXPECT_EQ(task, 2 * partition + 1);
    EXPECT_THAT(job.GetTasks()[task].inputs, ElementsAre(LocalOutput{task - 1, 0}));
  }
}

// Each partition lists its keys in ascending order, so equal lists mean equal partitions.
TEST_F(QueryJobTest, PartitionsKeysIndependentlyOfTheirSegments) {
  const std::string keys = "SELECT customer FROM loans INTERSECT SELECT customer FROM trades";
  batch_.AddQuery("SELECT customer FROM loans GROUP BY 1", 1, keys, {7, 256});
  batch_.AddQuery("SELECT customer FROM trades GROUP BY 1", 1, keys, {7, 256});
  batch_.AddQuery("SELECT min(customer) FROM loans GROUP BY reverse(customer)", 1, keys, {7, 256});
  std::set<std::vector<SqlRow>> key_orders;
  for (const uint64_t seed : {uint64_t{1}, uint64_t{2}, MakeReplacementSeed(1), MakeReplacementSeed(2)}) {
    batch_.GetPlan().hash_seed = seed;
    batch_.Run({.worker_count = 4});
    ExpectReferenceRows(batch_, 0, keys);
    EXPECT_EQ(batch_.GetRows(1), batch_.GetRows(0));
    EXPECT_EQ(batch_.GetRows(2), batch_.GetRows(0));
    key_orders.insert(batch_.GetRows(0));
  }
  EXPECT_THAT(key_orders, SizeIs(3));  // only a replacement seed moves the keys
}

TEST_F(QueryJobTest, DividesTheRowsOfAHotKeyOverTasks) {
  RelationFixture fixture;
  const std::string rows =
      "SELECT i, if(i % 5 = 0, 'hot', 'customer ' || i % 997), 'EUR', i FROM range(40000) AS t(i)";
  fixture.SetRows("trades", rows);
  RelationBatch batch(fixture);
  const std::string semi_join =
      " FROM trades t WHERE EXISTS (FROM trades o WHERE o.customer = t.customer AND o.id < 9) GROUP BY 1";
  const std::vector<std::string> queries = {
      "SELECT customer, count(*), min(id) FROM trades GROUP BY 1",
      "SELECT customer, sum(amount * rate) FROM trades JOIN rates USING (currency) GROUP BY 1",
      "SELECT customer, count(DISTINCT id % 7) FROM trades GROUP BY 1",
      "SELECT customer, count(*)" + semi_join, "SELECT customer, max(id)" + semi_join};
  for (const std::string& sql : queries) batch.AddQuery(sql);
  const QueryJobOptions options{.worker_count = 4, .min_slice_rows = 100};
  const auto is_slice = [](const LocalTask& task) { return task.name.ends_with("slice"); };
  EXPECT_EQ(std::ranges::count_if(batch.MakeJob(options).GetTasks(), is_slice), 2);
  batch.Run(options);
  for (size_t i = 0; i < queries.size(); ++i) {
    EXPECT_THAT(batch.GetRows(i),
                UnorderedElementsAreArray(fixture.GetReference().QueryRows(queries[i]).rows));
  }
}

TEST_F(QueryJobTest, MergesAggregationsOfOneTableAndKey) {
  const std::vector<std::vector<std::string>> groups = {
      {"SELECT customer, count(*) FROM trades GROUP BY 1",
       "SELECT customer, sum(amount * rate) FROM trades JOIN rates USING (currency) WHERE id > 5 GROUP BY 1",
       "SELECT customer, max(amount) FROM (SELECT customer, amount FROM trades UNION ALL SELECT NULL, total "
       "FROM capital) GROUP BY 1"},
      {"SELECT currency, count(*) FROM trades GROUP BY 1", "SELECT 1, min(id) FROM trades"},
      {"SELECT customer, count(*) FROM loans ANTI JOIN payments ON loan = id GROUP BY 1",
       "SELECT customer, sum(days) FROM loans ANTI JOIN payments ON loan = id GROUP BY 1"}};
  std::map<size_t, PlanPtr> relations;
  for (const auto& group : groups) {
    for (const std::string& sql : group)
      relations.emplace(relations.size(), GetSharedFixture().ImportPlan(sql));
  }
  const TestFederation& federation = GetSharedFixture().GetFederation();
  const OwnerData data{federation.GetCatalog(), federation.GetSnapshots("a")};
  SizeEstimator estimator(data);
  ColumnAllocator allocator(1000);
  const std::vector<SharedScan> scans = MergeScans(relations, data, estimator, allocator);
  ASSERT_THAT(scans, SizeIs(groups.size()));
  for (size_t i = 0; i < scans.size(); ++i) EXPECT_THAT(scans[i].GetMembers(), SizeIs(groups[i].size()));
}

TEST_F(QueryJobTest, StreamsAKeyOfTablesWithDifferentBucketCounts) {
  RelationFixture fixture;
  fixture.SetRows("trades", "SELECT i, 'customer ' || i % 997, 'EUR', i FROM range(4500) AS t(i)");
  const auto snapshots = fixture.GetFederation().GetSnapshots("a");
  const size_t bucket_count = snapshots.at("loans").buckets.size();
  ASSERT_EQ(snapshots.at("trades").buckets.size(), bucket_count / 2);
  RelationBatch batch(fixture);
  const std::string sql = "SELECT customer FROM loans UNION SELECT customer FROM trades";
  batch.AddQuery(sql);
  const QueryJob job = batch.MakeJob({.worker_count = 4});
  const auto first_tasks = std::span(job.GetTasks()).first(job.GetPartitionOutput(0, 0).task);
  const auto is_scan = [](const LocalTask& task) { return !task.segments.empty(); };
  EXPECT_EQ(2 * std::ranges::count_if(first_tasks, is_scan), std::ranges::count_if(job.GetTasks(), is_scan));
  batch.Run({.worker_count = 4});
  EXPECT_THAT(batch.GetRows(0), UnorderedElementsAreArray(fixture.GetReference().QueryRows(sql).rows));
}

TEST_F(QueryJobTest, StreamsALayoutAfterItsRelationWithAnExchange) {
  const std::string sql = "SELECT 'customer number ' || (days + 1), sum(amount) FROM loans GROUP BY 1";
  batch_.AddQuery(sql, 1, "SELECT customer FROM loans", {4, 512});
  const QueryJobOptions options{.worker_count = 4, .min_prioritized_rows = 10'000};
  const QueryJob job = batch_.MakeJob(options);
  const auto later_tasks = std::span(job.GetTasks()).subspan(job.GetPartitionOutput(0, 0).task);
  EXPECT_EQ(std::ranges::count_if(later_tasks, [](const LocalTask& task) { return !task.segments.empty(); }),
            3);
  batch_.Run(options);
  EXPECT_THAT(batch_.GetRows(0),
              UnorderedElementsAreArray(GetSharedFixture().GetReference().QueryRows(sql).rows));
}

// `loans` stays in its buckets, and the rows of `trades` are sent there.
TEST_F(QueryJobTest, ExchangesNoRowThatANullKeyExcludesFromAJoin) {
  const auto count_written_bytes = [&](const std::string& comparison) {
    RelationBatch batch(GetSharedFixture());
    batch.AddQuery("SELECT 1, max(t.customer), sum(t.amount) FROM loans l JOIN trades t ON l.customer " +
                       comparison + " (CASE WHEN t.id < 9 THEN t.customer END)",
                   1, "", {1, 1});
    const QueryJob job = batch.MakeJob({.worker_count = 4});
    const TemporaryDirectory directory;
    RunJob(job, &store_, directory.GetPath(), 1);
    uint64_t byte_count = 0;
    for (const LocalTask& task : job.GetTasks()) {
      for (const LocalOutput& input : task.inputs)
        byte_count += file_size(GetJobOutputPath(directory.GetPath(), input));
    }
    return byte_count;
  };
  EXPECT_LT(3 * count_written_bytes("="), count_written_bytes("IS NOT DISTINCT FROM"));
}

TEST_F(QueryJobTest, FinishesTotalsBeforeItStartsOtherWork) {
  batch_.AddQuery("SELECT loan, sum(units) FROM payments GROUP BY 1");
  batch_.AddQuery("SELECT currency, count(*) FROM loans JOIN payments ON loan = id GROUP BY 1", 1, "",
                  {1, 8});
  batch_.AddQuery("SELECT 1, count(units) FROM payments", 1, "", {1, 1});
  const QueryJob job = batch_.MakeJob({.worker_count = 4, .min_prioritized_rows = 10'000});
  const size_t bucket_count =
      GetSharedFixture().GetFederation().GetSnapshots("a").at("payments").buckets.size();
  EXPECT_LE(job.GetPartitionOutput(2, 0).task, bucket_count + 2);
  EXPECT_LT(job.GetPartitionOutput(2, 0).task, job.GetPartitionOutput(1, 0).task);
  EXPECT_LT(job.GetPartitionOutput(1, 0).task, job.GetPartitionOutput(0, 0).task);
}

TEST_F(QueryJobTest, FailsOnlyTheRelationThatExceedsTheMemoryBudget) {
  batch_.AddQuery("SELECT 1, length(string_agg(repeat(l.customer, 100))) FROM loans l, trades t");
  batch_.AddQuery(kQueries[0]);
  batch_.Run({.memory_budget_bytes = 256 << 20});
  EXPECT_EQ(batch_.GetErrorWord(0), GetErrorBit(ErrorClass::kBoundExceeded));
  ExpectReferenceRows(batch_, 1, kQueries[0]);
}

TEST_F(QueryJobTest, BoundsTheMemoryThatDuckDbDoesNotCount) {
  const std::string pairs = " FROM loans l, trades t WHERE t.id < 200";
  batch_.AddQuery("SELECT l.id, mad(t.amount), median(t.id), mode(t.id)" + pairs + " GROUP BY 1");
  batch_.AddQuery("SELECT 1, max(n) FROM (SELECT count(DISTINCT l.id) OVER (ORDER BY t.id) AS n" + pairs +
                  ")");
  // Counts per distinct value replace these calls.
  const std::string counted =
      "SELECT l.currency, mode(l.days ORDER BY l.days), mad(t.amount)" + pairs + " GROUP BY 1";
  batch_.AddQuery(counted);
  batch_.Run({.memory_budget_bytes = 256 << 20});
  EXPECT_EQ(batch_.GetErrorWord(0), GetErrorBit(ErrorClass::kBoundExceeded));
  EXPECT_EQ(batch_.GetErrorWord(1), GetErrorBit(ErrorClass::kBoundExceeded));
  ExpectReferenceRows(batch_, 2, counted);
}

TEST_F(QueryJobTest, FailsOnlyTheLayoutWhoseRowsExceedTheMemoryOfAnAssemblyTask) {
  // The 4,500 keys have 135 MB.
  batch_.AddQuery("SELECT id || repeat(repeat('x', 1000), 30) FROM trades", 1, "", {1, 4500});
  batch_.AddQuery("SELECT id FROM trades", 1, "", {1, 4500});
  BatchPlan& plan = batch_.GetPlan();
  for (InputSource& source : plan.inputs) {
    auto* input = std::get_if<ColumnInput>(&source);
    if (input == nullptr || input->value->type != kVarcharType) continue;
    input->value = MakeConstant("", kVarcharType);
  }
  batch_.Run({.memory_budget_bytes = 256 << 20});
  EXPECT_EQ(batch_.GetErrorWord(0), GetErrorBit(ErrorClass::kBoundExceeded));
  ExpectReferenceRows(batch_, 1, "SELECT id FROM trades");
}

TEST_F(QueryJobTest, SpillsEncodedRowsThatExceedTheMemoryLimit) {
  // One task has all 810,000 rows of the window, which take over 60 MB when encoded.
  const std::string rows = " FROM (SELECT row_number() OVER () AS n FROM loans l, trades t WHERE t.id < 90)";
  const std::string keys = "SELECT n" + rows + " WHERE n % 1000 = 0";
  batch_.AddQuery("SELECT n, n % 7" + rows, 1, keys);
  batch_.AddQuery("SELECT n, (n // 6300)::TINYINT" + rows, 1, keys);
  batch_.Run({.memory_budget_bytes = 256 << 20});
  ExpectReferenceRows(batch_, 0, "SELECT n, n % 7" + rows + " WHERE n % 1000 = 0");
  EXPECT_EQ(batch_.GetErrorWord(1), GetErrorBit(ErrorClass::kOutOfRange));
}

TEST_F(QueryJobTest, WritesEqualFilesInEveryAttempt) {
  for (size_t i = 0; i < kQueries.size(); i += 3) batch_.AddQuery(kQueries[i]);
  const QueryJob job = batch_.MakeJob({.worker_count = 4});
  RunJob(job, &store_, directory_.GetPath() / "first", 4);
  RunJob(batch_.MakeJob({.worker_count = 4}), &store_, directory_.GetPath() / "second", 2);
  for (size_t task = 0; task < job.GetTasks().size(); ++task) {
    for (size_t output = 0; output < job.GetTasks()[task].output_count; ++output) {
      EXPECT_TRUE(ReadFile(GetJobOutputPath(directory_.GetPath() / "first", {task, output})) ==
                  ReadFile(GetJobOutputPath(directory_.GetPath() / "second", {task, output})));
    }
  }
}

TEST_F(QueryJobTest, FailsATaskOnCancellationOrAWrongSegment) {
  batch_.AddQuery(kQueries[0], 1, "", {1, 1024});
  const QueryJob job = batch_.MakeJob({});
  const auto get_files = [&](size_t task) {
    return LocalTaskFiles{.segments = {store_.GetSegmentPath(job.GetTasks()[task].segments.at(0))},
                          .output_directory = directory_.GetPath()};
  };
  std::stop_source stop_source;
  EXPECT_NO_THROW(job.RunTask(0, get_files(0), stop_source.get_token()));
  EXPECT_THROW(job.RunTask(0, get_files(1), stop_source.get_token()), EnvironmentError);
  stop_source.request_stop();
  EXPECT_THROW(job.RunTask(0, get_files(0), stop_source.get_token()), EnvironmentError);
}

}  // namespace
}  // namespace tercet
