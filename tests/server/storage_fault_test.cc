// What an owner's coordinator may count on and delete while it lacks knowledge of its workers and lists.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zstd.h>

#include "server/api/worker_protocol.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class StorageFaultTest : public testing::Test {
 protected:
  StorageFaultTest() { deployment_.AddDefaultSnapshots(); }

  std::map<std::string, std::string> ListProblems(const std::string& organization) {
    std::map<std::string, std::string> problems;
    for (const Diagnosis& diagnosis : deployment_.GetClient(organization).Diagnose()) {
      if (!diagnosis.is_healthy &&
          (diagnosis.subject.starts_with("worker") || diagnosis.subject == "snapshots"))
        problems[diagnosis.subject] = diagnosis.detail;
    }
    return problems;
  }

  // Calls a worker of south as its coordinator, which must be stopped.
  template <typename RequestBody, typename ResponseBody>
  ResponseBody CallSouthWorker(const Method<RequestBody, ResponseBody>& method,
                               const std::type_identity_t<RequestBody>& request) {
    const NodeConfig& config = deployment_.GetNodeConfig("south/coordinator");
    Transport transport(MakeTransportOptions(config, LoadFederation(config.federation_file)));
    return CallMethod(transport, {"south", deployment_.GetNodeConfig("south/worker1").listen_address}, method,
                      request, {});
  }

  TestDeployment deployment_;
  Client& north_ = deployment_.GetClient("north");
  Client& south_ = deployment_.GetClient("south");
};

TEST_F(StorageFaultTest, AWipedCoordinatorWaitsForStoppedWorkersUntilTheyAreRetired) {
  deployment_.StopNode("north/worker2");
  deployment_.StopNode("north/worker3");
  deployment_.WipeNode("north/coordinator");
  north_.WaitUntilReady(1);
  EXPECT_THAT(ListProblems("north")["worker worker2"], HasSubstr("retire-worker worker2"));
  const std::string path = deployment_.WriteInputFile("sales.csv", "id,region,amount\n1,EU,1\n");
  const auto add_sales = [&](const AddSnapshotRequest& request) {
    Client(deployment_.GetUserConfigPath("north", Role::kOwner), std::chrono::seconds(5))
        .AddSnapshot(request);
  };
  EXPECT_THAT([&] { add_sales({"sales", {path}}); },
              ThrowsMessage<EnvironmentError>(AllOf(HasSubstr("worker2"), HasSubstr("worker3"))));
  EXPECT_THAT([&] { add_sales({"sales", {}, {"sales.csv"}, 1}); },
              ThrowsMessage<EnvironmentError>(HasSubstr("worker2 is down")));

  EXPECT_THAT([&] { north_.RetireWorker("worker9"); }, ThrowsMessage<UserError>(HasSubstr("no worker")));
  north_.RetireWorker("worker2");
  north_.RetireWorker("worker3");
  deployment_.WipeNode("north/coordinator");
  EXPECT_EQ(north_.AddSnapshot({"sales", {}, {"sales.csv"}, 1}).row_count, 1);
  EXPECT_FALSE(ListProblems("north").contains("worker worker2"));

  deployment_.StartNode("north/worker2");
  north_.WaitUntilReady(2);
  north_.AddSnapshot({"sales", {path}});
  deployment_.StopNode("north/worker2");
  EXPECT_TRUE(ListProblems("north").contains("worker worker2"));
}

TEST_F(StorageFaultTest, TheSegmentListsOfAnEarlierReleaseNameTheWorkers) {
  for (const char* name : {"coordinator", "worker1", "worker2", "worker3"})
    deployment_.StopNode(fmt::format("north/{}", name));
  for (const char* node : {"north/coordinator", "north/worker1"}) {
    std::filesystem::remove_all(deployment_.GetStateDirectory(node) / "worker_roster");
    deployment_.StartNode(node);
  }
  north_.WaitUntilReady(1);
  EXPECT_TRUE(ListProblems("north").contains("worker worker3"));
}

