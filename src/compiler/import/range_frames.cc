#include "compiler/import/range_frames.h"

#include <algorithm>
#include <cstdint>

#include "compiler/import/bound_json.h"
#include "compiler/import/frame_buckets.h"
#include "compiler/passes/aggregation/aggregate_algebra.h"

namespace tercet::importer {
namespace {

constexpr WindowFrame kWholePartition{.end = std::nullopt};

// In the order in which rows with equal sort keys are summed, which makes both bounds inclusive.
enum class RowKind : uint8_t { kStartProbe, kData, kEndProbe };

BigInt EncodeKind(RowKind kind) { return static_cast<int>(kind); }

ExpressionPtr MakeKindTest(const ExpressionPtr& kind_column, RowKind kind) {
  return MakePredicate(Function::kEqual, {kind_column, MakeConstant(EncodeKind(kind), kind_column->type)});
}

// The function that combines two results of `call`, or kNone if `call` is no extreme.
Function GetExtremeCombiner(const AggregateCall& call) {
  return GetDefinition(call.function).relations.combiner;
}

bool IsExtreme(const AggregateCall& call) { return GetExtremeCombiner(call) != Function::kNone; }

AggregateCall RestrictToData(AggregateCall call, const ExpressionPtr& is_data) {
  call.filter = call.filter != nullptr ? MakeConjunction({is_data, call.filter}) : is_data;
  return call;
}

// A difference of running DOUBLE sums would lose the small values that follow a large one.
void CheckCall(const AggregateCall& call) {
  const bool is_exact_sum = (call.function == Function::kSum || call.function == Function::kAvg) &&
                            IsIntegerOrDecimal(call.arguments[0]->type);
  if (call.is_distinct || !(IsCount(call) || is_exact_sum)) {
    RefuseConstruct(
        "this call of " + GetFunctionName(call.function) +
            " over a RANGE frame or GROUPS frame with an offset",
        "use count, min, max, or sum or avg of an integer or DECIMAL, without DISTINCT; or use a ROWS frame");
  }
}

// For each call of `window` that is no extreme: the count of its values, then their sum unless the call is a
// count.
std::vector<TypedCall> ListTotals(const Window& window, const ExpressionPtr& is_data) {
  std::vector<TypedCall> totals;
  for (const WindowCall& window_call : window.calls) {
    if (IsExtreme(window_call.call)) continue;
    CheckCall(window_call.call);
    AggregateCall call = RestrictToData(window_call.call, is_data);
    if (IsCount(call)) {
      totals.push_back({call, kBigintType});
      continue;
    }
    call.function = Function::kCount;
    totals.push_back({call, kBigintType});
    call.function = Function::kSum;
    totals.push_back({call, GetSumType(call.arguments[0]->type)});
  }
  return totals;
}

// Appends the RowKind and the sort key of each row and probe.
PlanPtr AddProbes(PlanBuilder& builder, const PlanPtr& input, const ExpressionPtr& key,
                  const RangeBounds& bounds) {
  std::vector<std::pair<RowKind, ExpressionPtr>> probes;
  if (bounds.start != nullptr) probes.emplace_back(RowKind::kStartProbe, bounds.start);
  // The running sum at a data row includes its peers, so it serves as the probe for CURRENT ROW.
  if (bounds.end != nullptr && !AreEqual(bounds.end, key))
    probes.emplace_back(RowKind::kEndProbe, bounds.end);
  Values kinds{{{EncodeKind(RowKind::kData)}}};
  for (const auto& [kind, bound] : probes) kinds.rows.push_back({EncodeKind(kind)});
  const PlanPtr rows = builder.AddJoin(
      JoinType::kInner, input, builder.AddLeaf(std::move(kinds), {ParseType("INTEGER")}), MakeBoolean(true));
  std::vector<ExpressionPtr> columns = MakeColumns(rows->columns);
  ExpressionPtr sort_key = key;
  for (const auto& [kind, bound] : probes)
    sort_key = MakeCase({MakeKindTest(columns.back(), kind), bound, sort_key});
  columns.push_back(std::move(sort_key));
  return builder.AddProject(rows, std::move(columns));
}

// Evaluates running aggregates at the probes, and copies the results to the probes' rows.
class ProbeReader {
 public:
  // `rows` is the result of AddProbes.
  ProbeReader(PlanBuilder& builder, PlanPtr rows, const Window& window)
      : builder_(builder),
        plan_(std::move(rows)),
        window_(window),
        kind_key_{MakeColumn(plan_->columns[plan_->columns.size() - 2])},
        sort_value_(MakeColumn(plan_->columns.back())) {}

