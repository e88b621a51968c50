#include "server/plan_cache.h"

#include <algorithm>
#include <utility>

#include "common/crypto.h"
#include "server/method.h"

namespace tercet {
namespace {

// Each analyst's plan must outlast the submissions of the others.
constexpr size_t kMaxEntryCount = 128;
constexpr size_t kMaxLargeEntryCount = 4;
constexpr size_t kMaxSmallOperationCount = 1000;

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
    auto plan = std::make_shared<const BatchPlan>(
        CompileBatch(MakeCatalog(federation_, input.catalog), input.queries, input.options));
    if (plan->program.operations.size() > kMaxSmallOperationCount) MarkLargePlan(input_hash);
    promise.set_value(plan);
    return plan;
  } catch (...) {
    promise.set_exception(std::current_exception());
    lock.lock();
    std::erase_if(entries_, [&](const Entry& entry) { return entry.input_hash == input_hash; });
    throw;
  }
}

void PlanCache::MarkLargePlan(const std::string& input_hash) {
  const std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) entry.is_large |= entry.input_hash == input_hash;
  if (std::cmp_greater(std::ranges::count_if(entries_, &Entry::is_large), kMaxLargeEntryCount))
    entries_.erase(std::ranges::find_if(entries_, &Entry::is_large));
}

}  // namespace tercet
