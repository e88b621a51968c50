// Revocations that wait at the computing parties while the log cannot commit (docs/log.md).
//
// All but one of the parties and the standby party sync a deposit. Before the sequencer chains a batch or an
// approval, it reads the deposits of all three and chains those. One lost disk therefore loses no deposit.
#pragma once

#include <span>
#include <vector>

#include "log/protocol.h"

namespace tercet {

inline constexpr size_t kMaxDepositBytesPerAuthor = size_t{1} << 20;

// Returns once all but one of them have synced `statement`. Otherwise it throws EnvironmentError, or a
// party's UserError, and the statement may still commit.
void DepositAtParties(const LogContext& context, const Statement& statement,
                      std::chrono::milliseconds timeout, const std::stop_token& stop_token);

// Throws UserError unless `statement` is a revocation with `is_deposit`, within its author's limit.
// Idempotent.
void AddDeposit(std::vector<Statement>& deposits, const Statement& statement);
// For a `statement` that AddDeposit accepts. Throws UserError if `store` has an approval that the author has
// not seen and that outranks the revocation, since the log could then skip it without an error.
void CheckDepositOrder(const LogStore& store, const Statement& statement);
void RemoveCommittedDeposits(std::vector<Statement>& deposits, std::span<const LogEntry> committed_entries);

}  // namespace tercet
