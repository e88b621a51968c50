#include "secure/operators/aggregate.h"

#include <algorithm>
#include <format>

#include "plan/expression_traits.h"
#include "secure/operators/grouping_cost.h"
#include "secure/operators/in_place_reducer.h"
#include "secure/operators/measure.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"

namespace tercet {
namespace {

// Up to this many groups, IsSortCheaper decides. For few rows bytes do not matter, and indicators save the
// sort's rounds.
constexpr size_t kMaxDenseGroups = 32;
constexpr size_t kMaxDenseGroupsOfSmallInput = 128;
constexpr size_t kSmallInputRows = 4096;
// With fewer groups than rows by this factor, most groups have rows in every partition.
constexpr size_t kFewGroupsFactor = 1024;
// The most blocks into which a block is split to keep an aggregate on its key index.
constexpr size_t kMaxSplitCount = 16;
// An aggregate in place keeps its input's blocks, each of which costs a later join a lookup.
constexpr size_t kMaxInPlaceBlocks = 8;

class Aggregator {
 public:
  Aggregator(SecureContext& context, const PlanPtr& node, const OwnerGroupingSource& owner_groupings)
      : context_(context),
        owner_groupings_(owner_groupings),
        node_(node),
        aggregate_(*node->GetIf<Aggregate>()) {
    const PlanProperties& properties = context.GetAnalyzer().GetProperties(node);
    for (size_t index = 0; index < node->columns.size(); ++index) {
      const PlanColumn& column = node->columns[index];
      if (index < aggregate_.groups.size()) {
        group_columns_.push_back(column);
      } else {
        measures_.push_back(MakeMeasure(aggregate_.calls[index - aggregate_.groups.size()], column,
                                        properties.columns.at(column.id).bounds));
      }
    }
  }

  SecretTable Run(const SecretTable& input, const std::optional<SecondaryKey>& secondary_key) {
    SecretTable table = EvaluateArguments(input);
    ClassifyGroupColumns(table.blocks);
    const bool is_keyed = table.IsKeyedWithin({secret_columns_.begin(), secret_columns_.end()});
    CarryDependentColumns(is_keyed ? table.key_columns : std::vector<ColumnSet>{});
    if (is_keyed && PrefersSortInPlace(table)) return AggregateInPlace(table);
    if (is_keyed && SplitNonKeyColumns(table)) return AggregateByIndex(table);
    if (is_keyed) return AggregateByPermutations(table.blocks, true);
    if (CanUseIndicators(table.blocks)) return AggregateByIndicators(table.blocks);
    if (secondary_key) {
      if (std::optional<SecretTable> result = AggregateBySecondaryKey(table.blocks, *secondary_key))
        return std::move(*result);
    }
    return AggregateByPermutations(table.blocks, false);
  }

 private:
  // A table with the output's columns: the groups, and each row's contribution to each measure.
  SecretTable EvaluateArguments(const SecretTable& input) {
    SecretTable table = ProjectTable(context_, input, aggregate_.groups, group_columns_);
    for (size_t block = 0; block < input.blocks.size(); ++block) {
      for (size_t call = 0; call < measures_.size(); ++call) {
        table.blocks[block].columns[measures_[call].column.id] =
            EvaluateContribution(context_, input.blocks[block], aggregate_.calls[call], measures_[call]);
      }
    }
    return table;
  }

  void ClassifyGroupColumns(std::vector<Block>& blocks) {
    for (const PlanColumn& column : group_columns_) {
      // Constants are compared by representation, which differs from equality for DOUBLE.
      const bool is_constant =
          column.type.kind != TypeKind::kDouble && MakeConstantPerBlock(blocks, column.id);
      (is_constant ? constant_columns_ : secret_columns_).push_back(column.id);
    }
  }

  // Splits the blocks in which `column` is secret by its value, if that at most doubles the table's rows.
  bool MakeConstantPerBlock(std::vector<Block>& blocks, ColumnId column) const {
    std::vector<Block> secret_blocks;
    std::ranges::copy_if(blocks, std::back_inserter(secret_blocks),
                         [&](const Block& block) { return !block.columns.at(column).constant; });
    if (secret_blocks.empty()) return true;
    const size_t value_count = CountDenseGroups(secret_blocks, {column});
    if (value_count > kMaxSplitCount || value_count * CountRows(secret_blocks) > CountRows(blocks))
      return false;
    blocks = SplitByValue(context_, blocks, column);
    return true;
  }

