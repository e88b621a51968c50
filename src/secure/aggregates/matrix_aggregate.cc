#include "secure/aggregates/matrix_aggregate.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/aggregates/block_pair_sums.h"
#include "secure/aggregates/pair_polynomial.h"
#include "secure/expressions/exact_arithmetic.h"
#include "secure/joins/index_lookup.h"
#include "secure/operators/measure.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"

namespace tercet {
namespace {

using Inputs = std::array<SecretTable, 2>;
using PairsByGroup = std::map<SqlRow, std::vector<BlockPair>>;

bool LiesInSeveralParts(const SecretTable& table) {
  return table.index != nullptr && !HasOneSpace(table.blocks) &&
         std::ranges::count(table.blocks, table.index->GetGroupSpace(), &Block::space) == 0;
}

// Splits the blocks of `inputs` until `columns` are constant in each. False if a column has too many values.
bool MakeColumnsConstant(const SecureContext& context, const ColumnSet& columns, Inputs& inputs) {
  for (SecretTable& input : inputs) {
    std::vector<ColumnId> secret_columns;
    for (const auto& [column, value] : input.blocks.front().columns) {
      if (!columns.contains(column)) continue;
      if (value.type.kind == TypeKind::kDouble) return false;
      if (!IsConstantPerBlock(input.blocks, column)) secret_columns.push_back(column);
    }
    if (CountDenseGroups(input.blocks, secret_columns) > kMaxSplitCount) return false;
    for (const ColumnId column : secret_columns) input.blocks = SplitByValue(context, input.blocks, column);
  }
  return inputs[0].blocks.size() * inputs[1].blocks.size() <= kMaxCandidateBlocks;
}

// The pairs of blocks whose constants satisfy `conjuncts`. Empty if constants do not decide a conjunct or a
// group.
PairsByGroup GroupBlockPairs(SecureContext& context, const Inputs& inputs,
                             const std::vector<ExpressionPtr>& conjuncts,
                             const std::vector<ExpressionPtr>& groups) {
  const ConstantMatcher matcher(context, MakeConjunction(conjuncts), inputs[0].blocks, inputs[1].blocks);
  if (!std::ranges::all_of(conjuncts,
                           [&](const ExpressionPtr& conjunct) { return matcher.Decides(conjunct); }))
    return {};
  PairsByGroup pairs;
  for (size_t left = 0; left < inputs[0].blocks.size(); ++left) {
    const auto& left_columns = inputs[0].blocks[left].columns;
    for (size_t right = 0; right < inputs[1].blocks.size(); ++right) {
      if (!matcher.CanMatch(left, right)) continue;
      SqlRow values;
      for (const ExpressionPtr& group : groups) {
        Block constants;
        for (const ColumnId column : GetColumns(group))
          constants.columns[column] =
              (left_columns.contains(column) ? left_columns : inputs[1].blocks[right].columns).at(column);
        const std::optional<SqlValue> value = context.Evaluate(constants, group).constant;
        if (!value || group->type.kind == TypeKind::kDouble) return {};
        values.push_back(*value);
      }
      pairs[values].push_back({left, right});
    }
  }
  return pairs;
}

// Evaluates the polynomials of `factorizer` on the blocks of `inputs`.
struct FactorEvaluator {
  // The product of the atoms of `monomial` in the valid rows of `block`, else zero. One plane if it has no
  // value.
  ValueId EvaluateFactor(const Block& block, const Monomial& monomial) const {
    const RowOperations rows = context.GetRows(block.shape);
    Condition condition = block.is_valid;
    for (const size_t atom : monomial.conditions) {
      const ExpressionPtr& expression = factorizer.GetAtom(atom);
      // The terms of `not_null` show that a masked value needs no further mask.
      condition = Conjoin(condition, IsCallOf(expression, {Function::kIsNotNull})
                                         ? context.Evaluate(block, expression->arguments.front()).not_null
                                         : rows.TestTrue(context.Evaluate(block, expression)));
    }
    std::optional<SecretValue> product;
    for (const size_t atom : monomial.values) {
      const SecretValue value = context.Evaluate(block, factorizer.GetAtom(atom));
      product = product ? MultiplyValues(rows, *product, value, kHugeintType) : value;
    }
    return product ? GetSummand(context, block.shape, *product, condition)
                   : rows.GetBit(context.DropImpliedTerms(condition));
  }

  std::vector<FactorProduct> EvaluatePolynomial(const PairPolynomial& polynomial) const {
    std::vector<FactorProduct> products;
    for (const auto& [monomial, coefficient] : polynomial.value()) {
      FactorProduct& product = products.emplace_back(FactorProduct{coefficient});
      for (const size_t side : {0, 1}) {
        const Monomial factor = factorizer.SelectSide(monomial, side);
        for (const Block& block : inputs[side].blocks)
          product.factors[side].push_back(EvaluateFactor(block, factor));
      }
    }
    return products;
  }

