#include "compiler/passes/join_into_owner_rows.h"

#include <algorithm>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// A row of the unique side costs, for each block that is moved there, about this fraction of a sorted row.
constexpr uint64_t kMovedRowsPerSortedRow = 6;

// An aggregate over an n:1 join on one column.
struct LookupAggregate {
  PlanPtr plan;
  ExpressionPtr predicate;  // of the filter between the two, or TRUE
  PlanPtr repeated;
  PlanPtr unique;
  ExpressionPtr repeated_key;
  ExpressionPtr unique_key;
  std::vector<ExpressionPtr> pivots;      // the groups that are columns of `repeated`
  std::vector<ExpressionPtr> own_groups;  // the others
};

// The inner join, in the rows of `unique`.
PlanPtr JoinInRowsOf(const PlanPtr& unique, const ExpressionPtr& unique_key, const PlanPtr& repeated,
                     const ExpressionPtr& repeated_key) {
  return MakeFilter(
      MakeJoin(JoinType::kLeft, unique, repeated, MakePredicate("=", {unique_key, repeated_key})),
      MakePredicate("is_not_null", {repeated_key}));
}

std::optional<LookupAggregate> MatchSide(const PlanPtr& plan, const PlanPtr& join, size_t repeated_side,
                                         PassContext& context) {
  const auto* filter = plan->inputs.front()->GetIf<Filter>();
  LookupAggregate match{plan, filter != nullptr ? filter->predicate : MakeBoolean(true),
                        join->inputs[repeated_side], join->inputs[1 - repeated_side]};
  const ExpressionPtr& condition = join->GetIf<Join>()->condition;
  const EquiJoinKeys keys = GetEquiJoinKeys(condition, match.repeated, match.unique);
  if (!IsCallOf(condition, {"="}) || keys.left.empty() || !context.IsLocal(match.repeated) ||
      !context.IsLocal(match.unique) || context.analyzer.GetPlacement(match.unique).owners.size() != 1 ||
      DependsOnTies(join))
    return std::nullopt;
  match.repeated_key = keys.left.front();
  match.unique_key = keys.right.front();
  if (!IsColumn(match.repeated_key) || !IsColumn(match.unique_key) ||
      match.unique_key->type.kind == TypeKind::kDouble ||
      !context.analyzer.IsUnique(match.unique, {match.unique_key->column}))
    return std::nullopt;
  const ColumnSet repeated_columns = GetColumns(match.repeated);
  for (const ExpressionPtr& group : plan->GetIf<Aggregate>()->groups)
    (IsColumn(group) && ReadsOnly(group, repeated_columns) ? match.pivots : match.own_groups)
        .push_back(group);
  return match;
}

// `unique_rows` is the number of rows to which the blocks of the repeated side would be moved.
bool IsCheaperThanSort(const LookupAggregate& match, uint64_t unique_rows, PassContext& context) {
  PlanAnalyzer& analyzer = context.analyzer;
  ColumnSet row_columns = GetPlainColumns(match.pivots);
  row_columns.insert(match.repeated_key->column);
  const uint64_t block_count =
      std::max<uint64_t>(CountDomainCombinations(match.repeated, match.pivots, context),
                         analyzer.GetPlacement(match.repeated).owners.size());
  return block_count <= kMaxDotProductGroups && analyzer.IsUniquePerOwner(match.repeated, row_columns) &&
         MultiplyBounds(block_count, unique_rows) <=
             MultiplyBounds(kMovedRowsPerSortedRow, analyzer.GetRowBound(match.repeated));
}

PlanPtr RewriteInnerJoin(const LookupAggregate& match, PassContext& context) {
  const ColumnSet unique_columns = GetColumns(match.unique);
  const auto is_known_to_owner = [&](const ExpressionPtr& group) { return ReadsOnly(group, unique_columns); };
  if (match.pivots.empty() || !std::ranges::all_of(match.own_groups, is_known_to_owner) ||
      CountDomainCombinations(match.unique, match.own_groups, context) <= kMaxDotProductGroups ||
      GetPlainColumns(match.own_groups).contains(match.unique_key->column) ||
      !IsCheaperThanSort(match, context.analyzer.GetRowBound(match.unique), context))
    return match.plan;
  const PlanPtr join = JoinInRowsOf(match.unique, match.unique_key, match.repeated, match.repeated_key);
  return ReplaceInputs(match.plan, {MakeFilter(join, match.predicate)});
}

