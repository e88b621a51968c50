#include "compiler/import/expression_importer.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "compiler/import/decimal_remainders.h"
#include "compiler/import/function_allow_list.h"
#include "compiler/import/row_values.h"
#include "compiler/import/table_functions.h"
#include "compiler/import/variable_lists.h"
#include "plan/analysis/function_ranges.h"
#include "plan/expression_traits.h"
#include "plan/refusal_context.h"

namespace tercet::importer {
namespace {

// The casts that the binder wraps around most literals, without a query to DuckDB. Null for the others.
ExpressionPtr FoldLosslessCast(const ExpressionPtr& constant, const SqlType& type) {
  if (IsNull(constant->value)) return MakeConstant({}, type);
  if (!IsIntegerOrDecimal(constant->type) || !IsIntegerOrDecimal(type) || type.scale < constant->type.scale)
    return nullptr;
  const BigInt value = std::get<BigInt>(constant->value) * GetPowerOfTen(type.scale - constant->type.scale);
  return GetTypeRange(type).Contains({value, value}) ? MakeConstant(value, type) : nullptr;
}

bool HasNullType(const Json& json) {
  return json.contains("return_type") && json.at("return_type").at("id") == "NULL";
}

// The type in which DuckDB compares two fields. As there, NULL and a string literal adapt to the other field.
SqlType FindCommonType(PublicDatabase& database, const ExpressionPtr& left, const ExpressionPtr& right) {
  if (IsNullConstant(left) || (IsConstant(left) && left->type == kVarcharType)) return right->type;
  try {
    const std::string sql =
        fmt::format("SELECT coalesce(NULL::{}, NULL::{})", left->type.name, right->type.name);
    return ParseType(database.DescribeColumns(sql).at(0).second);
  } catch (const UserError&) {
    RefuseConstruct(fmt::format("a comparison of rows with fields of the types {} and {}", left->type.name,
                                right->type.name),
                    "cast one of the fields");
  }
}

// `divisor` is the cast of an exact number to DOUBLE, or its folded value.
ExpressionPtr ReplaceZeroWithNull(const ExpressionPtr& divisor) {
  const ExpressionPtr exact = FindCastOperand(divisor);
  ExpressionPtr null = MakeConstant({}, kDoubleType);
  if (exact == nullptr) return divisor->value == SqlValue(0.0) ? null : divisor;
  return MakeCase(
      {MakePredicate(Function::kEqual, {exact, MakeConstant(BigInt(0), exact->type)}), null, divisor});
}

// DuckDB negates an unsigned integer modulo the size of its type, without an overflow error.
ExpressionPtr NegateUnsigned(const ExpressionPtr& value) {
  const BigInt size = GetTypeRange(value->type).maximum + 1;
  if (size > GetTypeRange(kHugeintType).maximum)
    RefuseConstruct("the negation of a " + value->type.name, "cast it to HUGEINT first");
  const ExpressionPtr modulus = MakeConstant(size, kHugeintType);
  const ExpressionPtr difference =
      MakeFunction(Function::kSubtract, {modulus, MakeCast(value, kHugeintType)}, kHugeintType);
  return MakeCast(MakeFunction(Function::kModulo, {difference, modulus}, kHugeintType), value->type);
}

bool IsUnsignedNegation(const ExpressionPtr& call) {
  return call->function == Function::kSubtract && call->arguments.size() == 1 &&
         call->type.kind == TypeKind::kInteger && GetTypeRange(call->type).minimum == 0;
}

}  // namespace

Function ImportComparison(const std::string& name) {
  const std::optional<Function> comparison = FindFunction(FunctionKind::kOperator, name);
  if (!comparison || !HasProperty(*comparison, FunctionProperty::kComparison)) RefuseUnknown(name);
  return *comparison;
}

ExpressionPtr ExpressionImporter::ImportExpression(const Json& json) const {
  const std::string& kind = GetString(json, "expression_class");
  if (kind == "BOUND_REF") return ImportReference(json);
  if (kind == "BOUND_CAST") return ImportCast(json);
  if (kind == "BOUND_CASE") return ImportCase(json);
  if (kind == "BOUND_BETWEEN") return ImportBetween(json);
  if (kind == "BOUND_OPERATOR" || kind == "BOUND_CONJUNCTION") return ImportOperator(json);
  if (kind == "BOUND_FUNCTION") return ImportFunction(json);
  if (kind == "BOUND_CONSTANT") {
    CheckKeys(json, {"value"});
    return ImportValue(json.at("value"));
  }
  if (kind != "BOUND_COMPARISON") RefuseUnknown(kind);
  CheckKeys(json, {"left", "right"});
  return FoldConstants(ImportOperands(ImportComparison(GetString(json, "type")), json, *this));
}

ExpressionPtr ExpressionImporter::ImportOperands(Function comparison, const Json& json,
                                                 const ExpressionImporter& right_importer) const {
  const Json& left = json.at("left");
  const Json& right = json.at("right");
  if (!IsRowValue(left) || !IsRowValue(right))
    return MakePredicate(comparison, {ImportExpression(left), right_importer.ImportExpression(right)});
  std::vector<ExpressionPtr> left_fields = ImportRowFields(left);
  std::vector<ExpressionPtr> right_fields = right_importer.ImportRowFields(right);
  UnifyFieldTypes(left_fields, right_fields);
  return CompareRows(comparison, left_fields, right_fields);
}

void ExpressionImporter::UnifyFieldTypes(std::vector<ExpressionPtr>& left,
                                         std::vector<ExpressionPtr>& right) const {
  if (left.size() != right.size()) {
    RefuseConstruct(fmt::format("a comparison of rows with {} and {} fields", left.size(), right.size()),
                    "select as many columns as the row has fields");
  }
  for (size_t index = 0; index < left.size(); ++index) {
    if (left[index]->type == right[index]->type) continue;
    const SqlType type = FindCommonType(database_, left[index], right[index]);
    left[index] = FoldConstants(MakeCast(left[index], type));
    right[index] = FoldConstants(MakeCast(right[index], type));
  }
}

std::vector<ExpressionPtr> ExpressionImporter::ImportRowFields(const Json& json) const {
  if (json.at("expression_class") != "BOUND_CAST") return ImportExpressions(json.at("children"));
  std::vector<ExpressionPtr> fields = ImportRowFields(json.at("child"));
  const Json& field_types = json.at("return_type").at("type_info").at("child_types");
  if (field_types.size() != fields.size()) RefuseUnknown("a cast between rows of different sizes");
  for (size_t index = 0; index < fields.size(); ++index) {
    // DuckDB matches named fields by name.
    if (HasValue(field_types.at(index), "first"))
      RefuseConstruct("a struct with named fields", "compare its fields");
    const SqlType type = ImportType(field_types.at(index).at("second"));
    ExpressionPtr& field = fields[index];
    const ExpressionPtr folded = IsConstant(field) ? FoldLosslessCast(field, type) : nullptr;
    field = folded != nullptr ? folded : FoldConstants(MakeCast(field, type));
  }
  return fields;
}

ExpressionPtr ExpressionImporter::ImportRowMembership(const Json& operands) const {
  const std::vector<ExpressionPtr> fields = ImportRowFields(operands.at(0));
  std::vector<ExpressionPtr> matches;
  for (size_t index = 1; index < operands.size(); ++index)
    matches.push_back(CompareRows(Function::kEqual, fields, ImportRowFields(operands.at(index))));
  return matches.size() == 1 ? matches.front() : MakePredicate(Function::kOr, std::move(matches));
}

std::vector<ExpressionPtr> ExpressionImporter::ImportExpressions(const Json& array) const {
  std::vector<ExpressionPtr> expressions;
  for (const Json& element : array) expressions.push_back(ImportExpression(element));
  return expressions;
}

ExpressionPtr ExpressionImporter::ImportOutput(const Json& json) const {
  ExpressionPtr expression = ImportExpression(json);
  const bool is_list_text = json.at("expression_class") == "BOUND_REF" && IsListType(expression->type) &&
                            expression->kind == ExpressionKind::kCast &&
                            expression->arguments.front()->type == kVarcharType;
  return is_list_text ? expression->arguments.front() : expression;
}

std::vector<ExpressionPtr> ExpressionImporter::ImportOutputs(const Json& array) const {
  std::vector<ExpressionPtr> expressions;
  for (const Json& element : array)
    expressions.push_back(
        ComputeNamedColumn(element.value("alias", ""), [&] { return ImportOutput(element); }));
  return expressions;
}

std::vector<SortKey> ExpressionImporter::ImportOrder(const Json& array) const {
  std::vector<SortKey> keys;
  for (const Json& key : array) {
    CheckKeys(key, {"null_order", "expression"});
    const std::string& direction = GetString(key, "type");
    const std::string& null_order = GetString(key, "null_order");
    if (direction != "ASCENDING" && direction != "DESCENDING") RefuseUnknown(direction);
    if (null_order != "NULLS FIRST" && null_order != "NULLS LAST") RefuseUnknown(null_order);
    ExpressionPtr expression = ImportExpression(key.at("expression"));
    if (IsConstant(expression)) continue;
    keys.push_back({std::move(expression), direction == "DESCENDING", null_order == "NULLS FIRST"});
  }
  return keys;
}

ExpressionPtr ExpressionImporter::ImportReference(const Json& json) const {
  CheckKeys(json, {"index"});
  const ExpressionPtr& input = inputs_.at(json.at("index").get<size_t>());
  if (input == nullptr) RefuseConstruct("rowid", "use a key column of the table");
  return MakeCast(input, ImportType(json.at("return_type")));
}

ExpressionPtr ExpressionImporter::ImportCast(const Json& json) const {
  CheckKeys(json, {"child", "try_cast"});
  const SqlType type = ImportType(json.at("return_type"));
  ExpressionPtr argument =
      type == kVarcharType ? ImportOutput(json.at("child")) : ImportExpression(json.at("child"));
  if (HasNullType(json.at("child"))) return MakeConstant({}, type);
  if (argument->type == type) return argument;
  if (IsConstant(argument)) {
    if (ExpressionPtr folded = FoldLosslessCast(argument, type)) return folded;
  }
  Expression cast = *MakeCast(std::move(argument), type);
  if (HasValue(json, "try_cast")) cast.function = Function::kTry;
  return FoldConstants(std::make_shared<const Expression>(std::move(cast)));
}

ExpressionPtr ExpressionImporter::ImportCase(const Json& json) const {
  CheckKeys(json, {"case_checks", "else_expr"});
  const SqlType type = ImportType(json.at("return_type"));
  std::vector<ExpressionPtr> arguments;
  for (const Json& check : json.at("case_checks")) {
    CheckKeys(check, {"when_expr", "then_expr"});
    arguments.push_back(ImportExpression(check.at("when_expr")));
    arguments.push_back(FoldConstants(MakeCast(ImportExpression(check.at("then_expr")), type)));
  }
  arguments.push_back(FoldConstants(MakeCast(ImportExpression(json.at("else_expr")), type)));
  return FoldConstants(MakeCase(std::move(arguments)));
}

ExpressionPtr ExpressionImporter::ImportBetween(const Json& json) const {
  CheckKeys(json, {"input", "lower", "upper", "lower_inclusive", "upper_inclusive"});
  const ExpressionPtr input = ImportExpression(json.at("input"));
  const auto compare = [&](Function comparison, const char* bound) {
    return FoldConstants(MakePredicate(comparison, {input, ImportExpression(json.at(bound))}));
  };
  return FoldConstants(MakeConjunction(
      {compare(HasValue(json, "lower_inclusive") ? Function::kGreaterEqual : Function::kGreater, "lower"),
       compare(HasValue(json, "upper_inclusive") ? Function::kLessEqual : Function::kLess, "upper")}));
}

ExpressionPtr ExpressionImporter::ImportOperator(const Json& json) const {
  const std::string& name = GetString(json, "type");
  if (name == "OPERATOR_TRY") RefuseConstruct("TRY(...)", "use TRY_CAST, or guard the expression with CASE");
  const std::optional<Function> function = FindFunction(FunctionKind::kOperator, name);
  if (!function || HasProperty(*function, FunctionProperty::kComparison)) RefuseUnknown(name);
  CheckKeys(json, {});
  const SqlType type = json.contains("return_type") ? ImportType(json.at("return_type")) : kBooleanType;
  const Json& operands = json.at("children");
  ExpressionPtr result = *function == Function::kIn && std::ranges::all_of(operands, IsRowValue)
                             ? ImportRowMembership(operands)
                             : FoldConstants(MakeFunction(*function, ImportExpressions(operands), type));
  return name == "COMPARE_NOT_IN" ? FoldConstants(MakePredicate(Function::kNot, {result})) : result;
}

ExpressionPtr ExpressionImporter::ImportFunction(const Json& json) const {
  if (IsSubqueryCheck(json, "error"))
    return MakeFunction(Function::kError, ImportExpressions(json.at("children")),
                        ImportType(json.at("return_type")));
  const std::string& name = GetString(json, "name");
  const Function function = ResolveScalarFunction(name);
  // The function_data of the allowed functions follows from their arguments, unless the binder removed some.
  CheckKeys(json, {"name", "arguments", "catalog_name", "schema_name", "has_serialize", "function_data",
                   "is_operator", kDecimalRemainderKey, kUncheckedSizeKey});
  std::vector<ExpressionPtr> arguments = ImportExpressions(json.at("children"));
  if (!HasValue(json, kUncheckedSizeKey)) CheckArguments(function, arguments);
  if (HasValue(json, kDecimalRemainderKey)) arguments.back() = ReplaceZeroWithNull(arguments.back());
  ExpressionPtr call = MakeFunction(function, std::move(arguments), ImportType(json.at("return_type")));
  if (IsRowGenerator(name) && !HasValue(json, kUncheckedSizeKey)) CheckListSize(database_, call);
  call = FoldConstants(std::move(call));
  // Rewrites assume that a rounding propagates NULL.
  if (RemovesAllDigits(call))
    return MakeFunction(Function::kCoalesce, {call, MakeConstant(BigInt(0), call->type)}, call->type);
  return IsUnsignedNegation(call) ? NegateUnsigned(call->arguments.front()) : call;
}

ExpressionPtr ExpressionImporter::FoldConstants(ExpressionPtr expression) const {
  const auto is_literal = [](const ExpressionPtr& argument) {
    return IsConstant(argument) || (argument->type.kind == TypeKind::kOther && GetColumns(argument).empty());
  };
  // A list stays an expression, because its elements would be ambiguous as text.
  if (IsConstant(expression) || expression->kind == ExpressionKind::kColumn || IsListType(expression->type) ||
      !std::ranges::all_of(expression->arguments, is_literal)) {
    return expression;
  }
  const auto values = database_.EvaluateExpression(expression, {}, {SqlRow()});
  return values ? MakeConstant(values->front(), expression->type) : expression;
}

}  // namespace tercet::importer
