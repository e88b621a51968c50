// Copies a client's files to its organization's workers, for one attempt of `snapshot add`.
#pragma once

#include <chrono>
#include <string>
#include <thread>
#include <vector>

#include "server/api/user_protocol.h"

namespace tercet {

// A worker has not stored a chunk.
class UploadError : public EnvironmentError {
 public:
  UploadError(const std::string& message, size_t worker_index, bool is_timeout)
      : EnvironmentError(message), worker_index_(worker_index), is_timeout_(is_timeout) {}

  size_t GetWorkerIndex() const { return worker_index_; }
  bool IsTimeout() const { return is_timeout_; }

 private:
  size_t worker_index_;
  bool is_timeout_;
};

class FileUpload {
 public:
  // `timeout` applies to each chunk.
  FileUpload(Transport& transport, std::vector<WorkerAddress> workers, std::chrono::milliseconds timeout);
  // Removes the copies. A worker that is unreachable removes them once their renewals have ended.
  ~FileUpload();
  FileUpload(const FileUpload&) = delete;
  FileUpload& operator=(const FileUpload&) = delete;

  // Distributes the files round-robin. Throws UserError if one is unreadable or listed twice, and
  // UploadError if a worker fails.
  std::vector<SourceLocation> UploadFiles(const std::vector<std::string>& paths);
  // Has the workers read `source` into this upload. See ReadExternalSource.
  std::vector<SourceLocation> ReadSource(const std::string& table, const ExternalSource& source);

 private:
  void RenewUploads(const std::stop_token& stop_token);
  SourceLocation UploadFile(const std::string& path, size_t file_index);
  Endpoint GetEndpoint(const WorkerAddress& worker) const;

  Transport& transport_;
  const std::vector<WorkerAddress> workers_;
  const std::chrono::milliseconds timeout_;
  const std::string upload_id_;
  size_t file_count_ = 0;
  std::jthread renewal_thread_;
};

}  // namespace tercet
