#include <fmt/chrono.h>

#include <iostream>
#include <set>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "cli/user/csv_format_options.h"
#include "cli/user/snapshot_retention.h"
#include "cli/user/snapshot_sources.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/answers/value_text.h"
#include "server/api/api_json.h"
#include "server/api/request_validation.h"
#include "server/api/table_layout.h"

namespace tercet {
namespace {

struct AddOptions {
  ClientOptions client;
  AddSnapshotRequest request;
  CsvFormatOptions csv;
  std::vector<std::string> paths;
  std::vector<std::string> table_directories;  // of --all
  bool is_empty = false;
  std::vector<std::string> replaced_dates;
  std::vector<std::string> appended_tables;
  std::optional<RetentionRule> retention;
};

struct ListOptions {
  ClientOptions client;
  std::string table;
  std::string format;
};

struct PruneOptions {
  ClientOptions client;
  std::string table;
  std::optional<RetentionRule> retention;
  bool is_dry_run = false;
};

struct DropOptions {
  ClientOptions client;
  std::vector<uint64_t> versions;
};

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
    for (const SqlValue& value : manifest.columns.at(index).values.value_or(std::vector<SqlValue>())) {
      const std::string text = IsNull(value) ? "NULL" : QuoteString(FormatValue(value, column.type));
      bounds.rows.push_back({"value " + EscapeControlCharacters(text) + " of " + column.name, ""});
    }
    if (manifest.columns.at(index).has_few_values)
      bounds.rows.push_back({"distinct values of " + column.name, std::to_string(kFewValuesBound)});
    if (!manifest.columns.at(index).has_small_total) continue;
    const BigInt implied_total =
        column.range.value_or(GetTypeRange(column.type)).GetMagnitude() * manifest.row_bound;
    if (const BigInt total = GetSmallTotalBound(column); total < implied_total)
      bounds.rows.push_back(
          {"total magnitude of " + column.name,
           fmt::format("{:.1e}", BigInt(total / GetPowerOfTen(column.type.scale)).get_d())});
  }
  return FormatTextTable(bounds);
}

// Returns false if the log refuses the drop because a batch has pinned the snapshot since it was listed.
bool PruneUnlessPinned(Client& client, uint64_t version) {
  try {
    client.PruneSnapshot(version);
    return true;
  } catch (const UserError&) {
    const std::vector<SnapshotInfo> snapshots = client.ListSnapshots();
    const auto snapshot = std::ranges::find(snapshots, version, &SnapshotInfo::version);
    if (snapshot == snapshots.end() || !snapshot->is_pinned) throw;
    return false;
  }
}

void PruneSnapshots(Client& client, const std::string& table, const RetentionRule& rule, bool is_dry_run) {
  for (const SnapshotInfo& snapshot : ListExpiredSnapshots(client.ListSnapshots(), client.GetOrganization(),
                                                           table, rule, std::time(nullptr))) {
    const std::string name = fmt::format("snapshot {} of {}", snapshot.version, snapshot.table);
    if (snapshot.is_pinned || (!is_dry_run && !PruneUnlessPinned(client, snapshot.version))) {
      std::cout << fmt::format("kept {}: an unfinished batch or an approval pins it\n", name);
      continue;
    }
    std::cout << fmt::format("{} {}\n", is_dry_run ? "would drop" : "dropped", name);
  }
}

void PrintAddedSnapshot(const Federation& federation, const AddSnapshotRequest& request,
                        const AddedSnapshot& added) {
  for (const std::string& warning : added.warnings) std::cerr << "warning: " << warning << '\n';
  if (request.is_dry_run) {
    std::cout << fmt::format("{}: {} rows from {} files are valid; nothing was stored\n{}", added.info.table,
                             added.row_count, added.file_count,
                             FormatManifest(federation.tables.at(added.info.table), added.info.manifest));
    return;
  }
  std::cout << fmt::format("added snapshot {} of {}", added.info.version, added.info.table);
  if (added.file_count > 0)
    std::cout << fmt::format(": {} rows from {} files", added.row_count, added.file_count);
  if (added.total_row_count > added.row_count)
    std::cout << fmt::format(", {} rows in all", added.total_row_count);
  std::cout << fmt::format("; the published row bound is {}\n", added.info.manifest.row_bound) << std::flush;
}

