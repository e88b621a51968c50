#include "server/coordinator/diagnostics.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/build_id.h"
#include "common/encryption/state_encryption.h"
#include "common/threads.h"
#include "server/api/node_report.h"
#include "server/coordinator/outputs/release_history.h"
#include "server/coordinator/snapshots/public_segments.h"
#include "server/coordinator/workers/worker_address_check.h"
#include "server/coordinator/workers/worker_links.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kProbeTimeout{3};
constexpr int64_t kMaxClockSkewSeconds = 60;
constexpr size_t kProbeBytes = size_t{4} << 20;

// Seconds for one call of kDescribeNode.
double MeasureCall(const CoordinatorContext& context, const Endpoint& endpoint, size_t byte_count) {
  Message message = EncodeBody(std::string(byte_count, '\0'));
  const auto start_time = std::chrono::steady_clock::now();
  context.transport.Call(endpoint, kDescribeNode.type, std::move(message),
                         {kCallTimeout, context.stop_token});
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

std::string DescribeLink(const CoordinatorContext& context, const Endpoint& endpoint) {
  const double round_trip_seconds = MeasureCall(context, endpoint, 0);
  // The first large call may open a connection, so the faster of two counts.
  const double transfer_seconds =
      std::min(MeasureCall(context, endpoint, kProbeBytes), MeasureCall(context, endpoint, kProbeBytes));
  return fmt::format("round trip {:.1f} ms, {} MiB in {:.0f} ms", round_trip_seconds * 1e3, kProbeBytes >> 20,
                     transfer_seconds * 1e3);
}

std::string DescribeFullDisk() {
  return fmt::format("its state_directory has less than {} MiB free", kMinFreeDiskBytes >> 20);
}

Diagnosis DiagnoseNode(const CoordinatorContext& context, const std::string& subject,
                       const Endpoint& endpoint) {
  try {
    const NodeDescription node =
        CallMethod(context.transport, endpoint, kDescribeNode, "", {kProbeTimeout, context.stop_token});
    if (const auto problem = FindNodeProblem(node, context.federation.policy_hash, std::time(nullptr)))
      return {subject, false, *problem};
    return {
        subject, true,
        endpoint.organization == context.organization ? endpoint.address : DescribeLink(context, endpoint)};
  } catch (const std::exception& error) {
    return {subject, false, error.what()};
  }
}

Diagnosis DiagnoseLog(const CoordinatorContext& context) {
  const std::string stall_reason = context.log.GetStallReason();
  if (!stall_reason.empty()) return {"log", false, "waiting for " + stall_reason};
  return {"log", true, fmt::format("{} committed entries", context.log.GetIndex())};
}

// `check` returns the detail, or throws.
Diagnosis RunCheck(const std::string& subject, const std::function<std::string()>& check) {
  try {
    return {subject, true, check()};
  } catch (const std::runtime_error& error) {
    return {subject, false, error.what()};
  }
}

std::string DescribeMissingReplicas(const LoggedSnapshot& snapshot, uint64_t version,
                                    const ReplicaHealth& health, size_t expected_count,
                                    const std::vector<std::string>& refused_workers) {
  const std::string& snapshot_id = snapshot.record->snapshot_id;
  const std::string name = fmt::format("snapshot {} of {}", version, snapshot.record->table);
  if (health.lost_snapshot_ids.contains(snapshot_id)) {
    return fmt::format(
        "{} has lost a segment: add its files again, then run `tercet snapshot drop {}`; for --append or "
        "--replace, drop it first",
        name, version);
  }
  if (!refused_workers.empty()) {
    return fmt::format("{} cannot be fully verified while no work goes to {}, for the cause above", name,
                       fmt::join(refused_workers, ", "));
  }
  return fmt::format(
      "{} has a segment with {} of {} replicas: start the missing workers, or their replacements", name,
      health.replica_counts.at(snapshot_id), expected_count);
}

std::string VerifyDomainSpread(const DomainSpread& spread, size_t replica_count) {
  if (spread.domains.size() < 2) return "";
  const std::string domains = fmt::format("of the failure domains {}", spread.domains);
  if (spread.min_domain_count < std::min(replica_count, spread.domains.size())) {
    throw EnvironmentError(fmt::format("a segment is in only {} {}: check the disks of the other domains",
                                       spread.min_domain_count, domains));
  }
  return fmt::format(", in at least {} {}", spread.min_domain_count, domains);
}

std::string VerifySnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas) {
  const ReplicaHealth health = replicas.VerifyReplicas();
  const std::string unlogged_lists =
      health.unlogged_list_ids.empty()
          ? ""
          : fmt::format("; kept, although the log lacks them (see \"Recovery\" in docs/log.md): {}",
                        fmt::join(health.unlogged_list_ids, ", "));
  if (!health.min_replica_count) return "none stored" + unlogged_lists;
  const size_t expected_count = replicas.GetWorkers().CountRequiredReplicas();
  if (*health.min_replica_count >= expected_count) {
    return fmt::format("every segment has at least {} of {} verified replicas{}{}", *health.min_replica_count,
                       expected_count, VerifyDomainSpread(health.domain_spread, expected_count),
                       unlogged_lists);
  }
  std::vector<std::string> refused_workers;
  for (const WorkerStatus& worker : replicas.GetWorkers().ListKnownWorkers()) {
    if (!worker.refusal.empty()) refused_workers.push_back(worker.name);
  }
  throw EnvironmentError(context.log.ReadState([&](const LogState& state) {
    std::vector<std::string> problems;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      const auto count = health.replica_counts.find(snapshot.record->snapshot_id);
      if (count != health.replica_counts.end() && count->second < expected_count)
        problems.push_back(
            DescribeMissingReplicas(snapshot, version, health, expected_count, refused_workers));
    }
    return fmt::format("{}", fmt::join(problems, "; "));
  }));
}

