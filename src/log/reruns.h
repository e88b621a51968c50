// The further attempts of a batch (docs/security.md).
//
// Only the recipient sees that a committed output reports a partition overflow. It then logs a rerun: a batch
// record with the original's queries and inputs and another hash seed, in which only the overflowed queries
// run. A rerun has the original's identity, approval, cancellation and purge, and its outcome replaces the
// original's.
#pragma once

#include <string>
#include <string_view>

#include "log/log_state.h"

namespace tercet {

// Starts the logged ID of each rerun, and of no other batch from format 3 on.
inline constexpr std::string_view kRerunIdPrefix = "rerun-of-entry-";

// The attempt of `original` that holds the outcome of `query`.
const LoggedBatch& GetLastAttempt(const LogState& state, const LoggedBatch& original, size_t query);

// Whether `query` of `original` has an answer, or may yet get one. The recipient's rerun alone does not show
// that the committed output has no rows, so the rerun's outcome counts only after a party's confirmation
// (I7).
bool CountsAsAnswer(const LogState& state, const LoggedBatch& original, size_t query);

// Whether the batch `original_id` may run again under `policy_hash` although that is replaced: it is the
// batch's own policy, and every organization is still waiting under it for the recipient's receipts.
bool CanRerunUnderReplacedPolicy(const LogState& state, const std::string& original_id,
                                 const std::string& policy_hash);

// Why the log does not let the query with index `query` run in `rerun`; std::nullopt if it does.
std::optional<std::string> FindRerunObjection(const LogState& state, const BatchRecord& rerun, size_t query);

// Throws UserError unless `author` may log `rerun`.
void CheckRerun(const LogState& state, const std::string& author, const BatchRecord& rerun);

// The batch that a record of format 2 reruns, which it names only through its ID; null if there is none.
const LoggedBatch* FindFormat2Original(const LogState& state, const std::string& author,
                                       const BatchRecord& record);

}  // namespace tercet
