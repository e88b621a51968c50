#include "server/coordinator/approvals/size_publisher.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "catalog/outdated_public_table.h"
#include "catalog/publisher_copy.h"
#include "common/crypto.h"
#include "common/threads.h"
#include "compiler/size_statistics.h"
#include "log/delivery_order.h"
#include "plan/plan_rewriting.h"
#include "plan/public_database.h"
#include "server/api/size_measurement.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

constexpr int64_t kMeasurementTimeoutSeconds = 1800;
constexpr std::chrono::milliseconds kWatchdogInterval{200};
// `snapshot add` and `approve` wait for the measurement, which the background loop repeats.
constexpr std::chrono::seconds kStallTimeout{10};

bool IsUsableSnapshot(const Federation& federation, const LoggedSnapshot& snapshot) {
  return snapshot.policy_hashes.contains(federation.policy_hash) && IsValidSnapshot(federation, snapshot);
}

// The snapshots of all table parts but this organization's private ones that were the latest after the entry
// `log_index`. The log keeps the metadata of dropped snapshots too. That of a public table may be outdated by
// a later policy.
SnapshotVersions SelectApprovedVersions(const CoordinatorContext& context, const LogState& state,
                                        uint64_t log_index) {
  std::map<std::pair<std::string, std::string>, DeliveryOrder> orders;  // by table and owner
  for (const auto& [version, snapshot] : state.GetSnapshots()) {
    if (snapshot.log_index <= log_index &&
        (snapshot.owner != context.organization || snapshot.record->IsPublic()))
      orders[{snapshot.record->table, snapshot.owner}].AddSnapshot(version, snapshot.record->business_date);
  }
  SnapshotVersions versions;
  for (const auto& [part, order] : orders) {
    const std::optional<uint64_t> version = order.FindLatestVersion();
    if (!version) continue;
    const LoggedSnapshot& snapshot = state.GetSnapshots().at(*version);
    const auto table = context.federation.tables.find(part.first);
    const bool is_public =
        snapshot.record->IsPublic() && table != context.federation.tables.end() && table->second.is_public;
    if (is_public || IsUsableSnapshot(context.federation, snapshot))
      versions[part.first][part.second] = *version;
  }
  return versions;
}

// The log index of the last snapshot of `owner` among `versions`; 0 if there is none.
uint64_t GetDeliveryIndex(const LogState& state, const SnapshotVersions& versions, const std::string& owner) {
  uint64_t log_index = 0;
  for (const auto& [table, version] : SelectOwnerVersions(versions, owner))
    log_index = std::max(log_index, state.GetSnapshots().at(version).log_index);
  return log_index;
}

// Removes from `versions` the snapshots that the current policy does not accept. Returns the latest of them
// for each table that has no other.
std::map<std::string, LoggedSnapshot> ExtractOutdatedSnapshots(const CoordinatorContext& context,
                                                               SnapshotVersions& versions) {
  return context.log.ReadState([&](const LogState& state) {
    std::map<std::string, LoggedSnapshot> outdated;
    for (const auto& [table, parts] : std::exchange(versions, {})) {
      for (const auto& [owner, version] : parts) {
        const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
        if (IsUsableSnapshot(context.federation, snapshot)) {
          versions[table][owner] = version;
        } else if (snapshot.log_index >= outdated[table].log_index) {
          outdated[table] = snapshot;
        }
      }
      if (versions.contains(table)) outdated.erase(table);
    }
    return outdated;
  });
}

// This organization's manifests among `versions`, with the public tables and the other manifests that it saw
// when it approved. No other organization can therefore choose what later measurements count. A late owner's
// part is assumed to be large.
CatalogContent LoadListingCatalog(const CoordinatorContext& context, const SnapshotVersions& versions,
                                  SnapshotVersions approved_versions) {
  const std::map<std::string, LoggedSnapshot> outdated = ExtractOutdatedSnapshots(context, approved_versions);
  for (const auto& [table, version] : SelectOwnerVersions(versions, context.organization)) {
    if (!context.federation.tables.at(table).is_public)
      approved_versions[table][context.organization] = version;
  }
  CatalogContent content = LoadCatalogContent(context, approved_versions);
  for (const auto& [name, snapshot] : outdated) {
    const SnapshotRecord& record = *snapshot.record;
    const TableDefinition& table = context.federation.tables.at(name);
    if (record.public_rows) {
      content.public_rows[name] = AdaptPublicRows(*record.public_rows, record.column_names, table);
    } else if (record.public_segments) {
      content.public_statistics[name] =
          AdaptPublicStatistics(record.public_segments->statistics, record.column_names, table);
    }
  }
  constexpr uint64_t kAssumedRowCount = 1 << 24;
  constexpr uint64_t kAssumedStringLength = 16;
  for (const auto& [name, table] : context.federation.tables) {
    Manifest assumed{kAssumedRowCount, std::vector(table.keys.size(), kAssumedRowCount),
                     std::vector(table.columns.size(), ColumnBounds{.max_length = kAssumedStringLength})};
    for (size_t column = 0; content.manifests.contains(name) && column < assumed.columns.size(); ++column)
      assumed.columns[column].has_few_values =
          content.manifests.at(name).begin()->second.columns.at(column).has_few_values;
    for (const std::string& owner : table.owners) content.manifests[name].emplace(owner, assumed);
  }
  return content;
}

