#include "server/storage/policy_file.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "catalog/federation.h"
#include "catalog/toml_entry.h"
#include "common/files.h"

namespace tercet {

std::string PolicyFile::ReadPolicyHash() {
  std::string policy_hash;
  try {
    std::string text = ReadFile(path_);
    text += ReadFile(GetDirectory() / ParseToml(text, path_.string())["schema"].value_or(std::string()));
    std::unique_lock lock(mutex_);
    if (std::exchange(text_, text) == text) return policy_hash_;
    lock.unlock();  // the schema's parser starts a database
    policy_hash = LoadFederation(path_).policy_hash;
  } catch (const std::runtime_error& error) {
    spdlog::debug("event=federation_file_invalid cause={:?}", error.what());  // it may be half written
  }
  const std::scoped_lock lock(mutex_);
  if (!policy_hash.empty()) policy_hash_ = *seen_hashes_.insert(policy_hash).first;
  return policy_hash_;
}

bool PolicyFile::HasSeenPolicy(const std::string& policy_hash) const {
  const std::scoped_lock lock(mutex_);
  return seen_hashes_.contains(policy_hash);
}

}  // namespace tercet
