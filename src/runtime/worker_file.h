// Reads the files of a worker of the same organization: segments and the outputs of local tasks.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>

namespace tercet {

class Transport;

struct WorkerFile {
  std::string address;  // the worker's "host:port"
  std::string name;     // meaningful to that worker only

  bool operator==(const WorkerFile&) const = default;
};

WorkerFile GetSegmentFile(const std::string& address, const std::string& segment_id);

// Both block, and throw EnvironmentError if the worker is unreachable, the file is missing, or `stop_token`
// requests a stop. For coordinators and workers.
std::string ReadWorkerFile(Transport& transport, const WorkerFile& file, const std::stop_token& stop_token);
// Creates the directory of `target`, and does not sync.
void CopyWorkerFile(Transport& transport, const WorkerFile& file, const std::filesystem::path& target,
                    const std::stop_token& stop_token);

}  // namespace tercet
