#include "cli/decimal_options.h"

#include <CLI/CLI.hpp>
#include <regex>

namespace tercet {

void ReadIntegersAsDecimal(CLI::App& command) {
  static const std::regex kIntegerTypeName(
      "(U?INT|BYTES|COUNT|DAYS|DURATION|ENTRY|ROWS|SECONDS|VERSION)(:.*)?");
  static const std::regex kLeadingZeros(R"(^(\s*[+-]?)0+(?=\d))");
  for (CLI::Option* option : command.get_options()) {
    if (std::regex_match(option->get_type_name(), kIntegerTypeName))
      option->transform(
          [](const std::string& text) { return std::regex_replace(text, kLeadingZeros, "$1"); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ReadIntegersAsDecimal(*subcommand);
}

}  // namespace tercet
