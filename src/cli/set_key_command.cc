#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/organization_directory.h"
#include "common/crypto.h"
#include "common/directory_lock.h"
#include "common/encryption/cipher.h"
#include "common/error.h"
#include "server/encryption/data_key_file.h"
#include "server/encryption/state_directory.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

struct SetKeyOptions {
  fs::path directory;
  MasterKeySource source;
};

void SetMasterKey(SetKeyOptions options) {
  const fs::path& directory = options.directory;
  const std::vector<std::string> node_names = ListNodeNames(directory);
  if (node_names.empty())
    throw UserError(fmt::format("{} holds no node's configuration; see `tercet init`", directory.string()));
  if (!options.source.file.empty()) options.source.file = fs::absolute(options.source.file);
  const fs::path path = GetDataKeyPath(directory);
  const DirectoryLock lock(path.parent_path());
  // A lost data key file must be restored, not replaced.
  for (const std::string& name : node_names)
    LoadStateKey(directory, LoadNodeConfig(GetConfigPath(directory, name)).state_directory);
  if (const std::optional<std::string> data_key = LoadDataKey(directory)) {
    SaveDataKey(*data_key, options.source, directory);
    std::cerr << fmt::format(
        "Rotated the master key. Replace each copy of {} before you destroy the old key.\n", path.string());
    return;
  }
  SaveDataKey(GenerateRandomBytes(Cipher::kKeyBytes), options.source, directory);
  std::cerr << fmt::format(
      "Created {}. Back it up, copy it to each node's machine, and restart the nodes, which then encrypt "
      "their state.\n",
      path.string());
}

}  // namespace

void AddSetKeyCommand(CLI::App& app) {
  const auto options = std::make_shared<SetKeyOptions>();
  CLI::App& command = *app.add_subcommand("set-key", "Enable encryption at rest, or rotate its master key");
  command.footer(
      "A master key is 64 hexadecimal digits, as from `openssl rand -hex 32`. A rotation also reads the old "
      "key. It "
      "rewrites no data, and the nodes may keep running.");
  command.add_option("directory", options->directory, "The directory that `tercet init` created")
      ->check(CLI::ExistingDirectory.description(""))
      ->type_name("DIRECTORY")
      ->required();
  CLI::Option* file_option =
      command.add_option("--key-file", options->source.file, "The file that holds the new master key")
          ->type_name("FILE");
  command.add_option("--key-command", options->source.command, "Or a shell command that prints it")
      ->type_name("COMMAND")
      ->excludes(file_option);
  command.callback([options] {
    if (options->source.file.empty() && options->source.command.empty())
      throw CLI::RequiredError("--key-file or --key-command");
    SetMasterKey(*options);
  });
}

}  // namespace tercet
