#include "compiler/lineage/distinct_counts.h"

#include <algorithm>

#include "compiler/lineage/cell_counter.h"
#include "compiler/lineage/divisions.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

ExpressionPtr IsPositive(const ExpressionPtr& count) {
  return MakePredicate(kGreater, {count, MakeConstant(BigInt(0), kBigintType)});
}

// The aggregate with one row per group and key.
class EntityRows {
 public:
  EntityRows(std::vector<ExpressionPtr> groups, const ExpressionPtr& key, ColumnId& next_id)
      : aggregate_{std::move(groups)}, key_(key), next_id_(next_id) {
    aggregate_.groups.push_back(key);
    for (const ExpressionPtr& group : aggregate_.groups) columns_.push_back({next_id_++, group->type});
  }

  bool CountsKey(const AggregateCall& count) const {
    return count.is_distinct && AreEqual(count.arguments[0], key_);
  }

  ExpressionPtr CountRows(const ExpressionPtr& condition) {
    return AddCall({.function = kCountStar, .filter = condition}, kBigintType);
  }

  // What each entity adds to `count`.
  ExpressionPtr AddCount(const AggregateCall& count) {
    if (!CountsKey(count)) return AddCall(count, kBigintType);
    return MakeCast(IsPositive(CountRows(count.filter)), kBigintType);
  }

  ExpressionPtr AddSum(const AggregateCall& sum) { return AddCall(sum, GetSumType(sum.arguments[0]->type)); }

  // `source` as seen from these rows. One value of each of its identifiers stands for an entity's rows,
  // unless it has more values than the key, as a loan's ID has.
  HiddenSource AddSource(const HiddenSource& source, const PlanPtr& input, PlanAnalyzer& analyzer) {
    HiddenSource entities;
    if (source.is_foreign) entities.is_foreign = IsPositive(CountRows(source.is_foreign));
    for (const ColumnId column : source.entity_columns) {
      if (column == key_->column ||
          analyzer.GetDistinctBound(input, {column}) > analyzer.GetDistinctBound(input, {key_->column}))
        continue;
      const ExpressionPtr value = ShortenKey(MakeColumn(FindColumn(input, column)));
      entities.entity_columns.insert(
          AddCall({.function = kMin, .arguments = {value}, .filter = source.is_foreign}, value->type)
              ->column);
    }
    return entities;
  }

  ExpressionPtr GetKey() const { return MakeColumn(columns_[aggregate_.groups.size() - 1]); }

  // A counter of the entities of each group. No call can be added afterwards.
  CellCounter CountEntities(const PlanPtr& input, PlanAnalyzer& analyzer) const {
    std::vector<ExpressionPtr> labels = MakeColumns(columns_);
    labels.resize(aggregate_.groups.size() - 1);
    return {std::move(labels), MakeNode(aggregate_, {input}, columns_), analyzer, next_id_};
  }

 private:
  ExpressionPtr AddCall(AggregateCall call, const SqlType& type) {
    if (call.filter && IsConstant(call.filter, 1)) call.filter = nullptr;
    aggregate_.calls.push_back(std::move(call));
    return MakeColumn(columns_.emplace_back(next_id_++, type));
  }

  Aggregate aggregate_;
  std::vector<PlanColumn> columns_;
  const ExpressionPtr key_;
  ColumnId& next_id_;
};

// All sums and differences of the counts and summed flags of `cells` that include a distinct count of the
// key. ListCells admits at most kMaxCountsWithDistinct of those, unless `cells.has_many_counts`.
std::vector<Division> ListSignedSums(EntityRows& entity_rows, const Cells& cells) {
  std::vector<Summand> weights;
  ColumnSet key_weight_columns;
  for (const AggregateCall& count : cells.counts) {
    weights.push_back({.value = entity_rows.AddCount(count)});
    if (entity_rows.CountsKey(count)) key_weight_columns.merge(GetColumns(weights.back().value));
  }
  for (const AggregateCall& sum : cells.flags.sums) weights.push_back({.value = entity_rows.AddSum(sum)});
  std::vector<Division> divisions = ListDivisions(weights, kMaxCountsWithDistinct);
  std::erase_if(divisions, [&](const Division& division) {
    return division.value_count == 1 || !Intersects(GetColumns(division.amount), key_weight_columns);
  });
  return divisions;
}

// Holds if `sum` rests on one entity of `sources`.
ExpressionPtr TestSignedSum(const Division& sum, const ExpressionPtr& key,
                            const std::vector<HiddenSource>& sources, CellCounter& counter) {
  std::vector<ExpressionPtr> tests;
  for (const HiddenSource& source : sources)
    counter.AppendViolations(sum.is_nonzero, source, /*needs_three_rows=*/false, tests);
  // The rows without a key belong to other entities, and are a cell of the distinct count.
  const ExpressionPtr lacks_key = MakeConjunction({sum.is_nonzero, MakePredicate(kIsNull, {key})});
  return MakeConjunction({MakeDisjunction(tests), counter.CompareCount(kEqual, lacks_key, 0)});
}

CellCounter TestRepeatedRows(EntityRows& entity_rows, const std::vector<HiddenSource>& sources,
                             const Cells& cells, const PlanPtr& input, PlanAnalyzer& analyzer,
                             std::vector<ExpressionPtr>& violations) {
  const ExpressionPtr one = MakeConstant(BigInt(1), kBigintType);
  const AggregateCall& distinct = *std::ranges::find(cells.counts, true, &AggregateCall::is_distinct);
  const ExpressionPtr is_repeated = MakePredicate(kGreater, {entity_rows.CountRows(distinct.filter), one});
  const ExpressionPtr has_one_row = MakePredicate(kEqual, {entity_rows.CountRows(nullptr), one});
  std::vector<ExpressionPtr> is_in_cell = cells.count_cells;
  for (ExpressionPtr& cell : is_in_cell) {
    if (!IsConstant(cell, 0)) cell = IsPositive(entity_rows.CountRows(cell));
  }
  CellCounter counter = entity_rows.CountEntities(input, analyzer);
  for (const HiddenSource& source : sources) {
    const CellSize repeated = counter.MeasureCell(is_repeated, source);
    violations.push_back(repeated.is_small);
    violations.push_back(
        MakeConjunction({repeated.has_rows, counter.TestCountCells(is_in_cell, source, has_one_row)}));
  }
  return counter;
}

}  // namespace

PlanPtr JoinEntityCounts(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups,
                         const SummedRows& rows, const ExpressionPtr& key, const Cells& cells,
                         PlanAnalyzer& analyzer, ColumnId& next_id, std::vector<ExpressionPtr>& violations) {
  EntityRows entity_rows(groups, key, next_id);
  std::vector<HiddenSource> sources;
  sources.reserve(rows.sources.size());
  for (const HiddenSource& source : rows.sources)
    sources.push_back(entity_rows.AddSource(source, rows.plan, analyzer));
  if (cells.has_many_counts)
    return TestRepeatedRows(entity_rows, sources, cells, rows.plan, analyzer, violations).JoinByGroups(plan);
  const std::vector<Division> sums = ListSignedSums(entity_rows, cells);
  CellCounter counter = entity_rows.CountEntities(rows.plan, analyzer);
  for (const Division& sum : sums)
    violations.push_back(TestSignedSum(sum, entity_rows.GetKey(), sources, counter));
  return counter.JoinByGroups(plan);
}

}  // namespace tercet
