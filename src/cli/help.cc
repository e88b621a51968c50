#include "cli/help.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"

namespace tercet {
namespace {

std::string DescribeUsageError(const CLI::App* command, const CLI::Error& error) {
  std::string name = command->get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    name += " " + command->get_name();
  }
  if (command->get_require_subcommand_min() > 0) {
    const std::vector<std::string> arguments = command->remaining();
    return (arguments.empty() ? "" : fmt::format("error: unknown command {} {}\n\n", name, arguments[0])) +
           command->help();
  }
  return fmt::format("error: {}\nSee `{} --help`.\n", error.what(), name);
}

}  // namespace

void CompleteHelp(CLI::App& command) {
  const std::string footer = command.get_footer();
  command.footer(
      fmt::format("{}Exit codes: 0 success; {} invalid input or a failed operation; {} invalid command line; "
                  "{} a node or "
                  "a disk is unavailable, so retry; {} a bug.",
                  footer.empty() ? "" : footer + "\n\n", kExitFailure, kExitUsage, kExitEnvironmentError,
                  kExitInternalError));
  command.failure_message(DescribeUsageError);
  for (CLI::App* subcommand : command.get_subcommands({})) CompleteHelp(*subcommand);
}

}  // namespace tercet
