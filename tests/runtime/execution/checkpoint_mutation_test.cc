#include <gtest/gtest.h>

#include "common/error.h"
#include "runtime/execution/checkpoint_file.h"
#include "runtime/support/byte_list.h"
#include "tests/common/support/mutation.h"

namespace tercet {
namespace {

TEST(CheckpointMutationTest, AFileGivesItsOriginalSectionsOrAnError) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "checkpoint";
  const std::vector<std::string> sections = {"first", "", std::string(40, 'x')};
  {
    CheckpointWriter writer(path, {.plan_hash = "plan", .task = 7}, GetSystemFileSystem());
    for (const std::string& section : sections) writer.AppendSection(section);
    writer.FinishFile(/*needs_sync=*/false);
  }
  RunMutationTest({ReadFile(path)}, [&](const std::string& bytes) {
    std::filesystem::remove(path);  // truncating a file makes some file systems flush it
    GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncateOwnerOnly)->Append(bytes);
    return IsAccepted<EnvironmentError>([&] {
      const CheckpointFile file(path, GetSystemFileSystem());
      EXPECT_EQ(file.GetTask(), 7);
      for (size_t index = 0; index < sections.size(); ++index) {
        const std::string section = file.ReadSection(index);
        EXPECT_EQ(section, sections[index]);
      }
    });
  });
}

TEST(CheckpointMutationTest, AListOfSectionsIsSplitOrRejected) {
  std::string list;
  for (const char* element : {"first", "", "third"}) AppendToByteList(element, list);
  RunMutationTest({list}, [](const std::string& bytes) {
    return IsAccepted<EnvironmentError>([&] {
      std::string joined;
      for (const Payload& element : SplitByteList(Payload(bytes)))
        AppendToByteList(element.GetBytes(), joined);
      EXPECT_EQ(joined, bytes);
    });
  });
}

}  // namespace
}  // namespace tercet
