// A worker's replicas of segments and segment lists. The coordinator decides what it holds.
#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <thread>

#include "local/snapshot/segment_store.h"
#include "server/api/worker_protocol.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// Thread-safe.
class SnapshotStorage {
 public:
  // Registers its handlers.
  SnapshotStorage(Transport& transport, const std::filesystem::path& state_directory,
                  std::chrono::milliseconds scrub_interval);

  SegmentStore& GetSegmentStore() { return segments_; }

 private:
  void StoreSegment(const SegmentCopy& copy);
  Message ReadPublicChunk(const std::string& segment_id, uint64_t offset);
  std::string ReadSegmentList(const std::string& snapshot_id) const;
  StorageInventory GetInventory() const;
  void RemoveItems(const StorageInventory& items);
  // Removes the segment if it is corrupt, so that the coordinator restores it from the other replica.
  void ScrubSegment(const std::string& segment_id);
  void ScrubSegments(std::chrono::milliseconds interval, const std::stop_token& stop_token);

  Transport& transport_;
  const std::filesystem::path incoming_directory_;
  SegmentStore segments_;
  ChecksummedStore segment_lists_;
  std::mutex mutex_;
  std::set<std::string> public_segment_ids_;
  std::jthread scrub_thread_;
};

}  // namespace tercet
