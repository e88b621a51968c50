#include "compiler/lowering/compaction_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/analysis/dependency_graph.h"
#include "plan/analysis/lineage.h"
#include "secure/operators/compaction.h"

namespace tercet {
namespace {

// What a compaction costs per row: its permutations, and the alignment that later operators lose.
constexpr uint64_t kCompactionBytesPerRow = 64;

// The most secret joins and aggregates on a path to a leaf.
size_t GetDepth(PlanAnalyzer& analyzer, const PlanPtr& plan) {
  if (analyzer.GetPlacement(plan).placement != Placement::kSecret) return 0;
  size_t depth = 0;
  for (const PlanPtr& input : plan->inputs) depth = std::max(depth, GetDepth(analyzer, input));
  return depth + (plan->GetIf<Join>() != nullptr || plan->GetIf<Aggregate>() != nullptr ? 1 : 0);
}

// The blocks that agree on their constant columns hold one group of those columns.
uint64_t BoundValidRows(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<Block>& blocks) {
  std::vector<ColumnId> constants;
  for (const PlanColumn& column : plan->columns) {
    if (IsConstantPerBlock(blocks, column.id)) constants.push_back(column.id);
  }
  const uint64_t group_size = analyzer.GetGroupSizeBound(plan, {constants.begin(), constants.end()});
  uint64_t row_bound = 0;
  for (const std::vector<size_t>& indexes : GroupByConstants(blocks, constants)) {
    uint64_t row_count = 0;
    for (const size_t index : indexes) row_count += blocks[index].shape.GetTotalRowCount();
    row_bound += std::min(row_count, group_size);
  }
  return std::min(row_bound, analyzer.GetRowBound(plan));
}

// The values that the key of `table` can have, if its domains are large public tables. Only `snapshot add`
// checks those domains, and a table may have shrunk since, so this is no property of the plan.
uint64_t CountDomainKeys(const Catalog& catalog, const PlanPtr& plan, const SecretTable& table) {
  if (table.key_columns.size() != 1) return kUnbounded;
  uint64_t key_bound = kUnbounded;
  for (const PlanColumn& column : plan->columns) {
    if (!table.key_columns.front().contains(column.id)) continue;
    std::set<std::optional<ColumnReference>> sources;
    for (const KeyOrigin& origin : TraceColumnOrigins(plan, {column.id}, catalog))
      sources.insert(
          catalog.federation.tables.at(origin.table).columns.at(origin.column_indexes.front()).domain_source);
    uint64_t value_count = sources.empty() ? kUnbounded : 1;  // NULL
    for (const std::optional<ColumnReference>& source : sources) {
      const bool is_large = source && catalog.public_statistics.contains(source->table);
      value_count = AddBounds(value_count, is_large ? catalog.CountPublicRows(source->table) : kUnbounded);
    }
    key_bound = std::min(key_bound, value_count);
  }
  return key_bound;
}

uint64_t BoundKeys(PlanAnalyzer& analyzer, const PlanPtr& plan, const SecretTable& table) {
  ColumnSet key;
  for (const ColumnSet& aliases : table.key_columns)
    std::ranges::set_intersection(aliases, GetColumns(plan), std::inserter(key, key.end()));
  return table.IsKeyedWithin(key) ? analyzer.GetDistinctBound(plan, key) : kUnbounded;
}

}  // namespace

SecretTable ApplyCompaction(SecureContext& context, const PlanPtr& plan, SecretTable table, bool is_forced) {
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  const uint64_t row_count = CountRows(table.blocks);
  const uint64_t row_bound = BoundValidRows(analyzer, plan, table.blocks);
  uint64_t kept_count = row_bound < row_count ? CountCompactedRows(table, row_bound) : row_count;
  uint64_t key_bound = kUnbounded;
  uint64_t domain_bound = kUnbounded;
  if (CountCompactedKeyRows(table, kUnbounded)) {
    key_bound = BoundKeys(analyzer, plan, table);
    domain_bound = CountDomainKeys(analyzer.GetCatalog(), plan, table);
  }
  const uint64_t aligned_count =
      CountCompactedKeyRows(table, std::min(key_bound, domain_bound)).value_or(row_count);
  const bool keeps_blocks = aligned_count < row_count && aligned_count <= kept_count + kept_count / 4;
  if (keeps_blocks) kept_count = aligned_count;
  if (!keeps_blocks && row_bound >= row_count) return table;
  const auto is_selected = [&] {
    const uint64_t kept_percent = 100 * kept_count / row_count;
    return kept_percent < 80 &&
           context.GetDecisions().Choose(
               {.id = {DecisionKind::kCompaction,
                       fmt::format("{} {} {}", GetDepth(analyzer, plan), row_count, row_bound)},
                .operator_index = context.GetOpenOperator(),
                .added_bytes =
                    MultiplyBounds(row_count, 100 * kCompactionBytesPerRow / (100 - kept_percent))}) == 1;
  };
  if (!is_forced && !context.ChooseCompaction(is_selected)) return table;
  if (!keeps_blocks) return {.blocks = {CompactTable(context, table, row_bound)}};
  return CompactKeys(context, table, std::min(key_bound, domain_bound),
                     domain_bound < key_bound ? ErrorClass::kBoundExceeded : ErrorClass::kPartitionOverflow);
}

}  // namespace tercet
