#include "runtime/execution/checkpoint_store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "common/error.h"

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr TaskIndex kTask = 4;
constexpr CheckpointRecord kRecord{.attempt = 11, .lineage = 22, .round_count = 33, .has_shares = true};

void WriteSections(CheckpointWriter& writer) {
  writer.AppendSection("first");
  writer.AppendSection("second");
}

std::string ReadAllSections(CheckpointStore& store, AttemptId attempt = kRecord.attempt) {
  const std::vector<SectionAddress> addresses = {{kTask, attempt, 1}, {kTask, attempt, 0}};
  std::string content;
  for (const Payload& section : store.ReadSections(addresses)) content += section.GetBytes();
  return content;
}

class CheckpointStoreTest : public testing::Test {
 protected:
  CheckpointStoreTest() { store_.WriteCheckpoint(kTask, kRecord, true, WriteSections); }

  CheckpointStore ReopenStore() const { return {directory_.GetPath(), "plan"}; }

  TemporaryDirectory directory_;
  CheckpointStore store_{directory_.GetPath(), "plan"};
};

TEST_F(CheckpointStoreTest, SurvivesARestartOfTheSamePlanOnly) {
  CheckpointStore store = ReopenStore();
  EXPECT_THAT(store.ListRecords(), ElementsAre(Pair(kTask, kRecord)));
  EXPECT_EQ(ReadAllSections(store), "secondfirst");
  EXPECT_THAT(CheckpointStore(directory_.GetPath(), "another plan").ListRecords(), IsEmpty());
}

TEST_F(CheckpointStoreTest, RefusesAnotherAttemptAndKeepsItsOwn) {
  EXPECT_THROW(ReadAllSections(store_, kRecord.attempt + 1), EnvironmentError);
  store_.DisposeCheckpoint(kTask, {.attempt = kRecord.attempt + 1});
  EXPECT_EQ(ReadAllSections(store_), "secondfirst");
}

TEST_F(CheckpointStoreTest, StoppedRunDoesNotReplaceTheCheckpoint) {
  std::stop_source stop_source;
  stop_source.request_stop();
  store_.WriteCheckpoint(kTask, {.attempt = 99}, false, WriteSections, stop_source.get_token());
  EXPECT_THAT(ReopenStore().ListRecords(), ElementsAre(Pair(kTask, kRecord)));
}

TEST_F(CheckpointStoreTest, ReleasedCheckpointKeepsItsRecordWithoutShares) {
  store_.DisposeCheckpoint(kTask, {.attempt = kRecord.attempt, .keeps_record = true});
  EXPECT_THROW(ReadAllSections(store_), EnvironmentError);
  CheckpointRecord expected = kRecord;
  expected.has_shares = false;
  EXPECT_THAT(ReopenStore().ListRecords(), ElementsAre(Pair(kTask, expected)));
}

TEST_F(CheckpointStoreTest, RecoversFromTheRemovalOfItsDirectory) {
  std::filesystem::remove_all(directory_.GetPath());
  EXPECT_THROW(ReadAllSections(store_), EnvironmentError);
  EXPECT_THAT(store_.ListRecords(), IsEmpty());
  store_.WriteCheckpoint(kTask, kRecord, true, WriteSections);
  EXPECT_EQ(ReadAllSections(store_), "secondfirst");
}

TEST_F(CheckpointStoreTest, DropsAFileWithAnyByteChangedOrCutOff) {
  const std::filesystem::path path = directory_.GetPath() / std::to_string(kTask);
  const std::string intact = ReadFile(path);
  const spdlog::level::level_enum log_level = spdlog::get_level();
  spdlog::set_level(spdlog::level::err);
  for (size_t offset = 0; offset < intact.size(); ++offset) {
    std::string changed = intact;
    changed[offset] ^= 1;
    for (const std::string& content : {changed, intact.substr(0, offset)}) {
      GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)->Append(content);
      CheckpointStore store = ReopenStore();
      EXPECT_THROW(ReadAllSections(store), EnvironmentError) << offset;
      EXPECT_THAT(store.ListRecords(), IsEmpty()) << offset;
    }
  }
  spdlog::set_level(log_level);
}

}  // namespace
}  // namespace tercet
