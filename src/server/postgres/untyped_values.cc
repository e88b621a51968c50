#include "server/postgres/untyped_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <regex>
#include <set>
#include <span>

#include "server/plans/query_screen.h"
#include "server/postgres/error.h"
#include "server/postgres/parameter_casts.h"
#include "server/postgres/parameter_types.h"
#include "server/postgres/parameters.h"
#include "server/postgres/plan_expressions.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

constexpr size_t kUnboundCost = std::numeric_limits<size_t>::max();
// A larger group of values is not split if it leaves the number of conversions unchanged.
constexpr size_t kMaxExhaustiveGroupSize = 8;
constexpr size_t kMaxSplitCount = 24;  // each takes five bindings of the statement

struct TypedLiteral {
  size_t index = 0;
  std::string text;
};

std::optional<std::string> FindStringConstant(const json& expression) {
  const json value = expression.value(json::json_pointer("/value/value"), json());
  return value.is_string() ? std::optional(value.get<std::string>()) : std::nullopt;
}

json GetExpressionType(const json& expression) {
  return expression.value("return_type", expression.value(json::json_pointer("/value/type"), json::object()));
}

// Whether `cast` converts the ISO text of a date back to a DATE.
bool IsDateRoundTrip(const json& cast) {
  if (cast.at("return_type").value("id", "") != "DATE") return false;
  const json& text = cast.at("child");
  if (text.at("expression_class") == "BOUND_CAST")
    return GetExpressionType(text.at("child")).value("id", "") == "DATE";
  return text.value("name", "") == "strftime" &&
         std::ranges::any_of(text.at("children"),
                             [](const json& argument) { return FindStringConstant(argument) == "%Y-%m-%d"; });
}

// The values, also within rows and lists, that are cast from or to a string. A string literal does not count,
// nor does a date's ISO text, which never equals a string with an offset.
size_t CountStringConversions(const json& plan) {
  if (!IsBoundPlan(plan)) return kUnboundCost;
  size_t count = 0;
  for (const json* cast : ListExpressions(plan, "BOUND_CAST")) {
    if (FindStringConstant(cast->at("child")) || IsDateRoundTrip(*cast)) continue;
    std::set<std::string> paths;  // at which only one of the two types is a string
    for (const json& fields :
         {GetExpressionType(cast->at("child")).flatten(), cast->at("return_type").flatten()}) {
      for (const auto& [path, name] : fields.items()) {
        if (name == "VARCHAR" && paths.erase(path) == 0) paths.insert(path);
      }
    }
    count += paths.size();
  }
  return count;
}

std::optional<std::string> FormatFraction(const std::string& value) {
  if (!IsFractionalNumber(value)) return std::nullopt;
  try {
    return FormatParameter(TypeOid::kNumeric, /*is_binary=*/false, value);
  } catch (const PostgresError&) {
    return std::nullopt;  // no DECIMAL holds it
  }
}

// std::nullopt unless `type` is an integer or a DECIMAL.
std::optional<size_t> FindScale(const json& type) {
  const std::string name = type.value("id", "");
  if (name == "DECIMAL") return type.at("type_info").value("scale", size_t{0});
  if (name.ends_with("INT") || name.ends_with("INTEGER")) return 0;
  return std::nullopt;
}

// The string literals that lose a digit in their cast to a number.
std::multiset<std::string> ListRoundedStrings(const json& plan) {
  std::multiset<std::string> strings;
  for (const json* cast : ListExpressions(plan, "BOUND_CAST")) {
    const std::string value = FindStringConstant(cast->at("child")).value_or("");
    const std::string number = FormatFraction(value).value_or("");
    const std::optional<size_t> scale = FindScale(cast->at("return_type"));
    const size_t point_offset = number.find('.');
    if (scale && point_offset != std::string::npos && number.find_last_not_of("0)") - point_offset > *scale)
      strings.insert(value);
  }
  return strings;
}

// Includes the casts of DECIMAL literals, so that an explicit cast counts with either kind of literal.
size_t CountRoundedLiterals(const json& plan) {
  if (!IsBoundPlan(plan)) return kUnboundCost;
  return ListRoundedStrings(plan).size() +
         std::ranges::count_if(ListExpressions(plan, "BOUND_CAST"), [](const json* cast) {
           const std::optional<size_t> scale = FindScale(cast->at("return_type"));
           return scale && cast->at("child").at("expression_class") == "BOUND_CONSTANT" &&
                  FindScale(GetExpressionType(cast->at("child"))) > scale;
         });
}

