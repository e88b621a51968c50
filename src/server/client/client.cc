#include "server/client/client.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "common/crypto.h"
#include "common/files.h"
#include "common/threads.h"
#include "plan/answer.h"
#include "server/api/request_validation.h"
#include "server/api/table_layout.h"
#include "server/api/user_protocol.h"
#include "server/client/coordinator_watch.h"
#include "server/client/snapshot_delivery.h"
#include "server/feedback/protocol.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;
constexpr std::chrono::milliseconds kRetryInterval{50};
constexpr std::chrono::milliseconds kProbeInterval{250};
constexpr std::chrono::milliseconds kStatusTimeout{2000};
// Long enough for the coordinator to give up first, and to name what it was waiting for.
constexpr std::chrono::milliseconds kMinCallTimeout{8000};

Manifest MakePinnedManifest(const TableDefinition& table, const AddSnapshotRequest& request) {
  Manifest manifest{request.min_row_bound, std::vector(table.keys.size(), request.min_key_bound)};
  for (const ColumnDefinition& column : table.columns) {
    manifest.columns.push_back({column.type.kind == TypeKind::kVarchar ? request.min_string_length : 0,
                                !request.hides_few_values, !request.hides_small_totals});
  }
  return manifest;
}

}  // namespace

struct Client::State {
  State(const ClientConfig& config, std::chrono::milliseconds timeout)
      : federation_file(config.federation_file),
        organizations(LoadOrganizations(federation_file)),
        coordinator{config.organization, config.coordinator_address},
        timeout(timeout),
        transport(MakeTransportOptions(config, organizations)) {}

  const Federation& GetFederation() {
    const std::scoped_lock lock(federation_mutex);
    if (federations.empty()) {
      Federation federation = LoadFederation(federation_file);
      if (const auto successor = CallCoordinator(kFindPolicySuccessor, federation.policy_hash))
        federation = ParsePolicyDocument(*successor);
      federations.push_back(std::move(federation));
    }
    return federations.back();
  }

  bool FollowPolicyChange(bool waits) {
    const auto successor =
        CallCoordinator(waits ? kAwaitPolicySuccessor : kFindPolicySuccessor, GetFederation().policy_hash);
    const std::scoped_lock lock(federation_mutex);
    if (successor) federations.push_back(ParsePolicyDocument(*successor));
    return successor.has_value();
  }

  // Whether the coordinator refuses a request at once, as one does that is down or catching up.
  bool HasCoordinatorRestarted() {
    const Clock::time_point start_time = Clock::now();
    try {
      CallMethod(transport, coordinator, kListLiveWorkers, nullptr, {.timeout = 2 * kStatusTimeout});
      return false;
    } catch (const EnvironmentError&) {
      return Clock::now() - start_time < kStatusTimeout;
    }
  }

