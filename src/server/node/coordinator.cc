#include "server/node/coordinator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "common/threads.h"
#include "log/transfer_timeouts.h"
#include "server/api/node_report.h"
#include "server/api/replacement_protocol.h"
#include "server/api/request_validation.h"
#include "server/coordinator/approvals/approval.h"
#include "server/coordinator/approvals/approval_list.h"
#include "server/coordinator/approvals/size_publisher.h"
#include "server/coordinator/audit/ledger_registry.h"
#include "server/coordinator/batches/admission.h"
#include "server/coordinator/batches/batch_status.h"
#include "server/coordinator/batches/batch_suspension.h"
#include "server/coordinator/batches/party_capacity.h"
#include "server/coordinator/batches/rerun_expiry.h"
#include "server/coordinator/definition_change.h"
#include "server/coordinator/diagnostics.h"
#include "server/coordinator/late_owners/late_owner_service.h"
#include "server/coordinator/outputs/release_history.h"
#include "server/coordinator/outputs/report_index.h"
#include "server/coordinator/outputs/share_maintenance.h"
#include "server/coordinator/policy/pending_policy.h"
#include "server/coordinator/policy/policy_adoption.h"
#include "server/coordinator/policy/policy_service.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/coordinator/snapshots/public_segments.h"
#include "server/coordinator/snapshots/snapshot_compaction.h"
#include "server/coordinator/snapshots/snapshot_import.h"
#include "server/coordinator/snapshots/snapshot_pruning.h"
#include "server/coordinator/snapshots/source_appends.h"
#include "server/coordinator/snapshots/source_discovery.h"
#include "server/coordinator/workers/worker_links.h"
#include "server/failover/mirror_sender.h"
#include "server/failover/standby_checks.h"
#include "server/feedback/feedback_shares.h"
#include "server/feedback/part_opening.h"
#include "server/monitoring/coordinator_monitor.h"
#include "server/node/service_loops.h"
#include "server/postgres/server.h"

