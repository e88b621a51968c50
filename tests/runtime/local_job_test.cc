// RunLocalJob, with a job that concatenates files.
#include <gmock/gmock.h>

#include <atomic>

#include "tests/runtime/support/sales_workload.h"

namespace tercet {
namespace {

// Tasks 0 and 1 each read one source file, and task 2 joins their outputs. `on_task` may throw.
class ConcatenationJob : public LocalJob {
 public:
  explicit ConcatenationJob(std::function<void(size_t)> on_task = {}) : on_task_(std::move(on_task)) {}

  const std::vector<LocalTask>& GetTasks() const override { return tasks_; }

  void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token) const override {
    on_task_(task);
    std::string content = std::to_string(task);
    for (const std::filesystem::path& input : files.inputs) content += ReadFile(input);
    WriteFileAtomically(GetOutputPath(files.output_directory, 0), content);
  }

 private:
  const std::function<void(size_t)> on_task_;
  const std::vector<LocalTask> tasks_ = {{.name = "first", .source_file = 0, .output_count = 1},
                                         {.name = "second", .source_file = 1, .output_count = 1},
                                         {.name = "join", .inputs = {{0, 0}, {1, 0}}, .output_count = 1}};
};

class LocalJobTest : public testing::Test {
 protected:
  static TestClusterOptions MakeOptions(const std::function<void(size_t)>& on_task) {
    TestClusterOptions options;
    options.worker_options.job_factories["concatenation"] = [on_task](const std::string&) {
      return std::make_shared<ConcatenationJob>(on_task);
    };
    return options;
  }

  static std::vector<WorkerFile> RunJob(TestCluster& cluster, const std::stop_token& stop_token = {}) {
    return cluster.GetCoordinator("south").RunLocalJob({.job_id = "job",
                                                        .job = std::make_shared<ConcatenationJob>(),
                                                        .kind = "concatenation",
                                                        .outputs = {{2, 0}, {0, 0}, {1, 0}},
                                                        .source_file_workers = {"worker1", "worker0"}},
                                                       stop_token);
  }
};

TEST_F(LocalJobTest, ExchangesFilesBetweenWorkersAndRetriesFailures) {
  std::atomic<int> join_count = 0;
  TestCluster cluster(GetSalesData(), MakeOptions([&](size_t task) {
                        if (task == 2 && ++join_count == 1) throw EnvironmentError("the disk is full");
                      }));
  const std::vector<WorkerFile> files = RunJob(cluster);
  Transport& transport = cluster.GetTransport({"south"});
  EXPECT_EQ(ReadWorkerFile(transport, files[0], {}), "201");
  EXPECT_EQ(files[1].address, cluster.GetTransport({"south", 1}).GetListenAddress());
  EXPECT_EQ(files[2].address, cluster.GetTransport({"south", 0}).GetListenAddress());
  EXPECT_EQ(join_count, 2);

  EXPECT_THROW(ReadWorkerFile(transport, {files[0].address, "runs/../upload"}, {}), EnvironmentError);
  EXPECT_THROW(ReadWorkerFile(cluster.GetTransport({"north"}), files[0], {}), EnvironmentError);
}

TEST_F(LocalJobTest, RethrowsAUserError) {
  TestCluster cluster(GetSalesData(), MakeOptions([](size_t task) {
                        if (task == 1) throw UserError("column amount is missing");
                      }));
  EXPECT_THAT([&] { RunJob(cluster); }, testing::ThrowsMessage<UserError>("column amount is missing"));
}

TEST_F(LocalJobTest, StopRequestEndsTheWait) {
  std::stop_source stop_source;
  TestCluster cluster(GetSalesData(), MakeOptions([&](size_t) {
                        stop_source.request_stop();
                        throw EnvironmentError("the disk is full");
                      }));
  EXPECT_THROW(RunJob(cluster, stop_source.get_token()), EnvironmentError);
}

}  // namespace
}  // namespace tercet
