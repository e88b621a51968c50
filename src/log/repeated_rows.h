// Deliveries that repeat the rows of an earlier run hide no other change between the two answers
// (docs/approvals.md). The log knows of them only through the comparisons that their owners have approved.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "log/log_state.h"

namespace tercet {

struct ExposedChange {
  QueryRun run;  // the latest one on the same rows that differs
  // A controlled table that changed; std::nullopt if only the arguments did.
  std::optional<std::string> table;
  bool has_new_arguments = false;  // that no run with the closest set of parts had
};

// How `query` in `batch` differs from the earlier runs, with any set of owners, on the same rows of all its
// owners that control no table. std::nullopt if there is no such run, if one with the closest set of parts
// has the same arguments and controlled tables, or if `approval` permits any change. Ignores the runs from
// `end_index` on.
std::optional<ExposedChange> FindExposedChange(const LogState& state, const BatchRecord& batch,
                                               const BatchQuery& query, const Approval& approval,
                                               uint64_t end_index = UINT64_MAX);

// By owner that one of the two runs leaves out: ListSubtractableRuns among the runs on the same rows of all
// owners that both read, which include that of `other_approval`. Ignores the runs from `end_index` on.
std::map<std::string, std::vector<QueryRun>> ListExposedOwners(const LogState& state,
                                                               const BatchRecord& batch,
                                                               const BatchQuery& query,
                                                               const Approval& other_approval,
                                                               uint64_t end_index = UINT64_MAX);

}  // namespace tercet
