#include "server/coordinator/snapshots/snapshot_import.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>
#include <thread>

#include "common/crypto.h"
#include "common/threads.h"
#include "local/snapshot/row_comparison.h"
#include "server/api/request_validation.h"
#include "server/api/table_layout.h"
#include "server/coordinator/snapshots/delivery_commit.h"
#include "server/coordinator/snapshots/delivery_dates.h"
#include "server/coordinator/snapshots/domain_tables.h"
#include "server/coordinator/snapshots/duplicate_files.h"
#include "server/coordinator/snapshots/equal_snapshots.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/coordinator/snapshots/snapshot_job_runner.h"
#include "server/coordinator/snapshots/source_appends.h"
#include "server/coordinator/snapshots/source_discovery.h"
#include "server/coordinator/workers/worker_loss.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kSourceCheckInterval{2};
// A smaller table can halve by chance, so that is only a warning.
constexpr uint64_t kMinGuardedRowCount = 1000;

SnapshotInfo DescribeSnapshot(const LogState& state, uint64_t version) {
  const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
  return {version,
          snapshot.record->table,
          snapshot.owner,
          snapshot.record->manifest,
          snapshot.unix_time,
          state.FindPinningBatch(version).has_value(),
          snapshot.is_dropped,
          snapshot.record->business_date};
}

// Each attempt of a request has its own snapshot ID, which starts with the request's ID.
std::optional<SnapshotInfo> FindAddedSnapshot(const CoordinatorContext& context,
                                              const std::string& request_id) {
  return context.log.ReadState([&](const LogState& state) -> std::optional<SnapshotInfo> {
    for (const auto& [version, snapshot] : std::views::reverse(state.GetSnapshots())) {
      if (snapshot.owner == context.organization &&
          snapshot.record->snapshot_id.starts_with(request_id + ".")) {
        return DescribeSnapshot(state, version);
      }
    }
    return std::nullopt;
  });
}

std::string GenerateSnapshotId(const std::string& request_id) {
  return request_id + "." + EncodeHex(GenerateRandomBytes(8));
}

SnapshotRecord MakeSnapshotRecord(const Federation& federation, const SnapshotImport& request) {
  const TableDefinition& table = federation.tables.at(request.table);
  SnapshotRecord record{GenerateSnapshotId(request.request_id), federation.policy_hash, table.name};
  record.business_date = request.business_date;
  for (const ColumnDefinition& column : table.columns) record.column_names.push_back(column.name);
  for (const std::vector<size_t>& key : table.keys) {
    std::vector<std::string>& names = record.key_names.emplace_back();
    for (const size_t column : key) names.push_back(table.columns[column].name);
    std::ranges::sort(names);
  }
  return record;
}

// The largest bounds that this organization has published for the columns and keys of `record`. Dropped
// snapshots and earlier policies count too: a bound that shrank would disclose that the data did (I2).
Manifest CollectPublishedBounds(const CoordinatorContext& context, const SnapshotRecord& record) {
  Manifest bounds{.key_bounds = std::vector<uint64_t>(record.key_names.size())};
  bounds.columns.resize(record.column_names.size(), {.has_few_values = true, .has_small_total = true});
  const auto raise_bounds = [&](const SnapshotRecord& earlier, int log_format) {
    bounds.row_bound = std::max(bounds.row_bound, earlier.manifest.row_bound);
    for (size_t key = 0; key < bounds.key_bounds.size(); ++key) {
      const size_t index =
          std::ranges::find(earlier.key_names, record.key_names[key]) - earlier.key_names.begin();
      if (index == earlier.key_names.size()) continue;
      bounds.key_bounds[key] = std::max(bounds.key_bounds[key], earlier.manifest.key_bounds.at(index));
    }
    for (size_t column = 0; column < bounds.columns.size(); ++column) {
      const size_t index =
          std::ranges::find(earlier.column_names, record.column_names[column]) - earlier.column_names.begin();
      if (index == earlier.column_names.size()) continue;
      const ColumnBounds& published = earlier.manifest.columns.at(index);
      bounds.columns[column].max_length = std::max(bounds.columns[column].max_length, published.max_length);
      bounds.columns[column].has_few_values &= published.has_few_values;
      bounds.columns[column].has_repeated_dates |= published.has_repeated_dates;
      // Manifests of log format 1 say nothing about totals.
      if (log_format > 1) bounds.columns[column].has_small_total &= published.has_small_total;
    }
  };
  context.log.ReadState([&](const LogState& state) {
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      const SnapshotRecord& earlier = *snapshot.record;
      if (snapshot.owner == context.organization && earlier.table == record.table && !earlier.IsPublic())
        raise_bounds(earlier, snapshot.format);
    }
  });
  return bounds;
}