namespace tercet {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kLoopInterval{500};
constexpr std::chrono::seconds kFailureExchangeInterval{5};
// A coordinator knows its workers only from their heartbeats. It waits for this many after its start, so that
// it neither stores a snapshot on too few workers nor overlooks one's files.
constexpr int kStartupHeartbeatCount = 4;

// A refused worker counts while it sends heartbeats: restarting it ends the refusal, whereas the replacement
// of a party is irreversible. For the same reason, it does not count at the standby party.
bool HasPresentWorkers(const CoordinatorContext& context) {
  const bool is_standby_party = context.federation.standby_party == context.organization;
  return std::ranges::any_of(context.runtime.ListWorkers(), [&](const WorkerStatus& worker) {
    return worker.is_live || (!is_standby_party && !worker.refusal.empty());
  });
}

LogContext MakeLogContext(Transport& transport, const Federation& federation, const NodeOptions& options,
                          const PolicySource& policy_source, std::function<bool()> has_live_workers) {
  LogCall call = [&](const std::string& organization, const MessageType& type, const nlohmann::json& request,
                     milliseconds timeout, const std::stop_token& stop_token) {
    const Endpoint endpoint{organization, federation.organizations.at(organization).coordinator_address};
    return DecodeBody(transport.Call(endpoint, type, EncodeBody(request), {timeout, stop_token}).payload);
  };
  // Without the revocations, since signatures outlive certificates.
  std::vector<TrustStore> trust_stores = {TrustStore(transport.GetTrustStore().GetCaCertificates())};
  for (const auto& [name, organization] : federation.organizations) {
    for (const std::string& certificate : organization.retired_ca_certificates) {
      trust_stores.emplace_back(std::map<std::string, std::string>{{name, certificate}});
    }
  }
  LogStore::WriteObserver observe_write;
  if (options.mirror != nullptr)
    observe_write = std::bind_front(&MirrorSender::CopyLogUpdate, options.mirror);
  LogTimeouts timeouts = options.log_timeouts;
  timeouts.replacement_timeout = std::chrono::seconds(federation.replacement_timeout_seconds);
  return {transport.GetIdentity(),
          std::move(trust_stores),
          federation.computing_parties,
          AdaptTransferTimeouts(std::move(call)),
          timeouts,
          std::move(observe_write),
          federation.standby_party,
          federation.replacement,
          policy_source.request_replacement,
          federation.replacement ? federation.organizations.at(federation.replacement->successor)
                                 : Organization{},
          policy_source.request_succession,
          std::move(has_live_workers)};
}

// Connects the services to the transport, the listeners and the loops.
class Coordinator : public Node {
 public:
  Coordinator(const NodeConfig& config, Federation federation, TransportOptions transport_options,
              const NodeOptions& options, const PolicySource& policy_source)
      : config_(config),
        federation_(std::move(federation)),
        worker_discovery_end_(std::chrono::steady_clock::now() +
                              kStartupHeartbeatCount * options.runtime_timeouts.heartbeat_interval),
        mirror_(options.mirror),
        has_lease_(options.has_lease),
        transport_(std::move(transport_options)),
        log_(MakeLogContext(transport_, federation_, options, policy_source,
                            [this] { return HasPresentWorkers(context_); }),
             config.state_directory / "log"),
        runtime_(std::make_unique<RuntimeCoordinator>(
            transport_, federation_,
            RuntimeCoordinatorOptions{
                [this](const QueryOutput& output) { executor_.HandleOutput(output); },
                [this](const QueryFailure& failure) { executor_.HandleFailure(failure); },
                options.runtime_timeouts})),
        plan_cache_(federation_, config.state_directory, *options.file_system),
        context_{config.organization,
                 config.state_directory,
                 *options.file_system,
                 federation_,
                 transport_,
                 log_,
                 *runtime_,
                 plan_cache_,
                 stop_source_.get_token(),
                 config.replica_count},
        replicas_(context_, options.list_loss_timeout, policy_source.request_service_restart),
        size_publisher_(context_, replicas_),
        compactor_(context_, replicas_, options.compaction_delay),
        ledger_marks_(context_),
        output_shares_(context_, ledger_marks_, share_replicas_, options.scrub_interval),
        answers_(context_),
        egress_attribution_(context_, ledger_marks_),
        ledger_registry_(context_, ledger_marks_, replicas_.GetWorkers(), mirror_),
        policy_service_(context_, answers_, policy_source),
        executor_(context_, replicas_, output_shares_, egress_attribution_),
        status_service_(context_, executor_, answers_) {
    ServeCoordinators();
    ServeUsers();
    ServeDefinitions();
    ServePolicy();
    try {
      monitor_.emplace(config,
                       WebSources{context_, executor_, status_service_, egress_attribution_, ledger_registry_,
                                  [this] { CheckReadiness(); }},
                       replicas_, late_owners_);
      StartLoops(options);
      if (mirror_ != nullptr) {
        mirror_thread_ = std::jthread([this] {
          mirror_->MaintainMirror(std::bind_front(&QueryLog::ReadStore, &log_), context_.stop_token);
        });
      }
      transport_.StartServing();
      log_.Start();
      StartPostgresServer(config.postgres_listen_address);
    } catch (...) {
      StopServices();  // the members' destructors would wait for the threads that have started
      throw;
    }
  }

  ~Coordinator() override { StopServices(); }

 private:
  void StopServices() {
    stop_source_.request_stop();
    log_.Stop();
    transport_.Stop();
    postgres_server_.reset();
    monitor_.reset();
    loops_.JoinLoops();
    runtime_.reset();  // its callbacks use the services
  }

