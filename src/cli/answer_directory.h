// The files of one batch in an output directory.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/files.h"
#include "server/answers/answer_writer.h"
#include "server/api/api.h"

namespace tercet {

// No existing file changes before CommitFiles, and an earlier answer is deleted only by a new answer of its
// query. The Stage methods are thread-safe.
class AnswerDirectory {
 public:
  // `batch_name` is the ID that the user chose. `status` must outlive this object.
  AnswerDirectory(std::filesystem::path directory, std::string batch_name, const BatchStatus& status);

  // Returns the path that the answer will have.
  std::filesystem::path StageAnswer(const std::string& query_name, const PackedRows& answer,
                                    AnswerFormat format, const std::string& provenance = "");
  // Likewise, and also returns the row count.
  std::pair<std::filesystem::path, size_t> StageAnswer(const std::string& query_name,
                                                       const ChunkedRows& answer, AnswerFormat format,
                                                       const std::string& provenance = "");
  void StageFile(const std::string& file_name, const std::string& content);
  // Renames the staged files into the directory. An earlier file that could pass for this batch's answer to
  // one of `query_names` moves to the subdirectory `earlier`.
  void CommitFiles(const std::vector<std::string>& query_names);

 private:
  std::string GetFileName(const std::string& query_name, bool is_partial, AnswerFormat format) const;
  std::filesystem::path GetStagingPath(const std::string& file_name);
  void AddStagedFile(const std::string& file_name);
  void ArchiveFile(const std::string& file_name) const;

  const std::filesystem::path directory_;
  const std::string batch_name_;
  std::map<std::string, const QueryStatus*> queries_;
  std::mutex mutex_;
  std::optional<TemporaryDirectory> staging_directory_;
  std::vector<std::string> staged_file_names_;
  std::map<std::string, AnswerFormat> staged_formats_;  // by query name
};

}  // namespace tercet
