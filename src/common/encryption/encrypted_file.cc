#include "common/encryption/encrypted_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "common/crypto.h"
#include "common/encoding.h"
#include "common/encryption/cipher.h"

namespace tercet {
namespace {

constexpr std::string_view kMagic = "TERCETE1";
constexpr size_t kKeyIdBytes = 16;
constexpr size_t kSaltBytes = 32;
constexpr size_t kChecksumBytes = 8;
constexpr size_t kHeaderBytes = kMagic.size() + kKeyIdBytes + kSaltBytes + kChecksumBytes;
constexpr uint64_t kChunkBytes = 16 << 10;  // divides the sizes of DuckDB's spilled blocks
constexpr uint64_t kStoredChunkBytes = kChunkBytes + Cipher::kOverheadBytes;
constexpr uint64_t kMaxChunksPerCall = 16;  // their buffer fits in the L2 cache

std::string MakeHeader(std::string_view key_id, std::string_view salt) {
  const std::string fields = fmt::format("{}{}{}", kMagic, key_id, salt);
  return fields + ComputeSha256(fields).substr(0, kChecksumBytes);
}

std::string GetKeyId(const std::string& header) { return header.substr(kMagic.size(), kKeyIdBytes); }

std::optional<std::string> ReadHeader(const ReadableFile& raw_file) {
  if (raw_file.GetSize() < kHeaderBytes) return std::nullopt;
  std::string header = raw_file.ReadRange(0, kHeaderBytes);
  if (!HasEncryptionHeader(header)) return std::nullopt;
  return header;
}

uint64_t GetChunkOffset(uint64_t chunk_index) { return kHeaderBytes + chunk_index * kStoredChunkBytes; }

// The last chunk, and no other, has fewer than kChunkBytes, so it authenticates the file's size.
class EncryptedFile : public RandomAccessFile {
 public:
  EncryptedFile(std::unique_ptr<RandomAccessFile> raw_file, std::string_view data_key,
                std::string_view header)
      : RandomAccessFile(raw_file->GetPath()), raw_file_(std::move(raw_file)), cipher_(data_key, header) {}

  void WriteHeader(std::string header) {
    header.resize(kHeaderBytes + Cipher::kOverheadBytes);
    cipher_.EncryptMessage("", ViewBytes(uint64_t{0}), &header[kHeaderBytes]);
    raw_file_->WriteAt(0, header);
    cached_index_ = 0;
  }

  void LoadSize() {
    const uint64_t stored_byte_count = raw_file_->GetSize() - kHeaderBytes;
    if (stored_byte_count % kStoredChunkBytes < Cipher::kOverheadBytes) ThrowCorruption();
    size_ = stored_byte_count - (stored_byte_count / kStoredChunkBytes + 1) * Cipher::kOverheadBytes;
    LoadChunk(size_ / kChunkBytes);
  }

  uint64_t GetSize() const override {
    const std::scoped_lock lock(mutex_);
    return size_;
  }

  void ReadAt(uint64_t offset, std::span<char> target) const override {
    const std::scoped_lock lock(mutex_);
    if (offset > size_ || target.size() > size_ - offset)
      throw EnvironmentError(fmt::format("cannot read beyond the end of {}", GetPath().string()));
    while (!target.empty()) {
      uint64_t byte_count = std::min(target.size() / kChunkBytes, kMaxChunksPerCall) * kChunkBytes;
      if (offset % kChunkBytes == 0 && byte_count > 0) {
        ReadChunks(offset / kChunkBytes, target.first(byte_count));
      } else {
        byte_count = LoadChunk(offset / kChunkBytes).copy(target.data(), target.size(), offset % kChunkBytes);
      }
      offset += byte_count;
      target = target.subspan(byte_count);
    }
  }

  void Append(std::string_view bytes) override { WriteAt(GetSize(), bytes); }

  void WriteAt(uint64_t offset, std::string_view bytes) override {
    const std::scoped_lock lock(mutex_);
    ExtendWithZeros(offset);
    WriteBytes(offset, bytes);
  }

  void SetSize(uint64_t byte_count) override {
    const std::scoped_lock lock(mutex_);
    if (byte_count >= size_) return ExtendWithZeros(byte_count);
    const uint64_t chunk_index = byte_count / kChunkBytes;
    const std::string last_chunk = LoadChunk(chunk_index).substr(0, byte_count % kChunkBytes);
    raw_file_->SetSize(GetChunkOffset(chunk_index));
    size_ = byte_count;
    WriteChunks(chunk_index, {last_chunk});
  }

  void Sync() override { raw_file_->Sync(); }

 private:
  [[noreturn]] void ThrowCorruption() const {
    throw CorruptFileError(fmt::format("{} does not match its authentication tag", GetPath().string()));
  }

  // `target` ends where a chunk does.
  void ReadChunks(uint64_t first_index, std::span<char> target) const {
    const uint64_t chunk_count = std::max<uint64_t>(1, (target.size() + kChunkBytes - 1) / kChunkBytes);
    const uint64_t byte_count = target.size() + chunk_count * Cipher::kOverheadBytes;
    const auto buffer = std::make_unique_for_overwrite<char[]>(byte_count);
    raw_file_->ReadAt(GetChunkOffset(first_index), {buffer.get(), byte_count});
    const std::string_view stored_bytes(buffer.get(), byte_count);
    for (uint64_t index = 0; index < chunk_count; ++index) {
      if (!cipher_.DecryptMessage(stored_bytes.substr(index * kStoredChunkBytes, kStoredChunkBytes),
                                  ViewBytes(first_index + index), target.data() + index * kChunkBytes))
        ThrowCorruption();
    }
  }

