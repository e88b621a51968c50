// One set of rules for all shares that a computing party has confirmed in the log: those of the outputs, and
// the partitions of feedback reports.
//
// - Each has the required number of replicas at the party's workers, and `doctor` reads them all.
// - If the party loses any before the commit, it withdraws its confirmation and stores the output again. A
// stalled
//   log delays that too, so a delayed confirmation first has each party that it relies on look for its
//   shares.
// - After the commit, it repairs them from the other two parties.
// - Only an outcome in the log makes a file obsolete.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "log/record_json.h"
#include "server/coordinator/outputs/output_shares.h"
#include "server/coordinator/outputs/share_replicas.h"
#include "server/feedback/feedback_shares.h"

namespace tercet {

// Between computing parties, with outputs that the callee has confirmed. The response has the queries of
// those that it has lost, and now withdraws.
inline constexpr Method<OutputRecord, std::set<size_t>> kCheckConfirmations{
    {.name = "output.check_confirmations",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl}};

// Thread-safe.
class ShareMaintenance {
 public:
  // Registers its handler, and its check with `output_shares`.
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
    const StoredOutput* output = nullptr;
    std::optional<size_t> partition;  // std::nullopt for the output shares
    ShareSet set;
    std::string error;  // of the last step that has failed for it
  };

  // Their `batch` points into `batches`.
  std::vector<ConfirmedSet> ListConfirmedSets(const std::vector<LoggedBatch>& batches) const;
  static void AddSets(const LoggedBatch& batch, const StoredOutput& output, std::vector<ConfirmedSet>& sets);
  // Withdraws those of the uncommitted `outputs` whose shares this party lacks, and returns their queries.
  std::set<size_t> CheckOutputs(const LoggedBatch& batch, const std::vector<StoredOutput>& outputs);
  std::set<size_t> ServeCheck(const std::string& requester, const OutputRecord& request);
  // Removes the outputs that this party, or one that has confirmed them, may have lost.
  void RemoveLostOutputs(const LoggedBatch& batch, OutputRecord& record);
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
