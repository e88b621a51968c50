// The memory that this process has, and may have.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace tercet {

// The least limit of the process's control group and its ancestors, in cgroup version 2 or 1. "proc" and
// "sys" are below `root`.
std::optional<uint64_t> FindCgroupMemoryLimit(const std::filesystem::path& root = "/");
// The machine's memory, or the control group's limit if that is less.
uint64_t GetMemoryLimitBytes();
uint64_t GetResidentBytes();

}  // namespace tercet
