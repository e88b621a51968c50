#include "common/files.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "tests/common/support/crashing_file_system.h"

namespace tercet {
namespace {

using ::testing::AnyOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

TEST(FilesTest, AtomicWriteCreatesDirectoriesAndReplacesContent) {
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "a" / "b" / "file";
  WriteFileAtomically(path, std::string(100'000, 'x'));
  WriteFileAtomically(path, std::vector<std::string_view>{"new ", "content"});
  EXPECT_EQ(ReadFile(path), "new content");
  EXPECT_THAT(GetSystemFileSystem().ListDirectory(path.parent_path()), ElementsAre("file"));
}

TEST(FilesTest, MissingFileIsNamedAndMissingDirectoryIsEmpty) {
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "absent";
  EXPECT_THAT([&] { ReadFile(path); }, ThrowsMessage<EnvironmentError>(HasSubstr(path.string())));
  EXPECT_THAT(GetSystemFileSystem().ListDirectory(path), IsEmpty());
}

TEST(FilesTest, AtomicWriteLeavesOldOrNewContentAtEveryCrashPoint) {
  bool is_complete = false;
  for (size_t write_count = 0; !is_complete; ++write_count) {
    CrashingFileSystem file_system;
    WriteFileAtomically("/state/file", "old", file_system);
    file_system.FailAfterWrites(write_count);
    try {
      WriteFileAtomically("/state/file", "new", file_system);
      is_complete = true;
    } catch (const EnvironmentError&) {
      EXPECT_THAT(ReadFile("/state/file", file_system), AnyOf("old", "new"));
    }
    file_system.Crash();
    EXPECT_THAT(ReadFile("/state/file", file_system), AnyOf("new", is_complete ? "new" : "old"));
  }
}

TEST(CrashingFileSystemTest, DropsUnsyncedContentNamesAndRemovals) {
  CrashingFileSystem file_system;
  WriteFileAtomically("/state/appended", "synced", file_system);
  WriteFileAtomically("/state/removed", "", file_system);
  file_system.OpenForWriting("/state/appended", WriteMode::kAppend)->Append(" and unsynced");
  file_system.OpenForWriting("/state/unlinked", WriteMode::kTruncate)->Sync();
  file_system.Remove("/state/removed");
  file_system.Crash();
  EXPECT_EQ(ReadFile("/state/appended", file_system), "synced");
  EXPECT_THAT(file_system.ListDirectory("/state"), ElementsAre("appended", "removed"));
}

}  // namespace
}  // namespace tercet
