#include "server/postgres/parameter_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/public_database.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/parameters.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InferredType, type, is_overloaded, is_date_operand)

namespace {

using nlohmann::json;

constexpr size_t kMaxInferredUseCount = 256;  // each takes a few bindings of the statement

// A type of a higher rank holds the values that a client would pass for the lower ones of its family.
int GetTypeRank(const std::optional<SqlType>& type) {
  using enum TypeOid;
  constexpr std::array kOrder = {kText, kBool, kInt2, kInt4, kInt8, kFloat8, kNumeric, kDate, kTimestamp};
  return type ? static_cast<int>(std::ranges::find(kOrder, GetResultType(*type).oid) - kOrder.begin()) : -1;
}

// The objects in `plan` whose expression_class is `name`.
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

bool IsParameter(const json& expression) { return expression.at("expression_class") == "BOUND_PARAMETER"; }

// The binder copies the parameter for each branch of `CASE $1 WHEN`.
std::optional<SqlType> FindParameterType(const json& plan) {
  std::optional<SqlType> best_type;
  for (const json* parameter : ListExpressions(plan, "BOUND_PARAMETER")) {
    const std::string name = parameter->at("return_type").at("id");
    const SqlType type = name == "DECIMAL" ? MakeDecimalType(38, 0) : ParseType(name);
    if (GetTypeRank(type) > GetTypeRank(best_type)) best_type = type;
  }
  return best_type;
}

bool CastsParameterToDouble(const json& plan) {
  return FindParameterType(plan) == ParseType("DOUBLE") ||
         std::ranges::any_of(ListExpressions(plan, "BOUND_CAST"), [](const json* cast) {
           return IsParameter(cast->at("child")) && cast->at("return_type").at("id") == "DOUBLE";
         });
}

// Whether the parameter, a DATE, is an operand of a difference in days. A string that is cast to such a
// difference indicates that a date was meant.
bool SubtractsDates(const json& plan) {
  for (const json* cast : ListExpressions(plan, "BOUND_CAST")) {
    if (cast->at("return_type").at("id") == "BIGINT" &&
        cast->value(json::json_pointer("/child/value/value"), json()).is_string())
      return false;
  }
  return std::ranges::any_of(ListExpressions(plan, "BOUND_FUNCTION"), [](const json* call) {
    return call->at("name") == "-" && call->at("return_type").at("id") == "BIGINT" &&
           std::any_of(call->at("children").begin(), call->at("children").end(), IsParameter);
  });
}

// One use of a parameter: the text around it, in which every other use is a placeholder.
struct ParameterUse {
  json BindWith(PublicDatabase& database, std::string_view replacement) const {
    return json::parse(database.SerializePlan(fmt::format("{} {} {}", prefix, replacement, suffix)), nullptr,
                       /*allow_exceptions=*/false);
  }

