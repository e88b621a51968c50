#include "secure/operators/rank_selection.h"

#include <bit>
#include <cmath>
#include <format>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"
#include "secure/operators/sample_thresholds.h"
#include "secure/operators/sort.h"
#include "secure/operators/window_sort.h"
#include "secure/row_sort.h"

namespace tercet {
namespace {

// Each row is an operand of a circuit together with every threshold of every group.
constexpr size_t kMaxThresholdCount = 256;

// Whether each block of `table`, the rows of `plan`, has distinct keys and is partitioned by their hash.
bool IsHashPartitioned(PlanAnalyzer& analyzer, const PlanPtr& plan, const SecretTable& table) {
  if (table.index || analyzer.GetPlacement(plan).placement == Placement::kLocal) return true;
  const bool keeps_rows = plan->GetIf<Filter>() != nullptr || plan->GetIf<Project>() != nullptr;
  return keeps_rows && IsHashPartitioned(analyzer, plan->inputs.front(), table);
}

// The input of a window as one block, with one more column for each partition and order expression.
class RankSelector {
 public:
  RankSelector(SecureContext& context, const PlanPtr& node, const SecretTable& input)
      : context_(context),
        builder_(context.GetBuilder()),
        block_(ConcatenateBlocks(builder_, input.blocks)),
        next_column_(GetUnusedColumnId(node)),
        rows_per_key_(input.blocks.size() * (input.index ? input.index->GetKeysPerHash() : 1)),
        is_hash_partitioned_(IsHashPartitioned(context.GetAnalyzer(), node->inputs.front(), input)) {
    const Window& window = *node->GetIf<Window>();
    for (const ExpressionPtr& partition : window.partitions) {
      window_.partitions.push_back(MaterializeColumn(partition));
      group_columns_.push_back(window_.partitions.back()->column);
    }
    for (SortKey key : window.order) {
      key.expression = MaterializeColumn(key.expression);
      window_.order.push_back(key);
    }
  }

  std::optional<Block> SelectFirstRows(uint64_t row_limit) {
    const std::optional<SelectionInput> input = DescribeInput(1);
    const std::optional<RankBrackets> brackets = input ? BracketFirstRows(*input, row_limit) : std::nullopt;
    if (!brackets) return std::nullopt;
    return CompactBrackets(LocateRows(*brackets), *brackets);
  }

  std::optional<Block> SelectQuantileRows(const PlanPtr& node) {
    const Window& window = *node->GetIf<Window>();
    const std::optional<SelectionInput> input = DescribeInput(2 * window.quantile_fractions.size());
    const std::optional<RankBrackets> brackets =
        input ? BracketQuantiles(*input, window.quantile_fractions) : std::nullopt;
    if (!brackets) return std::nullopt;
    DropNullKeys();
    const ColumnId zone = next_column_++;
    const ColumnId weight = next_column_++;
    const Block summary = SummarizeZones(*brackets, zone, weight);
    window_.order.insert(window_.order.begin(), {MakeColumn(zone, kBigintType)});
    auto [sorted, frames] = SortWindow(context_, summary, window_, RowScope::kTable);

    const RowOperations rows = context_.GetRows(sorted.shape);
    const ValueId weights = rows.GetArithmetic(sorted.columns.at(weight));
    const ValueId position = frames.SumFrames(weights, kUpToCurrentRow);
    const ValueId count = frames.SumFrames(weights, kWholePartition);
    sorted.is_valid = Conjoin(sorted.is_valid,
                              TestNearQuantiles(rows, position, weights, count, window.quantile_fractions));
    const Condition is_gap =
        rows.Negate(TestInBracket(rows, rows.GetBits(sorted.columns.at(zone)), *brackets));
    context_.AddError({ErrorClass::kPartitionOverflow, sorted.shape, Conjoin(sorted.is_valid, is_gap)});
    size_t index = node->columns.size() - window.calls.size();
    for (const WindowCall& call : window.calls) {
      sorted.columns[node->columns[index++].id] =
          MakeArithmeticValue(call.call.function == "row_number" ? position : count, kBigintType,
                              {1, block_.shape.GetTotalRowCount()});
    }
    const size_t row_bound =
        input->group_count * window.quantile_fractions.size() * 2 * kQuantilePositionMargin;
    return CompactRows(context_, {.blocks = {sorted}}, row_bound);
  }

