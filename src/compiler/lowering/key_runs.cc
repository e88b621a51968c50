#include "compiler/lowering/key_runs.h"

#include <algorithm>

#include "plan/analysis/assumed_bounds.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "secure/method_choice.h"

namespace tercet {
namespace {

// For a lookup of about 100 bits. The second includes the further padding.
constexpr Cost kExchangedRowCost{.bytes = 300};
constexpr Cost kRowInRunCost{.bytes = 160};
constexpr uint64_t kMaxErrorPercent = 100;

ExpressionPtr ApplyOperator(Function function, ExpressionPtr left, int64_t right) {
  return MakeFunction(function, {std::move(left), MakeConstant(BigInt(right), kBigintType)}, kBigintType);
}

// A position is the negated index of a row within its key, so the row that every run has sorts last in it.
ExpressionPtr TestRunEnd(const PlanColumn& position) {
  return MakePredicate(Function::kEqual, {ApplyOperator(Function::kModulo, MakeColumn(position), kMaxRunRows),
                                          MakeConstant(BigInt(0), kBigintType)});
}

KeyedRelation MakeKeyedRelation(PlanPtr plan, std::vector<ColumnId> key) {
  PlanPtr key_list = Canonicalize(PruneColumns(plan, key));
  return {.plan = std::move(plan), .key = std::move(key), .key_list = std::move(key_list)};
}

}  // namespace

std::vector<ColumnId> ChooseRunKey(SecureContext& context, const PlanPtr& plan,
                                   const std::vector<PlannedIndex>& indexes) {
  std::vector<std::vector<ColumnId>> keys;
  for (const PlannedIndex& index : indexes) {
    for (const PlannedSecondaryKey& key : index.secondary_keys) {
      if (key.source == plan && (key.is_numbered || key.node->GetIf<Window>() == nullptr) &&
          std::ranges::count(keys, key.source_columns) == 0)
        keys.push_back(key.source_columns);
    }
  }
  if (keys.empty()) return {};
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  const uint64_t row_count = CountListedKeys(analyzer, plan);
  MethodChoice<std::vector<ColumnId>> choice(context, kMaxErrorPercent);
  choice.AddOption("hashed_rows", row_count * kExchangedRowCost, {});
  for (const std::vector<ColumnId>& key : keys) {
    Cost cost = row_count * kRowInRunCost;
    for (const std::string& owner : analyzer.GetPlacement(plan).owners)
      cost = cost + CountRuns(analyzer, plan, key, owner) * kExchangedRowCost;
    choice.AddOption("key_runs", cost, key);
  }
  return choice.TakeBest();
}

KeyRuns LayOutInRuns(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key) {
  const PlanPtr numbered = NumberRowsPerKey(analyzer, plan, key);
  const ExpressionPtr row_index = ApplyOperator(Function::kSubtract, MakeColumn(numbered->columns.back()), 1);
  const PlanColumn run{GetUnusedColumnId(numbered), kBigintType};
  const PlanColumn position{run.id + 1, kBigintType};
  std::vector<PlanColumn> columns = plan->columns;
  columns.insert(columns.end(), {run, position});
  const PlanPtr rows =
      MakeProjection(numbered, columns,
                     {{run.id, ApplyOperator(Function::kIntegerDivide, row_index, kMaxRunRows)},
                      {position.id, ApplyOperator(Function::kMultiply, row_index, -1)}});
  std::vector<ColumnId> layout_key = key;
  layout_key.push_back(run.id);
  KeyRuns result{.runs = MakeKeyedRelation(SelectColumns(MakeFilter(rows, TestRunEnd(position)), layout_key),
                                           layout_key)};
  layout_key.push_back(position.id);
  result.rows = MakeKeyedRelation(rows, layout_key);
  result.is_run_end = TestRunEnd(result.rows.key_list->columns.back());
  return result;
}

uint64_t CountRuns(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key,
                   const std::string& owner) {
  const uint64_t row_bound = BoundSharedRows(analyzer, plan, owner);
  const uint64_t key_bound =
      std::min(row_bound, analyzer.GetDistinctBound(plan, {key.begin(), key.end()}, owner));
  return key_bound + (row_bound - key_bound) / kMaxRunRows;
}

}  // namespace tercet
