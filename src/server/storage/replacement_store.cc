#include "server/storage/replacement_store.h"

#include "log/entry.h"
#include "server/storage/checksummed_store.h"

namespace tercet {
namespace {

const std::string kDirectoryName = "replacement";
const std::string kKey = "version1";
const std::string kSuccessionKey = "succession";

}  // namespace

std::optional<PartyReplacement> LoadReplacement(const std::filesystem::path& state_directory) {
  const auto text = ChecksummedStore(state_directory / kDirectoryName).ReadRestorableValue(kKey);
  if (!text) return std::nullopt;
  return nlohmann::json::parse(*text).get<PartyReplacement>();
}

void StoreReplacement(const PartyReplacement& replacement, const std::filesystem::path& state_directory) {
  if (LoadReplacement(state_directory) == replacement) return;
  GetSystemFileSystem().Remove(state_directory / "runtime");
  GetSystemFileSystem().Sync(state_directory);
  ChecksummedStore(state_directory / kDirectoryName).WriteValue(kKey, nlohmann::json(replacement).dump());
}

std::optional<Succession> LoadSuccession(const std::filesystem::path& state_directory) {
  const auto text = ChecksummedStore(state_directory / kDirectoryName).ReadRestorableValue(kSuccessionKey);
  if (!text) return std::nullopt;
  return nlohmann::json::parse(*text).get<Succession>();
}

void StoreSuccession(const Succession& succession, const std::filesystem::path& state_directory) {
  if (LoadSuccession(state_directory)) return;
  ChecksummedStore(state_directory / kDirectoryName)
      .WriteValue(kSuccessionKey, nlohmann::json(succession).dump());
}

}  // namespace tercet
