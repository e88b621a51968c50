// A computing party's shares of the queries' outputs (I12).
//
// A party syncs its shares, then confirms their attempt ID in the log. The third equal confirmation commits
// the output. Only then, on the commit certificate that made the entry visible here, do shares go to the
// recipient. They are kept until a purge, with replicas at the party's workers. They are repaired from the
// other two parties, from those replicas, or with the help of a replaced party, which serves nothing else.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "server/coordinator/audit/ledger_marks.h"
#include "server/coordinator/batches/batch_worklist.h"
#include "server/coordinator/context.h"
#include "server/coordinator/outputs/deferred_outputs.h"
#include "server/coordinator/outputs/purged_outputs.h"
#include "server/coordinator/outputs/replaced_party.h"
#include "server/coordinator/outputs/share_replicas.h"

namespace tercet {

std::string MakeOutputKey(const LoggedBatch& batch, size_t query, const std::string& attempt_id);
// False if the party has confirmed no output, or has withdrawn its confirmation.
bool NamesStoredAttempt(const StoredOutput& confirmation);

// Thread-safe.
class OutputShares {
 public:
  // Registers its handlers. RepairOutputs verifies one finished batch again in each `scrub_interval`.
  OutputShares(const CoordinatorContext& context, LedgerMarks& marks, const ShareReplicas& replicas,
               std::chrono::milliseconds scrub_interval);

  // Durable on return. ConfirmOutputs logs it.
  void StoreOutput(const std::string& batch_id, const StoredOutput& output, const SharedOutput& shares);
  // Has ConfirmOutputs withdraw `confirmation`, and the runtime deliver the output again. Has no effect if
  // another attempt has been stored since.
  void WithdrawOutput(const LoggedBatch& batch, const StoredOutput& confirmation);
  // The file of this coordinator, unless it is missing, corrupt or unreadable. Repairs nothing.
  std::optional<std::string> ReadStoredValue(const std::string& key) const {
    return store_.ReadRestorableValue(key);
  }
  // Repairs the shares if necessary. Throws UserError if another party has lost its own too.
  SharedOutput LoadCommittedOutput(const LoggedBatch& batch, size_t query, bool* is_unreadable = nullptr);
  const ShareReplicas& GetReplicas() const { return replicas_; }

  // Before ConfirmOutputs logs a record that an outage has delayed, `check` may remove outputs from it. Call
  // this before the loops start.
  using DelayedRecordCheck = std::function<void(const LoggedBatch&, OutputRecord&)>;
  void SetDelayedRecordCheck(DelayedRecordCheck check) { check_delayed_record_ = std::move(check); }

  // Each of these two is called by one thread, repeatedly, at a computing party.
  // Waits briefly for a new output, then makes this party's confirmations in the log match its disk.
  void ConfirmOutputs();
  // Returns once the shares of every committed output are intact here, lost at two parties, waiting for
  // the replaced party or a worker, or unreadable and not repairable yet.
  void RepairOutputs();

  // Verifies and repairs the shares of every committed output now, and returns their number. Throws
  // otherwise. Also repairs the shares of the error classes of purged outputs.
  size_t VerifyOutputs();
  // Keeps the shares of their error classes.
  void RemovePurgedOutputs();

 private:
  std::vector<StoredOutput> ListUnconfirmedOutputs(const LoggedBatch& batch);
  std::optional<SharedOutput> ReadOutput(const std::string& key, bool* is_unreadable) const;
  std::optional<SharedOutput> ReadErrorShares(const std::string& key) const;
  // This party's shares, from the other two. Throws as LoadCommittedOutput does.
  SharedOutput FetchShares(const LoggedBatch& batch, const OutputRequest& request);
  // Likewise, or else from its workers.
  SharedOutput RecoverShares(const LoggedBatch& batch, size_t query);
  void RepairOutput(const LoggedBatch& batch, size_t query);
  void RepairErrorShares(const LoggedBatch& purged_batch, size_t query);
  std::vector<std::string> TakeUncheckedKeys(const LoggedBatch& batch);
  void RemoveUncommittedOutputs(const LoggedBatch& batch);

  Message ReleaseErrorClass(const std::string& requester, const OutputRequest& request);
  Message ReleaseOutput(const std::string& requester, const OutputRequest& request);
  Message ExtractRepairComponent(const std::string& requester, const OutputRequest& request);
  // The shares that `request` names, for another computing party. Repairs nothing.
  SharedOutput ReadRequestedShares(const std::string& requester, const LoggedBatch& batch,
                                   const OutputRequest& request) const;
  Message ReleaseOverflowShares(const std::string& requester, const OutputRequest& request) const;
  void ConfirmOverflow(const std::string& requester, const OutputRequest& request);

  const CoordinatorContext& context_;
  LedgerMarks& marks_;
  const ShareReplicas& replicas_;
  const std::chrono::milliseconds scrub_interval_;
  const std::optional<int> party_;  // as FindShareRole
  ReplacedParty replaced_party_{context_};
  PurgeableStore store_;
  ChecksummedStore error_classes_;  // with the keys of store_
  std::mutex mutex_;
  std::condition_variable_any output_stored_;
  bool has_new_output_ = true;  // the first call of ConfirmOutputs does not wait
  std::map<std::string, std::map<size_t, StoredOutput>> latest_outputs_;  // by batch ID, then query
  std::set<std::string> unchecked_keys_;  // stored outputs that may never commit
  // For ConfirmOutputs only.
  DelayedRecordCheck check_delayed_record_;
  std::chrono::steady_clock::time_point confirmation_time_ =
      std::chrono::steady_clock::now();  // its last return
  // For RepairOutputs only.
  BatchWorklist unchecked_batches_;
  DeferredOutputs deferred_outputs_;
  std::chrono::steady_clock::time_point next_scrub_time_;
};

}  // namespace tercet