// What the tables of one attempt share.
struct ImportContext {
  const CoordinatorContext& context;  // stopped with the attempt
  SnapshotReplicas& replicas;
  StorageReservation& reservation;
  std::chrono::milliseconds timeout;
};

// Prepares one table's snapshot, in one attempt of `snapshot add`.
class TableImporter {
 public:
  TableImporter(const ImportContext& import_context, const SnapshotImport& request, AddedSnapshot& result)
      : context_(import_context.context),
        replicas_(import_context.replicas),
        reservation_(import_context.reservation),
        timeout_(import_context.timeout),
        request_(request),
        result_(result),
        previous_(FindPrecedingSnapshot(context_, request.table, context_.organization,
                                        request.KeepsRows() ? "" : request.business_date)),
        sources_(request.uploads) {
    std::ranges::copy(request.worker_files, std::back_inserter(sources_));
  }

  // Stores the segments and their list, and starts again on the other workers if one is lost.
  // `pending_records` are those of the delivery's earlier tables.
  SnapshotRecord PrepareRecord(const std::vector<SnapshotRecord>& pending_records, bool stores_segments) {
    while (true) {
      const WorkerLossDetector detector(context_);
      MoveSourcesToLiveWorkers(sources_, context_.ListLiveWorkers());
      try {
        return BuildRecord(pending_records, stores_segments, detector);
      } catch (const EnvironmentError& error) {
        const bool is_stall = std::string_view(error.what()).starts_with(kStallMessage);
        if (!detector.WaitForLoss() ||
            (is_stall && context_.ListLiveWorkers().size() < context_.replica_count))
          throw;
        spdlog::warn("event=snapshot_worker_lost table={} cause={:?}", request_.table, error.what());
        result_ = {};
      }
    }
  }

 private:
  SnapshotRecord BuildRecord(const std::vector<SnapshotRecord>& pending_records, bool stores_segments,
                             const WorkerLossDetector& detector) {
    SnapshotRecord record = MakeSnapshotRecord(context_.federation, request_);
    BuiltSnapshot built;
    try {
      built = RunJobs(record, pending_records, stores_segments, detector);
    } catch (const UserError& error) {
      if (IsAnySourceLost(context_, request_.uploads, context_.stop_token))
        throw EnvironmentError("a worker lost an uploaded file");
      throw UserError(ReplaceSourcePaths(error.what(), sources_));
    } catch (const EnvironmentError&) {
      if (!request_.uploads.empty() || !IsAnySourceLost(context_, sources_, context_.stop_token)) throw;
      throw UserError(fmt::format("a file of table {} was removed while it was read", request_.table));
    }
    result_.total_row_count = CountSnapshotRows(built.snapshot);
    CheckRowCount();
    std::ranges::move(DescribeSupersession(context_, request_), std::back_inserter(result_.warnings));
    record.manifest = built.snapshot.manifest;
    record.public_rows = std::move(built.public_rows);
    if (!request_.is_dry_run && !record.public_rows) StoreList(built, record);
    built.snapshot.source_hashes.clear();  // the files may have further columns, which are not public
    if (built.public_statistics)
      record.public_segments = {SerializeSnapshot(built.snapshot), std::move(*built.public_statistics)};
    if (record.IsPublic()) record.manifest = {.row_bound = result_.total_row_count};
    if (previous_ && record.IsPublic())
      std::ranges::move(DescribeLostDomainValues(context_.federation, *previous_->record, record),
                        std::back_inserter(result_.warnings));
    if (!previous_ && record.IsPublic())
      std::ranges::move(DescribeLostDomainValuesAfterPolicyChange(context_, record),
                        std::back_inserter(result_.warnings));
    result_.info = {0, record.table, context_.organization, record.manifest};
    return record;
  }

