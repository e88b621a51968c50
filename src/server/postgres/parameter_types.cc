#include "server/postgres/parameter_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/postgres/error.h"
#include "server/postgres/parameter_binder.h"
#include "server/postgres/parameters.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet::postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ParameterType, oid, is_certain)

namespace {

using nlohmann::json;
using enum TypeOid;

std::vector<TypeOid> ListTemplateTypes(const std::string& sql, size_t parameter_count,
                                       const std::vector<std::string>& templates) {
  std::vector<TypeOid> types(parameter_count);
  for (const std::string& template_sql : templates) {
    for (const auto& [parameter, type] : MatchParameterTypes(template_sql, sql)) {
      TypeOid& oid = types.at(CountParameters(parameter) - 1);
      oid = SelectWiderType(oid, GetResultType(ParseType(type)).oid);
    }
  }
  return types;
}

std::string FormatCastAdvice(size_t index) {
  return fmt::format(
      "write a cast: ${0}::DATE, ${0}::TIMESTAMP, ${0}::INTERVAL, ${0}::BIGINT, ${0}::DECIMAL(18,6), "
      "${0}::FLOAT8 or "
      "${0}::TEXT",
      index + 1);
}

// The parameters that `sql` casts to a NUMERIC without a precision.
std::vector<size_t> ListDefaultScaleCasts(const std::string& sql) {
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::vector<size_t> indexes;
  tokens.resize(tokens.size() + 4);
  for (auto token = tokens.begin(); token != tokens.end(); ++token) {
    if (token->kind != SqlToken::Kind::kParameter || !(token[1].Matches("as") || token[1].Matches(":")))
      continue;
    const auto name = token + (token[1].Matches("as") ? 2 : 3);
    if ((name->Matches("numeric") || name->Matches("decimal") || name->Matches("dec")) &&
        !name[1].Matches("("))
      indexes.push_back(CountParameters(token->text) - 1);
  }
  return indexes;
}

std::vector<ParameterType> InferInChildProcess(const BindingInput& input,
                                               const std::vector<TypeOid>& declared_types,
                                               const std::vector<std::string>& templates) {
  std::vector<std::string> literals;
  literals.reserve(declared_types.size());
  for (const TypeOid type : declared_types)
    literals.push_back(IsStringType(type) ? fmt::format("${}", literals.size() + 1)
                                          : FormatPlaceholder(type));
  try {
    return CallIsolatedCached(
        kInferParameterTypes,
        {{"tables", input.tables},
         {"sql", BindParameters(input.sql, literals)},
         {"template_types", ListTemplateTypes(input.sql, declared_types.size(), templates)}},
        input.SelectLimits());
  } catch (const IsolatedCallError& error) {
    throw PostgresError(sqlstate::kLimitExceeded,
                        fmt::format("binding the parameters {}; cast them, as in $1::DATE", error.what()));
  }
}

json InferRequestedTypes(const json& request) {
  PublicDatabase database(DecodeBindingCatalog(request.at("tables")));
  return BindParameterTypes(database, request.at("sql"), request.at("template_types"));
}

}  // namespace

const IsolatedFunction kInferParameterTypes{"infer_parameter_types", InferRequestedTypes};

std::vector<ParameterType> InferParameterTypes(const BindingInput& input,
                                               const std::vector<TypeOid>& declared_types,
                                               const std::vector<std::string>& templates) {
  std::vector<ParameterType> types = std::ranges::any_of(declared_types, IsStringType)
                                         ? InferInChildProcess(input, declared_types, templates)
                                         : std::vector<ParameterType>(declared_types.size());
  for (const size_t index : ListDefaultScaleCasts(input.sql)) types[index].has_default_scale = true;
  for (size_t index = 0; index < types.size(); ++index) {
    const TypeOid declared_type = declared_types[index];
    if (!IsStringType(declared_type)) {
      types[index] = {declared_type, /*is_certain=*/true, types[index].has_default_scale};
    } else if (types[index].oid == kText) {
      types[index].is_certain |= input.is_local || declared_type != kUnspecified;
    } else if (types[index].oid == kUnspecified && (input.is_local || declared_type != kUnspecified)) {
      types[index].oid = kUnknown;  // the binder does not know the listener's catalog tables
    }
  }
  return types;
}

std::string FormatTypedParameter(size_t index, const ParameterType& type, bool is_binary,
                                 std::string_view value) {
  const auto make_error = [&](std::string_view problem, const char* cast, const char* other) {
    return PostgresError(
        sqlstate::kIndeterminateDatatype,
        fmt::format("parameter ${0} {1}; write ${0}::{2} or ${0}::{3}", index + 1, problem, cast, other));
  };
  if (type.oid == kUnspecified) FailIndeterminateType(index);
  if (const std::optional<TemporalText> text = ParseTemporalText(value);
      text && !type.is_certain && !is_binary) {
    if (type.oid == kDate && text->microseconds != 0) {
      throw make_error("has a time of day, but its context is a date", "TIMESTAMP", "DATE");
    }
    // JDBC sends dates and timestamps in this form, and without a type.
    if (type.oid == kText && text->has_jdbc_offset) {
      throw make_error("has no type, and as text it would keep its time zone offset",
                       text->time.empty() ? "DATE" : "TIMESTAMP", "TEXT");
    }
  }
  std::string literal;
  try {
    literal = FormatParameter(type.oid, is_binary, value);
  } catch (const PostgresError& error) {
    const bool has_advice = !type.is_certain && !IsStringType(type.oid);
    throw PostgresError(error.GetCode(),
                        fmt::format("parameter ${} {}{}", index + 1, error.what(),
                                    has_advice ? "; for another type, " + FormatCastAdvice(index) : ""));
  }
  constexpr size_t kDefaultScale = 3;
  if (type.has_default_scale &&
      CountFractionDigits(literal.substr(0, literal.find_last_not_of(")'") + 1)) > kDefaultScale)
    throw make_error("would be rounded to 3 decimal digits by a NUMERIC without a scale", "DECIMAL(18,6)",
                     "FLOAT8");
  return literal;
}

void FailIndeterminateType(size_t index) {
  throw PostgresError(
      sqlstate::kIndeterminateDatatype,
      fmt::format("could not determine the type of parameter ${}; {}", index + 1, FormatCastAdvice(index)));
}

}  // namespace tercet::postgres
