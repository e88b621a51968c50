// The coordinator's part in a computing party's shares of feedback reports. It stores no shares, and
// reads only those of an owner that has left.
//
// The workers sync every partition before the party confirms the query's output, whose attempt ID covers
// them. The log's one commit (I12) therefore fixes all parts at once.
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/audit/ledger_marks.h"
#include "server/coordinator/context.h"
#include "server/coordinator/outputs/share_replicas.h"
#include "server/feedback/protocol.h"

namespace tercet {

inline constexpr size_t kMaxConcurrentPartitions = 8;  // being stored or repaired

// Starts the key of each partition of one attempt of `query`.
std::string MakePartitionPrefix(const LoggedBatch& batch, size_t query, const std::string& attempt_id);
ShareSet MakePartitionSet(const LoggedBatch& batch, size_t query, const std::string& attempt_id,
                          size_t partition);
size_t CountCommittedPartitions(const LoggedBatch& batch, size_t query);

// Returns once the workers have synced the feedback_sections of `output`, if it has any. `query` is its index
// in the log. Throws EnvironmentError.
void StoreFeedback(const CoordinatorContext& context, const ShareReplicas& replicas, size_t query,
                   const QueryPlan& plan, const QueryOutput& output);

// Asks the coordinator of a computing party. Throws EnvironmentError, or UserError after a purge.
PartitionLocation LocatePartition(const CoordinatorContext& context, const std::string& party,
                                  const PartitionRequest& request);

// Thread-safe.
class FeedbackShares {
 public:
  // Registers its handlers at a computing party, and at a replaced one, which serves only repairs.
  FeedbackShares(const CoordinatorContext& context, LedgerMarks& marks, const ShareReplicas& replicas);

  // ShareReplicas::RestoreReplicas from the other replicas, and after the commit also from the other parties.
  void RestorePartition(const LoggedBatch& batch, size_t query, size_t partition, const ShareSet& set,
                        const ShareInventories& inventories, size_t replica_count) const;

 private:
  std::vector<std::string> ServeLocation(const std::string& requester, const PartitionRequest& request);
  Message RelayPart(const std::string& owner, const PartitionRequest& request);
  // The results list only `set`.
  ShareInventories GrantPartition(const LoggedBatch& batch, size_t query, const ShareSet& set) const;
  void RepairFromOtherParties(const LoggedBatch& batch, const PartitionRequest& request,
                              const WorkerAddress& worker, PartitionRepair repair) const;

  const CoordinatorContext& context_;
  LedgerMarks& marks_;
  const ShareReplicas& replicas_;
};

}  // namespace tercet