  void StoreList(const BuiltSnapshot& built, const SnapshotRecord& record) {
    StoredList list{built.snapshot, ExtendHistory(request_, base_history_)};
    if (request_.is_append && !request_.source_description.empty()) {
      list.history.source_appends[request_.source_description] = {
          request_.request_id, request_.business_date, result_.row_count,
          std::chrono::system_clock::to_time_t(std::chrono::system_clock::now())};
    }
    if (!context_.federation.tables.at(request_.table).is_public)
      list.row_hash = kept_row_hash_ + SumRowHashes(built.row_hashes);
    replicas_.StoreSegmentList(context_, record.snapshot_id, std::move(list), reservation_);
  }

  BuiltSnapshot RunJobs(const SnapshotRecord& record, const std::vector<SnapshotRecord>& pending_records,
                        bool stores_segments, WorkerLossDetector detector) {
    // Tasks and calls would wait without end for a lost file or worker. After the loss of an upload, the
    // client uploads again.
    std::stop_source job_stop;
    const std::stop_callback forward_stop(context_.stop_token, [&] { job_stop.request_stop(); });
    const std::jthread watchdog([&, sources = sources_](const std::stop_token& stop_token) {
      while (SleepFor(kSourceCheckInterval, stop_token)) {
        if (IsBaseLost() || detector.HasLongAbsence() || IsAnySourceLost(context_, sources, stop_token))
          job_stop.request_stop();
      }
    });
    CoordinatorContext job_context = context_;
    job_context.stop_token = job_stop.get_token();
    SnapshotRequest job_request{.table = request_.table,
                                .owner = context_.organization,
                                .worker_count = std::max<size_t>(context_.ListLiveWorkers().size(), 1),
                                .replaced_dates = request_.replaced_dates};
    if (request_.KeepsRows()) job_request.base = LoadBase();
    const CatalogContent catalog = LoadDomainTables(job_context, replicas_, reservation_, pending_records,
                                                    request_.business_date, job_request);
    job_request.files = InspectSourceFiles(job_context, request_, sources_, result_.warnings, timeout_);
    result_.file_count = job_request.files.size();
    for (const SourceFile& file : job_request.files) result_.row_count += file.row_count;
    if (request_.is_append && !request_.allows_duplicate_files) CheckAppendedBytes(job_request);
    if (previous_ && request_.KeepsRows()) {
      std::ranges::move(CheckAppendedDate(request_, GetSortDate(context_, *previous_), base_history_,
                                          context_.federation.tables.at(request_.table).max_age_days),
                        std::back_inserter(result_.warnings));
    }
    const Catalog job_catalog = MakeCatalog(context_.federation, catalog);
    const WorkerJobRunner runner{job_context,  catalog,  replicas_.GetWorkers(),
                                 reservation_, timeout_, stores_segments};
    BuiltSnapshot built =
        BuildSnapshot(job_catalog, job_request,
                      {CollectPublishedBounds(context_, record), request_.pinned_manifest}, runner);
    if (!request_.is_dry_run) kept_row_hash_ -= HashReplacedRows(job_catalog, job_request, runner);
    if (request_.allows_duplicate_files) return built;
    if (request_.is_append) {
      CheckAppendedRows(job_request, built.row_hashes);
      CheckUnlistedRows(job_catalog, job_request, runner);
      CheckSourceAppendIsNew(request_, base_history_, job_catalog, job_request, runner);
    }
    std::ranges::move(CompareFileRows(job_request.files, sources_, built.row_hashes),
                      std::back_inserter(result_.warnings));
    return built;
  }

