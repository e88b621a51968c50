#include "local/ingest/source_paths.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "common/ascii.h"
#include "common/error.h"
#include "common/input_file_stream.h"
#include "local/ingest/source_integrity.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::array kMarkerPatterns = {"_SUCCESS",   "_metadata",    "_common_metadata",
                                        "_started_*", "_committed_*", "*_$folder$"};

// A table format whose metadata decides which of the files below a directory are current.
struct TableFormat {
  std::string_view name;
  std::string_view log_name;           // an entry of that directory
  const char* file_pattern = nullptr;  // of a file in that entry, if its name alone is common
};

// Hudi also marks each partition, which may have been copied alone.
constexpr auto kTableFormats = std::to_array<TableFormat>({
    {"a Delta Lake", "_delta_log"},
    {"a Spark streaming", "_spark_metadata"},
    {"a Hudi", ".hoodie"},
    {"a Hudi", ".hoodie_partition_metadata"},
    {"a Hudi", ".hoodie_partition_metadata.parquet"},
    {"an Iceberg", "metadata", "[0-9]*.metadata.json*"},
    {"an Iceberg", "metadata", "v[0-9]*.metadata.json*"},
    {"an Iceberg", "metadata", "snap-*.avro"},
    {"a Paimon", "snapshot", "snapshot-1"},
    {"a Paimon", "snapshot", "EARLIEST"},
});

