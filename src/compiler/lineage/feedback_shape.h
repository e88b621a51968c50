// The allow-list of feedback reports, whose rows each go to the owner that they name (docs/feedback.md).
//
//   rows   := own | Project(rows) | Filter(rows) | Join(rows, totals or a public table) | Window(own)
//   totals := Aggregate(local) | Project(totals) | Filter(totals)
//
// `own` is a local subplan, and its owner column is the output kFeedbackColumnName. Other owners' data thus
// reaches a row only through the calls of an Aggregate or a Window. lowering/feedback_parts.h checks that the
// rows also lie where their recipient may see them.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "plan/properties.h"

namespace tercet {

inline constexpr std::string_view kFeedbackColumnName = "feedback_recipient";

struct FeedbackShape {
  size_t recipient_output = 0;  // the index of kFeedbackColumnName
  OwnerValues recipient_values;
  std::optional<std::string> few_owners_cause;  // as from FindFewOwnersCause
  std::set<PlanPtr> totals;                     // the Aggregate and Window nodes across owners
};

// The index of the output kFeedbackColumnName.
std::optional<size_t> FindRecipientOutput(const Query& query);

// std::nullopt unless the imported `query` has the output kFeedbackColumnName. Throws UserError if it has
// that output and is not on the allow-list. Without `checks_totals` it finds only the recipients, also after
// disclosure rules have rewritten the totals. `was_accepted` is as in CompileOptions::earlier_queries.
std::optional<FeedbackShape> AnalyzeFeedback(PlanAnalyzer& analyzer, const Query& query,
                                             bool checks_totals = true, bool was_accepted = false);

// Throws UserError unless the policy lets each owner receive answers, and `batch_recipient` owns no input.
void CheckFeedbackRecipients(const Federation& federation, const FeedbackShape& shape,
                             const std::vector<std::string>& tables, const std::string& batch_recipient);

// What an owner must know before it approves, one sentence each.
std::vector<std::string> DescribeFeedback(const FeedbackShape& shape, const std::string& batch_recipient);

// The refusal of a report with FeedbackPlan::few_owners_cause for lack of the term.
std::string FormatFewOwnersRefusal(std::string_view cause);

// Throws the UserError for a feedback report of an unsupported shape.
[[noreturn]] void RefuseFeedback(std::string_view cause);

}  // namespace tercet
