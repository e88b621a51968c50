// What the log's statements say (docs/log.md). Every field is public metadata (I6). A record speaks for its
// statement's author: nobody can add a snapshot, approve or confirm in another organization's name.
//
// `base_index` is the log's length when the author made the record. A statement whose author gave up on it
// can arrive much later, and must not override the author's later decisions.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "catalog/catalog.h"
#include "log/query_template.h"

namespace tercet {

// The format that this program writes. A log is replayed through its rules, so each format keeps its own.
inline constexpr int kRecordFormat = 5;

// The parameter of a template whose default is the business date.
inline constexpr const char* kBusinessDateParameter = "as_of";

// Snapshot versions by table, then owner (the publisher, for a public table). A version is the index of
// the snapshot's log entry, or the preceding version plus one if that is larger.
using SnapshotVersions = std::map<std::string, std::map<std::string, uint64_t>>;

// Owners by table.
using TableParts = std::map<std::string, std::set<std::string>>;

std::optional<uint64_t> FindVersion(const SnapshotVersions& versions, const std::string& table,
                                    const std::string& owner);

// The rows of a large public table are in segments, which the publisher's workers serve.
struct PublicSegments {
  std::string segment_list;  // SerializeSnapshot, which has the hash of each segment
  PublicTableStatistics statistics;
};

// A new version of the author's part of a table.
struct SnapshotRecord {
  std::string snapshot_id;  // random: no content hash is published (I2)
  std::string policy_hash;  // of the declarations against which the data was validated
  std::string table;
  Manifest manifest;
  std::optional<std::vector<SqlRow>> public_rows;  // of a small public table
  uint64_t base_index = 0;
  // Parallel to the manifest's columns and keys, so that its bounds carry over to a changed policy.
  std::vector<std::string> column_names;
  std::vector<std::vector<std::string>> key_names;
  std::optional<PublicSegments> public_segments;  // of a large public table
  std::string business_date;                      // YYYY-MM-DD, or empty
  uint64_t kept_version = 0;                      // of the snapshot whose rows it keeps; 0 if there is none
  // The LoggedSnapshot::first_equal_version of each of the author's snapshots with the same private rows.
  // Empty unless a current approval of the author lists `table` in ApprovedQuery::compared_tables.
  std::set<uint64_t> equal_versions;

  bool IsPublic() const { return public_rows || public_segments; }
};

// Snapshots of distinct tables. Either all of them are added, or none.
struct DeliveryRecord {
  std::vector<SnapshotRecord> snapshots;
};

// The author has rewritten the rows of one of its snapshots into the segments of another segment list.
struct CompactionRecord {
  std::string snapshot_id;
  std::string list_id;  // random; a DropRecord abandons it as it does a snapshot ID
  bool is_reversal =
      false;  // to the first list, after the loss of the later one; a batch may pin the snapshot
};

// Drops one of the author's snapshots. If it has not been added yet, it never can be.
struct DropRecord {
  std::string snapshot_id;
  bool is_abandonment = false;  // has no effect if the snapshot has been added
  bool is_pruning = false;      // by a retention rule: the snapshot still supersedes earlier ones
  uint64_t base_index =
      0;  // if not 0, a later drop of its table part or approval that pins it rejects a pruning
};

enum class PinnedInputs { kNone, kOfRecipient, kAll };

// Orders the commands of one organization by their start. Every retry of a command has the same one.
struct CommandOrder {
  int64_t start_nanoseconds = 0;  // by the coordinator's clock; 0 before format 3
  uint64_t base_index = 0;

