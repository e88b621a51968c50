#include <format>
#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "cli/user/csv_format_options.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "server/api_json.h"

namespace tercet {
namespace {

struct AddOptions {
  ClientOptions client;
  AddSnapshotRequest request;
  std::vector<std::string> paths;

  bool is_empty = false;
};

struct ListOptions {
  ClientOptions client;
  std::string table;
  std::string format;
};

struct DropOptions {
  ClientOptions client;
  std::vector<uint64_t> versions;
};

// A directory stands for the files in it that are not hidden.
std::vector<std::string> ExpandDirectories(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    const size_t earlier_count = files.size();
    for (const std::string& name : GetSystemFileSystem().ListDirectory(path)) {
      if (!name.starts_with('.')) files.push_back(std::filesystem::path(path) / name);
    }
    if (files.size() == earlier_count) throw UserError(std::format("the directory {} has no files", path));
  }
  return files;
}

std::string FormatManifest(const TableDefinition& table, const Manifest& manifest) {
  if (table.is_public) return "every row of this public table would be published\n";
  TextTable bounds{{{"would be published"}, {"at most", true}},
                   {{"rows", std::to_string(manifest.row_bound)}}};
  for (size_t key = 0; key < table.keys.size(); ++key) {
    std::string names;
    for (const size_t column : table.keys[key])
      names += (names.empty() ? "" : ", ") + table.columns[column].name;
    bounds.rows.push_back({"distinct values of " + names, std::to_string(manifest.key_bounds.at(key))});
  }
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const ColumnDefinition& column = table.columns[index];
    if (column.type.kind == TypeKind::kVarchar) {
      bounds.rows.push_back(
          {"bytes in " + column.name, std::to_string(manifest.columns.at(index).max_length)});
    }
    if (manifest.columns.at(index).has_few_values)
      bounds.rows.push_back({"distinct values of " + column.name, std::to_string(kFewValuesBound)});
  }
  return FormatTextTable(bounds);
}

void RunAdd(const AddOptions& options) {
  if (options.paths.empty() && !options.is_empty) {
    throw UserError("name the snapshot's files, or pass --empty for a snapshot without rows");
  }
  AddSnapshotRequest request = options.request;
  if (request.worker_count > 0) {
    request.worker_patterns = options.paths;
  } else {
    request.files = ExpandDirectories(options.paths);
  }
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const AddedSnapshot added = client->AddSnapshot(request);
  if (request.is_dry_run) {
    std::cout << std::format(
        "{} rows from {} files are valid; nothing was stored\n{}", added.row_count, added.file_count,
        FormatManifest(client->GetFederation().tables.at(request.table), added.info.manifest));
    return;
  }
  std::cout << std::format("added snapshot {} of {}", added.info.version, added.info.table);
  if (added.file_count > 0)
    std::cout << std::format(": {} rows from {} files", added.row_count, added.file_count);
  std::cout << std::format("; the published row bound is {}\n", added.info.manifest.row_bound);
}

void RunList(const ListOptions& options) {
  std::vector<SnapshotInfo> snapshots = options.client.MakeClient()->ListSnapshots();
  if (!options.table.empty()) {
    std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) { return snapshot.table != options.table; });
  }
  if (options.format == "json") {
    std::cout << FormatJson(snapshots);
    return;
  }
  TextTable table{
      {{"version", true}, {"table"}, {"owner"}, {"row bound", true}, {"added (UTC)"}, {"pinned"}}};
  for (const SnapshotInfo& snapshot : snapshots) {
    table.rows.push_back(
        {std::to_string(snapshot.version), snapshot.table, snapshot.owner,
         std::to_string(snapshot.manifest.row_bound),
         std::format("{:%F %T}", std::chrono::sys_seconds(std::chrono::seconds(snapshot.unix_time))),
         snapshot.is_pinned ? "yes" : "no"});
  }
  std::cout << FormatTextTable(table);
}

void RunDrop(const DropOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  for (const uint64_t version : options.versions) {
    client->DropSnapshot(version);
    std::cout << std::format("dropped snapshot {}\n", version);
  }
}

void AddAddCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "add", "Validate files and store them as a new version of a table", RunAdd);
  command.footer("Add the public tables first: domains may refer to them. Invalid data stores nothing.");
  command.add_option("table", options.request.table, "A table that this organization owns or publishes")
      ->required();
  CLI::Option* paths =
      command.add_option("files", options.paths, "Parquet or CSV files, or directories of them")
          ->type_name("PATH");
  command
      .add_option("--on-workers", options.request.worker_count,
                  "The paths are glob patterns, which all COUNT workers expand below their import_directory")
      ->type_name("COUNT")
      ->check(CLI::PositiveNumber);
  command.add_flag("--empty", options.is_empty, "Add a snapshot without rows")->excludes(paths);
  command
      .add_option("--min-row-bound", options.request.min_row_bound,
                  "Publish at least this row bound, to hide the table's size")
      ->type_name("ROWS");
  command
      .add_option("--min-key-bound", options.request.min_key_bound,
                  "Publish at least this distinct count for every key")
      ->type_name("COUNT");
  command
      .add_option("--min-string-length", options.request.min_string_length,
                  "Publish at least this length for every VARCHAR column")
      ->type_name("BYTES");
  command.add_flag("--hide-few-values", options.request.hides_few_values,
                   "Do not publish which columns have few distinct values");
  command.add_flag("--dry-run", options.request.is_dry_run,
                   "Validate the files and print the manifest, without storing or publishing it");
  AddCsvFormatOptions(command, options.request.csv_format);
}

void AddListCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "list", "List the snapshots of all organizations", RunList);
  command.add_option("table", options.table, "List only this table");
  AddReportFormatOption(command, options.format);
}

void AddDropCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "drop", "Delete snapshots that no unfinished batch reads", RunDrop);
  command.add_option("versions", options.versions, "Versions of this organization's snapshots")
      ->type_name("VERSION")
      ->required();
}

}  // namespace

void AddSnapshotCommands(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("snapshot", "Manage the immutable versions of input tables");
  command.require_subcommand(1);
  AddAddCommand(command);
  AddListCommand(command);
  AddDropCommand(command);
}

}  // namespace tercet