  const PlanPtr& GetPlan() const { return plan_; }
  const ExpressionPtr& GetSortValue() const { return sort_value_; }

  // Queues `call` over `frame`, as seen from the probe of the kind `probe`.
  void AddCall(const TypedCall& call, const WindowFrame& frame, RowKind probe) {
    calls_.push_back({call.call, frame});
    types_.push_back(call.type);
    probes_.push_back(probe);
  }

  // Returns the results of the queued calls, and empties the queue. A non-null `bucket` divides the
  // partitions.
  std::vector<ExpressionPtr> EvaluateCalls(const ExpressionPtr& bucket) {
    if (calls_.empty()) return {};
    const std::vector<SqlType> types = std::exchange(types_, {});
    Window running{window_.partitions, {window_.order.front(), kind_key_}, std::exchange(calls_, {})};
    running.order.front().expression = sort_value_;
    if (bucket != nullptr) running.partitions.push_back(bucket);
    size_t index = plan_->columns.size();
    plan_ = builder_.AddWindow(plan_, std::move(running), types);

    // Peers have equal frames, so each row may read the probes of any peer.
    Window copying{window_.partitions, {kind_key_}};
    copying.partitions.push_back(window_.order.front().expression);
    for (const RowKind probe : std::exchange(probes_, {})) {
      copying.calls.push_back({{probe == RowKind::kStartProbe ? Function::kFirstValue : Function::kLastValue,
                                {MakeColumn(plan_->columns[index++])}},
                               kWholePartition});
    }
    plan_ = builder_.AddWindow(plan_, std::move(copying), types);
    return MakeColumns({plan_->columns.end() - std::ssize(types), plan_->columns.end()});
  }