  // Repeats `function` while it throws EnvironmentError, until `deadline`; by default, until `timeout` after
  // the first failure. If `is_watched`, `function` throws StallError for a silent coordinator, so a long
  // attempt that ends with the coordinator's loss was working until then, and the timeout starts again.
  template <typename Function>
  auto RetryCall(const Function& function, std::optional<Clock::time_point> deadline = std::nullopt,
                 bool is_watched = false) {
    while (true) {
      const Clock::time_point start_time = Clock::now();
      try {
        return function();
      } catch (const StallError&) {
        throw;
      } catch (const EnvironmentError&) {
        if (!deadline ||
            (is_watched && Clock::now() - start_time > kMinCallTimeout && HasCoordinatorRestarted()))
          deadline = Clock::now() + timeout;
        if (Clock::now() >= *deadline) throw;
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  template <typename RequestBody, typename ResponseBody>
  ResponseBody CallCoordinator(const Method<RequestBody, ResponseBody>& method,
                               const std::type_identity_t<RequestBody>& request) {
    return RetryCall(
        [&] {
          return CallMethod(transport, coordinator, method, request,
                            {.timeout = std::max(timeout, kMinCallTimeout)});
        },
        Clock::now() + timeout);
  }

  // For a request that compiles queries, which takes as long as they need. `timeout` applies only while the
  // coordinator or the log is unavailable.
  template <typename RequestBody, typename ResponseBody>
  ResponseBody CallCompiler(const Method<RequestBody, ResponseBody>& method,
                            std::type_identity_t<RequestBody> request) {
    constexpr bool kNeedsRenewals = std::is_same_v<RequestBody, SizeBoundRequest>;
    ResponseBody response{};
    const auto call_method = [&](const CallOptions& options) {
      response = CallMethod(transport, coordinator, method, request, options);
    };
    const Clock::time_point start_time = Clock::now();
    std::atomic<Clock::time_point> last_probe_time = start_time;
    const auto probe_coordinator = [&](const CallOptions& options) {
      if (!SleepFor(kProbeInterval, options.stop_token)) return;
      CallMethod(transport, coordinator, kListLiveWorkers, nullptr, options);
      if constexpr (kNeedsRenewals)
        CallMethod(transport, coordinator, kRenewDelivery, request.attempt_id, options);
      last_probe_time = Clock::now();
    };
    const auto run_attempt = [&] {
      if constexpr (kNeedsRenewals) request.attempt_id = EncodeHex(GenerateRandomBytes(16));
      CallWhileResponsive(call_method, probe_coordinator, std::max(timeout, kMinCallTimeout));
    };
    try {
      run_attempt();
    } catch (const StallError&) {
      throw;
    } catch (const EnvironmentError&) {
      // An attempt that outlasted the coordinator's own timeouts was working until its last probe.
      const Clock::time_point probe_time = last_probe_time;
      const Clock::time_point deadline =
          (probe_time - start_time > kMinCallTimeout ? probe_time : start_time) + timeout;
      if (Clock::now() >= deadline) throw;
      RetryCall(run_attempt, deadline, /*is_watched=*/true);
    }
    return response;
  }

  // Follows the policies that are adopted while the command runs.
  std::pair<Federation, CatalogContent> LoadCatalog(const SnapshotVersions& versions,
                                                    const std::vector<QueryText>& queries) {
    while (true) {
      const Federation& policy = GetFederation();
      try {
        return {policy, CallCompiler(kGetCatalog, {policy.policy_hash, versions, queries})};
      } catch (const UserError&) {
        if (!FollowPolicyChange(/*waits=*/false)) throw;
      }
    }
  }

  // The coordinator also publishes them unasked, so a failure here only delays them.
  void WaitForSizeBounds() {
    try {
      CallWhileResponsive(
          [&](const CallOptions& options) {
            CallMethod(transport, coordinator, kPublishSizeBounds, nullptr, options);
          },
          [&](const CallOptions& options) {
            CallMethod(transport, coordinator, kRenewDelivery, "", options);
          },
          timeout);
    } catch (const std::runtime_error& error) {
      spdlog::warn("the coordinator will publish the size bounds later: {}", error.what());
    }
  }

  CommandOrder StartDecision(const Method<int64_t, CommandOrder>& method, Clock::time_point start_time) {
    const auto request_order = [&] {
      return RetryCall(
          [&] {
            return CallMethod(transport, coordinator, method,
                              std::chrono::nanoseconds(Clock::now() - start_time).count(),
                              {.timeout = std::max(timeout, kMinCallTimeout)});
          },
          Clock::now() + timeout);
    };
    const CommandOrder order = request_order();
    // A request that waited for the coordinator makes the start seem later than it was.
    return Clock::now() - start_time < kRetryInterval ? order : std::min(order, request_order());
  }

  const std::filesystem::path federation_file;
  const Federation organizations;  // without tables
  std::mutex federation_mutex;
  std::deque<Federation> federations;  // the last is current; callers may still refer to the others
  const Endpoint coordinator;
  const std::chrono::milliseconds timeout;
  Transport transport;
};

Client::Client(const std::filesystem::path& config_path, std::chrono::milliseconds timeout)
    : state_(std::make_unique<State>(LoadClientConfig(config_path), timeout)) {}

Client::~Client() = default;

const Federation& Client::GetFederation() const { return state_->GetFederation(); }

bool Client::FollowPolicyChange() { return state_->FollowPolicyChange(/*waits=*/true); }

const std::string& Client::GetOrganization() const { return state_->coordinator.organization; }

std::string Client::ResolveRecipient(const std::string& recipient) const {
  return state_->CallCoordinator(kResolveRecipient, recipient);
}

void Client::WaitUntilReady(size_t worker_count) {
  state_->RetryCall([&] {
    const size_t live_count = state_->CallCoordinator(kListLiveWorkers, nullptr).size();
    if (live_count < worker_count) {
      throw EnvironmentError(fmt::format("{} of {} workers of {} are running", live_count, worker_count,
                                         state_->coordinator.organization));
    }
  });
}

AddedSnapshot Client::AddSnapshot(const AddSnapshotRequest& request) { return AddSnapshots({request}).at(0); }

std::vector<AddedSnapshot> Client::AddSnapshots(
    const std::vector<AddSnapshotRequest>& requests, Clock::time_point start_time,
    const std::function<void(const std::vector<AddedSnapshot>&)>& finish_command) {
  std::vector<SnapshotImport> imports;
  for (const AddSnapshotRequest& request : requests) {
    const TableDefinition& table =
        GetTableToPublish(state_->GetFederation(), request.table, state_->coordinator.organization);
    imports.push_back({request, EncodeHex(GenerateRandomBytes(16)), {}, MakePinnedManifest(table, request)});
    imports.back().table = table.name;
    if (!request.source.name.empty())
      imports.back().source_description =
          fmt::format("{} of source {}", request.source.location, request.source.name);
    // The pinned manifest would not cover a new column.
    const bool pins_columns =
        request.min_string_length > 0 || request.hides_few_values || request.hides_small_totals;
    imports.back().table_layout = DescribeTableLayout(table, /*allows_new_columns=*/!pins_columns);
  }
  SnapshotDelivery delivery(state_->transport, state_->coordinator, std::move(imports), state_->timeout,
                            start_time);
  std::vector<AddedSnapshot> snapshots;
  try {
    snapshots = state_->RetryCall([&] { return delivery.RunAttempt(); }, std::nullopt, /*is_watched=*/true);
  } catch (const EnvironmentError& error) {
    throw EnvironmentError(fmt::format("{}; {}", error.what(), delivery.DescribeFailureEffect()));
  }
  const bool is_logged = !requests.empty() && !requests.front().is_dry_run;
  if (is_logged) state_->WaitForSizeBounds();
  if (finish_command) finish_command(snapshots);
  if (is_logged) delivery.AcknowledgeSourceAppends();
  return snapshots;
}

std::vector<SnapshotInfo> Client::ListSnapshots(bool includes_dropped) {
  std::vector<SnapshotInfo> snapshots = state_->CallCoordinator(kListSnapshots, nullptr);
  std::erase_if(snapshots,
                [&](const SnapshotInfo& snapshot) { return snapshot.is_dropped && !includes_dropped; });
  return snapshots;
}

void Client::RetireWorker(const std::string& name) { state_->CallCoordinator(kRetireWorker, name); }

void Client::DropSnapshot(uint64_t version) { state_->CallCoordinator(kDropSnapshot, version); }

void Client::PruneSnapshot(uint64_t version) { state_->CallCoordinator(kPruneSnapshot, version); }

CatalogContent Client::GetCatalogContent(const SnapshotVersions& versions,
                                         const std::vector<QueryText>& queries) {
  return state_->LoadCatalog(versions, queries).second;
}

Catalog Client::GetCatalog(const SnapshotVersions& versions, const std::vector<QueryText>& queries) {
  const auto [federation, content] = state_->LoadCatalog(versions, queries);
  return MakeCatalog(federation, content);
}

std::vector<ApprovalReport> Client::Approve(const ApprovalRequest& request, Clock::time_point start_time) {
  ApprovalRequest ordered_request = request;
  ordered_request.order = state_->StartDecision(kStartDecision, start_time);
  std::vector<ApprovalReport> reports = state_->CallCompiler(kApprove, ordered_request);
  std::vector<QueryText> queries = request.queries;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].refusal || !reports[index].is_required) queries.at(index).sql.clear();
  }
  std::vector<std::vector<SizeBoundInfo>> bounds = DescribeSizeBounds(queries);
  for (size_t index = 0; index < reports.size(); ++index)
    reports[index].size_bounds = std::move(bounds.at(index));
  if (!request.is_dry_run) state_->WaitForSizeBounds();
  return reports;
}

