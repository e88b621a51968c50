// The one check that every message to another organization passes (I1). The transport's connections call it
// for each frame, responses and errors included, with the recipient that TLS authenticated.
#pragma once

#include <map>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "common/error.h"
#include "net/egress_ledger.h"

namespace tercet {

// Permits messages of one class with one Message::label to one organization.
struct EgressRule {
  EgressClass egress_class = EgressClass::kShares;
  std::string label;  // what `tercet audit` shows: "stage 3", "loans.counterparty_id", a query's name
  std::string recipient;
};

// The gate refused a message, and nothing was sent. Expected for a straggler of a revoked batch.
class EgressDenied : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

// Thread-safe.
class EgressGate {
 public:
  explicit EgressGate(EgressLedger& ledger) : ledger_(ledger) {}

  // Adds to the batch's allow-list; idempotent. Derive `rules` only from a plan that this organization
  // compiled. The list is per process, and is not restored after a restart. Syncs the ledger if it grows.
  void AllowBatch(const std::string& batch_id, const std::vector<EgressRule>& rules);
  void RevokeBatch(const std::string& batch_id);

  // Throws EgressDenied unless a message with `key` may leave now.
  void CheckMessage(const EgressKey& key) const;
  // Checks the message and records it in the ledger.
  void AdmitMessage(const EgressKey& key, uint64_t byte_count);

 private:
  EgressLedger& ledger_;
  mutable std::shared_mutex mutex_;
  std::set<EgressKey> allowed_keys_;
};

}  // namespace tercet
