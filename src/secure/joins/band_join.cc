// Evaluates a join on equalities and one interval without forming pairs, if only the existence of a probe
// row's matches is needed, or sums over them.
#include "secure/equality_key.h"
//
// One sort orders the values of one side and the interval ends of the other by key and value. Sums over the
// build rows that sort earlier return to the probe rows, and their difference is the sum over the matches. No
// other column moves. It opens only what RowSort opens.
#include <fmt/format.h>

#include <algorithm>

#include "mpc/planning/quotient.h"
#include "plan/analysis/magnitude_sum.h"
#include "plan/band_condition.h"
#include "secure/joins/index_lookup.h"
#include "secure/joins/join_keys.h"
#include "secure/operators/row_operators.h"
#include "secure/sorted_gather.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// The columns of an event, beside its key. The second orders equal values.
constexpr ColumnId kValueColumn = 0;
constexpr ColumnId kTieOrderColumn = 1;

// The sorted events of the probe blocks, then of the build blocks. The events of one block are consecutive.
struct SortedEvents {
  std::vector<Block> events;
  InterleavedRows order;
};

class BandJoin final : public JoinMethod {
 public:
  BandJoin(const JoinRequest& request, BandCondition band)
      : request_(request),
        context_(request.context),
        builder_(context_.GetBuilder()),
        condition_(std::move(band.sweep)),
        residuals_(std::move(band.residuals)),
        class_columns_(band.class_columns.begin(), band.class_columns.end()),
        summed_columns_(request.node->GetIf<Join>()->summed_matches.value_or(SummedMatches()).sums),
        probe_event_count_(condition_.HasOneProbeValue() ? 1 : 2),
        build_event_count_(3 - probe_event_count_),
        scope_(request.GetSortScope()) {}

  size_t CountClasses() const { return CountDenseGroups(request_.build.blocks, class_columns_); }