  // If the constant columns and `key` determine all other grouping columns, those become measures.
  void CarryDependentColumns(const std::vector<ColumnSet>& key) {
    ColumnSet determinants(constant_columns_.begin(), constant_columns_.end());
    for (const ColumnSet& aliases : key) determinants.insert(aliases.begin(), aliases.end());
    if (!context_.GetAnalyzer().IsDetermined(node_, determinants,
                                             {secret_columns_.begin(), secret_columns_.end()}))
      return;
    std::erase_if(secret_columns_, [&](ColumnId column) {
      if (determinants.contains(column)) return false;
      measures_.push_back({MeasureKind::kCombining, "any_value", FindColumn(node_, column), {}});
      return true;
    });
  }

  std::vector<ColumnId> ListNonKeyColumns(const SecretTable& table) const {
    std::vector<ColumnId> columns = secret_columns_;
    for (const ColumnSet& aliases : table.key_columns) {
      std::erase_if(columns, [&](ColumnId column) { return aliases.contains(column); });
    }
    return columns;
  }

  // Splitting gives each value of the non-key columns a block with all rows of the index.
  bool PrefersSortInPlace(const SecretTable& table) const {
    const size_t split_count = CountDenseGroups(table.blocks, ListNonKeyColumns(table));
    if (split_count == 1 || table.blocks.size() > kMaxInPlaceBlocks) return false;
    const size_t index_rows = table.index->GetShape(table.index->GetGroupSpace()).GetTotalRowCount();
    return split_count > kMaxSplitCount ||
           split_count * index_rows > kMaxSplitCount * CountRows(table.blocks);
  }

  // Makes every secret grouping column outside the index key constant, if they have few possible values.
  bool SplitNonKeyColumns(SecretTable& table) {
    const std::vector<ColumnId> columns = ListNonKeyColumns(table);
    if (CountDenseGroups(table.blocks, columns) > kMaxSplitCount) return false;
    for (const ColumnId column : columns) {
      table.blocks = SplitByValue(context_, table.blocks, column);
      constant_columns_.push_back(column);
    }
    return true;
  }

  bool CanUseIndicators(const std::vector<Block>& blocks) const {
    if (secret_columns_.empty()) return true;
    if (std::ranges::count(measures_, MeasureKind::kCombining, &Measure::kind) > 0) return false;
    const size_t group_count = CountDenseGroups(blocks, secret_columns_);
    if (CountRows(blocks) <= kSmallInputRows) return group_count <= kMaxDenseGroupsOfSmallInput;
    return group_count <= kMaxDenseGroups && !IsSortCheaper(context_, blocks, secret_columns_, measures_);
  }

  // Calls `reduce` on each set of blocks that agree on the constant grouping columns.
  std::vector<Block> ReduceEachClass(const std::vector<Block>& blocks,
                                     const std::function<Block(const std::vector<Block>&)>& reduce) const {
    std::vector<Block> results;
    for (const std::vector<size_t>& indexes : GroupByConstants(blocks, constant_columns_)) {
      std::vector<Block> members;
      members.reserve(indexes.size());
      for (const size_t index : indexes) members.push_back(blocks[index]);
      Block& result = results.emplace_back(reduce(members));
      for (const ColumnId column : constant_columns_)
        result.columns[column] = members.front().columns.at(column);
    }
    return results;
  }

  SecretTable AggregateByIndex(const SecretTable& table) {
    context_.AddStep("secret: aggregate on the " + table.index->GetName());
    SecretTable result{.index = table.index, .key_columns = table.key_columns};
    result.blocks = ReduceEachClass(table.blocks, [&](const std::vector<Block>& blocks) {
      return Reduce(blocks, *MakeIndexReducer(context_, {blocks, table.index, table.key_columns}), true);
    });
    for (const Block& block : result.blocks) {
      for (const Measure& measure : measures_) {
        const SecretValue& value = block.columns.at(measure.column.id);
        if (measure.kind != MeasureKind::kCombining && value.arithmetic)
          table.index->DeclareZeroUnless(*value.arithmetic, Conjoin(block.is_valid, value.not_null));
      }
    }
    return result;
  }

  std::optional<SecretTable> AggregateBySecondaryKey(const std::vector<Block>& input,
                                                     const SecondaryKey& key) {
    SecretTable table{.blocks = input, .index = key.key_lists.index};
    std::vector<ColumnId> columns;
    for (const ColumnId input_column : key.columns) {
      const auto group = std::ranges::find_if(aggregate_.groups, [&](const ExpressionPtr& expression) {
        return IsColumn(expression) && expression->column == input_column;
      });
      columns.push_back(group_columns_.at(group - aggregate_.groups.begin()).id);
      table.key_columns.push_back({columns.back()});
      if (std::ranges::count(secret_columns_, columns.back()) == 0) return std::nullopt;
    }
    if (!SplitNonKeyColumns(table)) return std::nullopt;
    context_.AddStep(std::format("secret: aggregate on the {}, through permutations that the owners supply",
                                 table.index->GetName()));
    table.blocks = ReduceEachClass(table.blocks, [&](const std::vector<Block>& blocks) {
      const std::vector<Block> merged = MergeAlignedBlocks(blocks);
      return Reduce(merged, *MakeSecondaryKeyReducer(context_, key, merged, columns), true);
    });
    return table;
  }

