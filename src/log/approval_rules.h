// Whether an owner's approval covers one run of a query (docs/approvals.md). An approval stands across
// deliveries, but the recipient must not be able to vary one input, hold the owner's data fixed, and subtract
// the answers.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "log/log_state.h"

namespace tercet {

// The versions in `batch` of the tables that `query` reads; only those of `organization`, unless it is empty.
SnapshotVersions SelectInputs(const BatchRecord& batch, const BatchQuery& query,
                              const std::string& organization = "");

// Whether a run under `approval` may show values of single rows. The recipient needs no term for its own.
bool AllowsDetail(const Approval& approval);
// Whether each owner of a table that `query` reads has such an approval.
bool AllOwnersAllowDetail(const LogState& state, const BatchRecord& batch, const BatchQuery& query);

// Whether `approval` lets the controller of `table` replace its snapshot from one delivery to the next.
bool AllowsChanges(const Approval& approval, const std::string& table);

// For each owner of a table that `query` reads whose approval does not cover it in `batch` at `unix_time`:
// why, and how the owner can consent. The versions of `batch` must exist. Applies the rules of
// `entry_format`. Without it, the batch is not yet logged, and a pruned snapshot supersedes earlier ones too;
// applying that rule to entries would reject batches that the log has accepted.
std::map<std::string, std::string> ListObjections(const LogState& state, const BatchRecord& batch,
                                                  const BatchQuery& query, int64_t unix_time,
                                                  std::optional<int> entry_format = std::nullopt);

}  // namespace tercet
