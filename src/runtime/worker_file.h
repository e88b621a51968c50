// Reads the files of a worker of the same organization: segments and the outputs of local tasks.
#pragma once

#include <cstdint>
#include <filesystem>
#include <stop_token>
#include <string>
#include <tuple>
#include <vector>

namespace tercet {

class Transport;

struct WorkerFile {
  std::string address;  // the worker's "host:port"
  std::string name;     // meaningful to that worker only

  static constexpr auto kFields = std::tuple(&WorkerFile::address, &WorkerFile::name);
  bool operator==(const WorkerFile&) const = default;
};

WorkerFile GetSegmentFile(const std::string& address, const std::string& segment_id);
WorkerFile GetLocalOutputFile(const std::string& address, uint64_t run_id, size_t output);

// Both block, and throw EnvironmentError if the worker is unreachable, the file is missing, or `stop_token`
// requests a stop. For coordinators and workers.
std::string ReadWorkerFile(Transport& transport, const WorkerFile& file, const std::stop_token& stop_token);
// Creates the directory of `target`, and does not sync.
void CopyWorkerFile(Transport& transport, const WorkerFile& file, const std::filesystem::path& target,
                    const std::stop_token& stop_token);
// Likewise for one or more `files` of one worker, with one call per 8 MiB. `targets` is parallel to them.
void CopyWorkerFiles(Transport& transport, const std::vector<WorkerFile>& files,
                     const std::vector<std::filesystem::path>& targets, const std::stop_token& stop_token);

}  // namespace tercet
