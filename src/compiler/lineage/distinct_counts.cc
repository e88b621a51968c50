#include "compiler/lineage/distinct_counts.h"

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

  // What each entity adds to `count`.
  ExpressionPtr AddCount(const AggregateCall& count) {
    if (!CountsKey(count)) return AddCall(count, kBigintType);
    return MakeCast(IsPositive(AddCall({.function = kCountStar, .filter = count.filter}, kBigintType)),
                    kBigintType);
  }

  // `source` as seen from these rows. One value of each of its identifiers stands for an entity's rows,
  // unless it has more values than the key, as a loan's ID has.
  HiddenSource AddSource(const HiddenSource& source, const PlanPtr& input, PlanAnalyzer& analyzer) {
    HiddenSource entities;
    if (source.is_foreign)
      entities.is_foreign =
          IsPositive(AddCall({.function = kCountStar, .filter = source.is_foreign}, kBigintType));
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

  PlanPtr BuildNode(const PlanPtr& input) const { return MakeNode(aggregate_, {input}, columns_); }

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

}  // namespace

PlanPtr JoinEntityCounts(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups,
                         const SummedRows& rows, const ExpressionPtr& key,
                         const std::vector<AggregateCall>& counts, PlanAnalyzer& analyzer, ColumnId& next_id,
                         std::vector<ExpressionPtr>& violations) {
  EntityRows entity_rows(groups, key, next_id);
  std::vector<Summand> weights;
  ColumnSet key_weight_columns;
  for (const AggregateCall& count : counts) {
    weights.push_back({.value = entity_rows.AddCount(count)});
    if (entity_rows.CountsKey(count)) key_weight_columns.merge(GetColumns(weights.back().value));
  }
  std::vector<HiddenSource> sources;
  sources.reserve(rows.sources.size());
  for (const HiddenSource& source : rows.sources)
    sources.push_back(entity_rows.AddSource(source, rows.plan, analyzer));
  const PlanPtr entities = entity_rows.BuildNode(rows.plan);

  std::vector<ExpressionPtr> labels = MakeColumns(entities->columns);
  labels.resize(groups.size());
  CellCounter counter(std::move(labels), entities, analyzer, next_id);
  const ExpressionPtr entity = MakeColumn(entities->columns[groups.size()]);
  for (const Division& division : ListDivisions(weights, kMaxCountsWithDistinct)) {
    if (division.value_count == 1 || !Intersects(GetColumns(division.amount), key_weight_columns)) continue;
    std::vector<ExpressionPtr> tests;
    for (const HiddenSource& source : sources)
      counter.AppendViolations(division.is_nonzero, source, /*needs_three_rows=*/false, tests);
    // The rows without a key belong to other entities, and are a cell of the distinct count.
    const ExpressionPtr lacks_key = MakeConjunction({division.is_nonzero, MakePredicate(kIsNull, {entity})});
    violations.push_back(
        MakeConjunction({MakeDisjunction(tests), counter.CompareCount(kEqual, lacks_key, 0)}));
  }
  return counter.JoinByGroups(plan);
}

}  // namespace tercet