  SecureContext& context;
  const Inputs& inputs;
  const PairFactorizer& factorizer;
};

// The polynomial of the number of pairs; then for each call those of its number of values, and of its result.
std::vector<PairPolynomial> ExpandCalls(PairFactorizer& factorizer, const std::vector<AggregateCall>& calls,
                                        const PairPolynomial& is_match) {
  std::vector<PairPolynomial> polynomials = {is_match};
  for (const AggregateCall& call : calls) {
    AggregateCall count = call;
    if (call.function == Function::kSum) count.function = Function::kCount;
    polynomials.push_back(MultiplyPolynomials(is_match, factorizer.ExpandCall(count)));
    polynomials.push_back(MultiplyPolynomials(is_match, factorizer.ExpandCall(call)));
  }
  return polynomials;
}

class MatrixAggregate {
 public:
  // `polynomials` are those of ExpandCalls.
  MatrixAggregate(SecureContext& context, const FactorEvaluator& evaluator, PlanPtr node,
                  const PairsByGroup& pairs, const std::vector<PairPolynomial>& polynomials)
      : context_(context),
        node_(std::move(node)),
        pair_sums_(context_.GetBuilder(), evaluator.inputs,
                   {std::views::values(pairs).begin(), std::views::values(pairs).end()}) {
    const auto count_rows = [&](size_t side, size_t block) {
      return evaluator.inputs[side].blocks[block].shape.GetTotalRowCount();
    };
    for (const auto& [values, members] : pairs) {
      groups_.push_back(values);
      BigInt pair_count = 0;
      for (const auto& [left, right] : members)
        pair_count += std::min(count_rows(0, left), count_rows(1, right));
      count_range_.maximum = std::max(count_range_.maximum, pair_count);
    }
    for (const PairPolynomial& polynomial : polynomials)
      sums_.emplace_back(evaluator.EvaluatePolynomial(polynomial), count_range_.GetBitWidth());
    for (const auto& [call, column] : ListCalls(node_)) {
      Range& range =
          result_ranges_.emplace_back(context_.GetAnalyzer().GetColumnBounds(node_).at(column.id).range);
      range.minimum = std::min<BigInt>(range.minimum, 0);
      range.maximum =
          IsCount(call) ? std::min(range.maximum, count_range_.maximum) : std::max<BigInt>(range.maximum, 0);
      sums_[2 * result_ranges_.size()].second = range.GetBitWidth();
    }
  }

  Cost EstimateCost() const { return pair_sums_.EstimateCost(sums_); }

  // The cost of forming `pair_count` pairs and aggregating them instead.
  Cost EstimatePairCost(uint64_t pair_count) const {
    uint64_t bit_width = 0;
    for (const Range& range : result_ranges_) bit_width += range.GetBitWidth();
    return EstimateMask(pair_count, std::max<uint64_t>(bit_width, count_range_.GetBitWidth()));
  }

  SecretTable EmitGroups() const {
    ProgramBuilder& builder = context_.GetBuilder();
    const RowOperations rows = context_.GetRows({1, groups_.size()});
    const auto sum = [&](size_t index) { return pair_sums_.SumProducts(sums_[index].first); };
    const size_t group_column_count = groups_.front().size();
    Block result{.shape = rows.GetShape()};
    if (group_column_count > 0) result.is_valid = rows.TestNonzero(sum(0), count_range_);
    for (size_t index = 0; index < group_column_count; ++index) {
      std::vector<SqlValue> values;
      values.reserve(groups_.size());
      for (const SqlRow& group : groups_) values.push_back(group[index]);
      result.columns[node_->columns[index].id] =
          MakePublicValue(builder, result.shape, node_->columns[index].type, values);
    }
    for (size_t index = 0; index < result_ranges_.size(); ++index) {
      const PlanColumn& column = node_->columns[group_column_count + index];
      SecretValue& value = result.columns[column.id] =
          RestartRing(rows, MakeArithmeticValue(sum(2 * index + 2), column.type, result_ranges_[index]));
      if (IsCount(node_->GetIf<Aggregate>()->calls[index])) continue;
      value.zero_unless = rows.TestNonzero(sum(2 * index + 1), count_range_);
      value = rows.Restrict(value, GetMissingTerms(value.zero_unless, result.is_valid));
    }
    context_.AddStep(fmt::format("secret: aggregate into {} possible groups by a matrix product in tiles",
                                 groups_.size()));
    return {.blocks = {result}};
  }

