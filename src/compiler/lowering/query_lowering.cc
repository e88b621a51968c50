#include "compiler/lowering/query_lowering.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "compiler/lowering/compaction_choice.h"
#include "compiler/lowering/feedback_parts.h"
#include "compiler/passes/normalize/barriers.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/full_join_key.h"
#include "plan/public_database.h"
#include "plan/refusal_context.h"
#include "plan/tie_dependence.h"
#include "secure/aggregates/matrix_aggregate.h"
#include "secure/operators/aggregate.h"
#include "secure/operators/join.h"
#include "secure/operators/row_operators.h"
#include "secure/operators/sort.h"
#include "secure/windows/window.h"

namespace tercet {
namespace {

// A public table of at most this many rows becomes one block of constants per row.
constexpr size_t kMaxConstantRows = 32;

void RemoveEmptyBlocks(SecretTable& table) {
  std::vector<uint64_t>& key_counts = table.join_partitioning.key_counts;
  std::vector<uint64_t> kept_counts;
  for (size_t index = 0; key_counts.size() == table.blocks.size() && index < key_counts.size(); ++index) {
    if (!table.blocks[index].is_valid.is_false) kept_counts.push_back(key_counts[index]);
  }
  key_counts = std::move(kept_counts);
  std::erase_if(table.blocks, [](const Block& block) { return block.is_valid.is_false; });
}

}  // namespace

SecretOutput QueryLowering::LowerResult(ResultPlan result, const std::vector<std::string>& column_names) {
  PlanAnalyzer& analyzer = context_.GetAnalyzer();
  const uint64_t max_result_rows = analyzer.GetCatalog().federation.limits.max_result_rows;
  const SecretTable& table = LowerRoot(result.rows);
  std::vector<Block> blocks;
  if (result.sort.limit.value_or(UINT64_MAX) <= max_result_rows) {
    blocks = {ConcatenateBlocks(context_.GetBuilder(),
                                CompactBlocks(context_, table, analyzer.GetRowBound(result.rows)))};
  } else {
    const uint64_t row_bound =
        std::min(analyzer.GetRowBound(result.rows), AddBounds(max_result_rows, result.sort.offset));
    blocks = {CompactRows(context_, table, row_bound)};
  }
  MaterializeSortKeys(result, column_names, blocks);
  const Block rows = ApplySort(blocks, result.sort);
  SecretOutput output = BuildOutput(context_, rows, result.outputs, column_names);
  context_.CloseOperator(rows.shape.GetTotalRowCount());
  return output;
}

SecretOutput QueryLowering::LowerFeedback(const ResultPlan& result,
                                          const std::vector<std::string>& column_names,
                                          const FeedbackShape& shape) {
  is_feedback_ = true;
  FeedbackRows rows =
      AssignFeedbackParts(context_, local_tables_, LowerRoot(result.rows), result.outputs, shape);
  context_.AddStep(fmt::format("secret: release {} padded rows, each to the owner of its key",
                               rows.block.shape.GetTotalRowCount()));
  SecretOutput output = BuildFeedbackOutput(context_, rows.block, result.outputs, column_names);
  output.parts = std::move(rows.parts);
  context_.CloseOperator(rows.block.shape.GetTotalRowCount());
  return output;
}

const SecretTable& QueryLowering::LowerRoot(const PlanPtr& rows) {
  column_names_ = InferColumnNames(rows, context_.GetAnalyzer().GetCatalog().federation);
  evaluated_barriers_ = ChooseEvaluatedBarriers(rows);
  row_uses_ = FindRowUses(rows);
  context_.OpenOperator("Result");
  return Lower(rows);
}

// Computes each sort key once, also where it is an output.
void QueryLowering::MaterializeSortKeys(ResultPlan& result, const std::vector<std::string>& column_names,
                                        std::vector<Block>& blocks) {
  ColumnId next_id = GetUnusedColumnId(result.rows);
  for (SortKey& key : result.sort.keys) {
    const auto is_key = [&](const ExpressionPtr& output) { return AreEqual(output, key.expression); };
    const size_t index = std::ranges::find_if(result.outputs, is_key) - result.outputs.begin();
    const std::string name = index < column_names.size() ? column_names[index] : "";
    for (Block& block : blocks)
      block.columns[next_id] =
          ComputeNamedColumn(name, [&] { return context_.Evaluate(block, key.expression); });
    const ExpressionPtr column = MakeColumn(next_id++, key.expression->type);
    std::ranges::replace_if(result.outputs, is_key, column);
    key.expression = column;
  }
}

const SecretTable& QueryLowering::Lower(const PlanPtr& plan) {
  if (const auto found = tables_.find(plan); found != tables_.end()) return found->second;
  const Placement placement = context_.GetAnalyzer().GetProperties(plan).placement;
  context_.OpenOperator(placement == Placement::kSecret  ? FormatNode(plan, column_names_)
                        : placement == Placement::kLocal ? "Share"
                                                         : "Public rows");
  SecretTable table = placement == Placement::kSecret  ? LowerSecret(plan)
                      : placement == Placement::kLocal ? local_tables_.ShareRelation(plan)
                                                       : LowerPublic(plan);
  return FinishOperator(plan, std::move(table));
}

const SecretTable& QueryLowering::FinishOperator(const PlanPtr& plan, SecretTable table) {
  RemoveEmptyBlocks(table);
  if (table.blocks.empty()) table = {.blocks = {MakeEmptyBlock(plan->columns)}};
  if (IsSecret(plan) && !is_feedback_)
    table = ApplyCompaction(context_, plan, std::move(table), forces_compaction_);
  context_.CloseOperator(CountRows(table.blocks));
  return tables_[plan] = std::move(table);
}

SecretTable QueryLowering::LowerSecret(const PlanPtr& plan) {
  if (plan->GetIf<Filter>() != nullptr) return LowerFilter(plan);
  if (IsBarrier(plan)) return LowerBarrier(plan);
  if (plan->GetIf<Aggregate>() != nullptr) return LowerAggregate(plan);
  Lower(plan->inputs.front());
  if (plan->GetIf<Project>() != nullptr) return LowerProject(plan);
  if (plan->GetIf<Join>() != nullptr) return LowerJoin(plan);
  if (plan->GetIf<Window>() != nullptr) return LowerWindow(plan, plan);
  if (plan->GetIf<Union>() != nullptr) return LowerUnion(plan);
  Check(plan->GetIf<Sort>() != nullptr, "a scan cannot be secret");
  return LowerSort(plan);
}

bool QueryLowering::IsSecret(const PlanPtr& plan) const {
  return context_.GetAnalyzer().GetProperties(plan).placement == Placement::kSecret;
}

SecretTable QueryLowering::LowerAggregate(const PlanPtr& plan) {
  const PlanPtr& input = plan->inputs.front();
  if (input->GetIf<Join>() != nullptr && IsSecret(input) && !tables_.contains(input)) {
    context_.OpenOperator(FormatNode(input, column_names_));
    const SecretTable& left = Lower(input->inputs.front());
    if (const auto emit_matrix =
            ChooseMatrixAggregate(context_, plan, left, Lower(input->inputs.back()), row_uses_.at(input))) {
      context_.CloseOperator(0);
      return emit_matrix();
    }
    FinishOperator(input, LowerJoin(input));
  }
  const SecretTable& rows = Lower(input);
  return AggregateTable(
      context_, plan, rows,
      {.owner_groupings = owner_groupings_,
       .secondary_key = LowerSecondaryKey(plan),
       .keeps_owner_rows = FindNeededInput(local_tables_.GetPlannedIndexes(), plan).has_value()});
}

SecretTable QueryLowering::LowerProject(const PlanPtr& plan) {
  const PlanPtr& input = plan->inputs.front();
  const std::vector<ExpressionPtr>& expressions = plan->GetIf<Project>()->expressions;
  SecretTable table = ProjectTable(context_, Lower(input), expressions, plan->columns);
  for (size_t index = 0; index < expressions.size(); ++index) {
    const auto pair = FindCoalescedKey(input, expressions[index]);
    for (size_t position = 0; pair && position < table.key_columns.size(); ++position) {
      const auto is_key = [&](size_t side) {
        return Lower(input->inputs[side]).key_columns.at(position).contains((*pair)[side]);
      };
      if (is_key(0) && is_key(1)) table.key_columns[position].insert(plan->columns[index].id);
    }
  }
  return table;
}

SecretTable QueryLowering::LowerJoin(const PlanPtr& plan) {
  const std::array<SecretTable, 2> inputs = {Lower(plan->inputs.front()), Lower(plan->inputs.back())};
  JoinOptions options{.secondary_key = LowerSecondaryKey(plan), .uses = row_uses_.at(plan)};
  options.preferred_probe_side = FindNeededInput(local_tables_.GetPlannedIndexes(), plan);
  const auto is_in_owner_layouts = [&](const SecretTable& table) {
    return std::ranges::all_of(table.blocks, [&](const Block& block) {
      return local_tables_.FindSpaceOwner(table.index.get(), block.space).has_value();
    });
  };
  // The rows of a feedback report must stay there, even if the totals are wider.
  if (is_feedback_ && is_in_owner_layouts(inputs[0]) != is_in_owner_layouts(inputs[1])) {
    options.preferred_probe_side = is_in_owner_layouts(inputs[0]) ? 0 : 1;
    options.requires_probe_side = true;
  }
  return JoinTables(context_, plan, inputs, options);
}

std::optional<SecondaryKey> QueryLowering::LowerSecondaryKey(const PlanPtr& plan) {
  const PlannedSecondaryKey* planned = FindPlannedSecondaryKey(local_tables_.GetPlannedIndexes(), plan);
  // Lowering the key lists would build their index even if nothing could use it.
  if (planned == nullptr ||
      owner_groupings_.CountSuppliers(Lower(plan->inputs[planned->input]).blocks, planned->columns) == 0)
    return std::nullopt;
  std::vector<PlanColumn> columns;
  columns.reserve(planned->columns.size());
  for (const ColumnId column : planned->columns)
    columns.push_back(FindColumn(plan->inputs[planned->input], column));
  const SecretTable key_lists =
      ProjectTable(context_, Lower(planned->keys), MakeColumns(planned->keys->columns), columns);
  SecondaryKey key{planned->input, planned->columns, key_lists, &owner_groupings_, planned->keys};
  if (!owner_groupings_.CanRoute(key, Lower(plan->inputs[planned->input]))) return std::nullopt;
  return key;
}

SecretTable QueryLowering::LowerWindow(const PlanPtr& plan, const PlanPtr& consumer) {
  const SecretTable& input = Lower(plan->inputs.front());
  const PlannedSecondaryKey* key = FindPlannedSecondaryKey(local_tables_.GetPlannedIndexes(), plan);
  const bool is_numbered = key != nullptr && key->is_numbered && input.index == nullptr;
  return EvaluateWindow(context_, plan, input, consumer,
                        is_numbered ? LowerSecondaryKey(plan) : std::nullopt);
}

SecretTable QueryLowering::LowerFilter(const PlanPtr& plan) {
  const PlanPtr& input = plan->inputs.front();
  const bool is_on_secret_window = input->GetIf<Window>() != nullptr && IsSecret(input);
  return FilterTable(context_, is_on_secret_window ? LowerWindow(input, plan) : Lower(input),
                     plan->GetIf<Filter>()->predicate);
}

SecretTable QueryLowering::LowerPublic(const PlanPtr& plan) {
  const std::vector<SqlRow>& rows = context_.GetAnalyzer().GetDatabase().EvaluatePlan(plan);
  const bool has_constant_blocks = rows.size() <= kMaxConstantRows;
  SecretTable table{.blocks = has_constant_blocks ? std::vector<Block>(rows.size())
                                                  : std::vector<Block>{{.shape = {1, rows.size()}}}};
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    const PlanColumn& column = plan->columns[index];
    std::vector<SqlValue> values;
    for (size_t row = 0; row < rows.size(); ++row) {
      values.push_back(rows[row][index]);
      if (has_constant_blocks)
        table.blocks[row].columns[column.id] = MakeConstantValue(values.back(), column.type);
    }
    if (!has_constant_blocks) {
      table.blocks.front().columns[column.id] =
          MakePublicValue(context_.GetBuilder(), {1, rows.size()}, column.type, values);
    }
  }
  return table;
}

