// What the subcommands of `tercet dev` share.
#pragma once

#include <filesystem>

#include "cli/commands.h"

namespace tercet {

// `run` and `up`.
void AddStartCommands(CLI::App& dev);

void AddStateDirectoryOption(CLI::App& command, std::filesystem::path& state_directory);

}  // namespace tercet
