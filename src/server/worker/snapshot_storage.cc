#include "server/worker/snapshot_storage.h"

#include <spdlog/spdlog.h>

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
  ServeMethod(transport, kPublishSegments, [this](const std::set<std::string>& segment_ids) {
    const std::scoped_lock lock(mutex_);
    public_segment_ids_.insert(segment_ids.begin(), segment_ids.end());
  });
  transport.RegisterHandler(kReadPublicSegment, [this](const Request& request) {
    return ReadPublicChunk(request.header.at("id"), request.header.at("offset"));
  });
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
  copy.publisher.empty() ? CopyWorkerFile(transport_, copy.source, file, {})
                         : CopyPublicSegment(transport_, copy, file);
  segments_.AddSegment(copy.segment_id, file);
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