 private:
  ExpressionPtr MaterializeColumn(const ExpressionPtr& expression) {
    if (IsColumn(expression)) return expression;
    block_.columns[next_column_] = context_.Evaluate(block_, expression);
    return MakeColumn(next_column_++, expression->type);
  }

  std::optional<SelectionInput> DescribeInput(size_t boundary_count) const {
    const size_t group_count = CountDenseGroups({block_}, group_columns_);
    if (!is_hash_partitioned_ || block_.shape.partition_count == 1 ||
        group_count > kMaxThresholdCount / boundary_count)
      return std::nullopt;
    return SelectionInput{block_.shape, group_count, rows_per_key_};
  }

  void DropNullKeys() {
    SecretValue& key = block_.columns.at(window_.order.front().expression->column);
    block_.is_valid = Conjoin(block_.is_valid, key.not_null);
    if (key.constant) return;
    key.not_null = {};
    key.bounds.is_nullable = false;
  }

  // The zone of each row of `block_`. Leaves the order keys in Boolean form only, so that one form is moved.
  ValueId LocateRows(const RankBrackets& brackets) {
    context_.AddStep(std::format(
        "secret: keep at most {} of {} rows in each partition, by thresholds from a sample of 1 row in {}",
        brackets.capacity, block_.shape.row_count, brackets.sampling_interval));
    const RowOperations rows = context_.GetRows(block_.shape);
    for (const SortKey& key : window_.order) {
      SecretValue& value = block_.columns.at(key.expression->column);
      if (value.constant) continue;
      value.bits = rows.GetBits(value);
      value.arithmetic.reset();
    }
    const Block all_rows{.shape = block_.shape, .columns = block_.columns};
    std::vector<Block> groups = {all_rows};
    for (const ColumnId column : group_columns_) groups = SplitByValue(context_, groups, column);
    std::vector<ValueId> flags;
    flags.reserve(groups.size());
    for (const Block& group : groups) flags.push_back(rows.GetBit(group.is_valid));
    return ComputeZones(
        context_,
        {block_.is_valid, rows.ConcatenateBits(flags), BuildSortKey(context_, all_rows, window_.order)},
        brackets);
  }

  static Condition TestInBracket(const RowOperations& rows, ValueId zone, const RankBrackets& brackets) {
    const Condition is_odd{.terms = {rows.SliceBits(zone, 0, 1)}};
    return brackets.boundaries.size() % 2 == 0 ? is_odd : rows.Negate(is_odd);
  }

  Block CompactBrackets(ValueId zone, const RankBrackets& brackets) const {
    Block selected = block_;
    selected.is_valid =
        Conjoin(block_.is_valid, TestInBracket(context_.GetRows(block_.shape), zone, brackets));
    return CompactPartitions(context_, selected, brackets.capacity, ErrorClass::kPartitionOverflow);
  }