std::vector<std::vector<SizeBoundInfo>> Client::DescribeSizeBounds(const std::vector<QueryText>& queries) {
  return state_->CallCompiler(kDescribeSizeBounds, {queries});
}

RevocationResult Client::Revoke(RevocationRequest request, Clock::time_point start_time) {
  request.order = state_->StartDecision(kStartRevocation, start_time);
  RevocationResult result = state_->CallCoordinator(kRevoke, request);
  if (!result.stall_reason.empty()) {
    spdlog::warn(
        "the revocation binds every batch that is submitted from now on, but is not in the log yet, which is "
        "waiting for {}",
        result.stall_reason);
  }
  return result;
}

std::vector<ApprovalInfo> Client::ListApprovals() { return state_->CallCoordinator(kListApprovals, nullptr); }

std::set<std::string> Client::ListGuardedQueries(const std::vector<QueryText>& queries,
                                                 const std::string& recipient) {
  return state_->CallCoordinator(kListGuardedQueries, {.queries = queries, .recipient = recipient});
}

std::map<std::string, std::string> Client::ListDefinitions(const std::string& organization,
                                                           bool allows_stale) {
  return state_->CallCoordinator(kListDefinitions, {organization, allows_stale});
}

void Client::ChangeDefinitions(const std::string& sql) {
  state_->CallCompiler(kChangeDefinitions, {EncodeHex(GenerateRandomBytes(16)), sql});
}

std::vector<std::string> Client::ListMissingInputs(const BatchRequest& request) {
  return state_->CallCompiler(kListMissingInputs, request);
}

