#include "server/worker/isolated_source_read.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "common/encryption/state_encryption.h"
#include "common/files.h"
#include "local/task_database.h"
#include "server/api/worker_protocol.h"

namespace tercet {
namespace {

// Far below the speed at which any valid file decodes.
constexpr uint64_t kMinBytesPerSecond = 100'000;
constexpr std::chrono::seconds kMinCpuTime = std::chrono::minutes(10);

// Only what an inspection needs.
// The members that InspectSourceFile reads. `visible_to` selects the keys that it samples.
nlohmann::json EncodeTable(const TableDefinition& table) {
  nlohmann::json encoded = {{"name", table.name}, {"keys", table.keys}, {"unique_keys", table.unique_keys}};
  for (const ColumnDefinition& column : table.columns)
    encoded["columns"].push_back({{"name", column.name},
                                  {"type", column.type.name},
                                  {"is_nullable", column.is_nullable},
                                  {"visible_to", column.visible_to}});
  return encoded;
}

TableDefinition DecodeTable(const nlohmann::json& encoded) {
  TableDefinition table;
  encoded.at("name").get_to(table.name);
  encoded.at("keys").get_to(table.keys);
  encoded.at("unique_keys").get_to(table.unique_keys);
  for (const nlohmann::json& column : encoded.at("columns")) {
    table.columns.push_back({.name = column.at("name"),
                             .type = ParseType(column.at("type").get<std::string>()),
                             .is_nullable = column.at("is_nullable"),
                             .visible_to = column.at("visible_to").get<std::set<std::string>>()});
  }
  return table;
}

nlohmann::json EncodeStateEncryption() {
  const auto encryption = GetStateEncryption();
  if (!encryption) return nullptr;
  return {{"path_prefixes", encryption->path_prefixes}, {"data_key", EncodeHex(encryption->data_key)}};
}

nlohmann::json ReadSource(const nlohmann::json& request) {
  if (const nlohmann::json& encryption = request.at("encryption"); !encryption.is_null()) {
    SetStateEncryption(std::make_shared<const StateEncryption>(
        StateEncryption{encryption.at("path_prefixes").get<std::vector<std::string>>(),
                        DecodeHex(encryption.at("data_key").get<std::string>())}));
  }
  auto options = request.at("options").get<InspectionOptions>();
  options.scratch_directory = request.at("scratch_directory");
  options.decodes_pages = true;
  return InspectSourceFile(DecodeTable(request.at("table")), request.at("path").get<std::string>(),
                           request.at("csv_format").get<CsvFormat>(), options);
}

}  // namespace

const IsolatedFunction kReadSource{"read_source", ReadSource};

SourceFile ReadSourceInChild(const TableDefinition& table, const std::filesystem::path& path,
                             const CsvFormat& csv_format, const InspectionOptions& options) {
  const TemporaryDirectory directory(options.scratch_directory);  // a crashed child removes nothing
  std::error_code size_error;                                     // the child reports it
  const uint64_t byte_count = std::filesystem::file_size(path, size_error);
  const std::chrono::seconds cpu_time =
      kMinCpuTime + std::chrono::seconds(size_error ? 0 : byte_count / kMinBytesPerSecond);
  try {
    return CallIsolated(kReadSource,
                        {{"table", EncodeTable(table)},
                         {"path", path.string()},
                         {"csv_format", csv_format},
                         {"options", options},
                         {"encryption", EncodeStateEncryption()},
                         {"scratch_directory", directory.GetPath().string()}},
                        {.cpu_time = cpu_time, .timeout = 10 * cpu_time})
        .get<SourceFile>();
  } catch (const IsolatedCallError&) {
    // DuckDB also crashes on some refused allocations.
    if (!CanAllocate(TaskLimits().memory_bytes)) throw EnvironmentError("the worker is out of memory");
    throw UserError(
        fmt::format("{}: the file is corrupt, because decoding it crashes or exceeds a limit; export "
                    "or copy it again",
                    path.string()));
  }
}

}  // namespace tercet
