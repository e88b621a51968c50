#include "common/encryption/state_encryption.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "common/encryption/encrypted_file.h"

namespace tercet {
namespace {

constexpr auto kEncryptedDirectories =
    std::to_array<std::string_view>({"feedback/", "incoming/", "runtime/", "segments/", "uploads/"});

struct Registry {
  std::mutex mutex;
  std::shared_ptr<const StateEncryption> encryption;
};

// Never destroyed, so that no thread writes plaintext while the process exits.
Registry& GetRegistry() {
  static auto* registry = new Registry;
  return *registry;
}

}  // namespace

bool StateEncryption::CoversPath(std::string_view path) const {
  const bool is_value = path.ends_with(".value") ||
                        (path.ends_with(".tmp") && path.find(".value.", path.rfind('/')) != path.npos);
  return std::ranges::any_of(path_prefixes, [&](const std::string& prefix) {
    const auto contains_path = [&](std::string_view name) {
      return path.substr(prefix.size()).starts_with(name);
    };
    return path.starts_with(prefix) &&
           (is_value || std::ranges::any_of(kEncryptedDirectories, contains_path));
  });
}

void SetStateEncryption(std::shared_ptr<const StateEncryption> encryption) {
  const std::scoped_lock lock(GetRegistry().mutex);
  GetRegistry().encryption = std::move(encryption);
}

std::shared_ptr<const StateEncryption> GetStateEncryption() {
  const std::scoped_lock lock(GetRegistry().mutex);
  return GetRegistry().encryption;
}

bool IsEncryptedPath(std::string_view path) {
  const auto encryption = GetStateEncryption();
  return encryption && encryption->CoversPath(path);
}

std::unique_ptr<RandomAccessFile> OpenStateFile(const std::filesystem::path& path, int flags,
                                                bool is_owner_only) {
  const auto encryption = GetStateEncryption();
  if (!encryption || !encryption->CoversPath(path.native())) return OpenRawFile(path, flags, is_owner_only);
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  // An append reads and replaces the last chunk.
  auto raw_file =
      OpenRawFile(path, is_writable ? (flags & ~(O_ACCMODE | O_APPEND)) | O_RDWR : flags, is_owner_only);
  const auto open_file = is_writable && raw_file->GetSize() == 0 ? CreateEncryptedFile : OpenEncryptedFile;
  return open_file(std::move(raw_file), encryption->data_key);
}

}  // namespace tercet
