#include "compiler/import/shared_orders.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "compiler/import/function_allow_list.h"
#include "compiler/import/ordering.h"
#include "compiler/import/read_columns.h"
#include "plan/plan_rewriting.h"
#include "plan/tie_dependence.h"

namespace tercet::importer {
namespace {

// The calls, limits and answers that depend on an order.
struct OrderReaders {
  void AddReaders(const OrderReaders& other) {
    count = std::min<size_t>(count + other.count, 2);
    has_call |= other.has_call;
    has_answer |= other.has_answer;
    has_limited_call |= other.has_limited_call;
    limits.insert(other.limits.begin(), other.limits.end());
  }

  // The repetitions of one LIMIT select the same rows, so its calls share only the order of its result.
  bool IsShared() const { return count > 1 && (has_call || (has_limited_call && limits.size() > 1)); }

  size_t count = 0;  // 2 stands for any larger count
  bool has_call = false;
  bool has_answer = false;
  bool has_limited_call = false;      // a call that reads through a LIMIT
  std::set<std::string> limits = {};  // by GetRepetitionKey; "" for an answer without a LIMIT
};

const OrderReaders kOneCall{.count = 1, .has_call = true};

bool AggregatesInInputOrder(const Json& call) {
  const Function function = ResolveAggregateFunction(GetString(call, "name"));
  return call.at("aggregate_type") != "DISTINCT" && !HasValue(call, "order_bys") &&
         function != Function::kMode &&
         (function == Function::kAnyValue || HasProperty(function, FunctionProperty::kDependsOnRowOrder));
}

// An allow-list by name, because this is also evaluated for calls that the importer omits or refuses.
bool IgnoresOrder(const Json& call) {
  static const std::set<std::string> kNames = {"avg", "count", "count_star", "max", "min", "sum"};
  return kNames.contains(GetString(call, "name"));
}

bool HasOwnOrder(const Json& window_call) { return HasValue(window_call, "orders"); }

bool InheritsInputOrder(const Json& window_call) {
  return !HasOwnOrder(window_call) &&
         (window_call.at("type") != "WINDOW_AGGREGATE" || window_call.at("name") == "any_value" ||
          GetString(window_call, "start").ends_with("_ROWS") ||
          GetString(window_call, "end").ends_with("_ROWS"));
}

// Removes what differs between the repetitions of a subquery.
void RemoveIdentifiers(Json& json) {
  if (!json.is_structured()) return;
  if (json.is_object()) {
    for (const char* key : {"alias", "query_location", "table_index", "group_index", "aggregate_index",
                            "groupings_index", "window_index", "mark_index", "unnest_index"})
      json.erase(key);
  }
  for (Json& member : json) RemoveIdentifiers(member);
}

std::string GetRepetitionKey(Json json) {
  RemoveIdentifiers(json);
  return json.dump();
}

// The readers of the input of the operator `limit`, whose result has `readers`.
OrderReaders GetLimitInputReaders(const Json& limit, const OrderReaders& readers) {
  return {.count = 1,
          .has_answer = readers.has_answer,
          .has_limited_call = readers.has_call || readers.has_limited_call,
          .limits = {GetRepetitionKey(limit)}};
}

class OrderTracer {
 public:
  explicit OrderTracer(const std::set<const Json*>& unread_calls) : unread_calls_(unread_calls) {}

  // `readers` are those of the order of the operator `json`.
  void TraceOperator(const Json& json, OrderReaders readers) {
    const std::string& type = GetString(json, "type");
    const Json& children = json.at("children");
    if (type == "LOGICAL_CTE_REF") {
      cte_readers_[json.at("cte_index").get<uint64_t>()].AddReaders(readers);
      if (readers.count == 0) unordered_readers_.insert(&json);
    }
    if (type == "LOGICAL_MATERIALIZED_CTE") {
      TraceOperator(children.at(1), readers);
      TraceOperator(children.at(0), cte_readers_[json.at("table_index").get<uint64_t>()]);
      return;
    }
    const bool is_window = type == "LOGICAL_WINDOW";
    if (type == "LOGICAL_ORDER_BY" || type == "LOGICAL_LIMIT" ||
        (is_window && std::ranges::any_of(json.at("expressions"), HasOwnOrder))) {
      if (readers.count > 0) orders_[&json] = readers;
      readers = type == "LOGICAL_LIMIT" ? GetLimitInputReaders(json, readers) : OrderReaders();
    } else if (type == "LOGICAL_DISTINCT") {
      readers = json.at("distinct_type") == "DISTINCT_ON" ? kOneCall : OrderReaders();
    } else if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY") {
      readers = HasOrderedCall(json.at("expressions")) ? kOneCall : OrderReaders();
      for (const Json& call : json.at("expressions")) {
        if (IgnoresOrder(call)) unordered_readers_.insert(&call);
      }
    }
    // Later readers follow the order in which such a window has evaluated the rows.
    if (is_window && std::ranges::any_of(json.at("expressions"), InheritsInputOrder))
      readers = {.count = 1, .has_call = true, .has_answer = readers.has_answer};
    for (const Json& child : children) {
      TraceOperator(child, readers);
      if (type.ends_with("_JOIN") || type == "LOGICAL_CROSS_PRODUCT") readers = {};
    }
  }

