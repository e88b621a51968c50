// The inputs of a query that those who receive its rows can change at will. Two answers that differ only in
// such an input reveal its effect (docs/approvals.md).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "log/log_state.h"

namespace tercet {

// By table of `query`: the organization that controls it in `batch`, unless that is `ignored_owner`. The
// recipient controls each table of which it has a part. From format 5 on, a recipient of feedback controls
// each table that it alone owns or publishes.
std::map<std::string, std::string> ListControlledParts(const BatchRecord& batch, const BatchQuery& query,
                                                       const std::string& ignored_owner = "");

// Whether `batch` and `earlier` read the same rows of `controller` in `table`, or both none. From format 5 of
// `batch` on, two snapshots of a public table with equal rows are one input.
bool HasEqualRows(const LogState& state, const BatchRecord& batch, const BatchRecord& earlier,
                  const std::string& table, const std::string& controller);

// Whether both batches have a snapshot of `owner` in `table`, with the same first_equal_version.
bool HasEqualDeliveries(const LogState& state, const BatchRecord& batch, const BatchRecord& earlier,
                        const std::string& table, const std::string& owner);

// By table: the controller of each input of `query` that is controlled in `batch` or in the batch of `run`,
// and whose rows differ between the two.
std::map<std::string, std::string> ListChangedParts(const LogState& state, const QueryRun& run,
                                                    const BatchRecord& batch, const BatchQuery& query,
                                                    const std::string& ignored_owner = "");

// Whether `run` has the arguments and the controlled inputs that `query` has in `batch`.
bool HasEqualControlledInputs(const LogState& state, const QueryRun& run, const BatchRecord& batch,
                              const BatchQuery& query);

}  // namespace tercet
