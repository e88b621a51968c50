#include "runtime/scheduling/live_worker.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class LiveWorkerTest : public testing::Test {
 protected:
  const LocalTask local_task_{.memory_bytes = 512 * kMebibyte};
  WorkerReport report_{.thread_count = 1, .memory_budget_bytes = 1536 * kMebibyte};
  LiveWorker worker_{.report = &report_};
};

TEST_F(LiveWorkerTest, LocalAndSecretRunsShareOneBudget) {
  EXPECT_TRUE(worker_.CanAdmitSecretRun(1300 * kMebibyte));
  LiveWorker secret_worker = worker_;
  secret_worker.AddSecretRun({1, 1300 * kMebibyte});
  EXPECT_FALSE(secret_worker.CanAdmitLocalRun(local_task_, 0));
  worker_.AddLocalRun(local_task_);
  EXPECT_FALSE(worker_.CanAdmitSecretRun(1300 * kMebibyte));
}

TEST_F(LiveWorkerTest, SecretRunsLeaveMemoryForOneLocalRun) {
  while (worker_.CanAdmitSecretRun(100 * kMebibyte)) worker_.AddSecretRun({1, 100 * kMebibyte});
  EXPECT_TRUE(worker_.CanAdmitLocalRun(local_task_, 0));
  worker_.AddLocalRun(local_task_);
  EXPECT_TRUE(worker_.CanAdmitSmallSecretRun(2 * kMebibyte));
}

TEST_F(LiveWorkerTest, JobWithoutALocalRunGetsAnExtraThread) {
  worker_.AddLocalRun(local_task_);
  EXPECT_FALSE(worker_.CanAdmitLocalRun(local_task_, 1));
  EXPECT_TRUE(worker_.CanAdmitLocalRun(local_task_, 0));
}

TEST_F(LiveWorkerTest, ResidentMemoryBeyondTheEstimatesStopsAdmission) {
  worker_.AddSecretRun({1, 100 * kMebibyte});
  EXPECT_TRUE(worker_.CanAdmitSecretRun(100 * kMebibyte));
  report_.resident_bytes = 1600 * kMebibyte;
  worker_.AddUnreservedMemory();
  EXPECT_FALSE(worker_.CanAdmitSecretRun(100 * kMebibyte));
}

}  // namespace
}  // namespace tercet
