#include "secure/operators/window.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "secure/operators/measure.h"
#include "secure/operators/sort.h"
#include "secure/operators/window_frames.h"

namespace tercet {
namespace {

// The value of the constant integer argument `index`.
int64_t GetConstantArgument(const AggregateCall& call, size_t index, int64_t default_value) {
  constexpr int64_t kMaxMagnitude = int64_t{1} << 40;
  if (index >= call.arguments.size()) return default_value;
  const Expression& argument = *call.arguments[index];
  const auto* value = std::get_if<BigInt>(&argument.value);
  if (argument.kind != ExpressionKind::kConstant || value == nullptr) {
    throw UserError(
        std::format("argument {} of the window function {} must be a constant integer when the "
                    "window spans several owners' rows",
                    index + 1, call.function));
  }
  return std::clamp<BigInt>(*value, -kMaxMagnitude, kMaxMagnitude).get_si();
}

// Evaluates the calls of one window on its sorted rows.
class WindowEvaluator {
 public:
  WindowEvaluator(SecureContext& context, const Block& block, const WindowFrames& frames)
      : context_(context), block_(block), frames_(frames) {}

  SecretValue Evaluate(const WindowCall& window_call, const PlanColumn& column,
                       const ValueBounds& bounds) const {
    const AggregateCall& call = window_call.call;
    const std::string& function = call.function;
    const auto get_argument = [&](size_t index) { return context_.Evaluate(block_, call.arguments[index]); };
    if (function == "row_number") return MakePosition(frames_.CountRows(kUpToCurrentRow));
    if (function == "rank") return MakePosition(frames_.GetRank());
    if (function == "dense_rank" || function == "rank_dense") return MakePosition(frames_.GetDenseRank());
    if (function == "percent_rank" || function == "cume_dist" || function == "ntile")
      return EvaluateDistribution(call);
    if (function == "first_value") return frames_.GetFirstValue(get_argument(0), window_call.frame);
    if (function == "last_value") return frames_.GetLastValue(get_argument(0), window_call.frame);
    if (function == "lag" || function == "lead") {
      const int64_t offset = GetConstantArgument(call, 1, 1) * (function == "lag" ? -1 : 1);
      SecretValue shifted = frames_.ShiftValue(get_argument(0), offset);
      if (call.arguments.size() < 3) return shifted;
      return context_.GetRows(block_.shape).Select(frames_.HasRowAt(offset), shifted, get_argument(2));
    }
    return EvaluateAggregate(window_call, MakeMeasure(call, column, bounds));
  }

 private:
  SecretValue MakePosition(ValueId position) const {
    return MakeArithmeticValue(position, kBigintType, {1, block_.shape.row_count});
  }

  SecretValue EvaluateAggregate(const WindowCall& call, const Measure& measure) const {
    const SecretValue contribution = EvaluateContribution(context_, block_, call.call, measure);
    if (measure.kind == MeasureKind::kCombining) {
      return frames_.CombineFrames(contribution, call.frame, MakeCombiner(context_, measure));
    }
    // Invalid rows form partitions of their own, so they need no mask.
    const Summation summation{.inputs = {{.shape = block_.shape}},
                              .output_shape = block_.shape,
                              .max_row_count = block_.shape.row_count,
                              .sum = [&](const std::vector<ValueId>& values) {
                                return frames_.SumFrames(values.front(), call.frame);
                              }};
    const bool includes_current_row = call.frame.start.value_or(0) <= 0 && call.frame.end.value_or(0) >= 0;
    return SumMeasure(context_, measure, {contribution}, summation, includes_current_row);
  }

  // Functions of a row's position and its partition's size.
  SecretValue EvaluateDistribution(const AggregateCall& call) const {
    const ValueId position = call.function == "percent_rank" ? frames_.GetRank()
                             : call.function == "ntile"      ? frames_.CountRows(kUpToCurrentRow)
                                                             : frames_.CountRows(WindowFrame{});
    const Block operands{
        .shape = block_.shape,
        .is_valid = block_.is_valid,
        .columns = {{0, MakePosition(position)}, {1, MakePosition(frames_.CountRows(kWholePartition))}}};
    return context_.Evaluate(operands,
                             BuildDistribution(call, MakeColumn(0, kBigintType), MakeColumn(1, kBigintType)));
  }

