#include "cli/user/snapshot_sources.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <sstream>

#include "common/ascii.h"
#include "common/error.h"
#include "local/ingest/source_integrity.h"
#include "local/ingest/source_paths.h"
#include "local/ingest/source_reader.h"
#include "local/snapshot/table_columns.h"

namespace tercet {

namespace fs = std::filesystem;

namespace {

// Throws UserError wherever the table's files may be present, and would be omitted.
bool HasTableDirectory(const fs::path& directory, const std::string& table) {
  std::error_code error;
  bool has_directory = false;
  std::optional<fs::path> similar_path;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const bool is_table_directory = name == table && fs::is_directory(entry->path(), error);
    if (error) FailSourceRead(entry->path(), error);
    has_directory |= is_table_directory;
    if (!is_table_directory &&
        ConvertToLowerCase(name.substr(0, name.find('.'))) == ConvertToLowerCase(table) &&
        (name.size() == table.size() || IsCsvFile(name) || name.ends_with(".parquet")))
      similar_path = entry->path();
  }
  if (error) FailSourceRead(directory, error);
  if (!similar_path) return has_directory;
  throw UserError(fmt::format("{} is not read as table {}; move its files into the subdirectory {}",
                              similar_path->string(), table, (directory / table).string()));
}

}  // namespace

std::vector<std::string> ExpandDirectories(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) std::ranges::move(ListSourceFiles(path), std::back_inserter(files));
  if (files.empty() && !paths.empty())
    throw UserError(paths.front() + " is a marker file, which has no rows");
  CheckExportMarkers(files);
  return files;
}

std::vector<TableFiles> FindTableFiles(const Federation& federation, const std::string& organization,
                                       const std::vector<std::string>& directories, bool is_on_workers) {
  std::vector<TableFiles> tables;
  std::set<std::string> unused_directories(directories.begin(), directories.end());
  for (const auto& [name, table] : federation.tables) {
    if (table.is_public ? table.publisher != organization
                        : std::ranges::count(table.owners, organization) == 0)
      continue;
    TableFiles entry{name};
    for (const std::string& directory : directories) {
      if (!is_on_workers && !HasTableDirectory(directory, name)) continue;
      const std::string path = fs::path(directory) / name;
      const std::vector<std::string> files = is_on_workers ? std::vector{path} : ExpandDirectories({path});
      if (!is_on_workers && std::ranges::any_of(files, IsCsvFile)) entry.csv_directories.push_back(directory);
      std::ranges::copy(files, std::back_inserter(entry.files));
      unused_directories.erase(directory);
    }
    if (entry.files.empty()) {
      throw UserError(
          fmt::format("{} supplies table {}, but there is no subdirectory {} in {}; add it, or add the "
                      "tables one by one",
                      organization, name, name, fmt::join(directories, " or ")));
    }
    tables.push_back(std::move(entry));
  }
  if (!tables.empty() && !unused_directories.empty()) {
    throw UserError(fmt::format("the directory {} has no subdirectory for a table of {}",
                                *unused_directories.begin(), organization));
  }
  return tables;
}

int64_t ParseDate(const std::string& option, const std::string& text) {
  std::istringstream stream(text);
  std::chrono::sys_days date;
  if (!(stream >> std::chrono::parse("%F", date)) ||
      fmt::format("{:%F}", std::chrono::sys_days(date)) != text)
    throw UserError(fmt::format("{}: \"{}\" is not a date of the form YYYY-MM-DD", option, text));
  return date.time_since_epoch().count();
}

DatesByColumn ParseReplacedDates(const TableDefinition& table, const std::vector<std::string>& assignments) {
  DatesByColumn dates;
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos)
      throw UserError(fmt::format("--replace {}: expected COLUMN=YYYY-MM-DD", assignment));
    const std::string name = ConvertToLowerCase(assignment.substr(0, separator));
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const ColumnDefinition& column = table.columns[index];
      if (column.type.kind == TypeKind::kDate && (name == ConvertToLowerCase(column.name) ||
                                                  name == ConvertToLowerCase(table.name + "." + column.name)))
        dates[index].insert(ParseDate("--replace", assignment.substr(separator + 1)));
    }
  }
  if (dates.size() > 1) throw UserError("--replace names more than one column of table " + table.name);
  return dates;
}

}  // namespace tercet