  bool IsBaseLost() const {
    return request_.KeepsRows() && previous_ &&
           replicas_.GetHealth().lost_snapshot_ids.contains(previous_->record->snapshot_id);
  }

  // Without a previous snapshot, as after a change of the policy, one day would silently become the whole
  // table.
  Snapshot LoadBase() {
    if (context_.federation.tables.at(request_.table).is_public)
      throw UserError(fmt::format(
          "{} is a public table, so add all of its rows, without --append or --replace", request_.table));
    if (!previous_) {
      throw UserError(
          fmt::format("{} has no usable snapshot of {} to change; add all of its rows first, without "
                      "--append or --replace",
                      context_.organization, request_.table));
    }
    StoredList list = replicas_.RequireSegments(context_, *previous_, reservation_);
    base_history_ = list.history;
    RemoveAcknowledgedAppends(context_, base_history_);
    kept_row_hash_ = list.row_hash;
    return std::move(list.snapshot);
  }

  // Zero if there is no previous snapshot, or if its segment list is unavailable.
  uint64_t CountPreviousRows() {
    if (!previous_) return 0;
    if (previous_->record->IsPublic()) return previous_->record->manifest.row_bound;
    try {
      return CountSnapshotRows(replicas_.LoadSnapshot(previous_->record->snapshot_id));
    } catch (const EnvironmentError& error) {
      result_.warnings.push_back(fmt::format("the row count of {} was not compared with the previous one: {}",
                                             request_.table, error.what()));
      return 0;
    }
  }

  void CheckRowCount() {
    const uint64_t previous_count = request_.allows_shrinking || sources_.empty() ? 0 : CountPreviousRows();
    if (2 * result_.total_row_count >= previous_count) return;
    const std::string change =
        fmt::format("shrink from {} to {} rows", previous_count, result_.total_row_count);
    if (previous_count >= kMinGuardedRowCount) {
      throw UserError(
          fmt::format("{} would {}; state --append to add the files to the previous rows, or --allow-shrink "
                      "to replace those",
                      request_.table, change));
    }
    result_.warnings.push_back(fmt::format("the files make {} {}", request_.table, change));
  }

  const CoordinatorContext& context_;
  SnapshotReplicas& replicas_;
  StorageReservation& reservation_;
  const std::chrono::milliseconds timeout_;
  const SnapshotImport& request_;
  AddedSnapshot& result_;
  const std::optional<LoggedSnapshot>
      previous_;  // the base, or else the snapshot that the new one supersedes
  DeliveryHistory base_history_;
  uint64_t kept_row_hash_ = 0;  // StoredList::row_hash of the base, less that of its replaced rows
  std::vector<SourceLocation> sources_;
};

// Groups the indexes of `requests` so that each table comes in a later group than those of its domains.
std::vector<std::vector<size_t>> OrderByDomains(const Federation& federation,
                                                const std::vector<SnapshotImport>& requests) {
  std::vector<size_t> remaining(requests.size());
  std::iota(remaining.begin(), remaining.end(), 0);
  const auto is_ready = [&](size_t index) {
    return std::ranges::none_of(
        federation.tables.at(requests[index].table).columns, [&](const ColumnDefinition& column) {
          return column.domain_source && std::ranges::any_of(remaining, [&](size_t other) {
                   return other != index && requests[other].table == column.domain_source->table;
                 });
        });
  };
  std::vector<std::vector<size_t>> groups;
  while (!remaining.empty()) {
    std::vector<size_t>& group = groups.emplace_back();
    std::ranges::copy_if(remaining, std::back_inserter(group), is_ready);
    if (group.empty())
      group = remaining;  // a cycle, whose tables are checked against their previous snapshots
    for (const size_t index : group) std::erase(remaining, index);
  }
  return groups;
}

