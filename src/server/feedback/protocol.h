// The messages that store, repair and release the parts of feedback reports (docs/feedback.md). The workers'
// replicas of output shares are listed, verified and removed by the same ones.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mpc/clear_column.h"
#include "runtime/runtime_coordinator.h"
#include "server/api/user_protocol.h"
#include "server/coordinator/outputs/release_protocol.h"

namespace tercet {

// One recipient's rows of one partition: a party's shares of each field, or one component of them.
struct PartShares {
  std::vector<OutputColumn> columns;
  std::vector<ShareMessage> fields;
  // In a file: its partition and the party's role, or empty before release 0.4.0. In a response to
  // kReleasePart: HashFields of the party's other component.
  std::string tag;
};
std::string HashFields(const std::vector<ShareMessage>& fields);
// The component of the `shares` of `party` that `other_party` held too.
PartShares ExtractRepairComponent(const PartShares& shares, int party, int other_party);
// The response to kReleasePart. Only the owner may get its tag, with which a party could test guesses of
// rows.
PartShares ExtractReleasedComponent(const PartShares& shares, int party);
std::string SerializePartShares(const PartShares& shares);
// Throws EnvironmentError if `bytes` is malformed.
PartShares ParsePartShares(std::string_view bytes);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeedbackPart, owner, first_row, row_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointSection, address, task, attempt, section)

// ---- From a computing party's coordinator to its workers. A `key` names one partition of one attempt, or
// the output shares of one attempt.

// Only the key of a partition has an underscore.
inline bool IsPartitionKey(std::string_view key) { return key.find('_') != std::string_view::npos; }

constexpr MessageType MakeFeedbackStorageType(std::string_view name) {
  return {.name = name, .sender_roles = {Role::kCoordinator}};
}

struct PartitionCheckpoints {
  std::string key;
  std::string batch_id;
  SharedOutput layout;  // without shares
  std::vector<FeedbackPart> parts;
  std::vector<CheckpointSection> fields;
  std::string call_id;  // of RunWatchedCall
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionCheckpoints, key, batch_id, layout, parts, fields, call_id)

// Returns once the worker has synced every part.
inline constexpr Method<PartitionCheckpoints, NoBody> kStorePartition{
    MakeFeedbackStorageType("feedback.store")};
// The header is the key, and the payload the value. Returns once the worker has synced it.
inline constexpr MessageType kStoreOutputReplica = MakeFeedbackStorageType("output.store_replica");
// The response has the number of stored files that are not known to be damaged, by key.
inline constexpr Method<NoBody, std::map<std::string, size_t>> kListPartitions{
    MakeFeedbackStorageType("feedback.list")};
// Reads the files of the keys after the request's, for a few seconds. The response is the last of those keys,
// or empty at the end.
inline constexpr Method<std::string, std::string> kVerifyShares{MakeFeedbackStorageType("feedback.verify")};
inline constexpr Method<std::vector<std::string>, NoBody> kRemovePartitions{
    MakeFeedbackStorageType("feedback.remove")};

// States that the log has committed `key`.
struct PartitionGrant {
  std::string key;
  std::string batch_id;
  uint64_t fingerprint_seed = 0;
  std::string query_name;
  std::set<std::string> recipients;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionGrant, key, batch_id, fingerprint_seed, query_name, recipients)

// Permits kReleasePart and kReadRepairPart until the worker restarts. The response is as in kListPartitions,
// for this key.
inline constexpr Method<PartitionGrant, std::map<std::string, size_t>> kGrantPartition{
    MakeFeedbackStorageType("feedback.grant")};

// Where a computing party keeps a committed partition.
struct PartitionLocation {
  std::string party;
  std::vector<std::string> addresses;  // of the workers with any of its parts
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionLocation, party, addresses)

struct PartitionRepair {
  std::string key;
  std::set<std::string> recipients;
  std::vector<std::string> replica_addresses;    // of the party's other workers with any of its parts
  std::vector<PartitionLocation> other_parties;  // empty, or the previous and the next party
  std::string call_id;                           // of RunWatchedCall
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionRepair, key, recipients, replica_addresses, other_parties,
                                   call_id)

// Restores each part that the worker lacks from a replica, or else from the other parties.
inline constexpr Method<PartitionRepair, NoBody> kRepairPartition{MakeFeedbackStorageType("feedback.repair")};

struct PartRequest {
  std::string key;
  std::string owner;  // empty for output shares
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartRequest, key, owner)

// To a worker of the same organization, with a PartRequest. The response is the file's value, or empty if the
// file is missing or corrupt.
inline constexpr MessageType kReadShareReplica{.name = "feedback.read_replica",
                                               .sender_roles = {Role::kCoordinator, Role::kWorker},
                                               .has_bulk_response = true};

// ---- Between organizations.

struct PartitionRequest {
  std::string batch_id;
  size_t query = 0;
  size_t partition = 0;
  bool is_for_repair = false;  // the callee then repairs nothing itself
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionRequest, batch_id, query, partition, is_for_repair)

// From a recipient or a computing party to a computing party, for PartitionLocation::addresses.
inline constexpr Method<PartitionRequest, std::vector<std::string>> kLocatePartition{
    {.name = "feedback.locate",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl,
     .has_public_errors = true}};

// From an owner to a computing party's coordinator, with a PartitionRequest, for the response to
// kReleasePart. The workers accept no owner that has left the federation.
inline constexpr MessageType kRelayPart{.name = "feedback.relay",
                                        .sender_roles = {Role::kCoordinator},
                                        .request_class = EgressClass::kControl,
                                        .response_class = EgressClass::kOutputShares,
                                        .has_public_errors = true,
                                        .has_bulk_response = true,
                                        .allows_former_members = true};

// From PartRequest::owner to a worker, for the component that the worker's party has in common with its next
// party. The response is that of SerializePartShares.
inline constexpr MessageType kReleasePart{.name = "feedback.release",
                                          .sender_roles = {Role::kCoordinator},
                                          .request_class = EgressClass::kControl,
                                          .response_class = EgressClass::kOutputShares,
                                          .has_public_errors = true,
                                          .has_bulk_response = true};
// Likewise between the workers of two computing parties, for the component that both held.
inline constexpr MessageType kReadRepairPart{.name = "feedback.read_for_repair",
                                             .sender_roles = {Role::kWorker},
                                             .request_class = EgressClass::kControl,
                                             .response_class = EgressClass::kShares,
                                             .has_public_errors = true,
                                             .has_bulk_response = true};

// Sends one of those two requests, or kReadShareReplica, to each worker of `location` until one answers.
// Throws EnvironmentError.
PartShares FetchPart(Transport& transport, const PartitionLocation& location, const MessageType& type,
                     const PartRequest& request, const std::stop_token& stop_token = {});

// ---- From a user to its coordinator.

struct FeedbackRequest {
  std::string batch_id;
  std::string query_name;
  size_t partition = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeedbackRequest, batch_id, query_name, partition)

// The organization's own rows of one partition, for DecodeFeedback.
struct OpenedPartition {
  std::string attempt_id;
  size_t partition_count = 0;
  std::vector<OutputColumn> columns;
  std::vector<ClearColumn> fields;
};
void to_json(nlohmann::json& json, const OpenedPartition& partition);
void from_json(const nlohmann::json& json, OpenedPartition& partition);

inline constexpr Method<FeedbackRequest, OpenedPartition> kFetchFeedback{
    MakeUserMessageType("user.fetch_feedback")};

}  // namespace tercet