// Rewrites an aggregate by COALESCE(parent, repeated key) over a left join.
class ParentGroupRewriter {
 public:
  ParentGroupRewriter(const LookupAggregate& match, PassContext& context)
      : match_(match), context_(context), group_(match.own_groups.front()) {
    Aggregate calls = *match.plan->GetIf<Aggregate>();
    calls.groups = match.pivots;
    for (const ColumnId column : GetReferencedColumns(calls))
      inputs_.push_back(MakeColumn(FindColumn(match.plan->inputs.front(), column)));
  }

  PlanPtr Rewrite() {
    const PlanPtr members =
        MakeNode(Union{}, {SelectListedRows(), SelectUnlistedParents()}, MakeInputColumns());
    return MakeNode(Union{}, {AggregateRows(members), AggregateRows(SelectOtherRows())},
                    match_.plan->columns);
  }

 private:
  // A plan with fresh columns, and one expression on them.
  struct Copy {
    PlanPtr plan;
    ExpressionPtr key;
  };

  Copy CopyPlan(const PlanPtr& plan, const ExpressionPtr& key, Substitution& renaming) {
    PlanPtr copy = context_.CopyPlan(plan, renaming);
    return {std::move(copy), Substitute(key, renaming)};
  }

  // The distinct parents that are no key of the unique side.
  Copy ListUnlistedParents() {
    Substitution renaming;
    const Copy rows = CopyPlan(match_.unique, group_->arguments.front(), renaming);
    const Copy keys = CopyPlan(match_.unique, match_.unique_key, renaming);
    AggregateBuilder parents(context_);
    const ExpressionPtr parent = parents.AddGroup(rows.key);
    const PlanPtr unlisted =
        MakeJoin(JoinType::kAnti, MakeFilter(rows.plan, MakePredicate("is_not_null", {rows.key})), keys.plan,
                 MakePredicate("=", {rows.key, keys.key}));
    return {parents.Build(unlisted), parent};
  }

  // The repeated side, with NULL for the columns of the unique side in `renaming`.
  Copy CopyUnmatchedRows(Substitution& renaming) {
    for (const PlanColumn& column : match_.unique->columns)
      renaming[column.id] = MakeConstant({}, column.type);
    return CopyPlan(match_.repeated, match_.repeated_key, renaming);
  }

