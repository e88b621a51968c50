// A worker's segments and local outputs: where they are, and their service to the organization's other nodes.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>

#include "local/bundle.h"
#include "local/snapshot/segment_store.h"
#include "runtime/records.h"

namespace tercet {

struct Message;

// Thread-safe.
class FileService {
 public:
  // Registers its handler.
  FileService(Transport& transport, std::string address, std::filesystem::path run_directory,
              const SegmentStore& segments);

  // Holds the outputs and temporary files of one run.
  std::filesystem::path GetRunDirectory(RunId run) const { return run_directory_ / std::to_string(run); }

  // A path for each of `files`. One that another worker holds is copied to `copy_prefix` followed by its
  // index. Blocks.
  std::vector<std::filesystem::path> ObtainFiles(const std::vector<WorkerFile>& files,
                                                 const std::string& copy_prefix,
                                                 const std::stop_token& stop_token) const;
  // ReadBundleSections of `file`, on whichever worker holds it. Blocks.
  Bundle ObtainSections(const WorkerFile& file, const std::set<std::string>& names,
                        const std::stop_token& stop_token) const;

 private:
  // Starts at `offset` in the first file.
  Message ReadChunks(const std::vector<std::string>& names, uint64_t offset) const;
  std::filesystem::path ResolveName(const std::string& name) const;

  Transport& transport_;
  const std::string address_;
  const std::filesystem::path run_directory_;
  const SegmentStore& segments_;
};

}  // namespace tercet
