#include "local/ingest/source_paths.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(SourcePathsTest, ListsPartitionsWithoutMarkers) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.GetPath();
  for (const char* name : {"_SUCCESS", ".a.crc", "_b.csv", "day=1/_committed_7", "day=1/x=2/a.csv"})
    WriteFileAtomically(root / name, "");
  EXPECT_THAT(ListSourceFiles(root), ElementsAre(root / "_b.csv", root / "day=1/x=2/a.csv"));
  EXPECT_EQ(ExpandSourcePattern(root / "*"), ListSourceFiles(root));
  EXPECT_THAT(ExpandSourcePattern(root / "*/*/a.csv"), ElementsAre(root / "day=1/x=2/a.csv"));
  EXPECT_THAT(ExpandSourcePattern(root / "absent/*"), testing::IsEmpty());
}

TEST(SourcePathsTest, RefusesADirectoryWhoseRowsWouldBeOmittedOrRepeated) {
  for (const char* name : {"_temporary", "_delta_log", "archive"}) {
    const TemporaryDirectory directory;
    WriteFileAtomically(directory.GetPath() / name / "a.csv", "");
    EXPECT_THAT([&] { ListSourceFiles(directory.GetPath()); }, ThrowsMessage<UserError>(HasSubstr(name)));
  }
}

TEST(SourcePathsTest, RefusesEveryPathIntoATableFormat) {
  for (const char* log_file : {"_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v2.metadata.json",
                               "metadata/00001-9c12.gz.metadata.json", "snapshot/snapshot-1"}) {
    const TemporaryDirectory directory;
    const std::filesystem::path& root = directory.GetPath();
    WriteFileAtomically(root / "t/data/x=1/a.parquet", "");
    WriteFileAtomically(root / "t/metadata/loans.metadata.json", "");
    std::filesystem::create_symlink("t/data/x=1", root / "directory_link");
    std::filesystem::create_symlink("t/data/x=1/a.parquet", root / "file_link");
    EXPECT_THAT(ListSourceFiles(root / "t/data"), ElementsAre(root / "t/data/x=1/a.parquet"));
    WriteFileAtomically(root / "t" / log_file, "");
    const auto is_refused = ThrowsMessage<UserError>(HasSubstr("may be obsolete"));
    for (const char* path :
         {"t", "t/data", "t/data/x=1/", "t/data/x=1/a.parquet", "directory_link", "file_link"})
      EXPECT_THAT([&] { ListSourceFiles(root / path); }, is_refused) << log_file << " " << path;
    for (const char* pattern : {"t/data/*/*.parquet", "t/data/x=1/a.parquet", "*_link"})
      EXPECT_THAT([&] { ExpandSourcePattern(pattern, root); }, is_refused) << log_file << " " << pattern;
  }
}

// Symbolic links, because permissions do not apply to root.
TEST(SourcePathsTest, RefusesAPatternThatPassesThroughAnUnreadablePath) {
  for (const char* target : {"absent", "day2"}) {
    const TemporaryDirectory directory;
    WriteFileAtomically(directory.GetPath() / "day1/a.csv", "");
    std::filesystem::create_symlink(target, directory.GetPath() / "day2");
    EXPECT_THAT([&] { ExpandSourcePattern(directory.GetPath() / "*/a.csv"); },
                ThrowsMessage<UserError>(HasSubstr("day2")));
  }
}

TEST(SourcePathsTest, RefusesAFileThatACommitHasRemoved) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.GetPath();
  for (const char* name : {"old.csv", "new.csv", "_committed_1"}) WriteFileAtomically(root / name, "");
  WriteFileAtomically(root / "_committed_2", R"({"added":["new.csv"],"removed":["old.csv"]})");
  EXPECT_THAT([&] { ListSourceFiles(root); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("old.csv is obsolete")));
  std::filesystem::remove(root / "old.csv");
  EXPECT_THAT(ListSourceFiles(root), ElementsAre(root / "new.csv"));
}

TEST(SourcePathsTest, RefusesAFileOfAnUncommittedTransaction) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.GetPath();
  const std::filesystem::path part = root / "part-0-tid-11-a.csv";
  WriteFileAtomically(part, "");
  EXPECT_THAT(ListSourceFiles(root), ElementsAre(part));
  WriteFileAtomically(root / "_started_11", "");
  const auto is_refused = testing::ThrowsMessage<UserError>(testing::HasSubstr("no _committed_11"));
  EXPECT_THAT([&] { ListSourceFiles(root); }, is_refused);
  EXPECT_THAT([&] { ListSourceFiles(part); }, is_refused);
  EXPECT_THAT([&] { ExpandSourcePattern(root / "*.csv"); }, is_refused);
  WriteFileAtomically(root / "_committed_11", "");
  EXPECT_THAT(ListSourceFiles(root), ElementsAre(part));
}

TEST(SourcePathsTest, RefusesFilesThatDifferFromThoseThatACommitHasAdded) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.GetPath();
  const auto expect_refusal = [&](const char* cause) {
    const auto is_refused = ThrowsMessage<UserError>(HasSubstr(cause));
    EXPECT_THAT([&] { ListSourceFiles(root); }, is_refused);
    EXPECT_THAT([&] { ExpandSourcePattern(root / "*.csv"); }, is_refused);
  };
  WriteFileAtomically(root / "_committed_1", R"({"added":["part-0-tid-1-a.csv"],"removed":[]})");
  const std::string commit =
      R"({"added":["part-0-tid-2-a.csv","part-1-tid-2-a.csv"],"removed":["part-0-tid-1-a.csv"]})";
  WriteFileAtomically(root / "_committed_2", commit);
  WriteFileAtomically(root / "part-0-tid-2-a.csv", "");
  expect_refusal("part-1-tid-2-a.csv is missing");
  WriteFileAtomically(root / "part-1-tid-2-a.csv", "");
  EXPECT_THAT(ListSourceFiles(root), testing::SizeIs(2));
  WriteFileAtomically(root / "part-1-tid-2-b.csv", "");
  expect_refusal("part-1-tid-2-b.csv is not listed in _committed_2");
  EXPECT_THAT(ExpandSourcePattern(root / "*-a.csv"), testing::SizeIs(2));
  WriteFileAtomically(root / "_committed_2", commit.substr(0, 40));
  expect_refusal("_committed_2 is truncated");
}

TEST(SourcePathsTest, ListsARenamedFileBesideItsCommitMarker) {
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "_committed_1",
                      R"({"added":["part-0-tid-1-a.csv"],"removed":[]})");
  WriteFileAtomically(directory.GetPath() / "loans.csv", "");
  EXPECT_THAT(ListSourceFiles(directory.GetPath()), ElementsAre(directory.GetPath() / "loans.csv"));
}

}  // namespace
}  // namespace tercet
