#include "compiler/lineage/aggregate_guard.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "compiler/lineage/cell_counter.h"
#include "compiler/lineage/cells.h"
#include "compiler/lineage/distinct_counts.h"
#include "compiler/lineage/earlier_cells.h"
#include "compiler/lineage/literals.h"
#include "compiler/lineage/release_policy.h"
#include "compiler/lineage/summand.h"
#include "plan/analysis/overflow.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/substitution_size.h"
#include "plan/withheld_answer.h"

namespace tercet {
namespace {

// The semi or anti join with rows that are not hidden, by `condition`.
struct ExistenceTest {
  PlanPtr rows;
  ExpressionPtr condition;
  bool is_negated = false;
};

// What a row must satisfy to affect the answer.
struct RowConditions {
  std::vector<ExpressionPtr> conjuncts;
  std::vector<ExistenceTest> existence_tests;
  ColumnSet unread_columns;  // that the operators above test for a minimum at most
};

// The column and the minimum of `column >= literal` or `column > literal`, in either order.
std::optional<std::pair<ColumnId, double>> FindMinimum(const ExpressionPtr& condition) {
  if (IsCallOf(condition, {Function::kLess, Function::kLessEqual}))
    return FindMinimum(MirrorComparison(condition));
  if (!IsCallOf(condition, {Function::kGreater, Function::kGreaterEqual})) return std::nullopt;
  const ColumnSet columns = GetPlainColumns({condition->arguments[0]});
  const std::optional<double> limit = FindLiteralNumber(condition->arguments[1]);
  if (columns.empty() || !limit) return std::nullopt;
  return std::pair(*columns.begin(), *limit + (condition->function == Function::kGreater ? 1 : 0));
}

// RowConditions::unread_columns for the inputs of `plan`, from those of its outputs.
ColumnSet ListUnreadInputs(const PlanPtr& plan, const ColumnSet& unread_outputs) {
  ColumnSet columns = unread_outputs;
  const auto mark_as_read = [&](const ExpressionPtr& expression) {
    for (const ColumnId column : GetColumns(expression)) columns.erase(column);
  };
  if (plan->GetIf<Project>() != nullptr) {
    columns = GetColumns(plan->inputs[0]);
    for (const auto& [column, definition] : GetDefinitions(plan)) {
      if (!IsColumn(definition) || !unread_outputs.contains(column)) mark_as_read(definition);
    }
  } else if (const auto* filter = plan->GetIf<Filter>()) {
    for (const ExpressionPtr& conjunct : SplitConjunction(filter->predicate)) {
      if (!FindMinimum(conjunct)) mark_as_read(conjunct);
    }
  } else if (const auto* join = plan->GetIf<Join>()) {
    mark_as_read(join->condition);
  } else {
    columns.clear();
  }
  return columns;
}

class GuardRewriter {
 public:
  GuardRewriter(const std::set<std::string>& hidden_tables, const std::string& recipient,
                PlanAnalyzer& analyzer, bool was_accepted)
      : hidden_tables_(hidden_tables),
        recipient_(recipient),
        analyzer_(analyzer),
        was_accepted_(was_accepted) {}

  PlanPtr RewriteQuery(const PlanPtr& root) {
    // The second copy defines each redefined column once.
    return CopyWithFreshIds(RewriteNode(CopyWithFreshIds(root, next_id_), {}), next_id_);
  }

