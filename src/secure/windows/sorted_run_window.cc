// Evaluates a window with Window::quantile_fractions on rows that their owners have sorted, and outputs only
// the rows near those quantiles.

#include <fmt/format.h>

#include <bit>

#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"
#include "secure/operators/reducers.h"
#include "secure/vectors.h"
#include "secure/windows/sorted_runs.h"
#include "secure/windows/window_method.h"

namespace tercet {
namespace {

// A position, counted from 1, from which kRowsPerRank rows include all within 2 of `fraction` times `count`.
ValueId ComputeFirstPosition(const RowOperations& rows, ValueId count, size_t max_count, double fraction) {
  // Rounding the fraction to this many bits lowers the product by less than 1.
  const size_t bit_width = std::bit_width(max_count);
  const BigInt numerator(fraction * GetPowerOfTwo(bit_width).get_d());
  ProgramBuilder& builder = rows.GetBuilder();
  const ValueId product = rows.GetBits(MakeArithmeticValue(
      builder.AddLinear({{numerator, count}}), kHugeintType, {0, GetPowerOfTwo(2 * bit_width) - 1}));
  return builder.AddLinear({{1, builder.AddArithmetic(rows.SliceBits(product, bit_width, bit_width), false)}},
                           -1);
}

SecretTable SelectFromRuns(const WindowRequest& request, const RunSelection& selection) {
  SecureContext& context = request.context;
  ProgramBuilder& builder = context.GetBuilder();
  const std::vector<Block>& blocks = request.input.blocks;
  const size_t row_count = CountRows(blocks);
  context.AddStep(fmt::format("secret: search {} rows in sorted runs, from a sample of 1 row in {}",
                              row_count, selection.sampling_interval));
  const SortedRuns runs(context, blocks, request.input.sorted_columns);
  const Block groups = ListDenseGroups(builder, blocks, request.ListPartitionColumns());
  const auto [starts, ends] = runs.FindRanges(groups);
  const ValueId group_sizes = SubtractVectors(builder, ends, starts);
  std::vector<ValueId> first_positions;
  std::vector<ValueId> ranks;
  // A position must exceed 0, and those of the previous fraction.
  std::vector<ValueId> floors = {builder.AddConstant(ShareKind::kArithmetic, groups.shape, {0})};
  for (const double fraction : request.window.quantile_fractions) {
    const ValueId position = first_positions.emplace_back(
        ComputeFirstPosition(context.GetRows(groups.shape), group_sizes, row_count, fraction));
    ranks.push_back(builder.AddLinear({{1, starts}, {1, position}}, -1));
    floors.push_back(builder.AddLinear({{1, position}}, kRowsPerRank - 1));
  }
  Block result = CollectRows(builder, runs.SelectByRank(ConcatenateRows(builder, ranks), selection));

  const auto repeat_per_rank = [&](const std::vector<ValueId>& values) {
    const ValueId source = ConcatenateRows(builder, values);
    return builder.AddRows({{.source = source,
                             .count = result.shape.row_count,
                             .repeat = kRowsPerRank,
                             .period = builder.GetShape(source).row_count}});
  };
  std::vector<BigInt> offsets(result.shape.row_count);
  for (size_t row = 0; row < offsets.size(); ++row) offsets[row] = row % kRowsPerRank;
  const ValueId position = AddVectors(
      builder,
      {repeat_per_rank(first_positions), builder.AddConstant(ShareKind::kArithmetic, result.shape, offsets)});
  const ValueId count = repeat_per_rank({group_sizes});
  const RowOperations rows = context.GetRows(result.shape);
  result.is_valid = {};
  for (const ValueId difference :
       {builder.AddLinear({{-1, position}}), SubtractVectors(builder, repeat_per_rank(floors), position),
        builder.AddLinear({{1, position}, {-1, count}}, -1)})
    result.is_valid = Conjoin(result.is_valid, rows.TestNegative(difference, row_count + 2 * kRowsPerRank));
  const std::vector<PlanColumn> columns = request.ListCallColumns();
  for (size_t index = 0; index < columns.size(); ++index) {
    const bool is_position = request.window.calls[index].call.function == Function::kRowNumber;
    result.columns[columns[index].id] =
        MakeArithmeticValue(is_position ? position : count, kBigintType, {1, row_count});
  }
  return {{result}};
}

}  // namespace

std::optional<WindowMethod> PlanSortedRunWindow(const WindowRequest& request) {
  const SecretTable& input = request.input;
  if (input.sorted_columns.empty() || input.sorted_columns != ListQuantileOrder(request.window))
    return std::nullopt;
  std::vector<Shape> shapes;
  std::ranges::transform(input.blocks, std::back_inserter(shapes), &Block::shape);
  const std::optional<RunSelection> selection =
      PlanRunSelection(shapes,
                       MultiplyBounds(CountDenseGroups(input.blocks, request.ListPartitionColumns()),
                                      request.window.quantile_fractions.size()),
                       request.context.GetMaxTaskRows());
  if (!selection) return std::nullopt;
  return WindowMethod{selection->cost, [=, &request] { return SelectFromRuns(request, *selection); }};
}

std::vector<ColumnId> ListQuantileOrder(const Window& window) {
  if (window.quantile_fractions.empty() || !std::ranges::all_of(window.partitions, IsColumn) ||
      window.order.size() != 1)
    return {};
  // Owners sort in ascending order, and positions count only the rows whose key is not NULL.
  const auto& [key, is_descending, are_nulls_first] = window.order.front();
  if (!IsColumn(key) || is_descending || are_nulls_first) return {};
  const ColumnSet partitions = GetPlainColumns(window.partitions);
  std::vector<ColumnId> columns(partitions.begin(), partitions.end());
  columns.push_back(key->column);
  return partitions.contains(columns.back()) ? std::vector<ColumnId>() : columns;
}

}  // namespace tercet