SecretTable QueryLowering::LowerUnion(const PlanPtr& plan) {
  std::vector<SecretTable> inputs;
  inputs.reserve(plan->inputs.size());
  for (const PlanPtr& input : plan->inputs)
    inputs.push_back(ProjectTable(context_, Lower(input), MakeColumns(input->columns), plan->columns));
  return UniteTables(inputs);
}

SecretTable QueryLowering::LowerBarrier(const PlanPtr& plan) {
  const PlanPtr& evaluated = evaluated_barriers_.at(plan->GetIf<Sort>()->barrier_id.value());
  return ProjectTable(context_, Lower(evaluated->inputs.front()), MapBarrierOutputs(plan, evaluated),
                      plan->columns);
}

SecretTable QueryLowering::LowerSort(const PlanPtr& plan) {
  const PlanPtr& input = plan->inputs.front();
  Sort sort = *plan->GetIf<Sort>();
  if (KeepsAllRows(context_.GetAnalyzer(), plan)) return Lower(input);
  sort.keys = BreakTies(context_.GetAnalyzer(), input, sort.keys,
                        MakeColumns(ListTieBreakers(context_.GetAnalyzer(), input)));
  return {.blocks = {ApplySort(
              CompactBlocks(context_, Lower(input), context_.GetAnalyzer().GetRowBound(input)), sort)}};
}

Block QueryLowering::ApplySort(const std::vector<Block>& blocks, const Sort& sort) {
  const std::optional<uint64_t> end =
      sort.limit ? std::optional(AddBounds(*sort.limit, sort.offset)) : std::nullopt;
  return SkipRows(context_.GetBuilder(), SortRows(context_, blocks, sort.keys, end), sort.offset);
}

}  // namespace tercet