  static ExpressionPtr BuildDistribution(const AggregateCall& call, const ExpressionPtr& position,
                                         const ExpressionPtr& size) {
    const auto apply = [](const char* function, const ExpressionPtr& left, const ExpressionPtr& right) {
      return MakeFunction(function, {left, right}, left->type);
    };
    const auto divide = [&](const ExpressionPtr& dividend, const ExpressionPtr& divisor) {
      return apply("/", MakeCast(dividend, kDoubleType), MakeCast(divisor, kDoubleType));
    };
    const ExpressionPtr one = MakeConstant(BigInt(1), kBigintType);
    const ExpressionPtr index = apply("-", position, one);
    if (call.function == "cume_dist") return divide(position, size);
    if (call.function == "percent_rank") return divide(index, apply("greatest", apply("-", size, one), one));
    const int64_t requested_count = GetConstantArgument(call, 0, 1);
    if (requested_count < 1) throw UserError("the argument of ntile must be greater than zero");
    // The first size % tile_count tiles have one row more than the others.
    const ExpressionPtr tile_count = apply("least", MakeConstant(BigInt(requested_count), kBigintType), size);
    const ExpressionPtr small_size = apply("//", size, tile_count);
    const ExpressionPtr large_count = apply("%", size, tile_count);
    const ExpressionPtr among_large = apply("//", index, apply("+", small_size, one));
    const ExpressionPtr among_small = apply("//", apply("-", index, large_count), small_size);
    return apply("+", apply("greatest", among_large, among_small), one);
  }

  SecureContext& context_;
  const Block& block_;
  const WindowFrames& frames_;
};

}  // namespace

SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input) {
  ProgramBuilder& builder = context.GetBuilder();
  const Window& window = *node->GetIf<Window>();
  ColumnSet plain_partitions;
  for (const ExpressionPtr& partition : window.partitions) {
    if (partition->kind == ExpressionKind::kColumn) plain_partitions.insert(partition->column);
  }
  Block block = ConcatenateBlocks(builder, input.blocks);
  if (!input.IsKeyedWithin(plain_partitions)) block = CollectRows(builder, block);
  context.AddStep(
      std::format("secret: window over {} rows by an oblivious sort", block.shape.GetTotalRowCount()));

  Block partition_values{.shape = block.shape};
  std::vector<ColumnId> partition_columns;
  for (const ExpressionPtr& partition : window.partitions) {
    partition_columns.push_back(partition_columns.size());
    partition_values.columns[partition_columns.back()] = context.Evaluate(block, partition);
  }
  const RowOperations rows = context.GetRows(block.shape);
  const ValueId partition_key =
      rows.ConcatenateBits({BuildEqualityKey(context, partition_values, partition_columns),
                            rows.GetBit(rows.Negate(block.is_valid))});
  const ValueId order_key = BuildSortKey(context, block, window.order);
  const ValueId permutation = builder.AddSort(rows.ConcatenateBits({order_key, partition_key}));
  const ValueId sorted_partition_key = builder.AddPermute(permutation, partition_key);
  const ValueId sorted_peer_key =
      rows.ConcatenateBits({builder.AddPermute(permutation, order_key), sorted_partition_key});
  const WindowFrames frames(context, Grouping::FindRuns(builder, sorted_partition_key),
                            Grouping::FindRuns(builder, sorted_peer_key));

  const Block sorted = PermuteRows(builder, block, permutation);
  const WindowEvaluator evaluator(context, sorted, frames);
  Block result = sorted;
  const size_t first_call = node->columns.size() - window.calls.size();
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const PlanColumn& column = node->columns[first_call + index];
    result.columns[column.id] = evaluator.Evaluate(
        window.calls[index], column, context.GetAnalyzer().GetProperties(node).columns.at(column.id).bounds);
  }
  return {.blocks = {result}};
}

}  // namespace tercet
