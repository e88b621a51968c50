#include "compiler/passes/normalize/unify_repeated_subplans.h"

#include <algorithm>
#include <ranges>

#include "compiler/passes/normalize/barriers.h"
#include "compiler/passes/normalize/determine_results.h"
#include "compiler/passes/ranking/break_window_ties.h"
#include "plan/analysis/representation_sensitivity.h"
#include "plan/analysis/rounding_sensitivity.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/reproducible_calls.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

using Copies = std::vector<PlanPtr>;

// Two references to a table then give equal scans, whichever columns they read.
PlanPtr WidenScans(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* scan = node->GetIf<Scan>();
    if (scan == nullptr) return node;
    Scan wide_scan{scan->table};
    std::vector<PlanColumn> columns;
    for (const ColumnDefinition& column :
         context.analyzer.GetCatalog().federation.tables.at(scan->table).columns) {
      wide_scan.column_indexes.push_back(columns.size());
      columns.push_back(context.MakeFreshColumn(column.type));
    }
    for (size_t index = 0; index < node->columns.size(); ++index)
      columns[scan->column_indexes[index]] = node->columns[index];
    const PlanPtr result = MakeNode(std::move(wide_scan), {}, std::move(columns));
    return std::ranges::includes(GetColumns(result), GetColumns(node)) ? result : node;
  });
}

// Gives the groups of an Aggregate an order that does not depend on the query's.
PlanPtr SortGroups(const PlanPtr& node) {
  const auto* aggregate = node->GetIf<Aggregate>();
  if (aggregate == nullptr) return node;
  Substitution indexes;
  for (const PlanColumn& column : node->inputs.front()->columns)
    indexes.emplace(column.id, MakeColumn(indexes.size(), column.type));
  std::multimap<std::string, size_t> group_indexes;  // by fingerprint
  for (const ExpressionPtr& group : aggregate->groups)
    group_indexes.emplace(GetFingerprint(Substitute(group, indexes)), group_indexes.size());
  Aggregate sorted = *aggregate;
  sorted.groups.clear();
  std::vector<PlanColumn> columns = node->columns;
  for (const size_t index : group_indexes | std::views::values) {
    columns[sorted.groups.size()] = node->columns[index];
    sorted.groups.push_back(aggregate->groups[index]);
  }
  return MakeNode(std::move(sorted), node->inputs, std::move(columns));
}

bool CanHaveSeveralResults(const PlanPtr& node) {
  if (const auto* sort = node->GetIf<Sort>()) return sort->limit || sort->offset > 0;
  const auto* window = node->GetIf<Window>();
  return !GetUnreproducibleResults(node).empty() ||
         (window != nullptr && std::ranges::any_of(window->calls, DependsOnOrderOfPeers));
}

ExpressionPtr OrientComparisons(const ExpressionPtr& original) {
  const ExpressionPtr expression = MapArguments(original, OrientComparisons);
  return IsCallOf(expression, {Function::kGreater, Function::kGreaterEqual}) ? MirrorComparison(expression)
                                                                             : expression;
}

ExpressionPtr NormalizeOperands(const ExpressionPtr& expression) {
  return OrderOperands(OrientComparisons(expression));
}

// Equal for the copies of `node`. Those of an Aggregate may differ in their calls, and those of a Sort in the
// LIMIT and OFFSET that the importer has merged into them.
std::string GetCopyKey(PlanPtr node) {
  if (const auto* sort = node->GetIf<Sort>()) node = MakeNode(Sort{sort->keys}, node->inputs, node->columns);
  if (const auto* aggregate = node->GetIf<Aggregate>()) {
    node = MakeNode(Aggregate{aggregate->groups}, node->inputs,
                    {node->columns.begin(), node->columns.begin() + std::ssize(aggregate->groups)});
  }
  ColumnId next_id = 0;
  return GetFingerprint(TransformBottomUp(CopyWithFreshIds(node, next_id), [](const PlanPtr& part) {
    return MakeNode(MapExpressions(part->op, NormalizeOperands), part->inputs, part->columns);
  }));
}

