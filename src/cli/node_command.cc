#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <functional>
#include <system_error>

#include "cli/commands.h"
#include "cli/log_format.h"
#include "common/allocation_retry.h"
#include "common/duckdb.h"
#include "common/sync_journal.h"
#include "server/encryption/encryption_heartbeats.h"
#include "server/encryption/state_directory.h"
#include "server/node/node.h"
#include "server/node/voting_node.h"

namespace tercet {
namespace {

// A compilation or a task may outlast it. Exiting is safe at any time, because a crash is.
constexpr unsigned kShutdownTimeoutSeconds = 3;
constexpr timespec kStartRetryInterval{.tv_sec = 1};

// Whether the system refused memory or a thread.
bool IsResourceShortage(const std::exception& error) {
  if (const auto* system_error = dynamic_cast<const std::system_error*>(&error)) {
    return system_error->code().value() == EAGAIN || system_error->code().value() == ENOMEM;
  }
  if (const auto* duckdb_error = dynamic_cast<const DuckDbError*>(&error))
    return duckdb_error->GetKind() == DuckDbErrorKind::kOutOfMemory;
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
}

// Repeats `start` until it returns. False if one of `stop_signals` arrives during a shortage.
bool StartWithRetries(const std::function<void()>& start, const sigset_t& stop_signals) {
  do {
    try {
      start();
      return true;
    } catch (const std::exception& error) {
      if (!IsResourceShortage(error)) throw;
      spdlog::error("event=start_failed cause=\"waiting for memory or a thread\" detail={:?}", error.what());
    }
  } while (sigtimedwait(&stop_signals, nullptr, &kStartRetryInterval) < 0);
  return false;
}

void RunNode(const std::filesystem::path& config_path) {
  // Before any thread starts, so that all of them inherit the mask.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const NodeConfig config = LoadNodeConfig(config_path);
  SetLogfmtPattern(fmt::format("{}/{}", config.organization, config.name));
  RetrySmallAllocations();
  {
    std::jthread heartbeats;
    if (!StartWithRetries([&] { heartbeats = StartEncryptionHeartbeats(config); }, signals)) return;
    const auto enable_encryption = [&] {
      EnableStateEncryption(config_path.parent_path(), config.state_directory,
                            [&] { return TryStartWitnessVoter(config); });
    };
    if (!StartWithRetries(enable_encryption, signals)) return;
  }
  std::unique_ptr<Node> node;
  if (!StartWithRetries([&] { node = StartNode(config, {.owns_process = true}); }, signals)) return;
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
  // Hidden, since only `tercet dev up --track-syncs` passes it.
  command.add_option_function<std::string>("--sync-journal", SetSyncJournal)->group("");
  command.callback([config_path] { RunNode(*config_path); });
}

}  // namespace tercet