  const std::string& LoadChunk(uint64_t chunk_index) const {
    if (cached_index_ == chunk_index) return cached_chunk_;
    cached_index_.reset();
    cached_chunk_.resize(std::min(kChunkBytes, size_ - chunk_index * kChunkBytes));
    ReadChunks(chunk_index, cached_chunk_);
    cached_index_ = chunk_index;
    return cached_chunk_;
  }

  void WriteChunks(uint64_t first_index, const std::vector<std::string_view>& chunks) {
    const uint64_t last_index = first_index + chunks.size() - 1;
    const uint64_t byte_count =
        (chunks.size() - 1) * kStoredChunkBytes + chunks.back().size() + Cipher::kOverheadBytes;
    const auto buffer = std::make_unique_for_overwrite<char[]>(byte_count);
    for (uint64_t index = 0; index < chunks.size(); ++index)
      cipher_.EncryptMessage(chunks[index], ViewBytes(first_index + index),
                             &buffer[index * kStoredChunkBytes]);
    cached_index_.reset();
    raw_file_->WriteAt(GetChunkOffset(first_index), {buffer.get(), byte_count});
    size_ = std::max(size_, last_index * kChunkBytes + chunks.back().size());
    cached_chunk_ = chunks.back();
    cached_index_ = last_index;
  }

  // The chunk at `offset`, with `bytes` written there.
  std::string MergeChunk(uint64_t offset, std::string_view bytes) const {
    const uint64_t chunk_index = offset / kChunkBytes;
    std::string chunk = chunk_index * kChunkBytes < size_ ? LoadChunk(chunk_index) : "";
    chunk.replace(offset % kChunkBytes, bytes.size(), bytes);
    return chunk;
  }

  // `offset` is at most size_.
  void WriteBytes(uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const uint64_t first_index = offset / kChunkBytes;
      std::string first_chunk;
      std::string last_chunk;
      std::vector<std::string_view> chunks;
      while (!bytes.empty() && chunks.size() < kMaxChunksPerCall) {
        const std::string_view part = bytes.substr(0, kChunkBytes - offset % kChunkBytes);
        std::string& merged_chunk = chunks.empty() ? first_chunk : last_chunk;
        if (part.size() < kChunkBytes) merged_chunk = MergeChunk(offset, part);
        chunks.push_back(part.size() < kChunkBytes ? std::string_view(merged_chunk) : part);
        offset += part.size();
        bytes.remove_prefix(part.size());
      }
      if (offset > size_ && offset % kChunkBytes == 0) chunks.emplace_back("");
      WriteChunks(first_index, chunks);
    }
  }

  void ExtendWithZeros(uint64_t byte_count) {
    while (size_ < byte_count)
      WriteBytes(size_, std::string(std::min(byte_count - size_, kMaxChunksPerCall * kChunkBytes), '\0'));
  }

  const std::unique_ptr<RandomAccessFile> raw_file_;
  mutable std::mutex mutex_;
  mutable Cipher cipher_;
  uint64_t size_ = 0;
  // The most recent chunk, for consecutive small reads and appends.
  mutable std::optional<uint64_t> cached_index_;
  mutable std::string cached_chunk_;
};

}  // namespace

std::string ComputeKeyId(std::string_view data_key) {
  return ComputeSha256Hex(fmt::format("tercet key ID\n{}", data_key)).substr(0, kKeyIdBytes);
}

bool HasEncryptionHeader(std::string_view content) {
  return content.size() >= kHeaderBytes &&
         content.starts_with(MakeHeader(content.substr(kMagic.size(), kKeyIdBytes),
                                        content.substr(kMagic.size() + kKeyIdBytes, kSaltBytes)));
}

std::optional<std::string> ReadKeyId(const ReadableFile& raw_file) {
  const std::optional<std::string> header = ReadHeader(raw_file);
  return header ? std::optional(GetKeyId(*header)) : std::nullopt;
}

std::unique_ptr<RandomAccessFile> CreateEncryptedFile(std::unique_ptr<RandomAccessFile> raw_file,
                                                      std::string_view data_key) {
  std::string header = MakeHeader(ComputeKeyId(data_key), GenerateRandomBytes(kSaltBytes));
  auto file = std::make_unique<EncryptedFile>(std::move(raw_file), data_key, header);
  file->WriteHeader(std::move(header));
  return file;
}

std::unique_ptr<RandomAccessFile> OpenEncryptedFile(std::unique_ptr<RandomAccessFile> raw_file,
                                                    std::string_view data_key) {
  const std::optional<std::string> header = ReadHeader(*raw_file);
  if (!header) return raw_file;
  if (GetKeyId(*header) != ComputeKeyId(data_key)) {
    throw EnvironmentError(fmt::format("{} is encrypted with the data key {}, but this node has {}",
                                       raw_file->GetPath().string(), GetKeyId(*header),
                                       ComputeKeyId(data_key)));
  }
  auto file = std::make_unique<EncryptedFile>(std::move(raw_file), data_key, *header);
  file->LoadSize();
  return file;
}

}  // namespace tercet