 private:
  PlanPtr RewriteNode(const PlanPtr& plan, RowConditions conditions) {
    if (const auto* scan = plan->GetIf<Scan>(); scan != nullptr && hidden_tables_.contains(scan->table))
      throw DetailError(fmt::format("it reads {} outside of an aggregate", scan->table));
    if (IsHiddenAggregate(plan)) return RewriteAggregate(plan, std::move(conditions));
    conditions.unread_columns = ListUnreadInputs(plan, conditions.unread_columns);
    if (const auto* join = plan->GetIf<Join>()) return RewriteJoin(plan, *join, conditions);
    std::vector<ExpressionPtr>& conjuncts = conditions.conjuncts;
    if (const auto* filter = plan->GetIf<Filter>()) {
      for (const ExpressionPtr& conjunct : SplitConjunction(filter->predicate))
        AddCondition(conjunct, plan->inputs[0], conjuncts);
    } else if (plan->GetIf<Project>() != nullptr && CanSubstitute(conjuncts, GetDefinitions(plan))) {
      const Substitution definitions = GetDefinitions(plan);
      for (ExpressionPtr& conjunct : conjuncts) conjunct = Substitute(conjunct, definitions);
      std::erase_if(conjuncts, std::not_fn(CanRelocate));
      for (ExistenceTest& test : conditions.existence_tests)
        test.condition = Substitute(test.condition, definitions);
      std::erase_if(conditions.existence_tests,
                    [](const ExistenceTest& test) { return !CanRelocate(test.condition); });
    } else {
      conditions = {.unread_columns = conditions.unread_columns};
    }
    return MapInputs(plan, [&](const PlanPtr& input) { return RewriteNode(input, conditions); });
  }

  PlanPtr RewriteAggregate(const PlanPtr& plan, RowConditions conditions) {
    std::vector<ExpressionPtr> violations;
    PlanPtr counted = AddCounts(plan, violations, conditions.conjuncts, conditions.unread_columns);
    if (violations.empty()) return plan;
    for (const auto& [rows, condition, is_negated] : conditions.existence_tests) {
      ColumnSet columns = ListLabels(FindAggregate(plan));
      columns.merge(GetColumns(rows));
      if (!ReadsOnly(condition, columns) ||
          CanRaiseError(condition, MakeJoin(JoinType::kInner, plan, rows, MakeBoolean(true)), analyzer_))
        continue;
      const PlanPtr copy = CopyWithFreshIds(rows, next_id_);
      const PlanColumn mark{next_id_++, kBooleanType};
      counted = MakeJoin(JoinType::kMark, counted, copy, Substitute(condition, MapColumnsByIndex(rows, copy)),
                         mark);
      conditions.conjuncts.push_back(is_negated ? MakePredicate(Function::kNot, {MakeColumn(mark)})
                                                : MakeColumn(mark));
    }
    conditions.conjuncts.push_back(MakeDisjunction(violations));
    const ExpressionPtr is_violated = MakeConjunction(std::move(conditions.conjuncts));
    // DuckDB may evaluate a later filter first, so each result also raises the error wherever it is read.
    Substitution results;
    for (const auto& [call, column] : ListCalls(FindAggregate(plan)))
      results[column.id] = MakeErrorGuard(is_violated, MakeColumn(column), kWithheldMessage);
    return RedefineColumns(
        MakeFilter(counted, MakeErrorGuard(is_violated, MakeBoolean(true), kWithheldMessage)), plan->columns,
        results);
  }

  // An input keeps the conditions on its own columns, unless the absence of its rows shows in the output.
  PlanPtr RewriteJoin(const PlanPtr& plan, const Join& join, const RowConditions& conditions) {
    std::vector<PlanPtr> inputs = plan->inputs;
    for (size_t index = 0; index < inputs.size(); ++index) {
      const ColumnSet columns = GetColumns(inputs[index]);
      const bool is_preserved = index == 0 ? join.type != JoinType::kFull : join.type == JoinType::kInner;
      RowConditions kept = is_preserved ? conditions : RowConditions();
      std::erase_if(kept.conjuncts,
                    [&](const ExpressionPtr& conjunct) { return !ReadsOnly(conjunct, columns); });
      for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
        if (join.type == JoinType::kInner && ReadsOnly(conjunct, columns))
          AddCondition(conjunct, inputs[index], kept.conjuncts);
      }
      if (index == 0 && (join.type == JoinType::kSemi || join.type == JoinType::kAnti) &&
          CanRelocate(join.condition) && CanCopyRows(inputs[1]))
        kept.existence_tests.push_back({inputs[1], join.condition, join.type == JoinType::kAnti});
      inputs[index] = RewriteNode(inputs[index], std::move(kept));
    }
    return ReplaceInputs(plan, std::move(inputs));
  }

  // Whether `plan` has no hidden rows, and no ties that a copy could break differently.
  bool CanCopyRows(const PlanPtr& plan) const {
    return ListHiddenScans(plan, hidden_tables_).empty() &&
           std::ranges::none_of(ListNodes(plan), [](const PlanPtr& node) {
             return node->GetIf<Window>() != nullptr || node->GetIf<Sort>() != nullptr;
           });
  }

