#include "runtime/scheduling/local_scheduler.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const JobKey kJob{"job", "fingerprint"};

// Tasks 0 to 2 each scan one segment, and task 3 combines them.
class ScanJob : public LocalJob {
 public:
  const std::vector<LocalTask>& GetTasks() const override { return tasks; }
  void RunTask(size_t, const LocalTaskFiles&, std::stop_token) const override {
    FAIL() << "nothing runs tasks";
  }

  std::vector<LocalTask> tasks = {
      {.segments = {"x"}}, {.segments = {"y"}}, {.segments = {"z"}}, {.inputs = {{0, 0}, {1, 0}, {2, 0}}}};
};

class LocalSchedulerTest : public testing::Test {
 protected:
  LocalSchedulerTest() {
    AddWorker("first", {"x", "y"});
    AddWorker("second", {"y", "z"});
    RestartScheduler();
  }

  void AddWorker(const std::string& name, std::set<std::string> segments) {
    reports_[name] = {.id = {name, name + ":1", 1}, .thread_count = 1, .segments = std::move(segments)};
    reports_[name].jobs[kJob.id] = {.fingerprint = kJob.fingerprint, .loading = {.state = RunState::kDone}};
  }

  void RestartScheduler() {
    scheduler_.emplace(kJob, std::make_shared<ScanJob>(), std::vector<std::string>());
  }

  // Each worker applies its assignment. Returns the running tasks, as "worker task".
  std::vector<std::string> RunPass() {
    LiveWorkers workers;
    for (const auto& [name, report] : reports_) workers[name].report = &report;
    scheduler_->ObserveWorkers(workers, now_);
    scheduler_->StartSourceTasks(workers, now_);
    scheduler_->AssignRuns(required_tasks_, workers, now_);
    std::vector<std::string> running;
    for (auto& [name, worker] : workers) {
      auto& runs = reports_[name].jobs[kJob.id].local_runs;
      const auto& assigned = worker.assignment.jobs[kJob.id].local_runs;
      std::erase_if(runs, [&](const auto& entry) { return !assigned.contains(entry.first); });
      for (const auto& [id, assignment] : assigned) {
        const RunStatus& status =
            runs.emplace(id, RunStatus{assignment.task, RunState::kEvaluating}).first->second;
        if (IsActive(status.state)) running.push_back(name + " " + std::to_string(assignment.task));
      }
    }
    return running;
  }

  void FinishRuns(const std::string& worker) {
    for (auto& [id, status] : reports_[worker].jobs[kJob.id].local_runs) status.state = RunState::kDone;
  }

  std::map<std::string, WorkerReport> reports_;
  std::set<TaskIndex> required_tasks_ = {3};
  std::optional<LocalScheduler> scheduler_;
  RuntimeClock::time_point now_;
};

TEST_F(LocalSchedulerTest, DropsIntermediateOutputsWhenADiskFillsUp) {
  while (!RunPass().empty()) {
    for (const char* worker : {"first", "second"}) FinishRuns(worker);
  }
  EXPECT_TRUE(scheduler_->FindOutput({0, 0}));
  reports_["first"].is_disk_low = true;
  EXPECT_THAT(RunPass(), IsEmpty());
  EXPECT_FALSE(scheduler_->FindOutput({0, 0}));
  EXPECT_TRUE(scheduler_->FindOutput({3, 0}));
}

TEST_F(LocalSchedulerTest, StopsRecomputingTheInputsOfAnOutputThatAWorkerStillHolds) {
  EXPECT_THAT(RunPass(), testing::SizeIs(2));
  AddWorker("restarted", {});
  reports_["restarted"].jobs[kJob.id].local_runs[7] = {3, RunState::kDone};
  EXPECT_THAT(RunPass(), IsEmpty());
}

TEST_F(LocalSchedulerTest, StartsNeededSourceTasksFirstAndOthersAtTheirPreferredWorkers) {
  const auto job = std::make_shared<ScanJob>();
  job->tasks = {{}, {}, {.source_file = 0}, {.inputs = {{0, 0}, {1, 0}, {2, 0}}}};
  scheduler_.emplace(
      kJob, job, std::vector<std::string>{"second"},
      std::map<size_t, std::set<std::string>>{{0, {"second"}}, {1, {"second", "absent"}}, {3, {"absent"}}});
  reports_["first"].is_disk_low = true;
  for (const char* expected : {"second 0", "second 2", "second 1", "second 3"}) {
    EXPECT_THAT(RunPass(), ElementsAre(expected));
    FinishRuns("second");
  }
  EXPECT_THAT(RunPass(), IsEmpty());
  required_tasks_ = {0, 3};
  EXPECT_THAT(RunPass(), ElementsAre("second 0"));
}