  auto operator<=>(const CommandOrder&) const = default;
};

struct ApprovedQuery {
  std::string name;  // informative
  std::string sql_hash;
  SnapshotVersions required_versions;  // empty: any
  std::string query_id;                // equal for texts that differ only in white space and comments
  std::string sql;                     // the file that the owner approved; for one hash of each ID
  std::optional<QueryTemplate> query_template;       // its ID is sql_hash
  std::set<std::string> earlier_ids;                 // that format 2 gave to the query's layouts
  PinnedInputs pinned_inputs = PinnedInputs::kNone;  // the inputs that `required_versions` lists in full
  // Whether the owner was told that it permits one more answer: with other inputs of the recipient, or both
  // with and without the owner's data. Before format 3, every approval did.
  bool consents_to_changed_inputs = true;
  bool consents_to_absence = true;
  // False if each table of the owner that the query reads sets allow_row_level_release.
  bool reads_hidden_rows = true;
  // Of a feedback report. An owner that joins later gets no part under this approval.
  std::set<std::string> feedback_recipients;
  // The IDs of the files whose views and macros were expanded to this text. A revocation may list them.
  std::set<std::string> file_ids;
  // The owner was told that it will log SnapshotRecord::equal_versions for its private ones of these tables.
  std::set<std::string> compared_tables;

  std::set<std::string> ListIds() const;  // `query_id` and `earlier_ids`
};

inline constexpr const char* kAllTables = "*";

// What an owner permits or excludes beyond the defaults.
struct ApprovalTerms {
  int64_t expiry_time = 0;             // Unix time; 0: never
  bool allows_changed_inputs = false;  // any number of answers on the same snapshots of the owner
  std::set<uint64_t> superseded_versions;
  std::set<std::string> absent_owners;  // a run may omit them
  bool allows_detail = false;           // an answer may show values of single rows
  // The recipient may replace its snapshots of these tables between two answers. kAllTables stands for each.
  std::set<std::string> changing_tables;
  // Under the policy's LateOwnerRule, a run may read this owner's previous delivery, or omit this owner.
  bool allows_stale = false;
  bool allows_omission = false;
  bool allows_few_owners = false;  // a total of a feedback report may rest on one other owner

