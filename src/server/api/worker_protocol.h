// The requests of a coordinator to its own workers, apart from those of the runtime.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "local/snapshot/snapshot_json.h"
#include "local/snapshot/snapshot_request.h"
#include "runtime/worker_file.h"
#include "server/api/api_json.h"
#include "server/api/compile_input.h"
#include "server/api/method.h"
#include "server/storage/roster_store.h"

namespace tercet {

constexpr MessageType MakeWorkerMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kCoordinator}};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvDialect, separator, quote, escape)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvPosition, row_index, byte_offset, line_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvLayout, dialect, field_count, surplus_field_count, column_fields,
                                   partition_texts, spellings, positions, conventions,
                                   may_have_decimal_commas, assumes_decimal_point)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceFile, path, row_count, uncompressed_byte_count, clusterable_keys,
                                   csv_format, csv_layout, version, content_hash, file_hash, partition_values,
                                   unique_ranges, worker, date_ranges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InspectionOptions, original_path, reads_unique_ranges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotRequest, table, owner, files, worker_count, base, replaced_dates,
                                   rewrites_base, domain_tables, suspects, compares_rows, hashed_dates)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerFile, address, name)

// LocalJobRequest::kind and, as MessagePack, its parameters.
inline constexpr std::string_view kSnapshotJobKind = "snapshot";
struct SnapshotJobParameters {
  CatalogContent catalog;
  SnapshotRequest request;
  std::string policy_hash;  // a worker with another policy must not validate the rows
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotJobParameters, catalog, request, policy_hash)

struct MatchedFile {
  std::string path;
  std::string relative_path;  // below the import directory
  std::string version;        // GetFileVersion, and a hash of the first and last bytes
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MatchedFile, path, relative_path, version)

struct InspectRequest {
  std::string table;
  std::string path;
  CsvFormat csv_format;
  InspectionOptions options;
  std::string policy_hash;  // as in SnapshotJobParameters
  std::string call_id;      // for kGetBlockedTime
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InspectRequest, table, path, csv_format, options, policy_hash, call_id)

struct SegmentCopy {
  std::string segment_id;
  WorkerFile source;
  std::string publisher;  // the organization of `source`, if it is another one
  std::string call_id;    // for kGetBlockedTime
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentCopy, segment_id, source, publisher, call_id)

struct SegmentList {
  std::string snapshot_id;
  std::string text;         // opaque to the worker
  bool is_pending = false;  // until kConfirmSegmentLists
  std::set<std::string> segment_ids;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentList, snapshot_id, text, is_pending, segment_ids)

// A point in time at one worker.
struct StorageFence {
  std::string incarnation;  // random, per start
  uint64_t use_count = 0;   // of segments, by kStoreSegment and kStoreSegmentList
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StorageFence, incarnation, use_count)

struct StorageInventory {
  std::set<std::string> list_ids;          // of intact segment lists
  std::set<std::string> damaged_list_ids;  // corrupt or unreadable
  std::set<std::string> pending_list_ids;
  std::set<std::string> segment_ids;             // except the unreadable ones
  std::set<std::string> unreadable_segment_ids;  // in their last verification
  StorageFence fence;                            // before the listing
  WorkerRoster roster;
  std::string failure_domain;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StorageInventory, list_ids, damaged_list_ids, pending_list_ids,
                                   segment_ids, unreadable_segment_ids, fence, roster, failure_domain)

// It may arrive late, or outlast its call's timeout. So the worker keeps each segment that was used after
// `fence`, which is that of the inventory on which the removal was decided.
struct StorageRemoval {
  std::set<std::string> list_ids;
  std::set<std::string> segment_ids;
  StorageFence fence;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StorageRemoval, list_ids, segment_ids, fence)

// The request is a glob pattern. The response is std::nullopt if the worker has no import directory.
inline constexpr Method<std::string, std::optional<std::vector<MatchedFile>>> kMatchFiles{
    MakeWorkerMessageType("worker.match_files")};
