// The answers whose recipient is this organization. A stored answer is a cache of the committed output:
// opening the same shares again gives the same rows, so losing it loses nothing (I12).
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "plan/answer.h"
#include "server/answers/answer_packer.h"
#include "server/coordinator/batches/batch_worklist.h"
#include "server/coordinator/context.h"
#include "server/coordinator/outputs/deferred_outputs.h"
#include "server/coordinator/outputs/purged_outcomes.h"
#include "server/coordinator/outputs/purged_outputs.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Answer, error, rows)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PackedAnswer, error, rows)

// Thread-safe.
class Answers {
 public:
  explicit Answers(const CoordinatorContext& context);

  // Returns once every committed output for this organization is opened and stored, or waits for the
  // replaced party or a worker. One thread calls it. After a partition overflow it logs a rerun, or tries to
  // again in the next call.
  void OpenCommittedOutputs();
  // Stores the failures of `original`. Throws UserError while it runs, or if it has feedback parts and not
  // `includes_feedback`. Throws EnvironmentError until its outputs are opened, or wait for a node that may
  // never return.
  void PreparePurge(const LoggedBatch& original, bool includes_feedback);
  // Copies the stored failures to the live workers, and restores those that only they have.
  void ExchangeFailures();
  // Asks the computing parties for the error classes of the purged outputs that this disk has not seen. One
  // thread calls it.
  void RestorePurgedFailures();
  void RemovePurgedAnswers() { store_.RemovePurgedValues(); }

  // Sets the state and error of a query whose output is committed in `batch`, its last attempt: kRunning
  // until its answer is stored.
  void FillStatus(const LoggedBatch& batch, size_t query, QueryStatus& status) const;
  // Whether this disk alone has the final outcome of each of `query_names`, or of all queries if it is empty,
  // in a batch whose name no later log entry can change, and which is certainly not purged. FillStatus and
  // FetchAnswer then need no other organization.
  bool LoadStoredOutcomes(const std::string& batch_id, const std::vector<std::string>& query_names);
  // Those whose outputs OpenCommittedOutputs last tried to open, or to have rerun.
  std::vector<LoggedBatch> ListUnopenedBatches() const;
  // Why the last attempt to open an output failed; empty if it succeeded.
  std::string GetStallReason() const;
  // Waits until the committed outputs of `batch` are stored, or until `deadline`.
  void WaitForAnswers(const LoggedBatch& batch, std::chrono::steady_clock::time_point deadline) const;

  // Verifies the stored answers, and opens the damaged ones again. std::nullopt if there are none.
  std::optional<Diagnosis> DiagnoseAnswers();

  // Throws UserError unless the query is released and this organization is its recipient.
  PackedRows FetchAnswer(const FetchRequest& request);

 private:
  bool IsOpened(const LoggedBatch& batch, size_t query) const;  // requires mutex_
  void StoreOutcome(const LoggedBatch& batch, size_t query);
  // Logs the receipts that the log refused, as it does while this organization is no member. Returns whether
  // the batch awaits none.
  bool RepeatReceipts(const std::string& batch_id);
  void StoreFailure(const std::string& key, const std::string& error);
  void RerunOverflowedQueries();
  void RetryLostOutput();
  // std::nullopt if the output reports a partition overflow, so that the answer is that of a rerun.
  std::optional<PackedAnswer> LoadAnswer(const LoggedBatch& batch, size_t query, bool& has_disk_error);
  // Locks `memory_lock`, a lock of large_answer_mutex_, once the answer is large.
  std::optional<PackedAnswer> OpenOutput(const LoggedBatch& batch, size_t query,
                                         std::unique_lock<std::mutex>& memory_lock);

  const CoordinatorContext& context_;
  BatchWorklist unopened_batches_;    // for OpenCommittedOutputs only
  DeferredOutputs deferred_answers_;  // likewise
  PurgeableStore store_;
  ChecksummedStore failures_;          // Answer::error, which a purge must not turn into a release
  PurgedOutcomes purged_outcomes_;     // for RestorePurgedFailures only
  DeferredOutputs deferred_failures_;  // likewise
  std::mutex large_answer_mutex_;      // only one large answer is decoded or stored at a time
  mutable std::mutex mutex_;
  mutable std::condition_variable_any answer_stored_;
  // Answer::error of each opened output, by the batch's log index and the query.
  std::map<std::pair<uint64_t, size_t>, std::optional<std::string>> errors_;
  // The queries for which LoadAnswer has found that they need a rerun, by batch ID, until it is logged.
  std::map<std::string, std::set<size_t>> overflowed_queries_;
  std::string stall_reason_;
  std::set<std::string> unstored_keys_;  // whose disk error has been logged
  std::set<std::string> deferred_keys_;  // whose opening lacked memory, or has failed with IsWaitingForShares
  std::set<std::string> unpurged_keys_;  // the storage keys that LoadStoredOutcomes has confirmed
  std::set<std::string> unopened_batch_ids_;
  std::deque<std::pair<std::string, size_t>> lost_outputs_;  // batch ID, query
  std::chrono::steady_clock::time_point next_loss_retry_time_;
};

}  // namespace tercet
