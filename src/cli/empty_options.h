// An unset shell variable gives an option an empty value, which CLI11 and the commands read as its absence.
#pragma once

#include <string>
#include <vector>

namespace CLI {
class App;
}  // namespace CLI

namespace tercet {

// Makes an empty value an invalid command line, for `command` and all commands below it.
void RefuseEmptyValues(CLI::App& command);

// Turns each `--name=` into `--name` and an empty argument. CLI11 would take the next argument as its value.
std::vector<std::string> SplitEmptyValues(const std::vector<std::string>& arguments);

}  // namespace tercet
