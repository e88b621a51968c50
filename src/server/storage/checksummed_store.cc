#include "server/storage/checksummed_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "common/crypto.h"
#include "common/encryption/encrypted_file.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr std::string_view kExtension = ".value";

// The checksum covers the key, so that a file under another name is not taken for this value.
std::string MakeHeader(const std::string& key, std::string_view value) {
  Sha256 digest;
  digest.Update(key + "\n");
  digest.Update(value);
  return fmt::format("tercet value 1 {}\n", EncodeHex(digest.Finish()));
}

}  // namespace

bool IsIdentifier(std::string_view text) {
  return !text.empty() && text.size() <= 128 && text.front() != '.' &&
         std::ranges::all_of(text, [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
         });
}

std::string EncodeValueFile(const std::string& key, std::string_view value) {
  return MakeHeader(key, value).append(value);
}

std::string DecodeValueFile(std::string_view content) {
  return std::string(content.substr(content.find('\n') + 1));
}

// Excludes other operations on one key, so that no reader sees a value before it is durable.
class ChecksummedStore::KeyLock {
 public:
  KeyLock(const ChecksummedStore& store, const std::string& key) : store_(store), key_(key) {
    std::unique_lock lock(store_.key_mutex_);
    store_.key_unlocked_.wait(lock, [&] { return store_.locked_keys_.insert(key_).second; });
  }
  ~KeyLock() {
    const std::scoped_lock lock(store_.key_mutex_);
    store_.locked_keys_.erase(key_);
    store_.key_unlocked_.notify_all();
  }
  KeyLock(const KeyLock&) = delete;
  KeyLock& operator=(const KeyLock&) = delete;

 private:
  const ChecksummedStore& store_;
  const std::string& key_;
};

ChecksummedStore::ChecksummedStore(std::filesystem::path directory, FileSystem& file_system)
    : directory_(std::move(directory)), file_system_(file_system) {}

std::filesystem::path ChecksummedStore::GetPath(const std::string& key) const {
  if (!IsIdentifier(key)) throw UserError(fmt::format("\"{}\" is not a valid key", key));
  return directory_ / (key + std::string(kExtension));
}

void ChecksummedStore::WriteValue(const std::string& key, std::string_view value) {
  const std::string header = MakeHeader(key, value);
  const KeyLock key_lock(*this, key);
  const std::scoped_lock lock(write_mutex_);
  WriteFileAtomically(GetPath(key), std::array<std::string_view, 2>{header, value}, file_system_,
                      WriteMode::kTruncateOwnerOnly);
}

std::optional<std::string> ChecksummedStore::ReadValue(const std::string& key) const {
  const std::filesystem::path path = GetPath(key);
  std::string content;
  try {
    const KeyLock key_lock(*this, key);
    if (!file_system_.Exists(path)) return std::nullopt;
    content = file_system_.ReadFile(path);
  } catch (const CorruptFileError&) {
    content.clear();  // fails the checksum
  }
  std::string value = DecodeValueFile(content);
  if (content.starts_with(MakeHeader(key, value))) return value;
  if (HasEncryptionHeader(content))
    throw EnvironmentError(fmt::format("{} is encrypted, but this node has no data key", path.string()));
  spdlog::warn("event=checksum_mismatch path={}", path.string());
  return std::nullopt;
}

std::optional<std::string> ChecksummedStore::ReadRestorableValue(const std::string& key,
                                                                 bool* is_unreadable) const {
  try {
    return ReadValue(key);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=value_unreadable cause={:?}", error.what());
    if (is_unreadable != nullptr) *is_unreadable = true;
    return std::nullopt;
  }
}

bool ChecksummedStore::IsLargerThan(const std::string& key, uint64_t byte_count) const {
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(GetPath(key), error);
  return !error && file_size > byte_count;
}

bool ChecksummedStore::IsKeyLocked(const std::string& key) const {
  const std::scoped_lock lock(key_mutex_);
  return locked_keys_.contains(key);
}

std::vector<std::string> ChecksummedStore::ListKeys() const {
  std::vector<std::string> keys;
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    if (name.ends_with(kExtension)) keys.push_back(name.substr(0, name.size() - kExtension.size()));
  }
  std::erase_if(keys, [](const std::string& key) { return !IsIdentifier(key); });  // files of other programs
  return keys;
}

void ChecksummedStore::RemoveValue(const std::string& key) {
  const KeyLock key_lock(*this, key);
  const std::scoped_lock lock(write_mutex_);
  file_system_.Remove(GetPath(key));
}

void ChecksummedStore::RemoveTemporaryFiles() {
  const std::scoped_lock lock(write_mutex_);
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    if (name.ends_with(".tmp")) file_system_.Remove(directory_ / name);
  }
}

}  // namespace tercet
