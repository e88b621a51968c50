#include "compiler/lowering/owner_groupings.h"

#include <algorithm>
#include <format>

#include "compiler/lowering/index_sharing.h"
#include "compiler/lowering/keyed_relation.h"
#include "compiler/lowering/owner_blocks.h"
#include "plan/analysis/dependency_graph.h"
#include "secure/partition_capacity.h"

namespace tercet {
namespace {

using Kind = GroupingInput::Kind;

// A target partition receives about this many times the rows of a key index's partition, before padding.
// Fewer target partitions have larger cells, which need less padding.
constexpr uint64_t kTargetPartitionRatio = 8;

struct ExchangeShape {
  size_t cell_rows = 0;
  Shape target;
};

ExchangeShape ChooseExchangeShape(Shape source, uint64_t group_bound, uint64_t partition_rows) {
  group_bound = std::min<uint64_t>(group_bound, source.GetTotalRowCount());
  const uint64_t source_groups = std::min<uint64_t>(group_bound, source.row_count);
  const uint64_t partial_count = source_groups * source.partition_count;
  const size_t cell_count = std::min<uint64_t>(
      ChoosePartitionCount(partial_count, kTargetPartitionRatio * partition_rows), source_groups);
  // Counting the cells of all source partitions keeps their mean, and bounds the probability that any
  // overflows.
  const size_t cell_capacity = std::min<uint64_t>(
      GetPartitionCapacity(partial_count, cell_count * source.partition_count), source_groups);
  return {cell_capacity + 1,
          {cell_count,
           std::min(GetPartitionCapacity(group_bound, cell_count), cell_capacity * source.partition_count)}};
}

// Registers the GroupingInputs of one OwnerGrouping. The program keeps those that it uses.
class GroupingInputs {
 public:
  GroupingInputs(SecureContext& context, InputRegistry& registry, size_t index)
      : context_(context),
        registry_(registry),
        index_(index),
        grouping_(registry.GetPlan().owner_groupings[index]),
        source_(registry.GetPlan().layouts[grouping_.source].shape),
        target_(registry.GetPlan().layouts[grouping_.target].shape) {}

  SharedOwnerGrouping SharePermutations() {
    const Shape received{target_.partition_count, source_.partition_count * grouping_.cell_rows};
    const size_t sent_rows = target_.partition_count * grouping_.cell_rows;
    return {.source = ShareStep(grouping_.source, source_, sent_rows, source_.row_count),
            .target = ShareStep(grouping_.target, received, target_.row_count, source_.partition_count),
            .cell_rows = grouping_.cell_rows,
            .groups = {.shape = target_, .is_valid = {.terms = {ShareTargetValue(Kind::kIsGroup, 0, 1)}}}};
  }

  // Each group's value of the next grouping column.
  SecretValue ShareNextColumn(const SqlType& type, const ValueBounds& bounds) {
    const size_t bit_width = GetEncodedRange(type, bounds).GetBitWidth();
    SecretValue value{
        .type = type, .bounds = bounds, .bits = ShareTargetValue(Kind::kKey, next_key_++, bit_width)};
    if (IsExactType(type))
      value.arithmetic = context_.GetBuilder().AddArithmetic(*value.bits, bounds.range.minimum < 0);
    if (bounds.is_nullable) value.not_null.terms = {ShareTargetValue(Kind::kKey, next_key_++, 1)};
    value.zero_unless = value.not_null;
    return value;
  }

 private:
  Grouping ShareStep(size_t layout, Shape input, size_t output_rows, size_t max_group_size) {
    const auto share = [&](Kind kind, ShareKind share_kind, size_t row_count) {
      return registry_.AddGroupingValue({index_, layout, kind}, share_kind,
                                        {input.partition_count, row_count},
                                        share_kind == ShareKind::kBoolean ? 1 : 0);
    };
    context_.AddError({ErrorClass::kPartitionOverflow,
                       {input.partition_count, 1},
                       {.terms = {share(Kind::kOverflow, ShareKind::kBoolean, 1)}}});
    const ValueId sort = share(Kind::kSort, ShareKind::kPermutation, input.row_count);
    const ValueId is_group_end = share(Kind::kIsGroupEnd, ShareKind::kBoolean, input.row_count);
    const ValueId compaction =
        share(Kind::kCompaction, ShareKind::kPermutation, std::max(input.row_count, output_rows));
    return {context_.GetBuilder(), sort, is_group_end, compaction, max_group_size};
  }

