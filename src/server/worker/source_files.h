// The files from which a worker builds snapshots: uploads, which a connector may write, and those below its
// import directory. A user can make it read no other file.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "server/api/user_protocol.h"
#include "server/api/worker_protocol.h"
#include "server/sources/connector_runs.h"
#include "server/worker/watched_calls.h"

namespace tercet {

// Throws EnvironmentError unless `federation` has `policy_hash`, under which a snapshot will be logged.
void CheckWorkerPolicy(const Federation& federation, const std::string& policy_hash);

// Thread-safe.
class SourceFileService {
 public:
  // Registers its handlers, and removes the uploads of earlier processes.
  SourceFileService(Transport& transport, WatchedCalls& watched_calls, const NodeConfig& config,
                    const Federation& federation);

 private:
  std::filesystem::path GetUploadDirectory(const std::string& upload_id) const;
  std::filesystem::path WriteChunk(const UploadChunk& chunk, std::string_view bytes) const;
  void RenewUpload(const std::string& upload_id);
  // Removes the uploads whose clients have stopped renewing them.
  void RemoveExpiredUploads();
  // The present target of `import_directory_`, which may be a link that each export moves.
  std::filesystem::path ResolveImportDirectory() const;
  std::optional<std::vector<MatchedFile>> MatchFiles(const std::string& pattern) const;
  // Throws UserError unless `path` is a source file, and EnvironmentError if it is a lost upload.
  void CheckSourcePath(const std::filesystem::path& path) const;

  const Federation& federation_;
  std::filesystem::path upload_directory_;  // canonical
  std::filesystem::path import_directory_;  // as configured; may be empty
  ConnectorRuns connector_runs_;
  std::mutex mutex_;
  std::map<std::string, size_t> missed_renewal_counts_;  // by upload ID
  std::jthread expiry_thread_;
};

}  // namespace tercet
