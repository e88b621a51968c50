#include "compiler/lineage/feedback_shape.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/ascii.h"
#include "common/error.h"
#include "compiler/lineage/contributing_owners.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Adds the conjuncts of `predicate` that compare a column with an integer constant.
MinimumCounts AddMinimumCounts(MinimumCounts counts, const ExpressionPtr& predicate) {
  for (ExpressionPtr conjunct : SplitConjunction(predicate)) {
    if (!IsComparison(conjunct)) continue;
    if (IsConstant(conjunct->arguments[0])) conjunct = MirrorComparison(conjunct);
    const ExpressionPtr column = StripLosslessCasts(conjunct->arguments[0]);
    const ExpressionPtr& constant = conjunct->arguments[1];
    const auto* limit = std::get_if<BigInt>(&constant->value);
    if (!IsCallOf(conjunct, {Function::kGreater, Function::kGreaterEqual, Function::kEqual}) ||
        !IsColumn(column) || !IsConstant(constant) || limit == nullptr || constant->type.scale != 0 ||
        !limit->fits_uint_p())
      continue;
    uint64_t& count = counts[column->column];
    count = std::max<uint64_t>(count, limit->get_ui() + (conjunct->function == Function::kGreater ? 1 : 0));
  }
  return counts;
}

// The bounds for the input of the Project or Filter `plan`.
MinimumCounts PushMinimumCounts(const PlanPtr& plan, const MinimumCounts& counts) {
  if (const auto* filter = plan->GetIf<Filter>()) return AddMinimumCounts(counts, filter->predicate);
  MinimumCounts input_counts;
  for (const auto& [column, definition] : GetDefinitions(plan)) {
    if (!IsColumn(definition) || !counts.contains(column)) continue;
    input_counts[definition->column] = std::max(input_counts[definition->column], counts.at(column));
  }
  return input_counts;
}

bool IsRowOperator(const PlanPtr& plan) {
  return plan->GetIf<Project>() != nullptr || plan->GetIf<Filter>() != nullptr;
}

// The columns that `node`, which is no Project, reads. If `skips_lower_bounds`, those of conjuncts such as
// `count >= 3` are omitted.
ColumnSet ListReadColumns(const PlanPtr& node, bool skips_lower_bounds) {
  ColumnSet columns;
  for (const ExpressionPtr& expression : GetExpressions(node->op)) {
    for (const ExpressionPtr& conjunct : SplitConjunction(expression)) {
      if (!skips_lower_bounds || !IsOrderComparison(conjunct) || AddMinimumCounts({}, conjunct).empty())
        columns.merge(GetColumns(conjunct));
    }
  }
  return columns;
}

// A superset of the columns on which the rows of `root` depend, apart from those below a Union.
ColumnSet FindLiveColumns(const PlanPtr& root, bool skips_lower_bounds) {
  ColumnSet columns = GetColumns(root);
  for (size_t previous_count = 0; previous_count != columns.size();) {
    previous_count = columns.size();
    for (const PlanPtr& node : ListNodes(root)) {
      if (node->GetIf<Project>() == nullptr) {
        columns.merge(ListReadColumns(node, skips_lower_bounds));
        continue;
      }
      for (const auto& [column, definition] : GetDefinitions(node)) {
        // A lower bound of a computed column can be an upper bound of its operand.
        if (columns.contains(column) || (skips_lower_bounds && !IsColumn(definition)))
          columns.merge(GetColumns(definition));
      }
    }
  }
  return columns;
}

class ShapeChecker {
 public:
  ShapeChecker(PlanAnalyzer& analyzer, const PlanPtr& root, bool checks_totals, bool was_accepted)
      : analyzer_(analyzer), root_(root), checks_totals_(checks_totals), was_accepted_(was_accepted) {}

