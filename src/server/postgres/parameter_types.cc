#include "server/postgres/parameter_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/import/importer.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/parameter_lists.h"
#include "server/postgres/parameters.h"
#include "server/postgres/plan_expressions.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InferredType, type, is_overloaded, is_date_operand)

namespace {

using nlohmann::json;

// With more uses than this, one binding infers all that DuckDB resolves by itself.
constexpr size_t kMaxSeparateUseCount = 64;

// A type of a higher rank holds the values that a client would pass for the lower ones of its family.
int GetTypeRank(const std::optional<SqlType>& type) {
  using enum TypeOid;
  constexpr std::array kOrder = {kText, kBool, kInt2, kInt4, kInt8, kFloat8, kNumeric, kDate, kTimestamp};
  return type ? static_cast<int>(std::ranges::find(kOrder, GetResultType(*type).oid) - kOrder.begin()) : -1;
}

bool IsParameter(const json& expression) { return expression.at("expression_class") == "BOUND_PARAMETER"; }

SqlType GetParameterType(const json& parameter) {
  const std::string name = parameter.at("return_type").at("id");
  return name == "DECIMAL" ? MakeDecimalType(38, 0) : ParseType(name);
}

// The binder copies the parameter for each branch of `CASE $1 WHEN`.
std::optional<SqlType> FindParameterType(const json& plan) {
  std::optional<SqlType> best_type;
  for (const json* parameter : ListExpressions(plan, "BOUND_PARAMETER")) {
    const SqlType type = GetParameterType(*parameter);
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

bool IsBigintDifference(const json* call) {
  return call->at("name") == "-" && call->at("return_type").at("id") == "BIGINT";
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
    return IsBigintDifference(call) &&
           std::any_of(call->at("children").begin(), call->at("children").end(), IsParameter);
  });
}

// One use of a parameter: the text around it, in which every other use is a placeholder.
struct ParameterUse {
  json BindWith(PublicDatabase& database, std::string_view replacement) const {
    return BindPlan(database, FormatSql(replacement));
  }
  std::string FormatSql(std::string_view replacement) const {
    return fmt::format("{} {} {}", prefix, replacement, suffix);
  }

