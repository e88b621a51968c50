#include "runtime/runtime_coordinator.h"

#include <condition_variable>
#include <mutex>
#include <ranges>

#include "runtime/protocol.h"
#include "runtime/scheduling/batch_set.h"
#include "runtime/scheduling/leader.h"
#include "runtime/scheduling/party_links.h"
#include "runtime/scheduling/standalone_job.h"
#include "runtime/scheduling/worker_registry.h"
#include "runtime/support/reconcile_loop.h"

namespace tercet {

// One mutex guards all state. Handlers only update mirrors; every decision is made in RunPass.
class RuntimeCoordinator::Implementation {
 public:
  Implementation(Transport& transport, Federation federation, RuntimeCoordinatorOptions options)
      : federation_(std::move(federation)),
        options_(std::move(options)),
        leader_name_(federation_.computing_parties[0]),
        workers_(transport, options_.timeouts),
        batches_(transport, options_, jobs_),
        party_links_(transport, federation_, options_.timeouts),
        report_publisher_(std::make_shared<StatePublisher<OrganizationReport>>(
            transport, Endpoint{leader_name_, federation_.organizations.at(leader_name_).coordinator_address},
            kUpdateOrganizationReport, options_.timeouts)) {
    if (transport.GetIdentity().GetPeer().organization == leader_name_) {
      leader_.emplace(transport, federation_, options_.timeouts);
    }
    RegisterHandlers(transport);
    loop_.Start(options_.timeouts.heartbeat_interval, [this] { RunPass(); });
  }

  ~Implementation() { loop_.Stop(); }

  void BeginScheduling() {
    const auto lock = LockForChange();
    if (scheduling_time_) return;
    scheduling_time_ = RuntimeClock::now();
    if (!batches_.IsEmpty())
      scheduling_time_ = std::max(*scheduling_time_, start_time_ + options_.timeouts.recovery_delay);
  }

  void StartBatch(BatchSpec spec, std::shared_ptr<const BatchPlan> plan, bool is_suspended) {
    auto graph = std::make_shared<const TaskGraph>(std::move(plan), federation_.computing_parties,
                                                   federation_.network);
    const auto lock = LockForChange();
    if (leader_) leader_->AddBatch(spec.batch_id, graph, is_suspended);
    party_links_.AddBatch(spec.batch_id, graph);
    batches_.AddBatch(std::move(spec), std::move(graph));
  }

  void FinishQuery(const std::string& batch_id, size_t query) {
    const auto lock = LockForChange();
    if (leader_) leader_->FinishQuery(batch_id, query);
    batches_.FinishQuery(batch_id, query);
  }

  void RepeatDelivery(const std::string& batch_id, size_t query) {
    const auto lock = LockForChange();
    batches_.RepeatDelivery(batch_id, query);
  }

  void ReleaseBatch(const std::string& batch_id) {
    const auto lock = LockForChange();
    if (leader_) leader_->RemoveBatch(batch_id);
    batches_.RemoveBatch(batch_id);
    party_links_.RemoveBatch(batch_id);
  }

  std::optional<BatchProgress> GetProgress(const std::string& batch_id) {
    const std::lock_guard lock(mutex_);
    std::optional<BatchProgress> progress = batches_.GetProgress(batch_id, schedule_.GetState());
    if (progress && !schedule_.IsUpdatedSince(GetHeartbeatCutoff())) {
      progress->waiting_for = {"the coordinator of " + leader_name_ + ", which does not respond"};
    }
    if (progress)
      progress->local_run_count = workers_.CountLocalRuns(GetBatchJobId(batch_id), GetHeartbeatCutoff());
    if (progress && leader_) leader_->FillProgress(batch_id, *progress);
    return progress;
  }

  std::vector<WorkerStatus> ListWorkers() {
    const std::lock_guard lock(mutex_);
    return workers_.ListWorkers(GetHeartbeatCutoff());
  }

  std::vector<WorkerFile> WaitForLocalOutputs(const LocalJobRequest& request,
                                              const std::vector<LocalOutput>& outputs,
                                              const std::stop_token& stop_token) {
    Check(!request.kind.empty(), "LocalJobRequest::kind is empty");
    const std::string job_id = GetLocalJobId(request.job_id);
    auto lock = LockForChange();
    if (!local_jobs_.contains(job_id)) {
      local_jobs_.try_emplace(job_id, jobs_.DescribeJob(job_id, {request.kind, request.parameters}), request);
    }
    std::optional<std::vector<WorkerFile>> files;
    pass_finished_.wait(lock, stop_token, [&] {
      const StandaloneJob* job = FindValue(local_jobs_, job_id);
      return job == nullptr || (files = job->FindOutputs(outputs)).has_value();
    });
    if (!files) throw EnvironmentError("local " + job_id + " was stopped");
    return *files;
  }

  void ReleaseLocalJob(const std::string& job_id) {
    const auto lock = LockForChange();
    local_jobs_.erase(GetLocalJobId(job_id));
    jobs_.RemoveJob(GetLocalJobId(job_id));
  }

 private:
  std::unique_lock<std::mutex> LockForChange() {
    std::unique_lock lock(mutex_);
    loop_.RequestPass();
    return lock;
  }

  RuntimeClock::time_point GetHeartbeatCutoff() const {
    return RuntimeClock::now() - options_.timeouts.heartbeat_timeout;
  }

