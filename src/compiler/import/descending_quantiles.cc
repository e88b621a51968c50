#include "compiler/import/descending_quantiles.h"

#include <algorithm>

#include "common/ascii.h"

namespace tercet::importer {
namespace {

bool ContainsNode(const Json& json, bool (*predicate)(const Json&)) {
  return json.is_structured() && (predicate(json) || std::ranges::any_of(json, [&](const Json& member) {
                                    return ContainsNode(member, predicate);
                                  }));
}

// `value` is a serialized value of DuckDB. A 128-bit number is an object with two halves.
bool IsZeroValue(const Json& value) {
  return value.contains("value") &&
         std::ranges::all_of(value.at("value"), [](const Json& part) { return part == 0; });
}

// Whether the syntax `fraction` is a number other than 0, or a list with one.
bool HasNonzeroLiteral(const Json& fraction) {
  if (fraction.value("function_name", "") == "list_value")
    return std::ranges::any_of(fraction.at("children"), HasNonzeroLiteral);
  return fraction.at("class") == "CONSTANT" && fraction.at("value").at("type").at("id") != "VARCHAR" &&
         !IsZeroValue(fraction.at("value"));
}

bool IsDescendingWithPossibleZero(const Json& node) {
  if (!node.contains("function_name") || !node.contains("order_bys") ||
      !ConvertToLowerCase(GetString(node, "function_name")).starts_with("quantile"))
    return false;
  const Json& orders = node.at("order_bys").at("orders");
  if (orders.empty() || orders.front().at("type") != "DESCENDING" || node.at("children").empty())
    return false;
  return !HasNonzeroLiteral(node.at("children").back());
}

bool HasOnlyZeroFractions(const Json& node) {
  return node.contains("quantiles") && std::ranges::all_of(node.at("quantiles"), IsZeroValue);
}

}  // namespace

void CheckDescendingQuantiles(const Json& plan, const Json& syntax_tree) {
  // A bound aggregate has no location by which to find its syntax.
  if (ContainsNode(syntax_tree, IsDescendingWithPossibleZero) && ContainsNode(plan, HasOnlyZeroFractions))
    RefuseConstruct("the quantile 0 in descending order, for which DuckDB gives the least value,", "use max");
}

}  // namespace tercet::importer