BatchStatus Client::Submit(const BatchRequest& request) {
  while (true) {
    try {
      return state_->CallCompiler(kSubmit, request);
    } catch (const EnvironmentError& error) {
      // The coordinator limits this wait.
      if (std::string_view(error.what()).find(kSizeBoundWaitMessage) != std::string_view::npos) {
        spdlog::warn("{}", error.what());
        continue;
      }
      throw EnvironmentError(
          fmt::format("{}; batch {} may still be accepted, so submit it again with the same ID", error.what(),
                      request.batch_id));
    }
  }
}

BatchStatus Client::GetStatus(const std::string& batch_id, const std::vector<std::string>& query_names) {
  return state_->CallCoordinator(kGetStatus, {.batch_id = batch_id, .query_names = query_names});
}

std::vector<BatchStatus> Client::ListBatches() { return state_->CallCoordinator(kListBatches, nullptr); }

std::vector<QueryText> Client::ListQueryTexts(const std::string& batch_id) {
  return state_->CallCoordinator(kListQueryTexts, batch_id);
}

BatchStatus Client::WaitForBatch(const std::string& batch_id,
                                 const std::function<void(const BatchStatus&)>& report_progress) {
  BatchStatus status{.batch_id = batch_id};
  while (true) {
    try {
      status = CallMethod(state_->transport, state_->coordinator, kGetStatus,
                          {status.log_index == 0 ? batch_id : status.GetExactId(), /*is_long_poll=*/true},
                          {.timeout = kStatusTimeout});
      if (status.IsFinished()) return status;
    } catch (const EnvironmentError& error) {
      status.waiting_for = {
          fmt::format("the coordinator of {} ({})", state_->coordinator.organization, error.what())};
      std::this_thread::sleep_for(kRetryInterval);
    }
    if (report_progress) report_progress(status);
  }
}

BatchStatus Client::Cancel(const std::string& batch_id, const std::vector<std::string>& query_names) {
  return state_->CallCoordinator(kCancel, {batch_id, query_names});
}

PackedRows Client::Fetch(const std::string& batch_id, const std::string& query_name) {
  return state_->CallCoordinator(kFetch, {batch_id, query_name});
}

ChunkedRows Client::FetchFeedback(const std::string& batch_id, const std::string& query_name) {
  const auto first = std::make_shared<const OpenedPartition>(
      state_->CallCoordinator(kFetchFeedback, {batch_id, query_name}));
  return {first->partition_count, [this, batch_id, query_name, first](size_t index) {
            const OpenedPartition partition =
                index == 0 ? *first : state_->CallCoordinator(kFetchFeedback, {batch_id, query_name, index});
            if (partition.attempt_id != first->attempt_id)
              throw UserError(query_name + " ran again during the fetch; repeat it");
            const Answer answer = DecodeFeedback(partition.columns, partition.fields);
            if (answer.error) throw UserError(query_name + " has no answer: " + *answer.error);
            return PackedRows(answer.rows);
          }};
}

void Client::PurgeBatches(const std::vector<std::string>& batch_ids, bool includes_feedback) {
  state_->CallCoordinator(kPurge, {batch_ids, includes_feedback});
}

PolicyStatus Client::GetPolicyStatus() { return state_->CallCoordinator(kGetPolicyStatus, nullptr); }

PolicyChangeInfo Client::VoteForPolicy(const PolicyVote& vote) {
  return state_->CallCoordinator(kVoteForPolicy, vote);
}

void Client::WithdrawPolicyVote() { state_->CallCoordinator(kWithdrawPolicyVote, nullptr); }

AuditReport Client::Audit() { return state_->CallCompiler(kAudit, nullptr); }

std::vector<Diagnosis> Client::Diagnose() {
  const std::string policy_hash = LoadFederation(state_->federation_file).policy_hash;
  std::vector<Diagnosis> diagnoses;
  // The verification takes as long as the stored data needs.
  CallWhileResponsive(
      [&](const CallOptions& options) {
        diagnoses = CallMethod(state_->transport, state_->coordinator, kDiagnose, policy_hash, options);
      },
      [&](const CallOptions& options) {
        if (SleepFor(kProbeInterval, options.stop_token))
          CallMethod(state_->transport, state_->coordinator, kPingCoordinator, nullptr, options);
      },
      state_->timeout);
  return diagnoses;
}

std::vector<QueryText> ReadQueryFiles(const std::vector<std::filesystem::path>& paths) {
  std::vector<QueryText> queries;
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_regular_file(path)) throw UserError(path.string() + " is not a file");
    queries.push_back({path.stem().string(), ReadFile(path)});
  }
  return queries;
}

}  // namespace tercet