class ValueResolver {
 public:
  explicit ValueResolver(const json& request)
      : catalog_{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())},
        database_(catalog_),
        sql_(request.at("sql")),
        values_(request.at("values").get<UntypedValues>()),
        literals_(request.at("literals").get<std::vector<std::string>>()) {}

  std::vector<std::string> ResolveLiterals() {
    ResolveTemporalValues();
    ResolveNumbers();
    return literals_;
  }

 private:
  void ResolveTemporalValues() {
    const std::vector<TypedLiteral> dates = ListOpenLiterals(IsZonedDate, TypeOid::kDate);
    const bool has_timestamp = !ListOpenLiterals(IsZonedTimestamp, TypeOid::kTimestamp).empty();
    if (dates.empty() && !has_timestamp) return;
    // psycopg sends strings without a type too, and a local statement such as `SELECT $1` returns them whole.
    const bool prefers_dates = NamesFederationTable(catalog_.federation, sql_);
    if (prefers_dates && !has_timestamp && CountStringConversions(BindWith(dates)) == 0) {
      literals_ = ReplaceLiterals(dates);
      return;
    }
    ApplyInferredTypes();
    if (prefers_dates) {
      const std::vector<TypedLiteral> strings = ListOpenLiterals(IsZonedDate, TypeOid::kText);
      literals_ = ReplaceLiterals(dates);
      ReduceConversions(strings);
    }
    // Where a string means the same, a timestamp stays one, as in the texts that owners have approved.
    ReduceConversions(ListOpenLiterals(IsZonedTimestamp, TypeOid::kTimestamp));
    ReduceConversions(ListOpenLiterals(IsZonedDate, TypeOid::kDate));
  }

  // Converts the values whose context excludes a string.
  void ApplyInferredTypes() {
    std::vector<TypedLiteral> parameters;
    for (const auto& [index, value] : values_) {
      if (!IsFractionalNumber(value)) parameters.push_back({index, fmt::format("${}", index + 1)});
    }
    const std::vector<InferredType> inferred_types = InferTypesInDatabase(
        database_, catalog_.federation, BindParameters(sql_, ReplaceLiterals(parameters)),
        std::vector(literals_.size(), TypeOid::kUnspecified));
    for (const TypedLiteral& parameter : parameters) {
      const InferredType& inferred = inferred_types[parameter.index];
      const std::string& value = values_.at(parameter.index);
      const TypeOid type = GetResultType(inferred.type.value_or(kVarcharType)).oid;
      if (IsZonedDate(value) && type != TypeOid::kText) {
        literals_[parameter.index] = FormatParameter(TypeOid::kDate, /*is_binary=*/false, value);
      } else if (inferred.is_overloaded && (type == TypeOid::kTimestamp || type == TypeOid::kDate)) {
        literals_[parameter.index] = FormatParameter(type, /*is_binary=*/false, value);
      }
    }
  }

  // Applies those of `candidates` with which the statement binds with fewer conversions, by bisection.
  void ReduceConversions(std::span<const TypedLiteral> candidates) {
    if (candidates.empty()) return;
    size_t current_cost = CountStringConversions(BindWith({}));
    if (current_cost == 0) return;
    const size_t cost = CountStringConversions(BindWith(candidates));
    if (cost == current_cost && candidates.size() > kMaxExhaustiveGroupSize) return;
    // One candidate's gain could hide another's loss, so the halves come first. The rows of an IN list gain
    // only together.
    if (candidates.size() > 1 && ++split_count_ <= kMaxSplitCount) {
      ReduceConversions(candidates.first(candidates.size() / 2));
      ReduceConversions(candidates.subspan(candidates.size() / 2));
      current_cost = CountStringConversions(BindWith({}));
    }
    if (cost < current_cost) literals_ = ReplaceLiterals(candidates);
  }

  void ResolveNumbers() {
    std::optional<json> plan;
    std::multiset<std::string> rounded_strings;
    for (const auto& [index, value] : values_) {
      const std::optional<std::string> number = FormatFraction(value);
      if (!number) continue;
      if (!plan) rounded_strings = ListRoundedStrings(plan.emplace(BindWith({})));
      const std::vector<TypedLiteral> candidate = {{index, *number}};
      if (rounded_strings.contains(value) &&
          CountRoundedLiterals(BindWith(candidate)) < CountRoundedLiterals(*plan)) {
        literals_[index] = *number;
        plan.reset();
      }
    }
  }

  // The literals of `type` for the values that satisfy `has_form` and are still strings.
  std::vector<TypedLiteral> ListOpenLiterals(bool (*has_form)(std::string_view), TypeOid type) const {
    std::vector<TypedLiteral> typed_literals;
    for (const auto& [index, value] : values_) {
      if (has_form(value) && literals_[index].starts_with('\''))
        typed_literals.push_back({index, FormatParameter(type, /*is_binary=*/false, value)});
    }
    return typed_literals;
  }

  std::vector<std::string> ReplaceLiterals(std::span<const TypedLiteral> replacements) const {
    std::vector<std::string> literals = literals_;
    for (const auto& [index, text] : replacements) literals[index] = text;
    return literals;
  }

  json BindWith(std::span<const TypedLiteral> replacements) {
    return BindPlan(database_, BindParameters(sql_, ReplaceLiterals(replacements)));
  }

  const Catalog catalog_;
  PublicDatabase database_;
  const std::string sql_;
  const UntypedValues values_;
  std::vector<std::string> literals_;
  size_t split_count_ = 0;
};

json ResolveRequestedValues(const json& request) { return ValueResolver(request).ResolveLiterals(); }

}  // namespace

const IsolatedFunction kResolveUntypedValues{"resolve_untyped_values", ResolveRequestedValues};

bool IsFractionalNumber(std::string_view value) {
  static const std::regex kPattern(R"([+-]?(\d{0,38}\.\d{1,38}([eE][+-]?\d{1,2})?|\d{1,38}[eE]-\d{1,2}))");
  return std::regex_match(value.begin(), value.end(), kPattern);
}

std::vector<std::string> ResolveUntypedValues(const Federation& federation, const std::string& sql,
                                              const std::vector<std::string>& literals,
                                              const UntypedValues& values) {
  try {
    return CallIsolated(kResolveUntypedValues,
                        {{"policy", MakePolicyDocument(federation)},
                         {"sql", sql},
                         {"literals", literals},
                         {"values", values}},
                        SelectBindingLimits(federation, sql));
  } catch (const IsolatedCallError& error) {
    throw PostgresError(sqlstate::kLimitExceeded,
                        fmt::format("binding the parameters {}; simplify the query", error.what()));
  }
}

}  // namespace tercet::postgres
