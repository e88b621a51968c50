#include "server/postgres/parameter_types.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "common/ascii.h"
#include "server/postgres/error.h"
#include "server/postgres/parameter_binder.h"
#include "server/postgres/parameters.h"
#include "server/sql/json_tree.h"
#include "server/sql/parameter_rounding.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet::postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ParameterType, oid, is_certain, is_cast)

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

PostgresError MakeCastError(size_t index, std::string_view problem, const char* cast, const char* other) {
  return {sqlstate::kIndeterminateDatatype,
          fmt::format("parameter ${0} {1}; write ${0}::{2} or ${0}::{3}", index + 1, problem, cast, other)};
}

PostgresError MakeTimeError(size_t index) {
  return MakeCastError(index, "has a time of day, but its context is a date", "TIMESTAMP", "DATE");
}

// Without a precision, these types hold fewer digits in DuckDB than in PostgreSQL.
const std::set<std::string> kNumericNames = {"numeric", "decimal", "dec"};
const std::set<std::string> kFloatNames = {"float"};

// The tokens that `sql` casts to one of `type_names` without a precision, alone or in parentheses.
std::vector<SqlToken> ListCastOperands(const std::string& sql, const std::set<std::string>& type_names) {
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::vector<SqlToken> operands;
  const size_t token_count = tokens.size();
  tokens.resize(token_count + 4);
  for (size_t index = 0; index < token_count; ++index) {
    size_t depth = 0;
    while (depth < index && tokens[index - depth - 1].Matches("(") && tokens[index + depth + 1].Matches(")"))
      ++depth;
    const auto cast = std::span(tokens).subspan(index + depth + 1);
    if (!cast[0].Matches("as") && !cast[0].Matches(":")) continue;
    const auto type = cast.subspan(cast[0].Matches("as") ? 1 : 2);
    const std::string name = ConvertToLowerCase(type[0].GetValue());
    if (type_names.contains(name) && !type[1].Matches("(")) operands.push_back(tokens[index]);
  }
  return operands;
}

// Whether DECIMAL(18,3) rounds the number or the string in `literal`.
bool ExceedsDefaultScale(std::string_view literal) {
  constexpr size_t kDefaultScale = 3;
  return CountLiteralFractionDigits(literal) > kDefaultScale;
}

// Whether a FLOAT of 32 bits rounds the number or the string in `literal`.
bool ExceedsFloatPrecision(std::string_view literal) {
  if (literal.starts_with("DOUBLE ")) literal.remove_prefix(literal.find(' '));
  literal.remove_prefix(std::min(literal.find_first_not_of("('+ "), literal.size()));
  double value = 0;
  std::from_chars(literal.data(), literal.data() + literal.size(), value);
  return std::isfinite(value) &&
         (std::abs(value) > std::numeric_limits<float>::max() || static_cast<float>(value) != value);
}

// The DECIMAL with the digits of `literal` if that is a finite DOUBLE, or else `literal`.
std::string ConvertToExactLiteral(const std::string& literal) {
  constexpr std::string_view kPrefix = "DOUBLE '";
  if (!literal.starts_with(kPrefix)) return literal;
  double value = 0;
  std::from_chars(literal.data() + kPrefix.size(), literal.data() + literal.size(), value);
  if (!std::isfinite(value)) return literal;
  return fmt::format("({:.{}f})", value, std::max<size_t>(CountLiteralFractionDigits(literal), 1));
}

// `sql` with a DECIMAL of `scale` for each type name of `widening`.
std::string ReplaceTypeNames(const std::string& sql, const CastWidening& widening, int scale) {
  const std::vector<SqlToken> names = ListUnsizedTypeNames(sql, kNumericNames);
  std::string widened_sql = sql;
  for (const size_t index : widening.type_name_indexes | std::views::reverse) {
    const std::string_view name = names.at(index).text;
    widened_sql.replace(name.data() - sql.data(), name.size(),
                        fmt::format(" DECIMAL({},{})", kDefaultIntegerDigits + scale, scale));
  }
  return widened_sql;
}

// The number of casts in `plan` from a DOUBLE to a DECIMAL of `scale`.
size_t CountDoubleCasts(const json& plan, int scale) {
  return std::ranges::count_if(ListNodes(plan, "expression_class", "BOUND_CAST"), [&](const json* cast) {
    return cast->value(json::json_pointer("/child/return_type/id"), json()) == "DOUBLE" &&
           cast->value(json::json_pointer("/return_type/type_info/scale"), json()) == scale;
  });
}

