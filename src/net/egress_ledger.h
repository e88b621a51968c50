// A node's record of what it sent to other organizations (format: docs/operations.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "common/files.h"
#include "net/message_type.h"

namespace tercet {

// "control", "shares", "annotated_column" or "output_shares"; "internal" is never recorded.
std::string_view GetEgressClassName(EgressClass egress_class);

struct EgressKey {
  std::string batch_id;  // empty for control messages outside a batch
  EgressClass egress_class = EgressClass::kControl;
  std::string label;
  std::string recipient;

  auto operator<=>(const EgressKey&) const = default;
};

struct EgressCounts {
  uint64_t message_count = 0;
  uint64_t byte_count = 0;  // whole frames, without TLS overhead

  bool operator==(const EgressCounts&) const = default;
};

using EgressTotals = std::map<EgressKey, EgressCounts>;

// By batch ID. A seed tells a batch from one with the same ID that the log has lost.
using BatchSeeds = std::map<std::string, uint64_t>;
// The ID under which a lost batch's totals are reported once another batch has taken `batch_id`.
inline std::string FormatLostBatchId(const std::string& batch_id) { return batch_id + " (lost)"; }

// What a ledger's file holds.
struct LedgerContent {
  EgressTotals totals;
  BatchSeeds batch_seeds;
  std::set<std::string> marks;
  std::set<uint64_t> started_batches;  // log indexes
  std::set<std::string> batch_lines;   // the checksums of the lines that count a batch's messages
  std::string last_batch_line;         // of those
  uint64_t corrupt_line_count = 0;     // without lines that a crash has torn
};

// Lets another node notice that a ledger has lost lines.
struct LedgerState {
  std::string id;
  std::string last_batch_line;
  bool has_known_line = true;  // false after a restore from an earlier backup
  uint64_t corrupt_line_count = 0;
};

// Thread-safe. Counts are appended to the file and synced once per second and on destruction, so a crash
// loses at most the last second's counts. Permissions are synced before use, so it never loses the fact
// that data of some class and label may have gone to some recipient.
class EgressLedger {
 public:
  // Appends to the file at `path`. With an empty path the ledger is kept in memory only. An unreadable file
  // is renamed, and replaced by a new ledger.
  explicit EgressLedger(std::filesystem::path path = {}, FileSystem& file_system = GetSystemFileSystem());
  ~EgressLedger();

  // Durably lists `keys`, with zero counts.
  void RecordPermissions(const std::vector<EgressKey>& keys);
  // Durably notes that this node takes part in the batch of that log index.
  void RecordBatchStart(uint64_t log_index);
  // Durably notes the batch's seed. If the ID had another one, its totals so far move to FormatLostBatchId.
  void RecordBatchSeed(const std::string& batch_id, uint64_t seed);
  // Makes every recorded message durable, with a random mark, which it returns. No earlier backup has the
  // mark.
  std::string RecordMark();
  void RecordMessage(const EgressKey& key, uint64_t byte_count);
  // Makes every recorded message durable. After an EnvironmentError the counts stay pending.
  void Flush();
  // Everything recorded in this file, by earlier processes too. Only the first call reads the file.
  EgressTotals GetTotals();
  // After a repair of the file: the next call reads it again.
  void DropContent();
  bool HasBatchStart(uint64_t log_index);
  bool HasMark(const std::string& mark);
  // All, or only that of `batch_id`.
  BatchSeeds GetBatchSeeds(const std::optional<std::string>& batch_id);
  // `known_line` is empty, or the last_batch_line of an earlier state.
  LedgerState GetState(const std::string& known_line);
  // Tells this ledger's file from any that replaces it: the SHA-256 of its first line.
  const std::string& GetId() const { return id_; }
  // Whether this object created the file.
  bool IsNew() const { return is_new_; }

 private:
  void FlushPeriodically(const std::stop_token& stop_token);
  // These three require file_mutex_. The line of the pending counts also has the members of `fields`.
  void AppendPendingCounts(const nlohmann::ordered_json& fields);
  void AppendLine(const std::string& line);
  const LedgerContent& LoadContent();

  const std::filesystem::path path_;
  FileSystem& file_system_;
  std::string id_;
  bool is_new_ = false;
  std::mutex file_mutex_;  // locked before pending_mutex_
  std::optional<LedgerContent> content_;
  std::mutex pending_mutex_;
  EgressTotals pending_;
  std::jthread flush_thread_;
};

// The totals of a ledger file. Skips torn and corrupt lines. Throws EnvironmentError for another version.
EgressTotals ReadEgressLedger(const std::filesystem::path& path,
                              FileSystem& file_system = GetSystemFileSystem());

}  // namespace tercet
