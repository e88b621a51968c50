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

std::vector<std::string> SplitEmptyValues(const std::vector<std::string>& arguments) {
  std::vector<std::string> words;
  bool has_options = true;
  for (const std::string& argument : arguments) {
    has_options &= argument != "--";
    const bool has_empty_value =
        has_options && argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    words.push_back(argument.substr(0, argument.size() - (has_empty_value ? 1 : 0)));
    if (has_empty_value) words.emplace_back();
  }
  return words;
}

}  // namespace tercet
