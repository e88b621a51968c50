// Which batch the users of an organization mean by an ID (docs/commands.md).
//
// Two organizations may choose one ID. The log then holds the earlier batch as ID, and the later one as
// ID@SUBMITTER. At each organization ID means its own batch, if it has one. ID@SUBMITTER and ID@LOG_INDEX
// never change their meaning.
#pragma once

#include <string>

#include "log/log_state.h"

namespace tercet {

// Null if there is none. The ID of a rerun stands for its original batch.
const LoggedBatch* FindNamedBatch(const LogState& state, const std::string& organization,
                                  const std::string& batch_id);

// The shortest ID for which FindNamedBatch returns `batch`, or its original if it is a rerun.
std::string GetBatchName(const LogState& state, const std::string& organization, const LoggedBatch& batch);

}  // namespace tercet
