// Runs all tasks of a job in this process.
#pragma once

#include <filesystem>

#include "local/job.h"
#include "local/snapshot/segment_store.h"

namespace tercet {

// Writes each task's outputs below `directory`. `store` may be null if no task reads a segment. Rethrows the
// exception of the first task that fails, after the running tasks have ended.
void RunJob(const LocalJob& job, const SegmentStore* store, const std::filesystem::path& directory,
            size_t thread_count = 1);

// The path at which RunJob leaves `output`.
std::filesystem::path GetJobOutputPath(const std::filesystem::path& directory, LocalOutput output);

}  // namespace tercet