  void ServeCoordinators() {
    for (const MessageType& type : kLogMessageTypes) {
      transport_.RegisterHandler(type, [this, &type](const Request& request) {
        const std::string& sender = request.peer.organization;
        const nlohmann::json body = DecodeBody(request.payload);
        if (!federation_.organizations.contains(sender))
          return EncodeBody(log_.HandleFormerMemberRequest(sender, type, body));
        const nlohmann::json response = log_.HandleRequest(sender, type, body);
        CheckLogReader(context_, sender);
        // The recovered log may have a policy that retires the sender's CA.
        if (!context_.FindParty(sender) && loops_.FindPendingRecovery() && policy_service_.IsRestartDue())
          CheckReadiness();
        return EncodeBody(response);
      });
    }
    ServeMethod(transport_, kListReplacements, [this](NoBody) {
      return federation_.replacement ? std::vector{*federation_.replacement}
                                     : std::vector<PartyReplacement>();
    });
    ServeBatchAnnouncements(context_);
    ServeWorkerAddresses(context_);
    ServeRunningPolicyHash(context_);
    ServeMethod(transport_, kGetPartyCapacity, [this](NoBody) {
      std::this_thread::sleep_until(worker_discovery_end_);
      return ComputePartyCapacity(context_.organization, replicas_.GetWorkers().ListKnownWorkers());
    });
    ServePublicSegments(context_, replicas_);
    ServeAvailabilityProbes(context_, replicas_, [this] { CheckReadiness(); });
    ServeNodeDescription(transport_, federation_, context_.state_directory);
  }

