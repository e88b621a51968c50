// A worker's connector processes, which copy shards of the sources in its sources_file into uploads.
// A user names a source, but never a program, an address or a credential.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "server/sources/source_protocol.h"

namespace tercet {

// Thread-safe.
class ConnectorRuns {
 public:
  // `sources_file` may be empty. Each run reads it again.
  explicit ConnectorRuns(std::filesystem::path sources_file) : sources_file_(std::move(sources_file)) {}

  // Serves kPollConnector. Throws UserError if the source is not declared.
  ConnectorStatus PollRun(const ConnectorRequest& request, const TableDefinition& table,
                          const std::filesystem::path& upload_directory);
  // Kills the processes of `upload_id`, and waits for them.
  void StopRuns(const std::string& upload_id);

 private:
  struct Run {
    std::shared_future<ConnectorResult> result;
    std::shared_ptr<std::atomic<uint64_t>> received_byte_count = std::make_shared<std::atomic<uint64_t>>(0);
    std::jthread thread;  // owns the process
  };

  const std::filesystem::path sources_file_;
  std::mutex mutex_;
  std::map<std::string, std::map<std::filesystem::path, Run>> runs_;  // by upload ID and directory
};

}  // namespace tercet