  // Returns the Boolean form, and declares the arithmetic one.
  ValueId ShareTargetValue(Kind kind, size_t key, size_t bit_width) {
    const GroupingInput input{index_, grouping_.target, kind, key};
    const ValueId bits = registry_.AddGroupingValue(input, ShareKind::kBoolean, target_, bit_width);
    context_.GetBuilder().DeclareEquivalent(
        bits, registry_.AddGroupingValue(input, ShareKind::kArithmetic, target_));
    return bits;
  }

  SecureContext& context_;
  InputRegistry& registry_;
  size_t index_;
  OwnerGrouping grouping_;
  Shape source_;
  Shape target_;
  size_t next_key_ = 0;
};

// The terms of `condition` that are columns of `layout`.
Condition SelectSuppliedTerms(const InputRegistry& registry, Condition condition, size_t layout) {
  std::erase_if(condition.terms, [&](ValueId term) {
    const std::optional<size_t> input_id = registry.FindColumnInput(term);
    return !input_id || GetInputLayout(registry.GetPlan().inputs[*input_id]) != layout;
  });
  return condition;
}

}  // namespace

void OwnerGroupings::AddTable(const PlanPtr& plan, const SecretTable& table) {
  const BatchPlan& batch = registry_.GetPlan();
  for (const Block& block : table.blocks) {
    for (const auto& [column, value] : block.columns) {
      const std::optional<size_t> input_id =
          value.bits ? registry_.FindColumnInput(*value.bits) : std::nullopt;
      if (!input_id) continue;
      // A key list may have keys that `plan` lacks.
      const auto& input = std::get<ColumnInput>(batch.inputs[*input_id]);
      supplied_columns_.emplace(
          *value.bits, input.relation == batch.layouts[input.layout].keys
                           ? SuppliedColumn{input, batch.relations[input.relation].plan, input.value->column}
                           : SuppliedColumn{input, plan, column});
    }
  }
}

std::optional<SharedOwnerGrouping> OwnerGroupings::ShareGrouping(const std::vector<Block>& blocks,
                                                                 const std::vector<ColumnId>& columns,
                                                                 size_t max_group_rows) {
  std::vector<SuppliedKey> keys;
  Shape source{blocks.front().shape.partition_count, 0};
  for (const Block& block : blocks) {
    std::optional<SuppliedKey> key = FindSuppliedKey(block, columns);
    if (!key || block.shape.partition_count != source.partition_count) return std::nullopt;
    keys.push_back(std::move(*key));
    if (GetLayout(keys.back()).owner != GetLayout(keys.front()).owner) return std::nullopt;
    source.row_count += block.shape.row_count;
  }
  const auto [cell_rows, target] = ChooseExchangeShape(source, GetGroupBound(keys), partition_rows_);
  if (target.GetTotalRowCount() > max_group_rows) return std::nullopt;
  context_.AddStep(
      std::format("secret: aggregate {} rows into {} possible groups by permutations that {} supplies",
                  CountRows(blocks), target.GetTotalRowCount(), GetLayout(keys.front()).owner));

  std::vector<ValueBounds> bounds;
  bounds.reserve(columns.size());
  for (const ColumnId column : columns) bounds.push_back(UniteColumnBounds(blocks, column));
  OwnerGrouping grouping{.cell_rows = cell_rows};
  std::vector<Block> parts;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const size_t layout = keys[index].front()->input.layout;
    parts.push_back({blocks[index].shape, SelectSuppliedTerms(registry_, blocks[index].is_valid, layout)});
    grouping.parts.push_back(AddPart(keys[index], bounds, parts.back().is_valid));
  }
  GroupingInputs inputs(context_, registry_, registry_.AddOwnerGrouping(grouping, target));
  SharedOwnerGrouping shared = inputs.SharePermutations();
  shared.parts = std::move(parts);
  for (size_t index = 0; index < columns.size(); ++index) {
    shared.groups.columns[columns[index]] =
        inputs.ShareNextColumn(keys.front()[index]->input.value->type, bounds[index]);
  }
  return shared;
}

