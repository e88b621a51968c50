// The requests of users to the nodes of their own organization. The sender roles are the authorization.
#pragma once

#include <string>
#include <vector>

#include "server/api/api_json.h"
#include "server/api/compile_input.h"
#include "server/api/method.h"

namespace tercet {

constexpr MessageType MakeOwnerMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kOwner}};
}
constexpr MessageType MakeUserMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kOwner, Role::kAnalyst}};
}
constexpr MessageType MakeLoaderMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kOwner, Role::kLoader}};
}
constexpr MessageType MakeMetadataMessageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kOwner, Role::kAnalyst, Role::kLoader}};
}

struct DefinitionListRequest {
  std::string organization;   // empty: the federation's default recipient
  bool allows_stale = false;  // while the log is stalled
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefinitionListRequest, organization, allows_stale)

struct DefinitionChangeRequest {
  std::string request_id;  // random; makes a retry idempotent
  std::string sql;         // CREATE and DROP statements
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DefinitionChangeRequest, request_id, sql)

struct WorkerAddress {
  std::string name;
  std::string address;
  std::string failure_domain;  // set by StorageWorkers, and not serialized
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerAddress, name, address)

// The header of kUploadChunk, whose payload is the bytes. Its response header is the file's path.
struct UploadChunk {
  std::string upload_id;
  size_t file_index = 0;
  std::string file_name;
  uint64_t offset = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadChunk, upload_id, file_index, file_name, offset)

struct SourceLocation {
  WorkerAddress worker;
  std::string path;                    // on that worker
  std::string display_name;            // for error messages
  std::string relative_path;           // below the import directory; empty for an upload
  std::vector<SourceLocation> copies;  // the same file on other workers
  std::string version;                 // MatchedFile::version; empty for an upload
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceLocation, worker, path, display_name, relative_path, copies, version)

// The files on the workers that the patterns of one command match.
struct SourceListing {
  std::map<std::string, std::vector<SourceLocation>> files;  // by table
  std::set<std::string> warnings;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceListing, files, warnings)

// `uploads`, `worker_files` and `pinned_manifest` replace the request's files, patterns and minimum bounds.
struct SnapshotImport : AddSnapshotRequest {
  std::string request_id;  // random; equal for retries
  std::vector<SourceLocation> uploads;
  Manifest pinned_manifest;
  std::vector<SourceLocation> worker_files;
  std::string table_layout;        // DescribeTableLayout at the client, to which the indexes above refer
  std::string source_description;  // the name and location of `source`; empty for files
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SnapshotImport, request_id, table, uploads, worker_patterns,
                                                worker_count, pinned_manifest, is_dry_run, csv_format,
                                                is_append, replaced_dates, allows_shrinking,
                                                allows_duplicate_files, business_date, allows_same_date,
                                                worker_files, table_layout, covers_all_tables,
                                                source_description)

// One attempt of a `snapshot add` command.
struct DeliveryRequest {
  std::vector<SnapshotImport> imports;
  std::string attempt_id;    // random
  uint64_t start_index = 0;  // the command's first response of kStartDelivery
  int64_t age_ms = 0;        // of the command
  int64_t timeout_ms = 0;    // for each period without progress
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeliveryRequest, imports, attempt_id, start_index, age_ms, timeout_ms)

struct CatalogRequest {
  std::string policy_hash;  // of the client's federation file
  SnapshotVersions versions;
  std::vector<QueryText> queries;  // if any, only their tables need to be carried over to the running policy
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogRequest, policy_hash, versions, queries)

struct StatusRequest {
  std::string batch_id;
  bool is_long_poll = false;             // wait a fraction of a second for the batch to finish
  std::vector<std::string> query_names;  // whose states must be current; empty: all
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StatusRequest, batch_id, is_long_poll, query_names)

struct CancelRequest {
  std::string batch_id;
  std::vector<std::string> query_names;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CancelRequest, batch_id, query_names)

struct FetchRequest {
  std::string batch_id;
  std::string query_name;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FetchRequest, batch_id, query_name)

// Starts the EnvironmentError of kSubmit while owners measure their snapshots.
inline constexpr std::string_view kSizeBoundWaitMessage = "waiting for the size bounds of ";

// To a worker.
inline constexpr MessageType kUploadChunk = MakeLoaderMessageType("user.upload_chunk");
inline constexpr Method<std::string, NoBody> kRemoveUpload{MakeLoaderMessageType("user.remove_upload")};
// The worker removes an upload a minute after its last chunk or renewal.
inline constexpr Method<std::string, NoBody> kRenewUpload{MakeLoaderMessageType("user.renew_upload")};
inline constexpr std::chrono::seconds kUploadRenewalInterval{5};

struct SizeBoundRequest {
  std::vector<QueryText> queries;
  std::string attempt_id;  // random; the measurement ends unless the client keeps calling kRenewDelivery
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeBoundRequest, queries, attempt_id)

// To the coordinator. All but kDiagnose, kPingCoordinator and kRenewDelivery throw EnvironmentError until it
// has caught up.
inline constexpr Method<NoBody, std::vector<WorkerAddress>> kListLiveWorkers{
    MakeMetadataMessageType("user.list_workers")};
// The response is the log's length.
inline constexpr Method<NoBody, uint64_t> kStartDelivery{MakeLoaderMessageType("user.start_delivery")};
inline constexpr Method<std::vector<SnapshotImport>, SourceListing> kFindSourceFiles{
    MakeLoaderMessageType("user.find_source_files")};
// It takes as long as the data needs, provided that the client keeps calling kRenewDelivery.
inline constexpr Method<DeliveryRequest, std::vector<AddedSnapshot>> kAddSnapshots{
    MakeLoaderMessageType("user.add_snapshots")};
