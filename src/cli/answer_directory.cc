#include "cli/answer_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/api/request_validation.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPartialSuffix = ".partial";

const std::map<AnswerFormat, std::string>& GetExtensions() {
  static const std::map<AnswerFormat, std::string> kExtensions = {{AnswerFormat::kTable, "txt"},
                                                                  {AnswerFormat::kCsv, "csv"},
                                                                  {AnswerFormat::kSpreadsheet, "csv"},
                                                                  {AnswerFormat::kJson, "json"},
                                                                  {AnswerFormat::kParquet, "parquet"}};
  return kExtensions;
}

bool IsPartial(const QueryStatus& query) { return !query.absent_owners.empty(); }

}  // namespace

AnswerDirectory::AnswerDirectory(fs::path directory, std::string batch_name, const BatchStatus& status)
    : directory_(std::move(directory)), batch_name_(std::move(batch_name)) {
  for (const QueryStatus& query : status.queries) queries_[query.name] = &query;
}

// The stem has the suffix `.answer` if another file of the batch could have the same name.
std::string AnswerDirectory::GetFileName(const std::string& query_name, bool is_partial,
                                         AnswerFormat format) const {
  ValidateQueryName(query_name);  // another organization may have chosen it
  const bool is_taken = (format == AnswerFormat::kJson && query_name == batch_name_ + ".provenance") ||
                        (query_name.ends_with(kPartialSuffix) &&
                         queries_.contains(query_name.substr(0, query_name.size() - kPartialSuffix.size())));
  std::string stem = query_name;
  while (is_taken && (queries_.contains(stem) || queries_.contains(stem + std::string(kPartialSuffix))))
    stem += ".answer";
  return fmt::format("{}{}.{}", stem, is_partial ? kPartialSuffix : "", GetExtensions().at(format));
}

fs::path AnswerDirectory::StageAnswer(const std::string& query_name, const PackedRows& answer,
                                      AnswerFormat format, const std::string& provenance) {
  const std::string file_name = GetFileName(query_name, IsPartial(*queries_.at(query_name)), format);
  StageFile(file_name, FormatAnswer(answer, format, provenance));
  const std::scoped_lock lock(mutex_);
  staged_formats_[query_name] = format;
  return directory_ / file_name;
}

std::pair<fs::path, size_t> AnswerDirectory::StageAnswer(const std::string& query_name,
                                                         const ChunkedRows& answer, AnswerFormat format,
                                                         const std::string& provenance) {
  const std::string file_name = GetFileName(query_name, IsPartial(*queries_.at(query_name)), format);
  const size_t row_count = WriteAnswerChunks(answer, format, GetStagingPath(file_name), provenance);
  AddStagedFile(file_name);
  const std::scoped_lock lock(mutex_);
  staged_formats_[query_name] = format;
  return {directory_ / file_name, row_count};
}

void AnswerDirectory::StageFile(const std::string& file_name, const std::string& content) {
  WriteFileAtomically(GetStagingPath(file_name), content);
  AddStagedFile(file_name);
}

fs::path AnswerDirectory::GetStagingPath(const std::string& file_name) {
  const std::scoped_lock lock(mutex_);
  if (!staging_directory_) {
    GetSystemFileSystem().CreateDirectories(fs::absolute(directory_));
    staging_directory_.emplace(fs::absolute(directory_));
  }
  return staging_directory_->GetPath() / file_name;
}

void AnswerDirectory::AddStagedFile(const std::string& file_name) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(staged_file_names_, file_name) == 0) staged_file_names_.push_back(file_name);
}

void AnswerDirectory::ArchiveFile(const std::string& file_name) const {
  const fs::path source = directory_ / file_name;
  if (!fs::exists(source)) return;
  const fs::path archive_directory = fs::absolute(directory_ / "earlier");
  GetSystemFileSystem().CreateDirectories(archive_directory);
  fs::path target = archive_directory / file_name;
  for (int number = 2; fs::exists(target); ++number)
    target.replace_filename(
        fmt::format("{}.{}{}", source.stem().string(), number, source.extension().string()));
  GetSystemFileSystem().Rename(source, target);
  GetSystemFileSystem().Sync(archive_directory);
}

void AnswerDirectory::CommitFiles(const std::vector<std::string>& query_names) {
  if (staging_directory_) {
    for (const std::string& file_name : staged_file_names_)
      GetSystemFileSystem().Rename(staging_directory_->GetPath() / file_name, directory_ / file_name);
    GetSystemFileSystem().Sync(directory_);
  }
  for (const auto& [name, format] : staged_formats_)
    fs::remove(directory_ / GetFileName(name, !IsPartial(*queries_.at(name)), format));
  for (const auto& [name, query] : queries_) {
    if (staged_formats_.contains(name) || std::ranges::count(query_names, name) == 0) continue;
    // A command that has learned neither an answer nor this query's failure changes nothing.
    if (staged_formats_.empty() && !query->error) continue;
    for (const auto& [format, extension] : GetExtensions()) {
      ArchiveFile(GetFileName(name, /*is_partial=*/false, format));
      // A partial file cannot pass for the answer of a refused complete run that writes no file.
      if (!staged_formats_.empty() || IsPartial(*query) || query->state != QueryState::kRefused)
        ArchiveFile(GetFileName(name, /*is_partial=*/true, format));
    }
  }
}

}  // namespace tercet
