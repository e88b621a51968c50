// `tercet dev run` and `tercet dev up`.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/dev/dev_commands.h"
#include "cli/dev/dev_control.h"
#include "cli/dev/dev_users.h"
#include "cli/dev/process_lifetime.h"
#include "cli/organization_directory.h"
#include "cli/query_files.h"
#include "common/files.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxWorkerCount = 64;

struct StartOptions {
  DevFederationOptions federation;
  fs::path data_directory;
  fs::path output_directory;
  std::string recipient;
  QueryFiles files;
};

std::string QuoteForShell(const std::string& text) {
  std::string quoted = "'";
  for (const char character : text) quoted += character == '\'' ? R"('\'')" : std::string(1, character);
  return quoted + "'";
}

void ValidateRecipient(const Federation& federation, const std::string& recipient) {
  if (!recipient.empty() &&
      std::ranges::find(federation.recipients, recipient) == federation.recipients.end()) {
    throw UserError(fmt::format("--recipient {} is not in the federation file's recipients", recipient));
  }
}

// Does as much as the options allow. Returns false if a query ran and was not released.
bool RunWorkload(DevFederation& federation, const StartOptions& options) {
  ValidateRecipient(federation.GetFederation(), options.recipient);
  const std::vector<QueryText> queries =
      options.files.LoadQueries({[&] { return federation.GetFederation(); }});
  if (!options.output_directory.empty()) GetSystemFileSystem().CreateDirectories(options.output_directory);
  DevUsers users(federation);
  if (!options.files.views_path.empty())
    users.GetRecipientClient(options.recipient).ChangeDefinitions(ReadFile(options.files.views_path));
  if (!options.data_directory.empty()) users.AddSnapshots(options.data_directory);
  if (queries.empty()) return true;
  users.ApproveQueries(queries, options.recipient);
  return options.output_directory.empty() ||
         users.RunBatch(queries, options.recipient, options.output_directory);
}

void RunOnce(StartOptions options) {
  ExitHandler exit_handler;
  std::optional<TemporaryDirectory> temporary_directory;
  if (options.federation.state_directory.empty()) {
    options.federation.state_directory = temporary_directory.emplace().GetPath();
  }
  const ExitHandler::Scope directory_scope(exit_handler, [&] { temporary_directory.reset(); });
  DevFederation federation(options.federation, [&](const std::string& failure) {
    std::cerr << "error: " << failure << '\n';
    exit_handler.RequestExit(kExitEnvironmentError);
  });
  const ExitHandler::Scope nodes_scope(exit_handler, [&] { federation.GetSupervisor().Stop(); });
  const DevControlServer control_server(federation, [&] { exit_handler.RequestExit(kExitFailure); });
  if (!RunWorkload(federation, options)) throw CLI::RuntimeError(kExitFailure);
}

void StartInBackground(const StartOptions& options) {
  const BackgroundProcess process;
  ExitHandler exit_handler;
  std::atomic<bool> is_detached = false;
  DevFederation federation(options.federation, [&](const std::string& failure) {
    std::cerr << "error: " << failure << '\n';
    if (!is_detached) exit_handler.RequestExit(kExitEnvironmentError);
  });
  const ExitHandler::Scope nodes_scope(exit_handler, [&] { federation.GetSupervisor().Stop(); });
  const DevControlServer control_server(federation, [&] { exit_handler.RequestExit(0); });
  RunWorkload(federation, options);

  const fs::path& state_directory = federation.GetOptions().state_directory;
  const std::string& user =
      options.recipient.empty() ? federation.GetFederation().recipients.front() : options.recipient;
  std::cerr << "The federation is running; `tercet dev down` stops it. To use it, set:\n";
  std::cout << fmt::format("export TERCET_STATE_DIRECTORY={}\nexport TERCET_CONFIG={}\n",
                           QuoteForShell(state_directory), QuoteForShell(federation.GetUserConfigPath(user)));
  std::cout << fmt::format(
      "export TERCET_POSTGRES_URL={}\n",
      QuoteForShell(FormatPostgresUrl(state_directory / user, kOwnerUserName).value_or("")));
  process.Detach(state_directory / "dev.log");
  is_detached = true;
  while (true) pause();  // until exit_handler ends the process
}

CLI::App* AddStartCommand(CLI::App& dev, const std::string& name, const std::string& description,
                          StartOptions& options) {
  DevFederationOptions& federation = options.federation;
  CLI::App* command = dev.add_subcommand(name, description);
  command->add_option("--federation", federation.federation_file, "The federation file")->required();
  command->add_option("--data", options.data_directory, "Holds ORGANIZATION/TABLE/* and public/TABLE/*")
      ->check(CLI::ExistingDirectory);
  command->add_option("--output-directory", options.output_directory, "Receives QUERY.csv and report.json");
  command->add_option("--workers", federation.worker_count, "Workers per organization")
      ->check(CLI::Range(size_t{1}, kMaxWorkerCount))
      ->capture_default_str();
  command->add_flag("--standbys", federation.has_standbys, "Give each organization a standby coordinator");
  command
      ->add_option("--replica-count", federation.replica_count, "Workers that store each segment; default: 2")
      ->check(CLI::PositiveNumber.description(""));
  command->add_flag("--encrypt", federation.encrypts_state,
                    "Encrypt the nodes' state, with a generated key for each organization");
  command->add_flag("--track-syncs", federation.tracks_syncs,
                    "Record what each node syncs, for `dev power-loss`");
  command->add_option("--delay-ms", federation.delay_ms, "Delay between organizations, each way")
      ->check(CLI::Range(0.0, 2000.0));
  command
      ->add_option("--bandwidth-mbit", federation.bandwidth_mbit,
                   "Mbit/s per directed pair; default: unlimited")
      ->check(CLI::Range(0.0, 1e6));
  command
      ->add_option("--threads", federation.thread_count, "Threads per worker; default: a share of the cores")
      ->check(CLI::Range(1, 4096));
  command
      ->add_option("--memory-mib", federation.memory_budget_mib,
                   "Memory budget per worker; default: up to 1536")
      ->check(CLI::Range(1, 1 << 30));
  command->add_option("--recipient", options.recipient,
                      "Who receives the answers; default: the first recipient");
  AddQueryFileOptions(*command, options.files);
  return command;
}

}  // namespace

void AddStartCommands(CLI::App& dev) {
  const auto run_options = std::make_shared<StartOptions>();
  CLI::App* run = AddStartCommand(dev, "run", "Start a federation, run one batch and stop", *run_options);
  for (const char* name : {"--data", "--output-directory", "queries"}) run->get_option(name)->required();
  run->add_option("--state-directory", run_options->federation.state_directory,
                  "Keep the nodes' state and logs here; default: a temporary directory");
  run->callback([run_options] { RunOnce(*run_options); });

  const auto up_options = std::make_shared<StartOptions>();
  CLI::App* up = AddStartCommand(dev, "up", "Start a federation and leave it running", *up_options);
  up->footer("Every owner approves the given queries. With --output-directory they also run.");
  AddStateDirectoryOption(*up, up_options->federation.state_directory);
  up->callback([up_options] { StartInBackground(*up_options); });
}

}  // namespace tercet