  PlanPtr SelectListedRows() {
    Substitution renaming;
    Copy unique = CopyPlan(match_.unique, match_.unique_key, renaming);
    // The owner applies the conjuncts that read only its columns.
    std::vector<ExpressionPtr> own_conjuncts;
    std::vector<ExpressionPtr> other_conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjunction(match_.predicate)) {
      const bool is_own = ReadsOnly(conjunct, GetColumns(match_.unique)) && CanRelocate(conjunct);
      (is_own ? own_conjuncts : other_conjuncts).push_back(conjunct);
    }
    unique.plan = MakeFilter(unique.plan, Substitute(MakeConjunction(own_conjuncts), renaming));
    ExpressionPtr parent = Substitute(group_->arguments.front(), renaming);
    if (context_.analyzer.GetBounds(unique.plan, parent).is_nullable)
      parent = ReplaceArguments(group_, {parent, unique.key});
    parent = context_.AppendColumn(unique.plan, parent);
    const Copy repeated = CopyPlan(match_.repeated, match_.repeated_key, renaming);
    return SelectInputs(JoinInRowsOf(unique.plan, unique.key, repeated.plan, repeated.key), parent,
                        MakeConjunction(other_conjuncts), renaming);
  }

  PlanPtr SelectUnlistedParents() {
    Substitution renaming;
    const Copy repeated = CopyUnmatchedRows(renaming);
    const Copy parents = ListUnlistedParents();
    return SelectInputs(JoinInRowsOf(parents.plan, parents.key, repeated.plan, repeated.key), parents.key,
                        match_.predicate, renaming);
  }

  PlanPtr SelectOtherRows() {
    Substitution renaming;
    const Copy keys = CopyPlan(match_.unique, match_.unique_key, renaming);
    const Copy parents = ListUnlistedParents();
    Copy rows = CopyUnmatchedRows(renaming);
    for (const Copy& excluded : {keys, parents})
      rows.plan =
          MakeJoin(JoinType::kAnti, rows.plan, excluded.plan, MakePredicate("=", {rows.key, excluded.key}));
    return SelectInputs(rows.plan, rows.key, match_.predicate, renaming);
  }

  // Fresh columns for `inputs_`, then one for the group.
  std::vector<PlanColumn> MakeInputColumns() {
    std::vector<PlanColumn> columns;
    columns.reserve(inputs_.size() + 1);
    for (const ExpressionPtr& input : inputs_) columns.push_back(context_.MakeFreshColumn(input->type));
    columns.push_back(context_.MakeFreshColumn(group_->type));
    return columns;
  }

  PlanPtr SelectInputs(const PlanPtr& rows, const ExpressionPtr& group, const ExpressionPtr& predicate,
                       const Substitution& renaming) {
    Project project;
    for (const ExpressionPtr& input : inputs_) project.expressions.push_back(Substitute(input, renaming));
    project.expressions.push_back(group);
    return MakeNode(std::move(project), {MakeFilter(rows, Substitute(predicate, renaming))},
                    MakeInputColumns());
  }

  // The aggregate over `rows`, which has the columns of MakeInputColumns.
  PlanPtr AggregateRows(const PlanPtr& rows) {
    Substitution renaming;
    for (size_t index = 0; index < inputs_.size(); ++index)
      renaming[inputs_[index]->column] = MakeColumn(rows->columns[index]);
    Aggregate aggregate = *match_.plan->GetIf<Aggregate>();
    const size_t position = std::ranges::find(aggregate.groups, group_) - aggregate.groups.begin();
    aggregate = std::get<Aggregate>(MapExpressions(
        aggregate, [&](const ExpressionPtr& expression) { return Substitute(expression, renaming); }));
    aggregate.groups[position] = MakeColumn(rows->columns.back());
    std::vector<PlanColumn> columns;
    columns.reserve(match_.plan->columns.size());
    for (const PlanColumn& column : match_.plan->columns)
      columns.push_back(context_.MakeFreshColumn(column.type));
    return MakeNode(std::move(aggregate), {rows}, std::move(columns));
  }

  const LookupAggregate& match_;
  PassContext& context_;
  ExpressionPtr group_;
  std::vector<ExpressionPtr> inputs_;  // the columns that the pivots and the calls read
};

PlanPtr RewriteLeftJoin(const LookupAggregate& match, PassContext& context) {
  if (match.own_groups.size() != 1) return match.plan;
  const ExpressionPtr& group = match.own_groups.front();
  if (!IsCallOf(group, {"coalesce"}) || group->arguments.size() != 2 ||
      !AreEqual(group->arguments.back(), match.repeated_key))
    return match.plan;
  // A column is NULL in the unmatched rows, which an expression need not be.
  const ExpressionPtr& parent = group->arguments.front();
  if (!IsColumn(parent) || !ReadsOnly(parent, GetColumns(match.unique))) return match.plan;
  const uint64_t unique_rows = AddBounds(context.analyzer.GetRowBound(match.unique),
                                         context.analyzer.GetDistinctBound(match.unique, {parent->column}));
  return IsCheaperThanSort(match, unique_rows, context) ? ParentGroupRewriter(match, context).Rewrite()
                                                        : match.plan;
}

PlanPtr RewriteAggregate(const PlanPtr& plan, const Aggregate& /*aggregate*/, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  const PlanPtr& join = input->GetIf<Filter>() != nullptr ? input->inputs.front() : input;
  if (join->GetIf<Join>() == nullptr || !context.IsSecret(join)) return plan;
  const JoinType type = join->GetIf<Join>()->type;
  if (type == JoinType::kLeft) {
    const std::optional<LookupAggregate> match = MatchSide(plan, join, 0, context);
    return match ? RewriteLeftJoin(*match, context) : plan;
  }
  for (size_t side = 0; type == JoinType::kInner && side < 2; ++side) {
    const std::optional<LookupAggregate> match = MatchSide(plan, join, side, context);
    if (PlanPtr rewritten = match ? RewriteInnerJoin(*match, context) : plan; rewritten != plan)
      return rewritten;
  }
  return plan;
}

}  // namespace

PlanPtr JoinIntoOwnerRows(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, RewriteAggregate);
}

}  // namespace tercet
