#include "server/feedback/share_files.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "server/storage/checksummed_store.h"

namespace tercet {
namespace {

constexpr std::string_view kFeedbackDirectoryName = "feedback";
constexpr std::string_view kOutputDirectoryName = "outputs";
constexpr std::chrono::seconds kVerificationCallDuration{5};

const std::string& GetValueName(const PartRequest& file) {
  return IsPartitionKey(file.key) ? file.owner : file.key;
}

std::vector<std::string> ListOrEmpty(const std::function<std::vector<std::string>()>& list_names) {
  try {
    return list_names();
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=shares_not_listed cause={:?}", error.what());
    return {};
  }
}

}  // namespace

ShareFiles::ShareFiles(std::filesystem::path state_directory, int role,
                       std::chrono::milliseconds scrub_interval)
    : state_directory_(std::move(state_directory)),
      role_(role),
      scrub_interval_(scrub_interval),
      scrub_index_(std::random_device()()) {}

std::filesystem::path ShareFiles::GetDirectory(const std::string& key) const {
  if (!IsIdentifier(key)) throw UserError("the key of the shares is no identifier");
  return IsPartitionKey(key) ? state_directory_ / kFeedbackDirectoryName / key
                             : state_directory_ / kOutputDirectoryName;
}

std::string ShareFiles::MakeTag(const std::string& key) const { return fmt::format("{} {}", key, role_); }

void ShareFiles::SetDamaged(const PartRequest& file, bool is_damaged) {
  const std::scoped_lock lock(mutex_);
  if (!is_damaged) {
    damaged_files_.erase({file.key, file.owner});
  } else {
    damaged_files_.emplace(file.key, file.owner);
  }
}

void ShareFiles::WriteValue(const PartRequest& file, std::string_view value) {
  ChecksummedStore(GetDirectory(file.key)).WriteValue(GetValueName(file), value);
  SetDamaged(file, false);
}

std::optional<std::string> ShareFiles::ReadValue(const PartRequest& file) {
  try {
    std::optional<std::string> value = ChecksummedStore(GetDirectory(file.key)).ReadValue(GetValueName(file));
    // The checksum covers only the file's name, which for a part is its owner.
    if (value && IsPartitionKey(file.key)) {
      if (const std::string tag = ParsePartShares(*value).tag; !tag.empty() && tag != MakeTag(file.key)) {
        spdlog::warn("event=feedback_misplaced key={} owner={} tag={:?}", file.key, file.owner, tag);
        value.reset();
      }
    }
    SetDamaged(file, !value);
    return value;
  } catch (const EnvironmentError&) {
    SetDamaged(file, true);
    throw;
  }
}

bool ShareFiles::VerifyFile(const PartRequest& file) {
  try {
    return ReadValue(file).has_value();
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=shares_unreadable key={} cause={:?}", file.key, error.what());
    return false;
  }
}

void ShareFiles::VerifyKey(const std::string& key) {
  for (const std::string& owner : ListOwners(key)) VerifyFile({key, owner});
}

std::string ShareFiles::VerifyNextKeys(const std::string& previous_key) {
  const auto deadline = std::chrono::steady_clock::now() + kVerificationCallDuration;
  std::vector<std::string> keys;
  std::ranges::merge(ListPartitionKeys(), ListOutputKeys(), std::back_inserter(keys));
  for (auto key = std::ranges::upper_bound(keys, previous_key); key != keys.end(); ++key) {
    VerifyKey(*key);
    if (std::chrono::steady_clock::now() > deadline) return *key;
  }
  return "";
}

std::vector<std::string> ShareFiles::ListPartitionKeys() const {
  std::vector<std::string> keys = ListOrEmpty(
      [&] { return GetSystemFileSystem().ListDirectory(state_directory_ / kFeedbackDirectoryName); });
  std::erase_if(keys, [](const std::string& key) { return !IsIdentifier(key) || !IsPartitionKey(key); });
  return keys;
}

std::vector<std::string> ShareFiles::ListOutputKeys() const {
  std::vector<std::string> keys =
      ListOrEmpty([&] { return ChecksummedStore(state_directory_ / kOutputDirectoryName).ListKeys(); });
  std::erase_if(keys, IsPartitionKey);
  return keys;
}

std::vector<std::string> ShareFiles::ListOwners(const std::string& key) const {
  if (!IsPartitionKey(key)) return {""};
  return ListOrEmpty([&] { return ChecksummedStore(GetDirectory(key)).ListKeys(); });
}

std::optional<size_t> ShareFiles::CountFiles(const std::string& key) const {
  const std::vector<std::string> owners = ListOwners(key);
  if (owners.empty()) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(
      owners, [&](const std::string& owner) { return !damaged_files_.contains({key, owner}); });
}

std::map<std::string, size_t> ShareFiles::CountAllFiles() {
  std::optional<size_t> scrub_index;
  if (const std::scoped_lock lock(mutex_); std::chrono::steady_clock::now() >= next_scrub_time_) {
    next_scrub_time_ = std::chrono::steady_clock::now() + scrub_interval_;
    scrub_index = scrub_index_++;
  }
  std::map<std::string, size_t> file_counts;
  for (const std::vector<std::string>& keys : {ListPartitionKeys(), ListOutputKeys()}) {
    if (scrub_index && !keys.empty()) VerifyKey(keys[*scrub_index % keys.size()]);
    for (const std::string& key : keys) file_counts[key] = CountFiles(key).value_or(0);
  }
  return file_counts;
}

void ShareFiles::RemoveKey(const std::string& key) {
  if (IsPartitionKey(key)) {
    GetSystemFileSystem().Remove(GetDirectory(key));
  } else {
    ChecksummedStore(GetDirectory(key)).RemoveValue(key);
  }
}

}  // namespace tercet
