#include "compiler/import/recursive_cte.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "compiler/import/bound_json.h"
#include "compiler/import/row_constraints.h"
#include "compiler/import/set_operations.h"
#include "compiler/import/table_functions.h"
#include "compiler/passes/normalize/determine_results.h"
#include "compiler/passes/numeric/double_sums.h"
#include "plan/expression_traits.h"
#include "plan/public_database.h"

namespace tercet::importer {
namespace {

// Each step over public tables is one statement at compile time.
constexpr size_t kMaxPublicStepCount = 1'000;
// The steps over large public tables, unless limits.max_recursion_depth is higher. They all run in cleartext.
constexpr uint64_t kLargePublicStepCount = 32;

std::vector<SqlType> ListTypes(const PlanPtr& plan) {
  std::vector<SqlType> types;
  std::ranges::transform(plan->columns, std::back_inserter(types), &PlanColumn::type);
  return types;
}

bool ReadsWorkingTable(const PlanPtr& plan) { return std::ranges::any_of(ListNodes(plan), IsWorkingTable); }

std::vector<SqlRow> EvaluatePublicRecursion(PlanAnalyzer& analyzer, const RecursiveCte& cte) {
  std::vector<SqlRow> result;
  PlanPtr plan = cte.anchor;
  for (size_t step_count = 0; step_count <= kMaxPublicStepCount && result.size() <= kMaxGeneratedRowCount;
       ++step_count) {
    if (!cte.keeps_duplicates) {
      PlanBuilder builder(analyzer);
      const PlanPtr known_rows = builder.AddLeaf(Values{result}, ListTypes(plan));
      const Relation added =
          BuildSetOperation(builder, SetOperation::kExcept, false, builder.CopyPlan(plan), known_rows);
      plan = builder.AddProject(added.plan, added.columns);
    }
    Decisions decisions;
    PassContext context{analyzer, decisions, GetUnusedColumnId(plan)};
    plan = DeterminePublicResults(ExpandAllDoubleSums(plan, context), context);
    const Aggregate count{.calls = {{.function = Function::kCountStar}}};
    PublicDatabase& database = analyzer.GetDatabase();
    const PlanPtr row_count = MakeNode(count, {plan}, {{GetUnusedColumnId(plan), kBigintType}});
    if (database.EvaluatePlan(row_count).front().front() > SqlValue(BigInt(kMaxGeneratedRowCount))) break;
    const std::vector<SqlRow>& rows = database.EvaluatePlan(plan);
    if (rows.empty()) return result;
    result.insert(result.end(), rows.begin(), rows.end());
    plan = TransformBottomUp(cte.step, [&](const PlanPtr& node) {
      return IsWorkingTable(node) ? MakeNode(Values{rows}, {}, node->columns) : node;
    });
  }
  throw UserError(
      fmt::format("a recursive CTE has more than {} steps or {} rows; use generate_series, or publish it as "
                  "a public table",
                  kMaxPublicStepCount, kMaxGeneratedRowCount));
}

// Its plans have the columns of the CTE, and then the number of steps that produced the row.
class RecursionUnroller {
 public:
  RecursionUnroller(PlanBuilder& builder, const RecursiveCte& cte)
      : builder_(builder), analyzer_(builder.GetAnalyzer()), cte_(cte), indexes_(cte.anchor->columns.size()) {
    std::iota(indexes_.begin(), indexes_.end(), 0);
  }

  PlanPtr UnrollSteps(uint64_t max_depth) {
    PlanPtr rows = MergeDuplicates(CopyAnchor());
    PlanPtr deepest_rows = ApplyStep(CopyAnchor());
    for (uint64_t depth = 0; depth < max_depth && deepest_rows; ++depth) {
      rows = ExtendRows(rows);
      deepest_rows = ApplyStep(deepest_rows);
    }
    PlanPtr result = DeclareKeys(rows);
    std::vector<ExpressionPtr> outputs = MakeColumns(result->columns);
    outputs.pop_back();
    if (deepest_rows) {
      // Without duplicates, a cycle repeats rows forever but adds none.
      if (!cte_.keeps_duplicates) {
        deepest_rows = ExtendRows(builder_.CopyPlan(rows));
        deepest_rows = MakeFilter(deepest_rows, TestLastColumnAbove(deepest_rows, max_depth));
      }
      result = builder_.AddJoin(JoinType::kInner, result, RequireNoRows(deepest_rows), MakeBoolean(true));
    }
    return builder_.AddProject(result, std::move(outputs));
  }

 private:
  static ExpressionPtr TestLastColumnAbove(const PlanPtr& plan, uint64_t bound) {
    return MakePredicate(Function::kGreater,
                         {MakeColumn(plan->columns.back()), MakeConstant(BigInt(bound), kBigintType)});
  }