// The SQL that is measured for the approved text `sql`. A recipient must not choose what is counted, so a
// template is measured only with the owner's own business date as its one argument. Empty for any other
// template.
std::string BindBusinessDate(const std::string& sql, const std::map<uint64_t, LoggedSnapshot>& snapshots) {
  std::string business_date;
  for (const auto& [version, snapshot] : snapshots)
    business_date = std::max(business_date, snapshot.record->business_date);
  try {
    const std::optional<QueryTemplate> query_template = ParseTemplate(sql);
    return query_template ? query_template->BindArguments({{"as_of", business_date}}) : sql;
  } catch (const UserError&) {
    return "";
  }
}

// Whether `approval` pins another private snapshot of its owner than the one among `versions`.
bool PinsOtherSnapshot(const LogState& state, const Approval& approval, const SnapshotVersions& versions) {
  return std::ranges::any_of(
      SelectOwnerVersions(approval.query.required_versions, approval.owner), [&](const auto& entry) {
        const auto& [table, version] = entry;
        const auto snapshot = state.GetSnapshots().find(version);
        const bool is_public = snapshot != state.GetSnapshots().end() && snapshot->second.record->IsPublic();
        return !is_public && FindVersion(versions, table, approval.owner) != version;
      });
}

// The texts of this organization's standing approvals.
std::set<std::string> ListApprovedTexts(const CoordinatorContext& context) {
  return context.log.ReadState([&](const LogState& state) {
    std::set<std::string> texts;
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      if (approval->owner == context.organization && !approval->IsExpiredAt(std::time(nullptr)))
        texts.insert(approval->query.sql);
    }
    return texts;
  });
}

SizeNoise DrawNoise() {
  SizeNoise noise;
  FillRandomBytes(std::as_writable_bytes(std::span(&noise, 1)));
  return noise;
}

}  // namespace

std::map<uint64_t, LoggedSnapshot> SizePublisher::ListReadableSnapshots(
    const SnapshotVersions& versions) const {
  const std::set<std::string> lost_ids = replicas_.GetHealth().lost_snapshot_ids;
  return context_.log.ReadState([&](const LogState& state) {
    std::map<uint64_t, LoggedSnapshot> snapshots;
    for (const auto& [table, version] : SelectOwnerVersions(versions, context_.organization)) {
      const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
      if (!snapshot.record->IsPublic() && !snapshot.is_dropped &&
          !lost_ids.contains(snapshot.record->snapshot_id))
        snapshots[version] = snapshot;
    }
    return snapshots;
  });
}

std::vector<SizePublisher::OwnStatistic> SizePublisher::ListOwnStatistics(
    const CatalogContent& content, const SnapshotVersions& versions,
    const std::set<std::string>& queries) const {
  const std::string& owner = context_.organization;
  const OwnerVersions own_versions = SelectOwnerVersions(versions, owner);
  const std::map<uint64_t, LoggedSnapshot> snapshots = ListReadableSnapshots(versions);
  // Empty if this organization has no part of the relation, or cannot read one.
  const auto select_inputs = [&](const PlanPtr& relation) -> OwnerVersions {
    OwnerVersions inputs;
    for (const auto& [table, columns] : ListScannedColumns(relation)) {
      if (GetSchemaTableName(table) != table) return {};
      if (std::ranges::count(context_.federation.tables.at(table).owners, owner) == 0) continue;
      if (!own_versions.contains(table) || !snapshots.contains(own_versions.at(table))) return {};
      inputs[table] = own_versions.at(table);
    }
    return inputs;
  };
  const Catalog catalog = AddPublisherCopies(MakeCatalog(context_.federation, content));
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  std::vector<OwnStatistic> statistics;
  for (const std::string& sql : queries) {
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql)) {
      OwnerVersions inputs = select_inputs(statistic.relation);
      if (inputs.empty() || DeriveSizeBound(statistic, owner, analyzer) <= GetSizeBoundFloor(statistic.kind))
        continue;
      statistics.push_back(
          {statistic.id, statistic.kind, std::move(inputs), sql,
           DescribeSizeStatistic(statistic, catalog.federation),
           MakeSizeStatistic(SizeKind::kPairCount, statistic.relation, statistic.key, analyzer).id});
    }
  }
  return statistics;
}