 private:
  SecureContext& context_;
  PlanPtr node_;
  BlockPairSums pair_sums_;
  std::vector<SqlRow> groups_;
  Range count_range_{0, 0};                                          // of the pairs of one group
  std::vector<Range> result_ranges_;                                 // by call
  std::vector<std::pair<std::vector<FactorProduct>, size_t>> sums_;  // by polynomial, with its bit width
};

// The fewest pairs that a join method forms.
uint64_t CountFormedPairs(const JoinRequest& request) {
  uint64_t pair_count = UINT64_MAX;
  for (const auto plan_method : {PlanIndexJoin, PlanGroupJoin, PlanPairJoin}) {
    if (const std::unique_ptr<JoinMethod> method = plan_method(request))
      pair_count = std::min(pair_count, method->EstimateCost().pair_count);
  }
  return pair_count;
}

// Null if the method does not apply. `request` describes the join, and `key` its equalities on the index.
std::shared_ptr<MatrixAggregate> PlanMatrixAggregate(const PlanPtr& node, const JoinRequest& request,
                                                     const std::vector<KeyPair>& key) {
  // Factors and groups are also evaluated outside the pairs, so their errors must not reach the query (I9).
  SecureContext context = request.context;
  const Aggregate& aggregate = *node->GetIf<Aggregate>();
  Inputs inputs = {request.probe, request.build};
  for (const KeyPair& pair : key) {
    for (size_t side = 0; !pair.matches_nulls && side < inputs.size(); ++side) {
      for (Block& block : inputs[side].blocks)
        block.is_valid =
            Conjoin(block.is_valid, context.Evaluate(block, side == 0 ? pair.probe : pair.build).not_null);
    }
  }
  PairFactorizer factorizer(GetColumns(request.probe_plan));
  PairPolynomial is_match = factorizer.ExpandIsNotNull(MakeBoolean(true));
  std::vector<ExpressionPtr> block_conjuncts;
  ColumnSet constant_columns;
  for (const ExpressionPtr& conjunct : request.MakeCandidates(key, "").residuals) {
    const PairPolynomial is_true =
        request.constants.Decides(conjunct) ? std::nullopt : factorizer.ExpandIsTrue(conjunct);
    if (is_true) {
      is_match = MultiplyPolynomials(is_match, is_true);
    } else {
      constant_columns.merge(GetColumns(block_conjuncts.emplace_back(conjunct)));
    }
  }
  for (const ExpressionPtr& group : aggregate.groups) constant_columns.merge(GetColumns(group));
  const std::vector<PairPolynomial> polynomials = ExpandCalls(factorizer, aggregate.calls, is_match);
  if (!std::ranges::all_of(polynomials, &PairPolynomial::has_value) ||
      !MakeColumnsConstant(context, constant_columns, inputs))
    return nullptr;
  const PairsByGroup pairs = GroupBlockPairs(context, inputs, block_conjuncts, aggregate.groups);
  if (pairs.empty()) return nullptr;
  const auto matrix = std::make_shared<MatrixAggregate>(
      request.context, FactorEvaluator{context, inputs, factorizer}, node, pairs, polynomials);
  return context.GetErrors().size() == request.context.GetErrors().size() ? matrix : nullptr;
}

}  // namespace

std::function<SecretTable()> ChooseMatrixAggregate(SecureContext& context, const PlanPtr& node,
                                                   const SecretTable& left, const SecretTable& right,
                                                   const RowUses& uses) {
  const PlanPtr& join = node->inputs.front();
  if (join->GetIf<Join>()->type != JoinType::kInner || !LiesInSeveralParts(left) ||
      !LiesInSeveralParts(right) || !std::ranges::all_of(GetExpressions(node->op), CanRelocate) ||
      !CanRelocate(join->GetIf<Join>()->condition) ||
      (!left.index->IsKnownWithDistinctKeys() && !left.index->HasTileSupplier()))
    return nullptr;
  const JoinOptions options{.uses = uses};
  const JoinRequest request(context, join, left, right, 0, options);
  const std::optional<std::vector<KeyPair>> key = FindIndexKey(request);
  const std::shared_ptr<MatrixAggregate> matrix = key ? PlanMatrixAggregate(node, request, *key) : nullptr;
  if (!matrix) return nullptr;
  const uint64_t pair_count = CountFormedPairs(request);
  const Cost pair_cost = matrix->EstimatePairCost(
      std::min(pair_count, CountFormedPairs({context, join, right, left, 1, options})));
  if (context.ChooseMethod({{"pair_join", pair_cost}, {"matrix_aggregate", matrix->EstimateCost()}},
                           /*max_error_percent=*/50) == 0)
    return nullptr;
  context.AddStep("secret: join on the " + left.index->GetName() + ", without forming the pairs");
  return [matrix] { return matrix->EmitGroups(); };
}

}  // namespace tercet
