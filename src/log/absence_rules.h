// Answers with and without an owner's part of a table, on the same snapshots of another owner of that table,
// differ by exactly that part's contribution.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "log/log_state.h"

namespace tercet {

// The runs of `history` whose answers differ in that way, by a part of `owner`, from that of `query` in
// `batch`. Empty if the recipient has such a pair already. All read the same private snapshots of
// `other_owner`.
std::vector<QueryRun> ListSubtractableRuns(const LogState& state, std::span<const QueryRun> history,
                                           const BatchRecord& batch, const BatchQuery& query,
                                           const std::string& owner, const std::string& other_owner);

}  // namespace tercet
