#include "compiler/lineage/cell_counter.h"

#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

ExpressionPtr AddConjunct(const ExpressionPtr& predicate, const ExpressionPtr& conjunct) {
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(predicate);
  conjuncts.push_back(conjunct);
  return MakeConjunction(std::move(conjuncts));
}

}  // namespace

// The extremes of a string cost five times those of its hash. A collision can only withhold an answer, with a
// probability of 2^-32 for a cell of two entities.
ExpressionPtr ShortenKey(const ExpressionPtr& key) {
  if (IsExactType(key->type)) return key;
  const SqlType type = ParseType("UBIGINT");
  return MakeFunction(kModulo, {MakeFunction(kHash, {key}, type), MakeConstant(BigInt(1) << 32, type)}, type);
}

ExpressionPtr MakeDisjunction(std::vector<ExpressionPtr> tests) {
  if (tests.empty()) return MakeBoolean(false);
  return tests.size() == 1 ? tests[0] : MakePredicate(kOr, std::move(tests));
}

CellCounter::CellCounter(const PlanPtr& plan, PlanPtr input, PlanAnalyzer& analyzer, ColumnId& next_id)
    : aggregate_(std::get<Aggregate>(plan->op)),
      columns_(plan->columns),
      input_(std::move(input)),
      analyzer_(analyzer),
      next_id_(next_id) {}

CellCounter::CellCounter(std::vector<ExpressionPtr> groups, PlanPtr input, PlanAnalyzer& analyzer,
                         ColumnId& next_id)
    : aggregate_{std::move(groups)}, input_(std::move(input)), analyzer_(analyzer), next_id_(next_id) {
  for (const ExpressionPtr& group : aggregate_.groups) columns_.push_back({next_id_++, group->type});
}

CellCounter CellCounter::AggregateByFirstGroups(size_t group_count) const {
  std::vector<ExpressionPtr> groups = MakeColumns(columns_);
  groups.resize(group_count);
  return {std::move(groups), BuildNode(), analyzer_, next_id_};
}

PlanPtr CellCounter::JoinByGroups(const PlanPtr& plan) const {
  std::vector<ExpressionPtr> equalities(aggregate_.groups.size());
  for (size_t index = 0; index < equalities.size(); ++index)
    equalities[index] =
        MakePredicate(kIsNotDistinctFrom, {MakeColumn(plan->columns[index]), MakeColumn(columns_[index])});
  return MakeJoin(JoinType::kInner, plan, BuildNode(), MakeConjunction(std::move(equalities)));
}

CellSize CellCounter::MeasureCell(const ExpressionPtr& cell, const HiddenSource& source) {
  std::vector<ExpressionPtr> violations;
  AppendViolations(cell, source, /*needs_three_rows=*/false, violations);
  const ExpressionPtr is_small =
      MakePredicate(kCoalesce, {MakeDisjunction(std::move(violations)), MakeBoolean(false)});
  const ExpressionPtr has_rows =
      CompareCount(kGreater, source.is_foreign ? AddConjunct(cell, source.is_foreign) : cell, 0);
  return {has_rows, is_small, AddConjunct(has_rows, MakePredicate(kNot, {is_small}))};
}

void CellCounter::AppendViolations(ExpressionPtr cell, const HiddenSource& source, bool needs_three_rows,
                                   std::vector<ExpressionPtr>& violations) {
  if (source.is_foreign) cell = AddConjunct(cell, source.is_foreign);
  if (needs_three_rows) violations.push_back(CompareCount(kEqual, cell, 2));
  bool covers_single_row = false;
  for (const ColumnId column : source.entity_columns) {
    const ExpressionPtr key = MakeColumn(FindColumn(input_, column));
    const ExpressionPtr is_single = CompareExtremes(kEqual, ShortenKey(key), cell);
    if (analyzer_.GetBounds(input_, key).is_nullable) {
      // The rows without a key belong to other entities.
      violations.push_back(
          AddConjunct(is_single, CompareCount(kEqual, AddConjunct(cell, MakePredicate(kIsNull, {key})), 0)));
    } else {
      violations.push_back(is_single);
      covers_single_row = true;
    }
  }
  if (covers_single_row) return;
  violations.push_back(source.row_key ? AddConjunct(CompareExtremes(kIsNotDistinctFrom, source.row_key, cell),
                                                    CompareCount(kGreater, cell, 0))
                                      : CompareCount(kEqual, cell, 1));
}

// Two large cells that differ only in one condition get different weights from any combination of the counts
// in which that condition matters. If each condition has such a pair, or one result in all rows, a
// combination therefore counts a large cell or gives all rows one weight, however small the other cells are.
ExpressionPtr CellCounter::TestCountCells(const std::vector<ExpressionPtr>& cells, const HiddenSource& source,
                                          const ExpressionPtr& is_witness) {
  std::vector<ExpressionPtr> has_rows(cells.size(), MakeBoolean(false));
  std::vector<ExpressionPtr> is_small = has_rows;
  std::vector<ExpressionPtr> is_large = has_rows;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (IsConstant(cells[index], 0)) continue;
    const CellSize size = MeasureCell(cells[index], source);
    has_rows[index] = size.has_rows;
    is_large[index] =
        (is_witness ? MeasureCell(AddConjunct(cells[index], is_witness), source) : size).is_large;
    is_small[index] = AddConjunct(size.has_rows, MakePredicate(kNot, {is_large[index]}));
  }
  std::vector<ExpressionPtr> lacks_pair;  // by condition
  for (size_t bit = 1; bit < cells.size(); bit *= 2) {
    std::vector<ExpressionPtr> pairs;
    std::vector<ExpressionPtr> has_false_rows;
    std::vector<ExpressionPtr> has_true_rows;
    for (size_t index = 0; index < cells.size(); ++index) {
      if ((index & bit) != 0) continue;
      pairs.push_back(MakeConjunction({is_large[index], is_large[index | bit]}));
      has_false_rows.push_back(has_rows[index]);
      has_true_rows.push_back(has_rows[index | bit]);
    }
    lacks_pair.push_back(MakeConjunction({MakeDisjunction(has_false_rows), MakeDisjunction(has_true_rows),
                                          MakePredicate(kNot, {MakeDisjunction(pairs)})}));
  }
  // Rows that all have one weight need a large cell too.
  lacks_pair.push_back(MakePredicate(kNot, {MakeDisjunction(is_large)}));
  return MakeConjunction({MakeDisjunction(is_small), MakeDisjunction(lacks_pair)});
}

ExpressionPtr CellCounter::CompareCount(Function comparison, const ExpressionPtr& cell, int row_count) {
  return MakePredicate(comparison, {AddCall({.function = kCountStar}, cell, kBigintType),
                                    MakeConstant(BigInt(row_count), kBigintType)});
}

// Each owner computes its extremes alone, whereas a distinct count would need an index of all keys.
ExpressionPtr CellCounter::CompareExtremes(Function comparison, const ExpressionPtr& key,
                                           const ExpressionPtr& cell) {
  return MakePredicate(comparison,
                       {AddCall({kMin, {key}}, cell, key->type), AddCall({kMax, {key}}, cell, key->type)});
}

ExpressionPtr CellCounter::AddCall(AggregateCall call, const ExpressionPtr& cell, const SqlType& type) {
  if (!IsConstant(cell, 1)) call.filter = cell;
  aggregate_.calls.push_back(std::move(call));
  return MakeColumn(columns_.emplace_back(next_id_++, type));
}

}  // namespace tercet