std::vector<std::optional<uint64_t>> SizePublisher::RunJob(const CatalogContent& content,
                                                           const SnapshotVersions& versions,
                                                           const std::vector<OwnStatistic>& statistics,
                                                           const std::function<bool()>& is_obsolete) {
  const std::map<uint64_t, LoggedSnapshot> snapshots = ListReadableSnapshots(versions);
  SizeJobParameters parameters{.catalog = content,
                               .owner = context_.organization,
                               .worker_count = std::max<size_t>(context_.ListLiveWorkers().size(), 1),
                               .policy_hash = context_.federation.policy_hash};
  std::map<uint64_t, std::string> list_ids;  // by version
  for (const OwnStatistic& statistic : statistics) {
    parameters.statistic_ids.push_back(statistic.id);
    if (std::ranges::count(parameters.queries, statistic.sql) == 0)
      parameters.queries.push_back(statistic.sql);
    for (const auto& [table, version] : statistic.versions) {
      if (!snapshots.contains(version))
        throw EnvironmentError("a snapshot of table " + table + " was dropped during its measurement");
      if (list_ids.emplace(version, snapshots.at(version).list_id).second)
        parameters.snapshots[table] =
            SerializeSnapshot(replicas_.LoadSnapshot(snapshots.at(version).record->snapshot_id));
    }
  }
  const std::shared_ptr<const SizeJob> job = MakeSizeJob(context_.federation, parameters);
  LocalJobRequest request{.job_id = "sizes." + EncodeHex(GenerateRandomBytes(8)),
                          .job = job,
                          .kind = std::string(kSizeJobKind),
                          .parameters = std::string(EncodeBody(parameters).payload.GetBytes()),
                          .outputs = {job->GetOutput()}};
  request.stall_timeout = kStallTimeout;
  // The job would wait indefinitely for the segments of a snapshot that is dropped, compacted or lost.
  std::stop_source job_stop;
  const std::stop_callback forward_stop(context_.stop_token, [&] { job_stop.request_stop(); });
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    while (SleepFor(kWatchdogInterval, stop_token)) {
      if (is_obsolete()) job_stop.request_stop();
      std::map<uint64_t, LoggedSnapshot> current = ListReadableSnapshots(versions);
      for (const auto& [version, list_id] : list_ids) {
        if (current[version].list_id != list_id) job_stop.request_stop();
      }
    }
  });
  const std::filesystem::path parent_directory = context_.state_directory / "incoming";  // may be encrypted
  GetSystemFileSystem().CreateDirectories(parent_directory);
  const TemporaryDirectory directory(parent_directory);
  const std::filesystem::path path = directory.GetPath() / "counts";
  try {
    CopyWorkerFile(context_.transport, context_.runtime.RunLocalJob(request, job_stop.get_token()).front(),
                   path, job_stop.get_token());
  } catch (const std::exception&) {
    context_.runtime.ReleaseLocalJob(request.job_id);
    throw;
  }
  context_.runtime.ReleaseLocalJob(request.job_id);
  return job->ReadCounts(path);
}

