#include "secure/windows/window.h"

#include <algorithm>
#include <array>

#include "plan/expression_traits.h"
#include "plan/tie_dependence.h"
#include "secure/method_choice.h"
#include "secure/windows/window_method.h"

namespace tercet {
namespace {

constexpr std::array<Function, 5> kFramelessFunctions = {Function::kLag, Function::kLead, Function::kNtile,
                                                         Function::kPercentRank, Function::kCumeDist};

// The number of first rows per SQL partition that suffice to compute the rows that `consumer` keeps.
std::optional<uint64_t> FindRowLimit(PlanAnalyzer& analyzer, const PlanPtr& node, const PlanPtr& consumer) {
  const Window& window = *node->GetIf<Window>();
  const bool has_peers = CanHavePeers(analyzer, node);
  std::optional<uint64_t> row_limit;
  size_t position = node->columns.size() - window.calls.size();
  for (const auto& [call, frame] : window.calls) {
    const ColumnId column = node->columns[position++].id;
    const BigInt& maximum = analyzer.GetColumnBounds(consumer).at(column).range.maximum;
    const bool is_limited = maximum >= 0 && maximum < analyzer.GetColumnBounds(node).at(column).range.maximum;
    const bool is_rank = call.function == Function::kRank || call.function == Function::kDenseRank;
    if (call.function == Function::kRowNumber || (is_rank && !has_peers)) {
      if (is_limited && maximum < row_limit.value_or(UINT64_MAX)) row_limit = maximum.get_ui();
    } else if (!is_rank) {
      const bool has_frame = std::ranges::count(kFramelessFunctions, call.function) == 0;
      if (!has_frame || frame.end.value_or(1) > 0 || (frame.is_range && has_peers)) return std::nullopt;
    }
  }
  return row_limit;
}

// Adds a column to request.input for each partition and order expression that is not one.
void MaterializeKeys(WindowRequest& request, const std::optional<SecondaryKey>& numbered_key) {
  ColumnId next_column = GetUnusedColumnId(request.node);
  if (numbered_key) {
    const std::vector<SecretValue> numbers =
        NumberSecondaryKey(request.context, *numbered_key, request.input.blocks);
    for (size_t block = 0; block < numbers.size(); ++block)
      request.input.blocks[block].columns[next_column] = numbers[block];
    std::erase_if(request.window.partitions, [&](const ExpressionPtr& partition) {
      return IsColumn(partition) && std::ranges::count(numbered_key->columns, partition->column) > 0;
    });
    request.window.partitions.push_back(MakeColumn(next_column++, kBigintType));
  }
  const auto materialize = [&](ExpressionPtr& expression) {
    if (IsColumn(expression)) return;
    for (Block& block : request.input.blocks)
      block.columns[next_column] = request.context.Evaluate(block, expression);
    expression = MakeColumn(next_column++, expression->type);
  };
  for (ExpressionPtr& partition : request.window.partitions) materialize(partition);
  for (SortKey& key : request.window.order) materialize(key.expression);
}

void KeepColumns(SecretTable& table, const ColumnSet& columns) {
  for (Block& block : table.blocks)
    std::erase_if(block.columns, [&](const auto& column) { return !columns.contains(column.first); });
}

}  // namespace

SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const PlanPtr& consumer, const std::optional<SecondaryKey>& numbered_key) {
  WindowRequest request{context, node, *node->GetIf<Window>(), input,
                        FindRowLimit(context.GetAnalyzer(), node, consumer)};
  KeepColumns(request.input, GetColumns(node->inputs.front()));
  request.input.adjacent_keys.clear();
  MaterializeKeys(request, numbered_key);
  MethodChoice<std::function<SecretTable()>> choice(context);
  for (const auto& [name, plan] : kWindowMethods) {
    if (std::optional<WindowMethod> method = plan(request))
      choice.AddOption(name, method->cost, std::move(method->evaluate));
  }
  SecretTable result = choice.TakeBest()();
  result.sorted_columns.clear();
  KeepColumns(result, GetColumns(node));
  return result;
}

}  // namespace tercet