  // Keeps the blocks of `table`, and so its index. Each has at most one valid row of a group.
  SecretTable AggregateInPlace(SecretTable table) {
    ProgramBuilder& builder = context_.GetBuilder();
    context_.AddStep(std::format("secret: aggregate {} rows by an oblivious sort of each partition",
                                 CountRows(table.blocks)));
    for (const std::vector<size_t>& indexes : GroupByConstants(table.blocks, constant_columns_)) {
      std::vector<Block> members;
      members.reserve(indexes.size());
      for (const size_t index : indexes) members.push_back(table.blocks[index]);
      const Block rows = ConcatenateBlocks(builder, members);
      const Block groups =
          Reduce({rows}, *MakeInPlaceReducer(context_, rows, secret_columns_, members.size()), false);
      size_t start = 0;
      for (const size_t index : indexes) {
        Block& block = table.blocks[index];
        const Block results = SelectRows(builder, groups, {.count = block.shape.row_count, .start = start});
        start += block.shape.row_count;
        block.is_valid = Conjoin(block.is_valid, results.is_valid);
        for (const auto& [column, value] : results.columns) block.columns[column] = value;
      }
    }
    return table;
  }

  SecretTable AggregateByIndicators(const std::vector<Block>& input) {
    std::vector<Block> results = ReduceEachClass(input, [&](std::vector<Block> blocks) {
      if (CountRows(blocks) <= kSmallInputRows) blocks = {ConcatenateBlocks(context_.GetBuilder(), blocks)};
      return Reduce(blocks, *MakeDenseReducer(context_, blocks, secret_columns_), !group_columns_.empty());
    });
    context_.AddStep(std::format("secret: aggregate {} rows into {} possible groups by dot products",
                                 CountRows(input), CountRows(results)));
    // One block lets later circuits run on all groups at once.
    return {.blocks = {ConcatenateBlocks(context_.GetBuilder(), results)}};
  }

  // With `is_partitioned_by_groups`, no group spans two partitions.
  SecretTable AggregateByPermutations(const std::vector<Block>& input, bool is_partitioned_by_groups) {
    return {.blocks = ReduceEachClass(input, [&](const std::vector<Block>& blocks) {
              std::vector<Block> merged = MergeAlignedBlocks(blocks);
              if (is_partitioned_by_groups) return ReduceBySort(merged, true);
              // A sort leaves few groups in few rows; a grouping by known keys keeps all rows.
              const size_t row_count = CountRows(merged);
              const bool has_few_groups =
                  row_count > kSmallInputRows && GetGroupBound() < row_count / kFewGroupsFactor;
              if (std::optional<Block> groups =
                      ReduceAtOwner(merged, has_few_groups ? row_count / 2 : SIZE_MAX))
                return std::move(*groups);
              // Several owners may have rows of one group, so a sort combines their results.
              for (Block& block : merged)
                block = ReduceAtOwner({block}, block.shape.GetTotalRowCount() / 2).value_or(block);
              return ReduceBySort(merged, false);
            })};
  }

  uint64_t GetGroupBound() const {
    return context_.GetAnalyzer().GetDistinctBound(node_, {secret_columns_.begin(), secret_columns_.end()});
  }

  std::optional<Block> ReduceAtOwner(const std::vector<Block>& blocks, size_t max_group_rows) const {
    std::optional<SharedOwnerGrouping> grouping = owner_groupings_(blocks, secret_columns_, max_group_rows);
    if (!grouping) return std::nullopt;
    Block groups = Reduce(blocks, *MakeOwnerReducer(context_, std::move(*grouping)), true);
    // The result may be concatenated with blocks that were not reduced.
    for (const ColumnId column : constant_columns_)
      groups.columns[column] = blocks.front().columns.at(column);
    return groups;
  }