void SizePublisher::MeasureBounds(const CatalogContent& content, const SnapshotVersions& versions,
                                  const std::vector<OwnStatistic>& statistics,
                                  const std::function<bool()>& is_obsolete) {
  const std::string& owner = context_.organization;
  SizeBounds published = context_.log.ReadState(
      [&](const LogState& state) { return state.GetSizeRecords().SelectBounds(versions, state.GetIndex()); });
  std::vector<OwnStatistic> missing;
  for (const OwnStatistic& statistic : statistics) {
    const MeasurementKey key{statistic.id, statistic.versions};
    if (published[statistic.id].contains(owner)) bounds_[key] = published[statistic.id][owner];
    if (!bounds_.contains(key) && std::ranges::count(missing, statistic.id, &OwnStatistic::id) == 0)
      missing.push_back(statistic);
  }
  if (missing.empty()) return;
  const auto start_time = std::chrono::steady_clock::now();
  const std::vector<std::optional<uint64_t>> counts = RunJob(content, versions, missing, is_obsolete);
  for (size_t index = 0; index < missing.size(); ++index) {
    const OwnStatistic& statistic = missing[index];
    const uint64_t previous_bound = context_.log.ReadState(
        [&](const LogState& state) { return state.GetSizeRecords().GetLargestBound(owner, statistic.id); });
    std::optional<uint64_t>& bound = bounds_[{statistic.id, statistic.versions}];
    if (const std::optional<uint64_t> count = counts[index])
      bound = ChooseSizeBound(statistic.kind, *count, previous_bound, DrawNoise());
  }
  // In a small relation, the largest group could be that of one selected customer.
  for (const OwnStatistic& statistic : missing) {
    if (statistic.kind != SizeKind::kMaxGroupSize) continue;
    const auto pair_bound = bounds_.find({statistic.pair_count_id, statistic.versions});
    if (pair_bound == bounds_.end() || pair_bound->second <= kSizeBoundFloor)
      bounds_[{statistic.id, statistic.versions}].reset();
  }
  spdlog::info("event=sizes_measured statistic_count={} seconds={:.1f}", missing.size(),
               std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
}

void SizePublisher::PublishBounds() {
  if (context_.federation.size_disclosure != SizeDisclosure::kApprovedQueries) return;
  const std::scoped_lock lock(mutex_);
  const uint64_t log_index = context_.log.GetIndex();
  if (log_index == published_index_) return;
  const SnapshotVersions latest_versions = SelectVersions(context_);
  const OwnerVersions own_versions = SelectOwnerVersions(latest_versions, context_.organization);
  std::set<std::string> states = {PublishForVersions(latest_versions, /*last_approval_index=*/UINT64_MAX)};
  // A late or corrected delivery is read with the snapshots of its own date.
  const std::set<std::string> dates = context_.log.ReadState([&](const LogState& state) {
    std::set<std::string> result;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner == context_.organization && !snapshot.is_dropped &&
          !snapshot.record->business_date.empty())
        result.insert(snapshot.record->business_date);
    }
    return result;
  });
  for (const std::string& date : dates | std::views::reverse) {
    const SnapshotVersions versions = SelectVersions(context_, {}, date);
    if (SelectOwnerVersions(versions, context_.organization) == own_versions) continue;
    states.insert(PublishForVersions(versions, context_.log.ReadState([&](const LogState& state) {
      return GetDeliveryIndex(state, versions, context_.organization);
    })));
  }
  published_index_ = log_index;
  if (std::exchange(published_states_, states) == states) return;
  std::erase_if(bounds_,
                [&](const auto& entry) { return !std::ranges::includes(own_versions, entry.first.second); });
}

std::string SizePublisher::PublishForVersions(const SnapshotVersions& versions,
                                              uint64_t last_approval_index) {
  const std::string& owner = context_.organization;
  SizeRecord record{.policy_hash = context_.federation.policy_hash};
  record.versions = SelectOwnerVersions(versions, owner);
  std::map<uint64_t, std::set<std::string>> texts_by_index;
  uint64_t approval_index = 0;
  const bool is_measured = context_.log.ReadState([&](const LogState& state) {
    for (const Approval* approval : state.GetApprovals().ListApprovals(context_.federation.policy_hash)) {
      if (approval->owner != owner || approval->IsExpiredAt(std::time(nullptr)) ||
          approval->first_index > last_approval_index)
        continue;
      approval_index = std::max(approval_index, approval->first_index);
      if (!approval->query.sql.empty() && !PinsOtherSnapshot(state, *approval, versions))
        texts_by_index[approval->base_index].insert(approval->query.sql);
    }
    record.base_index = std::min(state.GetIndex(), last_approval_index);
    return state.GetSizeRecords().IsMeasured(owner, versions, approval_index,
                                             context_.federation.policy_hash);
  });
  if (approval_index == 0 || (is_measured && last_approval_index != UINT64_MAX)) return "";
  std::map<SnapshotVersions, std::set<std::string>> texts;  // by SelectApprovedVersions
  context_.log.ReadState([&](const LogState& state) {
    for (auto& [log_index, group] : texts_by_index)
      texts[SelectApprovedVersions(context_, state, log_index)].merge(group);
  });
  std::string state_text = nlohmann::json::array({record.versions, texts, approval_index}).dump();
  if (published_states_.contains(state_text)) return state_text;

  SizeBounds published = context_.log.ReadState(
      [&](const LogState& state) { return state.GetSizeRecords().SelectBounds(versions, state.GetIndex()); });
  const std::map<uint64_t, LoggedSnapshot> snapshots = ListReadableSnapshots(versions);
  for (const auto& [approved_versions, group] : texts) {
    std::set<std::string> queries;
    for (const std::string& sql : group) queries.insert(BindBusinessDate(sql, snapshots));
    const CatalogContent content = LoadListingCatalog(context_, versions, approved_versions);
    const std::vector<OwnStatistic> statistics = ListOwnStatistics(content, versions, queries);
    MeasureBounds(content, versions, statistics,
                  [&] { return !std::ranges::includes(ListApprovedTexts(context_), group); });
    for (const OwnStatistic& statistic : statistics) {
      const std::optional<uint64_t> bound = bounds_.at({statistic.id, statistic.versions});
      if (!bound || !published[statistic.id].emplace(owner, *bound).second) continue;
      const auto tables = std::views::keys(statistic.versions);
      record.sizes.push_back({statistic.id, {tables.begin(), tables.end()}, *bound});
    }
  }
  if (!is_measured || !record.sizes.empty()) context_.log.CommitRecord(record, kLogTimeout);
  return state_text;
}

