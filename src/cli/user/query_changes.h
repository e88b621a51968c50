// How a query that `approve` reviews differs from the text that the owner approved before.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "server/api/api.h"
#include "server/sql/sql_difference.h"

namespace tercet {

struct QueryChange {
  std::string previous_id;
  std::string previous_state;  // ApprovalInfo::state
  std::vector<SqlDifference::Hunk> hunks;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SqlDifference::Hunk, previous, current)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueryChange, previous_id, previous_state, hunks)

// Compares with the closest of `approvals` that has the name and the recipient of `report`. A PostgreSQL
// client's query has no name, and matches a text with most of its tokens. std::nullopt if none matches or
// nothing differs.
std::optional<QueryChange> FindQueryChange(const ApprovalReport& report,
                                           const std::vector<ApprovalInfo>& approvals);
std::string FormatQueryChange(const QueryChange& change);

}  // namespace tercet