const RowLayout& OwnerGroupings::GetLayout(const SuppliedKey& key) const {
  return registry_.GetPlan().layouts[key.front()->input.layout];
}

std::optional<OwnerGroupings::SuppliedKey> OwnerGroupings::FindSuppliedKey(
    const Block& block, const std::vector<ColumnId>& columns) const {
  SuppliedKey key;
  for (const ColumnId column : columns) {
    const SecretValue& value = block.columns.at(column);
    const auto supplied = value.bits ? supplied_columns_.find(*value.bits) : supplied_columns_.end();
    // Equal DOUBLEs may differ in their encodings.
    if (supplied == supplied_columns_.end() || value.type.kind == TypeKind::kDouble) return std::nullopt;
    const ColumnInput& input = supplied->second.input;
    key.push_back(&supplied->second);
    // An expression may keep the planes of its argument, but give them another meaning or add NULLs.
    if (input.layout != key.front()->input.layout ||
        DescribeEncoding(value.type, value.bounds) != DescribeEncoding(input.value->type, input.bounds) ||
        (input.bounds.is_nullable && value.not_null.IsTrue()) ||
        !GetMissingTerms(value.not_null, value.zero_unless).IsTrue())
      return std::nullopt;
  }
  return key;
}

// The layout's rows that a plan lacks are zero, which is one more value for each plan.
uint64_t OwnerGroupings::GetGroupBound(const std::vector<SuppliedKey>& keys) const {
  PlanAnalyzer& analyzer = context_.GetAnalyzer();
  const std::string& owner = GetLayout(keys.front()).owner;
  uint64_t group_bound = 0;
  std::set<KeyOrigin> table_columns;
  bool are_table_columns = true;
  for (const SuppliedKey& key : keys) {
    std::map<PlanPtr, std::vector<ColumnId>> columns_by_plan;
    for (const SuppliedColumn* supplied : key) columns_by_plan[supplied->plan].push_back(supplied->column);
    uint64_t part_bound = 1;
    for (const auto& [plan, columns] : columns_by_plan) {
      const uint64_t value_bound = analyzer.GetDistinctBound(plan, {columns.begin(), columns.end()}, owner);
      part_bound = MultiplyBounds(part_bound, AddBounds(value_bound, 1));
      const std::vector<KeyOrigin> origins = analyzer.TraceOrigins(plan, columns);
      table_columns.insert(origins.begin(), origins.end());
      are_table_columns &= columns_by_plan.size() == 1 && !origins.empty();
    }
    group_bound = AddBounds(group_bound, part_bound);
  }
  if (keys.size() == 1 || !are_table_columns) return group_bound;
  // Parts that copy their keys from the same columns of a table have those groups in common.
  const PlanPtr values =
      ListUnfilteredKeys(analyzer.GetCatalog().federation, {table_columns.begin(), table_columns.end()});
  return std::min(group_bound, AddBounds(analyzer.GetRowBound(values, owner), 1));
}

// The keys are each column's value, encoded by `bounds`, and its not-NULL bit if it is nullable.
OwnerGrouping::Part OwnerGroupings::AddPart(const SuppliedKey& key, const std::vector<ValueBounds>& bounds,
                                            const Condition& filter) {
  OwnerGrouping::Part part{.layout = key.front()->input.layout};
  const auto add_key = [&](const ColumnInput& input) {
    part.keys.push_back(registry_.FindColumnInput(registry_.AddColumn(input, ShareKind::kBoolean)).value());
  };
  for (size_t index = 0; index < key.size(); ++index) {
    ColumnInput input = key[index]->input;
    input.bounds = bounds[index];
    add_key(input);
    if (input.bounds.is_nullable) add_key(MakeNotNullInput(input));
  }
  for (const ValueId term : filter.terms) part.filters.push_back(registry_.FindColumnInput(term).value());
  return part;
}

}  // namespace tercet
