#include "secure/windows/window_calls.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "secure/operators/measure.h"

namespace tercet {
namespace {

// Up to this many tiles, one comparison per tile costs less than two divisions by a secret.
constexpr int64_t kMaxComparedTiles = 32;

ExpressionPtr ApplyFunction(Function function, const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakeFunction(function, {left, right}, left->type);
}

ExpressionPtr MakeBigint(int64_t value) { return MakeConstant(BigInt(value), kBigintType); }

// The value of the constant integer argument `index`.
int64_t GetConstantArgument(const AggregateCall& call, size_t index, int64_t default_value) {
  constexpr int64_t kMaxMagnitude = int64_t{1} << 40;
  if (index >= call.arguments.size()) return default_value;
  const Expression& argument = *call.arguments[index];
  const auto* value = std::get_if<BigInt>(&argument.value);
  if (argument.kind != ExpressionKind::kConstant || value == nullptr) {
    throw UserError(
        fmt::format("argument {} of the window function {} must be a constant integer when the "
                    "window spans several owners' rows",
                    index + 1, GetFunctionName(call.function)));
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
    const Function function = call.function;
    const auto get_argument = [&](size_t index) { return context_.Evaluate(block_, call.arguments[index]); };
    if (function == Function::kRowNumber) return MakePosition(frames_.CountRows(kUpToCurrentRow));
    if (function == Function::kRank) return MakePosition(frames_.GetRank());
    if (function == Function::kDenseRank) return MakePosition(frames_.GetDenseRank());
    if (function == Function::kPercentRank || function == Function::kCumeDist || function == Function::kNtile)
      return EvaluateDistribution(call);
    if (call.filter && (function == Function::kFirstValue || function == Function::kLastValue))
      return EvaluateAggregate(window_call, {MeasureKind::kCombining, function, column, bounds});
    if (function == Function::kFirstValue) return frames_.GetFirstValue(get_argument(0), window_call.frame);
    if (function == Function::kLastValue) return frames_.GetLastValue(get_argument(0), window_call.frame);
    if (const std::optional<int64_t> offset = FindShiftOffset(call)) {
      SecretValue shifted = frames_.ShiftValue(get_argument(0), *offset);
      if (call.arguments.size() < 3) return shifted;
      return context_.GetRows(block_.shape).Select(frames_.HasRowAt(*offset), shifted, get_argument(2));
    }
    return EvaluateAggregate(window_call, MakeMeasure(call, column, bounds));
  }

 private:
  SecretValue MakePosition(ValueId position) const {
    return MakeArithmeticValue(position, kBigintType, {1, frames_.GetMaxRowCount()});
  }

  SecretValue EvaluateAggregate(const WindowCall& call, const Measure& measure) const {
    const SecretValue contribution = EvaluateContribution(context_, block_, call.call, measure);
    if (measure.kind == MeasureKind::kCombining) {
      return frames_.CombineFrames(contribution, call.frame, MakeCombiner(context_, measure));
    }
    const Summation summation{.inputs = {{block_.shape, frames_.GetSummandMask()}},
                              .output_shape = block_.shape,
                              .max_row_count = frames_.GetMaxRowCount(),
                              .sum = [&](const std::vector<ValueId>& values) {
                                return frames_.SumFrames(values.front(), call.frame);
                              }};
    return SumMeasure(context_, measure, {contribution}, summation, call.frame.ContainsCurrentRow());
  }

  // Functions of a row's position and its partition's size.
  SecretValue EvaluateDistribution(const AggregateCall& call) const {
    const ValueId position = call.function == Function::kPercentRank ? frames_.GetRank()
                             : call.function == Function::kNtile     ? frames_.CountRows(kUpToCurrentRow)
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
    const auto divide = [&](const ExpressionPtr& dividend, const ExpressionPtr& divisor) {
      return ApplyFunction(Function::kDivide, MakeCast(dividend, kDoubleType),
                           MakeCast(divisor, kDoubleType));
    };
    const ExpressionPtr one = MakeBigint(1);
    if (call.function == Function::kNtile) return BuildTile(GetTileCount(call), position, size);
    if (call.function == Function::kCumeDist) return divide(position, size);
    return divide(ApplyFunction(Function::kSubtract, position, one),
                  ApplyFunction(Function::kGreatest, ApplyFunction(Function::kSubtract, size, one), one));
  }

  SecureContext& context_;
  const Block& block_;
  const WindowFrames& frames_;
};

}  // namespace

Block EvaluateWindowCalls(const WindowRequest& request, const Block& rows, const WindowFrames& frames) {
  const WindowEvaluator evaluator(request.context, rows, frames);
  const std::vector<PlanColumn> columns = request.ListCallColumns();
  Block results{.shape = rows.shape};
  for (size_t index = 0; index < columns.size(); ++index) {
    const ValueBounds& bounds =
        request.context.GetAnalyzer().GetColumnBounds(request.node).at(columns[index].id);
    const SecretValue value = evaluator.Evaluate(request.window.calls[index], columns[index], bounds);
    const bool gains_domain = bounds.domain && !value.bounds.domain && IsExactType(value.type);
    results.columns[columns[index].id] =
        gains_domain ? request.context.GetRows(results.shape).Reencode(value, bounds) : value;
  }
  return results;
}

Block SortAndEvaluateCalls(const WindowRequest& request, const Block& block) {
  const SortedWindow sorted = SortWindow(request.context, DistributeForSort(request.context, {block}).front(),
                                         request.window, RowScope::kTable);
  Block result = sorted.rows;
  request.context.AddStep(
      fmt::format("secret: window over {} rows by an oblivious sort", result.shape.GetTotalRowCount()));
  result.columns.merge(EvaluateWindowCalls(request, sorted.rows, sorted.frames).columns);
  return result;
}

std::optional<int64_t> FindShiftOffset(const AggregateCall& call) {
  if (call.function != Function::kLag && call.function != Function::kLead) return std::nullopt;
  return GetConstantArgument(call, 1, 1) * (call.function == Function::kLag ? -1 : 1);
}

int64_t GetTileCount(const AggregateCall& call) {
  const int64_t tile_count = GetConstantArgument(call, 0, 1);
  if (tile_count < 1) throw UserError("the argument of ntile must be greater than zero");
  return tile_count;
}

// The first size % tile_count tiles have one row more than the others.
ExpressionPtr BuildTileEnd(int64_t tile_count, const ExpressionPtr& tile, const ExpressionPtr& size) {
  return ApplyFunction(
      Function::kAdd,
      ApplyFunction(Function::kMultiply, tile,
                    ApplyFunction(Function::kIntegerDivide, size, MakeBigint(tile_count))),
      ApplyFunction(Function::kLeast, tile, ApplyFunction(Function::kModulo, size, MakeBigint(tile_count))));
}

ExpressionPtr BuildTile(int64_t tile_count, const ExpressionPtr& position, const ExpressionPtr& size) {
  const ExpressionPtr one = MakeBigint(1);
  if (tile_count <= kMaxComparedTiles) {
    ExpressionPtr result = one;
    for (int64_t tile = 1; tile < tile_count; ++tile) {
      const ExpressionPtr is_later =
          MakePredicate(Function::kGreater, {position, BuildTileEnd(tile_count, MakeBigint(tile), size)});
      result = ApplyFunction(Function::kAdd, result, MakeCase({is_later, one, MakeBigint(0)}));
    }
    return result;
  }
  const ExpressionPtr index = ApplyFunction(Function::kSubtract, position, one);
  const ExpressionPtr filled_count = ApplyFunction(Function::kLeast, MakeBigint(tile_count), size);
  const ExpressionPtr small_size = ApplyFunction(Function::kIntegerDivide, size, filled_count);
  const ExpressionPtr large_count = ApplyFunction(Function::kModulo, size, filled_count);
  const ExpressionPtr among_large =
      ApplyFunction(Function::kIntegerDivide, index, ApplyFunction(Function::kAdd, small_size, one));
  const ExpressionPtr among_small = ApplyFunction(
      Function::kIntegerDivide, ApplyFunction(Function::kSubtract, index, large_count), small_size);
  return ApplyFunction(Function::kAdd, ApplyFunction(Function::kGreatest, among_large, among_small), one);
}

}  // namespace tercet