  // One row, or an error if `plan` has a row. No filter of the query can move below its aggregate.
  PlanPtr RequireNoRows(const PlanPtr& plan) {
    const PlanPtr count = builder_.AddAggregate(plan, {}, {{{Function::kCountStar}, kBigintType}});
    return MakeFilter(
        count, MakeErrorGuard(TestLastColumnAbove(count, 0), MakeBoolean(true), kBoundExceededMessage));
  }

  PlanPtr CopyAnchor() {
    const PlanPtr anchor = builder_.CopyPlan(cte_.anchor);
    std::vector<ExpressionPtr> columns = MakeColumns(anchor->columns);
    columns.push_back(MakeConstant(BigInt(0), kBigintType));
    return builder_.AddProject(anchor, std::move(columns));
  }

  // `node`, a part of the step, with `rows` as its working table and their depth as one more output. Null if
  // the bounds of its columns show that it has no rows.
  PlanPtr BindWorkingTable(const PlanPtr& node, const PlanPtr& rows) {
    std::vector<PlanColumn> columns = node->columns;
    columns.push_back(rows->columns.back());
    if (IsWorkingTable(node))
      return MakeNode(Project{MakeColumns(rows->columns)}, {rows}, std::move(columns));
    std::vector<PlanPtr> inputs = node->inputs;
    const auto input = std::ranges::find_if(inputs, ReadsWorkingTable);
    const auto* join = node->GetIf<Join>();
    const auto* project = node->GetIf<Project>();
    const bool is_linear = join == nullptr ? project != nullptr || node->GetIf<Filter>() != nullptr
                                           : join->type == JoinType::kInner ||
                                                 (join->type != JoinType::kFull && input == inputs.begin());
    if (!is_linear || std::ranges::count_if(inputs, ReadsWorkingTable) != 1) {
      RefuseConstruct(fmt::format("a recursive CTE over private tables, or public ones of more than {} rows, "
                                  "whose step does more than join and filter its rows",
                                  kMaxSmallPublicRows),
                      "read the CTE once in its step, and aggregate outside it");
    }
    *input = BindWorkingTable(*input, rows);
    if (!*input) return nullptr;
    if (project != nullptr) {
      Project extended = *project;
      extended.expressions.push_back(MakeColumn(columns.back()));
      return MakeNode(std::move(extended), std::move(inputs), std::move(columns));
    }
    const PlanPtr result = ReplaceInputs(node, std::move(inputs));
    const bool is_empty = std::ranges::any_of(analyzer_.GetColumnBounds(result), [](const auto& column) {
      return !column.second.is_nullable && column.second.domain && column.second.domain->empty();
    });
    return is_empty ? nullptr : result;
  }

  // Null if the result has no rows.
  PlanPtr ApplyStep(const PlanPtr& rows) {
    const PlanPtr step = builder_.CopyPlan(cte_.step);
    const PlanPtr bound = BindWorkingTable(step, rows);
    if (!bound) return nullptr;
    std::vector<ExpressionPtr> columns = MakeColumns(step->columns);
    columns.push_back(MakeFunction(Function::kAdd,
                                   {MakeColumn(rows->columns.back()), MakeConstant(BigInt(1), kBigintType)},
                                   kBigintType));
    return builder_.AddProject(bound, std::move(columns));
  }

  PlanPtr ExtendRows(const PlanPtr& rows) {
    const PlanPtr step = ApplyStep(rows);
    return step ? MergeDuplicates(builder_.AddUnion({CopyAnchor(), step})) : rows;
  }

  PlanPtr MergeDuplicates(const PlanPtr& rows) {
    return cte_.keeps_duplicates ? rows : GroupRows(rows, indexes_);
  }

  // One row for each combination of the columns `key_indexes`, with the minimum of each
  // other column.
  PlanPtr GroupRows(const PlanPtr& rows, const std::vector<size_t>& key_indexes) {
    std::vector<ExpressionPtr> columns = MakeColumns(rows->columns);
    std::vector<ExpressionPtr> groups;
    std::vector<TypedCall> calls;
    std::vector<size_t> call_indexes;
    for (size_t index = 0; index < columns.size(); ++index) {
      if (std::ranges::count(key_indexes, index) > 0) {
        groups.push_back(columns[index]);
      } else {
        calls.push_back({{Function::kMin, {columns[index]}}, columns[index]->type});
        call_indexes.push_back(index);
      }
    }
    const PlanPtr grouped = builder_.AddAggregate(rows, groups, calls);
    for (size_t call = 0; call < calls.size(); ++call)
      columns[call_indexes[call]] = MakeColumn(grouped->columns[groups.size() + call]);
    return builder_.AddProject(grouped, std::move(columns));
  }

