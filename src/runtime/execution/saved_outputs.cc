#include "runtime/execution/saved_outputs.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/error.h"
#include "common/files.h"
#include "local/job.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedRun, job_id, fingerprint, task, output_count)

namespace {

constexpr const char* kManifestName = "manifest.json";
constexpr int kVersion = 2;

nlohmann::json ComputeManifest(const std::filesystem::path& directory, const SavedRun& run) {
  nlohmann::json manifest = run;
  manifest["version"] = kVersion;
  Sha256 hash;
  hash.Update(manifest.dump() + directory.filename().string());
  for (size_t output = 0; output < run.output_count; ++output) {
    // A restarted worker verifies gigabytes before it reports, for which SHA-256 is too slow.
    const std::string bytes = ReadFile(GetOutputPath(directory, output));
    hash.Update(std::to_string(XXH3_64bits(bytes.data(), bytes.size())) + " ");
  }
  manifest["checksum"] = EncodeHex(hash.Finish());
  return manifest;
}

}  // namespace

void SaveRun(const std::filesystem::path& directory, const SavedRun& run) {
  const std::string manifest = ComputeManifest(directory, run).dump();
  GetSystemFileSystem().OpenForWriting(directory / kManifestName, WriteMode::kTruncate)->Append(manifest);
}

std::map<RunId, SavedRun> ListSavedRuns(const std::filesystem::path& run_directory) {
  std::map<RunId, SavedRun> runs;
  for (const std::string& name : GetSystemFileSystem().ListDirectory(run_directory)) {
    const std::filesystem::path directory = run_directory / name;
    try {
      if (!GetSystemFileSystem().Exists(directory / kManifestName)) continue;
      const nlohmann::json manifest = nlohmann::json::parse(ReadFile(directory / kManifestName));
      const auto run = manifest.get<SavedRun>();
      if (manifest != ComputeManifest(directory, run))
        throw EnvironmentError("its checksum or version differs");
      runs[std::stoull(name)] = run;
    } catch (const std::exception& error) {
      spdlog::warn(R"(event=local_outputs_dropped directory="{}" cause={:?})", directory.string(),
                   error.what());
    }
  }
  return runs;
}

}  // namespace tercet
