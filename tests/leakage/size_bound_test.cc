// What the bounds of approved queries disclose, on real nodes (I2).
#include "catalog/size_bound.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "server/api/compile_input.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::Optional;

// The total variation distance between the bounds of two counts.
double MeasureDistance(uint64_t first_count, uint64_t second_count, uint64_t previous_bound, bool has_noise) {
  constexpr int kSampleCount = 50'000;
  std::mt19937_64 random(1);
  const auto draw_noise = [&] { return has_noise ? SizeNoise{random(), random()} : SizeNoise(); };
  std::map<uint64_t, int> differences;
  for (int sample = 0; sample < kSampleCount; ++sample) {
    ++differences[ChooseSizeBound(SizeKind::kRowCount, first_count, previous_bound, draw_noise())];
    --differences[ChooseSizeBound(SizeKind::kRowCount, second_count, previous_bound, draw_noise())];
  }
  double distance = 0;
  for (const auto& [bound, difference] : differences) distance += std::abs(difference) / (2.0 * kSampleCount);
  return distance;
}

TEST(SizeBoundLeakageTest, TenRowsHardlyChangeTheDistributionAtAnyStep) {
  for (const uint64_t step : {kSizeBoundFloor, 2 * kSizeBoundFloor}) {
    for (const uint64_t offset : {5, 2000, 4100, 6000})
      EXPECT_LT(MeasureDistance(step - offset, step - offset + 10, 0, true), 0.015) << step - offset;
    EXPECT_LT(MeasureDistance(step - 5, step + 5, step, true), 0.015);
    EXPECT_GT(MeasureDistance(step - 5, step + 5, step, false), 0.99);  // the planted leak
  }
}

const QueryText kLargeSales{"large", "SELECT count(DISTINCT id) AS ids FROM sales WHERE amount > 1"};
const QueryText kWatchedSales{"watched",
                              "SELECT count(DISTINCT id) FROM sales WHERE region IN (FROM watched)"};

class PublishedSizeTest : public ::testing::Test {
 protected:
  PublishedSizeTest() {
    for (const char* owner : {"south", "west"}) deployment_.AddSales(owner, "-1,US,2\n");
  }

