#include "server/worker/isolated_source_read.h"

#include <fmt/format.h>

#include "common/files.h"
#include "local/snapshot/source_reader.h"

namespace tercet {
namespace {

// Far below the speed at which any valid file decodes.
constexpr uint64_t kMinBytesPerSecond = 100'000;
constexpr std::chrono::seconds kMinCpuTime = std::chrono::minutes(10);

nlohmann::json ReadSource(const nlohmann::json& request) {
  RunWithDatabase(request.at("scratch_directory").get<std::string>(), {}, [&](TaskDatabase& database) {
    ReportReadErrors(request.at("path").get<std::string>(),
                     [&] { database.GetConnection().Execute(request.at("sql").get<std::string>()); });
  });
  return nullptr;
}

}  // namespace

const IsolatedFunction kReadSource{"read_source", ReadSource};

void ReadSourceInChild(const std::filesystem::path& path, const std::string& sql,
                       const std::filesystem::path& scratch_directory) {
  const TemporaryDirectory directory(scratch_directory);  // a crashed child removes nothing
  const std::chrono::seconds cpu_time =
      kMinCpuTime + std::chrono::seconds(std::filesystem::file_size(path) / kMinBytesPerSecond);
  try {
    CallIsolated(kReadSource,
                 {{"path", path.string()}, {"sql", sql}, {"scratch_directory", directory.GetPath().string()}},
                 {.cpu_time = cpu_time, .timeout = 10 * cpu_time});
  } catch (const IsolatedCallError&) {
    throw UserError(
        fmt::format("{}: the file is corrupt, because decoding its pages crashes or exceeds a limit; export "
                    "or copy it again",
                    path.string()));
  }
}

}  // namespace tercet
