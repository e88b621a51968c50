#include "runtime/execution/stage_cache.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

constexpr size_t kSectionBytes = 10'000;

class StageCacheTest : public testing::Test {
 protected:
  static TaskGraph MakeGraph() {
    BatchPlan plan;
    plan.program.operations.emplace_back();
    plan.program.stages.push_back({.exports = {0}, .cache_key = CacheKey{"index", {"table"}}});
    return {std::make_shared<const BatchPlan>(std::move(plan)), {"a", "b", "c"}};
  }

  // Has room for one entry besides the one in use.
  StageCache OpenCache(uint64_t version) {
    return {directory_.GetPath(),
            graph_,
            {.snapshot_ids = {{"table", {{"a", std::to_string(version)}}}}},
            kSectionBytes * 3 / 2};
  }

  // Makes the entry that is saved last the most recently used one.
  void SaveEntry(uint64_t version) {
    for (const auto& entry : std::filesystem::directory_iterator(directory_.GetPath()))
      std::filesystem::last_write_time(entry, entry.last_write_time() - std::chrono::hours(1));
    OpenCache(version).SaveCheckpoint(
        0, {.attempt = version, .has_shares = true},
        [](CheckpointWriter& writer) { writer.AppendSection(std::string(kSectionBytes, 's')); });
  }

  size_t CountImportedTasks(uint64_t version) {
    const TemporaryDirectory directory;
    CheckpointStore checkpoints(directory.GetPath(), "plan");
    OpenCache(version).ImportCheckpoints(checkpoints);
    return checkpoints.ListRecords().size();
  }

  const TemporaryDirectory directory_;
  const TaskGraph graph_ = MakeGraph();
};

TEST_F(StageCacheTest, EvictsTheLeastRecentlyUsedEntry) {
  for (const uint64_t version : {1, 2, 3}) SaveEntry(version);
  EXPECT_EQ(CountImportedTasks(2), 1);
  EXPECT_EQ(CountImportedTasks(3), 1);
  EXPECT_EQ(CountImportedTasks(1), 0);
}

TEST_F(StageCacheTest, BatchWithoutVersionsCachesNothing) {
  StageCache(directory_.GetPath(), graph_, {}).SaveCheckpoint(0, {.attempt = 1}, [](CheckpointWriter&) {});
  EXPECT_TRUE(std::filesystem::is_empty(directory_.GetPath()));
}

}  // namespace
}  // namespace tercet
