#include "server/postgres/plan_expressions.h"

namespace tercet::postgres {

using nlohmann::json;

json BindPlan(PublicDatabase& database, const std::string& sql) {
  return json::parse(database.SerializePlan(sql), nullptr, /*allow_exceptions=*/false);
}

bool IsBoundPlan(const json& plan) { return plan.contains("plans"); }

std::vector<const json*> ListExpressions(const json& plan, const char* name) {
  std::vector<const json*> expressions;
  for (std::vector<const json*> pending = {&plan}; !pending.empty();) {
    const json& node = *pending.back();
    pending.pop_back();
    if (node.is_object() && node.value("expression_class", json()) == name) expressions.push_back(&node);
    for (const json& child : node) {
      if (child.is_structured()) pending.push_back(&child);
    }
  }
  return expressions;
}

}  // namespace tercet::postgres
