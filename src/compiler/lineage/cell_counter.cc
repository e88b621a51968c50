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

// The extremes of a string cost five times those of its hash. A collision can only withhold an answer, with a
// probability of 2^-32 for a cell of two entities.
ExpressionPtr ShortenKey(const ExpressionPtr& key) {
  if (IsExactType(key->type)) return key;
  const SqlType type = ParseType("UBIGINT");
  return MakeFunction(kModulo, {MakeFunction(kHash, {key}, type), MakeConstant(BigInt(1) << 32, type)}, type);
}

}  // namespace

CellCounter::CellCounter(const PlanPtr& plan, PlanPtr input, PlanAnalyzer& analyzer, ColumnId& next_id)
    : aggregate_(std::get<Aggregate>(plan->op)),
      columns_(plan->columns),
      input_(std::move(input)),
      analyzer_(analyzer),
      next_id_(next_id) {}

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
