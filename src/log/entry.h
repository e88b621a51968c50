// The hash chain and its signatures (docs/log.md).
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "net/identity.h"

namespace tercet {

// The first party is the sequencer.
using ComputingParties = std::array<std::string, 3>;

inline constexpr size_t kMaxStatementBytes = size_t{64} << 20;

// What one organization adds to the log. The chain treats `text` as opaque; LogState interprets it.
struct Statement {
  std::string author;  // an organization
  std::string text;
  std::string signature;  // by the author's coordinator

  // Equal for the copies that a retry appends.
  std::string ComputeId() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statement, author, text, signature)

// A signature is valid if any of `trust_stores` accepts it.
Statement SignStatement(const Identity& identity, std::string text);
// Throws UserError unless the author's coordinator signed the text and it has at most kMaxStatementBytes.
void VerifyStatement(const Statement& statement, std::span<const TrustStore> trust_stores);

// As VerifyStatement, for a statement that the sequencer has accepted. Its author may have left the
// federation since. No CA is then pinned for it, so only the computing parties' signatures vouch for its
// certificate.
void VerifyLoggedStatement(const Statement& statement, std::span<const TrustStore> trust_stores);

// Identifies an entry and, through the chain, all earlier ones. The empty log has index 0 and no hash.
struct LogPosition {
  uint64_t index = 0;
  std::string hash;

  bool operator==(const LogPosition&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, index, hash)

struct LogEntry {
  LogPosition position;
  int64_t unix_time = 0;  // by the sequencer's clock; informative only
  Statement statement;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEntry, position, unix_time, statement)

LogEntry MakeNextEntry(const LogPosition& previous, int64_t unix_time, Statement statement);
// Returns the last position. Throws EnvironmentError unless `entries` continue the chain from `previous`.
LogPosition VerifyChain(const LogPosition& previous, std::span<const LogEntry> entries);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartyReplacement, replaced_party, successor)

// The `replacement` entry of a chain.
struct ReplacementEntry {
  uint64_t index = 0;  // 0 if the chain has none
  PartyReplacement replacement;

  bool IsWithin(uint64_t last_index) const { return index > 0 && index <= last_index; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplacementEntry, index, replacement)

// Proves that all three computing parties synced the chain up to `position` within one epoch.
struct CommitCertificate {
  uint64_t epoch = 0;
  LogPosition position;
  std::array<std::string, 3> signatures;  // parallel to ComputingParties
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommitCertificate, epoch, position, signatures)

std::string SignPosition(const Identity& identity, uint64_t epoch, const LogPosition& position);
// Whether `trust_stores` verify the signature of at least one of `parties`.
bool HasVerifiedSignature(const CommitCertificate& certificate, const ComputingParties& parties,
                          std::span<const TrustStore> trust_stores);
// Throws UserError unless each party's coordinator made its signature.
void VerifyCommitCertificate(const CommitCertificate& certificate, const ComputingParties& parties,
                             std::span<const TrustStore> trust_stores);

// The organizations that must have signed `certificate`, on a chain with `entry`. `parties` are those before
// or after the replacement. Any three of the four may certify the entry itself.
ComputingParties ListRequiredSigners(const CommitCertificate& certificate, const ComputingParties& parties,
                                     const ReplacementEntry& entry);

// Throws UserError if the organizations that signed `certificate` are not `parties`, in that order.
void CheckComputingParties(const CommitCertificate& certificate, const ComputingParties& parties);

}  // namespace tercet
