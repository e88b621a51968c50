#include "common/system_memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace tercet {

namespace fs = std::filesystem;

// Each line of /proc/self/cgroup is "ID:CONTROLLERS:PATH", with no controllers in version 2 (cgroups(7)). A
// container may mount its own group as the root, so missing directories are skipped.
std::optional<uint64_t> FindCgroupMemoryLimit(const fs::path& root) {
  std::optional<uint64_t> limit;
  const auto read_limits = [&](const fs::path& mount, const fs::path& group, const char* file_name) {
    for (fs::path path = group.relative_path();; path = path.parent_path()) {
      // "max" is no number.
      if (uint64_t byte_count = 0; std::ifstream(root / mount / path / file_name) >> byte_count)
        limit = std::min(limit.value_or(byte_count), byte_count);
      if (path.empty()) break;
    }
  };
  std::ifstream file(root / "proc/self/cgroup");
  std::string id;
  std::string controllers;
  std::string group;
  while (std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, group)) {
    if (controllers.empty()) {
      read_limits("sys/fs/cgroup", group, "memory.max");
      read_limits("sys/fs/cgroup", group, "memory.high");
    } else if (controllers.find("memory") != std::string::npos) {
      read_limits("sys/fs/cgroup/memory", group, "memory.limit_in_bytes");
    }
  }
  return limit;
}

uint64_t GetMemoryLimitBytes() {
  const uint64_t physical_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical_bytes, FindCgroupMemoryLimit().value_or(physical_bytes));
}

uint64_t GetResidentBytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

}  // namespace tercet