std::vector<AddSnapshotRequest> MakeAddRequests(const AddOptions& options, const Client& client) {
  const bool is_on_workers = options.request.worker_count > 0;
  const auto get_table = [&](const std::string& name) -> const TableDefinition& {
    return GetTableToPublish(client.GetFederation(), name, client.GetOrganization());
  };
  const std::vector<TableFiles> tables =
      options.table_directories.empty()
          ? std::vector<TableFiles>{{options.request.table,
                                     is_on_workers ? options.paths : ExpandDirectories(options.paths)}}
          : FindTableFiles(client.GetFederation(), client.GetOrganization(), options.table_directories,
                           is_on_workers);
  for (const std::string& assignment : options.replaced_dates) {
    if (std::ranges::all_of(tables, [&](const TableFiles& entry) {
          return ParseReplacedDates(get_table(entry.table), {assignment}).empty();
        }))
      throw UserError(fmt::format("--replace {} names no DATE column of an added table", assignment));
  }
  std::vector<AddSnapshotRequest> requests;
  for (const TableFiles& entry : tables) {
    const TableDefinition& table = get_table(entry.table);
    AddSnapshotRequest& request = requests.emplace_back(options.request);
    request.table = table.name;
    request.csv_format = options.csv.ResolveFormat(entry.csv_directories,
                                                   options.client.GetConfigPath().parent_path(), table.name);
    request.covers_all_tables = !options.table_directories.empty();
    (is_on_workers ? request.worker_patterns : request.files) = entry.files;
    for (const std::string& name : options.appended_tables)
      request.is_append |= get_table(name).name == table.name;
    request.replaced_dates = ParseReplacedDates(table, options.replaced_dates);
    request.is_append &= request.replaced_dates.empty();
  }
  return requests;
}

// Every step after the commit that can fail or wait belongs here, since the receipt of an append follows.
void FinishDelivery(const AddOptions& options, Client& client,
                    const std::vector<AddSnapshotRequest>& requests,
                    const std::vector<AddedSnapshot>& added) {
  for (size_t index = 0; index < added.size(); ++index)
    PrintAddedSnapshot(client.GetFederation(), requests[index], added[index]);
  if (options.csv.saves_format) {
    const auto path = GetFormatFilePath(options.client.GetConfigPath().parent_path(), requests.at(0).table);
    WriteFormatFile(path, requests[0].csv_format);
    std::cout << fmt::format("saved the format as {}\n", path.string());
  }
  if (options.request.is_dry_run) return;
  try {
    for (const AddSnapshotRequest& request : requests) {
      if (options.retention) PruneSnapshots(client, request.table, *options.retention, /*is_dry_run=*/false);
    }
  } catch (const EnvironmentError& error) {
    throw EnvironmentError(
        fmt::format("{}; the snapshot was logged, so only `tercet snapshot prune` remains", error.what()));
  }
  if (!std::cout.flush()) {
    throw EnvironmentError(
        "cannot write to standard output, which is incomplete; the snapshot was logged, so do not repeat the "
        "command");
  }
}

void DeliverTables(const AddOptions& options, Client& client,
                   std::chrono::steady_clock::time_point start_time) {
  std::vector<AddSnapshotRequest> requests;
  while (true) {
    requests.clear();
    try {
      requests = MakeAddRequests(options, client);
      client.AddSnapshots(requests, start_time, [&](const std::vector<AddedSnapshot>& added) {
        FinishDelivery(options, client, requests, added);
      });
      return;
    } catch (const UserError& error) {
      // If a policy was adopted meanwhile, the tables and columns are resolved again under it.
      const bool concerns_schema =
          requests.empty() || std::string_view(error.what()).starts_with(kLayoutMismatchMessage);
      if (!concerns_schema || !client.FollowPolicyChange()) throw;
    } catch (const EnvironmentError& error) {
      if (!requests.empty()) throw;  // AddSnapshots or FinishDelivery has stated the effect
      throw EnvironmentError(fmt::format("{}; {}", error.what(), kNoSnapshotLoggedMessage));
    }
  }
}

