// The messages between the three voters of an organization that has a standby coordinator (docs/failover.md).
// They use a port of their own, and never leave the organization.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/log_store.h"
#include "server/api/method.h"
#include "server/failover/disk_state.h"

namespace tercet {

inline constexpr size_t kVoterCount = 3;
inline constexpr size_t kWitnessIndex = 2;

// While a voter is unavailable, the holder excludes it from all quorums. Each of the other two then stores
// every decision, so either can catch up from the other alone.
struct VoterExclusion {
  size_t voter = kVoterCount;          // kVoterCount: none
  uint64_t first_sequence_number = 0;  // identifies the exclusion within its term
  bool is_ending = false;              // both others store this before the voter counts again

  auto operator<=>(const VoterExclusion&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterExclusion, voter, first_sequence_number, is_ending)

// What a majority of the voters stores. Later records compare greater.
struct ElectionRecord {
  uint64_t term = 0;
  uint64_t sequence_number = 0;
  size_t holder = 0;               // the active coordinator, as an index of kVoterNames
  bool is_mirror_current = false;  // the other coordinator has every write that the holder has acknowledged
  VoterExclusion exclusion;

  bool IsEligible(size_t candidate) const {
    return candidate == holder || (is_mirror_current && exclusion.voter != candidate);
  }
  auto operator<=>(const ElectionRecord&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ElectionRecord, term, sequence_number, holder,
                                                is_mirror_current, exclusion)

struct VoterState {
  uint64_t promised_term = 0;  // records of lower terms are rejected
  ElectionRecord record;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterState, promised_term, record)

struct Vote {
  bool is_granted = false;
  VoterState state;
  bool has_caught_up = false;      // as Voter::CatchUp returns
  bool has_granted_lease = false;  // since this process started
  DiskState disk;                  // only in the response to kPollVoter
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Vote, is_granted, state, has_caught_up, has_granted_lease,
                                                disk)

constexpr MessageType MakeFailoverMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kCoordinator}};
}

// Changes nothing. Granted if the voter has caught up, and has no unexpired lease.
inline constexpr Method<NoBody, Vote> kPollVoter{
    {.name = "failover.poll", .sender_roles = {Role::kCoordinator, Role::kWorker}}};
inline constexpr Method<uint64_t, Vote> kPromiseTerm{MakeFailoverMessageType("failover.promise")};
// Also renews the lease.
inline constexpr Method<ElectionRecord, Vote> kAcceptRecord{MakeFailoverMessageType("failover.accept")};

struct FileDigest {
  uint64_t byte_count = 0;
  std::string hash;

  bool operator==(const FileDigest&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileDigest, byte_count, hash)

// What the passive coordinator has when a session opens. Paths are relative to the state directory.
struct MirrorInventory {
  std::string session_id;
  std::map<std::string, FileDigest> files;
  LogPosition committed;
  bool is_encrypted = false;
  std::set<std::string> intact_values;  // the paths in `files` for which IsIntactValue holds
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MirrorInventory, session_id, files, committed, is_encrypted,
                                                intact_values)

// The header of kMirrorFile, whose payload has the bytes.
struct FileUpdate {
  std::string session_id;
  std::string path;
  uint64_t offset = 0;  // 0 replaces the file; any other must be its size
  bool is_removal = false;
  // Unless 0, this is one of several chunks, which replace the file once they have reached this size.
  uint64_t replacement_bytes = 0;
  StateVersion version;  // that the disk has after this update; term 0: unchanged
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileUpdate, session_id, path, offset, is_removal,
                                                replacement_bytes, version)

// The header of kReadMirrorFile, whose response has the bytes.
struct FileRange {
  std::string session_id;
  std::string path;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileRange, session_id, path, offset, byte_count)

// The arguments of LogStore::WriteUpdate.
struct LogUpdate {
  std::string session_id;
  LogPosition kept;
  std::vector<LogEntry> entries;
  LogMetadata metadata;
  StateVersion version;  // as in FileUpdate
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LogUpdate, session_id, kept, entries, metadata, version)

// The request is the sender's term. It ends the previous session.
inline constexpr Method<uint64_t, MirrorInventory> kOpenMirror{
    MakeFailoverMessageType("failover.open_mirror")};
// Fails unless the request is the ID of the open session.
inline constexpr Method<std::string, NoBody> kCheckMirror{MakeFailoverMessageType("failover.check_mirror")};
inline constexpr MessageType kMirrorFile = MakeFailoverMessageType("failover.mirror_file");
inline constexpr MessageType kReadMirrorFile = MakeFailoverMessageType("failover.read_mirror_file");
// Of the first FileRange::byte_count bytes.
inline constexpr Method<FileRange, FileDigest> kDigestMirrorFile{
    MakeFailoverMessageType("failover.digest_mirror_file")};
inline constexpr Method<LogUpdate, NoBody> kMirrorLog{MakeFailoverMessageType("failover.mirror_log")};

}  // namespace tercet
