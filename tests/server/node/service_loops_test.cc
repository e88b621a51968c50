#include "server/node/service_loops.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "common/threads.h"
#include "tests/common/support/wait_until.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using namespace std::chrono_literals;

TEST(ServiceLoopsTest, LastIterationFindsThePendingRecoveryDuringTheJoin) {
  LogCluster cluster;
  cluster.UseLog(0, [](QueryLog& log) {
    const std::string name = "a recovery that never completes";
    std::stop_source stop_source;
    std::atomic<bool> has_started = false;
    std::optional<std::string> pending_recovery;
    ServiceLoops loops(log, stop_source.get_token());
    loops.StartLoop(name, /*is_recovery=*/true, 1ms, [] { throw EnvironmentError("a failed iteration"); });
    loops.StartLoop("the reader", /*is_recovery=*/false, 1ms, [&] {
      has_started = true;
      SleepFor(kLogTestTimeout, stop_source.get_token());
      std::this_thread::sleep_for(300ms);  // the first loop ends meanwhile
      pending_recovery = loops.FindPendingRecovery();
    });
    EXPECT_TRUE(WaitUntil([&] { return has_started.load(); }));
    stop_source.request_stop();
    loops.JoinLoops();
    EXPECT_EQ(pending_recovery, name);
  });
}

}  // namespace
}  // namespace tercet