  Block ReduceBySort(std::vector<Block> blocks, bool is_partitioned_by_groups) {
    ProgramBuilder& builder = context_.GetBuilder();
    const uint64_t group_bound = GetGroupBound();
    const auto reduce = [&](const std::vector<Block>& parts, RowScope scope) {
      const Block block = ConcatenateBlocks(builder, parts);
      return Reduce({block}, *MakeSortReducer(context_, block, secret_columns_, group_bound, scope), false);
    };
    context_.AddStep(std::format("secret: aggregate {} rows by an oblivious sort", CountRows(blocks)));
    if (is_partitioned_by_groups) return reduce(blocks, RowScope::kPartition);
    const Shape shape = ConcatenateBlocks(builder, blocks).shape;
    if (shape.partition_count > 1 && group_bound < shape.row_count / 2)
      blocks = {reduce(blocks, RowScope::kPartition)};
    return reduce(DistributeForSort(context_, blocks), RowScope::kTable);
  }

  // Equal for blocks whose corresponding rows belong to the same group.
  using Alignment = std::pair<Shape, std::vector<std::tuple<std::optional<ValueId>, std::optional<ValueId>,
                                                            Condition, std::optional<SqlValue>, Domain>>>;

  Alignment GetAlignment(const Block& block) const {
    Alignment alignment{block.shape, {}};
    for (const ColumnId column : secret_columns_) {
      const SecretValue& value = block.columns.at(column);
      alignment.second.emplace_back(value.arithmetic, value.bits, value.not_null, value.constant,
                                    value.bounds.domain);
    }
    return alignment;
  }

  // Adds up blocks with the same keys in the same rows, such as those of a pivot that is not a group.
  std::vector<Block> MergeAlignedBlocks(const std::vector<Block>& blocks) const {
    std::vector<std::vector<Block>> classes;
    std::vector<Alignment> alignments;
    for (const Block& block : blocks) {
      const Alignment alignment = GetAlignment(block);
      const size_t index = std::ranges::find(alignments, alignment) - alignments.begin();
      if (index == alignments.size()) {
        alignments.push_back(alignment);
        classes.emplace_back();
      }
      classes[index].push_back(block);
    }
    std::vector<Block> merged;
    for (const std::vector<Block>& members : classes) {
      Block groups = members.front();
      groups.is_valid = {};
      merged.push_back(members.size() == 1
                           ? members.front()
                           : Reduce(members, *MakeRowReducer(context_, groups, members.size()), true));
    }
    return merged;
  }

  // With `drops_empty_groups`, output rows without a valid input row become invalid.
  Block Reduce(const std::vector<Block>& blocks, const Reducer& reducer, bool drops_empty_groups) const {
    Block result = reducer.GetGroups();
    Summation summation{.output_shape = result.shape,
                        .max_row_count = reducer.GetMaxGroupSize(),
                        .has_one_row_per_input = reducer.HasOneRowPerBlock(),
                        .is_row_by_row = reducer.IsRowByRow(),
                        .sum = [&](const std::vector<ValueId>& values) { return reducer.Sum(values); }};
    std::vector<std::tuple<Alignment, size_t, Condition>> alignments;
    for (size_t index = 0; index < blocks.size(); ++index) {
      const Block& block = blocks[index];
      const Condition applied = reducer.GetAppliedCondition(index);
      alignments.emplace_back(GetAlignment(block), block.space, applied);
      const size_t first_aligned = std::ranges::find(alignments, alignments.back()) - alignments.begin();
      summation.inputs.push_back({block.shape, GetMissingTerms(block.is_valid, applied), first_aligned});
    }
    if (drops_empty_groups) {
      result.is_valid =
          Conjoin(result.is_valid, summation.TestAny(context_, std::vector<Condition>(blocks.size())));
    }
    for (const Measure& measure : measures_) {
      const bool is_combining = measure.kind == MeasureKind::kCombining;
      std::vector<SecretValue> values;
      values.reserve(blocks.size());
      for (const Block& block : blocks) {
        values.push_back(
            context_.GetRows(block.shape)
                .Restrict(block.columns.at(measure.column.id), is_combining ? block.is_valid : Condition{}));
      }
      result.columns[measure.column.id] =
          is_combining ? reducer.Combine(values, MakeCombiner(context_, measure))
                       : SumMeasure(context_, measure, values, summation, !group_columns_.empty());
    }
    return result;
  }

  SecureContext& context_;
  const OwnerGroupingSource& owner_groupings_;
  PlanPtr node_;
  const Aggregate& aggregate_;
  std::vector<PlanColumn> group_columns_;
  std::vector<Measure> measures_;
  std::vector<ColumnId> constant_columns_;
  std::vector<ColumnId> secret_columns_;
};

}  // namespace

SecretTable AggregateTable(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const OwnerGroupingSource& owner_groupings,
                           const std::optional<SecondaryKey>& secondary_key) {
  return Aggregator(context, node, owner_groupings).Run(input, secondary_key);
}

}  // namespace tercet
