// One `snapshot add` command at the client. Its files, and its order among the organization's other commands,
// are fixed once and hold for all of its attempts.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/api/user_protocol.h"

namespace tercet {

// Not thread-safe.
class SnapshotDelivery {
 public:
  // `timeout` limits each period without progress. The command started at `start_time`.
  SnapshotDelivery(Transport& transport, Endpoint coordinator, std::vector<SnapshotImport> imports,
                   std::chrono::milliseconds timeout, std::chrono::steady_clock::time_point start_time);

  // Uploads the files and has the coordinator add them. Repeat it after an EnvironmentError other than a
  // StallError. The result is parallel to `imports`.
  std::vector<AddedSnapshot> RunAttempt();
  // The last step of a successful command. Without it, the coordinator compares the rows of the next append
  // from the same source with the table's. A failure is only logged.
  void AcknowledgeSourceAppends() const;
  // After the last failed attempt: whether the log may have the snapshots, and what a repetition does.
  std::string DescribeFailureEffect() const;

 private:
  // Renews the attempt until the call returns, which may take as long as the data needs.
  template <typename RequestBody, typename ResponseBody>
  ResponseBody CallCoordinator(const Method<RequestBody, ResponseBody>& method,
                               const std::type_identity_t<RequestBody>& request);
  void CheckFilesUnchanged() const;

  Transport& transport_;
  const Endpoint coordinator_;
  const std::vector<SnapshotImport> imports_;
  const std::chrono::milliseconds timeout_;
  const std::chrono::steady_clock::time_point start_time_;
  std::map<std::string, std::string> file_versions_;  // by local path
  std::optional<uint64_t> start_index_;
  std::optional<SourceListing> listing_;
  std::set<std::string> failed_worker_names_;  // of uploads, which later attempts send elsewhere
  std::string attempt_id_;
  bool has_requested_commit_ = false;
};

}  // namespace tercet