std::vector<std::vector<SizeBoundInfo>> SizePublisher::DescribeBounds(const std::vector<QueryText>& queries,
                                                                      const std::stop_token& stop_token) {
  if (queries.empty() || context_.federation.size_disclosure != SizeDisclosure::kApprovedQueries)
    return std::vector<std::vector<SizeBoundInfo>>(queries.size());
  const std::scoped_lock lock(mutex_);
  const uint64_t start_index = context_.log.GetIndex();
  const SnapshotVersions versions = SelectVersions(context_);
  const CatalogContent content =
      LoadListingCatalog(context_, versions, context_.log.ReadState([&](const LogState& state) {
        return SelectApprovedVersions(context_, state, state.GetIndex());
      }));
  const std::map<uint64_t, LoggedSnapshot> snapshots = ListReadableSnapshots(versions);
  std::vector<std::string> texts;
  texts.reserve(queries.size());
  for (const QueryText& query : queries) texts.push_back(BindBusinessDate(query.sql, snapshots));
  const std::vector<OwnStatistic> statistics =
      ListOwnStatistics(content, versions, {texts.begin(), texts.end()});
  MeasureBounds(content, versions, statistics, [&] {
    return stop_token.stop_requested() || context_.log.ReadState([&](const LogState& state) {
      return GetDeliveryIndex(state, state.GetLatestVersions(context_.federation.policy_hash),
                              context_.organization) > start_index;
    });
  });
  std::vector<std::vector<SizeBoundInfo>> infos(queries.size());
  for (size_t index = 0; index < queries.size(); ++index) {
    for (const OwnStatistic& statistic : statistics) {
      const std::optional<uint64_t> bound = bounds_.at({statistic.id, statistic.versions});
      if (bound && statistic.sql == texts[index]) infos[index].push_back({statistic.description, *bound});
    }
  }
  return infos;
}

std::set<std::string> ListMeasuringOwners(const CoordinatorContext& context, const BatchRecord* batch) {
  if (context.federation.size_disclosure != SizeDisclosure::kApprovedQueries) return {};
  std::set<std::string> sql_hashes;
  if (batch != nullptr)
    std::ranges::transform(batch->queries, std::inserter(sql_hashes, sql_hashes.end()), ComputeApprovalHash);
  const SnapshotVersions latest_versions = SelectVersions(context);
  const SnapshotVersions dated_versions =
      SelectVersions(context, {}, batch != nullptr ? batch->business_date : "");
  const int64_t now = std::time(nullptr);
  return context.log.ReadState([&](const LogState& state) {
    std::set<std::string> owners;
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      const bool is_needed = batch == nullptr || (sql_hashes.contains(approval->query.sql_hash) &&
                                                  !batch->absent_owners.contains(approval->owner));
      // An earlier date is measured for the approvals that precede its delivery.
      const SnapshotVersions& versions =
          approval->first_index < GetDeliveryIndex(state, dated_versions, approval->owner) ? dated_versions
                                                                                           : latest_versions;
      if (!is_needed || approval->IsExpiredAt(now) ||
          state.GetSizeRecords().IsMeasured(approval->owner, versions, approval->first_index,
                                            context.federation.policy_hash))
        continue;
      int64_t start_time = approval->unix_time;
      for (const auto& [table, version] : SelectOwnerVersions(versions, approval->owner))
        start_time = std::max(start_time, state.GetSnapshots().at(version).unix_time);
      if (now < start_time + kMeasurementTimeoutSeconds) owners.insert(approval->owner);
    }
    return owners;
  });
}

}  // namespace tercet
