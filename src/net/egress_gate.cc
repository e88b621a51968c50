#include "net/egress_gate.h"

#include <fmt/format.h>

#include <mutex>

namespace tercet {

void EgressGate::AllowBatch(const std::string& batch_id, const std::vector<EgressRule>& rules) {
  std::vector<EgressKey> new_keys;
  {
    const std::shared_lock lock(mutex_);
    for (const EgressRule& rule : rules) {
      Check(rule.egress_class != EgressClass::kInternal, "no rule can permit internal messages");
      EgressKey key{batch_id, rule.egress_class, rule.label, rule.recipient};
      if (!allowed_keys_.contains(key)) new_keys.push_back(std::move(key));
    }
  }
  if (new_keys.empty()) return;
  ledger_.RecordPermissions(new_keys);
  const std::lock_guard lock(mutex_);
  allowed_keys_.insert(new_keys.begin(), new_keys.end());
}

void EgressGate::RevokeBatch(const std::string& batch_id) {
  const std::lock_guard lock(mutex_);
  std::erase_if(allowed_keys_, [&](const EgressKey& key) { return key.batch_id == batch_id; });
}

void EgressGate::CheckMessage(const EgressKey& key) const {
  if (key.egress_class == EgressClass::kControl) return;
  const std::shared_lock lock(mutex_);
  if (allowed_keys_.contains(key)) return;
  throw EgressDenied(
      fmt::format("the egress gate has no rule for class {} with label '{}' to {} in batch '{}'",
                  GetEgressClassName(key.egress_class), key.label, key.recipient, key.batch_id));
}

void EgressGate::AdmitMessage(const EgressKey& key, uint64_t byte_count) {
  CheckMessage(key);
  ledger_.RecordMessage(key, byte_count);
}

}  // namespace tercet