  void ServeUsers() {
    ServeWhenReady(kListLiveWorkers, [this](NoBody) { return context_.ListLiveWorkers(); });
    ServeWhenReady(kStartDelivery, [this](NoBody) {
      log_.CatchUp(kLogTimeout);
      return log_.GetIndex();
    });
    ServeWhenReady(kFindSourceFiles, [this](const std::vector<SnapshotImport>& requests) {
      std::this_thread::sleep_until(worker_discovery_end_);
      return FindSourceFiles(context_, replicas_.RefreshWorkers().ListKnownWorkers(), requests);
    });
    ServeWhenReady(kAddSnapshots, [this](const DeliveryRequest& request) {
      std::this_thread::sleep_until(worker_discovery_end_);
      CheckWorkerPolicies(context_);
      for (const SnapshotImport& snapshot : request.imports) CheckPendingSnapshot(context_, snapshot.table);
      return AddSnapshots(context_, replicas_, deliveries_, request);
    });
    ServeWhenReady(kAcknowledgeAppend,
                   [this](const std::string& request_id) { StoreAppendReceipt(context_, request_id); });
    ServeMethod(transport_, kRenewDelivery,
                [this](const std::string& attempt_id) { deliveries_.RenewAttempt(attempt_id); });
    ServeWhenReady(kRetireWorker, [this](const std::string& name) {
      std::this_thread::sleep_until(worker_discovery_end_);
      StorageWorkers& workers = replicas_.RefreshWorkers();
      ledger_registry_.UpdateLedgers(/*asks_all=*/false);
      // Earlier releases stored no roster, so only the registry lists a worker that was removed under them.
      if (std::ranges::count(ledger_registry_.ListKnownWorkers(), name, &WorkerStatus::name) > 0)
        workers.AddWorkers({name});
      if (mirror_ != nullptr && !workers.IsRetired(name)) CheckWorkerIsNoWitness(name, *mirror_);
      workers.RetireWorker(name);
    });
    ServeWhenReady(kListSnapshots, [this](NoBody) { return ListSnapshots(context_); });
    ServeWhenReady(kDropSnapshot, [this](uint64_t version) { DropSnapshot(context_, version); });
    ServeWhenReady(kPruneSnapshot, [this](uint64_t version) { PruneSnapshot(context_, version); });
    ServeWhenReady(kStartDecision,
                   [this](int64_t age) { return StartDecision(context_, std::chrono::nanoseconds(age)); });
    ServeWhenReady(kGetCatalog,
                   [this](const CatalogRequest& request) { return LoadUserCatalog(context_, request); });
    ServeWhenReady(kApprove, [this](const ApprovalRequest& request) {
      CheckPendingApprovals(context_, request.queries, request.recipient);
      return ApproveQueries(context_, replicas_, request);
    });
    ServeWhenReady(kDescribeSizeBounds, [this](const SizeBoundRequest& request) {
      const DeliveryTracker::Attempt attempt(deliveries_, {.attempt_id = request.attempt_id});
      return size_publisher_.DescribeBounds(request.queries, attempt.GetStopToken());
    });
    ServeWhenReady(kPublishSizeBounds, [this](NoBody) { size_publisher_.PublishBounds(); });
    ServeMethod(transport_, kStartRevocation, [this](int64_t age) {
      CheckReadinessUnlessStalled();
      return StartRevocation(context_, std::chrono::nanoseconds(age));
    });
    ServeMethod(transport_, kRevoke, [this](const RevocationRequest& request) {
      CheckReadinessUnlessStalled();
      return RevokeQueries(context_, request);
    });
    ServeWhenReady(kListApprovals, [this](NoBody) { return ListApprovals(context_); });
    ServeWhenReady(kListGuardedQueries,
                   [this](const BatchRequest& request) { return ListGuardedQueries(context_, request); });
    ServeWhenReady(kListMissingInputs, [this](const BatchRequest& request) {
      log_.CatchUp(kLogTimeout);
      const std::optional<LoggedBatch> batch = context_.FindBatch(context_.ResolveBatchId(request.batch_id));
      if (batch && batch->IsNamedBy(context_.organization)) return std::vector<std::string>();
      CheckNoPendingPolicy(context_);  // it may add owners
      return late_owners_.DecideInputs(request).missing_inputs;
    });
    ServeWhenReady(kSubmit, [this](const BatchRequest& request) { return SubmitBatch(request); });
    ServeMethod(transport_, kGetStatus, [this](const StatusRequest& request) { return GetStatus(request); });
    ServeWhenReady(kListBatches, [this](NoBody) { return status_service_.ListStatuses(); });
    ServeMethod(transport_, kListQueryTexts, [this](const std::string& batch_id) {
      // A qualified ID always means the same texts.
      if (batch_id == RemoveBatchQualifier(batch_id) || !CanServeStoredState()) CheckReadiness();
      return status_service_.ListQueryTexts(batch_id);
    });
    ServeWhenReady(kCancel,
                   [this](const CancelRequest& request) { return status_service_.CancelQueries(request); });
    ServeWhenReady(kPurge, [this](PurgeRequest request) {
      for (std::string& batch_id : request.batch_ids) batch_id = context_.ResolveBatchId(batch_id);
      std::this_thread::sleep_until(worker_discovery_end_);
      log_.CatchUp(kLogTimeout);
      for (const std::string& batch_id : request.batch_ids)
        answers_.PreparePurge(context_.GetBatch(batch_id), request.includes_feedback);
      answers_.ExchangeFailures();
      log_.CommitRecord(PurgeRecord{std::move(request.batch_ids)}, kLogTimeout);
    });
    ServeMethod(transport_, kFetch, [this](const FetchRequest& request) { return FetchAnswer(request); });
    ServeWhenReady(kFetchFeedback, [this](const FeedbackRequest& request) {
      return OpenFeedbackPartition(context_, request);
    });
    ServeWhenReady(kAudit, [this](NoBody) {
      AuditReport report = AuditOrganization(context_, egress_attribution_, ledger_registry_);
      RenameBatches(context_, report.egress);
      return report;
    });
    ServeMethod(transport_, kPingCoordinator, [](NoBody) {});
    ServeMethod(transport_, kDiagnose, [this](const std::string& policy_hash) {
      std::this_thread::sleep_until(worker_discovery_end_);
      std::vector<Diagnosis> diagnoses = DiagnoseOrganization(
          context_, replicas_, output_shares_,
          policy_service_.FindSuccessor(policy_hash) ? federation_.policy_hash : policy_hash);
      std::ranges::copy(policy_service_.DiagnosePolicies(), std::back_inserter(diagnoses));
      if (std::optional<Diagnosis> diagnosis = answers_.DiagnoseAnswers())
        diagnoses.push_back(std::move(*diagnosis));
      std::ranges::copy(share_maintenance_.DiagnoseReplicas(), std::back_inserter(diagnoses));
      std::ranges::copy(monitor_->GetDiagnoses(), std::back_inserter(diagnoses));
      if (const auto failure = postgres_failure_.load()) diagnoses.push_back({"PostgreSQL", false, *failure});
      if (std::optional<Diagnosis> diagnosis = DiagnoseStandby(config_, mirror_, policy_service_))
        diagnoses.push_back(std::move(*diagnosis));
      return diagnoses;
    });
  }