// The request is the request ID of an append from a source, whose confirmation the client has received.
inline constexpr Method<std::string, NoBody> kAcknowledgeAppend{
    MakeLoaderMessageType("user.acknowledge_append")};
// The request is an attempt ID. A long poll, which also shows the client that the coordinator responds.
inline constexpr Method<std::string, NoBody> kRenewDelivery{MakeLoaderMessageType("user.renew_delivery")};
// The request is the worker's name.
inline constexpr Method<std::string, NoBody> kRetireWorker{MakeOwnerMessageType("user.retire_worker")};
inline constexpr Method<NoBody, std::vector<SnapshotInfo>> kListSnapshots{
    MakeMetadataMessageType("user.list_snapshots")};
inline constexpr Method<uint64_t, NoBody> kDropSnapshot{MakeLoaderMessageType("user.drop_snapshot")};
inline constexpr Method<uint64_t, NoBody> kPruneSnapshot{MakeLoaderMessageType("user.prune_snapshot")};
inline constexpr Method<CatalogRequest, CatalogContent> kGetCatalog{MakeUserMessageType("user.get_catalog")};
// The request is the age of the command, in nanoseconds.
inline constexpr Method<int64_t, CommandOrder> kStartDecision{MakeOwnerMessageType("user.start_decision")};
inline constexpr Method<ApprovalRequest, std::vector<ApprovalReport>> kApprove{
    MakeOwnerMessageType("user.approve")};
// Both take as long as their measurement does.
inline constexpr Method<SizeBoundRequest, std::vector<std::vector<SizeBoundInfo>>> kDescribeSizeBounds{
    MakeOwnerMessageType("user.describe_size_bounds")};
inline constexpr Method<NoBody, NoBody> kPublishSizeBounds{MakeLoaderMessageType("user.publish_size_bounds")};
// As kStartDecision. Both also work while the log is stalled.
inline constexpr Method<int64_t, CommandOrder> kStartRevocation{
    MakeOwnerMessageType("user.start_revocation")};
inline constexpr Method<RevocationRequest, RevocationResult> kRevoke{MakeOwnerMessageType("user.revoke")};
inline constexpr Method<NoBody, std::vector<ApprovalInfo>> kListApprovals{
    MakeUserMessageType("user.list_approvals")};
inline constexpr Method<BatchRequest, std::set<std::string>> kListGuardedQueries{
    MakeUserMessageType("user.list_guarded_queries")};
inline constexpr Method<BatchRequest, std::vector<std::string>> kListMissingInputs{
    MakeUserMessageType("user.list_missing_inputs")};
inline constexpr Method<BatchRequest, BatchStatus> kSubmit{MakeUserMessageType("user.submit")};
inline constexpr Method<StatusRequest, BatchStatus> kGetStatus{MakeUserMessageType("user.get_status")};
inline constexpr Method<NoBody, std::vector<BatchStatus>> kListBatches{
    MakeUserMessageType("user.list_batches")};
inline constexpr Method<std::string, std::vector<QueryText>> kListQueryTexts{
    MakeUserMessageType("user.list_query_texts")};
inline constexpr Method<CancelRequest, BatchStatus> kCancel{MakeUserMessageType("user.cancel")};
inline constexpr Method<FetchRequest, PackedRows> kFetch{MakeUserMessageType("user.fetch")};
// The response has the CREATE statements by name.
inline constexpr Method<DefinitionListRequest, std::map<std::string, std::string>> kListDefinitions{
    MakeUserMessageType("user.list_definitions")};
inline constexpr Method<DefinitionChangeRequest, NoBody> kChangeDefinitions{
    MakeUserMessageType("user.change_definitions")};
inline constexpr Method<NoBody, AuditReport> kAudit{MakeOwnerMessageType("user.audit")};
struct PurgeRequest {
  std::vector<std::string> batch_ids;
  bool includes_feedback = false;  // otherwise a batch with feedback parts fails the request
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PurgeRequest, batch_ids, includes_feedback)
inline constexpr Method<PurgeRequest, NoBody> kPurge{MakeOwnerMessageType("user.purge")};
inline constexpr Method<NoBody, PolicyStatus> kGetPolicyStatus{
    MakeMetadataMessageType("user.get_policy_status")};
inline constexpr Method<PolicyVote, PolicyChangeInfo> kVoteForPolicy{
    MakeOwnerMessageType("user.vote_for_policy")};
inline constexpr Method<NoBody, NoBody> kWithdrawPolicyVote{
    MakeOwnerMessageType("user.withdraw_policy_vote")};
// The request is the client's policy hash. The response is the policy that has replaced it through the log,
// if any.
inline constexpr Method<std::string, std::optional<PolicyDocument>> kFindPolicySuccessor{
    MakeMetadataMessageType("user.find_policy_successor")};
// Likewise, but an EnvironmentError while an adopted policy that changes the user's tables is pending.
inline constexpr Method<std::string, std::optional<PolicyDocument>> kAwaitPolicySuccessor{
    MakeMetadataMessageType("user.await_policy_successor")};
// The request is a recipient, or empty for the default.
inline constexpr Method<std::string, std::string> kResolveRecipient{
    MakeUserMessageType("user.resolve_recipient")};
// The request is the client's policy hash.
inline constexpr Method<std::string, std::vector<Diagnosis>> kDiagnose{
    MakeMetadataMessageType("user.diagnose")};
inline constexpr Method<NoBody, NoBody> kPingCoordinator{MakeMetadataMessageType("user.ping")};

}  // namespace tercet
