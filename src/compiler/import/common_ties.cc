#include "compiler/import/common_ties.h"

#include <map>

#include "compiler/import/function_allow_list.h"
#include "compiler/import/ordering.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/ordered_call.h"
#include "plan/tie_dependence.h"

namespace tercet::importer {
namespace {

bool FollowsRowOrder(const Json& call) {
  const Function function = ResolveAggregateFunction(GetString(call, "name"));
  if (call.at("aggregate_type") == "DISTINCT" || function == Function::kMode) return false;
  return HasProperty(function, FunctionProperty::kDependsOnRowOrder) ||
         (function == Function::kAnyValue && HasValue(call, "order_bys"));
}

struct EquallyOrderedCalls {
  std::vector<size_t> indexes;
  std::vector<ExpressionPtr> values;
};

}  // namespace

std::vector<std::vector<SortKey>> ListCommonTieBreakers(PlanAnalyzer& analyzer, const Relation& input,
                                                        const std::vector<ExpressionPtr>& groups,
                                                        const Json& calls,
                                                        const std::set<const Json*>& unread_calls,
                                                        const ExpressionImporter& importer) {
  std::map<std::string, EquallyOrderedCalls> calls_by_order;
  for (size_t index = 0; index < calls.size(); ++index) {
    const Json& call = calls.at(index);
    if (!FollowsRowOrder(call) || unread_calls.contains(&call)) continue;
    const std::vector<SortKey> order =
        HasValue(call, "order_bys") ? importer.ImportOrder(call.at("order_bys").at("orders")) : input.order;
    std::vector<ExpressionPtr> keys = groups;
    for (const SortKey& key : order) keys.push_back(key.expression);
    const ExpressionPtr value = importer.ImportExpression(call.at("children").at(0));
    if (GetOrderWithinGroups(analyzer, {.plan = input.plan, .order = {{value}}}, keys, nullptr).empty())
      continue;
    EquallyOrderedCalls& peers = calls_by_order[GetFingerprint(AttachOrder({Function::kFirst}, order))];
    peers.indexes.push_back(index);
    FindOrAppend(peers.values, MakeTieBreaker(value));
  }
  std::vector<std::vector<SortKey>> tie_breakers(calls.size());
  for (const auto& [order, peers] : calls_by_order) {
    if (peers.indexes.size() < 2) continue;
    for (const size_t index : peers.indexes) {
      for (const ExpressionPtr& value : peers.values) tie_breakers[index].push_back({value});
    }
  }
  return tie_breakers;
}

}  // namespace tercet::importer
