// Evaluates a window with Window::quantile_fractions, and outputs only the rows near those quantiles.
#include <bit>

#include "secure/operators/sort.h"
#include "secure/windows/rank_selector.h"

namespace tercet {
namespace {

// Holds in the rows that stand for a position within kQuantilePositionMargin of a fraction of the count.
Condition TestNearQuantiles(const RowOperations& rows, const ZoneSummary& summary,
                            const std::vector<double>& fractions) {
  const ValueId position = rows.GetArithmetic(summary.position);
  const ValueId weight = rows.GetArithmetic(summary.weight);
  const ValueId count = rows.GetArithmetic(summary.count);
  const size_t row_count = summary.count.bounds.range.maximum.get_ui();
  // Rounding a fraction to this denominator moves its position by less than 1.
  const int64_t denominator = int64_t{1} << std::bit_width(row_count);
  const BigInt magnitude = BigInt(denominator) * (row_count + kQuantilePositionMargin);

  std::vector<Condition> conditions;
  for (const double fraction : fractions) {
    const auto numerator = static_cast<int64_t>(fraction * static_cast<double>(denominator));
    const ValueId shortfall = rows.GetBuilder().AddLinear({{numerator, count}, {-denominator, position}},
                                                          -denominator * kQuantilePositionMargin);
    const ValueId excess =
        rows.GetBuilder().AddLinear({{denominator, position}, {-denominator, weight}, {-numerator, count}},
                                    denominator * (1 - kQuantilePositionMargin));
    const Condition reaches_quantile = rows.TestNegative(shortfall, magnitude);
    conditions.push_back(Conjoin(reaches_quantile, rows.TestNegative(excess, magnitude)));
  }
  return rows.Disjoin(conditions);
}

void DropNullKeys(Block& block, ColumnId column) {
  SecretValue& key = block.columns.at(column);
  block.is_valid = Conjoin(block.is_valid, key.not_null);
  if (key.constant) return;
  key.not_null = {};
  key.bounds.is_nullable = false;
}

SecretTable SelectQuantileRows(const WindowRequest& request, const RankBrackets& brackets,
                               size_t group_count) {
  SecureContext& context = request.context;
  const Window& window = request.window;
  Block block = ConcatenateBlocks(context.GetBuilder(), request.input.blocks);
  DropNullKeys(block, window.order.front().expression->column);
  const ZoneSummary summary = RankSelector(request, block, brackets).SummarizeZones();
  Block result = summary.sorted.rows;
  result.is_valid = Conjoin(
      result.is_valid, TestNearQuantiles(context.GetRows(result.shape), summary, window.quantile_fractions));
  context.AddError({ErrorClass::kPartitionOverflow, result.shape, Conjoin(result.is_valid, summary.is_gap)});
  const std::vector<PlanColumn> columns = request.ListCallColumns();
  for (size_t index = 0; index < columns.size(); ++index) {
    result.columns[columns[index].id] =
        window.calls[index].call.function == Function::kRowNumber ? summary.position : summary.count;
  }
  const size_t row_bound = group_count * window.quantile_fractions.size() * 2 * kQuantilePositionMargin;
  return {{CompactRows(context, {.blocks = {result}}, row_bound)}};
}

}  // namespace

std::optional<WindowMethod> PlanQuantileWindow(const WindowRequest& request) {
  const std::vector<double>& fractions = request.window.quantile_fractions;
  if (fractions.empty()) return std::nullopt;
  const std::optional<SelectionInput> input = DescribeSelectionInput(request, 2 * fractions.size());
  const std::optional<RankBrackets> brackets = input ? BracketQuantiles(*input, fractions) : std::nullopt;
  if (!brackets) return std::nullopt;
  return WindowMethod{EstimateSelection(request, *brackets),
                      [=, &request] { return SelectQuantileRows(request, *brackets, input->group_count); }};
}

}  // namespace tercet
