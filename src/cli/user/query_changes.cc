#include "cli/user/query_changes.h"

#include <fmt/format.h>

#include <limits>

#include "common/text_table.h"
#include "server/api/released_report.h"

namespace tercet {

std::optional<QueryChange> FindQueryChange(const ApprovalReport& report,
                                           const std::vector<ApprovalInfo>& approvals) {
  std::optional<QueryChange> change;
  size_t min_changed_count = std::numeric_limits<size_t>::max();
  for (const ApprovalInfo& approval : approvals) {
    const bool is_unnamed = report.name == kUnnamedQuery || approval.name == kUnnamedQuery;
    if (approval.state == "requested" || approval.sql.empty() || approval.recipient != report.recipient ||
        (!is_unnamed && approval.name != report.name))
      continue;
    SqlDifference difference = CompareSql(approval.sql, report.sql);
    if (difference.changed_token_count >= min_changed_count ||
        (is_unnamed && difference.changed_token_count > difference.common_token_count))
      continue;
    min_changed_count = difference.changed_token_count;
    change = {approval.id, approval.state, std::move(difference.hunks)};
  }
  return min_changed_count == 0 ? std::nullopt : change;
}

std::string FormatQueryChange(const QueryChange& change) {
  std::string text = fmt::format("  changes since {}, which {}:\n", change.previous_id,
                                 change.previous_state == "approved" ? "stays approved until `revoke --id`"
                                                                     : "is " + change.previous_state);
  for (const auto& [previous, current] : change.hunks) {
    text += fmt::format("  < {}\n  > {}\n", EscapeInvisibleCharacters(previous),
                        EscapeInvisibleCharacters(current));
  }
  return text;
}

}  // namespace tercet
