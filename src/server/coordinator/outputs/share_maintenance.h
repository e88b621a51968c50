// One set of rules for all shares that a computing party has confirmed in the log: those of the outputs, and
// the partitions of feedback reports.
//
// - Each has the required number of replicas at the party's workers, and `doctor` reads them all.
// - If the party loses any before the commit, it withdraws its confirmation and stores the output again.
// - After the commit, it repairs them from the other two parties.
// - Only an outcome in the log makes a file obsolete.
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/outputs/output_shares.h"
#include "server/coordinator/outputs/share_replicas.h"
#include "server/feedback/feedback_shares.h"

namespace tercet {

// Thread-safe.
class ShareMaintenance {
 public:
  ShareMaintenance(const CoordinatorContext& context, const ShareReplicas& replicas,
                   OutputShares& output_shares, const FeedbackShares& feedback_shares);

  // Each of these two is called by one thread, repeatedly, so that a long repair delays no withdrawal.
  void WithdrawLostOutputs();
  // Also removes the obsolete files, which is all that a replaced party does. Throws EnvironmentError if any
  // replica is still missing.
  void MaintainReplicas();

  // Verifies all files, and repairs them for a limited time. Healthy only if the loss of any one disk, here
  // or at another party, would lose no shares.
  std::vector<Diagnosis> DiagnoseReplicas();
  // Throws if `organization` is the replaced party, and this party may still need it for a repair.
  void CheckDeparture(const std::string& organization);

 private:
  struct ConfirmedSet {
    const LoggedBatch* batch = nullptr;
    size_t query = 0;
    std::optional<size_t> partition;  // std::nullopt for the output shares
    ShareSet set;
    std::string error;  // of the last step that has failed for it
  };

  // Their `batch` points into `batches`.
  std::vector<ConfirmedSet> ListConfirmedSets(const std::vector<LoggedBatch>& batches) const;
  const StoredOutput& GetConfirmation(const ConfirmedSet& confirmed) const;
  void WithdrawLostSets(std::vector<ConfirmedSet>& sets, const ShareInventories& inventories);
  void RestoreSets(std::vector<ConfirmedSet>& sets, const ShareInventories& inventories);
  void RestoreSet(const ConfirmedSet& confirmed, const ShareInventories& inventories, size_t replica_count);
  void RemoveObsoleteFiles(const std::vector<LoggedBatch>& batches, const ShareInventory& inventory) const;
  std::string DescribeQuery(const LoggedBatch& batch, size_t query) const;

  const CoordinatorContext& context_;
  const ShareReplicas& replicas_;
  OutputShares& output_shares_;
  const FeedbackShares& feedback_shares_;
  const std::optional<int> party_;
};

}  // namespace tercet