  void ServeDefinitions() {
    ServeMethod(transport_, kListDefinitions, [this](const DefinitionListRequest& request) {
      request.allows_stale ? CheckReadinessUnlessStalled() : CheckReadiness();
      const std::string& author =
          request.organization.empty() ? federation_.recipients.front() : request.organization;
      // A ready coordinator has each change that it has confirmed.
      if (author != context_.organization && (!request.allows_stale || log_.GetStallReason().empty()))
        log_.CatchUp(kLogTimeout);
      return ReadDefinitions(author);
    });
    ServeWhenReady(kChangeDefinitions,
                   [this](const DefinitionChangeRequest& request) { ChangeDefinitions(context_, request); });
  }

  std::map<std::string, std::string> ReadDefinitions(const std::string& author) const {
    return log_.ReadState([&](const LogState& state) { return state.GetDefinitions(author).statements; });
  }

  void ServePolicy() {
    ServeWhenReady(kResolveRecipient, [this](const std::string& name) {
      CheckPendingRecipient(context_, name);
      return ResolveRecipient(federation_, name);
    });
    ServeWhenReady(kGetPolicyStatus, [this](NoBody) { return policy_service_.GetStatus(); });
    ServeWhenReady(kVoteForPolicy, [this](const PolicyVote& vote) {
      return policy_service_.VoteForChange(
          vote, [this](const std::string& organization) { share_maintenance_.CheckDeparture(organization); });
    });
    ServeWhenReady(kWithdrawPolicyVote, [this](NoBody) { policy_service_.WithdrawVote(); });
    ServeWhenReady(kFindPolicySuccessor,
                   [this](const std::string& hash) { return policy_service_.FindSuccessor(hash); });
    ServeWhenReady(kAwaitPolicySuccessor, [this](const std::string& hash) {
      CheckPendingTables(context_);
      return policy_service_.FindSuccessor(hash);
    });
    ServeWhenReady(kFindOtherPolicy, [this](const std::string& hash) {
      return hash == federation_.policy_hash ? std::nullopt : std::optional(MakePolicyDocument(federation_));
    });
  }

  // A restart that is already due is not delayed.
  auto HoldRestart() {
    if (policy_service_.IsRestartDue()) CheckReadiness();
    return policy_service_.HoldRestart();
  }

