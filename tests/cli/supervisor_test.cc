#include "cli/dev/supervisor.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

bool IsAlive(pid_t process_id) { return kill(process_id, 0) == 0; }

class SupervisorTest : public testing::Test {
 protected:
  NodeSpecification MakeNode(const std::string& name, const std::string& script = "exec sleep 600") const {
    return {.name = name,
            .command = {"/bin/sh", "-c", script},
            .log_file = directory_.GetPath() / "log",
            .state_directory = directory_.GetPath() / name};
  }

  NodeStatus GetStatus(size_t index) const { return supervisor_.GetNodeStatuses().at(index); }

  TemporaryDirectory directory_;
  Supervisor supervisor_{{MakeNode("bank/worker1"), MakeNode("bank/worker2"), MakeNode("bank2/worker1")},
                         [](const std::string& failure) { ADD_FAILURE() << failure; }};
};

TEST_F(SupervisorTest, RestartsANodeThatDies) {
  const pid_t process_id = GetStatus(0).process_id;
  ASSERT_GT(process_id, 0);
  kill(process_id, SIGKILL);
  while (GetStatus(0).restart_count == 0) std::this_thread::yield();
  EXPECT_NE(GetStatus(0).process_id, process_id);
  EXPECT_EQ(GetStatus(0).state, "running");
}

TEST_F(SupervisorTest, KilledOrganizationStaysDownUntilRestart) {
  const pid_t process_id = GetStatus(0).process_id;
  supervisor_.ApplyAction(NodeAction::kKill, {"bank"});
  EXPECT_FALSE(IsAlive(process_id));
  supervisor_.ApplyAction(NodeAction::kRestart, {"bank/worker1"});
  EXPECT_EQ(GetStatus(0).state, "running");
  EXPECT_EQ(GetStatus(1).state, "killed");
  EXPECT_EQ(GetStatus(2).state, "running");
  EXPECT_EQ(GetStatus(2).restart_count, 0);
}

TEST_F(SupervisorTest, WipeRemovesOnlyTheTargetsState) {
  WriteFileAtomically(directory_.GetPath() / "bank/worker1/file", "");
  WriteFileAtomically(directory_.GetPath() / "bank/worker2/file", "");
  supervisor_.ApplyAction(NodeAction::kWipe, {"bank/worker1"});
  EXPECT_FALSE(std::filesystem::exists(directory_.GetPath() / "bank/worker1"));
  EXPECT_TRUE(std::filesystem::exists(directory_.GetPath() / "bank/worker2/file"));
  EXPECT_EQ(GetStatus(0).restart_count, 1);
}

TEST_F(SupervisorTest, UnknownTargetChangesNothing) {
  EXPECT_THROW(supervisor_.ApplyAction(NodeAction::kKill, {"bank", "bank/worker"}), UserError);
  EXPECT_EQ(GetStatus(0).state, "running");
}

TEST_F(SupervisorTest, StopEndsPausedNodesToo) {
  supervisor_.ApplyAction(NodeAction::kPause, {"bank"});
  const std::vector<NodeStatus> nodes = supervisor_.GetNodeStatuses();
  EXPECT_EQ(nodes[0].state, "paused");
  supervisor_.Stop();
  for (const NodeStatus& node : nodes) EXPECT_FALSE(IsAlive(node.process_id)) << node.name;
}

TEST_F(SupervisorTest, GivesUpOnANodeThatKeepsCrashingAndQuotesItsLog) {
  std::promise<std::string> failure;
  const Supervisor supervisor({MakeNode("office/worker1", "echo invalid configuration >&2; exit 7")},
                              [&](const std::string& message) { failure.set_value(message); });
  EXPECT_THAT(failure.get_future().get(), AllOf(HasSubstr("status 7"), HasSubstr("invalid configuration")));
  EXPECT_EQ(supervisor.GetNodeStatuses()[0].state, "failed");
}

}  // namespace
}  // namespace tercet
