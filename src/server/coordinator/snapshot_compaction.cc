#include "server/coordinator/snapshot_compaction.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/crypto.h"
#include "common/threads.h"
#include "server/coordinator/domain_tables.h"
#include "server/coordinator/logged_catalog.h"
#include "server/coordinator/snapshot_job_runner.h"

namespace tercet {
namespace {

// The log shows each compaction, so its trigger must not depend on the rows (I2).
constexpr uint64_t kAppendsPerCompaction = 7;
constexpr std::chrono::milliseconds kInterruptionCheckInterval{200};

}  // namespace

void SnapshotCompactor::CompactSnapshots() {
  for (const auto& [name, table] : context_.federation.tables) {
    const std::optional<LoggedSnapshot> snapshot =
        table.is_public ? std::nullopt : FindLatestSnapshot(context_, name, context_.organization);
    if (!snapshot || examined_list_ids_.contains(snapshot->list_id) || !CanCompact(*snapshot)) continue;
    try {
      Snapshot base = replicas_.LoadSnapshot(snapshot->record->snapshot_id);
      if (base.append_count >= kAppendsPerCompaction) CompactSnapshot(*snapshot, std::move(base));
    } catch (const UserError& error) {
      spdlog::warn("event=compaction_skipped table={} cause={:?}", name, error.what());
    }
    examined_list_ids_.insert(snapshot->list_id);
  }
}

bool SnapshotCompactor::CanCompact(const LoggedSnapshot& snapshot) const {
  const std::optional<LoggedSnapshot> latest =
      FindLatestSnapshot(context_, snapshot.record->table, snapshot.owner);
  return latest && latest->list_id == snapshot.list_id &&
         std::time(nullptr) >= snapshot.unix_time + delay_.count() &&
         context_.log.ReadState([](const LogState& state) { return state.GetUnfinishedBatchIds().empty(); });
}

void SnapshotCompactor::CompactSnapshot(const LoggedSnapshot& snapshot, Snapshot base) {
  const auto suspension = replicas_.SuspendGarbageCollection();
  replicas_.RequireSegments(snapshot);
  SnapshotRequest request{.table = snapshot.record->table,
                          .owner = snapshot.owner,
                          .worker_count = ListStorageWorkers(context_).size(),
                          .base = std::move(base),
                          .rewrites_base = true};
  const CatalogContent catalog = LoadDomainTables(context_, replicas_, {}, request);
  std::stop_source job_stop;
  const std::stop_callback forward_stop(context_.stop_token, [&] { job_stop.request_stop(); });
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    try {
      while (SleepFor(kInterruptionCheckInterval, stop_token) && CanCompact(snapshot))
        replicas_.RequireSegments(snapshot);
    } catch (const std::exception& error) {
      spdlog::debug("event=compaction_interrupted cause={:?}", error.what());
    }
    job_stop.request_stop();
  });
  Snapshot compacted = BuildSnapshot(MakeCatalog(context_.federation, catalog), request, {},
                                     WorkerJobRunner{context_, catalog, job_stop.get_token()})
                           .snapshot;
  Check(CountSnapshotRows(compacted) == CountSnapshotRows(*request.base),
        "a compaction changed the row count");
  compacted.manifest = request.base->manifest;
  const CompactionRecord record{snapshot.record->snapshot_id, EncodeHex(GenerateRandomBytes(16))};
  replicas_.StoreSegmentList(record.list_id, compacted);
  context_.log.CommitRecord(record, kSnapshotCommitTimeout);
  spdlog::info("event=snapshot_compacted table={}", request.table);
}

}  // namespace tercet
