// An unset shell variable gives an option an empty value, which CLI11 and the commands read as its absence.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace tercet {

// Makes an empty value an invalid command line, for `command` and all commands below it.
void RefuseEmptyValues(CLI::App& command);

}  // namespace tercet
