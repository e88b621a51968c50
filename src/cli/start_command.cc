#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/dev/process_lifetime.h"
#include "cli/dev/supervisor.h"
#include "cli/log_format.h"
#include "cli/organization_directory.h"
#include "common/error.h"
#include "net/transport.h"
#include "server/encryption/state_directory.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

struct StartOptions {
  fs::path directory;
  std::vector<std::string> node_names;
};

// Loads what the node will load, so that a mistake is reported once and not by a loop of restarts.
NodeSpecification PrepareNode(const fs::path& directory, const std::string& name) {
  const NodeConfig config = LoadNodeConfig(GetConfigPath(directory, name));
  MakeTransportOptions(config, LoadFederation(config.federation_file));
  LoadStateKey(directory, config.state_directory);
  return DescribeNodeProcess(directory, name);
}

void RunNodes(const StartOptions& options) {
  ExitHandler exit_handler;
  std::vector<NodeSpecification> nodes;
  for (const std::string& name :
       options.node_names.empty() ? ListNodeNames(options.directory) : options.node_names) {
    nodes.push_back(PrepareNode(options.directory, name));
  }
  if (nodes.empty()) {
    throw UserError(
        fmt::format("{} holds no node's configuration; see `tercet init`", options.directory.string()));
  }
  SetLogfmtPattern("supervisor");
  for (const NodeSpecification& node : nodes) {
    spdlog::info("event=node_starting name={} address={} log_file={:?}", node.name, node.address,
                 node.log_file.string());
  }
  Supervisor supervisor(std::move(nodes), [&](const std::string& failure) {
    spdlog::error("event=node_failed cause={:?}", failure);
    exit_handler.RequestExit(kExitEnvironmentError);
  });
  const ExitHandler::Scope nodes_scope(exit_handler, [&] { supervisor.Stop(); });
  while (true) pause();  // until exit_handler ends the process
}

}  // namespace

void AddStartCommand(CLI::App& app) {
  const auto options = std::make_shared<StartOptions>();
  CLI::App& command = *app.add_subcommand("start", "Run several of an organization's nodes on this machine");
  command.footer(
      "Stays in the foreground, restarts a node that dies, and appends its log to DIRECTORY/NODE.log. "
      "SIGTERM or "
      "Ctrl-C stops all nodes. Exits with 3 if a node keeps failing.");
  command.add_option("directory", options->directory, "The directory that `tercet init` created")
      ->check(CLI::ExistingDirectory.description(""))
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("nodes", options->node_names,
                  "Such as coordinator or worker2; default: all in the directory")
      ->type_name("NODE");
  command.callback([options] { RunNodes(*options); });
}

}  // namespace tercet
