// Decides a semi, anti or mark join on equalities and one interval, without forming pairs.
//
// One sort orders the values of one side and the interval ends of the other by key and value. Counts of the
// build rows that sort earlier return to the probe rows, and their difference is the number of matches. No
// other column moves. It opens only what RowSort opens.
#include <algorithm>
#include <format>
#include <numeric>

#include "plan/sweep_condition.h"
#include "secure/joins/slot_lookup.h"
#include "secure/sorted_gather.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

class BandJoin final : public JoinMethod {
 public:
  BandJoin(const JoinRequest& request, SweepCondition condition, std::vector<ExpressionPtr> residuals)
      : request_(request),
        context_(request.context),
        builder_(context_.GetBuilder()),
        condition_(std::move(condition)),
        residuals_(std::move(residuals)),
        probe_event_count_(condition_.HasOneProbeValue() ? 1 : 2),
        build_event_count_(3 - probe_event_count_),
        scope_(request.probe.is_copartitioned && request.build.is_copartitioned ? RowScope::kPartition
                                                                                : RowScope::kTable) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t row_count = probe_event_count_ * CountRows(request_.probe.blocks) +
                               build_event_count_ * CountRows(request_.build.blocks);
    return {.cost = EstimateSort(row_count, request_.GetKeyBitWidth() + request_.GetPayloadBitWidth()),
            .pair_count = CountRows(request_.probe.blocks),
            .keeps_probe_index = true};
  }

  JoinCandidates FindCandidates() const override {
    std::vector<Block> events;
    for (const Block& block : request_.probe.blocks) AddEvents(block, true, events);
    const size_t first_build_event = events.size();
    for (const Block& block : request_.build.blocks) AddEvents(block, false, events);
    const InterleavedRows order(context_, events, scope_,
                                [&](const Block& rows) { return BuildEventKey(rows); });

    JoinCandidates result{
        .keeps_probe_index = true,
        .method = std::format("by counts over the sorted interval ends of {} and {} rows{}",
                              CountRows(request_.probe.blocks), CountRows(request_.build.blocks),
                              scope_ == RowScope::kPartition ? ", in each partition" : "")};
    const uint64_t max_count =
        context_.GetAnalyzer().GetGroupSizeBound(request_.build_plan, GetPlainColumns(condition_.keys.right));
    for (const Block& probe : request_.probe.blocks) {
      std::map<size_t, ValueId> weights;
      for (size_t event = first_build_event; event < events.size(); ++event) {
        const auto [block, end] =
            std::div(static_cast<int>(event - first_build_event), static_cast<int>(build_event_count_));
        if (!CanMatch(context_, probe, request_.build.blocks[block], residuals_)) continue;
        weights[event] = builder_.AddLinear(
            {{end == 0 ? 1 : -1, context_.GetIndicator(events[event].shape, events[event].is_valid)}});
      }
      const size_t event = result.blocks.size() * probe_event_count_;
      ProbeBlock& block = result.blocks.emplace_back(ProbeBlock{.probe = probe});
      if (weights.empty()) continue;
      ValueId count = order.SumEarlierRows(weights, event);
      if (probe_event_count_ == 2)
        count = SubtractVectors(builder_, count, order.SumEarlierRows(weights, event + 1));
      const Condition has_match = context_.GetRows(probe.shape).TestNonzero(count, {0, max_count});
      block.candidates = {{.shape = probe.shape, .is_valid = Conjoin(events[event].is_valid, has_match)}};
    }
    return result;
  }

 private:
  // An event has the keys as its first columns, then the value, then a bit that orders equal values.
  ColumnId GetValueColumn() const { return condition_.keys.left.size(); }

  // A row is valid if it can match: it has no NULL, and its interval is not empty. Event 0 of each side
  // counts the build rows that satisfy the first inequality, and event 1 those that fail the second.
  void AddEvents(const Block& block, bool is_probe, std::vector<Block>& events) const {
    const size_t operand = is_probe ? 1 : 0;
    const size_t event_count = is_probe ? probe_event_count_ : build_event_count_;
    const std::vector<ExpressionPtr>& inequalities = condition_.inequalities;
    Block event{block.shape, block.is_valid};
    for (ColumnId key = 0; key < GetValueColumn(); ++key) {
      event.columns[key] =
          context_.Evaluate(block, (is_probe ? condition_.keys.left : condition_.keys.right)[key]);
      if (condition_.keys.conjuncts[key]->function == Function::kEqual)
        event.is_valid = Conjoin(event.is_valid, event.columns[key].not_null);
    }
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
      event.columns[GetValueColumn()] = context_.Evaluate(block, inequalities[index]->arguments[operand]);
      event.columns[GetValueColumn() + 1] = MakeConstantValue(BigInt(tie_order), kBigintType);
      events.push_back(event);
    }
  }

  ValueId BuildEventKey(const Block& events) const {
    const RowOperations rows = context_.GetRows(events.shape);
    std::vector<ColumnId> keys(GetValueColumn());
    std::iota(keys.begin(), keys.end(), 0);
    return rows.ConcatenateBits({rows.GetSortKey(events.columns.at(GetValueColumn() + 1)),
                                 rows.GetSortKey(events.columns.at(GetValueColumn())),
                                 BuildEqualityKey(context_, events, keys, scope_)});
  }

  const JoinRequest& request_;
  SecureContext& context_;
  ProgramBuilder& builder_;
  SweepCondition condition_;
  std::vector<ExpressionPtr> residuals_;  // read only columns that are constant per block
  size_t probe_event_count_;              // per row
  size_t build_event_count_;
  RowScope scope_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanBandJoin(const JoinRequest& request) {
  const Join& join = *request.node->GetIf<Join>();
  if (join.type <= JoinType::kFull) return nullptr;
  ColumnSet constant_columns;
  for (const SecretTable* table : {&request.probe, &request.build}) {
    for (const auto& [column, value] : table->blocks.front().columns) {
      if (IsConstantPerBlock(table->blocks, column)) constant_columns.insert(column);
    }
  }
  std::optional<BandCondition> band = ParseBandCondition(request.node, constant_columns);
  return band ? std::make_unique<BandJoin>(request, std::move(band->sweep), std::move(band->residuals))
              : nullptr;
}

}  // namespace tercet
