#include "runtime/support/state_replication.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/records.h"

namespace tercet {
namespace {

WorkerAssignment MakeRandomAssignment(std::mt19937& random) {
  WorkerAssignment assignment{.incarnation = random() % 2 == 0 ? 0 : UINT64_MAX};
  for (size_t change = random() % 8; change > 0; --change) {
    JobAssignment& job = assignment.jobs[std::to_string(random() % 3)];
    if (random() % 2 == 0) job.local_runs[random() % 3].inputs.resize(random() % 3, {"host:1", "file"});
    if (random() % 2 == 0)
      job.secret_runs[random() % 3].run.repaired_party = static_cast<int>(random() % 3) - 1;
    if (random() % 2 == 0) job.disposals[random() % 3].keeps_record = random() % 2 == 0;
  }
  return assignment;
}

TEST(StateDeltaTest, TurnsTheBaseIntoTheTarget) {
  std::mt19937 random(1);
  WorkerAssignment mirror;
  for (int step = 0; step < 2'000; ++step) {
    const WorkerAssignment target = MakeRandomAssignment(random);
    ApplyDelta(nlohmann::json::from_msgpack(nlohmann::json::to_msgpack(ComputeDelta(mirror, target))),
               mirror);
    ASSERT_EQ(mirror, target);
  }
}

TEST(StateDeltaTest, SizeDependsOnTheChangeOnly) {
  Schedule base;
  for (TaskIndex task = 0; task < 10'000; ++task) base["batch"].tasks[task] = {.attempt = task + 1};
  Schedule target = base;
  EXPECT_TRUE(ComputeDelta(base, target).is_null());
  target["batch"].tasks[77].is_needed = true;
  EXPECT_LT(ComputeDelta(base, target).dump().size(), 100);
}

TEST(StateMirrorTest, RefusesADeltaOfAnotherVersion) {
  using State = std::map<int, int>;
  StateMirror<State> mirror;
  int change_count = 0;
  const auto apply_update = [&](uint64_t base_version, uint64_t version, const State& base,
                                const State& target) {
    const auto update = nlohmann::json::array({base_version, version, ComputeDelta(base, target)});
    return mirror.ApplyUpdate(update, [&] { ++change_count; }).header.get<bool>();
  };
  EXPECT_FALSE(apply_update(5, 6, {{1, 1}}, {{1, 2}}));
  EXPECT_FALSE(mirror.HasState());
  EXPECT_TRUE(apply_update(0, 7, {}, {{1, 2}}));
  EXPECT_TRUE(apply_update(7, 8, {{1, 2}}, {{1, 2}}));
  EXPECT_FALSE(apply_update(7, 9, {{1, 2}}, {{3, 4}}));
  EXPECT_EQ(mirror.GetState(), (State{{1, 2}}));
  EXPECT_EQ(change_count, 1);
  EXPECT_TRUE(apply_update(0, 10, {}, {{3, 4}}));
  EXPECT_EQ(mirror.GetState(), (State{{3, 4}}));
}

}  // namespace
}  // namespace tercet
