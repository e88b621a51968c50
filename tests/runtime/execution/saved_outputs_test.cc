#include "runtime/execution/saved_outputs.h"

#include <gmock/gmock.h>

#include "common/files.h"

namespace tercet {
namespace {

TEST(SavedOutputsTest, ListsOnlyRunsWhoseManifestAndOutputsAreIntact) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.GetPath();
  for (const char* run : {"1", "2", "3", "4", "5"}) {
    WriteFileAtomically(root / run / "0", "first output");
    WriteFileAtomically(root / run / "1", "second output");
    SaveRun(root / run, {.job_id = "batch night", .fingerprint = "f", .task = 7, .output_count = 2});
  }
  WriteFileAtomically(root / "2" / "1", "second outpuT");
  std::filesystem::remove(root / "3" / "0");
  std::filesystem::resize_file(root / "4" / "manifest.json", 20);
  std::filesystem::remove(root / "5" / "manifest.json");

  const std::map<RunId, SavedRun> runs = ListSavedRuns(root);
  ASSERT_THAT(runs, testing::ElementsAre(testing::Key(1)));
  EXPECT_EQ(runs.at(1).job_id, "batch night");
  EXPECT_EQ(runs.at(1).task, 7);
}

}  // namespace
}  // namespace tercet
