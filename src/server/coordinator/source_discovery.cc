#include "server/coordinator/source_discovery.h"

#include <spdlog/spdlog.h>

#include <format>
#include <map>

#include "common/threads.h"
#include "server/worker_protocol.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kSourceCheckInterval{2};

}  // namespace

std::vector<SourceLocation> FindWorkerFiles(const CoordinatorContext& context,
                                            const std::vector<std::string>& patterns) {
  std::map<std::string, std::vector<SourceLocation>> locations_by_identity;
  for (const std::string& pattern : patterns) {
    size_t match_count = 0;
    for (const WorkerStatus& status : context.runtime.ListWorkers()) {
      const WorkerAddress worker{status.name, status.address};
      for (const MatchedFile& file : context.CallWorker(worker, kMatchFiles, pattern)) {
        locations_by_identity[file.file_identity].push_back({worker, file.path, file.path});
        ++match_count;
      }
    }
    if (match_count == 0)
      throw UserError(std::format("no file below a worker's import_directory matches {}", pattern));
  }
  std::vector<SourceLocation> sources;
  sources.reserve(locations_by_identity.size());
  for (const auto& [identity, locations] : locations_by_identity) {
    sources.push_back(locations[sources.size() % locations.size()]);
  }
  return sources;
}

void WaitForSourceLoss(const CoordinatorContext& context, const std::vector<SourceLocation>& sources,
                       const std::stop_token& stop_token) {
  std::map<std::string, std::vector<std::string>> paths_by_address;
  for (const SourceLocation& source : sources) paths_by_address[source.worker.address].push_back(source.path);
  while (SleepFor(kSourceCheckInterval, stop_token)) {
    for (const auto& [address, paths] : paths_by_address) {
      try {
        if (!CallMethod(context.transport, {context.organization, address}, kCheckFiles, paths,
                        {kCallTimeout, stop_token}))
          return;
      } catch (const std::exception& error) {
        spdlog::debug("event=source_check_failed address={} cause={:?}", address, error.what());
      }
    }
  }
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
