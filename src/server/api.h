// The values that users exchange with their organization's coordinator.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/compiler.h"
#include "local/snapshot/source_csv_format.h"
#include "log/records.h"

namespace tercet {

struct AddSnapshotRequest {
  std::string table;
  std::vector<std::string> files;  // on the client's machine; uploaded to the workers
  // Glob patterns that each worker expands on its own machine, below its import directory.
  std::vector<std::string> worker_patterns;
  // How many workers must expand them. A coordinator cannot know of a worker that has never reached it.
  size_t worker_count = 0;
  CsvFormat csv_format;
  // These make the manifest say less than the data would (I2).
  uint64_t min_row_bound = 0;
  uint64_t min_key_bound = 0;
  uint64_t min_string_length = 0;
  bool hides_few_values = false;
  bool is_dry_run =
      false;  // validates, and returns the manifest with version 0; stores and publishes nothing
};

struct SnapshotInfo {
  uint64_t version = 0;
  std::string table;
  std::string owner;
  Manifest manifest;
  int64_t unix_time = 0;
  bool is_pinned = false;  // by an unfinished batch, or by an approval of that version
  bool is_dropped = false;
};

struct AddedSnapshot {
  SnapshotInfo info;
  // Private to the owner. Zero if an earlier attempt of the same request added the snapshot.
  uint64_t file_count = 0;
  uint64_t row_count = 0;
};

struct ApprovalRequest {
  std::vector<QueryText> queries;
  std::string recipient;     // empty: the federation's default recipient
  bool pins_inputs = false;  // approve only for the current snapshot versions
  bool is_dry_run = false;   // report the disclosures and log nothing
};

struct ApprovalReport {
  std::string name;
  std::string recipient;
  std::optional<std::string> refusal;  // why the query cannot run; it is then not approved
  bool is_required = false;            // this organization owns a table that the query reads
  std::vector<std::string> disclosures;
  SnapshotVersions inputs;  // who controls each input, and its current version; 0 if it has none
};

struct BatchRequest {
  std::string batch_id;
  std::vector<QueryText> queries;  // with distinct names
  std::string recipient;           // empty: the federation's default recipient
  SnapshotVersions versions;       // overrides; every other input is pinned at its latest version
};

enum class QueryState { kRunning, kReleased, kRefused, kFailed, kCancelled };
// "running", "released", "refused", "failed" or "cancelled".
std::string FormatQueryState(QueryState state);

struct QueryStatus {
  std::string name;
  // At the recipient, kReleased means that the answer is stored there, and a secret error class gives
  // kFailed. Every other organization sees the log's outcome.
  QueryState state = QueryState::kRunning;
  std::optional<std::string> error;
  uint64_t shared_rows = 0;
  uint64_t rounds = 0;  // measured; 0 until the outcome is committed
};

struct BatchStatus {
  std::string batch_id;
  std::string recipient;
  uint64_t log_index = 0;  // of the acceptance
  SnapshotVersions versions;
  std::vector<QueryStatus> queries;
  uint64_t rounds = 0;  // the maximum over the queries
  uint64_t finished_task_count = 0;
  uint64_t task_count = 0;
  std::vector<std::string> waiting_for;     // one phrase for each node or organization that delays the batch
  double finished_fraction = 0;             // of the planned work
  std::optional<double> remaining_seconds;  // an estimate, once there is one

  bool IsFinished() const;
};

// What one node sent to one organization under one rule.
struct EgressRow {
  std::string node;
  std::string batch_id;
  std::string egress_class;
  std::string label;
  std::string recipient;
  uint64_t message_count = 0;
  uint64_t byte_count = 0;           // without TLS overhead
  std::vector<std::string> queries;  // that needed the messages; they share the bytes
  std::string rule;                  // why the recipient may have them
};

struct AuditReport {
  uint64_t entry_count = 0;  // of the verified log
  std::string last_hash;
  std::vector<EgressRow> egress;
  std::vector<std::string> unreachable_nodes;  // their ledgers are missing from `egress`
};

// The result of one check of `tercet doctor`.
struct Diagnosis {
  std::string subject;
  bool is_healthy = false;
  std::string detail;
};

}  // namespace tercet