DeliveryRecord PrepareDelivery(const ImportContext& import_context,
                               const std::vector<SnapshotImport>& requests,
                               std::vector<AddedSnapshot>& results) {
  const CoordinatorContext& context = import_context.context;
  const bool is_dry_run = requests.front().is_dry_run;
  const std::vector<std::vector<size_t>> groups = OrderByDomains(context.federation, requests);
  DeliveryRecord delivery;
  for (const std::vector<size_t>& group : groups) {
    std::vector<SnapshotRecord> records(group.size());
    RunInParallel(group.size(), [&](size_t index) {
      const SnapshotImport& request = requests[group[index]];
      const bool may_be_domain =
          &group != &groups.back() && context.federation.tables.at(request.table).is_public;
      records[index] = TableImporter(import_context, request, results[group[index]])
                           .PrepareRecord(delivery.snapshots, !is_dry_run || may_be_domain);
    });
    std::ranges::move(records, std::back_inserter(delivery.snapshots));
  }
  return delivery;
}

// Another delivery may have published larger bounds since `record` was built (I2). A segment list is
// immutable, so the raised manifest gets a new snapshot ID.
void RaiseToPublishedBounds(const ImportContext& import_context, SnapshotRecord& record) {
  if (record.IsPublic()) return;
  const CoordinatorContext& context = import_context.context;
  const nlohmann::json built_manifest = record.manifest;
  RaiseBounds(record.manifest, CollectPublishedBounds(context, record));
  if (nlohmann::json(record.manifest) == built_manifest) return;
  StoredList list = import_context.replicas.LoadList({.owner = context.organization,
                                                      .record = std::make_shared<SnapshotRecord>(record),
                                                      .list_id = record.snapshot_id});
  list.snapshot.manifest = record.manifest;
  record.snapshot_id = GenerateSnapshotId(record.snapshot_id.substr(0, record.snapshot_id.rfind('.')));
  import_context.replicas.StoreSegmentList(context, record.snapshot_id, std::move(list),
                                           import_context.reservation);
}

// The client has resolved names with its own federation file, or under a policy that has since been replaced.
// New trailing columns change none of its indexes. But `--all --replace` may name one, and a dry run prints
// their bounds.
void CheckClientSchema(const CoordinatorContext& context, const std::vector<SnapshotImport>& requests) {
  const bool needs_all_columns = std::ranges::any_of(requests, [](const SnapshotImport& request) {
    return request.is_dry_run || (request.covers_all_tables && !request.replaced_dates.empty());
  });
  const auto has_layout = [&](const TableDefinition& table, const std::string& layout) {
    return !layout.empty() && DescribeTableLayout(table).starts_with(layout) &&
           (!needs_all_columns ||
            layout.starts_with(DescribeTableLayout(table, /*allows_new_columns=*/true)));
  };
  for (const auto& [name, table] : context.federation.tables) {
    const auto request = std::ranges::find(requests, name, &SnapshotImport::table);
    if (request == requests.end()
            ? !requests.front().covers_all_tables || !CanPublish(table, context.organization)
            : has_layout(table, request->table_layout))
      continue;
    throw UserError(fmt::format(
        "{} in table {}; copy the coordinator's files, or repeat the command if the policy has just changed",
        kLayoutMismatchMessage, name));
  }
}

void ImportTables(const CoordinatorContext& context, SnapshotReplicas& replicas, DeliveryTracker& tracker,
                  const DeliveryRequest& request, std::vector<AddedSnapshot>& results) {
  CheckClientSchema(context, request.imports);
  DeliveryTracker::Attempt attempt(tracker, request);
  CoordinatorContext attempt_context = context;
  attempt_context.stop_token = attempt.GetStopToken();
  const DeliveryCommitter committer(context, replicas, tracker, request);
  std::vector<std::string> warnings = committer.CheckPosition();
  const StorageWorkers& workers = replicas.RefreshWorkers();
  const bool is_dry_run = request.imports.front().is_dry_run;
  if (!is_dry_run && std::ranges::any_of(request.imports, [&](const SnapshotImport& entry) {
        return !context.federation.tables.at(entry.table).is_public;
      }))
    workers.ListStorageWorkers();  // throws before any file is read
  StorageReservation reservation = replicas.MakeReservation();
  const ImportContext import_context{attempt_context, replicas, reservation,
                                     std::chrono::milliseconds(request.timeout_ms)};
  DeliveryRecord delivery = PrepareDelivery(import_context, request.imports, results);
  std::ranges::move(warnings, std::back_inserter(results.front().warnings));
  if (is_dry_run) return;
  committer.CommitDelivery(std::move(delivery), attempt, [&](SnapshotRecord& record) {
    RaiseToPublishedBounds(import_context, record);
    CompareWithEarlierSnapshots(attempt_context, replicas, record);
  });
}

