#include "local/task_database.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "common/error.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::ThrowsMessage;

TEST(TaskDatabaseTest, StopsARunningStatement) {
  const TemporaryDirectory directory;
  std::stop_source stop_source;
  const auto run_task = [&](TaskDatabase& database) {
    ResultStream stream = database.GetConnection().StreamQuery("FROM range(1000000000000000)");
    std::async(std::launch::async, [&] { stop_source.request_stop(); }).get();
    while (stream.ReadBatch()) {
    }
  };
  EXPECT_THAT([&] { RunWithDatabase(directory.GetPath(), stop_source.get_token(), run_task); },
              ThrowsMessage<EnvironmentError>(HasSubstr("cancelled")));
  EXPECT_TRUE(std::filesystem::is_empty(directory.GetPath()));
}

TEST(TaskDatabaseTest, KeepsValuesOutOfExceptions) {
  const TemporaryDirectory directory;
  const auto run_task = [](TaskDatabase& database) {
    database.GetConnection().Execute("SELECT 'marker'::INTEGER");
  };
  EXPECT_THAT([&] { RunWithDatabase(directory.GetPath(), {}, run_task); },
              ThrowsMessage<EnvironmentError>(Not(HasSubstr("marker"))));
}

TEST(TaskDatabaseTest, RaisesTheMemoryLimitOnce) {
  const TemporaryDirectory directory;
  TaskDatabase database(directory.GetPath(), {});
  const auto get_limit = [&] {
    return database.GetConnection().QueryRows("SELECT current_setting('memory_limit')").rows[0][0];
  };
  EXPECT_EQ(get_limit(), SqlValue("512.0 MiB"));
  EXPECT_TRUE(database.RaiseMemoryLimit());
  EXPECT_EQ(get_limit(), SqlValue("3.0 GiB"));
  EXPECT_FALSE(database.RaiseMemoryLimit());
}

}  // namespace
}  // namespace tercet