  // The same rows, grouped by columns on which they are provably unique.
  PlanPtr DeclareKeys(const PlanPtr& rows) {
    if (analyzer_.GetPlacement(rows).placement != Placement::kLocal) return rows;
    for (const size_t key : indexes_) {
      if (!analyzer_.IsUnique(cte_.anchor, {cte_.anchor->columns[key].id})) continue;
      PlanPtr working_table = GroupRows(rows, {key});
      const PlanPtr step = ApplyStep(working_table);
      if (!step || !analyzer_.IsUnique(step, {step->columns[key].id})) continue;
      const RowConstraints constraints = CollectRowConstraints(step);
      if (HaveDisjointKeys(CollectRowConstraints(cte_.anchor), constraints, key, analyzer_))
        return working_table;
      // Each step has one row per key.
      const size_t counter = FindStepCounter(constraints, working_table);
      PlanPtr result = GroupRows(rows, {key, counter});
      if (!AreEqual(constraints.outputs[key], MakeColumn(working_table->columns[key]))) return result;
      // Each key has one chain of rows, and a link that is NULL ends it.
      for (const size_t link : indexes_) {
        if (link != key && link != counter &&
            RejectsNull(constraints, MakeColumn(working_table->columns[link])))
          return DeclareOneChainEnd(result, key, link, counter);
      }
      return result;
    }
    return rows;
  }

  // The index of a column that starts at a constant and grows by 1 in each step.
  size_t FindStepCounter(const RowConstraints& step, const PlanPtr& working_table) const {
    const RowConstraints anchor = CollectRowConstraints(cte_.anchor);
    const auto is_counter = [&](size_t index) {
      const ExpressionPtr& next = step.outputs[index];
      return IsConstant(anchor.outputs[index]) && !IsNullConstant(anchor.outputs[index]) &&
             next->type.kind == TypeKind::kInteger && IsCallOf(next, {Function::kAdd}) &&
             IsConstant(next->arguments.back(), 1) &&
             AreEqual(next->arguments.front(), MakeColumn(working_table->columns[index]));
    };
    return std::ranges::find_if(indexes_, is_counter) - indexes_.begin();
  }

  // The same rows, numbered so that those whose column `link` is NULL are provably unique on column `key`.
  PlanPtr DeclareOneChainEnd(const PlanPtr& rows, size_t key, size_t link, size_t counter) {
    const std::vector<ExpressionPtr> columns = MakeColumns(rows->columns);
    const ExpressionPtr inner_step = MakeCase({MakePredicate(Function::kIsNull, {columns[link]}),
                                               MakeConstant({}, columns[counter]->type), columns[counter]});
    const PlanPtr numbered =
        builder_.AddRowNumber(rows, {columns[key], columns[link], inner_step}, {{columns[counter]}});
    const ExpressionPtr is_first = MakePredicate(
        Function::kEqual, {MakeColumn(numbered->columns.back()), MakeConstant(BigInt(1), kBigintType)});
    return builder_.AddProject(MakeFilter(numbered, is_first), columns);
  }

  PlanBuilder& builder_;
  PlanAnalyzer& analyzer_;
  const RecursiveCte& cte_;
  std::vector<size_t> indexes_;  // of the CTE's columns
};

}  // namespace

bool IsWorkingTable(const PlanPtr& plan) {
  const auto* scan = plan->GetIf<Scan>();
  return scan != nullptr && scan->table.empty();
}

void CheckUncorrelated(const RecursiveCte& cte) {
  for (const PlanPtr& part : {cte.anchor, cte.step}) {
    for (const PlanPtr& node : ListNodes(part)) {
      if (IsWorkingTable(node) && node->GetIf<Scan>()->column_indexes.front() != cte.working_table_id) {
        RefuseConstruct("a recursive CTE in a correlated subquery",
                        "define it at the top of the query, and join it");
      }
    }
  }
}

PlanPtr ExpandRecursiveCte(PlanBuilder& builder, const RecursiveCte& cte) {
  CheckUncorrelated(cte);
  PlanAnalyzer& analyzer = builder.GetAnalyzer();
  const PlanPtr both = builder.AddUnion({cte.anchor, cte.step});
  const bool is_public = std::ranges::all_of(ListNodes(both), [&](const PlanPtr& node) {
    const auto* scan = node->GetIf<Scan>();
    return scan == nullptr || IsWorkingTable(node) ||
           analyzer.GetCatalog().federation.tables.at(scan->table).is_public;
  });
  if (!ReadsWorkingTable(cte.step)) return cte.keeps_duplicates ? both : RemoveDuplicates(builder, both);
  const uint64_t max_depth = analyzer.GetCatalog().federation.limits.max_recursion_depth;
  if (!is_public) return RecursionUnroller(builder, cte).UnrollSteps(max_depth);
  if (ReadsLargePublicTable(both, analyzer.GetCatalog()))
    return RecursionUnroller(builder, cte).UnrollSteps(std::max(max_depth, kLargePublicStepCount));
  return builder.AddLeaf(Values{EvaluatePublicRecursion(analyzer, cte)}, ListTypes(cte.anchor));
}

}  // namespace tercet::importer
