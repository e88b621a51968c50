#include "plan/expression_traits.h"

#include <algorithm>
#include <map>
#include <set>

namespace tercet {
namespace {

constexpr size_t kMaxRelocatedOperationCount = 200;

using NameSet = std::set<std::string_view>;

// NULL exactly if an argument is NULL, and no error but overflow.
const NameSet kTotalFunctions = {"=",         "<>",         "<",           "<=",
                                 ">",         ">=",         "not",         "+",
                                 "-",         "*",          "exact_add",   "exact_multiply",
                                 "abs",       "sign",       "ceil",        "ceiling",
                                 "floor",     "round",      "trunc",       "&",
                                 "|",         "xor",        "~",           "||",
                                 "lower",     "upper",      "lcase",       "ucase",
                                 "length",    "strlen",     "left",        "right",
                                 "substr",    "substring",  "trim",        "ltrim",
                                 "rtrim",     "replace",    "reverse",     "contains",
                                 "prefix",    "suffix",     "starts_with", "ends_with",
                                 "strpos",    "instr",      "position",    "~~",
                                 "!~~",       "~~*",        "!~~*",        "md5",
                                 "sha1",      "sha256",     "translate",   "strip_accents",
                                 "bit_count", "bit_length", "ascii",       "unicode",
                                 "isnan",     "isinf",      "isfinite",    "levenshtein"};

// NULL if an argument is NULL and for some other arguments (a zero divisor, an infinite date), and no error
// that depends on the row but overflow.
const NameSet kPartialFunctions = {
    "/",         "//",         "%",         "mod",      "date_part", "datepart", "date_trunc",
    "datetrunc", "date_diff",  "datediff",  "year",     "quarter",   "month",    "week",
    "day",       "dayofmonth", "dayofweek", "isodow",   "dayofyear", "hour",     "minute",
    "second",    "last_day",   "monthname", "dayname",  "strftime",  "pow",      "power",
    "exp",       "cbrt",       "atan",      "atan2",    "isoyear",   "yearweek", "decade",
    "century",   "millennium", "epoch",     "epoch_us", "date_sub",  "age",      "normalized_interval",
    "try"};

// No error, and their own treatment of NULL.
const NameSet kNullAwareFunctions = {"and",
                                     "or",
                                     "in",
                                     "coalesce",
                                     "greatest",
                                     "least",
                                     "concat",
                                     "is_null",
                                     "is_not_null",
                                     "is_distinct_from",
                                     "is_not_distinct_from",
                                     "average",
                                     "list_value",
                                     "quantile_list",
                                     "concat_ws"};

bool IsNumber(const SqlType& type) {
  return type.kind == TypeKind::kInteger || type.kind == TypeKind::kDecimal;
}

bool IsCallIn(const ExpressionPtr& expression, const NameSet& functions) {
  return expression->kind == ExpressionKind::kFunction && functions.contains(expression->function);
}

bool CanCastFail(const ExpressionPtr& cast) {
  const SqlType& source = cast->arguments.front()->type;
  const SqlType& target = cast->type;
  if (cast->function == "try" || IsLosslessCast(cast) || target.kind == TypeKind::kVarchar) return false;
  if (source.kind == TypeKind::kBoolean) return target.kind != TypeKind::kInteger && target != kDoubleType;
  if (IsNumber(source) && IsNumber(target)) {
    // Rounding to a lower scale adds at most one unit.
    const BigInt margin = target.scale < source.scale ? 1 : 0;
    const Range range = GetTypeRange(source);
    const auto rescale = [&](const BigInt& value) -> BigInt {
      return value * GetPowerOfTen(target.scale) / GetPowerOfTen(source.scale);
    };
    return !GetTypeRange(target).Contains({rescale(range.minimum) - margin, rescale(range.maximum) + margin});
  }
  if (IsNumber(source)) return target != kDoubleType && target != kBooleanType;
  const auto is_temporal = [](const SqlType& type) {
    return type.kind == TypeKind::kDate || type.kind == TypeKind::kTimestamp;
  };
  return !is_temporal(source) || !is_temporal(target);
}

size_t CountOperations(const ExpressionPtr& expression) {
  size_t count = IsConstant(expression) ? 0 : 1;
  for (const ExpressionPtr& argument : expression->arguments) count += CountOperations(argument);
  return count;
}

}  // namespace

bool IsColumn(const ExpressionPtr& expression) { return expression->kind == ExpressionKind::kColumn; }

bool IsConstant(const ExpressionPtr& expression) { return expression->kind == ExpressionKind::kConstant; }

bool IsConstant(const ExpressionPtr& expression, int value) {
  const auto* exact = std::get_if<BigInt>(&expression->value);
  return IsConstant(expression) && exact != nullptr && *exact == value;
}

bool IsNullConstant(const ExpressionPtr& expression) {
  return IsConstant(expression) && IsNull(expression->value);
}

bool IsCallOf(const ExpressionPtr& expression, std::initializer_list<std::string_view> functions) {
  return expression->kind == ExpressionKind::kFunction &&
         std::ranges::find(functions, expression->function) != functions.end();
}

bool ContainsCallOf(const ExpressionPtr& expression, std::string_view function) {
  return IsCallOf(expression, {function}) ||
         std::ranges::any_of(expression->arguments, [&](const ExpressionPtr& argument) {
           return ContainsCallOf(argument, function);
         });
}

bool ReadsOnly(const ExpressionPtr& expression, const ColumnSet& columns) {
  if (IsColumn(expression)) return columns.contains(expression->column);
  return std::ranges::all_of(expression->arguments,
                             [&](const ExpressionPtr& argument) { return ReadsOnly(argument, columns); });
}

bool IsComparison(const ExpressionPtr& expression) {
  return IsCallOf(expression, {"=", "<>", "<", "<=", ">", ">="});
}

bool IsOrderComparison(const ExpressionPtr& expression) {
  return IsCallOf(expression, {"<", "<=", ">", ">="});
}

ExpressionPtr MirrorComparison(const ExpressionPtr& expression) {
  static const std::map<std::string, std::string> kMirrors = {
      {"<", ">"}, {">", "<"}, {"<=", ">="}, {">=", "<="}};
  const auto mirror = kMirrors.find(expression->function);
  return MakePredicate(mirror == kMirrors.end() ? expression->function : mirror->second,
                       {expression->arguments[1], expression->arguments[0]});
}

bool PropagatesNull(const ExpressionPtr& expression) {
  return expression->kind == ExpressionKind::kCast || IsCallIn(expression, kTotalFunctions) ||
         IsCallIn(expression, kPartialFunctions);
}

bool PreservesNotNull(const ExpressionPtr& expression) {
  if (expression->kind == ExpressionKind::kCast) return expression->function != "try";
  // A DOUBLE divided by zero is infinite or NaN.
  if (expression->type == kDoubleType && IsCallOf(expression, {"/", "pow", "exp"})) return true;
  return IsCallIn(expression, kTotalFunctions) || IsCallOf(expression, {"and", "or", "in"});
}

bool IsLosslessCast(const ExpressionPtr& expression) {
  if (expression->kind != ExpressionKind::kCast || expression->function == "try") return false;
  const SqlType& source = expression->arguments.front()->type;
  const SqlType& target = expression->type;
  if (!IsNumber(source) || !IsNumber(target) || target.scale < source.scale) return false;
  // The binder caps the precision of its implicit casts at 18 or 38 digits, which 2^127 exceeds.
  return target.precision == 38 || GetTypeRange(target).Contains(GetTypeRange(source));
}

ExpressionPtr StripLosslessCasts(ExpressionPtr expression) {
  while (IsLosslessCast(expression)) expression = ExpressionPtr(expression->arguments.front());
  return expression;
}

bool CanFail(const ExpressionPtr& expression) {
  if (IsCallOf(expression, {"try"})) return false;
  if (std::ranges::any_of(expression->arguments, CanFail)) return true;
  if (expression->kind == ExpressionKind::kCast) return CanCastFail(expression);
  return expression->kind == ExpressionKind::kFunction && !PropagatesNull(expression) &&
         !IsCallIn(expression, kNullAwareFunctions);
}

bool CanRelocate(const ExpressionPtr& expression) {
  return CountOperations(expression) <= kMaxRelocatedOperationCount && !CanFail(expression) &&
         !ContainsCallOf(expression, "try");
}

ExpressionPtr ReplaceArguments(const ExpressionPtr& expression, std::vector<ExpressionPtr> arguments) {
  if (arguments == expression->arguments) return expression;
  Expression result = *expression;
  result.arguments = std::move(arguments);
  return std::make_shared<const Expression>(std::move(result));
}

ExpressionPtr MakeErrorGuard(const ExpressionPtr& has_failed, const ExpressionPtr& value,
                             std::string_view message) {
  return MakeCase({has_failed,
                   MakeFunction("error", {MakeConstant(std::string(message), kVarcharType)}, value->type),
                   value});
}

size_t FindOrAppend(std::vector<ExpressionPtr>& expressions, const ExpressionPtr& expression) {
  const size_t index =
      std::ranges::find_if(expressions,
                           [&](const ExpressionPtr& other) { return AreEqual(other, expression); }) -
      expressions.begin();
  if (index == expressions.size()) expressions.push_back(expression);
  return index;
}

EquiJoinKeys GetEquiJoinKeys(const ExpressionPtr& condition, const PlanPtr& left, const PlanPtr& right) {
  const ColumnSet left_columns = GetColumns(left);
  const ColumnSet right_columns = GetColumns(right);
  EquiJoinKeys keys;
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    if (!IsCallOf(conjunct, {"=", "is_not_distinct_from"})) continue;
    for (const size_t left_index : {0, 1}) {
      const ExpressionPtr& left_key = conjunct->arguments[left_index];
      const ExpressionPtr& right_key = conjunct->arguments[1 - left_index];
      if (GetColumns(left_key).empty() || GetColumns(right_key).empty()) continue;
      if (!ReadsOnly(left_key, left_columns) || !ReadsOnly(right_key, right_columns)) continue;
      keys.left.push_back(left_key);
      keys.right.push_back(right_key);
      keys.conjuncts.push_back(conjunct);
    }
  }
  return keys;
}

ColumnSet GetPlainColumns(const std::vector<ExpressionPtr>& expressions) {
  ColumnSet columns;
  for (const ExpressionPtr& expression : expressions) {
    const ExpressionPtr operand = StripLosslessCasts(expression);
    if (IsColumn(operand)) columns.insert(operand->column);
  }
  return columns;
}

bool IsNullSupplying(JoinType type, size_t input_index) {
  return type == JoinType::kFull || (type == JoinType::kLeft && input_index == 1);
}

ExpressionPtr FindCastOperand(const ExpressionPtr& expression) {
  if (expression->kind != ExpressionKind::kCast || expression->type != kDoubleType) return nullptr;
  const ExpressionPtr& operand = expression->arguments.front();
  return operand->type.kind == TypeKind::kInteger || operand->type.kind == TypeKind::kDecimal ? operand
                                                                                              : nullptr;
}

}  // namespace tercet