  std::string prefix;
  std::string suffix;
};

// DuckDB leaves the operand of an overloaded function open. The first type with which it binds applies,
// unless it changes the operation: `//` of a DECIMAL does not truncate, and a difference of TIMESTAMPs is an
// INTERVAL.
std::optional<SqlType> SelectOverloadType(PublicDatabase& database, const ParameterUse& use) {
  const auto is_bound = [&](std::string_view literal) {
    const json plan = use.BindWith(database, literal);
    return plan.is_object() && plan.value("error", true) == false;
  };
  if (is_bound("NULL::VARCHAR")) return kVarcharType;
  if (is_bound("0.5")) {
    if (!CastsParameterToDouble(use.BindWith(database, "($1::DECIMAL(9,2))"))) return MakeDecimalType(38, 0);
    return ParseType(CastsParameterToDouble(use.BindWith(database, "($1::BIGINT)")) ? "DOUBLE" : "BIGINT");
  }
  if (SubtractsDates(use.BindWith(database, "($1::DATE)"))) return ParseType("DATE");
  for (const char* name : {"INTEGER", "TIMESTAMP", "DATE", "BOOLEAN"}) {
    if (is_bound(fmt::format("NULL::{}", name))) return ParseType(name);
  }
  return std::nullopt;
}

InferredType InferTypeOfUse(PublicDatabase& database, const ParameterUse& use) {
  const json plan = use.BindWith(database, "$1");
  if (CastsParameterToDouble(plan)) return {ParseType("DOUBLE")};
  const std::optional<SqlType> type = FindParameterType(plan);
  if (type && type->kind != TypeKind::kOther) return {type};
  const std::optional<SqlType> overload_type = SelectOverloadType(database, use);
  return {overload_type, /*is_overloaded=*/true, /*is_date_operand=*/overload_type == ParseType("DATE")};
}

// `token` is the use within `sql`. `placeholders` stand for all other uses.
InferredType InferTypeOfToken(PublicDatabase& database, const std::string& sql, const SqlToken& token,
                              std::vector<std::string> placeholders) {
  const size_t offset = token.text.data() - sql.data();
  const auto infer_type = [&] {
    return InferTypeOfUse(database, {BindParameters(sql.substr(0, offset), placeholders),
                                     BindParameters(sql.substr(offset + token.text.size()), placeholders)});
  };
  InferredType inferred = infer_type();
  if (!inferred.is_overloaded || inferred.type != ParseType("DOUBLE")) return inferred;
  // A `numeric` may hold an integer, so it must not turn another operand of `//` into a DOUBLE.
  std::ranges::replace(placeholders, FormatPlaceholder(TypeOid::kNumeric), FormatPlaceholder(TypeOid::kInt4));
  if (infer_type().type == kBigintType) inferred.type = kBigintType;
  return inferred;
}

InferredType CombineUses(const InferredType& earlier, const InferredType& later) {
  const auto [lower, higher] = std::ranges::minmax({later.type, earlier.type}, {}, GetTypeRank);
  InferredType combined{higher, earlier.is_overloaded || (later.type && later.is_overloaded),
                        earlier.is_date_operand || later.is_date_operand};
  // As a `numeric`, an integer stays one for the use that needs it.
  if (lower && lower->kind == TypeKind::kInteger && higher == ParseType("DOUBLE"))
    combined.type = MakeDecimalType(38, 0);
  return combined;
}

std::string FormatInferredPlaceholder(const InferredType& inferred, TypeOid declared_type) {
  if (inferred.is_date_operand) return FormatPlaceholder(TypeOid::kDate);
  return FormatPlaceholder(inferred.type ? GetResultType(*inferred.type).oid : declared_type);
}

json InferRequestedTypes(const json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  PublicDatabase database(catalog);
  const auto sql = request.at("sql").get<std::string>();
  const auto declared_types = request.at("declared_types").get<std::vector<TypeOid>>();
  std::vector<InferredType> types(declared_types.size());
  std::vector<SqlToken> open_uses = TokenizeSql(sql);
  std::erase_if(open_uses, [&](const SqlToken& token) {
    return token.kind != SqlToken::Kind::kParameter ||
           !IsStringType(declared_types.at(CountParameters(token.text) - 1));
  });
  // An untyped NULL in place of another parameter can make a call ambiguous, as in year($1) + month($2). A
  // quantile takes no NULL at all.
  for (const char* open_placeholder : {"NULL", "NULL::DATE", "NULL::INTEGER", "1"}) {
    std::vector<std::string> placeholders;
    std::ranges::transform(types, declared_types, std::back_inserter(placeholders),
                           FormatInferredPlaceholder);
    for (const SqlToken& token : open_uses) placeholders[CountParameters(token.text) - 1] = open_placeholder;
    size_t use_count = 0;
    for (const SqlToken& token : std::exchange(open_uses, {})) {
      const size_t index = CountParameters(token.text) - 1;
      const InferredType inferred = ++use_count > kMaxInferredUseCount
                                        ? InferredType()
                                        : InferTypeOfToken(database, sql, token, placeholders);
      if (!inferred.type) {
        open_uses.push_back(token);
        continue;
      }
      types[index] = CombineUses(types[index], inferred);
      placeholders[index] = FormatInferredPlaceholder(types[index], declared_types[index]);
    }
  }
  return types;
}

}  // namespace

const IsolatedFunction kInferParameterTypes{"infer_parameter_types", InferRequestedTypes};

std::vector<InferredType> InferParameterTypes(const Federation& federation, const std::string& sql,
                                              const std::vector<TypeOid>& declared_types) {
  try {
    return CallIsolated(
        kInferParameterTypes,
        {{"policy", MakePolicyDocument(federation)}, {"sql", sql}, {"declared_types", declared_types}},
        kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

}  // namespace tercet::postgres
