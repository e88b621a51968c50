#include "compiler/passes/normalize/determine_results.h"

#include <algorithm>

#include "compiler/passes/normalize/barriers.h"
#include "compiler/passes/ranking/break_window_ties.h"
#include "plan/analysis/representation_sensitivity.h"
#include "plan/analysis/rounding_sensitivity.h"
#include "plan/canonical_plan.h"
#include "plan/public_database.h"
#include "plan/reproducible_calls.h"

namespace tercet {
namespace {

// Applies `rewrite` to the nodes of `plan`, and keeps the order of its rows: the keys that `rewrite` adds to
// the query's ORDER BY may select rows, but must not show in the answer (I5).
PlanPtr RewriteKeepingOrder(const PlanPtr& plan, const PlanMapper& rewrite) {
  if (!IsOrdered(plan)) return TransformBottomUp(plan, rewrite);
  const PlanPtr node = MapInputs(plan, [&](const PlanPtr& input) {
    return plan->GetIf<Sort>() != nullptr ? TransformBottomUp(input, rewrite)
                                          : RewriteKeepingOrder(input, rewrite);
  });
  const auto* sort = node->GetIf<Sort>();
  const PlanPtr result = sort != nullptr ? rewrite(node) : node;
  return result == node ? node : MakeNode(Sort{sort->keys}, {result}, result->columns);
}

// The floating-point results that reach several outputs of the local `plan`, or one that is no DOUBLE.
ColumnSet FindCommonResults(const PlanPtr& plan) {
  ColumnSet results;
  for (const PlanPtr& node : ListNodes(plan)) results.merge(GetUnreproducibleResults(node));
  if (results.empty()) return results;
  ColumnSet read_results;
  ColumnSet common_results;
  for (const PlanColumn& output : plan->columns) {
    for (const ColumnId source : FindSourceColumns(plan, {output.id})) {
      if (results.contains(source) && (!read_results.insert(source).second || output.type != kDoubleType))
        common_results.insert(source);
    }
  }
  return common_results;
}

void CollectCommonResults(const PlanPtr& plan, PassContext& context, ColumnSet& results) {
  if (context.IsLocal(plan)) results.merge(FindCommonResults(plan));
  if (!context.IsSecret(plan)) return;
  for (const PlanPtr& input : plan->inputs) CollectCommonResults(input, context, results);
}

// True for a window without partitions and order that numbers public rows in the order of their listing.
bool FollowsListingOrder(const PlanPtr& node, PassContext& context) {
  const auto keeps_order = [&](const PlanPtr& source) {
    const auto* window = source->GetIf<Window>();
    return window != nullptr ? window->partitions.empty() && window->order.empty()
                             : source->inputs.empty() || source->GetIf<Project>() != nullptr ||
                                   source->GetIf<Filter>() != nullptr;
  };
  return node->GetIf<Window>() != nullptr && context.IsPublic(node) &&
         !ReadsLargePublicTable(node, context.analyzer.GetCatalog()) &&
         std::ranges::all_of(ListNodes(node), keeps_order);
}

}  // namespace

PlanPtr DeterminePublicResults(const PlanPtr& plan, PassContext& context) {
  const bool reads_representations = !FindRepresentationSensitiveColumns(plan).empty();
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const bool is_sort = node->GetIf<Sort>() != nullptr;
    if ((!is_sort && ListCalls(node).empty()) || !context.IsPublic(node)) return node;
    const PlanPtr result = MarkReproducibleCalls(node, GetUnreproducibleResults(node));
    // All copies must get the same keys, whichever of them is read in that way.
    const ColumnSet sensitive_columns = reads_representations ? GetColumns(node) : ColumnSet{};
    return FollowsListingOrder(result, context)
               ? result
               : MakeProjection(BreakNodeTies(result, sensitive_columns, context), node->columns, {});
  });
}

PlanPtr DetermineLocalResults(const PlanPtr& plan, PassContext& context) {
  const ColumnSet representation_columns = FindRepresentationSensitiveColumns(plan);
  PlanPtr ordered = RewriteKeepingOrder(plan, [&](const PlanPtr& node) {
    return context.IsLocal(node) ? BreakNodeTies(node, representation_columns, context) : node;
  });
  ColumnSet results;
  CollectCommonResults(ordered, context, results);
  if (results.empty()) return ordered;
  const ColumnSet sensitive_columns = FindRoundingSensitiveColumns(ordered);
  std::erase_if(results, [&](ColumnId column) { return !sensitive_columns.contains(column); });
  return MarkReproducibleCalls(ordered, results);
}

PlanPtr DetermineAllResults(const PlanPtr& plan, PassContext& context) {
  const ColumnSet representation_columns = FindRepresentationSensitiveColumns(plan);
  const PlanPtr ordered =
      RewriteKeepingOrder(PruneColumns(plan, GetColumnIds(plan->columns)), [&](const PlanPtr& node) {
        return context.IsPublic(node) ? node : BreakNodeTies(node, representation_columns, context);
      });
  const ColumnSet sensitive_columns = FindRoundingSensitiveColumns(ordered);
  return TransformBottomUp(ordered, [&](const PlanPtr& node) {
    if (!Intersects(GetUnreproducibleResults(node), sensitive_columns)) return node;
    return context.IsSecret(node) ? MakeBarrier(node, context.next_column_id++)
                                  : MarkReproducibleCalls(node, sensitive_columns);
  });
}

}  // namespace tercet