// `sql` with each CastWidening that binds. A DOUBLE among `literals` counts as the DECIMAL with its digits.
std::string WidenNumericCasts(PublicDatabase& database, std::string sql,
                              const std::vector<std::string>& literals) {
  // A larger scale exposes the binary error of a DOUBLE, which turns a tie such as 61728.005.
  constexpr int kMaxRoundedDoubleScale = 6;
  constexpr int kMaxDoubleScale = 8;
  const auto bind_plan = [&](const std::string& text) {
    return json::parse(database.SerializePlan(BindParameters(text, literals)), nullptr,
                       /*allow_exceptions=*/false);
  };
  std::vector<std::string> exact_literals;
  std::ranges::transform(literals, std::back_inserter(exact_literals), ConvertToExactLiteral);
  while (const auto widening = FindCastWidening(database, exact_literals,
                                                std::bind_front(BindParameters, sql), kNumericNames)) {
    int scale = widening->scale;
    const json plan = bind_plan(ReplaceTypeNames(sql, *widening, scale));
    if (!plan.contains("plans")) break;
    if (scale > kMaxRoundedDoubleScale &&
        CountDoubleCasts(plan, scale) > CountDoubleCasts(bind_plan(sql), scale)) {
      if (widening->is_rounded) scale = kMaxRoundedDoubleScale;
      // A parameter with more digits gives inexact products at any scale.
      if (scale > kMaxDoubleScale && widening->parameter_digit_count <= kMaxDoubleScale) break;
    }
    sql = ReplaceTypeNames(sql, *widening, scale);
  }
  return sql;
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
  PublicDatabase database = CreateBindingDatabase(request.at("tables"));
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
  std::vector<ParameterType> shown_types(types.size());
  const auto may_be_shown_as_text = [](const ParameterType& type) {
    return !type.is_cast && (type.oid == kFloat4 || type.oid == kTimestamp);
  };
  if (std::ranges::any_of(types, may_be_shown_as_text)) {
    if (const std::optional<BindingInput> shown_input = ReplaceTypesShownAsText(input))
      shown_types = InferInChildProcess(*shown_input, declared_types, templates);
  }
  for (size_t index = 0; index < types.size(); ++index) {
    types[index].is_shown_as_text = may_be_shown_as_text(types[index]) && shown_types[index].oid == kText;
    const TypeOid declared_type = declared_types[index];
    if (!IsStringType(declared_type)) {
      types[index] = {declared_type, /*is_certain=*/true};
    } else if (types[index].oid == kText) {
      types[index].is_certain |= input.is_local || declared_type != kUnspecified;
    } else if (types[index].oid == kUnspecified && (input.is_local || declared_type != kUnspecified)) {
      types[index].oid = kUnknown;  // the binder does not know the listener's catalog tables
    }
  }
  for (const SqlToken& operand : ListCastOperands(input.sql, kNumericNames)) {
    if (operand.kind == SqlToken::Kind::kParameter)
      types[CountParameters(operand.text) - 1].has_default_scale = true;
  }
  for (const SqlToken& operand : ListCastOperands(input.sql, kFloatNames)) {
    if (operand.kind == SqlToken::Kind::kParameter)
      types[CountParameters(operand.text) - 1].has_float_cast = true;
  }
  return types;
}

