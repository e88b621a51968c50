#include "server/plans/manifest_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

constexpr int kFormatVersion = 1;
constexpr uint64_t kDefaultMaxLength = 32;

// Supplies the entries that `json` omits.
nlohmann::json CompleteManifest(const TableDefinition& table, const std::string& owner,
                                const nlohmann::json& json) {
  if (std::ranges::count(table.owners, owner) == 0) {
    throw UserError(fmt::format("{} is not an owner of table {}", owner, table.name));
  }
  Manifest defaults{.row_bound = json.at("row_bound")};
  if (!json.at("row_bound").is_number_unsigned() || defaults.row_bound == 0) {
    throw UserError(fmt::format("row_bound of table {} at {} must be a positive integer", table.name, owner));
  }
  defaults.key_bounds.assign(table.keys.size(), defaults.row_bound);
  for (const ColumnDefinition& column : table.columns) {
    defaults.columns.push_back(
        {.max_length = column.type.kind == TypeKind::kVarchar ? kDefaultMaxLength : 0});
  }
  nlohmann::json result = defaults;
  result.update(json);
  if (result["key_bounds"].size() != table.keys.size() || result["columns"].size() != table.columns.size()) {
    throw UserError(fmt::format("the manifest of table {} at {} must have {} key_bounds and {} columns",
                                table.name, owner, table.keys.size(), table.columns.size()));
  }
  return result;
}

CatalogContent ParseManifestFile(const nlohmann::json& file, const Federation& federation) {
  if (file.at("format_version") != kFormatVersion) {
    throw UserError(fmt::format("format_version is {}, but this release reads only version {}",
                                file.at("format_version").dump(), kFormatVersion));
  }
  nlohmann::json content = CatalogContent{};
  content.update(file);
  if (federation.size_disclosure == SizeDisclosure::kTables) content.erase("size_bounds");
  for (const auto& [table_name, parts] : content["manifests"].items()) {
    const auto table = federation.tables.find(table_name);
    if (table == federation.tables.end()) {
      throw UserError(fmt::format("the federation has no table {}", table_name));
    }
    for (const auto& [owner, manifest] : parts.items()) {
      manifest = CompleteManifest(table->second, owner, manifest);
    }
  }
  return content;
}

}  // namespace

void WriteManifestFile(const std::filesystem::path& path, const CatalogContent& content) {
  nlohmann::json file = content;
  file["format_version"] = kFormatVersion;
  WriteFileAtomically(path, file.dump() + '\n');
}

CatalogContent ReadManifestFile(const std::filesystem::path& path, const Federation& federation) {
  try {
    return ParseManifestFile(nlohmann::json::parse(ReadFile(path)), federation);
  } catch (const nlohmann::json::exception& error) {
    throw UserError(fmt::format("{}: {}", path.string(), error.what()));
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace tercet