  // North's first `large_count` sales have the amount 2 and the region EU.
  void AddSales(size_t large_count) {
    std::string rows;
    for (size_t id = 0; id < 120'000; ++id)
      rows += fmt::format("{},{}\n", id, id < large_count ? "EU,2" : "US,1");
    deployment_.AddSales("north", rows);
  }

  void PublishWatchList(const std::string& region) {
    deployment_.GetClient("office").AddSnapshot(
        {"watched", {deployment_.WriteInputFile("watched.csv", "region\n" + region + "\n")}});
  }

  // The bounds of north that the recipient can read.
  std::multiset<uint64_t> ListBounds() {
    std::multiset<uint64_t> bounds;
    for (const auto& [id, by_owner] : deployment_.GetClient("office").GetCatalogContent().size_bounds)
      bounds.insert(by_owner.at("north"));
    return bounds;
  }

  TestDeployment deployment_{
      {"CREATE TABLE watched (region VARCHAR NOT NULL);"
       "CREATE TABLE sales (id INTEGER NOT NULL, region VARCHAR NOT NULL, amount DECIMAL(12,2) NOT NULL);",
       R"(
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office"]
size_disclosure = "approved_queries"
limits.max_shared_rows = 110000
tables.watched.public = true
tables.sales = { owners = ["north", "south", "west"], keys = [["id"]] }
)"}};
};

std::vector<QueryText> MakeSelectiveAndFailingQueries() {
  std::vector<QueryText> queries;
  for (const char* predicate : {"region = 'EU' AND amount > 1", "id % 100 = 7 AND amount > 5", "amount > 1",
                                "CASE WHEN amount > 1 THEN CAST(region AS INTEGER) > 0 END"})
    queries.push_back({fmt::format("q{}", queries.size()),
                       fmt::format("SELECT count(DISTINCT id) FROM sales WHERE {}", predicate)});
  return queries;
}

TEST_F(PublishedSizeTest, DefaultTermsPublishTheFloorAndNothingForRefusedQueries) {
  AddSales(100);
  const std::vector<QueryText> queries = MakeSelectiveAndFailingQueries();
  Client& north = deployment_.GetClient("north");
  north.Approve({.queries = queries, .is_dry_run = true});
  EXPECT_TRUE(ListBounds().empty());
  for (const QueryText& query : queries) {
    const std::multiset<uint64_t> earlier_bounds = ListBounds();
    const ApprovalReport report = north.Approve({.queries = {query}}).at(0);
    EXPECT_THAT(report.size_bounds, Each(Field(&SizeBoundInfo::bound, kSizeBoundFloor))) << query.sql;
    if (!report.refusal) continue;
    EXPECT_THAT(report.refusal, Optional(HasSubstr("--allow-detail"))) << query.sql;
    EXPECT_EQ(ListBounds(), earlier_bounds) << query.sql;
  }
  EXPECT_GE(ListBounds().size(), 2U);
  EXPECT_THAT(ListBounds(), Each(kSizeBoundFloor));
}

TEST_F(PublishedSizeTest, SelectiveAndFailingFiltersPublishOnlyTheFloor) {
  AddSales(100);
  const std::vector<QueryText> queries = MakeSelectiveAndFailingQueries();
  const ApprovalTerms terms{.allows_detail = true};
  deployment_.GetClient("north").Approve({.queries = queries, .is_dry_run = true, .terms = terms});
  EXPECT_TRUE(ListBounds().empty());
  const std::vector<ApprovalReport> reports =
      deployment_.GetClient("north").Approve({.queries = queries, .terms = terms});
  EXPECT_THAT(reports, Each(Field(&ApprovalReport::is_approved, true)));
  EXPECT_THAT(reports, Each(Field(&ApprovalReport::refusal, std::nullopt)));
  EXPECT_THAT(reports.back().size_bounds, Contains(Field(&SizeBoundInfo::bound, kSizeBoundFloor)));
  EXPECT_GE(ListBounds().size(), 3U);
  EXPECT_THAT(ListBounds(), Each(kSizeBoundFloor));
}

TEST_F(PublishedSizeTest, FilterOnAKeyPublishesNoBound) {
  AddSales(100);
  const std::vector<ApprovalReport> reports = deployment_.GetClient("north").Approve(
      {.queries = {{"chosen", "SELECT median(amount) FROM sales WHERE id BETWEEN 100 AND 80000"}},
       .terms = {.allows_detail = true}});
  EXPECT_TRUE(reports.at(0).is_approved);
  EXPECT_EQ(reports.at(0).refusal, std::nullopt);
  EXPECT_TRUE(ListBounds().empty());
}

TEST_F(PublishedSizeTest, ChangedPublicTableIsNeverMeasured) {
  PublishWatchList("EU");
  AddSales(30'000);
  deployment_.ApproveAtAllOwners({kWatchedSales});
  const std::multiset<uint64_t> bounds = ListBounds();
  EXPECT_EQ(bounds, std::multiset{kSizeBoundFloor});
  PublishWatchList("US");
  AddSales(30'001);
  EXPECT_EQ(ListBounds(), bounds);
  // The earlier list's bound would fit limits.max_shared_rows, and be exceeded.
  EXPECT_EQ(deployment_.GetClient("office").Submit({"batch", {kWatchedSales}}).queries.at(0).state,
            QueryState::kRefused);
}

TEST_F(PublishedSizeTest, BoundStaysUntilExceededAndEndsWithApproval) {
  Client& office = deployment_.GetClient("office");
  AddSales(10);
  deployment_.ApproveAtAllOwners({kLargeSales});
  const uint64_t first_rows = office.Submit({"first", {kLargeSales}}).queries.at(0).shared_rows;
  deployment_.WipeNode("north/coordinator");
  deployment_.GetClient("north").WaitUntilReady(3);
  AddSales(70'000);
  EXPECT_EQ(ListBounds(), std::multiset<uint64_t>{81'920});
  EXPECT_GT(office.Submit({"second", {kLargeSales}}).queries.at(0).shared_rows, first_rows);
  EXPECT_EQ(FetchCsv(office, "first", "large"), "ids\n11\n");
  EXPECT_EQ(FetchCsv(office, "second", "large"), "ids\n70001\n");
  AddSales(11);
  EXPECT_EQ(ListBounds(), std::multiset<uint64_t>{81'920});
  deployment_.GetClient("north").Revoke({.queries = {kLargeSales}});
  AddSales(12);
  EXPECT_TRUE(ListBounds().empty());
}

}  // namespace
}  // namespace tercet
