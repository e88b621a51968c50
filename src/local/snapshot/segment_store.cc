#include "local/snapshot/segment_store.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <functional>

#include "common/crypto.h"
#include "common/encryption/encrypted_file.h"
#include "common/encryption/state_encryption.h"
#include "common/error.h"
#include "common/input_file_stream.h"
#include "local/ingest/source_integrity.h"

namespace tercet {
namespace {

constexpr size_t kIdLength = 64;
constexpr size_t kBlockBytes = 256 << 10;  // stored checksums depend on it

bool IsSegmentId(std::string_view id) {
  return id.size() == kIdLength && id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// Release 0.2.0 would delete an encrypted ID.parquet as corrupt. It ignores other names.
std::string_view GetExtension(const std::filesystem::path& directory) {
  return IsEncryptedPath((directory / "").native()) ? ".encrypted.parquet" : ".parquet";
}

void VisitBlocks(const std::filesystem::path& file,
                 const std::function<void(std::string_view)>& visit_block) {
  InputFileStream stream(file);
  // Passes on a CorruptFileError, or the error that names another data key.
  if (IsEncryptedPath(file.native())) stream.exceptions(std::ios::badbit);
  std::string buffer(kBlockBytes, '\0');
  while (stream) {
    stream.read(buffer.data(), static_cast<std::streamsize>(buffer.size()));
    visit_block(std::string_view(buffer).substr(0, stream.gcount()));
  }
  if (stream.bad() || !stream.eof()) throw EnvironmentError(fmt::format("cannot read {}", file.string()));
}

}  // namespace

std::string ComputeSegmentId(const std::filesystem::path& file) {
  Sha256 hash;
  VisitBlocks(file, [&](std::string_view block) { hash.Update(block); });
  return EncodeHex(hash.Finish());
}

uint64_t ComputeSegmentChecksum(const std::filesystem::path& file) {
  SegmentChecksum checksum;
  VisitBlocks(file, [&](std::string_view block) { checksum.AddBytes(block); });
  return checksum.GetValue();
}

void SegmentChecksum::AddBytes(std::string_view bytes) {
  while (incomplete_block_.size() + bytes.size() >= kBlockBytes) {
    std::string_view block = bytes.substr(0, kBlockBytes - incomplete_block_.size());
    bytes.remove_prefix(block.size());
    if (!incomplete_block_.empty()) block = incomplete_block_.append(block);
    seed_ = XXH3_64bits_withSeed(block.data(), block.size(), seed_);
    incomplete_block_.clear();
  }
  incomplete_block_.append(bytes);
}

uint64_t SegmentChecksum::GetValue() const {
  if (incomplete_block_.empty()) return seed_;
  return XXH3_64bits_withSeed(incomplete_block_.data(), incomplete_block_.size(), seed_);
}

void CheckSegmentFile(const std::filesystem::path& file, const Segment& segment) {
  if (segment.checksum != 0 ? ComputeSegmentChecksum(file) != segment.checksum
                            : ComputeSegmentId(file) != segment.id)
    throw EnvironmentError(fmt::format("{} does not match its checksum", file.string()));
}

void ReadVerifiedSegments(const std::vector<std::filesystem::path>& files,
                          const std::vector<Segment>& segments, const std::function<void()>& read_files) {
  Check(files.size() == segments.size(), "files is not parallel to segments");
  std::vector<std::string> versions(files.size());
  std::ranges::transform(files, versions.begin(), GetFileVersion);
  const auto check_files = [&] {
    for (size_t index = 0; index < files.size(); ++index) {
      CheckSegmentFile(files[index], segments[index]);
      // A repair restores the checksum, but not the version.
      if (GetFileVersion(files[index]) != versions[index])
        throw EnvironmentError(fmt::format("{} changed while it was read", files[index].string()));
    }
  };
  check_files();
  try {
    read_files();
  } catch (const EnvironmentError&) {
    throw;
  } catch (const std::exception&) {
    check_files();
    throw;
  }
  check_files();
}

SegmentStore::SegmentStore(std::filesystem::path directory, FileSystem& file_system)
    : directory_(std::move(directory)), file_system_(&file_system) {
  file_system_->CreateDirectories(directory_);
}

void SegmentStore::AddSegment(const std::string& id, const std::filesystem::path& file) {
  const std::filesystem::path path = GetSegmentPath(id);
  if (ComputeSegmentId(file) != id) {
    throw EnvironmentError(fmt::format("{} does not match the checksum of its segment", file.string()));
  }
  file_system_->Sync(file);
  file_system_->Rename(file, path);
  file_system_->Sync(directory_);
}

bool SegmentStore::HasSegment(const std::string& id) const {
  return file_system_->Exists(GetSegmentPath(id));
}

bool SegmentStore::VerifySegment(const std::string& id) const {
  if (!HasSegment(id)) return false;
  const std::filesystem::path path = GetSegmentPath(id);
  try {
    if (ComputeSegmentId(path) == id) return true;
  } catch (const CorruptFileError&) {
    return false;
  }
  if (!IsEncryptedPath(path.native()) && ReadKeyId(*GetSystemFileSystem().OpenForReading(path)))
    throw EnvironmentError(fmt::format("{} is encrypted, but this node has no data key", path.string()));
  return false;
}

std::filesystem::path SegmentStore::GetSegmentPath(const std::string& id) const {
  if (!IsSegmentId(id)) throw EnvironmentError("a segment ID must be 64 lower-case hexadecimal digits");
  return directory_ / (id + std::string(GetExtension(directory_)));
}

std::vector<std::string> SegmentStore::ListSegments() const {
  std::vector<std::string> ids;
  const std::string_view extension = GetExtension(directory_);
  for (const std::string& name : file_system_->ListDirectory(directory_)) {
    std::string id = name.substr(0, kIdLength);
    if (IsSegmentId(id) && name.substr(kIdLength) == extension) ids.push_back(std::move(id));
  }
  return ids;
}

void SegmentStore::RemoveSegment(const std::string& id) {
  file_system_->Remove(GetSegmentPath(id));
  file_system_->Sync(directory_);
}

}  // namespace tercet
