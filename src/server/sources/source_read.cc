#include "server/sources/source_read.h"

#include <fmt/format.h>

#include <atomic>

#include "common/threads.h"
#include "server/client/coordinator_watch.h"
#include "server/client/file_upload.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;

struct ConnectorPoller {
  // Returns an empty result as soon as another run has failed.
  ConnectorResult WaitForResult(size_t worker_index, const ConnectorRequest& request) const {
    const std::string context = fmt::format("cannot read {} of source {} on {}", request.source.location,
                                            request.source.name, workers[worker_index].name);
    uint64_t written_byte_count = 0;
    for (Clock::time_point progress_time = Clock::now(); !has_failed;) {
      const ConnectorStatus status = PollWorker(worker_index, request, context);
      if (status.result) {
        if (status.result->error.empty()) return *status.result;
        if (status.result->is_user_error) throw UserError(context + ": " + status.result->error);
        throw StallError(context + ": " + status.result->error);
      }
      if (status.written_byte_count > written_byte_count) {
        written_byte_count = status.written_byte_count;
        progress_time = Clock::now();
      }
      if (Clock::now() - progress_time > timeout)
        throw StallError(context + ": the source has supplied no data within --timeout");
    }
    return {};
  }

  ConnectorStatus PollWorker(size_t worker_index, const ConnectorRequest& request,
                             const std::string& context) const {
    const Endpoint endpoint{transport.GetIdentity().GetPeer().organization, workers[worker_index].address};
    const Clock::time_point start_time = Clock::now();
    try {
      return CallMethod(transport, endpoint, kPollConnector, request,
                        {.timeout = timeout + kConnectorPollInterval});
    } catch (const UserError& error) {
      throw UserError(context + ": " + error.what());
    } catch (const EnvironmentError& error) {
      throw UploadError(context + ": " + error.what(), worker_index, Clock::now() - start_time >= timeout);
    }
  }

  Transport& transport;
  const std::vector<WorkerAddress>& workers;
  std::chrono::milliseconds timeout;
  std::atomic<bool> has_failed = false;
};

}  // namespace

std::vector<SourceLocation> ReadExternalSource(Transport& transport,
                                               const std::vector<WorkerAddress>& workers,
                                               const ConnectorRequest& plan_request,
                                               std::chrono::milliseconds timeout) {
  ConnectorPoller poller{transport, workers, timeout};
  const ConnectorResult plan = poller.WaitForResult(0, plan_request);
  if (plan.shard_count == 0)
    throw UserError(fmt::format("the connector of source {} planned no shard", plan_request.source.name));
  std::vector<ConnectorResult> shards(plan.shard_count);
  RunInParallel(shards.size(), [&](size_t shard_index) {
    ConnectorRequest request = plan_request;
    request.pin = plan.pin;
    request.shard_index = shard_index;
    request.shard_count = plan.shard_count;
    try {
      shards[shard_index] = poller.WaitForResult(shard_index % workers.size(), request);
    } catch (...) {
      poller.has_failed = true;
      throw;
    }
  });
  std::vector<SourceLocation> locations;
  for (size_t index = 0; index < shards.size(); ++index) {
    for (const auto& [path, display_name] : shards[index].display_names)
      locations.push_back({workers[index % workers.size()], path, display_name});
  }
  // A delivery without files would be treated as --empty, which skips the check of the row count.
  if (locations.empty()) {
    throw UserError(
        fmt::format("{} of source {} has no files", plan_request.source.location, plan_request.source.name));
  }
  return locations;
}

}  // namespace tercet