// The first of some copies with the calls of all.
struct MergedCopies {
  MergedCopies(const Copies& copies, PassContext& context) {
    const PlanPtr& first = copies.front();
    PlanNode merged = *first;
    for (const PlanPtr& copy : copies) outputs[copy] = first->columns;
    if (auto* aggregate = std::get_if<Aggregate>(&merged.op)) {
      aggregate->calls.clear();
      merged.columns.resize(aggregate->groups.size());
      for (const PlanPtr& copy : copies) AddCalls(copy, merged, context);
    }
    node = MakeNode(std::move(merged.op), first->inputs, std::move(merged.columns));
  }

  void AddCalls(const PlanPtr& copy, PlanNode& merged, PassContext& context) {
    auto& aggregate = std::get<Aggregate>(merged.op);
    const Substitution renaming = MapColumnsByIndex(copy->inputs.front(), merged.inputs.front());
    const Operator op =
        MapExpressions(copy->op, [&](const ExpressionPtr& old) { return Substitute(old, renaming); });
    std::vector<PlanColumn>& columns = outputs.at(copy);
    columns.resize(aggregate.groups.size());
    for (const AggregateCall& call : std::get<Aggregate>(op).calls) {
      const auto normalized =
          std::get<Aggregate>(MapExpressions(Aggregate{.calls = {call}}, NormalizeOperands));
      const auto [entry, is_new] = call_columns.try_emplace(GetFingerprint(normalized.calls.front()));
      if (is_new) {
        entry->second =
            merged.columns.emplace_back(context.MakeFreshColumn(copy->columns[columns.size()].type));
        aggregate.calls.push_back(call);
      }
      columns.push_back(entry->second);
    }
  }

  PlanPtr node;
  std::map<PlanPtr, std::vector<PlanColumn>> outputs;  // for each output of a copy, that of `node`
  std::map<std::string, PlanColumn> call_columns;      // by the call's fingerprint
};

// Turns a tree into a graph, in which the copies that must agree are one node.
class CopyMerger {
 public:
  CopyMerger(const PlanPtr& root, PassContext& context) {
    std::map<std::string, Copies> copies_by_key;
    for (const PlanPtr& node : ListNodes(root)) {
      if (CanHaveSeveralResults(node)) copies_by_key[GetCopyKey(node)].push_back(node);
    }
    const PlanPtr pruned = PruneColumns(root, GetColumnIds(root->columns));
    for (const PlanPtr& node : ListNodes(pruned)) used_columns_.merge(GetColumns(node));
    sensitive_columns_ = FindRoundingSensitiveColumns(pruned);
    const ColumnSet representation_columns = FindRepresentationSensitiveColumns(pruned);
    const auto can_tie_on_equal_values = [&](const PlanPtr& copy) {
      return CanTieOnEqualValues(copy, representation_columns, context);
    };
    for (const Copies& copies : copies_by_key | std::views::values) {
      if (copies.size() < 2) continue;
      const auto merged = std::make_shared<const MergedCopies>(copies, context);
      if (!HasTies(context.analyzer, copies.front()) &&
          std::ranges::none_of(copies, can_tie_on_equal_values) && !HasCommonSensitiveResult(*merged))
        continue;
      for (const PlanPtr& copy : copies) merged_copies_[copy] = merged;
    }
  }

  bool HasCopies() const { return !merged_copies_.empty(); }

  PlanPtr MergeCopies(const PlanPtr& plan) {
    const auto merge_input = [&](const PlanPtr& input) { return MergeCopies(input); };
    const auto found = merged_copies_.find(plan);
    if (found == merged_copies_.end()) return MapInputs(plan, merge_input);
    const MergedCopies& merged = *found->second;
    PlanPtr& result = results_[merged.node];
    if (!result) result = MapInputs(merged.node, merge_input);
    PlanPtr rows = result;
    if (const auto* sort = plan->GetIf<Sort>())
      rows = RebuildNode(rows, Sort{rows->GetIf<Sort>()->keys, sort->limit, sort->offset}, rows->inputs);
    return MakeNode(Project{MakeColumns(merged.outputs.at(plan))}, {rows}, plan->columns);
  }