  static ColumnSet ListLabels(const PlanPtr& aggregate) {
    ColumnSet labels = GetColumns(aggregate);
    for (const auto& [call, column] : ListCalls(aggregate)) labels.erase(column.id);
    return labels;
  }

  // The guard evaluates each condition in all groups.
  void AddCondition(const ExpressionPtr& conjunct, const PlanPtr& input,
                    std::vector<ExpressionPtr>& conditions) {
    if (CanRelocate(conjunct) && !CanRaiseError(conjunct, input, analyzer_)) conditions.push_back(conjunct);
  }

  static PlanPtr FindAggregate(const PlanPtr& plan) {
    return plan->GetIf<Aggregate>() != nullptr ? plan : FindAggregate(plan->inputs[0]);
  }

  // Outputs `columns` of `input`, or their `definitions`. Two projections keep each ID distinct from its
  // operands.
  PlanPtr RedefineColumns(const PlanPtr& input, const std::vector<PlanColumn>& columns,
                          const Substitution& definitions) {
    Project values;
    std::vector<PlanColumn> value_columns;
    for (const PlanColumn& column : columns) {
      values.expressions.push_back(Substitute(MakeColumn(column), definitions));
      value_columns.push_back({next_id_++, column.type});
    }
    return MakeNode(Project{MakeColumns(value_columns)},
                    {MakeNode(std::move(values), {input}, value_columns)}, columns);
  }

  // Whether `plan` reads a hidden table outside of an aggregate.
  bool HasHiddenRows(const PlanPtr& plan) const {
    if (const auto* scan = plan->GetIf<Scan>()) return hidden_tables_.contains(scan->table);
    return plan->GetIf<Aggregate>() == nullptr &&
           std::ranges::any_of(plan->inputs, [&](const PlanPtr& input) { return HasHiddenRows(input); });
  }

  // Whether `plan` is an aggregate of hidden rows, below the semi joins of its disclosure rules. Only those
  // read a hidden table a second time.
  bool IsHiddenAggregate(const PlanPtr& plan) const {
    if (plan->GetIf<Aggregate>() != nullptr) return HasHiddenRows(plan->inputs[0]);
    const auto* join = plan->GetIf<Join>();
    return join != nullptr && join->type == JoinType::kSemi && IsHiddenAggregate(plan->inputs[0]) &&
           ListHiddenScans(plan->inputs[1], hidden_tables_)
               .contains(*ListHiddenScans(plan->inputs[0], hidden_tables_).begin());
  }

  // Appends the calls that count each cell to `plan`, and their tests to `violations`. Keeps the
  // `conditions` that exempt the groups that they remove.
  PlanPtr AddCounts(const PlanPtr& plan, std::vector<ExpressionPtr>& violations,
                    std::vector<ExpressionPtr>& conditions, const ColumnSet& unread_columns,
                    bool has_rule = false) {
    if (plan->GetIf<Join>() != nullptr)
      return ReplaceInputs(
          plan, {AddCounts(plan->inputs[0], violations, conditions, unread_columns, /*has_rule=*/true),
                 plan->inputs[1]});
    const auto& aggregate = std::get<Aggregate>(plan->op);
    SummedRows rows = TraceSummedRows(plan->inputs[0], hidden_tables_, recipient_, analyzer_, next_id_);
    const Cells cells = FindCells(plan, rows, unread_columns, has_rule);
    std::erase_if(conditions,
                  [&](const ExpressionPtr& condition) { return !ExemptsGroups(condition, plan, rows); });
    // To withhold a lone count(*) of 1 would tell the recipient just that. A greater one can be a customer's.
    const bool is_lone_count =
        aggregate.calls.size() == 1 && GetExpressions(aggregate).empty() && rows.matches.empty();
    CellCounter counter(plan, rows.plan, analyzer_, next_id_);
    AddEntityColumns(cells.undeclared_keys, rows);
    for (const HiddenSource& source : rows.sources) {
      if (is_lone_count && source.entity_columns.empty()) return plan;
      for (const ExpressionPtr& cell : cells.predicates)
        counter.AppendViolations(cell, source, cells.has_variance, violations);
      if (!cells.count_cells.empty()) violations.push_back(counter.TestCountCells(cells.count_cells, source));
    }
    if (is_lone_count) conditions.push_back(counter.CompareCount(Function::kGreater, MakeBoolean(true), 1));
    PlanPtr counted = counter.BuildNode();
    for (const ExpressionPtr& key : cells.distinct_keys)
      counted =
          JoinEntityCounts(counted, aggregate.groups, rows, key, cells, analyzer_, next_id_, violations);
    for (const HiddenSource& source : rows.sources) {
      if (cells.flags.HasPredicates())
        counted = JoinFlagTests(counted, aggregate.groups, rows, source, cells.flags, analyzer_, next_id_,
                                violations);
    }
    return counted;
  }