  UserServices MakeUserServices() {
    const auto require_readiness = [this](auto handler) {
      return [this, handler](const auto&... arguments) {
        CheckReadiness();
        return handler(arguments...);
      };
    };
    return {.organization = context_.organization,
            .federation = federation_,
            .submit_batch =
                require_readiness([this](const BatchRequest& request) { return SubmitBatch(request); }),
            .get_status =
                [this](const std::string& batch_id, bool is_long_poll) {
                  const auto hold = is_long_poll ? HoldRestart() : nullptr;
                  return GetStatus({batch_id, is_long_poll});
                },
            .list_batches = require_readiness([this] { return status_service_.ListStatuses(); }),
            .cancel_batch = require_readiness(
                [this](const std::string& batch_id) { return status_service_.CancelQueries({batch_id}); }),
            .fetch_answer =
                [this](const std::string& batch_id, const std::string& query_name) {
                  const auto hold = HoldRestart();
                  return FetchAnswer({batch_id, query_name});
                },
            .list_snapshots = require_readiness([this] { return ListSnapshots(context_); }),
            .load_catalog = require_readiness([this](const BatchRequest& request) {
              return MakeCatalog(federation_, LoadRequestCatalog(context_, request));
            }),
            .match_approved_query =
                require_readiness([this](const BatchRequest& request, const BoundStatement& statement) {
                  return MatchApprovedQuery(context_, request, statement);
                }),
            .list_guarded_queries = require_readiness(
                [this](const BatchRequest& request) { return ListGuardedQueries(context_, request); }),
            .list_approved_templates = require_readiness([this] {
              context_.log.CatchUp(kLogTimeout);
              return ListApprovedTemplates(context_);
            }),
            .check_pending_acceptance =
                [this](const std::vector<QueryText>& queries) {
                  CheckPendingAcceptance(context_, queries, context_.organization);
                },
            .list_reports = require_readiness([this] { return report_index_.ListReports(); }),
            .list_definitions =
                [this](bool allows_stale) {
                  if (!allows_stale) CheckReadiness();
                  return ReadDefinitions(context_.organization);
                },
            .change_definitions =
                require_readiness([this](const std::string& request_id, const std::string& sql) {
                  ChangeDefinitions(context_, {request_id, sql});
                })};
  }

  BatchStatus SubmitBatch(const BatchRequest& request) {
    const Admission admission = AdmitBatch(context_, late_owners_, request);
    BatchStatus status = status_service_.DescribeBatch(admission.batch);
    if (admission.warning) status.warnings.push_back(*admission.warning);
    return status;
  }

  BatchStatus GetStatus(const StatusRequest& request) {
    CheckOutcomeAvailability(request.batch_id, request.query_names);
    return status_service_.GetStatus(request);
  }

  PackedRows FetchAnswer(const FetchRequest& request) {
    CheckOutcomeAvailability(request.batch_id, {request.query_name});
    CheckIsNotFeedback(context_, request);
    return answers_.FetchAnswer(request);
  }

  // The other organizations depend on this coordinator, so it runs on without the listener.
  void StartPostgresServer(const std::string& address) {
    if (address.empty()) return;
    try {
      postgres_server_.emplace(address, transport_.GetIdentity(), transport_.GetTrustStore(),
                               MakeUserServices(), has_lease_);
    } catch (const EnvironmentError& error) {
      spdlog::error("event=postgres_listener_failed cause={:?}", error.what());
      postgres_failure_.store(std::make_shared<const std::string>(
          fmt::format("postgres_listen_address: cannot listen on {}", address)));
    }
  }

  template <typename RequestBody, typename ResponseBody, typename Function>
  void ServeWhenReady(const Method<RequestBody, ResponseBody>& method, Function handler) {
    ServeMethod(transport_, method, [this, handler = std::move(handler)](const RequestBody& request) {
      CheckReadiness();
      return handler(request);
    });
  }

  void CheckReadiness() const {
    const auto fail = [&](const std::string& reason) {
      throw EnvironmentError(fmt::format("the coordinator of {} is catching up, and waiting for {}",
                                         context_.organization, reason));
    };
    if (has_lease_ && !has_lease_()) fail("the renewal of its lease");
    if (!log_.IsReady()) fail(log_.GetStallReason());
    if (policy_service_.IsRestartDue()) fail("its restart with the new policy");
    if (const std::optional<std::string> recovery = loops_.FindPendingRecovery()) fail(*recovery);
  }

  // If the log is available, the coordinator learns of purges and policy changes before catch_up_end_.
  bool CanServeStoredState() const {
    return std::chrono::steady_clock::now() >= catch_up_end_ && !policy_service_.IsRestartDue();
  }