 private:
  bool HasCommonSensitiveResult(const MergedCopies& merged) const {
    std::map<ColumnId, size_t> reader_counts;
    ColumnSet sensitive_results;
    for (const auto& [copy, outputs] : merged.outputs) {
      for (size_t index = 0; index < outputs.size(); ++index) {
        const ColumnId column = copy->columns[index].id;
        if (used_columns_.contains(column)) ++reader_counts[outputs[index].id];
        if (sensitive_columns_.contains(column)) sensitive_results.insert(outputs[index].id);
      }
    }
    return std::ranges::any_of(GetUnreproducibleResults(merged.node), [&](ColumnId result) {
      return sensitive_results.contains(result) && reader_counts[result] > 1;
    });
  }

  ColumnSet used_columns_;
  ColumnSet sensitive_columns_;
  std::map<PlanPtr, std::shared_ptr<const MergedCopies>> merged_copies_;  // by copy
  std::map<PlanPtr, PlanPtr> results_;                                    // by MergedCopies::node
};

// Turns the graph into a tree again, in which each repeated node has one result.
class GraphUnfolder {
 public:
  GraphUnfolder(const PlanPtr& graph, PassContext& context)
      : context_(context), sensitive_columns_(FindRepresentationSensitiveColumns(graph)) {
    std::map<PlanPtr, size_t> evaluation_counts = {{graph, 1}};
    for (const PlanPtr& node : ListNodes(graph) | std::views::reverse) {
      size_t count = evaluation_counts[node];
      if (count > 1) repeated_nodes_.insert(node);
      if (count > 1 && !GetUnreproducibleResults(node).empty()) {
        barrier_ids_[node] = context.next_column_id++;
        count = 1;
      }
      for (const PlanPtr& input : node->inputs) {
        evaluation_counts[input] = std::min<size_t>(evaluation_counts[input] + count, 2);
        if (repeated_nodes_.contains(node)) repeated_nodes_.insert(input);
      }
    }
  }

  // `copy` is the tree that CopyWithFreshIds made of `node`.
  PlanPtr UnfoldNode(const PlanPtr& node, const PlanPtr& copy) {
    std::vector<PlanPtr> inputs;
    inputs.reserve(node->inputs.size());
    for (size_t index = 0; index < node->inputs.size(); ++index)
      inputs.push_back(UnfoldNode(node->inputs[index], copy->inputs[index]));
    PlanPtr result = ReplaceInputs(copy, std::move(inputs));
    if (context_.IsPublic(result)) return result;
    // The copies of a Sort share only their input.
    if (repeated_nodes_.contains(node->GetIf<Sort>() != nullptr ? node->inputs.front() : node)) {
      result = MakeProjection(BreakNodeTies(result, MapSensitiveColumns(node, copy), context_),
                              result->columns, {});
    }
    return barrier_ids_.contains(node) ? MakeBarrier(result, barrier_ids_.at(node)) : result;
  }

 private:
  // The columns of `copy` that are sensitive in `node`, for any of its readers.
  ColumnSet MapSensitiveColumns(const PlanPtr& node, const PlanPtr& copy) const {
    ColumnSet columns;
    for (size_t index = 0; index < node->columns.size(); ++index) {
      if (sensitive_columns_.contains(node->columns[index].id)) columns.insert(copy->columns[index].id);
    }
    return columns;
  }

  PassContext& context_;
  ColumnSet sensitive_columns_;  // of the graph
  std::set<PlanPtr> repeated_nodes_;
  std::map<PlanPtr, size_t> barrier_ids_;
};

}  // namespace

PlanPtr UnifyRepeatedSubplans(const PlanPtr& original, PassContext& context) {
  PlanPtr plan = DeterminePublicResults(original, context);
  if (std::ranges::count_if(ListNodes(plan), CanHaveSeveralResults) < 2) return plan;
  const PlanPtr wide_plan = TransformBottomUp(WidenScans(plan, context), SortGroups);
  CopyMerger merger(wide_plan, context);
  if (!merger.HasCopies()) return plan;
  // Pruning leaves each shared node the columns that any of its parents needs.
  const PlanPtr graph = PruneColumns(merger.MergeCopies(wide_plan), GetColumnIds(plan->columns));
  const PlanPtr tree = CopyWithFreshIds(graph, context.next_column_id);
  const PlanPtr result = GraphUnfolder(graph, context).UnfoldNode(graph, tree);
  return RemoveCleartextBarriers(MakeProjection(result, plan->columns, MapColumnsByIndex(plan, tree)),
                                 context);
}

}  // namespace tercet
