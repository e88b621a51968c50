#include "server/monitoring/batch_timeline.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tercet {
namespace {

using Json = nlohmann::json;

TEST(BatchTimelineTest, RecordsWhenEachLaneWasActive) {
  BatchTimeline timeline(100);
  timeline.AddSample(101, {.waiting_for = {"north"}, .stages = {{2}, {1}}, .local_run_count = 1});
  timeline.AddSample(102, {.waiting_for = {"north"}, .stages = {{2, 0, 2}, {1}}});
  timeline.AddSample(103, {.stages = {{2, 2}, {1}}});
  timeline.AddSample(104, {.waiting_for = {"north"}, .stages = {{2, 2}, {1}}});
  timeline.FinishBatch(105, /*is_complete=*/true);
  EXPECT_EQ(timeline.ConvertToJson(), Json::parse(R"({"start_time": 100, "seconds": 5, "lanes": [
      {"kind": "cleartext", "name": "Local stage here", "intervals": [[0, 1]]},
      {"kind": "secret", "name": "Stage 0", "intervals": [[1, 3]], "task_count": 2, "finished_task_count": 2},
      {"kind": "secret", "name": "Stage 1", "intervals": [[4, 5]], "task_count": 1, "finished_task_count": 1},
      {"kind": "wait", "name": "north", "intervals": [[0, 2], [3, 4]]}]})"));
}

TEST(BatchTimelineTest, LeavesTheStagesOfACancelledBatchUnfinished) {
  BatchTimeline timeline(0);
  timeline.AddSample(1, {.stages = {{5, 2}}});
  timeline.FinishBatch(2, /*is_complete=*/false);
  EXPECT_EQ(timeline.ConvertToJson()["lanes"][0]["finished_task_count"], 2);
}

TEST(BatchTimelineTest, ShowsNoTaskThatNeverRan) {
  BatchTimeline timeline(0);
  timeline.AddSample(1, {.stages = {{1}}});
  timeline.AddSample(2, {.stages = {{.task_count = 1, .finished_task_count = 1, .skipped_task_count = 1}}});
  timeline.FinishBatch(3, /*is_complete=*/false);
  const Json lane = timeline.ConvertToJson()["lanes"][0];
  EXPECT_EQ(lane["finished_task_count"], 0);
  EXPECT_EQ(lane["intervals"], Json::array());
}

TEST(BatchTimelineTest, DrawsNoStageThatFinishedBeforeARestart) {
  BatchTimeline timeline(0);
  timeline.SkipTo(10);
  timeline.AddSample(11, {.stages = {{1}, {1}}});
  timeline.AddSample(12, {.stages = {{1, 1}, {1, 0, 1}}});
  timeline.FinishBatch(13, /*is_complete=*/true);
  const Json lanes = timeline.ConvertToJson()["lanes"];
  EXPECT_EQ(lanes[0]["intervals"], Json::array());
  EXPECT_EQ(lanes[1]["intervals"], Json::parse("[[11, 13]]"));
}

TEST(BatchTimelineTest, MarksThePeriodsWithoutSamples) {
  BatchTimeline timeline(100);
  timeline.SkipTo(114);
  timeline.AddSample(120, {.waiting_for = {"north"}});
  timeline.SkipTo(120);
  timeline.SkipTo(130);
  timeline.LimitDuration(25);
  EXPECT_EQ(timeline.ConvertToJson()["lanes"], Json::parse(R"([
      {"kind": "wait", "name": "north", "intervals": [[14, 20]]},
      {"kind": "gap", "name": "Not observed by this coordinator", "intervals": [[0, 14], [20, 25]]}])"));
}

TEST(BatchTimelineTest, EndsWhenTheBatchDidIfThatIsLearnedLate) {
  BatchTimeline timeline(100);
  timeline.AddSample(110, {.waiting_for = {"north"}});
  timeline.AddSample(145, {.waiting_for = {"the sequencer"}});
  timeline.LimitDuration(8);
  EXPECT_EQ(timeline.ConvertToJson(), Json::parse(R"({"start_time": 100, "seconds": 8, "lanes": [
      {"kind": "wait", "name": "north", "intervals": [[0, 8]]}]})"));
}

TEST(BatchTimelineTest, HasABoundedSize) {
  BatchTimeline timeline(0);
  for (int time = 1; time <= 10'000; ++time)
    timeline.AddSample(time, {.waiting_for = {std::to_string(time % 100)}});
  const Json lanes = timeline.ConvertToJson()["lanes"];
  EXPECT_EQ(lanes.size(), BatchTimeline::kMaxWaitLaneCount);
  EXPECT_EQ(lanes[0]["intervals"].size(), BatchTimeline::kMaxIntervalCount);
}

}  // namespace
}  // namespace tercet
