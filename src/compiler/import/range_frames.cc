#include "compiler/import/range_frames.h"

#include <cstdint>

#include "compiler/import/bound_json.h"
#include "compiler/passes/aggregate_algebra.h"

namespace tercet::importer {
namespace {

// In the order in which rows with equal sort keys are summed, which makes both bounds inclusive.
enum class RowKind : uint8_t { kStartProbe, kData, kEndProbe };

BigInt EncodeKind(RowKind kind) { return static_cast<int>(kind); }

ExpressionPtr MakeKindTest(const ExpressionPtr& kind_column, RowKind kind) {
  return MakePredicate("=", {kind_column, MakeConstant(EncodeKind(kind), kind_column->type)});
}

bool IsCount(const AggregateCall& call) { return call.function == "count" || call.function == "count_star"; }

// A difference of running DOUBLE sums would lose the small values that follow a large one.
void CheckCall(const AggregateCall& call) {
  const bool is_exact_sum = (call.function == "sum" || call.function == "avg") &&
                            (call.arguments[0]->type.kind == TypeKind::kInteger ||
                             call.arguments[0]->type.kind == TypeKind::kDecimal);
  if (call.is_distinct || !(IsCount(call) || is_exact_sum)) {
    RefuseConstruct(
        "this call of " + call.function + " over a RANGE frame with an offset",
        "use count, or sum or avg of an integer or DECIMAL, without DISTINCT; or use a ROWS frame");
  }
}

// For each call of `window`: the count of its values, then their sum unless the call is a count.
std::vector<TypedCall> ListTotals(const Window& window, const ExpressionPtr& is_data) {
  std::vector<TypedCall> totals;
  for (const WindowCall& window_call : window.calls) {
    AggregateCall call = window_call.call;
    CheckCall(call);
    call.filter = call.filter != nullptr ? MakeConjunction({is_data, call.filter}) : is_data;
    if (IsCount(call)) {
      totals.push_back({call, kBigintType});
      continue;
    }
    call.function = "count";
    totals.push_back({call, kBigintType});
    call.function = "sum";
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

// Appends `call` to `window`, and its result type to `types`.
void AppendCall(Window& window, std::vector<SqlType>& types, WindowCall call, const SqlType& type) {
  window.calls.push_back(std::move(call));
  types.push_back(type);
}

// The value of each of `totals` over `bounds`, where `rows` is the result of AddProbes. A count is zero or
// negative for an empty frame.
Relation SumFrames(PlanBuilder& builder, const PlanPtr& rows, const Window& window, const RangeBounds& bounds,
                   const std::vector<TypedCall>& totals) {
  constexpr WindowFrame kWholePartition{.end = std::nullopt};
  const SortKey kind_key{MakeColumn(rows->columns[rows->columns.size() - 2])};
  Window running{window.partitions, {window.order.front(), kind_key}};
  running.order.front().expression = MakeColumn(rows->columns.back());
  std::vector<SqlType> types;
  for (const auto& [call, type] : totals) {
    AppendCall(running, types, {call, bounds.end != nullptr ? WindowFrame{} : kWholePartition}, type);
    if (bounds.start != nullptr) AppendCall(running, types, {call}, type);
  }
  const PlanPtr summed = builder.AddWindow(rows, std::move(running), types);

  // Peers have equal frames, so each row may read the probes of any peer.
  Window copying{window.partitions, {kind_key}};
  copying.partitions.push_back(window.order.front().expression);
  size_t index = rows->columns.size();
  const auto copy_from_probe = [&](const char* function) {
    copying.calls.push_back({{function, {MakeColumn(summed->columns[index++])}}, kWholePartition});
  };
  while (index < summed->columns.size()) {
    copy_from_probe("last_value");
    if (bounds.start != nullptr) copy_from_probe("first_value");
  }
  Relation result{builder.AddWindow(summed, std::move(copying), types)};

  const auto read_next_sum = [&] {
    const PlanColumn& column = result.plan->columns[index++];
    return MakeFunction("coalesce", {MakeColumn(column), MakeConstant(BigInt(0), column.type)}, column.type);
  };
  for (const TypedCall& total : totals) {
    const ExpressionPtr through_end = read_next_sum();
    result.columns.push_back(bounds.start != nullptr
                                 ? MakeFunction("-", {through_end, read_next_sum()}, total.type)
                                 : through_end);
  }
  return result;
}

}  // namespace

Relation BuildRangeWindow(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                          const RangeBounds& bounds, const std::vector<SqlType>& call_types) {
  const PlanPtr rows = AddProbes(builder, input, window.order.front().expression, bounds);
  const ExpressionPtr is_data =
      MakeKindTest(MakeColumn(rows->columns[input->columns.size()]), RowKind::kData);
  const Relation totals = SumFrames(builder, rows, window, bounds, ListTotals(window, is_data));
  Relation result{MakeFilter(totals.plan, is_data)};
  const ExpressionPtr zero = MakeConstant(BigInt(0), kBigintType);
  auto next_total = totals.columns.begin();
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const AggregateCall& call = window.calls[index].call;
    const ExpressionPtr count = MakeFunction("greatest", {*next_total++, zero}, kBigintType);
    if (IsCount(call)) {
      result.columns.push_back(count);
      continue;
    }
    const ExpressionPtr& total = *next_total++;
    const ExpressionPtr sum =
        MakeCase({MakePredicate(">", {count, zero}), total, MakeConstant({}, total->type)});
    result.columns.push_back(call.function == "sum"
                                 ? sum
                                 : MakeFunction("average",
                                                {sum, count, MakeConstant({}, call.arguments[0]->type)},
                                                call_types[index]));
  }
  return result;
}

}  // namespace tercet::importer