void ConfirmSnapshots(const CoordinatorContext& context, const SnapshotReplicas& replicas,
                      const std::vector<AddedSnapshot>& results) {
  std::set<std::string> list_ids;
  context.log.ReadState([&](const LogState& state) {
    for (const AddedSnapshot& result : results) {
      const LoggedSnapshot& snapshot = state.GetSnapshots().at(result.info.version);
      if (!snapshot.record->public_rows) list_ids.insert(snapshot.list_id);
    }
  });
  replicas.ConfirmSegmentLists(list_ids);
}

}  // namespace

std::vector<AddedSnapshot> AddSnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                        DeliveryTracker& tracker, const DeliveryRequest& delivery) {
  const std::vector<SnapshotImport>& requests = delivery.imports;
  for (const SnapshotImport& request : requests) {
    GetTableToPublish(context.federation, request.table, context.organization);
    if (!IsIdentifier(request.request_id)) throw UserError("the request ID is malformed");
  }
  if (requests.empty()) return {};
  context.log.CatchUp(kLogTimeout);
  const auto is_added = [&] { return FindAddedSnapshot(context, requests.front().request_id).has_value(); };
  std::vector<AddedSnapshot> results(requests.size());
  try {
    if (!is_added()) ImportTables(context, replicas, tracker, delivery, results);
  } catch (const UserError&) {
    // The log rejects this attempt if an earlier one committed at the same time.
    if (!is_added()) throw;
    results.assign(requests.size(), {});
  }
  if (requests.front().is_dry_run) return results;
  for (size_t index = 0; index < requests.size(); ++index) {
    results[index].info = FindAddedSnapshot(context, requests[index].request_id).value();
    spdlog::info("event=snapshot_added table={} version={}", requests[index].table,
                 results[index].info.version);
  }
  ConfirmSnapshots(context, replicas, results);
  return results;
}

std::vector<SnapshotInfo> ListSnapshots(const CoordinatorContext& context) {
  context.log.CatchUp(kLogTimeout);
  return context.log.ReadState([&](const LogState& state) {
    std::vector<SnapshotInfo> snapshots;
    snapshots.reserve(state.GetSnapshots().size());
    const std::set<uint64_t> approved_versions =
        state.ListVersionsPinnedByApprovals(context.federation.policy_hash);
    const SnapshotVersions latest_versions = state.GetLatestVersions(context.federation.policy_hash);
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      snapshots.push_back(DescribeSnapshot(state, version));
      snapshots.back().kept_version = snapshot.record->kept_version;
      snapshots.back().is_pinned |= approved_versions.contains(version);
      snapshots.back().is_usable = snapshot.policy_hashes.contains(context.federation.policy_hash);
      snapshots.back().is_current =
          FindVersion(latest_versions, snapshot.record->table, snapshot.owner) == version;
    }
    return snapshots;
  });
}

void DropSnapshot(const CoordinatorContext& context, uint64_t version) {
  const std::string snapshot_id = context.log.ReadState([&](const LogState& state) {
    const auto snapshot = state.GetSnapshots().find(version);
    if (snapshot == state.GetSnapshots().end() || snapshot->second.owner != context.organization) {
      throw UserError(
          fmt::format("{} has no snapshot {}; see `tercet snapshot list`", context.organization, version));
    }
    return snapshot->second.record->snapshot_id;
  });
  context.log.CommitRecord(DropRecord{snapshot_id}, kLogTimeout);
}

}  // namespace tercet
