#include "common/system_memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/files.h"

namespace tercet {
namespace {

class CgroupMemoryLimitTest : public testing::Test {
 protected:
  void WriteText(const std::string& relative_path, const std::string& text) const {
    const std::filesystem::path path = root_.GetPath() / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  TemporaryDirectory root_;
};

TEST_F(CgroupMemoryLimitTest, Version2TakesTheLeastLimitOfAllAncestors) {
  WriteText("proc/self/cgroup", "0::/system.slice/tercet.service\n");
  WriteText("sys/fs/cgroup/system.slice/tercet.service/memory.max", "max\n");
  EXPECT_EQ(FindCgroupMemoryLimit(root_.GetPath()), std::nullopt);
  WriteText("sys/fs/cgroup/system.slice/memory.max", "3000\n");
  EXPECT_EQ(FindCgroupMemoryLimit(root_.GetPath()), 3000);
  WriteText("sys/fs/cgroup/system.slice/tercet.service/memory.high", "2000\n");
  EXPECT_EQ(FindCgroupMemoryLimit(root_.GetPath()), 2000);
}

TEST_F(CgroupMemoryLimitTest, Version1InAContainerHasItsGroupAtTheRoot) {
  WriteText("proc/self/cgroup", "5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n");
  WriteText("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(FindCgroupMemoryLimit(root_.GetPath()), 1000);
}

}  // namespace
}  // namespace tercet