void RunAdd(const AddOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  if (options.table_directories.empty() && options.request.table.empty())
    throw CLI::RequiredError("table or --all");
  if (options.table_directories.empty() && options.paths.empty() && !options.is_empty &&
      options.request.source.name.empty()) {
    throw UserError("name the snapshot's files, or pass --empty for a snapshot without rows");
  }
  if (!options.request.business_date.empty()) ParseIsoDate(options.request.business_date);
  DeliverTables(options, *options.client.MakeClient(), start_time);
}

void RunPrune(const PruneOptions& options) {
  if (!options.retention) throw CLI::RequiredError("--keep-last or --keep-days");
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const std::string table =
      options.table.empty()
          ? ""
          : GetTableToPublish(client->GetFederation(), options.table, client->GetOrganization()).name;
  PruneSnapshots(*client, table, *options.retention, options.is_dry_run);
}

void RunList(const ListOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  std::vector<SnapshotInfo> snapshots = client->ListSnapshots();
  if (!options.table.empty()) {
    std::erase_if(snapshots, [&](const SnapshotInfo& snapshot) { return snapshot.table != options.table; });
    if (snapshots.empty()) GetTable(client->GetFederation(), options.table);  // throws if the name is unknown
  }
  if (options.format == "json") {
    std::cout << FormatJson(snapshots);
    return;
  }
  TextTable table{{{"version", true},
                   {"table"},
                   {"owner"},
                   {"row bound", true},
                   {"added (UTC)"},
                   {"pinned"},
                   {"usable"},
                   {"as of"}}};
  for (const SnapshotInfo& snapshot : snapshots) {
    table.rows.push_back(
        {std::to_string(snapshot.version), snapshot.table, snapshot.owner,
         std::to_string(snapshot.manifest.row_bound),
         fmt::format("{:%F %T}", std::chrono::sys_seconds(std::chrono::seconds(snapshot.unix_time))),
         snapshot.is_pinned ? "yes" : "no", snapshot.is_usable ? "yes" : "no: other policy",
         snapshot.business_date});
  }
  std::cout << FormatTextTable(table);
}

void WarnOfKeptRows(const std::vector<SnapshotInfo>& snapshots, uint64_t dropped_version) {
  std::set<uint64_t> derived_versions = {dropped_version};
  for (const SnapshotInfo& snapshot : snapshots) {
    if (!derived_versions.contains(snapshot.kept_version)) continue;
    derived_versions.insert(snapshot.version);
    if (!snapshot.is_current) continue;
    std::cerr << fmt::format(
        "warning: the latest snapshot {} of {} keeps rows of snapshot {}; if those are wrong, correct them "
        "with --replace, or add all rows again\n",
        snapshot.version, snapshot.table, dropped_version);
  }
}

void RunDrop(const DropOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  for (const uint64_t version : options.versions) {
    client->DropSnapshot(version);
    std::cout << fmt::format("dropped snapshot {}\n", version);
  }
  const std::vector<SnapshotInfo> snapshots = client->ListSnapshots(/*includes_dropped=*/true);
  for (const uint64_t version : options.versions) WarnOfKeptRows(snapshots, version);
}

void AddRetentionOptions(CLI::App& command, std::optional<RetentionRule>& rule) {
  const auto add_limit = [&](const std::string& name, uint64_t RetentionRule::* limit,
                             const std::string& description) {
    const auto set_limit = [&rule, limit](uint32_t value) { (rule ? *rule : rule.emplace()).*limit = value; };
    command.add_option_function<uint32_t>(name, set_limit, description)
        ->type_name("COUNT")
        ->check(CLI::PositiveNumber.description(""))
        ->group("Retention");
  };
  add_limit("--keep-last", &RetentionRule::kept_count,
            "Drop the table's unpinned snapshots, except the newest COUNT");
  add_limit("--keep-days", &RetentionRule::kept_days,
            "Likewise, except those of the last COUNT days and the newest");
}