TEST_F(StorageFaultTest, SegmentsOutlastTheAbsenceOfTheirList) {
  const uint64_t dropped_version =
      south_.AddSnapshot({"refunds", {deployment_.WriteInputFile("refunds.csv", "amount\n1\n")}})
          .info.version;
  const std::vector<std::string> nodes = {"south/coordinator", "south/worker1"};
  const TemporaryDirectory backup;
  for (const std::string& node : nodes) deployment_.StopNode(node);
  for (const std::string& name : deployment_.ListStateFiles("south/worker1", "segment_lists")) {
    const std::filesystem::path path =
        deployment_.GetStateDirectory("south/worker1") / "segment_lists" / name;
    if (ReadFile(path).find("refunds") != std::string::npos) continue;
    WriteFileAtomically(backup.GetPath() / name, ReadFile(path));
    for (const std::string& node : nodes)
      std::filesystem::remove(deployment_.GetStateDirectory(node) / "segment_lists" / name);
  }
  for (const std::string& node : nodes) deployment_.StartNode(node);
  south_.WaitUntilReady(1);
  ASSERT_TRUE(
      WaitUntil([&] { return ListProblems("south")["snapshots"].find("lost") != std::string::npos; }));

  south_.DropSnapshot(dropped_version);
  ASSERT_TRUE(
      WaitUntil([&] { return deployment_.ListStateFiles("south/worker1", "segment_lists").empty(); }));
  EXPECT_EQ(deployment_.ListStateFiles("south/worker1", "segments").size(), 1);
  std::filesystem::copy(backup.GetPath(), deployment_.GetStateDirectory("south/worker1") / "segment_lists");
  EXPECT_TRUE(WaitUntil([&] { return ListProblems("south").empty(); }));
}

TEST_F(StorageFaultTest, ALateRemovalKeepsASegmentThatWasUsedSinceItsFence) {
  deployment_.StopNode("south/coordinator");
  const StorageInventory inventory = CallSouthWorker(kGetInventory, {});
  ASSERT_EQ(inventory.segment_ids.size(), 1);
  const auto remove_segment = [&](const StorageFence& fence) {
    CallSouthWorker(kRemoveStoredItems, {.segment_ids = inventory.segment_ids, .fence = fence});
    return deployment_.ListStateFiles("south/worker1", "segments").empty();
  };
  CallSouthWorker(kStoreSegment, {*inventory.segment_ids.begin()});
  EXPECT_FALSE(remove_segment(inventory.fence));

  StorageFence fence = CallSouthWorker(kGetInventory, {}).fence;
  EXPECT_EQ(CallSouthWorker(kStoreSegmentList, {"append", "text", true, inventory.segment_ids}),
            inventory.segment_ids);
  EXPECT_FALSE(remove_segment(fence));

  fence = CallSouthWorker(kGetInventory, {}).fence;
  deployment_.StopNode("south/worker1");
  deployment_.StartNode("south/worker1");
  EXPECT_FALSE(remove_segment(fence));
  EXPECT_TRUE(remove_segment(CallSouthWorker(kGetInventory, {}).fence));
}

TEST_F(StorageFaultTest, AWorkerRefusesAFileOfAnotherPolicy) {
  deployment_.StopNode("south/coordinator");
  const std::string path = deployment_.WriteInputFile("refunds.csv", "amount\n1\n");
  EXPECT_THAT(
      [&] { CallSouthWorker(kInspectFile, {.table = "refunds", .path = path, .policy_hash = "next"}); },
      ThrowsMessage<EnvironmentError>(HasSubstr("policy")));
}

TEST_F(StorageFaultTest, AnAppendRefusesRowsThatWereAddedWithAnotherCompression) {
  std::string text = "amount\n";
  for (int amount = 0; amount < 100'000; ++amount) text += fmt::format("{}\n", amount);
  south_.AddSnapshot({"refunds", {deployment_.WriteInputFile("refunds.csv", text)}});
  std::string compressed(ZSTD_compressBound(text.size()), '\0');
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), text.data(), text.size(), 1));
  const std::string path = deployment_.WriteInputFile("refunds.csv.zst", compressed);
  EXPECT_THAT([&] { south_.AddSnapshot({.table = "refunds", .files = {path}, .is_append = true}); },
              ThrowsMessage<UserError>(HasSubstr("already added")));
}

