#include "server/coordinator/outputs/deferred_outputs.h"

#include <algorithm>
#include <mutex>

#include "common/threads.h"
#include "server/coordinator/outputs/release_protocol.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kRetryInterval{2};
constexpr std::string_view kWaitMessage = "waiting for the output shares of ";

}  // namespace

void FailWaitingForShares(const std::string& holder) {
  throw EnvironmentError(std::string(kWaitMessage) + holder);
}

bool IsWaitingForShares(const std::exception& error) {
  return std::string_view(error.what()).find(kWaitMessage) != std::string_view::npos;
}

void DeferredOutputs::ProcessOutputs(std::vector<CommittedOutput> outputs,
                                     const std::function<void(const LoggedBatch&, size_t query)>& process) {
  const auto try_process = [&](const CommittedOutput& output) {
    try {
      process(*output.batch, output.query);
      return true;
    } catch (const EnvironmentError& error) {
      if (!IsWaitingForShares(error)) throw;
      return false;
    }
  };
  const auto deferred = std::ranges::stable_partition(outputs, [&](const CommittedOutput& output) {
    return !ContainsBatch(*output.batch) ||
           !queries_by_batch_.at(output.batch->log_index).contains(output.query);
  });
  size_t due_count = outputs.size() - deferred.size();
  if (const auto now = std::chrono::steady_clock::now(); !deferred.empty() && now >= next_retry_time_) {
    next_retry_time_ = now + kRetryInterval;
    if (try_process(outputs[due_count + retry_count_++ % deferred.size()])) due_count = outputs.size();
  }
  queries_by_batch_.clear();
  std::mutex mutex;
  const auto defer_output = [&](const CommittedOutput& output) {
    const std::scoped_lock lock(mutex);
    queries_by_batch_[output.batch->log_index].insert(output.query);
  };
  std::ranges::for_each(std::span(outputs).subspan(due_count), defer_output);
  RunInParallel(
      due_count,
      [&](size_t index) {
        if (!try_process(outputs[index])) defer_output(outputs[index]);
      },
      kMaxConcurrentOutputs);
}

}  // namespace tercet
