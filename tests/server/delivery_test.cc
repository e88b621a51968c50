// Deliveries of several tables, appends, compaction and large public tables, on real nodes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <random>

#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DeliveryTest : public testing::Test {
 protected:
  // Each sale has an amount of 1.
  std::string WriteSales(size_t first_id, size_t end_id, const std::string& region = "EU") {
    std::string text = "id,region,amount\n";
    for (size_t id = first_id; id < end_id; ++id) text += fmt::format("{},{},1\n", id, region);
    return deployment_.WriteInputFile(fmt::format("sales-{}-{}.csv", first_id, end_id), text);
  }

  void AddManyRegions() {
    std::string text = "region\nEU\nUS\n";
    for (size_t index = 0; index < kMaxSmallPublicRows; ++index) text += fmt::format("R{}\n", index);
    office_.AddSnapshot({"regions", {deployment_.WriteInputFile("regions.csv", text)}});
  }

  std::string SubmitQuery(const std::string& sql) {
    std::string batch_id = fmt::format("batch-{}", ++batch_count_);
    deployment_.ApproveAtAllOwners({{"query", sql}});
    office_.Submit({batch_id, {{"query", sql}}});
    return batch_id;
  }

  std::string RunQuery(const std::string& sql) { return FetchCsv(office_, SubmitQuery(sql), "query"); }

  TestDeployment deployment_;
  Client& office_ = deployment_.GetClient("office");
  Client& south_ = deployment_.GetClient("south");
  size_t batch_count_ = 0;
};

TEST_F(DeliveryTest, AddsAllTablesOrNone) {
  deployment_.AddDefaultSnapshots();
  const AddSnapshotRequest sales{"sales", {WriteSales(0, 3)}};
  EXPECT_THAT(
      [&] {
        south_.AddSnapshots({sales, {"refunds", {deployment_.WriteInputFile("refunds.csv", "amount\nx\n")}}});
      },
      ThrowsMessage<UserError>(HasSubstr("refunds.csv")));
  EXPECT_EQ(office_.ListSnapshots().size(), 4);
  const std::vector<AddedSnapshot> added = south_.AddSnapshots({sales, {"refunds"}});
  EXPECT_EQ(added.at(1).info.version, added.at(0).info.version + 1);
  EXPECT_GT(south_.AddSnapshot({"refunds"}).info.version, added.at(1).info.version);
}

TEST_F(DeliveryTest, AnImplausibleChangeNeedsAnOption) {
  deployment_.AddDefaultSnapshots();
  EXPECT_THAT([&] { south_.AddSnapshot({.table = "refunds", .is_append = true}); },
              ThrowsMessage<UserError>(HasSubstr("no usable snapshot")));
  const std::string history = WriteSales(0, 1000);
  south_.AddSnapshot({"sales", {history}});
  EXPECT_THAT([&] { south_.AddSnapshot({.table = "sales", .files = {history}, .is_append = true}); },
              ThrowsMessage<UserError>(HasSubstr("already added")));
  EXPECT_THAT([&] { south_.AddSnapshot({"sales", {WriteSales(0, 499)}}); },
              ThrowsMessage<UserError>(HasSubstr("would shrink from 1000 to 499 rows")));
  EXPECT_EQ(south_.AddSnapshot({.table = "sales", .files = {WriteSales(0, 499)}, .allows_shrinking = true})
                .total_row_count,
            499);
  EXPECT_THAT(south_.AddSnapshot({"sales", {WriteSales(0, 9)}}).warnings,
              testing::ElementsAre(HasSubstr("shrink from 499 to 9")));
}

TEST_F(DeliveryTest, ReadsAFileOnTwoMountsOnceAndRefusesTwoCopies) {
  deployment_.AddDefaultSnapshots();
  const std::filesystem::path original = WriteSales(0, 3);
  const std::filesystem::path copy =
      deployment_.WriteInputFile("mount/" + original.filename().string(), ReadFile(original));
  deployment_.StopNode("north/worker1");
  deployment_.GetNodeConfig("north/worker1").import_directory = copy.parent_path();
  deployment_.StartNode("north/worker1");
  const auto add_sales = [&] {
    return deployment_.GetClient("north").AddSnapshot({"sales", {}, {original.filename()}, 3});
  };
  std::filesystem::last_write_time(copy, std::filesystem::last_write_time(original));
  EXPECT_EQ(add_sales().row_count, 3);
  std::filesystem::last_write_time(copy, std::filesystem::last_write_time(original) - std::chrono::hours(1));
  EXPECT_THAT(add_sales, ThrowsMessage<UserError>(HasSubstr("has equal content on")));
}