// The large public tables that this organization supplies if, or since, it replaces their publisher. A
// replaced party may never carry its snapshots over to a later policy, and no batch reads them until it does.
std::vector<LoggedSnapshot> ListStandbyCopies(const CoordinatorContext& context) {
  const std::optional<PartyReplacement>& replacement = context.federation.replacement;
  if (context.organization != (replacement ? replacement->successor : context.federation.standby_party))
    return {};
  return context.log.ReadState([&](const LogState& state) {
    std::vector<LoggedSnapshot> snapshots;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (!snapshot.is_dropped && !snapshot.record->public_rows && snapshot.record->public_segments &&
          (replacement ? snapshot.owner == replacement->replaced_party &&
                             snapshot.policy_hashes.contains(context.federation.policy_hash)
                       : context.FindParty(snapshot.owner).has_value()))
        snapshots.push_back(snapshot);
    }
    return snapshots;
  });
}

// Call it after VerifySnapshots, which removes corrupt segments.
std::string VerifyStandbyCopies(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                const std::vector<LoggedSnapshot>& snapshots) {
  const std::vector<WorkerInventory> inventories = replicas.RefreshWorkers().CollectInventories();
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string problem =
        fmt::format("the copy of {} of {} is incomplete", snapshot.record->table, snapshot.owner);
    bool is_complete = false;
    try {
      is_complete = FetchPublicSegments(context, snapshot, inventories);
    } catch (const EnvironmentError& error) {
      throw EnvironmentError(fmt::format("{}: {}", problem, error.what()));
    }
    if (!is_complete)
      throw EnvironmentError(problem + ", and its publisher has lost a segment: run `tercet doctor` there");
  }
  return fmt::format("verified the copies of {} snapshots", snapshots.size());
}

// Nothing if no node encrypts its state. An unreachable worker has a diagnosis of its own.
std::optional<Diagnosis> DiagnoseEncryption(const CoordinatorContext& context,
                                            const std::vector<WorkerAddress>& workers) {
  std::vector<std::string> encrypted_nodes;
  std::vector<std::string> plaintext_nodes;
  (GetStateEncryption() ? encrypted_nodes : plaintext_nodes)
      .push_back(context.transport.GetIdentity().GetPeer().name);
  for (const WorkerAddress& worker : workers) {
    try {
      (context.CallWorker(worker, kCheckEncryption, nullptr) ? encrypted_nodes : plaintext_nodes)
          .push_back(worker.name);
    } catch (const std::runtime_error& error) {
      if (GetStateEncryption()) return Diagnosis{"encryption", false, error.what()};
    }
  }
  for (const WorkerStatus& worker : context.runtime.ListWorkers()) {
    if (worker.lacks_data_key) plaintext_nodes.push_back(worker.name);
  }
  if (encrypted_nodes.empty()) return std::nullopt;
  if (plaintext_nodes.empty())
    return Diagnosis{"encryption", true, fmt::format("enabled on {}", fmt::join(encrypted_nodes, ", "))};
  return Diagnosis{"encryption", false,
                   fmt::format("disabled on {}: copy encryption/data_key.toml there, and restart",
                               fmt::join(plaintext_nodes, ", "))};
}