  Cells FindCells(const PlanPtr& plan, const SummedRows& rows, const ColumnSet& unread_columns,
                  bool has_rule) {
    try {
      Cells cells = ListCells(plan, rows, unread_columns, analyzer_, recipient_);
      if (has_rule && cells.has_conditions)
        throw DetailError("a condition can make a disclosure rule remove the group of one chosen row");
      // The test of many counts also withholds harmless answers, and no owner can allow detail any more.
      if (!was_accepted_ || !cells.has_many_counts) return cells;
    } catch (const DetailError&) {
      if (!was_accepted_) throw;
    }
    return ListEarlierCells(std::get<Aggregate>(plan->op), rows, analyzer_, recipient_, next_id_);
  }

  // A group's absence is part of the answer, so a single row must not decide it, as it does under
  // `HAVING count(*) FILTER (id = 7) = 0`. Tests of the groups' labels and minimums of their whole row counts
  // are safe.
  static bool ExemptsGroups(const ExpressionPtr& condition, const PlanPtr& aggregate,
                            const SummedRows& rows) {
    ColumnSet counts;
    for (const auto& [call, column] : ListCalls(aggregate)) {
      if (IsCount(call) && ListSummands(call, rows.definitions, rows.measures).front().conditions.empty())
        counts.insert(column.id);
    }
    if (ReadsOnly(condition, ListLabels(aggregate))) return true;
    const auto has_own_rows = [](const HiddenSource& source) { return source.is_foreign != nullptr; };
    const auto minimum = FindMinimum(condition);
    return minimum && counts.contains(minimum->first) && minimum->second >= 2 &&
           std::ranges::none_of(rows.sources, has_own_rows);
  }

  const std::set<std::string>& hidden_tables_;
  const std::string& recipient_;
  PlanAnalyzer& analyzer_;
  const bool was_accepted_;
  ColumnId next_id_ = 0;
};

}  // namespace

GuardedQuery GuardAggregates(const Query& query, const PlanPtr& unruled_root, const std::string& recipient,
                             PlanAnalyzer& analyzer, bool was_accepted) {
  const Federation& federation = analyzer.GetCatalog().federation;
  std::set<std::string> hidden_tables;
  std::vector<std::string> hidden_columns;
  for (const auto& [table, columns] :
       ListScannedColumns(PruneColumns(unruled_root, GetColumnIds(unruled_root->columns)))) {
    for (const size_t column : columns) {
      if (!IsHiddenColumn(federation, {table, column}, recipient)) continue;
      hidden_tables.insert(table);
      hidden_columns.push_back(table + "." + federation.tables.at(table).columns[column].name);
    }
  }
  if (hidden_tables.empty()) return {.query = query};
  try {
    const std::multiset<std::string> scans = ListHiddenScans(unruled_root, hidden_tables);
    if (const auto repeated = std::ranges::adjacent_find(scans); repeated != scans.end())
      throw DetailError(
          fmt::format("it reads {} more than once, and the results can differ by one row", *repeated));
    return {.query = Query{
                GuardRewriter(hidden_tables, recipient, analyzer, was_accepted).RewriteQuery(query.root),
                query.column_names}};
  } catch (const DetailError& error) {
    return {.detail = fmt::format("the answer ({}) can show single values of {} row by row, because {}",
                                  fmt::join(query.column_names, ", "), fmt::join(hidden_columns, ", "),
                                  error.what())};
  }
}

}  // namespace tercet
