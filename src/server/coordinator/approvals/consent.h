// Whether an approval is consent to a second answer on the same snapshots, or to logging which deliveries
// have equal rows (docs/approvals.md).
#pragma once

#include <string>
#include <vector>

#include "log/log_state.h"

namespace tercet {

// Sets the consents of `approval.query`, and returns one notice for each: the log accepts a second answer
// only if the owner was told. `tables` are those that the query reads, and `requested_runs` its refused runs.
std::vector<std::string> DecideConsents(const LogState& state, const std::vector<std::string>& tables,
                                        const std::vector<QueryRun>& requested_runs, Approval& approval);

}  // namespace tercet