  // Ready for a sort: the rows in the brackets, of weight 1, and for each group and gap between brackets one
  // row whose weight is the gap's row count.
  Block SummarizeZones(const RankBrackets& brackets, ColumnId zone, ColumnId weight) {
    const ValueId zones = LocateRows(brackets);
    const SecretValue zone_value =
        block_.columns[zone] = {.type = kBigintType,
                                .bounds = {.is_nullable = false, .range = {0, brackets.boundaries.size()}},
                                .bits = zones};
    block_.columns[weight] = MakeConstantValue(BigInt(1), kBigintType);
    const Block selected = CompactBrackets(zones, brackets);
    const Block first_rows = CollectRows(builder_, SelectRows(builder_, selected, {.count = 1}));
    std::vector<Block> gaps;

    const RowOperations rows = context_.GetRows(block_.shape);
    const std::unique_ptr<Reducer> reducer = MakeDenseReducer(context_, {block_}, group_columns_);
    const Block groups = reducer->GetGroups();
    const RowOperations group_rows = context_.GetRows(groups.shape);
    const Range count_range{0, block_.shape.GetTotalRowCount()};
    for (size_t gap = 0; gap <= brackets.boundaries.size(); gap += 2) {
      Block part = SelectRows(builder_, first_rows, {.count = groups.shape.row_count, .stride = 0});
      for (const ColumnId column : group_columns_) part.columns[column] = groups.columns.at(column);
      part.columns[zone] = MakeConstantValue(BigInt(gap), kBigintType);
      const Condition is_in_gap =
          Conjoin(block_.is_valid, rows.TestEqualValues(zone_value, part.columns[zone]));
      const ValueId narrow_count = reducer->Sum({context_.GetIndicator(block_.shape, is_in_gap)});
      // Passing through the Boolean form keeps the indicators of all rows in a narrow ring.
      const ValueId count = builder_.AddArithmetic(
          group_rows.GetBits(MakeArithmeticValue(narrow_count, kBigintType, count_range)), false);
      part.columns[weight] = MakeArithmeticValue(count, kBigintType, count_range);
      part.is_valid = group_rows.TestNonzero(narrow_count, count_range);
      gaps.push_back(std::move(part));
    }
    return ConcatenateBlocks(builder_,
                             DistributeForSort(context_, {selected, ConcatenateBlocks(builder_, gaps)}));
  }

  // Holds in the rows that stand for a position within kQuantilePositionMargin of a fraction of `count`. A
  // row stands for the `weight` positions up to `position`.
  Condition TestNearQuantiles(const RowOperations& rows, ValueId position, ValueId weight, ValueId count,
                              const std::vector<double>& fractions) const {
    // Rounding a fraction to this denominator moves its position by less than 1.
    const size_t row_count = block_.shape.GetTotalRowCount();
    const int64_t denominator = int64_t{1} << std::bit_width(row_count);
    const BigInt magnitude = BigInt(denominator) * (row_count + kQuantilePositionMargin);
    const auto test_negative = [&](ValueId value) {
      return rows.TestLessValues(MakeArithmeticValue(value, kHugeintType, {-magnitude, magnitude}),
                                 MakeConstantValue(BigInt(0), kHugeintType));
    };
    std::vector<Condition> conditions;
    for (const double fraction : fractions) {
      const auto numerator = static_cast<int64_t>(fraction * static_cast<double>(denominator));
      const ValueId shortfall = builder_.AddLinear({{numerator, count}, {-denominator, position}},
                                                   -denominator * kQuantilePositionMargin);
      const ValueId excess =
          builder_.AddLinear({{denominator, position}, {-denominator, weight}, {-numerator, count}},
                             denominator * (1 - kQuantilePositionMargin));
      conditions.push_back(Conjoin(test_negative(shortfall), test_negative(excess)));
    }
    return rows.Disjoin(conditions);
  }

  SecureContext& context_;
  ProgramBuilder& builder_;
  Block block_;
  ColumnId next_column_;
  size_t rows_per_key_;
  bool is_hash_partitioned_;
  Window window_;  // its partitions and order are columns of `block_`
  std::vector<ColumnId> group_columns_;
};

}  // namespace

std::optional<Block> SelectFirstRows(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                                     uint64_t row_limit) {
  const Window& window = *node->GetIf<Window>();
  const ColumnSet keys = GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
  if (!context.GetAnalyzer().IsUnique(node->inputs.front(), keys)) return std::nullopt;
  return RankSelector(context, node, input).SelectFirstRows(row_limit);
}

std::optional<Block> SelectQuantileRows(SecureContext& context, const PlanPtr& node,
                                        const SecretTable& input) {
  if (node->GetIf<Window>()->quantile_fractions.empty()) return std::nullopt;
  return RankSelector(context, node, input).SelectQuantileRows(node);
}

}  // namespace tercet