TEST_F(DeliveryTest, CompactionKeepsTheVersionAndItsRows) {
  deployment_.AddDefaultSnapshots();
  south_.AddSnapshot({"sales", {WriteSales(0, 100)}});
  for (size_t id = 100; id < 107; ++id) {
    EXPECT_EQ(south_.AddSnapshot({.table = "sales", .files = {WriteSales(id, id + 1)}, .is_append = true})
                  .total_row_count,
              id + 1);
  }
  const std::vector<SnapshotInfo> snapshots = south_.ListSnapshots();
  for (const SnapshotInfo& snapshot : snapshots) {
    if (snapshot.owner == "south" && snapshot.version != snapshots.back().version)
      south_.DropSnapshot(snapshot.version);
  }
  ASSERT_TRUE(WaitUntil([&] { return deployment_.ListStateFiles("south/worker1", "segments").size() == 1; }));
  deployment_.WipeNode("south/coordinator");
  EXPECT_EQ(office_.ListSnapshots().back().version, snapshots.back().version);
  EXPECT_EQ(RunQuery(kCountQuery.sql), "sale_count\n111\n");
}

TEST_F(DeliveryTest, EachAppendCountsOnceWhileNodesFail) {
  constexpr size_t kAppendCount = 10;
  deployment_.AddDefaultSnapshots();
  Client& north = deployment_.GetClient("north");
  uint64_t version = north.AddSnapshot({"sales", {WriteSales(0, 6000)}}).info.version;
  std::mt19937 generator(1);
  for (size_t id = 6000; id < 6000 + kAppendCount; ++id) {
    const AddSnapshotRequest request{.table = "sales", .files = {WriteSales(id, id + 1)}, .is_append = true};
    std::future<AddedSnapshot> added =
        std::async(std::launch::async, [&] { return north.AddSnapshot(request); });
    added.wait_for(std::chrono::milliseconds(generator() % 400));  // any moment must be safe
    if (id % 2 == 0) {
      deployment_.WipeNode("north/coordinator");
    } else {
      const std::string worker = fmt::format("north/worker{}", 1 + generator() % 3);
      deployment_.StopNode(worker);
      deployment_.StartNode(worker);
    }
    north.DropSnapshot(std::exchange(version, added.get().info.version));
  }
  EXPECT_EQ(RunQuery(kCountQuery.sql), fmt::format("sale_count\n{}\n", 6004 + kAppendCount));
}

TEST_F(DeliveryTest, OwnersCopyALargePublicTableFromItsPublisher) {
  deployment_.AddDefaultSnapshots();
  AddManyRegions();
  EXPECT_THAT([&] { south_.AddSnapshot({"sales", {WriteSales(0, 3, "Atlantis")}}); },
              ThrowsMessage<UserError>(HasSubstr("line 2, column region")));
  south_.AddSnapshot({"sales", {WriteSales(0, 3, "R7")}});
  EXPECT_EQ(RunQuery("SELECT count(*) AS n FROM sales s JOIN regions r ON r.region = s.region || '0'"),
            "n\n3\n");
  EXPECT_EQ(RunQuery("SELECT count(*) AS n FROM regions"), "n\n4098\n");
  EXPECT_FALSE(deployment_.HasSentText("\"R4095\""));
}

TEST_F(DeliveryTest, ABatchFailsIfAnOwnerHasLostEveryDisk) {
  deployment_.AddDefaultSnapshots();
  deployment_.StopNode("west/coordinator");
  deployment_.WipeNode("west/worker1");
  deployment_.WipeNode("west/coordinator");
  EXPECT_THAT(office_.WaitForBatch(SubmitQuery(kCountQuery.sql)).queries.at(0).error,
              testing::Optional(HasSubstr("lost")));
  deployment_.GetClient("west").AddSnapshot({"sales", {WriteSales(0, 3)}});
  EXPECT_EQ(RunQuery(kCountQuery.sql), "sale_count\n7\n");
}

}  // namespace
}  // namespace tercet