bool IsMarker(const std::string& name) {
  return std::ranges::any_of(kMarkerPatterns,
                             [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

// Follows symbolic links. One without a target is an error, because that may be a missing mount.
fs::file_type GetFileType(const fs::path& path) {
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  if (std::error_code ignored; error && (type != fs::file_type::not_found || fs::is_symlink(path, ignored)))
    FailSourceRead(path, error);
  return type;
}

[[noreturn]] void FailTableFormat(const fs::path& path, const std::string& cause) {
  throw UserError(path.string() + " " + cause + " table, whose files may be obsolete; export plain Parquet");
}

bool HasTableLog(const fs::path& directory, const TableFormat& format) {
  const fs::path log_path = directory / format.log_name;
  if (format.file_pattern == nullptr) return GetFileType(log_path) != fs::file_type::not_found;
  std::error_code error;
  if (!fs::is_directory(log_path, error)) return false;
  for (fs::directory_iterator entry(log_path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (fnmatch(format.file_pattern, entry->path().filename().c_str(), 0) == 0) return true;
  }
  if (error) FailSourceRead(log_path, error);
  return false;
}

// Throws UserError if `directory` is in or below a table of kTableFormats, by its name or by its target.
void CheckTableLogs(const fs::path& directory) {
  std::error_code error;  // a missing file is reported when it is read
  for (const fs::path& path :
       std::set{fs::absolute(directory).lexically_normal(), fs::canonical(directory, error)}) {
    for (fs::path ancestor; const fs::path& name : path) {
      ancestor /= name;
      for (const TableFormat& format : kTableFormats) {
        if (!HasTableLog(ancestor, format)) continue;
        FailTableFormat(ancestor, fmt::format("has the log {} of {}", format.log_name, format.name));
      }
    }
  }
}

// Likewise for `files`, which may be links into a table. The log of a DuckLake table is in a database.
std::vector<std::string> CheckTableFormats(std::vector<std::string> files) {
  std::set<fs::path> directories;
  for (const fs::path path : files) {
    if (fnmatch("ducklake-*-*-*.parquet", path.filename().c_str(), 0) == 0)
      FailTableFormat(path, "is a file of a DuckLake");
    directories.insert(fs::absolute(path).parent_path());
    if (std::error_code error; fs::is_symlink(path, error))
      directories.insert(fs::canonical(path).parent_path());
  }
  std::ranges::for_each(directories, CheckTableLogs);
  return files;
}

// `_temporary` is in the export's directory, above those of its partitions.
void CheckExportFinished(fs::path directory) {
  for (directory = (fs::absolute(directory) / "").lexically_normal().parent_path();;
       directory = directory.parent_path()) {
    // The second is how EMRFS represents that directory in S3.
    if (GetFileType(directory / "_temporary") != fs::file_type::not_found ||
        GetFileType(directory / "_temporary_$folder$") != fs::file_type::not_found) {
      throw UserError(fmt::format("{} has the subdirectory _temporary, so its export has not finished",
                                  directory.string()));
    }
    if (directory.filename().native().find('=') == std::string::npos) return;
  }
}

bool IsRegularFile(const fs::path& path) { return GetFileType(path) == fs::file_type::regular; }

// The file names in a `_committed_ID` of Databricks.
struct CommitMarker {
  std::optional<std::set<std::string>> added_names;
  std::set<std::string> removed_names;
};

// Another marker or an empty one lists nothing.
CommitMarker ReadCommitMarker(const fs::path& marker) {
  if (!marker.filename().native().starts_with("_committed_")) return {};
  InputFileStream file(marker);
  if (!file.IsOpen()) FailSourceRead(marker, {errno, std::generic_category()});
  std::string text;
  if (std::getline(file, text, '\0').bad()) FailSourceRead(marker, {errno, std::generic_category()});
  if (!text.starts_with('{')) return {};
  try {
    const auto content = nlohmann::json::parse(text);
    CommitMarker commit{.removed_names = content.value("removed", std::set<std::string>())};
    if (content.contains("added")) commit.added_names = content.at("added").get<std::set<std::string>>();
    return commit;
  } catch (const nlohmann::json::exception&) {
    throw UserError(
        fmt::format("{} is truncated or corrupt; export or copy its directory again", marker.string()));
  }
}

// The files that a commit of Databricks has replaced stay in the directory until a VACUUM. Throws UserError
// if `is_selected` holds for one.
void CheckCommitMarker(const fs::path& marker,
                       const std::function<bool(const fs::path&)>& is_selected = IsRegularFile) {
  for (const std::string& name : ReadCommitMarker(marker).removed_names) {
    const fs::path path = marker.parent_path() / name;
    if (!is_selected(path)) continue;
    throw UserError(
        fmt::format("{} is obsolete according to {}; remove it, or export into an empty directory",
                    path.string(), marker.filename().string()));
  }
}

// The ID in the name `*-tid-ID-*` of a file of Databricks. Empty for another name.
std::string GetTransactionId(const std::string& name) {
  constexpr std::string_view kIdPrefix = "-tid-";
  const size_t prefix_offset = name.find(kIdPrefix);
  if (prefix_offset == std::string::npos) return "";
  const size_t id_offset = prefix_offset + kIdPrefix.size();
  return name.substr(id_offset, name.find('-', id_offset) - id_offset);
}

// Throws UserError if a commit among `markers` omits one of the selected `names` of its transaction, which a
// failed task attempt has left, or if it adds a file that is missing and that no commit has removed.
void CheckAddedFiles(const std::vector<fs::path>& markers, const std::vector<std::string>& names) {
  // Such files have been renamed, or are none of Databricks.
  if (!names.empty() &&
      std::ranges::all_of(names, [](const std::string& name) { return GetTransactionId(name).empty(); }))
    return;
  std::map<fs::path, std::set<std::string>> added_names;  // by the marker's name
  std::set<std::string> removed_names;
  for (const fs::path& marker : markers) {
    CommitMarker commit = ReadCommitMarker(marker);
    removed_names.merge(commit.removed_names);
    if (commit.added_names) added_names[marker.filename()] = std::move(*commit.added_names);
  }
  if (added_names.empty()) return;
  const fs::path directory = markers[0].parent_path();
  for (const std::string& name : names) {
    const auto commit = added_names.find("_committed_" + GetTransactionId(name));
    if (commit == added_names.end() || commit->second.contains(name)) continue;
    throw UserError(
        fmt::format("{} is not listed in {}, so a failed task attempt may have written it; remove it, or "
                    "remove the markers "
                    "_committed_* and _started_* if it was renamed",
                    (directory / name).string(), commit->first.string()));
  }
  for (const auto& [marker_name, commit_names] : added_names) {
    for (const std::string& name : commit_names) {
      if (removed_names.contains(name) || IsRegularFile(directory / name)) continue;
      throw UserError(
          fmt::format("{} is missing, although {} lists it; copy the whole export, or remove the markers "
                      "_committed_* and "
                      "_started_* if it was deleted on purpose",
                      (directory / name).string(), marker_name.string()));
    }
  }
}

// The files of a failed transaction of Databricks, named `*-tid-ID-*`, also stay until a VACUUM.
void CheckTransactionCommitted(const fs::path& path) {
  const std::string id = GetTransactionId(path.filename());
  if (id.empty()) return;
  const fs::path directory = path.parent_path();
  if (!IsRegularFile(directory / ("_started_" + id)) || IsRegularFile(directory / ("_committed_" + id)))
    return;
  throw UserError(
      fmt::format("{0} is part of an unfinished export, which has _started_{1} but no _committed_{1}; "
                  "wait for that export, or remove its files if it failed",
                  path.string(), id));
}

// Sorted, and without markers, whose paths are appended to `markers`.
std::vector<std::string> ListNames(const fs::path& directory, std::vector<fs::path>& markers) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (IsMarker(name)) {
      markers.push_back(entry->path());
    } else {
      names.push_back(name);
    }
  }
  if (error) FailSourceRead(directory, error);
  CheckTableLogs(directory);
  CheckExportFinished(directory);
  const fs::path target = fs::canonical(directory, error);
  if (error) FailSourceRead(directory, error);
  CheckExportFinished(target);
  std::ranges::sort(names);
  return names;
}

void AppendFiles(const fs::path& path, std::vector<std::string>& files) {
  if (GetFileType(path) != fs::file_type::directory) {
    CheckTransactionCommitted(path);
    files.push_back(path);
    return;
  }
  std::vector<fs::path> markers;
  std::vector<std::string> names = ListNames(path, markers);
  std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  for (const std::string& name : names) {
    if (name.find('=') == std::string::npos && GetFileType(path / name) == fs::file_type::directory) {
      throw UserError(fmt::format(
          "{} is not a file, nor a partition named COLUMN=VALUE; list the directories or files to read",
          (path / name).string()));
    }
    AppendFiles(path / name, files);
  }
  for (const fs::path& marker : markers) CheckCommitMarker(marker);
  CheckAddedFiles(markers, names);
}

}  // namespace

std::vector<std::string> ListSourceFiles(const fs::path& path) {
  std::vector<std::string> files;
  // A shell's `export/*` includes the markers.
  if (IsMarker(path.filename())) {
    CheckCommitMarker(path);
    return files;
  }
  AppendFiles(path, files);
  if (files.empty()) throw UserError(fmt::format("the directory {} has no files", path.string()));
  return CheckTableFormats(std::move(files));
}

void CheckExportMarkers(const std::vector<std::string>& files) {
  std::map<fs::path, std::set<fs::path>> names_by_directory;
  for (const fs::path path : files) {
    if (path.filename().native().starts_with("part-"))
      names_by_directory[fs::absolute(path).parent_path()].insert(path.filename());
  }
  for (const auto& [directory, names] : names_by_directory) {
    if (GetFileType(directory) != fs::file_type::directory) continue;  // reported when the file is read
    std::vector<fs::path> markers;
    ListNames(directory, markers);
    for (const fs::path& marker : markers)
      CheckCommitMarker(marker, [&](const fs::path& path) { return names.contains(path.filename()); });
    CheckAddedFiles(markers, {names.begin(), names.end()});
  }
}

// glob(3) would treat a directory without search permission as one without matches.
std::vector<std::string> ExpandSourcePattern(const fs::path& pattern, const fs::path& base_directory) {
  std::vector<fs::path> paths = {base_directory / pattern.root_path()};
  std::vector<fs::path> markers;
  for (const fs::path& component : pattern.relative_path()) {
    for (const fs::path& directory : std::exchange(paths, {})) {
      if (GetFileType(directory) != fs::file_type::directory) continue;
      if (component.native().find_first_of("*?[\\") == std::string::npos) {
        paths.push_back(directory / component);
        continue;
      }
      for (const std::string& name : ListNames(directory, markers)) {
        if (fnmatch(component.c_str(), name.c_str(), FNM_PERIOD) == 0) paths.push_back(directory / name);
      }
    }
  }
  std::vector<std::string> files;
  for (const fs::path& path : paths) {
    if (GetFileType(path) != fs::file_type::not_found) AppendFiles(path, files);
  }
  const std::set<fs::path> selected_paths(paths.begin(), paths.end());
  for (const fs::path& marker : markers)
    CheckCommitMarker(marker, [&](const fs::path& path) { return selected_paths.contains(path); });
  CheckExportMarkers(files);  // a literal file name lists no directory
  return CheckTableFormats(std::move(files));
}

std::map<std::string, std::string> ParsePartitionValues(const TableDefinition& table, const fs::path& path) {
  std::map<std::string, std::string> values;
  for (const fs::path& component : path.parent_path()) {
    for (const ColumnDefinition& column : table.columns) {
      const std::string name = ConvertToLowerCase(column.name);
      if (ConvertToLowerCase(component).starts_with(name + "="))
        values[name] = component.native().substr(name.size() + 1);
    }
  }
  return values;
}

std::string FormatPartitionValue(const std::string& value, bool is_encoded) {
  if (value == "__HIVE_DEFAULT_PARTITION__" || (is_encoded && value == "NULL")) return "NULL::VARCHAR";
  return is_encoded ? fmt::format("url_decode({})", QuoteString(value)) : QuoteString(value);
}

}  // namespace tercet