  std::string prefix;
  std::string suffix;
};

// DuckDB leaves the operand of an overloaded function open. The first type with which it binds applies,
// unless it changes the operation: `//` of a DECIMAL does not truncate, and a difference of TIMESTAMPs is an
// INTERVAL.
std::optional<SqlType> SelectOverloadType(PublicDatabase& database, const ParameterUse& use) {
  const auto is_bound = [&](std::string_view literal) {
    return IsBoundPlan(use.BindWith(database, literal));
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

size_t CountTimestampCasts(const json& plan) {
  return std::ranges::count_if(ListExpressions(plan, "BOUND_CAST"), [](const json* cast) {
    return cast->at("return_type").at("id") == "TIMESTAMP";
  });
}

// Whether a TIMESTAMP in place of a DATE turns a difference of dates into an INTERVAL, or a result that is
// combined with dates into a TIMESTAMP, also through a CTE or a function.
bool DistinguishesDate(PublicDatabase& database, const Federation& federation, const ParameterUse& use) {
  const std::string date_sql = use.FormatSql(FormatPlaceholder(TypeOid::kDate));
  const std::string timestamp_sql = use.FormatSql(FormatPlaceholder(TypeOid::kTimestamp));
  const json date_plan = BindPlan(database, date_sql);
  const json timestamp_plan = BindPlan(database, timestamp_sql);
  const auto count_differences = [](const json& plan) {
    return std::ranges::count_if(ListExpressions(plan, "BOUND_FUNCTION"), IsBigintDifference);
  };
  if (count_differences(date_plan) > count_differences(timestamp_plan)) return true;
  if (CountTimestampCasts(date_plan) >= CountTimestampCasts(timestamp_plan)) return false;
  try {
    return BindQuery(database, federation, date_sql).column_types !=
           BindQuery(database, federation, timestamp_sql).column_types;
  } catch (const UserError&) {
    return false;
  }
}

// Whether the parameter's only alternatives are literals, as in coalesce($1, 1) or `THEN $1 ELSE 1`.
bool HasOnlyLiteralAlternatives(const json& plan) {
  std::vector<json> alternative_lists;
  for (const json* expression : ListExpressions(plan, "BOUND_CASE")) {
    json& alternatives = alternative_lists.emplace_back(json::array({expression->at("else_expr")}));
    for (const json& branch : expression->at("case_checks")) alternatives.push_back(branch.at("then_expr"));
  }
  for (const json* expression : ListExpressions(plan, "BOUND_OPERATOR")) {
    if (expression->at("type") == "OPERATOR_COALESCE")
      alternative_lists.push_back(expression->at("children"));
  }
  for (const json* call : ListExpressions(plan, "BOUND_FUNCTION")) {
    if (call->at("name") == "least" || call->at("name") == "greatest")
      alternative_lists.push_back(call->at("children"));
  }
  const auto is_parameter_or_literal = [](const json& expression) {
    const json& operand =
        expression.at("expression_class") == "BOUND_CAST" ? expression.at("child") : expression;
    return IsParameter(expression) || operand.at("expression_class") == "BOUND_CONSTANT";
  };
  return std::ranges::any_of(alternative_lists, [&](const json& alternatives) {
    return std::any_of(alternatives.begin(), alternatives.end(), IsParameter) &&
           std::all_of(alternatives.begin(), alternatives.end(), is_parameter_or_literal);
  });
}

InferredType InferTypeOfUse(PublicDatabase& database, const Federation& federation, const ParameterUse& use) {
  const json plan = use.BindWith(database, "$1");
  if (CastsParameterToDouble(plan)) return {ParseType("DOUBLE")};
  const std::optional<SqlType> type = FindParameterType(plan);
  // asyncpg truncates a fraction for an integer type. A string does not bind beside a number unless it is
  // cast.
  const bool may_have_fraction = type && type->kind == TypeKind::kInteger &&
                                 HasOnlyLiteralAlternatives(plan) &&
                                 !IsBoundPlan(use.BindWith(database, "(NULL::VARCHAR)"));
  if (type && type->kind != TypeKind::kOther && !may_have_fraction) return {type};
  const std::optional<SqlType> overload_type = SelectOverloadType(database, use);
  const bool is_date_operand =
      overload_type == ParseType("DATE") ||
      (overload_type == ParseType("TIMESTAMP") && DistinguishesDate(database, federation, use));
  return {overload_type, /*is_overloaded=*/true, is_date_operand};
}

// `token` is the use within `sql`. `placeholders` stand for all other uses.
ParameterUse MakeParameterUse(const std::string& sql, const SqlToken& token,
                              const std::vector<std::string>& placeholders) {
  const size_t offset = token.text.data() - sql.data();
  return {BindParameters(sql.substr(0, offset), placeholders),
          BindParameters(sql.substr(offset + token.text.size()), placeholders)};
}

InferredType InferTypeOfToken(PublicDatabase& database, const Federation& federation, const std::string& sql,
                              const SqlToken& token, std::vector<std::string> placeholders) {
  const auto infer_type = [&] {
    return InferTypeOfUse(database, federation, MakeParameterUse(sql, token, placeholders));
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

// The types that one binding gives to the uses of string parameters, by the index of the use. Empty if DuckDB
// leaves one of them open.
std::map<size_t, InferredType> InferUsesTogether(PublicDatabase& database, const std::string& sql,
                                                 const std::vector<TypeOid>& declared_types) {
  std::string numbered_sql;
  size_t use_count = 0;
  for (const SqlToken& token : TokenizeSql(sql)) {
    numbered_sql += token.separator;
    if (token.kind != SqlToken::Kind::kParameter) {
      numbered_sql += token.text;
      continue;
    }
    const TypeOid type = declared_types.at(CountParameters(token.text) - 1);
    ++use_count;
    numbered_sql +=
        fmt::format(" {} ", IsStringType(type) ? fmt::format("${}", use_count) : FormatPlaceholder(type));
  }
  std::map<size_t, InferredType> types;
  const json plan = BindPlan(database, numbered_sql);
  for (const json* parameter : ListExpressions(plan, "BOUND_PARAMETER")) {
    const SqlType type = GetParameterType(*parameter);
    if (type.kind == TypeKind::kOther) return {};
    InferredType& inferred = types[std::stoul(parameter->at("identifier").get<std::string>()) - 1];
    inferred = CombineUses(inferred, {type});
  }
  return types;
}

// Marks the operands of a difference that is in days only if several parameters are dates, as in
// least(day, $1) - $2. `uses` are the parameter tokens of `statement`.
void MarkJointDateOperands(PublicDatabase& database, const Federation& federation,
                           const CollapsedStatement& statement, const std::vector<SqlToken>& uses,
                           const std::vector<TypeOid>& declared_types, std::vector<InferredType>& types) {
  const auto is_candidate = [](const InferredType& inferred) {
    return inferred.is_overloaded && !inferred.is_date_operand && inferred.type == ParseType("TIMESTAMP");
  };
  if (std::ranges::count_if(types, is_candidate) < 2) return;
  std::vector<std::string> placeholders;
  std::ranges::transform(types, declared_types, std::back_inserter(placeholders), FormatInferredPlaceholder);
  const auto count_casts = [&] {
    return CountTimestampCasts(BindPlan(database, BindParameters(statement.sql, placeholders)));
  };
  const size_t cast_count = count_casts();
  for (size_t index = 0; index < types.size(); ++index) {
    if (is_candidate(types[index])) placeholders[index] = FormatPlaceholder(TypeOid::kDate);
  }
  if (count_casts() >= cast_count) return;
  for (size_t use = 0; use < uses.size(); ++use) {
    const std::vector<size_t>& indexes = statement.indexes_by_use[use];
    if (is_candidate(types[indexes[0]]) &&
        DistinguishesDate(database, federation, MakeParameterUse(statement.sql, uses[use], placeholders))) {
      for (const size_t index : indexes) types[index].is_date_operand = true;
    }
  }
}

json InferRequestedTypes(const json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  PublicDatabase database(catalog);
  return InferTypesInDatabase(database, catalog.federation, request.at("sql"), request.at("declared_types"));
}

}  // namespace

const IsolatedFunction kInferParameterTypes{"infer_parameter_types", InferRequestedTypes};

std::vector<InferredType> InferTypesInDatabase(PublicDatabase& database, const Federation& federation,
                                               const std::string& sql,
                                               const std::vector<TypeOid>& declared_types) {
  const CollapsedStatement collapsed = CollapseParameterLists(sql, declared_types);
  std::vector<SqlToken> uses = TokenizeSql(collapsed.sql);
  std::erase_if(uses, [](const SqlToken& token) { return token.kind != SqlToken::Kind::kParameter; });
  std::vector<size_t> open_uses;
  for (size_t use = 0; use < uses.size(); ++use) {
    if (IsStringType(declared_types.at(collapsed.indexes_by_use.at(use)[0]))) open_uses.push_back(use);
  }
  std::map<size_t, InferredType> resolved_uses;
  if (open_uses.size() > kMaxSeparateUseCount)
    resolved_uses = InferUsesTogether(database, collapsed.sql, declared_types);
  std::vector<InferredType> types(declared_types.size());
  // An untyped NULL in place of another parameter can make a call ambiguous, as in year($1) + month($2). A
  // quantile takes no NULL at all.
  for (const char* open_placeholder : {"NULL", "NULL::DATE", "NULL::INTEGER", "1"}) {
    std::vector<std::string> placeholders;
    std::ranges::transform(types, declared_types, std::back_inserter(placeholders),
                           FormatInferredPlaceholder);
    for (const size_t use : open_uses) placeholders[collapsed.indexes_by_use[use][0]] = open_placeholder;
    for (const size_t use : std::exchange(open_uses, {})) {
      const InferredType inferred =
          resolved_uses.contains(use)
              ? resolved_uses[use]
              : InferTypeOfToken(database, federation, collapsed.sql, uses[use], placeholders);
      if (!inferred.type) {
        open_uses.push_back(use);
        continue;
      }
      for (const size_t index : collapsed.indexes_by_use[use]) {
        types[index] = CombineUses(types[index], inferred);
        placeholders[index] = FormatInferredPlaceholder(types[index], declared_types[index]);
      }
    }
  }
  MarkJointDateOperands(database, federation, collapsed, uses, declared_types, types);
  return types;
}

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