  void CheckReadinessUnlessStalled() const {
    if (!CanServeStoredState() || log_.GetStallReason().empty()) CheckReadiness();
  }

  // Only a purge changes an outcome (I12), so a stored one is served while a computing party blocks the
  // recovery.
  void CheckOutcomeAvailability(const std::string& batch_id, const std::vector<std::string>& query_names) {
    try {
      CheckReadiness();
    } catch (const EnvironmentError&) {
      if (!CanServeStoredState() || !answers_.LoadStoredOutcomes(batch_id, query_names)) throw;
    }
  }

  void StartLoops(const NodeOptions& options) {
    loops_.StartLoop("the update of batches", false, kLoopInterval, [this] {
      if (log_.HasLeft()) return;  // its prefix of the log may end inside the batches of others
      // Workers that are known by then compile a resumed batch together with this coordinator.
      if (!std::exchange(has_updated_batches_, true) &&
          log_.ReadState([](const LogState& state) { return !state.GetUnfinishedBatchIds().empty(); }))
        std::this_thread::sleep_until(worker_discovery_end_);
      executor_.UpdateBatches();
    });
    loops_.StartLoop("the failure of queries on lost snapshots", false, kLoopInterval, [this] {
      if (!log_.HasLeft()) executor_.FailQueriesOfLostSnapshots();
    });
    loops_.StartLoop("the release of committed outputs", true, kLoopInterval,
                     [this] { answers_.OpenCommittedOutputs(); });
    loops_.StartLoop("the registration of egress ledgers", false, kLoopInterval,
                     [this] { ledger_registry_.UpdateLedgers(/*asks_all=*/false); });
    // Only after the recovery, since until then a former standby's disk is better than an empty one.
    if (mirror_ == nullptr) {
      loops_.StartLoop("the version of the disk", false, kLoopInterval, [this] {
        if (!loops_.FindPendingRecovery() && !HasStateVersion(context_.state_directory))
          SupersedeFormerStandby(context_.state_directory);
      });
    }
    loops_.StartLoop("the exchange of ledger marks", false, kLoopInterval,
                     [this] { ledger_marks_.UpdateWitnesses(); });
    loops_.StartLoop("the update of the policy", true, kLoopInterval,
                     [this] { policy_service_.FollowAdoptions(); });
    loops_.StartLoop("the outcomes of purged queries", true, kLoopInterval, [this] {
      if (std::chrono::steady_clock::now() < next_failure_exchange_time_ ||
          log_.ReadState([](const LogState& state) { return state.GetPurgedKeys().empty(); }))
        return;
      std::this_thread::sleep_until(worker_discovery_end_);
      // Before the call, so that a disk error does not keep the coordinator from serving.
      next_failure_exchange_time_ = std::chrono::steady_clock::now() + kFailureExchangeInterval;
      answers_.ExchangeFailures();
    });
    loops_.StartLoop("the error classes of purged queries", true, kLoopInterval,
                     [this] { answers_.RestorePurgedFailures(); });
    loops_.StartLoop("the policies of earlier reports", true, kLoopInterval,
                     [this] { report_index_.FetchMissingPolicies(); });
    loops_.StartLoop("the removal of purged outputs", false, kLoopInterval, [this] {
      answers_.RemovePurgedAnswers();
      output_shares_.RemovePurgedOutputs();
    });
    if (federation_.size_disclosure == SizeDisclosure::kApprovedQueries)
      loops_.StartLoop("the publication of size bounds", false, kLoopInterval, [this] {
        if (!log_.HasLeft()) size_publisher_.PublishBounds();
      });
    loops_.StartLoop("the repair of snapshots", false, milliseconds(0),
                     [this, interval = options.repair_interval] {
                       if (SleepFor(interval, context_.stop_token)) replicas_.RepairReplicas();
                     });
    loops_.StartLoop("the copy of public tables", false, options.repair_interval, [this] {
      replicas_.FetchPublicTables();
      SleepFor(kLoopInterval, context_.stop_token);
    });
    loops_.StartLoop("the compaction of snapshots", false, milliseconds(0),
                     [this, interval = options.repair_interval] {
                       if (SleepFor(interval, context_.stop_token)) compactor_.CompactSnapshots();
                     });
    if (!FindShareRole(federation_, context_.organization)) return;
    const auto start_share_loop = [&](std::string name, void (ShareMaintenance::*iteration)()) {
      loops_.StartLoop(std::move(name), false, milliseconds(0),
                       [this, iteration, interval = options.repair_interval] {
                         if (SleepFor(interval, context_.stop_token) &&
                             std::chrono::steady_clock::now() >= worker_discovery_end_)
                           (share_maintenance_.*iteration)();
                       });
    };
    start_share_loop("the repair of share replicas", &ShareMaintenance::MaintainReplicas);
    if (!context_.FindParty(context_.organization)) return;
    start_share_loop("the withdrawal of lost outputs", &ShareMaintenance::WithdrawLostOutputs);
    if (context_.FindParty(context_.organization) == 0)
      loops_.StartLoop("the suspension of batches", false, kLoopInterval,
                       [this] { suspender_.UpdateSuspensions(); });
    loops_.StartLoop("the expiry of reruns", false, kLoopInterval,
                     [this] { rerun_expiry_.FailExpiredReruns(); });
    loops_.StartLoop("the confirmation of outputs", true, milliseconds(0),
                     [this] { output_shares_.ConfirmOutputs(); });
    loops_.StartLoop("the repair of output shares", true, kLoopInterval,
                     [this] { output_shares_.RepairOutputs(); });
  }