// `seeds` are those of the ledger that has `rows`.
void RenameLostBatches(const CoordinatorContext& context, const BatchSeeds& seeds,
                       std::vector<EgressRow>& rows) {
  context.log.ReadState([&](const LogState& state) {
    for (EgressRow& row : rows) {
      const auto batch = state.GetBatches().find(row.batch_id);
      if (batch != state.GetBatches().end() && seeds.contains(row.batch_id) &&
          seeds.at(row.batch_id) != batch->second.record->fingerprint_seed)
        row.batch_id = FormatLostBatchId(row.batch_id);
    }
  });
}

}  // namespace

std::optional<std::string> FindNodeProblem(const NodeDescription& node, const std::string& policy_hash,
                                           int64_t unix_time) {
  if (node.program_version != GetBuildId())
    return fmt::format("runs version {}, not {}", node.program_version, GetBuildId());
  if (node.policy_hash != policy_hash)
    return fmt::format("has another federation file or schema (policy hash {})", node.policy_hash);
  if (const int64_t skew = node.unix_time - unix_time; std::abs(skew) > kMaxClockSkewSeconds)
    return fmt::format("its clock differs by {} s from this coordinator's", skew);
  if (node.is_disk_almost_full) return DescribeFullDisk();
  if (node.imminent_expiry != 0) return DescribeExpiry(node.imminent_expiry);
  return std::nullopt;
}

AuditReport CollectEgress(const CoordinatorContext& context, EgressAttribution& attribution,
                          const std::optional<std::string>& batch_id, std::chrono::milliseconds timeout) {
  AuditReport report{.egress = ReadEgressRows(context.transport, batch_id)};
  RenameLostBatches(context, context.transport.GetEgressLedger().GetBatchSeeds(batch_id), report.egress);
  const std::vector<WorkerStatus> workers = context.runtime.ListWorkers();
  std::vector<std::optional<std::vector<EgressRow>>> ledgers(workers.size());
  RunInParallel(workers.size(), [&](size_t index) {
    const WorkerStatus& worker = workers[index];
    try {
      if (!worker.is_live) return;
      const WorkerAddress address{worker.name, worker.address};
      const BatchSeeds seeds = context.CallWorker(address, kGetBatchSeeds, batch_id, timeout);
      ledgers[index] = context.CallWorker(address, kReadLedger, {batch_id}, timeout);
      RenameLostBatches(context, seeds, *ledgers[index]);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=ledger_not_read cause={:?}", error.what());
    }
  });
  for (size_t index = 0; index < workers.size(); ++index) {
    if (auto& ledger = ledgers[index]) {
      std::ranges::move(*ledger, std::back_inserter(report.egress));
    } else {
      report.unreachable_nodes.push_back(workers[index].name);
    }
  }
  std::erase_if(report.egress, [&](const EgressRow& row) { return batch_id && row.batch_id != *batch_id; });
  attribution.AttributeRows(report.egress);
  return report;
}

AuditReport AuditOrganization(const CoordinatorContext& context, EgressAttribution& attribution,
                              LedgerRegistry& ledgers) {
  LogPosition position;
  try {
    position = context.log.AuditLog();
  } catch (const std::runtime_error& error) {
    throw UserError(fmt::format("the stored log fails verification: {}", error.what()));
  }
  AuditReport report;
  uint64_t repair_count = 0;
  do {
    repair_count = ledgers.GetRepairCount();
    report = CollectEgress(context, attribution, std::nullopt, kCallTimeout);
    ledgers.CheckLedgers();
    report.missing_ledgers = ledgers.ListMissingLedgers(std::exchange(report.unreachable_nodes, {}));
  } while (repair_count != ledgers.GetRepairCount());
  for (const MissingLedger& ledger : report.missing_ledgers) {
    if (!ledger.is_lost) report.unreachable_nodes.push_back(ledger.node);
  }
  report.releases = ListReleases(context);
  report.entry_count = position.index;
  report.last_hash = position.hash;
  return report;
}