std::string FormatTypedParameter(size_t index, const ParameterType& type, bool is_binary,
                                 std::string_view value) {
  if (type.oid == kUnspecified) FailIndeterminateType(index);
  if (const std::optional<TemporalText> text = ParseTemporalText(value);
      text && !type.is_certain && !is_binary) {
    if (type.oid == kDate && text->microseconds != 0) {
      throw MakeTimeError(index);
    }
    // JDBC sends dates and timestamps in this form, and without a type.
    if (type.oid == kText && text->has_jdbc_offset) {
      throw MakeCastError(index, "has no type, and as text it would keep its time zone offset",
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
  if (type.has_default_scale && ExceedsDefaultScale(literal))
    throw MakeCastError(index, "would be rounded to 3 decimal digits by a NUMERIC without a scale",
                        "DECIMAL(18,6)", "FLOAT8");
  if (type.has_float_cast && ExceedsFloatPrecision(literal))
    throw MakeCastError(index, "would be rounded by FLOAT, which has 32 bits in DuckDB", "FLOAT8", "REAL");
  return literal;
}

void CheckDefaultScaleLiterals(const std::string& sql) {
  for (const SqlToken& operand : ListCastOperands(sql, kNumericNames)) {
    if (operand.kind != SqlToken::Kind::kString || !ExceedsDefaultScale(operand.text)) continue;
    throw PostgresError(
        sqlstate::kIndeterminateDatatype,
        fmt::format("{0:.60} would be rounded to 3 decimal digits by a NUMERIC without a scale; write "
                    "{0:.60}::DECIMAL(18,6), or use the driver's extended query mode",
                    operand.text));
  }
  for (const SqlToken& operand : ListCastOperands(sql, kFloatNames)) {
    if (operand.kind != SqlToken::Kind::kString || !ExceedsFloatPrecision(operand.text)) continue;
    throw PostgresError(sqlstate::kIndeterminateDatatype,
                        fmt::format("{0:.60} would be rounded by FLOAT, which has 32 bits in DuckDB; write "
                                    "{0:.60}::FLOAT8 or {0:.60}::REAL",
                                    operand.text));
  }
}

std::string WidenNarrowingCasts(PublicDatabase& database, std::string sql,
                                const std::vector<std::string>& literals, bool permits_widening) {
  const LiteralBinder bind_literals = [&](const auto& values) { return BindParameters(sql, values); };
  using Predicate = std::function<bool(std::string_view)>;
  const auto check_type = [&](const std::set<std::string>& type_names, const Predicate& is_rounded,
                              const Predicate& is_rounded_factor, std::string_view description,
                              std::string_view replacement) {
    const auto make_error = [&](size_t index) {
      return PostgresError(
          sqlstate::kIndeterminateDatatype,
          fmt::format("a value computed from parameter ${} would be rounded by a cast to {}; cast it to {}",
                      index + 1, description, replacement));
    };
    if (ListUnsizedTypeNames(sql, type_names).empty()) return;
    if (const auto index = FindParameterUnderCast(database, literals, bind_literals, is_rounded, type_names))
      throw make_error(*index);
    if (permits_widening && type_names == kNumericNames) sql = WidenNumericCasts(database, sql, literals);
    if (const auto index =
            FindFactorUnderCast(database, literals, bind_literals, is_rounded_factor, type_names))
      throw make_error(*index);
  };
  check_type(kNumericNames, ExceedsDefaultScale, CountLiteralFractionDigits,
             "NUMERIC, which has 3 decimal digits in DuckDB", "DECIMAL(18,6) or FLOAT8");
  check_type(kFloatNames, ExceedsFloatPrecision, ExceedsFloatPrecision, "FLOAT, which has 32 bits in DuckDB",
             "FLOAT8 or REAL");
  return sql;
}

TypeOid SelectTransferType(const ParameterType& type) {
  if (type.is_cast) return type.oid;
  if (type.is_shown_as_text) return kText;
  if (type.oid == kInt2 || type.oid == kInt4 || type.oid == kInt8) return kNumeric;
  return type.oid == kDate ? kTimestamp : type.oid;
}

std::string FormatTransferredParameter(size_t index, const ParameterType& type, std::string_view value) {
  if (type.is_shown_as_text) return FormatTypedParameter(index, type, /*is_binary=*/false, value);
  // The bytes of a small BIGINT are also those of a zero with decimal digits.
  if (type.oid != kDate && value.size() == sizeof(int64_t) &&
      value.find_first_not_of('\0') != std::string_view::npos)
    throw MakeCastError(index, "was described as a numeric, but can be a binary BIGINT", "BIGINT",
                        "DECIMAL(18,6)");
  std::string text =
      FormatTypedParameter(index, {SelectTransferType(type), /*is_certain=*/true}, /*is_binary=*/true, value);
  if (type.oid == kDate) {
    text = TokenizeSql(text).back().GetValue();
    if (const std::optional<TemporalText> parts = ParseTemporalText(text); parts && parts->microseconds != 0)
      throw MakeTimeError(index);
  } else {
    std::erase_if(text, [](char character) { return character == '(' || character == ')'; });
    const size_t point_offset = std::min(text.find('.'), text.size());
    if (text.find_first_not_of(".0", point_offset) != std::string::npos)
      throw MakeCastError(index, "has a fraction, but its context is an integer", "DECIMAL(18,6)", "FLOAT8");
    text.resize(point_offset);
  }
  return FormatTypedParameter(index, type, /*is_binary=*/false, text);
}

void FailIndeterminateType(size_t index) {
  throw PostgresError(
      sqlstate::kIndeterminateDatatype,
      fmt::format("could not determine the type of parameter ${}; {}", index + 1, FormatCastAdvice(index)));
}

}  // namespace tercet::postgres