inline constexpr Method<InspectRequest, SourceFile> kInspectFile{
    MakeWorkerMessageType("worker.inspect_file")};
// Whether all of these source files still exist.
inline constexpr Method<std::vector<std::string>, bool> kCheckFiles{
    MakeWorkerMessageType("worker.check_files")};

// From a call's ID to the milliseconds for which its handler has been blocked.
inline constexpr Method<std::string, int64_t> kGetBlockedTime{
    MakeWorkerMessageType("worker.get_blocked_time")};

// Both return once the worker has synced its copy.
inline constexpr Method<SegmentCopy, NoBody> kStoreSegment{MakeWorkerMessageType("worker.store_segment")};
// The response is those of SegmentList::segment_ids that the worker has.
inline constexpr Method<SegmentList, std::set<std::string>> kStoreSegmentList{
    MakeWorkerMessageType("worker.store_segment_list")};
// The request is the IDs of lists whose records have committed.
inline constexpr Method<std::set<std::string>, NoBody> kConfirmSegmentLists{
    MakeWorkerMessageType("worker.confirm_segment_lists")};
// From a snapshot ID to SegmentList::text.
inline constexpr Method<std::string, std::string> kReadSegmentList{
    MakeWorkerMessageType("worker.read_segment_list")};
using RowDigests = std::map<std::string, std::string>;  // by snapshot ID
// The worker stores the digests of the request that it lacks. An empty one asks for the worker's copy, which
// the response has if it is intact.
inline constexpr Method<RowDigests, RowDigests> kExchangeRowDigests{
    MakeWorkerMessageType("worker.exchange_row_digests")};
// The worker merges the request into its roster.
inline constexpr Method<WorkerRoster, StorageInventory> kGetInventory{
    MakeWorkerMessageType("worker.get_inventory")};
inline constexpr Method<StorageRemoval, NoBody> kRemoveStoredItems{
    MakeWorkerMessageType("worker.remove_items")};
// Lets other organizations read these segments, until the worker restarts.
inline constexpr Method<std::set<std::string>, NoBody> kPublishSegments{
    MakeWorkerMessageType("worker.publish_segments")};
// For a few seconds, verifies the segments whose IDs follow the requested one. It removes the corrupt ones,
// and notes the unreadable ones. The response is the next request, or is empty after the last segment.
inline constexpr Method<std::string, std::string> kScrubSegments{
    MakeWorkerMessageType("worker.scrub_segments")};

// Fills the worker's PlanCache.
inline constexpr Method<CompileInput, NoBody> kPrecompilePlan{MakeWorkerMessageType("worker.precompile")};

struct LedgerRequest {
  std::optional<std::string> batch_id;  // std::nullopt: all rows
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerRequest, batch_id)

inline constexpr Method<LedgerRequest, std::vector<EgressRow>> kReadLedger{
    MakeWorkerMessageType("worker.read_ledger")};

// From a worker to its coordinator. The response is the coordinator's policy, unless the request is its hash.
inline constexpr Method<std::string, std::optional<PolicyDocument>> kFindOtherPolicy{
    {.name = "coordinator.find_other_policy", .sender_roles = {Role::kWorker}}};

struct NodeDescription {
  std::string program_version;
  std::string policy_hash;
  int64_t unix_time = 0;
  bool is_disk_almost_full = false;
  int64_t imminent_expiry = 0;  // the Unix time at which its certificate expires, if IsRenewalDue
};
// With defaults, so that a node of another version can still report that version.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeDescription, program_version, policy_hash, unix_time,
                                                is_disk_almost_full, imminent_expiry)

// Also between coordinators. The request is filler that measures the link's bandwidth.
inline constexpr Method<std::string, NodeDescription> kDescribeNode{
    {.name = "node.describe",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl}};

}  // namespace tercet
