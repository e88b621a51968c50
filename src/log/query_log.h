// One coordinator's view of the federation's log: it follows the committed entries and proposes new ones.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>

#include "log/log_state.h"
#include "log/party_monitor.h"
#include "log/protocol.h"
#include "log/replica.h"
#include "log/sequencer.h"

namespace tercet {

// Thread-safe. A method that needs the computing parties retries until its `timeout`, or until Stop, and then
// throws an EnvironmentError that names what it waited for.
class QueryLog {
 public:
  QueryLog(LogContext context, const std::filesystem::path& directory);
  ~QueryLog();

  // Starts the threads. From now on LogContext::call must reach HandleRequest at this organization too.
  void Start();
  // Fails blocked and later calls, those of HandleRequest included.
  void Stop();
  // Serves the message types of log/protocol.h for the coordinator of the organization `sender`. May block.
  nlohmann::json HandleRequest(const std::string& sender, const MessageType& type,
                               const nlohmann::json& request);
  // Likewise for a `sender` that has left, which reads the log only up to LogState::GetLastRelevantIndex.
  nlohmann::json HandleFormerMemberRequest(const std::string& sender, const MessageType& type,
                                           const nlohmann::json& request);

  // Whether the state includes every entry that was committed before this process started, and a computing
  // party's copy has been reconciled. Until then the state may be stale, and must not be acted on.
  bool IsReady() const;
  // Whether the sequencer serves this organization as a former member. The state is then that of a prefix of
  // the log, and CommitRecord throws UserError.
  bool HasLeft() const;
  // What the log is waiting for; empty if it can commit.
  std::string GetStallReason() const;

  // Returns once the record is committed and applied. Throws UserError if LogState rejects it. After an
  // EnvironmentError it may still commit, once. A record above 64 KiB gets more time, for a slow link.
  // Throws EnvironmentError, and sends nothing, if the log has not adopted the record's policy.
  void CommitRecord(const Record& record, std::chrono::milliseconds timeout);
  // For a record with `is_deposit`. As DepositAtParties; it needs neither the sequencer nor IsReady.
  void DepositRecord(const RevocationRecord& record, std::chrono::milliseconds timeout);
  // Returns once the state includes every entry that was committed before this call, and those of this
  // organization's earlier commands that the sequencer has received, or that this process has
  // deposited. Costs one round trip.
  void CatchUp(std::chrono::milliseconds timeout);

  // Of the last applied entry.
  uint64_t GetIndex() const;
  // `function` runs under a lock, so it must not block or call this object.
  template <typename Function>
  auto ReadState(const Function& function) const {
    const std::scoped_lock lock(mutex_);
    return function(state_);
  }
  // Waits until the log is ready and `condition` holds. Returns false after a timeout or a stop.
  bool WaitForState(const std::function<bool(const LogState&)>& condition,
                    std::chrono::milliseconds timeout) const;

  // As LogReplica::AuditLog.
  LogPosition AuditLog() const { return replica_.AuditLog(); }
  // As LogReplica::ReadStore.
  void ReadStore(const std::function<void(const LogStore&)>& read) const { replica_.ReadStore(read); }

 private:
  // As LogReplica::PromiseEpoch, unless a member has entries that all three parties lack.
  ReplicaSummary PromiseEpoch(const PromiseRequest& request);
  void FollowSequencer();
  FollowResponse RequestEntries(const FollowRequest& request) const;
  // Fetches, stores and applies the entries up to the sequencer's latest certificate.
  void FetchEntries();
  // Returns the last response, with the entries of all.
  static FollowResponse CollectEntries(
      FollowRequest request, const std::function<FollowResponse(const FollowRequest&)>& request_entries);
  // While the log is stalled, asks `sources` in turn whether the sequencer's set of parties is obsolete.
  void WatchReplacement(const std::vector<std::string>& sources);
  FollowResponse ReadReplacement(const std::string& sender, const FollowRequest& request) const;
  // Throws EnvironmentError if `succession` is new to this former member, whose services must then restart.
  void ObserveSuccession(const Succession& succession);
  void ApplyCommittedEntries();
  bool IsObsolete() const { return state_.GetReplacement() && !context_.replacement; }  // requires mutex_
  // Repeats `request` until the sequencer answers, then waits for the log index in the response.
  // An attempt that starts before `timeout` may exceed it by `transfer_time`.
  void CallSequencer(const MessageType& type, const nlohmann::json& request,
                     std::chrono::milliseconds timeout, std::chrono::milliseconds transfer_time = {});
  Sequencer& GetSequencer();
  // Throws EnvironmentError unless the state, once it includes entry `index`, lets `sender` use the log.
  void CheckMembership(const std::string& sender, uint64_t index) const;

  const LogContext context_;
  LogReplica replica_;
  std::stop_source stop_source_;
  std::unique_ptr<Sequencer> sequencer_;  // at the first computing party

  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  LogState state_;
  std::map<std::string, Statement> own_deposits_;  // by ID, until CatchUp has seen them committed
  bool is_ready_ = false;
  bool has_left_ = false;
  std::atomic<bool> has_read_second_source_ = false;  // of a replacement, besides the sequencer
  // Never reset: WatchReplacement copies those entries, and their vote or replacement restarts the services.
  std::optional<std::string> member_with_later_entries_;
  std::string stall_reason_;
  std::chrono::steady_clock::time_point last_response_time_;
  std::unique_ptr<PartyMonitor> party_monitor_;
  std::jthread follower_thread_;
  std::vector<std::jthread> replacement_threads_;
};

}  // namespace tercet