  // Returns the owners' values of `recipient`, a column of `plan`.
  OwnerValues CheckRows(const PlanPtr& plan, ColumnId recipient, const MinimumCounts& counts) {
    if (plan->GetIf<Sort>() != nullptr) RefuseFeedback("its parts have no order; remove ORDER BY and LIMIT");
    const NodePlacement& placement = analyzer_.GetPlacement(plan);
    if (placement.placement != Placement::kSecret) {
      if (!placement.owner_columns.contains(recipient)) RefuseRecipientColumn();
      return placement.owner_columns.at(recipient);
    }
    if (plan->GetIf<Join>() != nullptr) return CheckJoin(plan, recipient, counts);
    if (plan->GetIf<Window>() != nullptr) {
      CheckCalls(plan, counts);
      return CheckRows(plan->inputs.front(), recipient, {});
    }
    if (!IsRowOperator(plan))
      RefuseFeedback("its rows come from a GROUP BY, DISTINCT or UNION across owners");
    if (plan->GetIf<Project>() != nullptr) {
      const ExpressionPtr definition = GetDefinitions(plan).at(recipient);
      if (!IsColumn(definition)) RefuseRecipientColumn();
      recipient = definition->column;
    }
    return CheckRows(plan->inputs.front(), recipient, PushMinimumCounts(plan, counts));
  }

  const std::set<PlanPtr>& GetTotals() const { return totals_; }
  const std::optional<std::string>& GetFewOwnersCause() const { return few_owners_cause_; }

 private:
  [[noreturn]] static void RefuseRecipientColumn() {
    RefuseFeedback(fmt::format("{} is not the unchanged owner_column of a table", kFeedbackColumnName));
  }

  OwnerValues CheckJoin(const PlanPtr& plan, ColumnId recipient, MinimumCounts counts) {
    // An input that the join does not output may reuse the ColumnId of another subplan.
    std::erase_if(counts,
                  [outputs = GetColumns(plan)](const auto& count) { return !outputs.contains(count.first); });
    const Join& join = *plan->GetIf<Join>();
    const size_t side = GetColumns(plan->inputs[0]).contains(recipient) ? 0 : 1;
    if (!GetColumns(plan->inputs[side]).contains(recipient) || IsNullSupplying(join.type, side))
      RefuseRecipientColumn();
    const MinimumCounts match_counts = AddMinimumCounts(counts, join.condition);
    const PlanPtr& other = plan->inputs[1 - side];
    if (checks_totals_ && analyzer_.GetPlacement(other).placement != Placement::kPublic)
      CheckTotals(other, match_counts);
    return CheckRows(plan->inputs[side], recipient, join.type == JoinType::kInner ? match_counts : counts);
  }

  void CheckTotals(const PlanPtr& plan, const MinimumCounts& counts) {
    if (analyzer_.GetPlacement(plan).placement != Placement::kSecret ||
        (!IsRowOperator(plan) && plan->GetIf<Aggregate>() == nullptr))
      RefuseFeedback("it joins an owner's rows with rows that are not totals over all owners");
    IsRowOperator(plan) ? CheckTotals(plan->inputs.front(), PushMinimumCounts(plan, counts))
                        : CheckCalls(plan, counts);
  }

  // `plan` is an Aggregate or a Window over the rows of several owners.
  void CheckCalls(const PlanPtr& plan, const MinimumCounts& counts) {
    using enum Function;
    constexpr std::array kFunctions = {kCountStar, kCount, kCountIf, kSum,   kAvg,
                                       kMin,       kMax,   kBoolAnd, kBoolOr};
    if (analyzer_.GetPlacement(plan->inputs.front()).placement != Placement::kLocal)
      RefuseFeedback("a total reads a join or an aggregate across owners");
    const auto is_whole_partition = [](const WindowCall& call) {
      return !call.frame.start && (call.frame.is_range || !call.frame.end) &&
             !call.frame.excludes_current_row;
    };
    if (const auto* window = plan->GetIf<Window>();
        window != nullptr &&
        (!window->order.empty() || !std::ranges::all_of(window->calls, is_whole_partition)))
      RefuseFeedback("a window has an order or a frame");
    for (const auto& [call, column] : ListCalls(plan)) {
      if (std::ranges::count(kFunctions, call.function) == 0)
        RefuseFeedback("a total is not count, count_if, sum, avg, min, max, bool_and or bool_or");
    }
    few_owners_cause_ =
        totals_.empty()
            ? FindFewOwnersCause(analyzer_, plan,
                                 {counts, FindLiveColumns(root_, /*skips_lower_bounds=*/false),
                                  FindLiveColumns(root_, /*skips_lower_bounds=*/true), was_accepted_})
            : "the totals of its subqueries or windows can be subtracted; compute them in one GROUP BY";
    totals_.insert(plan);
  }

