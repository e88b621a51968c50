// The subcommands of `tercet`. Each function adds its subcommands, with callbacks that run them, and is
// listed in main.cc. A callback reports failure by throwing: main prints the message and sets the exit code.
// `throw CLI::RuntimeError(kExitFailure)` exits without a message.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace tercet {

inline constexpr int kExitFailure = 1;           // UserError, or a query that was not released
inline constexpr int kExitUsage = 2;             // invalid command line
inline constexpr int kExitEnvironmentError = 3;  // a retry may succeed
inline constexpr int kExitInternalError = 4;

void AddInitCommand(CLI::App& app);
void AddNodeCommand(CLI::App& app);
void AddStartCommand(CLI::App& app);
void AddSetKeyCommand(CLI::App& app);
void AddSnapshotCommands(CLI::App& app);
void AddExplainCommand(CLI::App& app);
void AddReviewCommands(CLI::App& app);      // approve, revoke, approvals
void AddBatchCommands(CLI::App& app);       // submit, status, cancel, fetch, run
void AddInspectionCommands(CLI::App& app);  // audit, doctor
void AddViewCommands(CLI::App& app);
void AddPurgeCommand(CLI::App& app);
void AddPolicyCommands(CLI::App& app);
void AddRetireWorkerCommand(CLI::App& app);
void AddTokenCommand(CLI::App& app);
void AddReferenceCommand(CLI::App& app);
void AddDevCommands(CLI::App& app);

}  // namespace tercet
