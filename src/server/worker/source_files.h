// The files from which a worker builds snapshots: uploads, and those below its import directory.
// A user can make it read no other file.
#pragma once

#include <filesystem>

#include "server/api/user_protocol.h"
#include "server/api/worker_protocol.h"

namespace tercet {

// Thread-safe.
class SourceFileService {
 public:
  // Registers its handlers, and removes the uploads of earlier processes.
  SourceFileService(Transport& transport, const NodeConfig& config, const Federation& federation);

 private:
  std::filesystem::path GetUploadDirectory(const std::string& upload_id) const;
  std::filesystem::path WriteChunk(const UploadChunk& chunk, std::string_view bytes) const;
  std::optional<std::vector<MatchedFile>> MatchFiles(const std::string& pattern) const;
  // Throws UserError unless `path` is a source file, and EnvironmentError if it is a lost upload.
  void CheckSourcePath(const std::filesystem::path& path) const;

  const Federation& federation_;
  std::filesystem::path upload_directory_;  // canonical
  std::filesystem::path import_directory_;  // canonical, or empty
};

}  // namespace tercet
