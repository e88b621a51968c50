// A worker's replicas of segments and segment lists. The coordinator decides what it holds.
#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "common/directory_lock.h"
#include "local/snapshot/segment_store.h"
#include "server/api/worker_protocol.h"
#include "server/storage/checksummed_store.h"
#include "server/worker/watched_calls.h"

namespace tercet {

// Thread-safe.
class SnapshotStorage {
 public:
  // Registers its handlers.
  SnapshotStorage(Transport& transport, WatchedCalls& watched_calls,
                  const std::filesystem::path& state_directory, std::string failure_domain,
                  std::chrono::milliseconds scrub_interval);

  SegmentStore& GetSegmentStore() { return segments_; }

 private:
  void StoreSegment(const SegmentCopy& copy);
  Message ReadPublicChunk(const std::string& segment_id, uint64_t offset);
  std::set<std::string> StoreSegmentList(const SegmentList& list);
  void ConfirmSegmentLists(const std::set<std::string>& list_ids);
  std::string ReadSegmentList(const std::string& snapshot_id) const;
  RowDigests ExchangeRowDigests(const RowDigests& digests);
  StorageInventory GetInventory(const WorkerRoster& roster);
  void RemoveItems(const StorageRemoval& removal);
  // Excludes the segment's other writers, removers and verifiers.
  std::unique_lock<std::mutex> LockSegment(const std::string& segment_id);
  // Like LockSegment, and protects the segment from the removals of all earlier fences.
  std::unique_lock<std::mutex> UseSegment(const std::string& segment_id);
  // Removes the segment if it is corrupt, and omits it from the inventory while it is unreadable, so that the
  // coordinator restores it from the other replica. Returns whether it is intact. Requires LockSegment.
  bool VerifySegment(const std::string& segment_id);
  void ScrubSegment(const std::string& segment_id);
  void ScrubSegments(std::chrono::milliseconds interval, const std::stop_token& stop_token);

  Transport& transport_;
  const std::filesystem::path state_directory_;
  const std::string failure_domain_;
  const DirectoryLock segment_directory_lock_;  // it may be a link, or a mount
  const std::filesystem::path incoming_directory_;
  const std::string incarnation_;
  SegmentStore segments_;
  ChecksummedStore segment_lists_;
  ChecksummedStore pending_lists_;  // an empty value for each pending list
  ChecksummedStore row_digests_;
  RosterStore roster_;
  std::array<std::mutex, 64> segment_mutexes_;  // by the hash of the ID; locked before mutex_
  std::mutex mutex_;
  uint64_t use_count_ = 0;
  std::map<std::string, uint64_t> last_uses_;  // by segment ID: use_count_ after its last use
  std::set<std::string> unreadable_segment_ids_;
  std::set<std::string> public_segment_ids_;
  std::jthread scrub_thread_;
};

}  // namespace tercet