  void RegisterHandlers(Transport& transport) {
    const std::function<void()> request_pass = [this] { loop_.RequestPass(); };
    transport.RegisterHandler(kUpdateWorkerReport, [this, request_pass](const Request& request) {
      const std::lock_guard lock(mutex_);
      return workers_.ApplyReport(request, request_pass);
    });
    transport.RegisterHandler(kReportEncryption, [this, request_pass](const Request& request) {
      const std::lock_guard lock(mutex_);
      workers_.RecordEncryptionHeartbeat(request.peer.name);
      request_pass();
      return Message{};
    });
    transport.RegisterHandler(kUpdateSchedule, [this, request_pass](const Request& request) {
      if (request.peer.organization != leader_name_)
        throw UserError("only " + leader_name_ + " schedules runs");
      const std::lock_guard lock(mutex_);
      return schedule_.ApplyUpdate(request, request_pass);
    });
    transport.RegisterHandler(kReadJobDescription, [this](const Request& request) {
      const std::lock_guard lock(mutex_);
      return Message{.payload = jobs_.GetDescription(request.header.get<std::string>())};
    });
    if (!leader_) return;
    transport.RegisterHandler(kUpdateOrganizationReport, [this, request_pass](const Request& request) {
      const std::lock_guard lock(mutex_);
      return leader_->ApplyReport(request, request_pass);
    });
  }

  // If this process was paused, the heartbeats that it missed say nothing about their senders.
  void DelayAfterPause(RuntimeClock::time_point now) {
    const auto previous_pass_time = std::exchange(pass_time_, now);
    if (scheduling_time_ && now - previous_pass_time > options_.timeouts.heartbeat_timeout / 2) {
      scheduling_time_ = std::max(*scheduling_time_, now + 2 * options_.timeouts.heartbeat_interval);
    }
  }

  void RunPass() {
    const std::lock_guard lock(mutex_);
    const auto now = RuntimeClock::now();
    DelayAfterPause(now);
    if (!scheduling_time_ || now < *scheduling_time_) return;

    const auto cutoff = GetHeartbeatCutoff();
    LiveWorkers workers = workers_.GetLiveWorkers(cutoff);
    for (StandaloneJob& job : std::views::values(local_jobs_)) job.ObserveWorkers(workers, now);
    batches_.ObserveWorkers(schedule_.GetState(), workers_.GetWorkerCount(), workers, now);
    for (LiveWorker& worker : std::views::values(workers)) worker.AddUnreservedMemory();

    report_publisher_->PublishState(std::make_shared<const OrganizationReport>(party_links_.WithdrawIfCutOff(
        batches_.AssignRuns(schedule_.GetState(), workers_.ListSilentWorkers(), workers, now),
        schedule_.GetState())));
    // Otherwise one job's later tasks delay another's source tasks at a slow worker, for which all others
    // then wait.
    for (StandaloneJob& job : std::views::values(local_jobs_)) job.StartSourceTasks(workers, now);
    for (StandaloneJob& job : std::views::values(local_jobs_)) job.AssignRuns(workers, now);
    jobs_.AssignJobs(workers);
    workers_.PublishAssignments(std::move(workers));
    if (leader_) leader_->PublishSchedule(now, cutoff);
    pass_finished_.notify_all();
  }

  const Federation federation_;
  const RuntimeCoordinatorOptions options_;
  const std::string leader_name_;
  const RuntimeClock::time_point start_time_ = RuntimeClock::now();
  ReconcileLoop loop_;

  std::mutex mutex_;
  std::condition_variable_any pass_finished_;
  std::optional<RuntimeClock::time_point> scheduling_time_;  // passes do nothing before it
  RuntimeClock::time_point pass_time_ = RuntimeClock::now();
  WorkerRegistry workers_;
  JobDirectory jobs_;
  std::map<std::string, StandaloneJob> local_jobs_;
  StateMirror<Schedule> schedule_;
  std::optional<Leader> leader_;
  BatchSet batches_;
  PartyLinks party_links_;
  const std::shared_ptr<StatePublisher<OrganizationReport>> report_publisher_;
};

RuntimeCoordinator::RuntimeCoordinator(Transport& transport, Federation federation,
                                       RuntimeCoordinatorOptions options)
    : implementation_(
          std::make_unique<Implementation>(transport, std::move(federation), std::move(options))) {}

RuntimeCoordinator::~RuntimeCoordinator() = default;

void RuntimeCoordinator::BeginScheduling() { implementation_->BeginScheduling(); }

void RuntimeCoordinator::StartBatch(BatchSpec spec, std::shared_ptr<const BatchPlan> plan,
                                    bool is_suspended) {
  implementation_->StartBatch(std::move(spec), std::move(plan), is_suspended);
}

void RuntimeCoordinator::FinishQuery(const std::string& batch_id, size_t query) {
  implementation_->FinishQuery(batch_id, query);
}

void RuntimeCoordinator::RepeatDelivery(const std::string& batch_id, size_t query) {
  implementation_->RepeatDelivery(batch_id, query);
}

void RuntimeCoordinator::ReleaseBatch(const std::string& batch_id) {
  implementation_->ReleaseBatch(batch_id);
}

std::optional<BatchProgress> RuntimeCoordinator::GetProgress(const std::string& batch_id) const {
  return implementation_->GetProgress(batch_id);
}

std::vector<WorkerStatus> RuntimeCoordinator::ListWorkers() const { return implementation_->ListWorkers(); }

std::vector<WorkerFile> RuntimeCoordinator::RunLocalJob(const LocalJobRequest& request,
                                                        const std::stop_token& stop_token) {
  return WaitForLocalOutputs(request, request.outputs, stop_token);
}

std::vector<WorkerFile> RuntimeCoordinator::WaitForLocalOutputs(const LocalJobRequest& request,
                                                                const std::vector<LocalOutput>& outputs,
                                                                const std::stop_token& stop_token) {
  return implementation_->WaitForLocalOutputs(request, outputs, stop_token);
}

void RuntimeCoordinator::ReleaseLocalJob(const std::string& job_id) {
  implementation_->ReleaseLocalJob(job_id);
}

}  // namespace tercet