class DeliveryDateTest : public testing::Test {
 protected:
  static constexpr size_t kDayColumn = 0;

  // Adds one row, for a day of December 2026.
  AddedSnapshot AddRow(int day, int amount, AddSnapshotRequest request = {}) {
    const std::string date = fmt::format("2026-12-{:02}", day);
    request.table = "trades";
    request.files = {
        deployment_.WriteInputFile("rows.csv", fmt::format("day,amount\n{},{}\n", date, amount))};
    if (request.business_date.empty()) request.business_date = date;
    return deployment_.GetClient("south").AddSnapshot(request);
  }

  TestDeployment deployment_{{"CREATE TABLE trades (day DATE NOT NULL, amount INTEGER NOT NULL);",
                              "schema = 'schema.sql'\ncomputing_parties = ['office', 'north', 'south']\n"
                              "recipients = ['office']\ntables.trades.owners = ['south']\n"}};
};

TEST_F(DeliveryDateTest, ACorrectionThatLaterDatesWouldLackIsRefused) {
  AddRow(2, 1);
  AddRow(3, 10, {.is_append = true});
  AddRow(4, 100, {.is_append = true});
  for (const int day : {2, 3}) {
    EXPECT_THAT([&] { AddRow(day, 2); }, ThrowsMessage<UserError>(HasSubstr(fmt::format(
                                             "--replace COLUMN=2026-12-0{} --as-of 2026-12-04", day))));
  }
  EXPECT_EQ(AddRow(1, 5).total_row_count, 1);  // it precedes the full load
  EXPECT_EQ(
      AddRow(2, 2,
             {.replaced_dates = {{kDayColumn, {ParseIsoDate("2026-12-02")}}}, .business_date = "2026-12-04"})
          .total_row_count,
      3);
  AddRow(4, 7);
  EXPECT_EQ(AddRow(3, 8).total_row_count, 1);
}

TEST_F(DeliveryDateTest, AnAppendOfAnEarlierReleaseIsRecognizedByItsFiles) {
  AddRow(1, 1);
  AddRow(2, 10, {.is_append = true});
  deployment_.StopNode("south/coordinator");
  ChecksummedStore lists(deployment_.GetStateDirectory("south/coordinator") / "segment_lists");
  for (const std::string& list_id : lists.ListKeys()) {
    nlohmann::json document = nlohmann::json::parse(lists.ReadValue(list_id).value_or(""));
    Snapshot snapshot = ParseSnapshot(document.at("snapshot").get<std::string>());
    snapshot.append_count = 0;  // as after an append that rewrote all rows
    document["snapshot"] = SerializeSnapshot(snapshot);
    document.erase("history");
    lists.WriteValue(list_id, document.dump());
  }
  deployment_.StartNode("south/coordinator");
  EXPECT_THAT([&] { AddRow(1, 2); }, ThrowsMessage<UserError>(HasSubstr("--replace COLUMN=2026-12-01")));
}

TEST_F(DeliveryDateTest, ASecondAppendForOneDateNeedsAnOptionAndAGapGivesAWarning) {
  AddRow(1, 1);
  EXPECT_THAT(AddRow(2, 10, {.is_append = true}).warnings, IsEmpty());
  EXPECT_THAT([&] { AddRow(2, 11, {.is_append = true}); },
              ThrowsMessage<UserError>(HasSubstr("--replace COLUMN=2026-12-02")));
  EXPECT_THAT([&] { AddRow(2, 10, {.is_append = true}); },
              ThrowsMessage<UserError>(HasSubstr("that one has succeeded")));
  EXPECT_EQ(AddRow(2, 11, {.is_append = true, .allows_same_date = true}).total_row_count, 3);
  EXPECT_THAT(AddRow(4, 100, {.is_append = true}).warnings,
              testing::ElementsAre(HasSubstr("no delivery between 2026-12-02 and 2026-12-04")));
}

}  // namespace
}  // namespace tercet
