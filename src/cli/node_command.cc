#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/commands.h"
#include "cli/log_format.h"
#include "common/allocation_retry.h"
#include "server/node/node.h"

namespace tercet {
namespace {

// A compilation or a task may outlast it. Exiting is safe at any time, because a crash is.
constexpr unsigned kShutdownTimeoutSeconds = 3;

void RunNode(const std::filesystem::path& config_path) {
  // Before any thread starts, so that all of them inherit the mask.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const NodeConfig config = LoadNodeConfig(config_path);
  SetLogfmtPattern(fmt::format("{}/{}", config.organization, config.name));
  const std::unique_ptr<Node> node = StartNode(config, {.owns_process = true});
  RetrySmallAllocations();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("event=node_stopping signal={}", signal_number);
  std::signal(SIGALRM, [](int) { std::_Exit(0); });
  alarm(kShutdownTimeoutSeconds);
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("node", "Run a coordinator or a worker in the foreground");
  command.footer(
      "Logs to standard error; SPDLOG_LEVEL=debug adds detail. Exits with 0 on SIGTERM or SIGINT.");
  command.add_option("--config", *config_path, "The node's configuration file")
      ->type_name("FILE")
      ->required();
  command.callback([config_path] { RunNode(*config_path); });
}

}  // namespace tercet
