#include "runtime/scheduling/task_order.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

using Source = StageInput::Source;

constexpr uint64_t kMegabyte = 1'000'000;
constexpr size_t kPartitionCount = 100;
constexpr uint64_t kCheckpointBytes = 2000;

class TaskOrderTest : public testing::Test {
 protected:
  TaskOrderTest() {
    plan_.program.operations.push_back({.shape = {1, kCheckpointBytes / 2}, .bit_width = 8});
  }

  size_t AddStage(size_t partition_count, uint64_t task_bytes, uint64_t round_count,
                  std::vector<StageInput> inputs = {}) {
    plan_.program.stages.push_back({.partition_count = partition_count,
                                    .inputs = std::move(inputs),
                                    .exports = {0},
                                    .task_bytes = task_bytes,
                                    .round_count = round_count});
    return plan_.program.stages.size() - 1;
  }

  // A partitioned stage, and one task of `tail_round_count` rounds. Returns the former.
  size_t AddQuery(uint64_t task_bytes, uint64_t tail_round_count) {
    const size_t stage = AddStage(kPartitionCount, task_bytes, 10);
    plan_.queries.push_back(
        {.output = plan_.queries.size(), .cost = {.bytes = kPartitionCount * task_bytes}});
    plan_.program.outputs.push_back(
        {.stage = AddStage(1, 0, tail_round_count, {{.source = Source::kExchange, .source_stage = stage}})});
    return stage;
  }

  TaskGraph MakeGraph() const { return {std::make_shared<const BatchPlan>(plan_), {"a", "b", "c"}}; }

  uint64_t GetOffset(size_t stage, size_t partition) const {
    const TaskGraph graph = MakeGraph();
    return ComputeTicketOffsets(graph)[graph.GetStages()[stage].first_task + partition];
  }

  BatchPlan plan_;
};

TEST_F(TaskOrderTest, CheapQueryPrecedesAnExpensiveOne) {
  const size_t expensive = AddQuery(1000 * kMegabyte, 10);
  const size_t cheap = AddQuery(10 * kMegabyte, 10);
  EXPECT_LT(GetOffset(cheap, kPartitionCount - 1), GetOffset(expensive, 3));
}

TEST_F(TaskOrderTest, LongChainOfRoundsPrecedesCheaperBulkTraffic) {
  AddQuery(300 * kMegabyte, 10);
  const size_t bulk = AddQuery(300 * kMegabyte, 10);
  const size_t chain = AddQuery(310 * kMegabyte, 3000);
  EXPECT_LT(GetOffset(chain, kPartitionCount - 1), GetOffset(bulk, 0));
}

TEST_F(TaskOrderTest, StagesThatLoadDifferentLinksAreInterleaved) {
  const std::array stages = {AddQuery(100 * kMegabyte, 10), AddQuery(100 * kMegabyte, 10)};
  for (const int sender : {0, 1})
    plan_.program.stages[stages[sender]].link_bytes[sender][2] = kPartitionCount * 100 * kMegabyte;
  EXPECT_LT(GetOffset(stages[0], 40), GetOffset(stages[1], 50));
  EXPECT_LT(GetOffset(stages[1], 40), GetOffset(stages[0], 50));
}

TEST_F(TaskOrderTest, TaskFollowsItsUpstreamTasks) {
  for (uint64_t index = 0; index < 5; ++index) AddQuery(index * 70 * kMegabyte, 900 - 200 * index);
  const TaskGraph graph = MakeGraph();
  const std::vector<uint64_t> offsets = ComputeTicketOffsets(graph);
  EXPECT_EQ(std::set(offsets.begin(), offsets.end()).size(), offsets.size());
  for (TaskIndex task = 0; task < offsets.size(); ++task) {
    for (const TaskIndex upstream : graph.ListUpstreamTasks(task))
      EXPECT_LT(offsets[upstream], offsets[task]);
  }
}

TEST_F(TaskOrderTest, CheckpointsCountUntilTheirLastConsumerEnds) {
  AddQuery(kMegabyte, 10);
  AddQuery(1000 * kMegabyte, 10);
  EXPECT_NEAR(EstimatePeakCheckpointBytes(MakeGraph()), (kPartitionCount + 3) * kCheckpointBytes,
              2 * kCheckpointBytes);
}

}  // namespace
}  // namespace tercet
