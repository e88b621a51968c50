#include "server/postgres/parameter_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/public_database.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/parameters.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

constexpr size_t kMaxInferredUseCount = 256;  // each takes a few bindings of the statement

// The type of the parameter in `plan`, or that of a cast to DOUBLE around it.
std::optional<SqlType> FindParameterType(const json& plan) {
  const auto is_parameter = [](const json& node) {
    return node.is_object() && node.value("expression_class", json()) == "BOUND_PARAMETER";
  };
  for (std::vector<const json*> pending = {&plan}; !pending.empty();) {
    const json& node = *pending.back();
    pending.pop_back();
    if (is_parameter(node) ||
        (node.is_object() && node.value("expression_class", json()) == "BOUND_CAST" &&
         is_parameter(node.at("child")) && node.at("return_type").at("id") == "DOUBLE")) {
      const std::string name = node.at("return_type").at("id");
      return name == "DECIMAL" ? MakeDecimalType(38, 0) : ParseType(name);
    }
    for (const json& child : node) {
      if (child.is_structured()) pending.push_back(&child);
    }
  }
  return std::nullopt;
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

std::optional<SqlType> InferTypeOfUse(PublicDatabase& database, const ParameterUse& use) {
  std::optional<SqlType> type = FindParameterType(use.BindWith(database, "$1"));
  if (type && type->kind != TypeKind::kOther) return type;
  // DuckDB leaves the operand of an overloaded function open. The first type with which it binds applies.
  const auto is_bound = [&](std::string_view literal) {
    const json plan = use.BindWith(database, literal);
    return plan.is_object() && plan.value("error", true) == false;
  };
  if (is_bound("NULL::VARCHAR")) return kVarcharType;
  if (is_bound("1.5"))
    return FindParameterType(use.BindWith(database, "($1::DECIMAL(9,2))")).value_or(MakeDecimalType(38, 0));
  for (const char* name : {"INTEGER", "TIMESTAMP", "DATE", "BOOLEAN"}) {
    if (is_bound(fmt::format("NULL::{}", name))) return ParseType(name);
  }
  return std::nullopt;
}

// A type of a higher rank holds the values that a client would pass for the lower ones of its family.
int GetTypeRank(const std::optional<SqlType>& type) {
  using enum TypeOid;
  constexpr std::array kOrder = {kText, kBool, kInt2, kInt4, kInt8, kFloat8, kNumeric, kDate, kTimestamp};
  return type ? static_cast<int>(std::ranges::find(kOrder, GetResultType(*type).oid) - kOrder.begin()) : -1;
}

json InferRequestedTypes(const json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  PublicDatabase database(catalog);
  const auto sql = request.at("sql").get<std::string>();
  const auto declared_types = request.at("declared_types").get<std::vector<TypeOid>>();
  std::vector<std::optional<SqlType>> types(declared_types.size());
  // An untyped NULL in place of another parameter can make a call ambiguous, as in year($1) + month($2).
  for (const char* open_placeholder : {"NULL", "NULL::DATE", "NULL::INTEGER"}) {
    std::vector<std::string> placeholders;
    std::vector<bool> is_open;
    for (size_t index = 0; index < types.size(); ++index) {
      is_open.push_back(IsStringType(declared_types[index]) && !types[index]);
      placeholders.push_back(
          is_open.back()
              ? open_placeholder
              : FormatPlaceholder(types[index] ? GetResultType(*types[index]).oid : declared_types[index]));
    }
    size_t use_count = 0;
    for (const SqlToken& token : TokenizeSql(sql)) {
      if (token.kind != SqlToken::Kind::kParameter) continue;
      const size_t index = CountParameters(token.text) - 1;
      if (!is_open.at(index) || ++use_count > kMaxInferredUseCount) continue;
      const size_t offset = token.text.data() - sql.data();
      const std::optional<SqlType> type =
          InferTypeOfUse(database, {BindParameters(sql.substr(0, offset), placeholders),
                                    BindParameters(sql.substr(offset + token.text.size()), placeholders)});
      if (GetTypeRank(type) > GetTypeRank(types[index])) types[index] = type;
    }
  }
  return types;
}

}  // namespace

const IsolatedFunction kInferParameterTypes{"infer_parameter_types", InferRequestedTypes};

std::vector<std::optional<SqlType>> InferParameterTypes(const Federation& federation, const std::string& sql,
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