  std::map<const Json*, SharedOrder> ListSharedOrders(const Json& plan, const Federation& federation) const {
    if (std::ranges::none_of(orders_ | std::views::values, [](const OrderReaders& readers) {
          return readers.has_call || readers.has_limited_call;
        }))
      return {};
    std::map<std::string, std::set<const Json*>> repetitions;  // by operator, without its identifiers
    for (const Json* json : orders_ | std::views::keys) repetitions[GetRepetitionKey(*json)].insert(json);
    std::map<const Json*, SharedOrder> shared_orders;
    for (const std::set<const Json*>& operators : repetitions | std::views::values) {
      OrderReaders readers;
      for (const Json* json : operators) readers.AddReaders(orders_.at(json));
      if (!readers.IsShared()) continue;
      SharedOrder shared{.orders_answer = readers.has_answer};
      for (const auto& [json, index] : ListReadOutputs(plan, federation, operators, unordered_readers_))
        shared.read_outputs.insert(index);
      for (const Json* json : operators) shared_orders[json] = shared;
    }
    return shared_orders;
  }

 private:
  bool HasOrderedCall(const Json& calls) const {
    return std::ranges::none_of(calls,
                                [](const Json& call) { return IsSubqueryCheck(call, "count_star"); }) &&
           std::ranges::any_of(calls, [&](const Json& call) {
             return !unread_calls_.contains(&call) && AggregatesInInputOrder(call);
           });
  }

  const std::set<const Json*>& unread_calls_;
  std::map<uint64_t, OrderReaders> cte_readers_;  // by DuckDB's table index
  std::map<const Json*, OrderReaders> orders_;
  std::set<const Json*> unordered_readers_;  // CTE references and aggregate calls that ignore the order
};

}  // namespace

std::map<const Json*, SharedOrder> ListSharedOrders(const Json& plan, const Federation& federation,
                                                    const std::set<const Json*>& unread_calls) {
  OrderTracer tracer(unread_calls);
  tracer.TraceOperator(plan, {.count = 1, .has_answer = true, .limits = {""}});
  return tracer.ListSharedOrders(plan, federation);
}

void BreakSharedTies(PlanBuilder& builder, const SharedOrder& shared, Relation& relation) {
  const PlanPtr rows = RemoveOrder(relation.plan);
  // The answer must not be sorted by a column that it omits. UnifyRepeatedSubplans gives all copies of this
  // window one result.
  if (shared.orders_answer) {
    relation.plan = builder.AddRowNumber(rows, {}, relation.order);
    relation.order.push_back({MakeColumn(relation.plan->columns.back())});
    return;
  }
  ColumnSet read_columns;
  for (const size_t index : shared.read_outputs) {
    if (index < relation.columns.size() && relation.columns[index] != nullptr)
      read_columns.merge(GetColumns(relation.columns[index]));
  }
  std::vector<PlanColumn> columns = ListTieBreakers(builder.GetAnalyzer(), rows);
  std::ranges::copy_if(rows->columns, std::back_inserter(columns),
                       [](const PlanColumn& column) { return column.type.kind == TypeKind::kOther; });
  std::vector<ExpressionPtr> tie_breakers;
  for (const PlanColumn& column : columns) {
    if (read_columns.contains(column.id)) tie_breakers.push_back(MakeTieBreaker(MakeColumn(column)));
  }
  relation.order = BreakTies(builder.GetAnalyzer(), rows, relation.order, tie_breakers);
  relation.plan = MakeNode(Sort{relation.order}, {rows}, rows->columns);
}

}  // namespace tercet::importer
