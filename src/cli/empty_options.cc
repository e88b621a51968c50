#include "cli/empty_options.h"

#include <CLI/CLI.hpp>

namespace tercet {

void RefuseEmptyValues(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->check_lname("null-text")) continue;  // an empty field means NULL
    option->check([](const std::string& text) {
      return std::string(text.empty() ? "the value is empty; pass one, or omit the argument" : "");
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RefuseEmptyValues(*subcommand);
}

}  // namespace tercet
