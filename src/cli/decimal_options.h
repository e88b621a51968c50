// CLI11 reads a number with a leading zero as octal, but scripts pad decimal numbers with zeros.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace tercet {

// Makes the integer options of `command`, and of all commands below it, ignore leading zeros. It recognizes
// them by the type names that the help shows.
void ReadIntegersAsDecimal(CLI::App& command);

}  // namespace tercet