  PlanAnalyzer& analyzer_;
  const PlanPtr& root_;
  const bool checks_totals_;
  const bool was_accepted_;
  std::set<PlanPtr> totals_;
  std::optional<std::string> few_owners_cause_;
};

}  // namespace

std::string FormatFewOwnersRefusal(std::string_view cause) {
  return fmt::format(
      "this feedback report can show the value of one other owner, because {} (docs/feedback.md); or run "
      "`tercet approve --allow-few-owners`",
      cause);
}

void RefuseFeedback(std::string_view cause) {
  throw UserError(fmt::format(
      "the output {} makes this a feedback report, but {}; join each owner's rows per key with totals by "
      "that key, and select the key (docs/feedback.md), or rename that output for an ordinary report",
      kFeedbackColumnName, cause));
}

std::optional<size_t> FindRecipientOutput(const Query& query) {
  const auto name = std::ranges::find(query.column_names, kFeedbackColumnName, ConvertToLowerCase);
  if (name == query.column_names.end()) return std::nullopt;
  return name - query.column_names.begin();
}

std::optional<FeedbackShape> AnalyzeFeedback(PlanAnalyzer& analyzer, const Query& query, bool checks_totals,
                                             bool was_accepted) {
  const std::optional<size_t> recipient_output = FindRecipientOutput(query);
  if (!recipient_output) return std::nullopt;
  FeedbackShape shape{.recipient_output = *recipient_output};
  ShapeChecker checker(analyzer, query.root, checks_totals, was_accepted);
  shape.recipient_values =
      checker.CheckRows(query.root, query.root->columns.at(shape.recipient_output).id, {});
  if (!checks_totals) return shape;
  if (checker.GetTotals().empty()) RefuseFeedback("it has no total over several owners");
  shape.few_owners_cause = checker.GetFewOwnersCause();
  shape.totals = checker.GetTotals();
  return shape;
}

void CheckFeedbackRecipients(const Federation& federation, const FeedbackShape& shape,
                             const std::vector<std::string>& tables, const std::string& batch_recipient) {
  for (const std::string& owner : std::views::keys(shape.recipient_values)) {
    if (std::ranges::count(federation.recipients, owner) > 0) continue;
    throw UserError(
        fmt::format("a feedback report has a part for {}, which may not receive answers; add it to the "
                    "policy's recipients",
                    owner));
  }
  // The approval rules do not protect a batch's recipient from its own answers.
  for (const std::string& name : tables) {
    const TableDefinition& table = federation.tables.at(name);
    if (table.is_public || std::ranges::count(table.owners, batch_recipient) == 0) continue;
    throw UserError(fmt::format(
        "the recipient of a batch with a feedback report must own none of its inputs, but {} owns {}; pass "
        "another --recipient",
        batch_recipient, name));
  }
}

std::vector<std::string> DescribeFeedback(const FeedbackShape& shape, const std::string& batch_recipient) {
  return {
      fmt::format("This is a feedback report: each owner receives only the rows whose {} names it. {} "
                  "receives no row, and learns only the class of an error.",
                  kFeedbackColumnName, batch_recipient),
      shape.few_owners_cause
          ? fmt::format(
                "The query needs --allow-few-owners: it can show the value of one other owner, because {}.",
                *shape.few_owners_cause)
          : fmt::format(
                "A total is released only if at least {} other owners add a non-zero value to it, and to "
                "the difference of two sums. One owner's value can still be all of its change between two "
                "runs, or dominate it, so that the others can estimate it; a disclosure rule with "
                "max_percent below 50 on the owner column removes such totals. With a higher one, a large "
                "owner can still estimate the next.",
                kMinContributingOwners - 1),
      "If one run omits an owner, as --allow-omission and --allow-absent permit, each other owner can "
      "compare "
      "its parts of two runs, and so estimate that owner's value for each of its keys.",
      "An owner can invent a key to ask about, as a bank can invent a borrower: with a row for it in its "
      "next snapshot or correction, it receives that key's totals. Tercet cannot detect this."};
}

}  // namespace tercet
