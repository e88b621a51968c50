// The options that every user command shares.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "server/client/client.h"

namespace tercet {

struct ClientOptions {
  std::filesystem::path config_path;
  std::string organization;
  int timeout_seconds = 60;

  // With `organization`, the file of the same name in that sibling of the configuration's directory.
  std::filesystem::path GetConfigPath() const;
  std::unique_ptr<Client> MakeClient() const;
};

// Adds --config, --as and --timeout. `options` must outlive `command`, as must the targets below.
void AddClientOptions(CLI::App& command, ClientOptions& options);
void AddRecipientOption(CLI::App& command, std::string& recipient);
// Adds --as-of. An empty value, as from an unset variable of a script, is an error.
CLI::Option* AddBusinessDateOption(CLI::App& command, std::string& business_date,
                                   const std::string& description);
// Adds --format text|json.
void AddReportFormatOption(CLI::App& command, std::string& format);
// Adds --snapshot, and ResolveVersions looks up the table and owner of each value.
void AddSnapshotOption(CLI::App& command, std::vector<uint64_t>& versions);
SnapshotVersions ResolveVersions(Client& client, const std::vector<uint64_t>& versions);

// Adds --param NAME=VALUE.
void AddArgumentOption(CLI::App& command, QueryArguments& arguments);

// Indented, with a final newline.
std::string FormatJson(const nlohmann::json& document);

// Adds a subcommand that calls `run` with the returned options, for which the caller adds the flags.
template <typename Options>
std::pair<CLI::App&, Options&> AddClientCommand(CLI::App& parent, const std::string& name,
                                                const std::string& description, void (*run)(const Options&)) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(name, description);
  AddClientOptions(command, options->client);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

}  // namespace tercet
