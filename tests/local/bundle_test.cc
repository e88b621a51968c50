#include "local/bundle.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

TEST(BundleTest, DetectsEveryChangedByteAndTruncation) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "bundle";
  const Bundle bundle = {{"b", "second"}, {"b", "first"}, {"a", ""}};
  WriteBundle(path, bundle);
  ASSERT_EQ(ReadBundle(path), bundle);
  const std::string bytes = ReadFile(path);
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string changed = bytes;
    changed[i] ^= 1;
    for (const std::string& content : {changed, bytes.substr(0, i)}) {
      GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)->Append(content);
      EXPECT_THROW(ReadBundle(path), EnvironmentError) << "offset " << i;
    }
  }
}

TEST(BundleTest, ReadsSelectedSectionsCorrectlyOrThrows) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "bundle";
  WriteBundle(path, {{"a", "first"}, {"b", "second"}, {"c", "third"}});
  const Bundle expected = {{"b", "second"}};
  ASSERT_EQ(ReadBundleSections(path, {"b"}), expected);
  EXPECT_THROW(ReadBundleSections(path, {"b", "d"}), EnvironmentError);
  std::string bytes = ReadFile(path);
  const auto corrupt_content = [&](std::string_view content) {
    bytes[bytes.find(content)] ^= 1;
    GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)->Append(bytes);
  };
  corrupt_content("first");
  EXPECT_EQ(ReadBundleSections(path, {"b"}), expected);
  corrupt_content("second");
  EXPECT_THROW(ReadBundleSections(path, {"b"}), EnvironmentError);
}

}  // namespace
}  // namespace tercet
