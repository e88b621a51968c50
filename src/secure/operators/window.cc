#include "secure/operators/window.h"

#include <algorithm>
#include <array>
#include <format>

#include "common/error.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/operators/measure.h"
#include "secure/operators/rank_selection.h"
#include "secure/operators/sort.h"
#include "secure/operators/window_sort.h"

namespace tercet {
namespace {

constexpr std::array<std::string_view, 5> kFramelessFunctions = {"lag", "lead", "ntile", "percent_rank",
                                                                 "cume_dist"};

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
    if (call.filter && (function == "first_value" || function == "last_value"))
      return EvaluateAggregate(window_call, {MeasureKind::kCombining, function, column, bounds});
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
    return MakeArithmeticValue(position, kBigintType, {1, frames_.GetMaxRowCount()});
  }

  SecretValue EvaluateAggregate(const WindowCall& call, const Measure& measure) const {
    const SecretValue contribution = EvaluateContribution(context_, block_, call.call, measure);
    if (measure.kind == MeasureKind::kCombining) {
      return frames_.CombineFrames(contribution, call.frame, MakeCombiner(context_, measure));
    }
    // Invalid rows form partitions of their own, so they need no mask.
    const Summation summation{.inputs = {{.shape = block_.shape}},
                              .output_shape = block_.shape,
                              .max_row_count = frames_.GetMaxRowCount(),
                              .sum = [&](const std::vector<ValueId>& values) {
                                return frames_.SumFrames(values.front(), call.frame);
                              }};
    return SumMeasure(context_, measure, {contribution}, summation, call.frame.ContainsCurrentRow());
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

// The number of first rows per SQL partition that suffice to compute the rows that `consumer` keeps.
std::optional<uint64_t> FindRowLimit(PlanAnalyzer& analyzer, const PlanPtr& node, const PlanPtr& consumer) {
  const Window& window = *node->GetIf<Window>();
  const bool has_peers = !analyzer.IsUnique(
      node->inputs.front(), GetPlainColumns(GetExpressions(Window{window.partitions, window.order})));
  std::optional<uint64_t> row_limit;
  size_t position = node->columns.size() - window.calls.size();
  for (const auto& [call, frame] : window.calls) {
    const BigInt& maximum =
        analyzer.GetProperties(consumer).columns.at(node->columns[position++].id).bounds.range.maximum;
    const bool is_rank =
        call.function == "rank" || call.function == "dense_rank" || call.function == "rank_dense";
    if (call.function == "row_number" || (is_rank && !has_peers)) {
      if (maximum >= 0 && maximum < row_limit.value_or(UINT64_MAX)) row_limit = maximum.get_ui();
    } else if (!is_rank) {
      const bool has_frame = std::ranges::count(kFramelessFunctions, call.function) == 0;
      if (!has_frame || frame.end.value_or(1) > 0 || (frame.is_range && has_peers)) return std::nullopt;
    }
  }
  return row_limit;
}

// Keeps the first `row_limit` rows per SQL partition in each partition of `block`, if that shrinks it.
Block KeepFirstRows(SecureContext& context, const PlanPtr& node, const Block& block, uint64_t row_limit) {
  const Window& window = *node->GetIf<Window>();
  if (block.shape.partition_count == 1 || !std::ranges::all_of(window.partitions, IsColumn)) return block;
  const uint64_t capacity =
      MultiplyBounds(std::max<uint64_t>(row_limit, 1),
                     context.GetAnalyzer().GetDistinctBound(node, GetPlainColumns(window.partitions)));
  if (capacity == 0 || capacity > block.shape.row_count / 2) return block;
  context.AddStep(
      std::format("secret: keep at most {} of {} rows in each partition", capacity, block.shape.row_count));
  auto [sorted, frames] = SortWindow(context, block, window);
  const RowOperations rows = context.GetRows(block.shape);
  const SecretValue row_number =
      MakeArithmeticValue(frames.CountRows(kUpToCurrentRow), kBigintType, {1, block.shape.row_count});
  sorted.is_valid = Conjoin(
      sorted.is_valid,
      rows.TestTrue(rows.Compare("<=", row_number, MakeConstantValue(BigInt(row_limit), kBigintType))));
  return CompactPartitions(context, sorted, capacity);
}

}  // namespace

SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const PlanPtr& consumer) {
  ProgramBuilder& builder = context.GetBuilder();
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  const Window& window = *node->GetIf<Window>();
  Block block = ConcatenateBlocks(builder, input.blocks);
  const RowScope scope =
      input.IsKeyedWithin(GetPlainColumns(window.partitions)) ? RowScope::kPartition : RowScope::kTable;
  if (scope == RowScope::kTable) {
    if (std::optional<Block> rows = SelectQuantileRows(context, node, input)) return {.blocks = {*rows}};
    if (const std::optional<uint64_t> row_limit = FindRowLimit(analyzer, node, consumer)) {
      const std::optional<Block> first_rows = SelectFirstRows(context, node, input, *row_limit);
      block = KeepFirstRows(context, node, first_rows.value_or(block), *row_limit);
    }
    block = DistributeForSort(context, {block}).front();
  }
  context.AddStep(
      std::format("secret: window over {} rows by an oblivious sort", block.shape.GetTotalRowCount()));
  const SortedWindow sorted = SortWindow(context, block, window, scope);
  const WindowEvaluator evaluator(context, sorted.rows, sorted.frames);
  Block result = sorted.rows;
  const size_t first_call = node->columns.size() - window.calls.size();
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const PlanColumn& column = node->columns[first_call + index];
    result.columns[column.id] = evaluator.Evaluate(window.calls[index], column,
                                                   analyzer.GetProperties(node).columns.at(column.id).bounds);
  }
  return {.blocks = {result}};
}

}  // namespace tercet