 private:
  PlanBuilder& builder_;
  PlanPtr plan_;
  const Window& window_;
  SortKey kind_key_;
  ExpressionPtr sort_value_;
  // The queue: parallel vectors.
  std::vector<WindowCall> calls_;
  std::vector<SqlType> types_;
  std::vector<RowKind> probes_;
};

// The value of each of `totals` over `bounds`. A count is zero or negative for an empty frame.
std::vector<ExpressionPtr> SumFrames(ProbeReader& reader, const RangeBounds& bounds,
                                     const std::vector<TypedCall>& totals) {
  for (const TypedCall& total : totals) {
    reader.AddCall(total, bounds.end != nullptr ? WindowFrame{} : kWholePartition, RowKind::kEndProbe);
    if (bounds.start != nullptr) reader.AddCall(total, {}, RowKind::kStartProbe);
  }
  const std::vector<ExpressionPtr> sums = reader.EvaluateCalls(nullptr);
  auto next_sum = sums.begin();
  const auto read_next_sum = [&] {
    const ExpressionPtr& sum = *next_sum++;
    return MakeFunction(Function::kCoalesce, {sum, MakeConstant(BigInt(0), sum->type)}, sum->type);
  };
  std::vector<ExpressionPtr> results;
  for (const TypedCall& total : totals) {
    const ExpressionPtr through_end = read_next_sum();
    results.push_back(bounds.start != nullptr
                          ? MakeFunction(Function::kSubtract, {through_end, read_next_sum()}, total.type)
                          : through_end);
  }
  return results;
}

// The value over `bounds` of each call of `window` that is an extreme.
std::vector<ExpressionPtr> FindExtremes(ProbeReader& reader, const Window& window, const RangeBounds& bounds,
                                        const ExpressionPtr& is_data) {
  std::vector<Function> combiners;
  for (const auto& [call, frame] : window.calls) {
    if (!IsExtreme(call)) continue;
    combiners.push_back(GetExtremeCombiner(call));
    const TypedCall extreme{RestrictToData(call, is_data), call.arguments.front()->type};
    if (bounds.end != nullptr) reader.AddCall(extreme, {}, RowKind::kEndProbe);
    if (bounds.start != nullptr)
      reader.AddCall(extreme, {.start = 0, .end = std::nullopt}, RowKind::kStartProbe);
  }
  if (combiners.empty() || bounds.start == nullptr || bounds.end == nullptr)
    return reader.EvaluateCalls(nullptr);
  const std::vector<ExpressionPtr> parts =
      reader.EvaluateCalls(MakeFrameBucket(window.order.front(), bounds, reader.GetSortValue()));
  std::vector<ExpressionPtr> results;
  results.reserve(combiners.size());
  for (size_t index = 0; index < combiners.size(); ++index)
    results.push_back(
        MakeFunction(combiners[index], {parts[2 * index], parts[2 * index + 1]}, parts[2 * index]->type));
  return results;
}

}  // namespace

Relation BuildRangeWindow(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                          const RangeBounds& bounds, const std::vector<SqlType>& call_types) {
  const PlanPtr rows = AddProbes(builder, input, window.order.front().expression, bounds);
  const ExpressionPtr is_data =
      MakeKindTest(MakeColumn(rows->columns[input->columns.size()]), RowKind::kData);
  ProbeReader reader(builder, rows, window);
  const std::vector<ExpressionPtr> totals = SumFrames(reader, bounds, ListTotals(window, is_data));
  const std::vector<ExpressionPtr> extremes = FindExtremes(reader, window, bounds, is_data);
  Relation result{MakeFilter(reader.GetPlan(), is_data)};
  const ExpressionPtr zero = MakeConstant(BigInt(0), kBigintType);
  auto next_total = totals.begin();
  auto next_extreme = extremes.begin();
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const AggregateCall& call = window.calls[index].call;
    if (IsExtreme(call)) {
      result.columns.push_back(*next_extreme++);
      continue;
    }
    const ExpressionPtr count = MakeFunction(Function::kGreatest, {*next_total++, zero}, kBigintType);
    if (IsCount(call)) {
      result.columns.push_back(count);
      continue;
    }
    const ExpressionPtr& total = *next_total++;
    const ExpressionPtr sum =
        MakeCase({MakePredicate(Function::kGreater, {count, zero}), total, MakeConstant({}, total->type)});
    result.columns.push_back(call.function == Function::kSum
                                 ? sum
                                 : MakeFunction(Function::kFinishAverage,
                                                {sum, count, MakeConstant({}, call.arguments[0]->type)},
                                                call_types[index]));
  }
  return result;
}

Relation BuildGroupsWindow(PlanBuilder& builder, const PlanPtr& input, Window window,
                           const std::vector<SqlType>& call_types, RangeWindowBuilder& build_range_window) {
  // Above any row count, and too small to overflow a sum with a rank.
  constexpr int64_t kMaxOffset = int64_t{1} << 48;
  const PlanPtr ranked = builder.AddWindow(
      input, {window.partitions, window.order, {{.call = {Function::kDenseRank}}}}, {kBigintType});
  const ExpressionPtr rank = MakeColumn(ranked->columns.back());
  const auto make_bound = [&](std::optional<int64_t> offset) -> ExpressionPtr {
    if (!offset) return nullptr;
    return *offset == 0
               ? rank
               : MakeFunction(Function::kAdd,
                              {rank, MakeInteger(std::clamp(*offset, -kMaxOffset, kMaxOffset))}, kBigintType);
  };
  const WindowFrame& frame = window.calls.front().frame;
  window.order = {{rank}};
  return build_range_window(builder, ranked, window, {make_bound(frame.start), make_bound(frame.end)},
                            call_types);
}

}  // namespace tercet::importer
