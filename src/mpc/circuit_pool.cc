#include "mpc/circuit_pool.h"

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <utility>

namespace tercet {
namespace {

bool AreEqualCircuits(const Circuit& left, const Circuit& right) {
  const auto are_equal_gates = [](const Circuit::Gate& first, const Circuit::Gate& second) {
    return first.is_and == second.is_and && first.left == second.left && first.right == second.right;
  };
  return left.input_count == right.input_count && left.outputs == right.outputs &&
         std::ranges::equal(left.gates, right.gates, are_equal_gates);
}

class CircuitPool {
 public:
  std::shared_ptr<const CircuitSchedule> Intern(const std::string& name, Circuit circuit) {
    const Key key{HashCircuit(circuit), name};
    auto schedule = FindOrInsert(key, nullptr);
    if (schedule && AreEqualCircuits(schedule->GetCircuit(), circuit)) return schedule;
    // The constructor runs without the lock, so another thread may insert the same circuit first.
    auto created = std::make_shared<const CircuitSchedule>(std::move(circuit));
    schedule = FindOrInsert(key, created);
    return schedule == created || AreEqualCircuits(schedule->GetCircuit(), created->GetCircuit()) ? schedule
                                                                                                  : created;
  }

 private:
  using Key = std::pair<uint64_t, std::string>;
  static constexpr size_t kMinCleanupSize = 1024;

  // The live schedule of `key`, or else `candidate`, which may be null.
  std::shared_ptr<const CircuitSchedule> FindOrInsert(
      const Key& key, const std::shared_ptr<const CircuitSchedule>& candidate) {
    const std::lock_guard lock(mutex_);
    if (schedules_.size() >= cleanup_size_) {
      std::erase_if(schedules_, [](const auto& entry) { return entry.second.expired(); });
      cleanup_size_ = std::max(kMinCleanupSize, 2 * schedules_.size());
    }
    std::weak_ptr<const CircuitSchedule>& entry = schedules_[key];
    if (auto schedule = entry.lock()) return schedule;
    entry = candidate;
    return candidate;
  }

  std::mutex mutex_;
  std::map<Key, std::weak_ptr<const CircuitSchedule>> schedules_;
  size_t cleanup_size_ = kMinCleanupSize;  // at which expired entries are erased
};

}  // namespace

uint64_t HashCircuit(const Circuit& circuit) {
  uint64_t hash = 0;
  const auto add_word = [&](uint64_t word) { hash = std::rotl((hash ^ word) * 0x9E3779B97F4A7C15U, 29); };
  add_word(circuit.input_count);
  add_word(circuit.gates.size());
  for (const Circuit::Gate& gate : circuit.gates)
    add_word((uint64_t{gate.left} << 32U) ^ (uint64_t{gate.right} << 1U) ^ (gate.is_and ? 1U : 0U));
  for (const uint32_t output : circuit.outputs) add_word(output);
  return hash;
}

std::shared_ptr<const CircuitSchedule> InternCircuit(const std::string& name, Circuit circuit) {
  // Never destroyed, since a thread may still compile while the process exits.
  static auto* const kPool = new CircuitPool();
  return kPool->Intern(name, std::move(circuit));
}

}  // namespace tercet