  bool operator==(const ApprovalTerms&) const = default;
};

struct ApprovalRecord {
  std::string policy_hash;
  std::string recipient;
  std::vector<ApprovedQuery> queries;
  uint64_t base_index = 0;
  ApprovalTerms terms;
  int64_t start_nanoseconds = 0;  // with base_index, a CommandOrder
  // By compared table: as in SnapshotRecord, for each retained snapshot that was added without a comparison.
  std::map<std::string, std::set<std::set<uint64_t>>> equal_versions;
};

// Withdraws the author's approvals under every policy.
struct RevocationRecord {
  std::string recipient;
  std::vector<std::string> sql_hashes;  // or query or file IDs, which stand for all of their texts
  uint64_t base_index = 0;
  int64_t start_nanoseconds = 0;  // with base_index, a CommandOrder
  // It was confirmed before it was logged (log/deposits.h), so a later approval overrides only its own
  // queries.
  bool is_deposit = false;
};

struct BatchQuery {
  std::string name;
  std::string sql;
  std::optional<std::string> refusal;  // a refused query is listed, but is not part of the plan
  // The submitter's claims. Each organization compares them with its own plan before it runs the batch.
  std::vector<std::string> tables;
  uint64_t shared_rows = 0;
  std::set<std::string> absent_owners;  // those of the batch that own one of `tables`
  // If `sql` is a bound template.
  std::string template_id;
  QueryArguments arguments;
  // If it is refused for lack of approval: whose, and the submitted file of a template.
  std::set<std::string> awaited_owners;
  std::string template_sql;
  // It runs without the guard against values of single rows, as every query did before format 4.
  bool allows_detail = false;
  // Further claims, as in FeedbackPlan. Only a feedback report has recipients.
  std::set<std::string> feedback_recipients;
  bool has_few_owners = false;
};

// The acceptance of a batch (I10): every input of its compilation.
struct BatchRecord {
  std::string batch_id;
  std::string request_hash;  // tells a repeated submission from other content with the same ID
  std::string policy_hash;
  std::string recipient;
  uint64_t hash_seed = 0;
  SnapshotVersions versions;
  std::vector<BatchQuery> queries;
  std::string plan_hash;
  std::string business_date;            // empty: the latest deliveries
  std::set<std::string> absent_owners;  // their private tables count as empty
  uint64_t fingerprint_seed = 0;
  // They divide limits.max_task_rows and the rows of a partition, so that the tasks fit the workers' memory.
  uint64_t sort_divisor = 1;
  uint64_t partition_divisor = 1;
  uint64_t size_index = 0;    // the plan uses the size records up to this entry
  uint64_t disk_percent = 0;  // its checkpoints, of the least room that a computing party has for them
  // If not empty, this is a further attempt of that batch, after a partition overflow (log/reruns.h).
  std::string rerun_of;
  std::set<size_t> rerun_queries;  // the others are refused
  // Its plan hashes rows into padded partitions, so the recipient logs a ReceiptRecord or a rerun for each
  // output.
  bool is_partitioned = false;
  // Those of `rerun_queries` that keep the original's approvals under another policy, since that changes
  // neither their answers nor what their plans may disclose. Each organization checks this claim before it
  // runs the batch.
  std::set<size_t> unaffected_queries;
  std::set<std::string> index_builders;  // of the plan's hybrid indexes; affects only the order of batches
  // A table of the recipient that an earlier run read, and that this batch lacks, counts as a changed input.
  bool counts_absent_inputs = false;
  // The rules on absent owners compare each part of a table, per input of the recipient
  // (log/absence_rules.h).
  bool compares_table_parts = false;
  bool has_replaced_party = false;      // its plan is for the parties after a replacement
  bool keeps_replaced_builder = false;  // as in CompileOptions; only a ReplanRecord introduces it
  // The submitter's decision under the policy's LateOwnerRule. The log checks these owners' consent, and each
  // organization checks the rule before it runs the batch.
  std::set<std::string> omitted_owners;  // a subset of `absent_owners`
  TableParts stale_parts;                // whose versions are too old for `business_date`
  std::string build_id;                  // of the program that compiled `plan_hash`; empty before format 5
  int format = kRecordFormat;            // of the record, which selects the rules on changed inputs
  // The rules on arguments and absent owners also apply to deliveries of the same rows (log/repeated_rows.h).
  bool compares_repeated_rows = false;
  // If not empty, this rerun is compiled under that policy, the original's, while the nodes run
  // `policy_hash`.
  std::string earlier_policy_hash;

  // Under which the plan is compiled, and `versions` are valid.
  const std::string& GetCompiledPolicyHash() const {
    return earlier_policy_hash.empty() ? policy_hash : earlier_policy_hash;
  }

  // The owners of the stale parts that `query` reads.
  std::set<std::string> ListStaleOwners(const BatchQuery& query) const;
};

// The plan of an unfinished batch for the parties after a replacement. It replaces those members of its
// BatchRecord.
struct ReplanRecord {
  std::string batch_id;
  std::string plan_hash;
  bool is_partitioned = false;
  std::set<std::string> index_builders;
  std::string build_id;
  bool keeps_replaced_builder = false;
};

// The author has repeated another organization's batch, which is from now on the author's batch of that ID.
struct BatchAliasRecord {
  std::string batch_id;
};

struct StoredOutput {
  size_t query = 0;                     // index in BatchRecord::queries
  std::string attempt_id;               // names one sharing of the output (I11)
  uint64_t rounds = 0;                  // measured
  size_t feedback_partition_count = 0;  // that the party's workers have synced too
};

// The author, a computing party, has synced its shares of these outputs.
struct OutputRecord {
  std::string batch_id;
  std::vector<StoredOutput> outputs;
};

// Ends those of `queries` that have no outcome yet.
struct TerminationRecord {
  std::string batch_id;
  std::vector<size_t> queries;
  std::optional<std::string> failure;  // std::nullopt: a cancellation
};

// The recipient of a batch saw a partition overflow, so later batches use another hash seed.
struct OverflowRecord {
  std::string batch_id;
};

// The recipient of a partitioned batch has opened the output of `query`, which needs no rerun.
struct ReceiptRecord {
  std::string batch_id;
  size_t query = 0;
};

// The author, a computing party other than the recipient, has opened the overflow bit of the committed output
// of `query`, and found it set. That output therefore has no rows.
struct OverflowConfirmationRecord {
  std::string batch_id;
  size_t query = 0;
};

// A suspended batch holds no slot and no checkpoints (server/coordinator/batches/batch_suspension.h).
struct Suspension {
  std::string awaited_organization;
  // The batch stays loaded at that organization and at the first computing party, which thus detects the
  // recovery.
  bool is_probe = false;

