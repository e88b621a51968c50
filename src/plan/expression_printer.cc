#include <fmt/ranges.h>

#include <algorithm>

#include "common/elementary_registration.h"
#include "plan/arithmetic_printer.h"
#include "plan/expression_traits.h"
#include "plan/pattern_printer.h"
#include "plan/sql_printer.h"
#include "plan/wide_integer_printer.h"

namespace tercet {
namespace {

std::string PrintCase(const std::vector<std::string>& arguments) {
  std::string text = "(CASE";
  for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", arguments[index], arguments[index + 1]);
  }
  return fmt::format("{} ELSE {} END)", text, arguments.back());
}

// The predicates that SQL spells with keywords or symbols.
std::optional<std::string> PrintPredicate(Function function, const std::vector<std::string>& arguments) {
  static const std::map<Function, std::string> kInfixOperators = {
      {Function::kAnd, " AND "},
      {Function::kOr, " OR "},
      {Function::kEqual, " = "},
      {Function::kNotEqual, " <> "},
      {Function::kLess, " < "},
      {Function::kLessEqual, " <= "},
      {Function::kGreater, " > "},
      {Function::kGreaterEqual, " >= "},
      {Function::kIsDistinctFrom, " IS DISTINCT FROM "},
      {Function::kIsNotDistinctFrom, " IS NOT DISTINCT FROM "}};
  if (arguments.empty() && function == Function::kAnd) return "TRUE";
  if (arguments.empty() && function == Function::kOr) return "FALSE";
  if (const auto infix = kInfixOperators.find(function); infix != kInfixOperators.end()) {
    return fmt::format("({})", fmt::join(arguments, infix->second));
  }
  if (function == Function::kNot) return fmt::format("(NOT {})", arguments.at(0));

  if (function == Function::kIsNull) return fmt::format("({} IS NULL)", arguments.at(0));
  if (function == Function::kIsNotNull) return fmt::format("({} IS NOT NULL)", arguments.at(0));
  if (function != Function::kIn) return std::nullopt;
  return fmt::format("({} IN ({}))", arguments.at(0),
                     fmt::join(arguments.begin() + 1, arguments.end(), ", "));
}

// The binder passes an omitted bound as an empty list, which it accepts only from this syntax.
std::string PrintSlice(const Expression& call, std::vector<std::string> arguments) {
  for (const size_t index : {1, 2}) {
    if (call.arguments.at(index)->type.kind == TypeKind::kOther)
      arguments[index] = index == 2 && arguments.size() == 4 ? "-" : "";
  }
  return fmt::format("({})[{}]", arguments.front(), fmt::join(arguments.begin() + 1, arguments.end(), " : "));
}

// DuckDB 1.5.1 crashes if an argument of a COALESCE under TRY raises an error.
ExpressionPtr ExpandCoalesce(const ExpressionPtr& original) {
  ExpressionPtr expression = MapArguments(original, ExpandCoalesce);
  if (!IsCallOf(expression, {Function::kCoalesce})) return expression;
  std::vector<ExpressionPtr> branches;
  for (const ExpressionPtr& argument : expression->arguments) {
    branches.push_back(MakePredicate(Function::kIsNotNull, {argument}));
    branches.push_back(argument);
  }
  branches.push_back(MakeConstant({}, expression->type));
  return MakeCase(std::move(branches));
}

// False if `call` keeps characters whole. A format writes one byte for `%c` or for a thousands separator, and
// the pattern `\C` matches one byte.
bool CanSplitCharacter(const Expression& call) {
  const bool is_format = call.function == Function::kPrintf || call.function == Function::kFormat;
  if (!is_format && call.function != Function::kRegexpReplace && call.function != Function::kRegexpExtract &&
      call.function != Function::kRegexpExtractAll && call.function != Function::kStringSplitRegex)
    return false;
  const auto* pattern = is_format ? nullptr : std::get_if<std::string>(&call.arguments.at(1)->value);
  return pattern == nullptr || pattern->find("\\C") != std::string::npos;
}

// `value`, a string or a list of strings, or an error if it is not UTF-8. DuckDB 1.5.1 does not check the
// results of functions, although its other functions and its Parquet reader rely on valid strings.
std::string PrintUtf8Check(const std::string& value, const SqlType& type) {
  return type == kVarcharType ? fmt::format("decode(encode({}))", value)
                              : fmt::format("list_transform({}, lambda part: decode(encode(part)))", value);
}

// DuckDB refuses TRY around error(), so a cast fails in its place. No TRY may hide an exceeded bound.
ExpressionPtr ReplaceErrorsByCasts(const ExpressionPtr& expression) {
  if (!IsCallOf(expression, {Function::kError}) ||
      expression->arguments.front()->value == SqlValue(std::string(kBoundExceededMessage)))
    return MapArguments(expression, ReplaceErrorsByCasts);
  const ExpressionPtr null = MakeConstant({}, expression->type);
  return MakeCase({MakeCast(MakeConstant(std::string("error"), kVarcharType), kBooleanType), null, null});
}

std::string PrintFunction(const Expression& call, const std::vector<std::string>& arguments) {
  // The lambda hides the argument from DuckDB's common subexpression elimination, which would move it out of
  // TRY. It also copies the selected rows: inside a CASE branch, the TRY of DuckDB 1.5.1 returns values of
  // other rows.
  if (call.function == Function::kTry)
    return fmt::format("list_transform([0], lambda unused: TRY({}))[1]",
                       ContainsCallOf(call.arguments.at(0), Function::kCoalesce) ||
                               ContainsCallOf(call.arguments[0], Function::kError)
                           ? PrintExpression(ExpandCoalesce(ReplaceErrorsByCasts(call.arguments[0])))
                           : arguments.at(0));
  if (std::optional<std::string> predicate = PrintPredicate(call.function, arguments)) return *predicate;
  if (std::optional<std::string> match = PrintPatternMatch(call, arguments)) return *match;
  std::string text;
  if (call.function == Function::kExactAdd || call.function == Function::kExactMultiply) {
    text = PrintExactArithmetic(call, arguments);
  } else if (call.function == Function::kQuantileList) {
    text = fmt::format("CASE WHEN {} IS NOT NULL THEN [{}] END", arguments.at(0), fmt::join(arguments, ", "));
  } else if (call.function == Function::kArraySlice) {
    text = PrintSlice(call, arguments);
  } else if (call.function == Function::kFinishAverage) {
    text = PrintAverage(call, arguments);
  } else {
    // DuckDB's operators are functions too, but COALESCE is only a keyword.
    const std::string name =
        call.function == Function::kCoalesce ? "COALESCE" : QuoteIdentifier(GetFunctionName(call.function));
    std::vector<std::string> guarded = arguments;
    if (!guarded.empty()) guarded[0] = GuardElementaryArgument(GetFunctionName(call.function), guarded[0]);
    text = fmt::format("{}({})", name, fmt::join(guarded, ", "));
    if (CanSplitCharacter(call)) text = PrintUtf8Check(text, call.type);
  }
  return fmt::format("CAST({} AS {})", text, call.type.name);
}

}  // namespace

std::string GetSqlColumnName(ColumnId column) { return fmt::format("c{}", column); }

std::string PrintExpression(const ExpressionPtr& expression) {
  std::vector<std::string> arguments;
  std::ranges::transform(expression->arguments, std::back_inserter(arguments), PrintExpression);
  if (std::optional<std::string> operation = PrintWideOperation(*expression, arguments)) return *operation;
  switch (expression->kind) {
    case ExpressionKind::kColumn:
      return QuoteIdentifier(GetSqlColumnName(expression->column));
    case ExpressionKind::kConstant:
      return FormatLiteral(expression->value, expression->type);
    case ExpressionKind::kCast:
      return fmt::format("{}({} AS {})", expression->function == Function::kTry ? "TRY_CAST" : "CAST",
                         arguments.at(0), expression->type.name);
    case ExpressionKind::kCase:
      return PrintCase(arguments);
    case ExpressionKind::kFunction:
      break;
  }
  return PrintFunction(*expression, arguments);
}

}  // namespace tercet
