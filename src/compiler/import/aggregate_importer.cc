#include "compiler/import/aggregate_importer.h"

#include <algorithm>
#include <limits>

#include "compiler/import/function_allow_list.h"
#include "compiler/import/row_values.h"
#include "plan/expression_traits.h"
#include "plan/ordered_call.h"
#include "plan/unrounded_arithmetic.h"

namespace tercet::importer {
namespace {

ImportedAggregate MakeSingleCall(AggregateCall call, const SqlType& type) {
  return {{{std::move(call), type}}, MakeColumn(0, type)};
}

void SkipNullValues(AggregateCall& call, size_t argument_index = 0) {
  const ExpressionPtr is_present = MakePredicate(Function::kIsNotNull, {call.arguments.at(argument_index)});
  call.filter = call.filter != nullptr ? MakeConjunction({call.filter, is_present}) : is_present;
}

void ReverseOrder(std::vector<SortKey>& order) {
  for (SortKey& key : order) key = {key.expression, !key.is_descending, !key.are_nulls_first};
}

// The value breaks ties, so that every evaluation gives the same result.
ImportedAggregate MakeOrderedCall(AggregateCall call, std::vector<SortKey> order, const SqlType& type) {
  const ExpressionPtr value = call.arguments.front();
  if (std::ranges::none_of(order, [&](const SortKey& key) { return AreEqual(key.expression, value); }))
    order.push_back({value});
  return MakeSingleCall(AttachOrder(std::move(call), order), type);
}

// arg_min(x, (a, b)) or arg_max. In a row, NULL is the largest value.
ImportedAggregate ImportExtremeOfRow(const Json& json, AggregateCall call,
                                     const std::vector<SortKey>& tie_order,
                                     const ExpressionImporter& importer) {
  std::vector<SortKey> order;
  for (const ExpressionPtr& field : importer.ImportRowFields(json.at("children").at(1))) {
    if (!IsConstant(field)) order.push_back({field});
  }
  if (call.function == Function::kArgMax) ReverseOrder(order);
  std::ranges::copy(tie_order, std::back_inserter(order));
  call = {Function::kFirst, {importer.ImportExpression(json.at("children").at(0))}, false, call.filter};
  SkipNullValues(call);
  return MakeOrderedCall(call, std::move(order), call.arguments.front()->type);
}

// Whether the binder has wrapped `key`, the sort key of a DISTINCT call on `value`, in a function that
// applies a collation or normalizes an INTERVAL.
bool IsCollationKey(const ExpressionPtr& key, const ExpressionPtr& value) {
  return key->kind == ExpressionKind::kFunction && !AreEqual(key, value) &&
         (value->kind != ExpressionKind::kCast || !AreEqual(key, value->arguments.front()));
}

ImportedAggregate ImportOrderedCall(const Json& json, AggregateCall call, std::vector<SortKey> order,
                                    const std::vector<SortKey>& tie_breakers,
                                    const ExpressionImporter& importer) {
  std::ranges::copy(tie_breakers, std::back_inserter(order));
  call.arguments = {importer.ImportExpression(json.at("children").at(0))};
  ExpressionPtr& value = call.arguments.front();
  if (call.function == Function::kStringAgg || call.function == Function::kList) {
    // With DISTINCT, the sort key must be the argument, which the binder has cast to VARCHAR.
    // For a NULL separator, the binder has replaced the argument by NULL.
    if (call.is_distinct && IsNullConstant(value)) order.clear();
    if (call.is_distinct && !order.empty() && !IsCollationKey(order.front().expression, value))
      value = order.front().expression;
    if (call.function == Function::kStringAgg)
      call.arguments.push_back(MakeConstant(json.at("function_data").value("separator", ""), kVarcharType));
    return MakeOrderedCall(call, std::move(order), kVarcharType);
  }
  if (call.function == Function::kAnyValue) SkipNullValues(call);
  if (call.function == Function::kLast) ReverseOrder(order);
  if (call.function != Function::kMode) call = {Function::kFirst, call.arguments, false, call.filter};
  return MakeOrderedCall(call, std::move(order), call.arguments.front()->type);
}

ExpressionPtr NegateNumber(const ExpressionPtr& value) {
  return MakeFunction(Function::kSubtract, {value}, value->type);
}

// The value whose ascending order is the descending order of `value`, except that NaN ties with infinity.
ExpressionPtr ReverseValues(const ExpressionPtr& value, bool can_be_nan) {
  if (!can_be_nan) return NegateNumber(value);
  return MakeCase({MakePredicate(Function::kIsNan, {value}),
                   MakeConstant(-std::numeric_limits<double>::infinity(), kDoubleType), NegateNumber(value)});
}

// -1 for NaN and 0 for another value. The same quantile of it is negative if the descending one is NaN.
ExpressionPtr RankNan(const ExpressionPtr& value) {
  return NegateNumber(MakeCast(MakePredicate(Function::kIsNan, {value}), ParseType("INTEGER")));
}

// The inverse of NegateNumber for a result of `function`. Interpolation between opposite values gives +0.0.
ExpressionPtr NegateQuantile(Function function, const ExpressionPtr& result) {
  if (function != Function::kQuantileCont || result->type != kDoubleType) return NegateNumber(result);
  return MakeFunction(Function::kSubtract, {MakeConstant(0.0, kDoubleType), result}, kDoubleType);
}

// A quantile in descending order is the negated quantile of the negated values.
ImportedAggregate ImportQuantiles(const Json& json, AggregateCall call) {
  const Json& data = json.at("function_data");
  const bool is_list = json.at("return_type").at("id") == "LIST";
  const SqlType type =
      ImportType(is_list ? json.at("return_type").at("type_info").at("child_type") : json.at("return_type"));
  const bool is_descending = HasValue(data, "desc");
  // NaN is the greatest value, so this is the NaN of a group that has one.
  const AggregateCall maximum{Function::kMax, {call.arguments.front()}, false, call.filter};
  ExpressionPtr nan_rank;
  if (is_descending) {
    ExpressionPtr& value = call.arguments.front();
    if (value->type == kDoubleType && FindCastOperand(value) == nullptr) nan_rank = RankNan(value);
    if (nan_rank != nullptr && call.is_distinct)
      RefuseConstruct("a quantile of DISTINCT values of type DOUBLE in descending order",
                      "apply it to a SELECT DISTINCT subquery");
    if (value->type.kind == TypeKind::kInteger) value = MakeCast(value, kHugeintType);
    if (value->type != kHugeintType && value->type.kind != TypeKind::kDecimal && value->type != kDoubleType)
      RefuseConstruct("a quantile of type " + value->type.name + " in descending order",
                      "order it ascending, and use 1 - fraction");
    value = ReverseValues(value, nan_rank != nullptr);
  }
  const SqlType call_type = is_descending && type.kind == TypeKind::kInteger ? kHugeintType : type;
  ImportedAggregate imported;
  std::vector<ExpressionPtr> results;
  for (const Json& fraction : data.at("quantiles")) {
    const ExpressionPtr result = MakeColumn(imported.calls.size(), call_type);
    results.push_back(is_descending ? MakeCast(NegateQuantile(call.function, result), type) : result);
    call.arguments = {call.arguments.front(), ImportValue(fraction)};
    imported.calls.push_back({call, call_type});
    if (nan_rank == nullptr) continue;
    const bool is_continuous = call.function == Function::kQuantileCont;
    const ExpressionPtr rank =
        MakeColumn(imported.calls.size(), is_continuous ? kDoubleType : nan_rank->type);
    imported.calls.push_back(
        {{call.function, {nan_rank, call.arguments.back()}, false, call.filter}, rank->type});
    const ExpressionPtr zero = MakeConstant(is_continuous ? SqlValue(0.0) : SqlValue(BigInt(0)), rank->type);
    results.back() = MakeCase({MakePredicate(Function::kLess, {rank, zero}),
                               MakeColumn(imported.calls.size(), kDoubleType), results.back()});
    imported.calls.push_back({maximum, kDoubleType});
  }
  if (results.empty()) RefuseConstruct("an empty list of quantiles", "list at least one fraction");
  imported.result = is_list
                        ? MakeFunction(Function::kQuantileList, results, ImportType(json.at("return_type")))
                        : results.front();
  return imported;
}

// The constant argument `index` of the list_sort `call`, or "".
std::string GetSortOption(const Json& call, size_t index) {
  const Json& arguments = call.at("children");
  if (index >= arguments.size()) return "";
  const Json* argument = &arguments.at(index);
  if (argument->contains("child")) argument = &argument->at("child");
  if (!argument->contains("value"))
    RefuseConstruct("list_sort with a variable order", "write the order as a literal");
  std::string option = argument->at("value").value("value", "");
  std::ranges::transform(option, option.begin(), [](unsigned char letter) { return std::toupper(letter); });
  return option;
}

// `json` is a part of an expression over the outputs of `aggregate`.
void MoveListSorts(Json& json, Json& aggregate) {
  if (!json.is_structured()) return;
  for (Json& member : json) MoveListSorts(member, aggregate);
  if (!json.is_object() || json.value("name", "") != "list_sort" ||
      json.at("children").at(0).at("type") != "BOUND_REF")
    return;
  Json reference = json.at("children").at(0);
  Json& calls = aggregate.at("expressions");
  const size_t group_count = aggregate.at("groups").size();
  const auto index = reference.at("index").get<size_t>();
  if (index < group_count || index - group_count >= calls.size() ||
      calls.at(index - group_count).at("name") != "list")
    return;
  // A copy, because another expression may read the call in another order.
  Json call = calls.at(index - group_count);
  const Json key = {{"type", GetSortOption(json, 1).starts_with("DESC") ? "DESCENDING" : "ASCENDING"},
                    {"null_order", GetSortOption(json, 2).ends_with("FIRST") ? "NULLS FIRST" : "NULLS LAST"},
                    {"expression", call.at("children").at(0)}};
  call["order_bys"] = {{"orders", Json::array({key})}};
  reference["index"] = group_count + calls.size();
  calls.push_back(std::move(call));
  json = std::move(reference);
}

}  // namespace

void RestoreListOrders(Json& json) {
  for (Json& child : json.at("children")) RestoreListOrders(child);
  if (json.at("type") != "LOGICAL_PROJECTION") return;
  Json* input = &json.at("children").at(0);
  if (input->at("type") == "LOGICAL_FILTER") input = &input->at("children").at(0);
  if (input->at("type") == "LOGICAL_AGGREGATE_AND_GROUP_BY" && !HasValue(*input, "grouping_functions"))
    MoveListSorts(json.at("expressions"), *input);
}

bool IsDistinctRowCount(const Json& json) {
  return json.at("name") == "count" && json.at("aggregate_type") == "DISTINCT" &&
         json.at("children").size() == 1 && IsRowValue(json.at("children").at(0));
}

void BreakTiesOfExtreme(AggregateCall& call, const std::vector<SortKey>& tie_order) {
  if (!HasProperty(call.function, FunctionProperty::kArgumentOfExtreme) || tie_order.empty()) return;
  std::vector<SortKey> order = {{call.arguments.at(1), call.function == Function::kArgMax}};
  std::ranges::copy(tie_order, std::back_inserter(order));
  for (const size_t index : {0, 1}) SkipNullValues(call, index);
  const ExpressionPtr value = call.arguments.front();
  call = MakeOrderedCall({Function::kFirst, {value}, false, call.filter}, std::move(order), value->type)
             .calls.front()
             .call;
}

ImportedAggregate ImportAggregateCall(const Json& json, const ExpressionImporter& importer,
                                      const std::vector<SortKey>& input_order,
                                      const std::vector<SortKey>& tie_breakers,
                                      bool breaks_ties_by_input_order) {
  CheckKeys(json, {"name", "arguments", "original_arguments", "catalog_name", "schema_name", "has_serialize",
                   "function_data", "aggregate_type", "filter", "order_bys"});
  const Function function = ResolveAggregateFunction(GetString(json, "name"));
  AggregateCall call{function,
                     {},
                     json.at("aggregate_type") == "DISTINCT",
                     HasValue(json, "filter") ? importer.ImportExpression(json.at("filter")) : nullptr};
  const Json& children = json.at("children");
  if (IsDistinctRowCount(json)) {
    call.arguments = importer.ImportRowFields(children.at(0));
    return MakeSingleCall(std::move(call), kBigintType);
  }
  const std::vector<SortKey> tie_order = breaks_ties_by_input_order ? input_order : std::vector<SortKey>();
  if (HasProperty(function, FunctionProperty::kArgumentOfExtreme) && children.size() == 2 &&
      IsRowValue(children.at(1)))
    return ImportExtremeOfRow(json, std::move(call), tie_order, importer);
  const bool has_order = HasValue(json, "order_bys");
  const bool follows_input = !input_order.empty() && !call.is_distinct;
  if (HasProperty(function, FunctionProperty::kDependsOnRowOrder) ||
      (function == Function::kAnyValue && (has_order || follows_input))) {
    std::vector<SortKey> order;
    if (has_order) order = importer.ImportOrder(json.at("order_bys").at("orders"));
    if (follows_input)
      std::ranges::copy(has_order || function == Function::kMode ? tie_order : input_order,
                        std::back_inserter(order));
    return ImportOrderedCall(json, std::move(call), std::move(order), tie_breakers, importer);
  }
  if (has_order && HasProperty(function, FunctionProperty::kArgumentOfExtreme))
    RefuseConstruct("ORDER BY inside " + GetFunctionName(function), "write first(x ORDER BY y, z)");
  const AggregateCall imported = ImportAggregateFunction(json, importer);
  call.function = imported.function;
  call.arguments = imported.arguments;
  BreakTiesOfExtreme(call, tie_order);
  MarkUnroundedArithmetic(call);
  return HasProperty(call.function, FunctionProperty::kQuantile)
             ? ImportQuantiles(json, std::move(call))
             : MakeSingleCall(std::move(call), ImportType(json.at("return_type")));
}

}  // namespace tercet::importer