  bool operator==(const Suspension&) const = default;
};
using Suspensions = std::map<std::string, Suspension>;  // by batch ID

// From the first computing party: all suspended batches. It resumes the others.
struct SuspensionRecord {
  Suspensions suspensions;
};

// The author's vote for a change of the policy. It replaces the author's open vote.
struct PolicyRecord {
  std::string change_id;  // empty: for no change
  std::string previous_hash;
  PolicyDocument document;
  std::set<std::string> voters;  // the organizations of both policies
  uint64_t base_index = 0;
  std::map<std::string, Organization> leaving_organizations;  // as the author knows their keys
};

struct CarriedApproval {
  std::string sql_hash;
  std::string recipient;
  std::string policy_hash;  // under which it stands
};

// The author runs `policy_hash`, under which these of its snapshots and approvals hold too.
struct CarryOverRecord {
  std::string policy_hash;
  std::set<uint64_t> versions;
  std::vector<CarriedApproval> approvals;
  std::string file_policy_hash;         // of the author's federation file; empty before format 3
  std::set<std::string> organizations;  // of the policy
  uint64_t base_index = 0;
  // The three computing parties have run the policy too, so it is more than one operator's mistaken file.
  bool is_settled = false;
  std::vector<CarriedApproval>
      ended_approvals;  // no longer hold under their earlier policy, even if it returns
};

// The author, a recipient that a change of the policy removes, has stored its answers up to `base_index`.
struct DepartureRecord {
  uint64_t base_index = 0;
};

// The recipient of these finished batches no longer needs their answers. Their output shares are deleted too.
struct PurgeRecord {
  std::vector<std::string> batch_ids;
};

struct PublishedSize {
  std::string statistic_id;
  std::vector<std::string> tables;  // the author's private tables that it reads
  uint64_t bound = 0;
};

// Bounds of the statistics of the queries that the author had approved by `base_index`. It omits those that
// earlier records have for the same snapshots.
struct SizeRecord {
  std::map<std::string, uint64_t> versions;  // the author's latest snapshots, by table
  std::vector<PublishedSize> sizes;
  uint64_t base_index = 0;
  std::string policy_hash;  // which determines the queries' statistics; empty in earlier records
};

// Changes the author's views and macros.
struct DefinitionRecord {
  std::string request_id;                         // equal for the retries of one command
  std::map<std::string, std::string> statements;  // by name: the CREATE statement, or empty to drop it
  uint64_t base_index = 0;
};

using Record = std::variant<SnapshotRecord, PartyReplacement, ReplanRecord, DropRecord, ApprovalRecord,
                            RevocationRecord, BatchRecord, OutputRecord, TerminationRecord, OverflowRecord,
                            DeliveryRecord, CompactionRecord, PolicyRecord, CarryOverRecord, PurgeRecord,
                            SizeRecord, BatchAliasRecord, DepartureRecord, ReceiptRecord,
                            OverflowConfirmationRecord, SuspensionRecord, DefinitionRecord>;

// Versioned JSON text with a fresh nonce, so that two equal records are distinct statements.
std::string SerializeRecord(const Record& record);
// Throws UserError if `text` is malformed or has a later format version. Stores that version in `format`.
Record ParseRecord(std::string_view text, int* format = nullptr);

}  // namespace tercet
