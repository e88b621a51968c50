#include "compiler/search/refusal_note.h"

#include <algorithm>
#include <ranges>

#include "plan/plan_rewriting.h"
#include "plan/projection_inlining.h"
#include "plan/unrounded_arithmetic.h"

namespace tercet {
namespace {

// True if a rounded operand of `term` reads both inputs of `join`.
bool HasOperandOfBothSides(const ExpressionPtr& term, const PlanPtr& join) {
  if (term->type != kDoubleType) return false;
  if (term->is_unrounded || term->kind == ExpressionKind::kCase) {
    return std::ranges::any_of(term->arguments, [&](const ExpressionPtr& argument) {
      return HasOperandOfBothSides(argument, join);
    });
  }
  return std::ranges::all_of(
      join->inputs, [&](const PlanPtr& input) { return Intersects(GetColumns(term), GetColumns(input)); });
}

bool SumsOperandOfBothSides(const PlanPtr& node) {
  for (const AggregateCall& call : ListCalls(node) | std::views::keys) {
    if (!HasExactTerms(call)) continue;
    for (const PlanPtr& join : ListNodes(node)) {
      const auto has_operand = [&](const ExpressionPtr& term) { return HasOperandOfBothSides(term, join); };
      if (join->GetIf<Join>() != nullptr && std::ranges::any_of(call.arguments, has_operand)) return true;
    }
  }
  return false;
}

}  // namespace

std::string GetRefusalNote(const PlanPtr& imported) {
  ColumnId next_id = 0;
  if (std::ranges::none_of(ListNodes(InlineProjections(CopyWithFreshIds(imported, next_id))),
                           SumsOperandOfBothSides))
    return "";
  return "\nA DOUBLE sum, average or moment needs each term separately if the term is rounded after it "
         "combines both sides of a join; write its arithmetic inside the aggregate, x * (1 / y) for x / y, "
         "and "
         "x * x for pow(x, 2)";
}

}  // namespace tercet
