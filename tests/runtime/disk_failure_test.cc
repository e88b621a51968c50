// Batches on workers whose checkpoint disk fills up or loses power.
#include <gmock/gmock.h>

#include <atomic>
#include <system_error>

#include "tests/common/support/crashing_file_system.h"
#include "tests/runtime/support/sales_workload.h"

namespace tercet {
namespace {

class FillableFileSystem : public CrashingFileSystem {
 public:
  std::unique_ptr<WritableFile> OpenForWriting(const std::filesystem::path& path, WriteMode mode) override {
    if (is_full) throw EnvironmentError(std::make_error_code(std::errc::no_space_on_device).message());
    ++file_count;
    return CrashingFileSystem::OpenForWriting(path, mode);
  }

  std::atomic<bool> is_full = false;
  std::atomic<size_t> file_count = 0;
};

TEST(DiskFailureTest, FullDiskStallsWithAClearStatusUntilThereIsSpace) {
  FillableFileSystem disk;
  disk.is_full = true;
  TestCluster cluster(GetSalesData(), {.worker_counts = {{"helper", 1}},
                                       .checkpoint_file_systems = {{"helper/worker0", &disk}}});
  cluster.StartBatch(MakeSalesBatch("batch"));
  ASSERT_TRUE(WaitUntil([&] {
    return cluster.IsWaitingFor("office", "batch", "free disk space on worker worker0 of helper");
  }));
  EXPECT_FALSE(cluster.FindResult("batch", 0));
  disk.is_full = false;
  ExpectSalesAnswers(cluster, "batch");
}

TEST(DiskFailureTest, OtherWorkerTakesOverFromOneWithAFullDisk) {
  FillableFileSystem disk;
  disk.is_full = true;
  TestCluster cluster(GetSalesData(), {.checkpoint_file_systems = {{"helper/worker0", &disk}}});
  cluster.StartBatch(MakeSalesBatch("batch"));
  ExpectSalesAnswers(cluster, "batch");
}

TEST(DiskFailureTest, RepeatedPowerLossDuringCheckpointingKeepsAnswersExact) {
  FillableFileSystem disk;
  TestCluster cluster(GetSalesData(), {.worker_counts = {{"north", 1}},
                                       .checkpoint_file_systems = {{"north/worker0", &disk}}});
  cluster.StartBatch(MakeSalesBatch("batch"));
  for (const size_t file_count : {2, 3, 8, 15}) {
    const size_t target_count = disk.file_count + file_count;
    ASSERT_TRUE(WaitUntil([&] {
      return disk.file_count >= target_count || cluster.FindResult("batch", kSalesQueryCount - 1);
    }));
    disk.FailAfterWrites(0);
    cluster.StopNode({"north", 0});
    disk.Crash();
    cluster.RestartNode({"north", 0});
  }
  ExpectSalesAnswers(cluster, "batch");
}

}  // namespace
}  // namespace tercet
