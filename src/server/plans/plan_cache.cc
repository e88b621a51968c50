#include "server/plans/plan_cache.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/crypto.h"
#include "plan/constant_bytes.h"
#include "server/api/method.h"
#include "server/plans/search_result_store.h"

namespace tercet {
namespace {

// Each analyst's plan must outlast the submissions of the others.
constexpr size_t kMaxEntryCount = 128;
constexpr size_t kMaxLargeEntryCount = 8;
constexpr size_t kMaxSmallOperationCount = 5000;
constexpr uint64_t kMaxCachedConstantBytes = uint64_t{128} << 20;
constexpr int kLargeCompilationNiceness = 10;

}  // namespace

std::shared_ptr<const BatchPlan> PlanCache::CompilePlan(const CompileInput& input) {
  const std::string input_hash = ComputeSha256(EncodeBody(input).payload.GetBytes());
  std::promise<std::shared_ptr<const BatchPlan>> promise;
  std::unique_lock lock(mutex_);
  if (const auto entry = std::ranges::find(entries_, input_hash, &Entry::input_hash);
      entry != entries_.end()) {
    const auto plan = entry->plan;
    lock.unlock();
    return plan.get();
  }
  if (entries_.size() == kMaxEntryCount) entries_.pop_front();
  entries_.push_back({input_hash, promise.get_future()});
  lock.unlock();
  try {
    auto plan = std::make_shared<const BatchPlan>(RunCompiler(input, input_hash));
    RecordPlanSize(input_hash, *plan);
    promise.set_value(plan);
    return plan;
  } catch (...) {
    promise.set_exception(std::current_exception());
    lock.lock();
    std::erase_if(entries_, [&](const Entry& entry) { return entry.input_hash == input_hash; });
    throw;
  }
}

// Large batches take turns, which also bounds the compiler's memory. Those that had to wait get a lower
// priority.
BatchPlan PlanCache::RunCompiler(const CompileInput& input, const std::string& input_hash) {
  if (input.queries.size() <= kMaxSmallQueryCount)
    return CompileBatch(MakeCatalog(federation_, input.catalog), input.queries, input.options);
  const auto compile_batch = [&] {
    SearchResultStore store(state_directory_, file_system_);
    const SearchResults stored_results = store.LoadResults(input_hash);
    SearchResults results = stored_results;
    BatchPlan plan =
        CompileBatch(MakeCatalog(federation_, input.catalog), input.queries, input.options, results);
    if (results != stored_results) store.StoreResults(input_hash, results);
    return plan;
  };
  std::unique_lock lock(large_compilation_mutex_, std::try_to_lock);
  if (lock.owns_lock()) return compile_batch();
  lock.lock();
  const auto compile_in_background = [&] {
    // On Linux this affects the calling thread and those that it creates (setpriority(2)), and cannot be
    // undone.
    std::ignore = nice(kLargeCompilationNiceness);
    return compile_batch();
  };
  return std::async(std::launch::async, compile_in_background).get();
}

void PlanCache::RecordPlanSize(const std::string& input_hash, const BatchPlan& plan) {
  const uint64_t constant_bytes = CountConstantBytes(plan);
  const std::lock_guard lock(mutex_);
  uint64_t total_bytes = 0;
  for (Entry& entry : entries_) {
    if (entry.input_hash == input_hash) {
      entry.is_large = plan.program.operations.size() > kMaxSmallOperationCount;
      entry.constant_bytes = constant_bytes;
    }
    total_bytes += entry.constant_bytes;
  }
  for (auto entry = entries_.begin(); entry != entries_.end() && total_bytes > kMaxCachedConstantBytes;) {
    const bool is_evicted = entry->constant_bytes > 0 && entry->input_hash != input_hash;
    if (is_evicted) total_bytes -= entry->constant_bytes;
    entry = is_evicted ? entries_.erase(entry) : std::next(entry);
  }
  if (std::cmp_greater(std::ranges::count_if(entries_, &Entry::is_large), kMaxLargeEntryCount))
    entries_.erase(std::ranges::find_if(entries_, &Entry::is_large));
}

}  // namespace tercet