  const NodeConfig config_;
  const Federation federation_;
  const std::chrono::steady_clock::time_point worker_discovery_end_;
  const std::chrono::steady_clock::time_point catch_up_end_ = std::chrono::steady_clock::now() + kLogTimeout;
  std::stop_source stop_source_;
  MirrorSender* const mirror_;             // null without a standby
  const std::function<bool()> has_lease_;  // likewise
  Transport transport_;
  QueryLog log_;
  std::unique_ptr<RuntimeCoordinator> runtime_;
  PlanCache plan_cache_;
  const CoordinatorContext context_;
  SnapshotReplicas replicas_;
  DeliveryTracker deliveries_{stop_source_.get_token()};
  SizePublisher size_publisher_;
  SnapshotCompactor compactor_;
  LedgerMarks ledger_marks_;
  ShareReplicas share_replicas_{context_, replicas_, worker_discovery_end_};
  OutputShares output_shares_;
  FeedbackShares feedback_shares_{context_, ledger_marks_, share_replicas_};
  ShareMaintenance share_maintenance_{context_, share_replicas_, output_shares_, feedback_shares_};
  Answers answers_;
  ReportIndex report_index_{context_, answers_};
  EgressAttribution egress_attribution_;
  LedgerRegistry ledger_registry_;
  PolicyService policy_service_;
  BatchExecutor executor_;
  BatchStatusService status_service_;
  RerunExpiry rerun_expiry_{context_, executor_};
  BatchSuspender suspender_{context_};
  LateOwnerService late_owners_{context_};
  bool has_updated_batches_ = false;
  std::chrono::steady_clock::time_point next_failure_exchange_time_;
  ServiceLoops loops_{log_, stop_source_.get_token()};
  std::optional<CoordinatorMonitor> monitor_;
  std::atomic<std::shared_ptr<const std::string>> postgres_failure_;
  std::optional<postgres::Server> postgres_server_;
  std::jthread mirror_thread_;
};

}  // namespace

std::unique_ptr<Node> StartCoordinator(const NodeConfig& config, const Federation& federation,
                                       TransportOptions transport_options, const NodeOptions& options,
                                       const PolicySource& policy_source) {
  return std::make_unique<Coordinator>(config, federation, std::move(transport_options), options,
                                       policy_source);
}

}  // namespace tercet
