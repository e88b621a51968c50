// The search, band and expansion joins show a computing party neither keys nor numbers of matches (I2, I4).
#include <gmock/gmock.h>

#include "tests/leakage/support/local_workload.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

void ExpectIndependentViews(const std::string& method, const std::string& step, const std::string& sql,
                            uint64_t row_bound = kMaxOwnerRowCount) {
  const BatchPlan plan = CompileQueries(Policy::kStrict, {{method, sql}}, row_bound,
                                        {.recipient = "auditor", .forced_method = method});
  ASSERT_THAT(plan.queries.front().steps, testing::Contains(testing::HasSubstr(step)));
  for (int observer = 0; observer < kPartyCount; ++observer) {
    const DataSet other_data = MakeOtherData(Policy::kStrict, kPartyNames[observer]);
    EXPECT_EQ(FindViewDifference(plan.program, ComputeInputs(plan, kVariedData),
                                 ComputeInputs(plan, other_data), {.observer = observer}),
              std::nullopt);
  }
}

TEST(JoinViewTest, SearchIsIndependentOfTheData) {
  ExpectIndependentViews(
      "search_join", "by a search",
      "SELECT sum(n) FROM (SELECT max(customer_id) AS id FROM customers) "
      "JOIN (SELECT customer_id, count(*) AS n FROM sales GROUP BY 1 HAVING n < 3) ON id = customer_id");
}

TEST(JoinViewTest, KnownKeyJoinIsIndependentOfTheData) {
  ExpectIndependentViews("known_key_join", "grouping of both sides",
                         "WITH members AS (SELECT customer_id, customer_id || segment "
                         "AS family FROM customers) "
                         "SELECT sum(n) FROM members JOIN (SELECT family, count(*) AS n FROM sales JOIN "
                         "members USING (customer_id) GROUP BY ALL HAVING n > 1) USING (family)");
}

TEST(JoinViewTest, KeyRunsAreIndependentOfTheData) {
  ExpectIndependentViews("key_runs", "permutations that the owners supply", kRowLevelJoin.sql, 40);
}

TEST(JoinViewTest, BandJoinIsIndependentOfTheData) {
  ExpectIndependentViews("band_join", "sorted interval ends",
                         "SELECT count(*) FROM sales s WHERE EXISTS "
                         "(FROM customers c WHERE c.customer_id BETWEEN s.region AND s.customer_id)");
}

TEST(JoinViewTest, BandSumsAreIndependentOfTheData) {
  ExpectIndependentViews("band_join", "sorted interval ends",
                         "SELECT sum(length(b.note)) FROM sales a JOIN sales b "
                         "ON a.region = b.region AND a.amount < b.amount",
                         12);
}

TEST(JoinViewTest, SeriesIndexIsIndependentOfTheData) {
  ExpectIndependentViews(
      "series_window", "window in the order of",
      "SELECT sum(n) FROM (SELECT lag(count(*)) OVER (PARTITION BY customer_id ORDER BY quantity) AS n "
      "FROM sales GROUP BY customer_id, quantity)",
      12);
}

TEST(JoinViewTest, ExpansionWithinPartitionsIsIndependentOfTheData) {
  ExpectIndependentViews("expansion_join", "pairs, in each partition",
                         "SELECT count(*) FROM sales s JOIN customers c ON s.note = c.segment AND "
                         "s.customer_id <> c.customer_id");
}

TEST(JoinViewTest, ProductExpansionAndItsRunsAreIndependentOfTheData) {
  ExpectIndependentViews(
      "expansion_join", "runs of adjacent rows",
      "SELECT count(*) FROM (SELECT s.note FROM sales s JOIN customers c ON s.note = c.segment AND "
      "s.customer_id <> c.customer_id GROUP BY 1 HAVING count(*) > 1)");
}

TEST(JoinViewTest, ExpansionIsIndependentOfTheData) {
  ExpectIndependentViews(
      "expansion_join", "by an expansion",
      "SELECT count(*) FROM sales s JOIN customers c ON length(s.note) % 2 = length(c.segment) % 2 "
      "AND s.customer_id <> c.customer_id");
}

}  // namespace
}  // namespace tercet