void AddChangeOptions(CLI::App& command, AddOptions& options) {
  const std::string group = "Changes (by default, the files replace all rows)";
  command.add_flag("--append", options.request.is_append, "Keep the rows of the latest snapshot")
      ->group(group);
  command
      .add_option("--append-to", options.appended_tables,
                  "With --all: --append for this table only; repeatable")
      ->type_name("TABLE")
      ->allow_extra_args(false)
      ->needs("--all")
      ->group(group);
  command
      .add_option("--replace", options.replaced_dates,
                  "Keep those rows, except the ones with this date; repeatable")
      ->type_name("[TABLE.]COLUMN=DATE")
      ->allow_extra_args(false)
      ->group(group);
  command
      .add_flag("--allow-shrink", options.request.allows_shrinking,
                "Accept fewer than half of the latest snapshot's rows")
      ->group(group);
  command
      .add_flag("--allow-duplicate-files", options.request.allows_duplicate_files,
                "Read each of several files with equal content")
      ->group(group);
  command
      .add_flag("--allow-same-date", options.request.allows_same_date,
                "Append, although rows were already appended for the --as-of date")
      ->group(group);
}

void AddSourceOptions(CLI::App& command, ExternalSource& source) {
  const std::string group = "Databases, object stores and lakehouse tables";
  CLI::Option* name =
      command.add_option("--source", source.name, "The workers read this source of their sources_file")
          ->type_name("NAME")
          ->excludes("files", "--all", "--on-workers", "--empty")
          ->group(group);
  name->needs(command.add_option("--from", source.location, "The table or path within the source")
                  ->type_name("LOCATION")
                  ->needs(name)
                  ->group(group));
  command
      .add_option("--source-version", source.version,
                  "A Delta version, or an Iceberg snapshot ID, tag or branch; default: the current one")
      ->type_name("VERSION")
      ->needs(name)
      ->group(group);
}

void AddAddCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "add", "Validate files and store them as a new version of a table", RunAdd);
  command.footer("Add the public tables first: domains may refer to them. Invalid data stores nothing.");
  CLI::Option* table =
      command.add_option("table", options.request.table, "A table that this organization owns or publishes");
  CLI::Option* paths =
      command.add_option("files", options.paths, "Parquet or CSV files, or directories of them")
          ->type_name("PATH");
  CLI::Option* all =
      command
          .add_option("--all", options.table_directories,
                      "Add DIRECTORY/TABLE/* for all of this organization's tables, or for none")
          ->type_name("DIRECTORY")
          ->excludes(table);
  command
      .add_option("--on-workers", options.request.worker_count,
                  "The paths are glob patterns, which all COUNT workers expand below their import_directory")
      ->type_name("COUNT")
      ->check(CLI::PositiveNumber);
  AddBusinessDateOption(command, options.request.business_date, "The business date that the data is for");
  command.add_flag("--empty", options.is_empty, "Add a snapshot without rows")->excludes(paths, all);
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
  command.add_flag("--hide-small-totals", options.request.hides_small_totals,
                   "Do not publish bounds on the totals of numeric columns");
  command.add_flag("--hide-few-values", options.request.hides_few_values,
                   "Do not publish which columns have few distinct values");
  command.add_flag("--dry-run", options.request.is_dry_run,
                   "Validate the files and print the manifest, without storing or publishing it");
  AddSourceOptions(command, options.request.source);
  AddChangeOptions(command, options);
  AddRetentionOptions(command, options.retention);
  AddCsvFormatOptions(command, options.csv);
}

void AddListCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "list", "List the snapshots of all organizations", RunList);
  command.add_option("table", options.table, "List only this table");
  AddReportFormatOption(command, options.format);
}

void AddPruneCommand(CLI::App& parent) {
  auto [command, options] =
      AddClientCommand(parent, "prune", "Drop this organization's old snapshots", RunPrune);
  command.footer("A snapshot stays while an unfinished batch or an approval with --pin-inputs pins it.");
  command.add_option("table", options.table, "Prune only this table");
  command.add_flag("--dry-run", options.is_dry_run, "List the snapshots, and drop nothing");
  AddRetentionOptions(command, options.retention);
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
  AddPruneCommand(command);
}

}  // namespace tercet
