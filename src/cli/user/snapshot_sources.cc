#include "cli/user/snapshot_sources.h"

#include <spdlog/fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/files.h"

namespace tercet {

namespace fs = std::filesystem;

std::vector<std::string> ExpandDirectories(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    if (!fs::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    const size_t earlier_count = files.size();
    for (const std::string& name : GetSystemFileSystem().ListDirectory(path)) {
      if (!name.starts_with('.')) files.push_back(fs::path(path) / name);
    }
    if (files.size() == earlier_count) throw UserError(fmt::format("the directory {} has no files", path));
  }
  return files;
}

std::vector<TableFiles> FindTableFiles(const Federation& federation, const std::string& organization,
                                       const std::vector<std::string>& directories) {
  std::vector<TableFiles> tables;
  for (const auto& [name, table] : federation.tables) {
    if (table.is_public ? table.publisher != organization
                        : std::ranges::count(table.owners, organization) == 0)
      continue;
    std::vector<std::string> paths;
    for (const fs::path directory : directories) {
      if (fs::is_directory(directory / name)) paths.push_back(directory / name);
    }
    if (paths.empty()) {
      throw UserError(
          fmt::format("{} supplies table {}, but there is no subdirectory {} in {}; add it, or add the "
                      "tables one by one",
                      organization, name, name, fmt::join(directories, " or ")));
    }
    tables.push_back({name, ExpandDirectories(paths)});
  }
  std::ranges::stable_sort(tables, {}, [&](const TableFiles& entry) {
    const TableDefinition& table = federation.tables.at(entry.table);
    return std::pair(!table.is_public,
                     std::ranges::any_of(table.columns, [&](const ColumnDefinition& column) {
                       return column.domain_source && column.domain_source->table != table.name;
                     }));
  });
  return tables;
}

}  // namespace tercet