std::vector<Diagnosis> DiagnoseOrganization(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                            OutputShares& output_shares,
                                            const std::string& client_policy_hash) {
  const std::string& policy_hash = context.federation.policy_hash;
  std::vector<Diagnosis> diagnoses = {
      IsDiskAlmostFull(context.state_directory) ? Diagnosis{"coordinator", false, DescribeFullDisk()}
                                                : Diagnosis{"coordinator", true, "version " + GetBuildId()},
      {"policy", client_policy_hash == policy_hash,
       client_policy_hash == policy_hash
           ? policy_hash
           : "the client's federation file or schema differs from the coordinator's"},
      DiagnoseLog(context)};

  if (const std::string& own = context.transport.GetIdentity().GetCredentials().certificate;
      IsRenewalDue(own))
    diagnoses.push_back({"certificate", false, DescribeExpiry(GetCertificateExpiry(own))});
  for (const auto& [name, organization] : context.federation.organizations) {
    if (!IsRenewalDue(organization.ca_certificate)) continue;
    diagnoses.push_back({"CA of " + name, false,
                         fmt::format("it expires at {}; see \"Key rotation\" in docs/log.md",
                                     FormatUnixTime(GetCertificateExpiry(organization.ca_certificate)))});
  }

  std::vector<std::pair<std::string, Endpoint>> nodes;
  const std::vector<WorkerStatus> workers = replicas.RefreshWorkers().ListKnownWorkers();
  std::vector<WorkerAddress> live_workers;  // the first of `nodes`
  nodes.reserve(workers.size() + context.federation.organizations.size());
  if (workers.empty()) diagnoses.push_back({"workers", false, "no worker has contacted the coordinator"});
  for (const WorkerStatus& worker : context.runtime.ListWorkers()) {  // also a retired one
    if (!worker.refusal.empty()) diagnoses.push_back({"worker " + worker.name, false, worker.refusal});
  }
  for (const WorkerStatus& worker : workers) {
    if (!worker.refusal.empty()) continue;
    if (worker.is_live) {
      live_workers.push_back({worker.name, worker.address});
      nodes.push_back({"worker " + worker.name, {context.organization, worker.address}});
    } else {
      diagnoses.push_back(
          {"worker " + worker.name, false,
           fmt::format("it sends no heartbeats; start it, or run `tercet retire-worker {}` if "
                       "it will not return",
                       worker.name)});
    }
  }
  for (const auto& [name, organization] : context.federation.organizations) {
    if (name != context.organization)
      nodes.emplace_back("link to " + name, context.GetCoordinatorEndpoint(name));
  }
  const size_t first_index = diagnoses.size();
  diagnoses.resize(first_index + nodes.size());
  RunInParallel(nodes.size(), [&](size_t node) {
    Diagnosis& diagnosis = diagnoses[first_index + node];
    diagnosis = DiagnoseNode(context, nodes[node].first, nodes[node].second);
    if (node >= live_workers.size() || !diagnosis.is_healthy) return;
    diagnosis = RunCheck(diagnosis.subject, [&] {
      if (const auto conflict = FindAddressConflict(context, live_workers[node])) throw UserError(*conflict);
      return diagnosis.detail;
    });
  });
  if (std::ranges::all_of(std::span(diagnoses).subspan(first_index), &Diagnosis::is_healthy))
    std::ranges::move(DiagnoseWorkerLinks(context), std::back_inserter(diagnoses));

  std::vector<WorkerAddress> healthy_workers;
  for (const WorkerAddress& worker : context.ListLiveWorkers()) {
    const auto diagnosis = std::ranges::find(diagnoses, "worker " + worker.name, &Diagnosis::subject);
    if (diagnosis == diagnoses.end() || !diagnosis->is_healthy) continue;
    healthy_workers.push_back(worker);
    try {
      if (std::string failure = context.CallWorker(worker, kGetListenerFailure, nullptr); !failure.empty())
        diagnoses.push_back({"metrics of " + worker.name, false, std::move(failure)});
    } catch (const std::runtime_error& error) {
      diagnoses.push_back({"metrics of " + worker.name, false, error.what()});
    }
  }
  if (auto diagnosis = DiagnoseEncryption(context, healthy_workers))
    diagnoses.push_back(std::move(*diagnosis));

  if (!context.log.IsReady()) return diagnoses;
  diagnoses.push_back(RunCheck(
      "stored log", [&] { return fmt::format("verified {} entries", context.log.AuditLog().index); }));
  diagnoses.push_back(RunCheck("snapshots", [&] { return VerifySnapshots(context, replicas); }));
  if (const std::vector<LoggedSnapshot> copies = ListStandbyCopies(context); !copies.empty())
    diagnoses.push_back(
        RunCheck("public tables", [&] { return VerifyStandbyCopies(context, replicas, copies); }));
  if (context.FindParty(context.organization)) {
    diagnoses.push_back(RunCheck(
        "output shares", [&] { return fmt::format("verified {} outputs", output_shares.VerifyOutputs()); }));
  }
  return diagnoses;
}

}  // namespace tercet