  JoinEstimate EstimateCost() const override {
    const uint64_t row_count = probe_event_count_ * CountRows(request_.probe.blocks) +
                               build_event_count_ * CountRows(request_.build.blocks);
    return {.cost = EstimateSort(row_count, request_.GetKeyBitWidth() + kValueBitWidth) +
                    2 * CountClasses() * EstimatePermutation(row_count, request_.GetPayloadBitWidth()),
            .pair_count = CountRows(request_.probe.blocks) *
                          (request_.node->GetIf<Join>()->summed_matches ? CountClasses() : 1),
            .keeps_probe_index = true};
  }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result{
        .residuals = residuals_,
        .keeps_probe_index = true,
        .method = fmt::format("by sums over the sorted interval ends of {} and {} rows{}",
                              CountRows(request_.probe.blocks), CountRows(request_.build.blocks),
                              scope_ == RowScope::kPartition ? ", in each partition" : "")};
    for (const Block& probe : request_.probe.blocks) result.blocks.push_back({probe});
    const SortedEvents sorted = SortEvents();
    std::vector<Block> build_blocks = request_.build.blocks;
    for (size_t index = 0; index < build_blocks.size(); ++index) build_blocks[index].space = index;
    for (const UniqueSubset& subset :
         SubsetPlan{class_columns_}.FormSubsets(context_, std::move(build_blocks))) {
      std::vector<Block> matches = CombineMatches(sorted, subset);
      for (size_t index = 0; index < matches.size(); ++index)
        result.blocks[index].candidates.push_back(std::move(matches[index]));
    }
    return result;
  }

 private:
  static constexpr uint64_t kValueBitWidth = 16;  // of a date

  SortedEvents SortEvents() const {
    const JoinKeys keys = AppendJoinKeys(request_, scope_);
    std::vector<Block> events;
    for (const size_t side : {0, 1}) {
      for (const Block& block : keys.sides[side]) AddEvents(block, keys.columns, side == 0, events);
    }
    return {events,
            {context_, events, scope_, [&](const Block& rows) { return BuildEventKey(rows, keys.columns); }}};
  }

  // By probe block: one row for all matches of a row in `subset`, whose spaces are indexes of build blocks.
  std::vector<Block> CombineMatches(const SortedEvents& sorted, const UniqueSubset& subset) const {
    const std::vector<Condition> has_match = TestMatches(sorted, subset);
    std::vector<Block> matches;
    for (const Block& probe : request_.probe.blocks) {
      const size_t index = matches.size();
      matches.push_back(
          {probe.shape, Conjoin(sorted.events[index * probe_event_count_].is_valid, has_match[index])});
    }
    for (const PlanColumn& column : request_.build_plan->columns) {
      if (summed_columns_.contains(column.id)) {
        SumColumn(sorted, subset, column, matches);
        continue;
      }
      // No operator reads the other columns. A constant would claim that all matches have its value.
      const bool is_class_column = std::ranges::count(class_columns_, column.id) > 0;
      for (Block& block : matches) {
        block.columns[column.id] = is_class_column ? subset.front().columns.at(column.id)
                                                   : context_.GetRows(block.shape)
                                                         .Reencode(MakeConstantValue({}, column.type),
                                                                   UniteColumnBounds(subset, column.id));
      }
    }
    return matches;
  }

  void SumColumn(const SortedEvents& sorted, UniqueSubset subset, const PlanColumn& column,
                 std::vector<Block>& matches) const {
    for (Block& block : subset)
      block.is_valid = Conjoin(block.is_valid, block.columns.at(column.id).not_null);
    const std::vector<Condition> has_value = TestMatches(sorted, subset);
    const std::vector<ValueId> sums = SumMatches(sorted, subset, [&](const Block& block) {
      const RowOperations rows = context_.GetRows(block.shape);
      return rows.GetArithmetic(rows.Mask(block.columns.at(column.id), block.is_valid));
    });
    const BigInt total =
        ComputeMagnitudeSum(request_.build_plan, MakeColumn(column), false, context_.GetAnalyzer());
    const Range row_range = UniteRanges(UniteColumnBounds(subset, column.id).range, {0, 1});
    const Range range{std::max<BigInt>(row_range.minimum * GetMaxMatchCount(), -total),
                      std::min<BigInt>(row_range.maximum * GetMaxMatchCount(), total + 1)};
    for (size_t index = 0; index < matches.size(); ++index) {
      // An exact extension of the ring keeps the permutations as narrow as `range`.
      SecretValue& value = matches[index].columns[column.id] =
          MakeArithmeticValue(AddApproximateQuotient(builder_, sums[index], range, 0), column.type, range);
      value = context_.GetRows(matches[index].shape)
                  .Restrict(value, GetMissingTerms(has_value[index], matches[index].is_valid));
    }
  }

  uint64_t GetMaxMatchCount() const {
    return context_.GetAnalyzer().GetGroupSizeBound(request_.build_plan,
                                                    GetPlainColumns(condition_.keys.right));
  }

  // By probe block. Arbitrary where the probe's event is invalid.
  std::vector<Condition> TestMatches(const SortedEvents& sorted, const UniqueSubset& subset) const {
    const auto get_indicator = [&](const Block& block) {
      return context_.GetIndicator(block.shape, block.is_valid);
    };
    std::vector<Condition> conditions;
    for (const ValueId count : SumMatches(sorted, subset, get_indicator))
      conditions.push_back(
          context_.GetRows(builder_.GetShape(count)).TestNonzero(count, {0, GetMaxMatchCount()}));
    return conditions;
  }

  // By probe block. `get_weight` gives an arithmetic value that is zero in the invalid rows of its argument.
  std::vector<ValueId> SumMatches(const SortedEvents& sorted, const UniqueSubset& subset,
                                  const std::function<ValueId(const Block&)>& get_weight) const {
    const size_t first_build_event = request_.probe.blocks.size() * probe_event_count_;
    std::map<size_t, ValueId> weights;
    for (Block block : subset) {
      const size_t event = first_build_event + block.space * build_event_count_;
      block.is_valid = Conjoin(block.is_valid, sorted.events[event].is_valid);
      const ValueId weight = weights[event] = get_weight(block);
      if (build_event_count_ == 2) weights[event + 1] = builder_.AddLinear({{-1, weight}});
    }
    const std::vector<ValueId> prefixes = sorted.order.SumEarlierRows(weights);
    std::vector<ValueId> sums;
    for (size_t event = 0; event < first_build_event; event += probe_event_count_)
      sums.push_back(probe_event_count_ == 1
                         ? prefixes[event]
                         : SubtractVectors(builder_, prefixes[event], prefixes[event + 1]));
    return sums;
  }

  // A row is valid if it can match: it has no NULL, and its interval is not empty. Event 0 of each side
  // counts the build rows that satisfy the first inequality, and event 1 those that fail the second.
  void AddEvents(const Block& block, const std::vector<ColumnId>& key, bool is_probe,
                 std::vector<Block>& events) const {
    const size_t operand = is_probe ? 1 : 0;
    const size_t event_count = is_probe ? probe_event_count_ : build_event_count_;
    const std::vector<ExpressionPtr>& inequalities = condition_.inequalities;
    Block event{block.shape, TestCanMatch(context_, block)};
    for (const ColumnId column : key) event.columns[column] = block.columns.at(column);
    const ExpressionPtr can_match =
        event_count == 1
            ? MakePredicate(Function::kIsNotNull, {inequalities[0]->arguments[operand]})
            : MakePredicate(
                  std::ranges::all_of(inequalities, IsInclusive) ? Function::kLessEqual : Function::kLess,
                  {inequalities[operand]->arguments[operand], inequalities[1 - operand]->arguments[operand]});
    event.is_valid = Conjoin(event.is_valid, context_.TestConjuncts(block, {can_match}));
    for (size_t index = 0; index < event_count; ++index) {
      const bool is_build_first = IsInclusive(inequalities[index]) == (index == 0);
      const int tie_order = event_count == 1 ? 1 : is_build_first == is_probe ? 2 : 0;
      event.columns[kValueColumn] = context_.Evaluate(block, inequalities[index]->arguments[operand]);
      event.columns[kTieOrderColumn] = MakeConstantValue(BigInt(tie_order), kBigintType);
      events.push_back(event);
    }
  }

  ValueId BuildEventKey(const Block& events, const std::vector<ColumnId>& keys) const {
    const RowOperations rows = context_.GetRows(events.shape);
    return rows.ConcatenateBits({rows.GetSortKey(events.columns.at(kTieOrderColumn)),
                                 rows.GetSortKey(events.columns.at(kValueColumn)),
                                 BuildEqualityKey(context_, events, keys, scope_)});
  }

  const JoinRequest& request_;
  SecureContext& context_;
  ProgramBuilder& builder_;
  SweepCondition condition_;
  std::vector<ExpressionPtr> residuals_;
  std::vector<ColumnId> class_columns_;
  ColumnSet summed_columns_;
  size_t probe_event_count_;  // per row
  size_t build_event_count_;
  RowScope scope_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanBandJoin(const JoinRequest& request) {
  if (request.probe_side != 0) return nullptr;
  // The side with the interval's ends has two events per row.
  const size_t smaller_side = CountRows(request.probe.blocks) < CountRows(request.build.blocks) ? 0 : 1;
  std::optional<BandCondition> band =
      ParseBandCondition(request.node, request.context.GetAnalyzer(), smaller_side);
  if (!band) return nullptr;
  auto method = std::make_unique<BandJoin>(request, std::move(*band));
  // A block's column can be nullable where the plan's is not.
  return method->CountClasses() <= 2 * kMaxBandClasses ? std::move(method) : nullptr;
}

}  // namespace tercet
