#include "compiler/import/variable_lists.h"

#include <algorithm>
#include <set>

#include "compiler/import/function_allow_list.h"
#include "compiler/import/table_functions.h"
#include "plan/expression_traits.h"

namespace tercet::importer {
namespace {

constexpr int64_t kRadix = 16;
constexpr int64_t kMaxLength = int64_t{1} << 24;

ExpressionPtr MakeBigint(int64_t value) { return MakeConstant(BigInt(value), kBigintType); }

ExpressionPtr AddBigints(const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakeFunction(Function::kAdd, {left, right}, kBigintType);
}

// Appends `expression` to the outputs of `plan`, and returns its column.
ExpressionPtr AppendColumn(PlanBuilder& builder, PlanPtr& plan, const ExpressionPtr& expression) {
  std::vector<ExpressionPtr> outputs = MakeColumns(plan->columns);
  outputs.push_back(expression);
  plan = builder.AddProject(plan, std::move(outputs));
  return MakeColumn(plan->columns.back());
}

// Repeats each row of `plan` for each index below `length`, and returns that index.
ExpressionPtr JoinIndexes(PlanBuilder& builder, PlanPtr& plan, const ExpressionPtr& length) {
  ExpressionPtr index = MakeBigint(0);
  for (int64_t weight = kMaxLength / kRadix; weight > 0; weight /= kRadix) {
    Values digits;
    for (int64_t digit = 0; digit < kRadix; ++digit) digits.rows.push_back({BigInt(digit * weight)});
    const PlanPtr summands = builder.AddLeaf(std::move(digits), {kBigintType});
    index = AddBigints(index, MakeColumn(summands->columns.front()));
    plan = builder.AddJoin(JoinType::kInner, plan, summands, MakePredicate(Function::kLess, {index, length}));
  }
  return AppendColumn(builder, plan, index);
}

// Replaces each reference to one of `bindings` by its index.
void ResolveColumns(Json& expression, const std::vector<Json>& bindings) {
  if (!expression.is_structured()) return;
  for (Json& member : expression) ResolveColumns(member, bindings);
  if (!expression.contains("binding")) return;
  const auto binding = std::ranges::find(bindings, expression.at("binding"));
  if (binding == bindings.end()) return;
  expression["expression_class"] = expression["type"] = "BOUND_REF";
  expression["index"] = binding - bindings.begin();
  for (const char* key : {"binding", "depth"}) expression.erase(key);
}

// Resolves the expressions of the operator `node` and its inputs, and returns the bindings of its outputs.
std::vector<Json> ResolveOperator(Json& node) {
  static const std::set<std::string> kPassingTypes = {"LOGICAL_CROSS_PRODUCT", "LOGICAL_FILTER",
                                                      "LOGICAL_ORDER_BY", "LOGICAL_LIMIT"};
  std::vector<Json> inputs;
  for (Json& child : node.at("children"))
    std::ranges::move(ResolveOperator(child), std::back_inserter(inputs));
  for (const char* key : {"expressions", "groups", "orders"}) {
    if (node.contains(key)) ResolveColumns(node.at(key), inputs);
  }
  const std::string& type = GetString(node, "type");
  if (kPassingTypes.contains(type) && !HasValue(node, "projection_map")) return inputs;
  std::vector<Json> outputs;
  const auto add_outputs = [&](const char* table_key, size_t count) {
    for (size_t index = 0; index < count; ++index)
      outputs.push_back({{"table_index", node.at(table_key)}, {"column_index", index}});
  };
  if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY" && !HasValue(node, "grouping_functions")) {
    add_outputs("group_index", node.at("groups").size());
    add_outputs("aggregate_index", node.at("expressions").size());
  } else if (type == "LOGICAL_PROJECTION") {
    add_outputs("table_index", node.at("expressions").size());
  } else if (type == "LOGICAL_DELIM_GET" || type == "LOGICAL_CTE_REF") {
    add_outputs("table_index", node.at("chunk_types").size());
  } else if (type == "LOGICAL_DUMMY_SCAN" || (type == "LOGICAL_GET" && inputs.empty())) {
    add_outputs("table_index", std::max<size_t>(node.value("column_indexes", Json()).size(), 1));
  } else {
    RefuseConstruct("this subquery among the arguments of a table function", "compute it in a CTE");
  }
  return outputs;
}

}  // namespace

void PrepareVariableLists(Json& plan) {
  static const std::set<std::string> kSizedNames = {"generate_series", "range", "repeat", "lpad", "rpad"};
  if (!plan.is_structured()) return;
  for (Json& member : plan) PrepareVariableLists(member);
  if (plan.contains("projected_input") && HasValue(plan, "children"))
    ResolveOperator(plan.at("children").at(0));
  if (plan.contains("expression_class") && kSizedNames.contains(plan.value("name", "")))
    plan[kUncheckedSizeKey] = true;
}

Relation UnnestVariableLists(PlanBuilder& builder, Relation input, const std::vector<ExpressionPtr>& lists) {
  if (input.order.empty()) input.order_source = OrderSource::kListing;
  std::vector<ExpressionPtr> columns;
  std::vector<ExpressionPtr> lengths = {MakeBigint(0)};
  for (const ExpressionPtr& list : lists) {
    if (!IsListType(list->type)) RefuseConstruct("UNNEST of type " + list->type.name, "pass a list");
    columns.push_back(AppendColumn(builder, input.plan, list));
    lengths.push_back(MakeFunction(Function::kArrayLength, {columns.back()}, kBigintType));
  }
  const ExpressionPtr length = MakeFunction(Function::kGreatest, lengths, kBigintType);
  const ExpressionPtr checked_length =
      AppendColumn(builder, input.plan,
                   MakeErrorGuard(MakePredicate(Function::kGreater, {length, MakeBigint(kMaxLength)}), length,
                                  "a list or series has more than 16777216 elements"));
  const ExpressionPtr index = JoinIndexes(builder, input.plan, checked_length);
  input.order.push_back({index});
  for (const ExpressionPtr& list : columns) {
    input.columns.push_back(MakeFunction(ResolveScalarFunction("list_extract"),
                                         {list, AddBigints(index, MakeBigint(1))},
                                         GetElementType(list->type)));
  }
  return input;
}

Relation ImportVariableRowGenerator(PlanBuilder& builder, const Json& json, const Relation& input) {
  if (json.at("returned_types").size() != 1 || json.at("column_indexes").size() != 1)
    RefuseConstruct("WITH ORDINALITY, or UNNEST of structs,", "write a VALUES list");
  std::vector<ExpressionPtr> arguments;
  for (const Json& type : json.at("input_table_types"))
    arguments.push_back(MakeCast(input.columns.at(arguments.size()), ImportType(type)));
  const std::string& name = GetString(json, "name");
  const SqlType list_type = ParseType(ImportType(json.at("returned_types").at(0)).name + "[]");
  Relation result = UnnestVariableLists(
      builder, input,
      {name == "unnest" ? arguments.at(0) : MakeFunction(ResolveScalarFunction(name), arguments, list_type)});
  result.columns = {result.columns.back()};
  for (const Json& index : json.at("projected_input"))
    result.columns.push_back(input.columns.at(index.get<size_t>()));
  return result;
}

}  // namespace tercet::importer
