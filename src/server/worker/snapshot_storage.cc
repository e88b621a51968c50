#include "server/worker/snapshot_storage.h"

#include <spdlog/spdlog.h>

#include "common/threads.h"

namespace tercet {

SnapshotStorage::SnapshotStorage(Transport& transport, const std::filesystem::path& state_directory,
                                 std::chrono::milliseconds scrub_interval)
    : transport_(transport),
      incoming_directory_(state_directory / "incoming"),
      segments_(state_directory / "segments"),
      segment_lists_(state_directory / "segment_lists") {
  GetSystemFileSystem().Remove(incoming_directory_);
  GetSystemFileSystem().CreateDirectories(incoming_directory_);
  ServeMethod(transport, kStoreSegment, [this](const SegmentCopy& copy) { StoreSegment(copy); });
  ServeMethod(transport, kStoreSegmentList,
              [this](const SegmentList& list) { segment_lists_.WriteValue(list.snapshot_id, list.text); });
  ServeMethod(transport, kReadSegmentList, [this](const std::string& id) { return ReadSegmentList(id); });
  ServeMethod(transport, kGetInventory, [this](NoBody) { return GetInventory(); });
  ServeMethod(transport, kRemoveStoredItems, [this](const StorageInventory& items) { RemoveItems(items); });
  ServeMethod(transport, kScrubSegments, [this](NoBody) {
    for (const std::string& segment_id : segments_.ListSegments()) ScrubSegment(segment_id);
  });
  scrub_thread_ = std::jthread([this, scrub_interval](const std::stop_token& stop_token) {
    ScrubSegments(scrub_interval, stop_token);
  });
}

void SnapshotStorage::StoreSegment(const SegmentCopy& copy) {
  if (segments_.VerifySegment(copy.segment_id)) return;
  const TemporaryDirectory directory(incoming_directory_);
  const std::filesystem::path file = directory.GetPath() / "segment";
  CopyWorkerFile(transport_, copy.source, file, {});
  segments_.AddSegment(copy.segment_id, file);
}

std::string SnapshotStorage::ReadSegmentList(const std::string& snapshot_id) const {
  std::optional<std::string> text = segment_lists_.ReadValue(snapshot_id);
  if (!text) throw EnvironmentError("the worker has no intact segment list of snapshot " + snapshot_id);
  return std::move(*text);
}

StorageInventory SnapshotStorage::GetInventory() const {
  StorageInventory inventory;
  for (const std::string& snapshot_id : segment_lists_.ListKeys()) {
    if (segment_lists_.ReadValue(snapshot_id)) inventory.snapshot_ids.insert(snapshot_id);
  }
  for (const std::string& segment_id : segments_.ListSegments()) inventory.segment_ids.insert(segment_id);
  return inventory;
}

void SnapshotStorage::RemoveItems(const StorageInventory& items) {
  for (const std::string& segment_id : items.segment_ids) segments_.RemoveSegment(segment_id);
  for (const std::string& snapshot_id : items.snapshot_ids) segment_lists_.RemoveValue(snapshot_id);
}

void SnapshotStorage::ScrubSegment(const std::string& segment_id) {
  if (segments_.VerifySegment(segment_id) || !segments_.HasSegment(segment_id)) return;
  spdlog::error("event=segment_corrupt segment={}", segment_id);
  segments_.RemoveSegment(segment_id);
}

void SnapshotStorage::ScrubSegments(std::chrono::milliseconds interval, const std::stop_token& stop_token) {
  for (size_t turn = 0; SleepFor(interval, stop_token); ++turn) {
    try {
      const std::vector<std::string> segment_ids = segments_.ListSegments();
      if (!segment_ids.empty()) ScrubSegment(segment_ids[turn % segment_ids.size()]);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=scrub_failed cause={:?}", error.what());
    }
  }
}

}  // namespace tercet
