#include "server/coordinator/snapshots/source_discovery.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>
#include <ranges>
#include <utility>

#include "common/threads.h"
#include "local/ingest/csv/csv_delivery.h"
#include "local/ingest/source_integrity.h"
#include "local/ingest/source_paths.h"
#include "server/api/request_validation.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/workers/watched_call.h"

namespace tercet {
namespace {

// An inspection reads the whole file, which may be a CSV file of many gigabytes.
constexpr std::chrono::hours kInspectionTimeout{1};
constexpr size_t kInspectionsPerWorker = 3;

std::vector<SourceFile> InspectEachFile(const CoordinatorContext& context, const SnapshotImport& request,
                                        const std::vector<SourceLocation>& sources,
                                        std::chrono::milliseconds stall_timeout) {
  std::map<std::string, std::vector<size_t>> indexes_by_worker;
  for (size_t index = 0; index < sources.size(); ++index)
    indexes_by_worker[sources[index].worker.name].push_back(index);
  std::vector<SourceFile> files(sources.size());
  const auto inspect_file = [&](size_t index) {
    const SourceLocation& source = sources[index];
    const auto call = [&](const CoordinatorContext& call_context, const std::string& call_id) {
      files[index] = call_context.CallWorker(source.worker, kInspectFile,
                                             {request.table,
                                              source.path,
                                              request.csv_format,
                                              {source.display_name, request.KeepsRows()},
                                              context.federation.policy_hash,
                                              call_id},
                                             kInspectionTimeout);
    };
    RunWatchedCall(context, source.worker, "reading " + source.display_name, stall_timeout, call);
    files[index].worker = source.worker.name;
    if (!source.version.empty() && !source.version.starts_with(files[index].version + " ")) {
      throw UserError(fmt::format("{}: the file on {} has changed since the command started; add it again",
                                  source.path, source.worker.name));
    }
  };
  RunInParallel(indexes_by_worker.size(), [&](size_t worker) {
    const std::vector<size_t>& indexes =
        std::next(indexes_by_worker.begin(), static_cast<ptrdiff_t>(worker))->second;
    RunInParallel(indexes.size(), [&](size_t index) { inspect_file(indexes[index]); }, kInspectionsPerWorker);
  });
  return files;
}

// Adds the matches of each worker with an import directory to `match_counts`, by worker name.
std::vector<SourceLocation> MatchPatterns(const CoordinatorContext& context,
                                          const std::vector<WorkerStatus>& workers,
                                          const SnapshotImport& request,
                                          std::map<std::string, size_t>& match_counts,
                                          std::set<std::string>& warnings) {
  if (workers.size() < request.worker_count) {
    throw EnvironmentError(fmt::format("only {} of the {} workers with files have reached the coordinator",
                                       workers.size(), request.worker_count));
  }
  const TableDefinition& table = GetTableToPublish(context.federation, request.table, context.organization);
  std::map<nlohmann::json, std::vector<SourceLocation>> locations_by_identity;
  for (const std::string& pattern : request.worker_patterns) {
    size_t match_count = 0;
    size_t importing_count = 0;
    for (const WorkerStatus& status : workers) {
      if (!status.is_live) {
        throw EnvironmentError(
            fmt::format("worker {0} is down, and may have files that match {1}; start it, or run `tercet "
                        "retire-worker {0}` if it will not return",
                        status.name, pattern));
      }
      const WorkerAddress worker{status.name, status.address};
      const std::optional<std::vector<MatchedFile>> files = context.CallWorker(worker, kMatchFiles, pattern);
      if (!files) continue;
      ++importing_count;
      match_count += files->size();
      match_counts[worker.name] += files->size();
      for (const MatchedFile& file : *files) {
        // Through a link, one file can supply the rows of several partitions.
        const nlohmann::json identity = {file.relative_path, file.version,
                                         ParsePartitionValues(table, file.path)};
        std::vector<SourceLocation>& locations = locations_by_identity[identity];
        const auto own = std::ranges::find_if(
            locations, [&](const SourceLocation& location) { return location.worker.name == worker.name; });
        if (own == locations.end()) {
          locations.push_back({worker, file.path, file.path, file.relative_path, {}, file.version});
        } else if (own->path != file.path) {
          warnings.insert(fmt::format("{} and {} are one file, which was read once", own->path, file.path));
        }
      }
    }
    if (match_count == 0)
      throw UserError(fmt::format("no file below a worker's import_directory matches {}", pattern));
    if (importing_count < request.worker_count) {
      throw UserError(fmt::format("only {} of the {} workers of --on-workers have an import_directory",
                                  importing_count, request.worker_count));
    }
  }
  std::vector<SourceLocation> sources;
  for (const auto& [identity, locations] : locations_by_identity) {
    const SourceLocation& chosen = locations[sources.size() % locations.size()];
    sources.emplace_back(chosen).copies = locations;
  }
  return sources;
}

}  // namespace

SourceListing FindSourceFiles(const CoordinatorContext& context, const std::vector<WorkerStatus>& workers,
                              const std::vector<SnapshotImport>& requests) {
  SourceListing listing;
  for (const SnapshotImport& request : requests) {
    std::map<std::string, size_t> match_counts;
    listing.files[request.table] = MatchPatterns(context, workers, request, match_counts, listing.warnings);
    std::erase_if(match_counts, [](const auto& worker) { return worker.second > 0; });
    if (match_counts.empty()) continue;
    listing.warnings.insert(fmt::format("table {} has no file in the import_directory of {}", request.table,
                                        fmt::join(std::views::keys(match_counts), ", ")));
  }
  return listing;
}

std::vector<SourceFile> InspectSourceFiles(const CoordinatorContext& context, const SnapshotImport& request,
                                           std::vector<SourceLocation>& sources,
                                           std::vector<std::string>& warnings,
                                           std::chrono::milliseconds stall_timeout) {
  const std::vector<SourceFile> files = InspectEachFile(context, request, sources, stall_timeout);
  CheckSharedSpellings(GetTableToPublish(context.federation, request.table, context.organization), files);
  std::vector<SourceFile> distinct_files;
  std::vector<size_t> merged_indexes;
  std::map<std::pair<uint64_t, std::string>, size_t> first_copies;  // by content and relative path
  std::map<uint64_t, size_t> first_indexes;                         // by content
  for (size_t index = 0; index < files.size(); ++index) {
    const SourceLocation& source = sources[index];
    const bool may_repeat = request.allows_duplicate_files || files[index].row_count == 0;
    const size_t copy =
        first_copies.try_emplace({files[index].content_hash, source.relative_path}, index).first->second;
    if (copy != index && !source.relative_path.empty()) {
      if (HaveEqualModificationTimes(files[copy].version, files[index].version)) {
        std::ranges::copy(source.copies, std::back_inserter(sources[copy].copies));
        merged_indexes.push_back(index);
        continue;
      }
      if (!may_repeat) {
        throw UserError(
            fmt::format("{} has equal content on {} and {}; remove one copy, or state "
                        "--allow-duplicate-files to read both",
                        source.relative_path, sources[copy].worker.name, source.worker.name));
      }
    }
    if (const size_t first = first_indexes.try_emplace(files[index].content_hash, index).first->second;
        first != index && !may_repeat) {
      warnings.push_back(fmt::format("{} and {} have equal content, and both were read",
                                     sources[first].display_name, source.display_name));
    }
    distinct_files.push_back(files[index]);
  }
  for (const size_t index : std::views::reverse(merged_indexes))
    sources.erase(sources.begin() + static_cast<ptrdiff_t>(index));
  return distinct_files;
}

void MoveSourcesToLiveWorkers(std::vector<SourceLocation>& sources,
                              const std::vector<WorkerAddress>& live_workers) {
  const auto is_live = [&](const SourceLocation& location) {
    return std::ranges::count(live_workers, location.worker.name, &WorkerAddress::name) > 0;
  };
  size_t moved_count = 0;
  for (SourceLocation& source : sources) {
    if (!is_live(source)) {
      std::vector<SourceLocation> copies;
      std::ranges::copy_if(source.copies, std::back_inserter(copies), is_live);
      if (copies.empty())
        throw EnvironmentError(fmt::format("worker {} is down, and no other worker has {}",
                                           source.worker.name, source.display_name));
      source = copies[moved_count++ % copies.size()];
      source.copies = std::move(copies);
    }
    // The worker may have returned at another address.
    source.worker = *std::ranges::find(live_workers, source.worker.name, &WorkerAddress::name);
  }
}

bool IsAnySourceLost(const CoordinatorContext& context, const std::vector<SourceLocation>& sources,
                     const std::stop_token& stop_token) {
  std::map<std::string, std::vector<std::string>> paths_by_address;
  for (const SourceLocation& source : sources) paths_by_address[source.worker.address].push_back(source.path);

  for (const auto& [address, paths] : paths_by_address) {
    try {
      if (!CallMethod(context.transport, {context.organization, address}, kCheckFiles, paths,
                      {kCallTimeout, stop_token}))
        return true;
    } catch (const std::exception& error) {
      spdlog::debug("event=source_check_failed address={} cause={:?}", address, error.what());
    }
  }
  return false;
}

std::string ReplaceSourcePaths(std::string message, const std::vector<SourceLocation>& sources) {
  for (const SourceLocation& source : sources) {
    for (size_t offset = message.find(source.path); offset != std::string::npos && !source.path.empty();
         offset = message.find(source.path, offset + source.display_name.size())) {
      message.replace(offset, source.path.size(), source.display_name);
    }
  }
  return message;
}

}  // namespace tercet