TEST_F(LocalSchedulerTest, DescribesATaskWhoseWorkerKeepsStopping) {
  for (size_t restart = 0; restart < 2; ++restart) {
    RunPass();
    EXPECT_THAT(scheduler_->GetFailureDescription(), IsEmpty());
    reports_["first"].jobs[kJob.id].local_runs.clear();
    ++reports_["first"].id.incarnation;
  }
  RunPass();
  EXPECT_THAT(scheduler_->GetFailureDescription(), testing::HasSubstr("2 times: worker first stopped"));
}

// Every organization sees the obstacle, and a filter on one key can make a task run out of memory (I6).
TEST_F(LocalSchedulerTest, ARepeatedFailureIsDescribedOnlyToTheOwner) {
  for (size_t attempt = 0; attempt < 3; ++attempt) {
    RunPass();
    for (auto& [id, status] : reports_["first"].jobs[kJob.id].local_runs) status.state = RunState::kFailed;
    RunPass();
    now_ += std::chrono::minutes(1);
  }
  EXPECT_THAT(scheduler_->GetFailureDescription(), testing::HasSubstr("has failed"));
  EXPECT_THAT(scheduler_->GetObstacle(), IsEmpty());
}

TEST_F(LocalSchedulerTest, RunsTasksAtTheirSegmentsAndAdoptsThemAfterARestart) {
  EXPECT_THAT(RunPass(), ElementsAre("first 0", "second 1"));
  FinishRuns("first");
  EXPECT_THAT(RunPass(), ElementsAre("second 1"));
  FinishRuns("second");
  EXPECT_THAT(RunPass(), ElementsAre("second 2"));
  RestartScheduler();
  FinishRuns("second");
  EXPECT_THAT(RunPass(), ElementsAre("second 3"));

  required_tasks_.clear();
  RunPass();
  EXPECT_THAT(reports_["first"].jobs[kJob.id].local_runs, IsEmpty());
}

TEST_F(LocalSchedulerTest, RecomputesALostOutputAndNamesALostSegment) {
  RunPass();
  FinishRuns("first");
  FinishRuns("second");
  RunPass();
  reports_.erase("second");
  EXPECT_THAT(RunPass(), ElementsAre("first 1"));
  FinishRuns("first");
  EXPECT_THAT(RunPass(), IsEmpty());
  EXPECT_EQ(scheduler_->GetObstacle(), "a worker that holds a snapshot segment");
}

TEST_F(LocalSchedulerTest, DuplicatesASlowTaskAndKeepsTheFirstResult) {
  RunPass();
  FinishRuns("first");
  RunPass();
  now_ += std::chrono::minutes(1);
  EXPECT_THAT(RunPass(), ElementsAre("first 1", "second 1"));
  FinishRuns("first");
  EXPECT_THAT(RunPass(), ElementsAre("second 2"));
  EXPECT_EQ(scheduler_->FindOutput({1, 0})->worker.name, "first");
}

TEST_F(LocalSchedulerTest, DuplicatesBeforeLaterTasksAndThenAvoidsTheSlowWorker) {
  AddWorker("first", {"x", "y", "z"});
  EXPECT_THAT(RunPass(), ElementsAre("first 0", "second 1"));
  now_ += std::chrono::seconds(5);
  FinishRuns("first");
  required_tasks_ = {0, 1};
  EXPECT_THAT(RunPass(), ElementsAre("second 1"));

  now_ += std::chrono::seconds(6);
  required_tasks_ = {3};
  EXPECT_THAT(RunPass(), ElementsAre("first 1", "second 1"));
  FinishRuns("first");
  EXPECT_THAT(RunPass(), ElementsAre("first 2"));

  // The worker is used again later.
  now_ += std::chrono::minutes(1);
  EXPECT_THAT(RunPass(), ElementsAre("first 2", "second 2"));
}

}  // namespace
}  // namespace tercet
