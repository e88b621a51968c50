#include "runtime/scheduling/link_load.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

// Of 100 tasks that each occupy all links of 10 Mbit/s for one second.
size_t CountAdmittedRuns(uint64_t bandwidth_mbit) {
  constexpr size_t kTaskCount = 100;
  constexpr uint64_t kTaskBytes = kLinkCount * 1'250'000;
  BatchPlan plan;
  plan.program.stages.push_back(
      {.partition_count = kTaskCount, .task_bytes = kTaskBytes, .round_bytes = {kTaskBytes}});
  const Network network{.bandwidth_mbit = bandwidth_mbit};
  const TaskGraph graph(std::make_shared<const BatchPlan>(std::move(plan)), {"a", "b", "c"}, network);
  const LinkLoad load =
      LinkLoadProfile(graph.GetPlan().program.stages[0], graph.GetStages()[0], network).GetLoad(0);
  LinkAdmission admission;
  size_t run_count = 0;
  for (; run_count < kTaskCount && admission.CanAdmitRun(run_count, load, network); ++run_count)
    admission.AddRun(run_count, load);
  return run_count;
}

TEST(LinkLoadTest, SlowLinksLimitTheTrafficThatACrashWastes) {
  EXPECT_LE(CountAdmittedRuns(10), 25);  // 15 s, and a tenth of the batch
  EXPECT_GE(CountAdmittedRuns(10), 15);
  EXPECT_EQ(CountAdmittedRuns(1000), 100);
}

}  // namespace
}  // namespace tercet
