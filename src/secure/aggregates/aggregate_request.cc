#include "secure/aggregates/aggregate_request.h"

#include <algorithm>
#include <bit>

#include "plan/expression_traits.h"
#include "secure/aggregates/arithmetic_extremes.h"
#include "secure/operators/row_operators.h"
#include "secure/row_existence.h"

namespace tercet {
namespace {

// Equal for blocks whose corresponding rows belong to the same group.
using Alignment = std::pair<Shape, std::vector<std::tuple<std::optional<ValueId>, std::optional<ValueId>,
                                                          Condition, std::optional<SqlValue>, Domain>>>;

Alignment GetAlignment(const Block& block, const std::vector<ColumnId>& secret_columns) {
  Alignment alignment{block.shape, {}};
  for (const ColumnId column : secret_columns) {
    const SecretValue& value = block.columns.at(column);
    alignment.second.emplace_back(value.arithmetic, value.bits, value.not_null,
                                  value.constant ? std::optional(GetComparableConstant(value)) : std::nullopt,
                                  value.bounds.domain);
  }
  return alignment;
}

// Splits the blocks in which `column` is secret by its value, if that at most doubles the table's rows.
bool MakeConstantPerBlock(const SecureContext& context, std::vector<Block>& blocks, ColumnId column) {
  std::vector<Block> secret_blocks;
  std::ranges::copy_if(blocks, std::back_inserter(secret_blocks),
                       [&](const Block& block) { return !block.columns.at(column).constant; });
  if (secret_blocks.empty()) return true;
  const size_t value_count = CountDenseGroups(secret_blocks, {column});
  if (value_count > kMaxSplitCount || value_count * CountRows(secret_blocks) > CountRows(blocks))
    return false;
  blocks = SplitByValue(context, blocks, column);
  return true;
}

// Lists the values of an exact `column` that has few according to its range or to the plan's `bounds`. Its
// encoding does not depend on the list.
void DeriveDomain(std::vector<Block>& blocks, const PlanColumn& column, const ValueBounds& bounds) {
  constexpr int kMaxEnumeratedValues = 255;
  for (Block& block : blocks) {
    ValueBounds& own_bounds = block.columns.at(column.id).bounds;
    const Range& range = own_bounds.range;
    if (own_bounds.domain || !IsExactType(column.type)) continue;
    std::vector<SqlValue> values;
    if (bounds.domain) {
      std::ranges::copy_if(*bounds.domain, std::back_inserter(values), [&](const SqlValue& value) {
        return std::get<BigInt>(value) >= range.minimum && std::get<BigInt>(value) <= range.maximum;
      });
    } else if (range.maximum - range.minimum < kMaxEnumeratedValues) {
      for (BigInt value = range.minimum; value <= range.maximum; ++value) values.emplace_back(value);
    }
    if (!values.empty()) own_bounds.domain = std::make_shared<const std::vector<SqlValue>>(std::move(values));
  }
}

uint64_t GetBitWidth(const Measure& measure, const std::vector<Block>& blocks) {
  return measure.kind == MeasureKind::kCombining
             ? GetEncodedRange(measure.column.type, UniteColumnBounds(blocks, measure.column.id))
                   .GetBitWidth()
             : measure.bounds.range.GetBitWidth();
}

// The segmented ORs of all measures share their rounds.
bool HasManyLogicalMeasures(const std::vector<Measure>& measures) {
  constexpr int kMinMeasureCount = 8;
  return std::ranges::count_if(measures, [](const Measure& measure) {
           return measure.kind == MeasureKind::kAny || measure.kind == MeasureKind::kAll;
         }) >= kMinMeasureCount;
}

// The OR, per group, of one condition per block. It moves one plane instead of a count, in more rounds.
Condition DisjoinByScan(const SecureContext& context, const std::vector<Block>& blocks,
                        const Reducer& reducer, const std::vector<Condition>& conditions) {
  // Never a constant, so that the zeros with which `reducer` pads are FALSE.
  const auto make_value = [&](Shape shape, const Condition& condition) {
    return SecretValue{.type = kBooleanType,
                       .bounds = {.is_nullable = false, .range = {0, 1}},
                       .bits = context.GetRows(shape).GetBit(condition)};
  };
  std::vector<SecretValue> values;
  values.reserve(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index)
    values.push_back(make_value(blocks[index].shape, conditions[index]));
  const Combiner disjoin = [&](Shape shape, const SecretValue& earlier, const SecretValue& later) {
    const RowOperations rows = context.GetRows(shape);
    return make_value(shape, rows.Disjoin({rows.TestTrue(earlier), rows.TestTrue(later)}));
  };
  return context.GetRows(reducer.GetGroups().shape).TestTrue(reducer.Combine(values, disjoin));
}

// Whether `measure` carries a grouping column, which is equal in all rows, into a single large group.
bool IsFoundByChecksums(const AggregateRequest& request, const Measure& measure,
                        const std::vector<Block>& blocks, const Reducer& reducer) {
  if (!request.secret_columns.empty() ||
      std::ranges::count(request.group_columns, measure.column.id, &PlanColumn::id) == 0 ||
      measure.column.type.kind == TypeKind::kDouble || reducer.GetGroups().shape != Shape{})
    return false;
  const size_t bit_width = GetBitWidth(measure, blocks);
  return std::ranges::any_of(blocks,
                             [&](const Block& block) { return IsChecksumCheaper(block.shape, bit_width); });
}

SecretValue CombineMeasure(SecureContext& context, const Measure& measure,
                           const std::vector<SecretValue>& values, const Reducer& reducer) {
  const Combiner combine = MakeReducingCombiner(context, measure, reducer);
  return measure.function == Function::kMin || measure.function == Function::kMax
             ? reducer.FindExtreme(values, combine, measure.function)
             : reducer.Combine(values, combine);
}

// False if `value` is never NULL.
bool IsZeroWhereNull(const SecretValue& value) {
  return !value.not_null.IsTrue() && GetMissingTerms(value.not_null, value.zero_unless).IsTrue();
}

}  // namespace

AggregateRequest::AggregateRequest(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                                   const AggregateOptions& options)
    : context(context), node(node), options(options) {
  const Aggregate& aggregate = *node->GetIf<Aggregate>();
  const PlanProperties& properties = context.GetAnalyzer().GetProperties(node);
  for (size_t index = 0; index < node->columns.size(); ++index) {
    const PlanColumn& column = node->columns[index];
    if (index < aggregate.groups.size()) {
      group_columns.push_back(column);
    } else {
      measures.push_back(MakeMeasure(aggregate.calls[index - aggregate.groups.size()], column,
                                     properties.columns.at(column.id).bounds));
    }
  }
  for (const AdjacentKey& key : input.adjacent_keys) {
    ColumnSet outputs;
    std::set<size_t> positions;
    for (size_t position = 0; position < key.columns.size(); ++position) {
      for (size_t index = 0; index < group_columns.size(); ++index) {
        const ExpressionPtr& group = aggregate.groups[index];
        if (!IsColumn(group) || !key.columns[position].contains(group->column)) continue;
        outputs.insert(group_columns[index].id);
        positions.insert(position);
      }
    }
    if (positions.size() < key.columns.size()) continue;
    if (outputs.size() == group_columns.size()) group_runs = key.runs;
    adjacent_columns.merge(outputs);
  }
  table = ProjectTable(context, input, aggregate.groups, group_columns);
  for (size_t block = 0; block < input.blocks.size(); ++block) {
    for (size_t call = 0; call < measures.size(); ++call) {
      table.blocks[block].columns[measures[call].column.id] = KeepArithmeticForm(
          input.blocks[block], aggregate.calls[call],
          EvaluateContribution(context, input.blocks[block], aggregate.calls[call], measures[call]));
    }
  }
  for (const PlanColumn& column : group_columns) {
    DeriveDomain(table.blocks, column, properties.columns.at(column.id).bounds);
    // Constants are compared by representation, which differs from equality for DOUBLE.
    const bool is_constant =
        column.type.kind != TypeKind::kDouble && MakeConstantPerBlock(context, table.blocks, column.id);
    (is_constant ? constant_columns : secret_columns).push_back(column.id);
  }
  CarryDependentColumns(IsKeyed() ? table.key_columns : std::vector<ColumnSet>{});
  if (IsKeyed() || CountDenseGroups(table.blocks, secret_columns) <= kMaxSplitCount) return;
  // A party that knows the determining columns groups the rows without a sort.
  std::map<int, ColumnSet> known_columns;
  for (const ColumnId column : secret_columns) {
    if (const std::optional<int> party =
            FindPartyKnowingColumns(context.GetBuilder(), table.blocks, {column}))
      known_columns[*party].insert(column);
  }
  for (const auto& [party, columns] : known_columns) {
    if (CarryDependentColumns({columns})) break;
  }
}

bool AggregateRequest::CarryDependentColumns(const std::vector<ColumnSet>& key) {
  ColumnSet determinants(constant_columns.begin(), constant_columns.end());
  for (const ColumnSet& aliases : key) determinants.insert(aliases.begin(), aliases.end());
  if (!context.GetAnalyzer().IsDetermined(node, determinants, {secret_columns.begin(), secret_columns.end()}))
    return false;
  std::erase_if(secret_columns, [&](ColumnId column) {
    if (determinants.contains(column)) return false;
    measures.push_back({MeasureKind::kCombining, Function::kAnyValue, FindColumn(node, column), {}});
    return true;
  });
  return true;
}

std::vector<ColumnId> AggregateRequest::ListNonKeyColumns() const {
  std::vector<ColumnId> columns = secret_columns;
  for (const ColumnSet& aliases : table.key_columns) {
    std::erase_if(columns, [&](ColumnId column) { return aliases.contains(column); });
  }
  return columns;
}

void AggregateRequest::SplitNonKeyColumns() {
  for (const ColumnId column : ListNonKeyColumns()) {
    table.blocks = SplitByValue(context, table.blocks, column);
    constant_columns.push_back(column);
  }
}

uint64_t AggregateRequest::GetGroupBound() const {
  return context.GetAnalyzer().GetDistinctBound(node, {secret_columns.begin(), secret_columns.end()});
}

uint64_t AggregateRequest::CountDistinctKeyRows(bool is_per_class) const {
  uint64_t row_count = 0;
  for (const std::vector<size_t>& indexes :
       GroupByConstants(table.blocks, is_per_class ? constant_columns : std::vector<ColumnId>{})) {
    std::set<Alignment> alignments;
    for (const size_t index : indexes) {
      if (alignments.insert(GetAlignment(table.blocks[index], secret_columns)).second)
        row_count += table.blocks[index].shape.GetTotalRowCount();
    }
  }
  return row_count;
}

std::optional<int> AggregateRequest::FindKnowingParty() const {
  return FindPartyKnowingColumns(context.GetBuilder(), table.blocks, secret_columns);
}

uint64_t AggregateRequest::GetTotalMeasureBitWidth() const {
  uint64_t bit_width = 0;
  for (const Measure& measure : measures) bit_width += GetBitWidth(measure, table.blocks);
  return std::max(bit_width, GetMaxMeasureBitWidth());
}

// A count tells whether a group has rows.
uint64_t AggregateRequest::GetMaxMeasureBitWidth() const {
  uint64_t bit_width = std::bit_width(CountRows(table.blocks));
  for (const Measure& measure : measures) bit_width = std::max(bit_width, GetBitWidth(measure, table.blocks));
  return bit_width;
}

Cost AggregateRequest::EstimateMasks() const {
  Cost cost;
  for (const Block& block : table.blocks) {
    Condition unapplied = block.is_valid;
    for (const ColumnId column : secret_columns)
      unapplied = GetMissingTerms(unapplied, block.columns.at(column).zero_unless);
    for (const Measure& measure : measures) {
      const SecretValue& value = block.columns.at(measure.column.id);
      if (value.constant || GetMissingTerms(unapplied, value.zero_unless).IsTrue()) continue;
      cost.bytes += EstimateMask(block.shape.GetTotalRowCount(), measure.bounds.range.GetBitWidth()).bytes;
    }
  }
  return cost;
}

std::vector<Block> AggregateRequest::ReduceEachClass(
    const std::vector<Block>& blocks, const std::function<Block(const std::vector<Block>&)>& reduce) const {
  std::vector<Block> results;
  for (const std::vector<size_t>& indexes : GroupByConstants(blocks, constant_columns)) {
    std::vector<Block> members;
    members.reserve(indexes.size());
    for (const size_t index : indexes) members.push_back(blocks[index]);
    Block& result = results.emplace_back(reduce(members));
    for (const ColumnId column : constant_columns)
      result.columns[column] = members.front().columns.at(column);
  }
  return results;
}

SecretTable AggregateRequest::ReduceInPlace(InPlaceReducerFactory make_reducer) const {
  SecretTable result = table;
  ProgramBuilder& builder = context.GetBuilder();
  for (const std::vector<size_t>& indexes : GroupByConstants(table.blocks, constant_columns)) {
    std::vector<Block> members;
    members.reserve(indexes.size());
    for (const size_t index : indexes) members.push_back(table.blocks[index]);
    const Block rows = ConcatenateBlocks(builder, members);
    const Block groups = Reduce({rows}, *make_reducer(context, rows, secret_columns, members.size()), false);
    size_t start = 0;
    for (const size_t index : indexes) {
      Block& block = result.blocks[index];
      const Block results = SelectRows(builder, groups, {.count = block.shape.row_count, .start = start});
      start += block.shape.row_count;
      block.is_valid = Conjoin(block.is_valid, results.is_valid);
      for (const auto& [column, value] : results.columns) block.columns[column] = value;
    }
  }
  return result;
}

std::vector<Block> AggregateRequest::MergeAlignedBlocks(const std::vector<Block>& blocks) const {
  std::vector<std::vector<Block>> classes;
  std::vector<Alignment> alignments;
  for (const Block& block : blocks) {
    const Alignment alignment = GetAlignment(block, secret_columns);
    const size_t index = std::ranges::find(alignments, alignment) - alignments.begin();
    if (index == alignments.size()) {
      alignments.push_back(alignment);
      classes.emplace_back();
    }
    classes[index].push_back(block);
  }
  std::vector<Block> merged;
  merged.reserve(classes.size());
  for (const std::vector<Block>& members : classes) {
    merged.push_back(members.size() == 1
                         ? members.front()
                         : Reduce(members, *MakeRowReducer(context, members.front(), members), true));
  }
  return merged;
}

Block AggregateRequest::Reduce(const std::vector<Block>& blocks, const Reducer& reducer,
                               bool drops_empty_groups) const {
  Block result = reducer.GetGroups();
  Summation summation{.output_shape = result.shape,
                      .max_row_count = reducer.GetMaxGroupSize(),
                      .has_one_row_per_input = reducer.HasOneRowPerBlock(),
                      .is_row_by_row = reducer.IsRowByRow(),
                      .table_row_count = CountRows(table.blocks),
                      .sum = [&](const std::vector<ValueId>& values) { return reducer.Sum(values); }};
  bool has_scanned = false;
  const bool prefers_scan = reducer.PrefersScanToCount();
  if (prefers_scan || reducer.CombinesByScan()) {
    summation.disjoin = [&](const std::vector<Condition>& conditions) -> std::optional<Condition> {
      // A count of at most one row is a single bit.
      if (reducer.HasOneRowPerBlock() && std::ranges::count(conditions, false, &Condition::is_false) == 1)
        return std::nullopt;
      if (reducer.CombinesByScan() &&
          !context.GetDecisions().ChooseBoolean({DecisionKind::kMethod, "segmented OR"},
                                                prefers_scan || HasManyLogicalMeasures(measures)))
        return std::nullopt;
      has_scanned = true;
      return DisjoinByScan(context, blocks, reducer, conditions);
    };
  } else {
    summation.disjoin = [&](const std::vector<Condition>& conditions) { return reducer.TestAny(conditions); };
  }
  std::vector<std::tuple<Alignment, size_t, Condition>> alignments;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const Block& block = blocks[index];
    const Condition applied = reducer.GetAppliedCondition(index);
    alignments.emplace_back(GetAlignment(block, secret_columns), block.space, applied);
    const size_t first_aligned = std::ranges::find(alignments, alignments.back()) - alignments.begin();
    summation.inputs.push_back({block.shape, GetMissingTerms(block.is_valid, applied), first_aligned});
  }
  const Condition has_rows =
      drops_empty_groups ? summation.TestAny(context, std::vector<Condition>(blocks.size())) : Condition{};
  result.is_valid = Conjoin(result.is_valid, has_rows);
  for (const Measure& measure : measures) {
    const bool is_combining = measure.kind == MeasureKind::kCombining;
    std::vector<SecretValue> values;
    values.reserve(blocks.size());
    for (const Block& block : blocks) {
      values.push_back(
          context.GetRows(block.shape)
              .Restrict(block.columns.at(measure.column.id), is_combining ? block.is_valid : Condition{}));
      // A term that the reducer applies needs no mask, even if it is also one of the value's.
      if (!is_combining)
        values.back().not_null =
            GetMissingTerms(values.back().not_null, reducer.GetAppliedCondition(values.size() - 1));
    }
    if (IsFoundByChecksums(*this, measure, blocks, reducer)) {
      result.columns[measure.column.id] = FindCommonValue(context, blocks, values);
      continue;
    }
    SecretValue& value = result.columns[measure.column.id] =
        is_combining ? CombineMeasure(context, measure, values, reducer)
                     : SumMeasure(context, measure, values, summation, !group_columns.empty());
    if (!value.constant && (measure.kind == MeasureKind::kSum || measure.kind == MeasureKind::kCount ||
                            (is_combining && IsZeroWhereNull(value))))
      value.zero_unless = Conjoin(value.zero_unless, has_rows);
  }
  if (has_scanned) context.AddStep("secret: test the groups' conditions by a segmented OR");
  return result;
}

}  // namespace tercet
