// What the help of every command has in common.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace tercet {

// Appends the exit codes to the help of `command` and of all commands below it, and makes an invalid command
// line print a pointer to the right help, or the list of commands.
void CompleteHelp(CLI::App& command);

}  // namespace tercet
