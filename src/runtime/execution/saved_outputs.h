// Lets the results of a batch's local stage outlive their worker process, so that a restart repeats no scan.
//
// Only a run that writes partition files is saved. Nothing is synced: a manifest in the run's directory has
// the checksum of each output, and a run that fails the check is recomputed (format: docs/runtime.md).
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "runtime/records.h"

namespace tercet {

struct SavedRun {
  std::string job_id;
  std::string fingerprint;
  TaskIndex task = 0;
  size_t output_count = 0;
};

// Throws EnvironmentError if the disk fails.
void SaveRun(const std::filesystem::path& directory, const SavedRun& run);
// The runs below `run_directory` whose outputs are intact.
std::map<RunId, SavedRun> ListSavedRuns(const std::filesystem::path& run_directory);

}  // namespace tercet
