#include "log/replica.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/crypto.h"
#include "log/deposits.h"
#include "log/missed_replacement.h"
#include "log/records.h"

namespace tercet {
namespace {

// If `statement` is a vote, adds the CAs of each joining organization for which `trust_stores` pin another.
void AddVotedAuthorities(const Statement& statement, std::vector<TrustStore>& trust_stores) {
  const Record record = ParseRecord(statement.text);
  const auto* vote = std::get_if<PolicyRecord>(&record);
  if (vote == nullptr) return;
  VerifyStatement(statement, trust_stores);
  for (const auto& [name, organization] : vote->document.organizations) {
    if (vote->voters.contains(name) || !trust_stores.front().GetCaCertificates().contains(name)) continue;
    std::vector<std::string> certificates = organization.retired_ca_certificates;
    certificates.push_back(organization.ca_certificate);
    for (const std::string& certificate : certificates) {
      try {
        trust_stores.emplace_back(std::map<std::string, std::string>{{name, certificate}});
      } catch (const UserError&) {
        continue;  // earlier releases did not validate the retired ones
      }
    }
  }
}

// The CA of `successor`, which joined after the running policy, in this organization's latest vote. `entries`
// follow the stored entry `previous_index`.
std::optional<std::string> FindVotedAuthority(const LogContext& context, const std::string& successor,
                                              const LogStore& store, uint64_t previous_index,
                                              std::span<const LogEntry> entries) {
  std::optional<std::string> certificate;
  const auto scan_votes = [&](std::span<const LogEntry> chunk) {
    for (const LogEntry& entry : chunk) {
      if (entry.statement.author != context.GetOrganization()) continue;
      const Record record = ParseRecord(entry.statement.text);
      const auto* vote = std::get_if<PolicyRecord>(&record);
      if (vote == nullptr || !vote->document.organizations.contains(successor)) continue;
      VerifyStatement(entry.statement, context.trust_stores);
      certificate = vote->document.organizations.at(successor).ca_certificate;
    }
  };
  store.ScanEntries(previous_index, scan_votes);
  scan_votes(entries);
  return certificate;
}

// Whether only `context`, and not yet `store`, reflects a replacement.
bool LacksReplacement(const LogContext& context, const LogStore& store) {
  const CommitCertificate& certificate = store.GetMetadata().certificate;
  return !store.GetReplacementEntry().IsWithin(certificate.position.index) &&
         FindMissedReplacement(certificate, context.GetPrefixSigners(certificate));
}

}  // namespace

LogReplica::LogReplica(const LogContext& context, const std::filesystem::path& directory)
    : context_(context),
      incarnation_(EncodeHex(GenerateRandomBytes(16))),
      store_(directory, context.observe_write) {
  const CommitCertificate& certificate = store_.GetMetadata().certificate;
  if (certificate.position.index > 0 && !LacksReplacement(context_, store_)) {
    CheckComputingParties(certificate,
                          ListRequiredSigners(certificate, context_.GetPrefixSigners(certificate),
                                              store_.GetReplacementEntry()));
  }
}

ReplicaSummary LogReplica::GetSummary() const {
  const std::scoped_lock lock(mutex_);
  return MakeSummary();
}

ReplicaSummary LogReplica::MakeSummary() const {
  const LogMetadata& metadata = store_.GetMetadata();
  return {incarnation_,
          metadata.promised_epoch,
          metadata.synced_epoch,
          metadata.certificate.position,
          store_.GetLastPosition(),
          has_reconciled_,
          store_.GetReplacementEntry()};
}

ReplicaSummary LogReplica::PromiseEpoch(const PromiseRequest& request) {
  const std::scoped_lock lock(mutex_);
  // Otherwise edited files could form a quorum that no replacement has authorized.
  if (LacksReplacement(context_, store_))
    throw EnvironmentError("its federation file lists other computing_parties than its copy of the log");
  LogMetadata metadata = store_.GetMetadata();
  // Each epoch is promised once, so two incarnations of the sequencer never both obtain it.
  if (request.incarnation != incarnation_ || request.epoch <= metadata.promised_epoch) {
    throw EnvironmentError(fmt::format("epoch {} is obsolete", request.epoch));
  }
  metadata.promised_epoch = request.epoch;
  store_.WriteUpdate(store_.GetLastPosition().index, {}, metadata);
  return MakeSummary();
}

std::string LogReplica::AppendEntries(const AppendRequest& request) {
  const std::scoped_lock lock(mutex_);
  LogMetadata metadata = store_.GetMetadata();
  if (request.incarnation != incarnation_ || request.epoch != metadata.promised_epoch) {
    throw EnvironmentError(fmt::format("epoch {} is obsolete", request.epoch));
  }
  const LogPosition last = VerifyChain(request.previous, request.entries);
  // The first complete append of an epoch discards what earlier epochs left beyond it.
  const bool completes_reconciliation = request.is_complete && metadata.synced_epoch != request.epoch;
  if (completes_reconciliation) metadata.synced_epoch = request.epoch;
  const bool is_heartbeat =
      !completes_reconciliation && request.entries.empty() && last == store_.GetLastPosition();
  if (deferred_entries_.empty() || deferred_entries_.back().position != request.previous) {
    deferred_entries_.clear();
    deferred_previous_ = request.previous;
  }
  std::vector<LogEntry> entries = std::exchange(deferred_entries_, {});
  entries.insert(entries.end(), request.entries.begin(), request.entries.end());
  try {
    if (!is_heartbeat) MergeEntries(deferred_previous_, entries, completes_reconciliation, metadata);
  } catch (const UserError&) {
    if (request.is_complete) throw;
    deferred_entries_ = std::move(entries);
  }
  if (!request.is_complete) return {};
  has_reconciled_ = true;
  return SignPosition(context_.identity, request.epoch, last);
}

std::string LogReplica::CertifyPosition(uint64_t epoch, const LogPosition& position) const {
  const std::scoped_lock lock(mutex_);
  if (position.index > store_.GetMetadata().certificate.position.index ||
      store_.FindPosition(position.index) != position)
    throw EnvironmentError(fmt::format("log entry {} is not committed here", position.index));
  return SignPosition(context_.identity, epoch, position);
}

void LogReplica::StoreDeposit(const Statement& statement) {
  VerifyStatement(statement, context_.GetCurrentTrust());
  const std::scoped_lock lock(mutex_);
  LogMetadata metadata = store_.GetMetadata();
  AddDeposit(metadata.deposits, statement);
  CheckDepositOrder(store_, statement);
  store_.WriteUpdate(store_.GetLastPosition().index, {}, metadata);
}

std::vector<Statement> LogReplica::ListDeposits() const {
  const std::scoped_lock lock(mutex_);
  return store_.GetMetadata().deposits;
}

bool LogReplica::HasReconciled() const {
  const std::scoped_lock lock(mutex_);
  return has_reconciled_;
}

void LogReplica::SetReconciled() {
  const std::scoped_lock lock(mutex_);
  has_reconciled_ = true;
}

void LogReplica::CommitEntries(const LogPosition& previous, std::span<const LogEntry> entries,
                               const CommitCertificate& certificate, const std::string& holder) {
  const ReplacementEntry entry =
      FindReplacementEntry(GetSummary().replacement_entry, previous.index, entries);
  const ComputingParties signers =
      ListRequiredSigners(certificate, context_.GetPrefixSigners(certificate), entry);
  const std::string& successor = entry.replacement.successor;
  // The holder's connection is authenticated by its current CA. An epoch likewise copies one party's log.
  std::span<const TrustStore> authorities =
      std::ranges::count(signers, holder) > 0 ? context_.trust_stores : context_.GetCurrentTrust();
  std::vector<TrustStore> extended_authorities;
  if (entry.index > 0 && !context_.trust_stores.front().GetCaCertificates().contains(successor)) {
    // The only signer that has the log may be the successor, which this coordinator cannot call yet. A
    // signature under a current CA covers the chain, and with it the vote that names the successor's CA.
    if (!holder.empty() && HasVerifiedSignature(certificate, signers, context_.GetCurrentTrust()))
      authorities = context_.trust_stores;
    const std::scoped_lock lock(mutex_);
    if (const auto voted = FindVotedAuthority(context_, successor, store_, previous.index, entries)) {
      extended_authorities.assign(authorities.begin(), authorities.end());
      extended_authorities.emplace_back(std::map<std::string, std::string>{{successor, *voted}});
      authorities = extended_authorities;
    }
  }
  VerifyCommitCertificate(certificate, signers, authorities);
  if (VerifyChain(previous, entries) != certificate.position) {
    throw EnvironmentError(
        fmt::format("the certificate of index {} does not cover its entries", certificate.position.index));
  }
  const std::scoped_lock lock(mutex_);
  LogMetadata metadata = store_.GetMetadata();
  if (certificate.position.index <= metadata.certificate.position.index) return;
  metadata.certificate = certificate;
  RemoveCommittedDeposits(metadata.deposits, entries);
  MergeEntries(previous, entries, /*drops_suffix=*/false, metadata);
}

void LogReplica::MergeEntries(const LogPosition& previous, std::span<const LogEntry> entries,
                              bool drops_suffix, const LogMetadata& metadata) {
  if (store_.FindPosition(previous.index) != previous) {
    throw EnvironmentError(fmt::format("this copy of the log differs at index {}", previous.index));
  }
  uint64_t kept_index = previous.index;
  while (!entries.empty() && store_.FindPosition(kept_index + 1) == entries.front().position) {
    ++kept_index;
    entries = entries.subspan(1);
  }
  if (entries.empty() && !drops_suffix) kept_index = store_.GetLastPosition().index;
  if (kept_index < store_.GetMetadata().certificate.position.index) {
    throw EnvironmentError(fmt::format("refusing to replace the committed log entry {}", kept_index + 1));
  }
  VerifyEntries(kept_index, entries);
  store_.WriteUpdate(kept_index, entries, metadata);
}

// A node with an empty disk has only its federation file. If an organization has left and joined again since,
// its CAs are those in this organization's vote, which follows the entries of the earlier ones.
void LogReplica::VerifyEntries(uint64_t previous_index, std::span<const LogEntry> entries) const {
  const auto scan_entries = [&](std::span<const LogEntry> earlier_entries) {
    for (const LogEntry& entry : earlier_entries) {
      if (entry.position.index <= scanned_index_) continue;
      if (entry.statement.author == context_.identity.GetPeer().organization)
        AddVotedAuthorities(entry.statement, trust_stores_);
      scanned_index_ = entry.position.index;
    }
  };
  for (size_t index = 0; index < entries.size(); ++index) {
    try {
      VerifyLoggedStatement(entries[index].statement, trust_stores_);
    } catch (const UserError&) {
      for (uint64_t last_index = UINT64_MAX;
           scanned_index_ < previous_index && scanned_index_ != last_index;) {
        last_index = scanned_index_;
        scan_entries(store_.ReadEntries(scanned_index_ + 1, previous_index));
      }
      scan_entries(entries);
      scanned_index_ = previous_index;  // `entries` may never be stored
      VerifyLoggedStatement(entries[index].statement, trust_stores_);
    }
  }
}

std::vector<LogEntry> LogReplica::ReadEntries(uint64_t first_index, uint64_t last_index) const {
  const std::scoped_lock lock(mutex_);
  return store_.ReadEntries(first_index, last_index);
}

std::optional<LogPosition> LogReplica::FindPosition(uint64_t index) const {
  const std::scoped_lock lock(mutex_);
  return store_.FindPosition(index);
}

CommitCertificate LogReplica::GetCertificate() const {
  const std::scoped_lock lock(mutex_);
  return store_.GetMetadata().certificate;
}

void LogReplica::ReadStore(const std::function<void(const LogStore&)>& read) const {
  const std::scoped_lock lock(mutex_);
  read(store_);
}

LogPosition LogReplica::AuditLog() const {
  {
    const std::scoped_lock lock(mutex_);
    store_.DropCache();
  }
  const CommitCertificate certificate = GetCertificate();
  LogPosition position;
  while (position.index < certificate.position.index) {
    const std::vector<LogEntry> entries = ReadEntries(position.index + 1, certificate.position.index);
    if (entries.empty()) break;
    const uint64_t previous_index = std::exchange(position, VerifyChain(position, entries)).index;
    const std::scoped_lock lock(mutex_);
    VerifyEntries(previous_index, entries);
  }
  if (position != certificate.position) throw EnvironmentError("the log does not end at its certificate");
  if (position.index > 0) {
    VerifyCommitCertificate(certificate,
                            ListRequiredSigners(certificate, context_.GetPrefixSigners(certificate),
                                                GetSummary().replacement_entry),
                            context_.trust_stores);
  }
  return position;
}

}  // namespace tercet
