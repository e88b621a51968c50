// The messages that replicate the log (docs/log.md). All of them carry public metadata only.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "log/entry.h"
#include "log/log_store.h"
#include "log/missed_replacement.h"
#include "log/succession.h"
#include "net/message_type.h"

namespace tercet {

constexpr MessageType MakeLogMessageType(std::string_view name, bool allows_former_members = false) {
  return {.name = name,
          .sender_roles = {Role::kCoordinator},
          .request_class = EgressClass::kControl,
          .response_class = EgressClass::kControl,
          .has_public_errors = true,
          .allows_former_members = allows_former_members,
          .allows_other_parties = true};
}

// From the sequencer to a computing party. A probe that names a party fails unless the receiver has lost it
// too.
inline constexpr MessageType kProbeReplica = MakeLogMessageType("log.probe");    // null -> ReplicaSummary
inline constexpr MessageType kPromiseEpoch = MakeLogMessageType("log.promise");  // -> ReplicaSummary
inline constexpr MessageType kReadTail = MakeLogMessageType("log.read_tail");    // first index -> entries
inline constexpr MessageType kAppendEntries = MakeLogMessageType("log.append");  // -> signature
// A CommitCertificate without signatures -> signature.
inline constexpr MessageType kCertifyPosition = MakeLogMessageType("log.certify");
inline constexpr MessageType kReadDeposits = MakeLogMessageType("log.read_deposits");  // null -> statements
// From any coordinator to a computing party.
inline constexpr MessageType kDepositStatement = MakeLogMessageType("log.deposit");  // -> null
// From any coordinator to the sequencer.
inline constexpr MessageType kProposeStatement = MakeLogMessageType("log.propose");  // -> committed index
inline constexpr MessageType kFollowLog =
    MakeLogMessageType("log.follow", /*allows_former_members=*/true);  // -> FollowResponse
inline constexpr MessageType kGetCommittedIndex =
    MakeLogMessageType("log.committed_index", /*allows_former_members=*/true);
// From the standby party to the sequencer. Returns once all three parties have accepted a later append.
inline constexpr MessageType kAwaitHeartbeat = MakeLogMessageType("log.await_heartbeat");
// As kFollowLog, to any coordinator that has committed a replacement. A former member gets only the
// Succession.
inline constexpr MessageType kReadReplacement =
    MakeLogMessageType("log.read_replacement", /*allows_former_members=*/true);

inline constexpr std::array kLogMessageTypes = {kProbeReplica,      kPromiseEpoch,     kReadTail,
                                                kAppendEntries,     kProposeStatement, kFollowLog,
                                                kGetCommittedIndex, kCertifyPosition,  kReadDeposits,
                                                kDepositStatement,  kAwaitHeartbeat,   kReadReplacement};

struct ReplicaSummary {
  std::string incarnation;  // random for each start of the process
  uint64_t promised_epoch = 0;
  uint64_t synced_epoch = 0;
  LogPosition committed;
  LogPosition last;
  bool has_reconciled = false;  // as LogReplica::HasReconciled
  ReplacementEntry replacement_entry;
  bool has_live_workers = true;  // only in the response to a probe
  std::string standby_party;     // of the replica's running policy; likewise

  bool HasCommittedReplacement() const { return replacement_entry.IsWithin(committed.index); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReplicaSummary, incarnation, promised_epoch, synced_epoch,
                                                committed, last, has_reconciled, replacement_entry,
                                                has_live_workers, standby_party)

struct PromiseRequest {
  // From the probe. A replica that lost its disk has forgotten its promises, so it must reject every message
  // that was sent before it started.
  std::string incarnation;
  uint64_t epoch = 0;
  // The replica must first ask the other members for entries after `last_index`, the highest of the probes.
  bool needs_member_check = false;
  uint64_t last_index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PromiseRequest, incarnation, epoch, needs_member_check,
                                                last_index)

struct AppendRequest {
  std::string incarnation;
  uint64_t epoch = 0;
  LogPosition previous;
  std::vector<LogEntry> entries;
  bool is_complete = true;  // `entries` reach the end of the sequencer's log
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AppendRequest, incarnation, epoch, previous, entries, is_complete)

struct FollowRequest {
  LogPosition known;         // the end of the follower's verified prefix
  bool is_long_poll = true;  // wait for a later entry, up to LogTimeouts::poll_interval
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FollowRequest, known, is_long_poll)

struct FollowResponse {
  std::vector<LogEntry> entries;  // after FollowRequest::known; they may end before the certificate
  CommitCertificate certificate;  // the latest
  std::string stall_reason;       // empty if the log can commit
  bool has_left = false;          // the follower is a former member, so `certificate` covers only a prefix
  Succession succession;          // for a former member, after a replacement
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FollowResponse, entries, certificate, stall_reason, has_left,
                                                succession)

struct LogTimeouts {
  std::chrono::milliseconds call_timeout = std::chrono::seconds(20);  // expiry causes a retry
  std::chrono::milliseconds retry_interval{50};
  std::chrono::milliseconds poll_interval{1000};    // also the period of the sequencer's heartbeats
  std::chrono::milliseconds replacement_timeout{};  // from the policy
};

// Calls the coordinator of `organization`. Throws EnvironmentError after `timeout` or a stop request.
using LogCall = std::function<nlohmann::json(const std::string& organization, const MessageType& type,
                                             const nlohmann::json& request, std::chrono::milliseconds timeout,
                                             const std::stop_token& stop_token)>;

// What all parts of one coordinator's log share.
struct LogContext {
  Identity identity;
  std::vector<TrustStore> trust_stores;  // the current CAs, then retired ones
  ComputingParties parties;
  LogCall call;
  LogTimeouts timeouts;
  LogStore::WriteObserver observe_write;        // optional
  std::string standby_party;                    // empty if the policy names none
  std::optional<PartyReplacement> replacement;  // that `parties` already reflects
  // Called under the log's lock once its state has another replacement. This log is never ready again.
  std::function<void(const PartyReplacement&)> observe_replacement;
  Organization successor;  // of `replacement`
  // At a former member, instead of observe_replacement. Optional.
  std::function<void(const Succession&)> observe_succession;
  // Whether this organization has one. Optional, and called only by the handler of a probe.
  std::function<bool()> has_live_workers;

  const std::string& GetOrganization() const { return identity.GetPeer().organization; }
  ComputingParties GetFirstParties() const { return replacement ? replacement->RevertIn(parties) : parties; }
  // Those that must have signed `certificate` if its chain has no replacement: the first parties, or after a
  // replacement the present ones, which certify a former member's prefix.
  ComputingParties GetPrefixSigners(const CommitCertificate& certificate) const {
    return replacement && IsSignedBy(certificate, parties) ? parties : GetFirstParties();
  }

  // For new statements and certificates, which a retired CA must not vouch for.
  std::span<const TrustStore> GetCurrentTrust() const { return std::span(trust_stores).first(1); }
};

}  // namespace tercet
