// The rules by which a coordinator changes its copy of the log.
#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "log/log_store.h"
#include "log/protocol.h"

namespace tercet {

// Thread-safe. A change is durable before its method returns. A committed entry is never replaced. A request
// that does not apply throws EnvironmentError, and an invalid signature UserError; both change nothing.
class LogReplica {
 public:
  LogReplica(const LogContext& context, const std::filesystem::path& directory);

  // The acceptor's side, at computing parties only.
  ReplicaSummary GetSummary() const;
  ReplicaSummary PromiseEpoch(const PromiseRequest& request);
  // Returns this party's signature of the last position if request.is_complete, else an empty string.
  std::string AppendEntries(const AppendRequest& request);
  // This party's signature of `position`, which must be committed here.
  std::string CertifyPosition(uint64_t epoch, const LogPosition& position) const;
  // As AddDeposit, after it has verified the signature. A deposit stays until it is committed.
  void StoreDeposit(const Statement& statement);
  std::vector<Statement> ListDeposits() const;
  // Whether this incarnation has received the whole log of an epoch.
  bool HasReconciled() const;
  // For the standby party, once it knows that it cannot have forgotten a replacement.
  void SetReconciled();

  // The follower's side. `entries` lead from the committed position to the certificate's.
  // `holder`, if not empty, has sent `certificate` from its store, so it may predate a key rotation. Retired
  // CAs verify it only if `holder` is one of its signers, or if the policy lacks the successor and a current
  // CA verifies another of its signatures.
  void CommitEntries(const LogPosition& previous, std::span<const LogEntry> entries,
                     const CommitCertificate& certificate, const std::string& holder = "");

  // As LogStore::ReadEntries.
  std::vector<LogEntry> ReadEntries(uint64_t first_index, uint64_t last_index) const;
  std::optional<LogPosition> FindPosition(uint64_t index) const;
  CommitCertificate GetCertificate() const;
  // No write happens while `read` runs.
  void ReadStore(const std::function<void(const LogStore&)>& read) const;
  // Verifies the stored committed prefix anew: every hash, every signature and the certificate.
  LogPosition AuditLog() const;

 private:
  ReplicaSummary MakeSummary() const;
  // Stores `entries` after `previous`. Later entries remain unless they conflict or `drops_suffix`.
  void MergeEntries(const LogPosition& previous, std::span<const LogEntry> entries, bool drops_suffix,
                    const LogMetadata& metadata);
  // Verifies the signatures of `entries`, which follow the stored entry `previous_index`. Requires mutex_.
  void VerifyEntries(uint64_t previous_index, std::span<const LogEntry> entries) const;

  const LogContext& context_;
  const std::string incarnation_;
  mutable std::mutex mutex_;
  LogStore store_;
  bool has_reconciled_ = false;
  // The configured CAs, and those of this organization's own votes up to the entry `scanned_index_`.
  mutable std::vector<TrustStore> trust_stores_ = context_.trust_stores;
  mutable uint64_t scanned_index_ = 0;
  // The parts of an incomplete append from the first one with an unknown CA on. A later part may name that
  // CA.
  std::vector<LogEntry> deferred_entries_;
  LogPosition deferred_previous_;
};

}  // namespace tercet
