#include "server/worker/snapshot_storage.h"

#include <spdlog/spdlog.h>

#include "common/crypto.h"
#include "common/threads.h"

namespace tercet {

namespace {

constexpr uint64_t kChunkBytes = 8 << 20;

// The request's header has the segment's ID and an offset. The response is a chunk, and its header the file's
// size.
constexpr MessageType kReadPublicSegment{.name = "public.read_segment",
                                         .sender_roles = {Role::kWorker},
                                         .request_class = EgressClass::kControl,
                                         .response_class = EgressClass::kControl,
                                         .has_bulk_response = true};

void CopyPublicSegment(Transport& transport, const SegmentCopy& copy, const std::filesystem::path& target) {
  constexpr std::chrono::seconds kChunkTimeout{120};
  const std::unique_ptr<WritableFile> file =
      GetSystemFileSystem().OpenForWriting(target, WriteMode::kTruncate);
  for (uint64_t offset = 0, size = 1; offset < size;) {
    Message request;
    request.header = {{"id", copy.segment_id}, {"offset", offset}};
    const Message response = transport.Call({copy.publisher, copy.source.address}, kReadPublicSegment,
                                            std::move(request), {.timeout = kChunkTimeout});
    file->Append(response.payload.GetBytes());
    offset += response.payload.size();
    size = ConvertBody<uint64_t>(response.header);
  }
}

}  // namespace

SnapshotStorage::SnapshotStorage(Transport& transport, WatchedCalls& watched_calls,
                                 const std::filesystem::path& state_directory, std::string failure_domain,
                                 std::chrono::milliseconds scrub_interval)
    : transport_(transport),
      state_directory_(state_directory),
      failure_domain_(std::move(failure_domain)),
      segment_directory_lock_(state_directory / "segments"),
      incoming_directory_(state_directory / "incoming"),
      incarnation_(EncodeHex(GenerateRandomBytes(16))),
      segments_(state_directory / "segments"),
      segment_lists_(state_directory / "segment_lists"),
      pending_lists_(state_directory / "pending_lists"),
      row_digests_(state_directory / "row_digests"),
      roster_(state_directory) {
  GetSystemFileSystem().Remove(incoming_directory_);
  for (const char* name : {"incoming", "segment_lists", "pending_lists", "row_digests"})
    GetSystemFileSystem().CreateDirectories(state_directory / name);
  GetSystemFileSystem().Sync(state_directory);  // an earlier process may have stopped before its sync
  watched_calls.ServeWatchedMethod(kStoreSegment, [this](const SegmentCopy& copy) { StoreSegment(copy); });
  ServeMethod(transport, kStoreSegmentList,
              [this](const SegmentList& list) { return StoreSegmentList(list); });
  ServeMethod(transport, kConfirmSegmentLists,
              [this](const std::set<std::string>& list_ids) { ConfirmSegmentLists(list_ids); });
  ServeMethod(transport, kReadSegmentList, [this](const std::string& id) { return ReadSegmentList(id); });
  ServeMethod(transport, kExchangeRowDigests,
              [this](const RowDigests& digests) { return ExchangeRowDigests(digests); });
  ServeMethod(transport, kGetInventory, [this](const WorkerRoster& roster) { return GetInventory(roster); });
  ServeMethod(transport, kRemoveStoredItems, [this](const StorageRemoval& removal) { RemoveItems(removal); });
  ServeMethod(transport, kPublishSegments, [this](const std::set<std::string>& segment_ids) {
    const std::scoped_lock lock(mutex_);
    public_segment_ids_.insert(segment_ids.begin(), segment_ids.end());
  });
  transport.RegisterHandler(kReadPublicSegment, [this](const Request& request) {
    return ReadPublicChunk(request.header.at("id"), request.header.at("offset"));
  });
  ServeMethod(transport, kScrubSegments, [this](const std::string& previous_id) {
    constexpr std::chrono::seconds kCallDuration{5};
    const auto deadline = std::chrono::steady_clock::now() + kCallDuration;
    std::vector<std::string> segment_ids = segments_.ListSegments();
    std::ranges::sort(segment_ids);
    for (const std::string& segment_id : segment_ids) {
      if (segment_id <= previous_id) continue;
      ScrubSegment(segment_id);
      if (std::chrono::steady_clock::now() > deadline) return segment_id;
    }
    GetSystemFileSystem().Sync(state_directory_ / "segments");
    return std::string();
  });
  scrub_thread_ = std::jthread([this, scrub_interval](const std::stop_token& stop_token) {
    ScrubSegments(scrub_interval, stop_token);
  });
}

void SnapshotStorage::StoreSegment(const SegmentCopy& copy) {
  if (const auto lock = UseSegment(copy.segment_id); VerifySegment(copy.segment_id)) {
    // The call that stored it may have failed, or its process may have stopped, before this sync.
    GetSystemFileSystem().Sync(state_directory_ / "segments");
    return;
  }
  const TemporaryDirectory directory(incoming_directory_);
  const std::filesystem::path file = directory.GetPath() / "segment";
  copy.publisher.empty() ? CopyWorkerFile(transport_, copy.source, file, {})
                         : CopyPublicSegment(transport_, copy, file);
  const auto segment_lock = UseSegment(copy.segment_id);
  segments_.AddSegment(copy.segment_id, file);
  const std::scoped_lock lock(mutex_);
  unreadable_segment_ids_.erase(copy.segment_id);
}

std::set<std::string> SnapshotStorage::StoreSegmentList(const SegmentList& list) {
  if (list.is_pending) pending_lists_.WriteValue(list.snapshot_id, "");
  segment_lists_.WriteValue(list.snapshot_id, list.text);
  std::set<std::string> stored_ids;
  for (const std::string& segment_id : list.segment_ids) {
    if (!segments_.HasSegment(segment_id)) continue;
    if (const auto lock = UseSegment(segment_id); segments_.HasSegment(segment_id))
      stored_ids.insert(segment_id);
  }
  if (!stored_ids.empty()) GetSystemFileSystem().Sync(state_directory_ / "segments");
  const std::scoped_lock lock(mutex_);
  for (const std::string& segment_id : unreadable_segment_ids_) stored_ids.erase(segment_id);
  return stored_ids;
}

void SnapshotStorage::ConfirmSegmentLists(const std::set<std::string>& list_ids) {
  for (const std::string& list_id : list_ids) pending_lists_.RemoveValue(list_id);
  GetSystemFileSystem().Sync(state_directory_ / "pending_lists");
}

Message SnapshotStorage::ReadPublicChunk(const std::string& segment_id, uint64_t offset) {
  if (const std::scoped_lock lock(mutex_); !public_segment_ids_.contains(segment_id))
    throw EnvironmentError("the segment is not published");
  const std::unique_ptr<ReadableFile> file =
      GetSystemFileSystem().OpenForReading(segments_.GetSegmentPath(segment_id));
  Message response{.payload =
                       Payload(file->ReadRange(offset, std::min(kChunkBytes, file->GetSize() - offset)))};
  response.header = file->GetSize();
  return response;
}

std::string SnapshotStorage::ReadSegmentList(const std::string& snapshot_id) const {
  std::optional<std::string> text = segment_lists_.ReadValue(snapshot_id);
  if (!text) throw EnvironmentError("the worker has no intact segment list of snapshot " + snapshot_id);
  return std::move(*text);
}

RowDigests SnapshotStorage::ExchangeRowDigests(const RowDigests& digests) {
  RowDigests requested_digests;
  for (const auto& [snapshot_id, digest] : digests) {
    const std::optional<std::string> stored_digest = row_digests_.ReadRestorableValue(snapshot_id);
    if (digest.empty() && stored_digest) requested_digests[snapshot_id] = *stored_digest;
    if (!digest.empty() && stored_digest != digest) row_digests_.WriteValue(snapshot_id, digest);
  }
  return requested_digests;
}

StorageInventory SnapshotStorage::GetInventory(const WorkerRoster& roster) {
  StorageInventory inventory{.roster = roster_.MergeRoster(roster), .failure_domain = failure_domain_};
  std::unique_lock lock(mutex_);
  inventory.fence = {incarnation_, use_count_};
  const std::set<std::string> unreadable_ids = unreadable_segment_ids_;
  lock.unlock();
  for (const std::string& list_id : segment_lists_.ListKeys()) {
    try {
      ReadSegmentList(list_id);
      inventory.list_ids.insert(list_id);
    } catch (const EnvironmentError&) {
      inventory.damaged_list_ids.insert(list_id);
    }
  }
  for (const std::string& list_id : pending_lists_.ListKeys()) inventory.pending_list_ids.insert(list_id);
  for (const std::string& segment_id : segments_.ListSegments()) {
    (unreadable_ids.contains(segment_id) ? inventory.unreadable_segment_ids : inventory.segment_ids)
        .insert(segment_id);
  }
  return inventory;
}

void SnapshotStorage::RemoveItems(const StorageRemoval& removal) {
  if (removal.fence.incarnation != incarnation_) return;
  for (const std::string& segment_id : removal.segment_ids) {
    const auto segment_lock = LockSegment(segment_id);
    {
      const std::scoped_lock lock(mutex_);
      if (last_uses_[segment_id] > removal.fence.use_count) continue;
      last_uses_.erase(segment_id);
    }
    try {
      segments_.RemoveSegment(segment_id);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=segment_not_removed cause={:?}", error.what());  // the others still free space
    }
  }
  for (const std::string& list_id : removal.list_ids) {
    segment_lists_.RemoveValue(list_id);
    pending_lists_.RemoveValue(list_id);
  }
}

std::unique_lock<std::mutex> SnapshotStorage::LockSegment(const std::string& segment_id) {
  return std::unique_lock(segment_mutexes_[std::hash<std::string>()(segment_id) % segment_mutexes_.size()]);
}

std::unique_lock<std::mutex> SnapshotStorage::UseSegment(const std::string& segment_id) {
  std::unique_lock segment_lock = LockSegment(segment_id);
  const std::scoped_lock lock(mutex_);
  last_uses_[segment_id] = ++use_count_;
  return segment_lock;
}

bool SnapshotStorage::VerifySegment(const std::string& segment_id) {
  bool is_intact = false;
  try {
    is_intact = segments_.VerifySegment(segment_id);
  } catch (const EnvironmentError& error) {
    // The cause may be temporary, and this may be the last replica.
    spdlog::error("event=segment_unreadable segment={} cause={:?}", segment_id, error.what());
    const std::scoped_lock lock(mutex_);
    unreadable_segment_ids_.insert(segment_id);
    return false;
  }
  if (!is_intact && segments_.HasSegment(segment_id)) {
    spdlog::error("event=segment_corrupt segment={}", segment_id);
    segments_.RemoveSegment(segment_id);
  }
  const std::scoped_lock lock(mutex_);
  unreadable_segment_ids_.erase(segment_id);
  return is_intact;
}

void SnapshotStorage::ScrubSegment(const std::string& segment_id) {
  const auto lock = LockSegment(segment_id);
  VerifySegment(segment_id);
}

void SnapshotStorage::ScrubSegments(std::chrono::milliseconds interval, const std::stop_token& stop_token) {
  for (size_t turn = 0; SleepFor(interval, stop_token); ++turn) {
    try {
      const std::vector<std::string> segment_ids = segments_.ListSegments();
      if (!segment_ids.empty()) ScrubSegment(segment_ids[turn % segment_ids.size()]);
    } catch (const std::exception& error) {
      spdlog::warn("event=scrub_failed cause={:?}", error.what());
    }
  }
}

}  // namespace tercet
