#include "server/sql/template_meaning.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <regex>
#include <set>

#include "log/record_json.h"
#include "plan/public_database.h"
#include "server/plans/query_screen.h"
#include "server/sql/parameter_rounding.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using nlohmann::json;

constexpr int kMaxPrecision = 38;
const json kConstant = "constant";

// Within a family, a cast that DuckDB adds keeps the value.
std::string GetTypeFamily(const json& type) {
  const std::string name = type.at("id");
  if (name == "DECIMAL" || name.ends_with("INT") || name.ends_with("INTEGER")) return "exact";
  return name == "DATE" ? "TIMESTAMP" : name;
}

const json& GetType(const json& expression) {
  static const json kBoolean = {{"id", "BOOLEAN"}, {"type_info", nullptr}};  // predicates state no type
  if (expression.contains("return_type")) return expression.at("return_type");
  return expression.contains("value") ? expression.at("value").at("type") : kBoolean;
}

size_t GetScale(const json& type) {
  const json& details = type.at("type_info");
  return details.is_object() ? details.value("scale", size_t{0}) : 0;
}

// Whether the result of the function `name` depends only on the values of its exact arguments.
bool IgnoresWidthAndScale(const std::string& name) {
  static const std::set<std::string> kNames = {"+",        "-",         "*",
                                               "/",        "//",        "%",
                                               "abs",      "sign",      "least",
                                               "greatest", "round",     "floor",
                                               "ceil",     "ceiling",   "trunc",
                                               "sum",      "avg",       "count",
                                               "min",      "max",       "first",
                                               "last",     "any_value", "arg_min",
                                               "arg_max",  "mode",      "quantile_disc",
                                               "min_by",   "max_by",    "argmin",
                                               "argmax",   "mean",      "mod",
                                               "add",      "subtract",  "multiply",
                                               "divide"};
  return kNames.contains(name);
}

// Whether the function `name` treats a DATE as the TIMESTAMP of its midnight.
bool IgnoresDateType(const std::string& name) {
  static const std::set<std::string> kNames = {
      "date_part", "datepart", "date_trunc", "datetrunc", "date_diff", "datediff",  "date_sub",
      "datesub",   "year",     "quarter",    "month",     "week",      "day",       "dayofweek",
      "dayofyear", "isodow",   "last_day",   "epoch",     "dayname",   "monthname", "strftime"};
  return kNames.contains(name) || IgnoresWidthAndScale(name);
}

bool HasTimeOfDay(const std::string& text) {
  static const std::regex kPattern(R"(\d[ T](?=\d\d?:)[0:.]*[1-9])");
  constexpr size_t kMaxLength = 64;
  return std::regex_search(text.substr(0, kMaxLength), kPattern);
}

bool CanOverflow(const std::string& name) {
  static const std::set<std::string> kNames = {"+", "-", "*", "abs", "add", "subtract", "multiply"};
  return kNames.contains(name);
}

// What the meaning of `expression` depends on among the types of its operands.
json ListOperandTypes(const json& expression) {
  json types = json::array();
  for (const char* key : {"left", "input"}) {
    if (expression.contains(key)) types.push_back(GetTypeFamily(GetType(expression.at(key))));
  }
  if (!expression.contains("children")) return types;
  const json name = expression.value("name", json());
  for (const json& child : expression.at("children")) {
    const json& type = GetType(child);
    types.push_back(GetTypeFamily(type));
    if (types.back() == "TIMESTAMP" && name.is_string() && !IgnoresDateType(name))
      types.back() = type.at("id");
    if (types.back() != "exact" || !name.is_string() || IgnoresWidthAndScale(name)) continue;
    // median interpolates at its argument's scale, and bit_count counts in its width.
    const bool is_scalar = expression.at("expression_class") == "BOUND_FUNCTION";
    types.push_back({GetScale(type), is_scalar ? type.at("id") : json(type.at("id") == "DECIMAL")});
  }
  return types;
}

// Whether the cast of `expression` to DOUBLE rounds twice because of its scale, as it does beyond 15 digits.
bool IsRoundedTwice(const json& expression) {
  constexpr size_t kMaxComputedScale = 12;
  const size_t scale = GetScale(GetType(expression));
  const json text = expression.value(json::json_pointer("/child/value/value"), json());
  if (scale == 0 || !text.is_string()) return scale > kMaxComputedScale;
  return text.get<std::string>().size() > std::numeric_limits<double>::digits10 + 1;
}

// The number of bits beyond which an operation with the exact result `type` overflows. DuckDB gives a DECIMAL
// result all the digits that it needs, unless it stops at 18 or 38.
size_t GetOverflowBitCount(const json& type) {
  constexpr int kMaxNarrowPrecision = 18;
  if (type.at("id") != "DECIMAL")
    return GetBitLength(GetTypeRange(ParseType(type.at("id").get<std::string>())).maximum);
  return GetBitLength(GetPowerOfTen(
      type.at("type_info").at("width") == kMaxNarrowPrecision ? kMaxNarrowPrecision : kMaxPrecision));
}

// The value of a constant below any casts; null for another expression.
json FindConstantValue(const json& expression) {
  return expression.at("expression_class") == "BOUND_CAST"
             ? FindConstantValue(expression.at("child"))
             : expression.value(json::json_pointer("/value/value"), json());
}

// The unlimited value of a sum, difference or product of integer constants; std::nullopt for another
// expression.
std::optional<BigInt> EvaluateInteger(const json& expression) {
  if (GetTypeFamily(GetType(expression)) != "exact" || GetType(expression).at("id") == "DECIMAL")
    return std::nullopt;
  if (const json value = FindConstantValue(expression); !value.is_null()) {
    BigInt number;
    if (number.set_str(value.is_string() ? value.get<std::string>() : value.dump(), 10) != 0)
      return std::nullopt;
    return number;
  }
  if (expression.at("expression_class") == "BOUND_CAST") return EvaluateInteger(expression.at("child"));
  const json name = expression.value("name", json());
  if (name != "+" && name != "-" && name != "*") return std::nullopt;
  const json& operands = expression.at("children");
  const std::optional<BigInt> left = operands.size() == 1 ? BigInt(0) : EvaluateInteger(operands.front());
  const std::optional<BigInt> right = EvaluateInteger(operands.back());
  if (!left || !right) return std::nullopt;
  if (name == "*") return BigInt(*left * *right);
  return name == "+" ? BigInt(*left + *right) : BigInt(*left - *right);
}

// A bound on the digits of the exact `expression` at its scale.
size_t CountDigits(const json& expression) {
  const json& type = GetType(expression);
  if (type.at("id") != "DECIMAL") return 0;  // an integer is rounded once
  const json text = expression.value(json::json_pointer("/child/value/value"), json());
  if (!text.is_string()) return type.at("type_info").at("width");
  const auto& number = text.get_ref<const std::string&>();
  return std::min(number.find('.'), number.size()) + GetScale(type);
}

// The operand whose outline stands for that of `expression`, or nullptr. The parser merges a sign with a
// literal but not with a parameter, and the expansion of a macro may make a literal the operand of
// `coalesce`.
const json* FindEquivalentOperand(const json& expression) {
  if (!expression.contains("children") || expression.at("children").size() != 1) return nullptr;
  const json& operand = expression.at("children").front();
  if (expression.at("type") == "OPERATOR_COALESCE") return &operand;
  const json& type = GetType(expression);
  if (expression.value("name", json()) != "-" || GetTypeFamily(type) != "exact" ||
      FindConstantValue(operand).is_null())
    return nullptr;
  if (type.at("id") == "DECIMAL") return &operand;
  const std::optional<BigInt> value = EvaluateInteger(expression);
  return value && GetTypeRange(ParseType(type.at("id").get<std::string>())).Contains({*value, *value})
             ? &operand
             : nullptr;
}

// A bound plan without the types of its constants and the casts that change no value.
class PlanOutline {
 public:
  explicit PlanOutline(const json& plan) : outline_(MakeOutline(plan)) {}

  // Whether this plan has the answer of `other` wherever that has one.
  bool CanReplace(const PlanOutline& other) const {
    // Clients write a date as text, which has the order and the notation of a DATE parameter.
    const auto can_replace_family = [](const std::string& name, const std::string& other_name) {
      return name == other_name || (name == "TIMESTAMP" && other_name == "VARCHAR");
    };
    return HasSameOutline(other) && (!has_constant_overflow_ || other.has_constant_overflow_) &&
           std::ranges::equal(column_families_, other.column_families_, can_replace_family) &&
           std::ranges::equal(
               result_types_, other.result_types_,
               [](const std::string& name, const std::string& other_name) {
                 return name == other_name || name == "DECIMAL" || other_name == "DECIMAL" ||
                        GetTypeRange(ParseType(name)).Contains(GetTypeRange(ParseType(other_name)));
               });
  }

  bool HasSameOutline(const PlanOutline& other) const {
    // Two equal values have no more decimal digits than the lower of their scales.
    const auto rounds_alike = [](const ValueScale& left, const ValueScale& right) {
      const size_t digit_count = std::min(left.scale, right.scale);
      return std::min(digit_count, left.rounded_scale) == std::min(digit_count, right.rounded_scale);
    };
    return outline_ == other.outline_ && std::ranges::equal(scales_, other.scales_, rounds_alike);
  }

  PlanChange ClassifyChange(const PlanOutline& changed) const {
    if (!HasSameRoundings(changed) ||
        !std::ranges::equal(overflow_bit_counts_, changed.overflow_bit_counts_, std::less_equal()))
      return PlanChange::kOther;
    return overflow_bit_counts_ == changed.overflow_bit_counts_ ? PlanChange::kNone : PlanChange::kWidening;
  }

  // The total difference between the scales of the conversions that either plan can round twice. Requires
  // HasSameOutline.
  size_t MeasureScaleDistance(const PlanOutline& other) const {
    size_t distance = 0;
    for (size_t index = 0; index < scales_.size(); ++index) {
      const ValueScale& left = scales_[index];
      const ValueScale& right = other.scales_.at(index);
      if (left.can_round_twice || right.can_round_twice)
        distance += std::max(left.converted_scale, right.converted_scale) -
                    std::min(left.converted_scale, right.converted_scale);
    }
    return distance;
  }

  bool HasSameRoundings(const PlanOutline& other) const {
    return HasSameOutline(other) && MeasureScaleDistance(other) == 0;
  }

  bool PermitsRescaling(const PlanOutline& rescaled) const {
    return HasSameOutline(rescaled) &&
           std::ranges::equal(scales_, rescaled.scales_, [](const ValueScale& left, const ValueScale& right) {
             return right.scale <= std::max<size_t>(left.scale, kMaxRaisedScale);
           });
  }

 private:
  struct ValueScale {
    size_t scale = SIZE_MAX;
    size_t rounded_scale = SIZE_MAX;  // by the casts of the value
    // Its first conversion to a floating-point number.
    bool is_converted = false;
    size_t converted_scale = 0;
    bool can_round_twice = false;
  };

  // `operand` is the last expression of `scales_`, with its casts.
  void AddConversion(const json& operand, size_t max_exact_digit_count) {
    ValueScale& value = scales_.back();
    if (GetTypeFamily(GetType(operand)) != "exact" || std::exchange(value.is_converted, true)) return;
    value.converted_scale = GetScale(GetType(operand));
    value.can_round_twice = CountDigits(operand) > max_exact_digit_count;
  }

  void AddScale(const json& expression) {
    ValueScale& added = scales_.emplace_back();
    if (GetTypeFamily(GetType(expression)) == "exact")
      added.scale = GetScale(GetType(expression));
    else if (const json text = FindConstantValue(expression); text.is_string())
      added.scale = CountFractionDigits(text);
  }

  json MakeCastOutline(const json& cast) {
    const json& child = cast.at("child");
    json outline = MakeOutline(child);
    const std::string family = GetTypeFamily(cast.at("return_type"));
    // A common type that would exceed 38 digits has fewer decimal ones.
    if (const size_t scale = GetScale(cast.at("return_type"));
        family == "exact" && scale < GetScale(GetType(child)))
      scales_.back().rounded_scale = std::min(scales_.back().rounded_scale, scale);
    if (family == GetTypeFamily(GetType(child))) return outline;
    constexpr size_t kExactFloatDigitCount = 7;  // 10^7 < 2^24
    if (family == "FLOAT") AddConversion(child, kExactFloatDigitCount);
    if (family == "DOUBLE") AddConversion(child, std::numeric_limits<double>::digits10);
    // The text of a DECIMAL depends on its scale, and that of a TIMESTAMP has a time.
    if (family == "VARCHAR" || (family == "DOUBLE" && IsRoundedTwice(child))) {
      const json& type = GetType(child);
      return {family, outline, GetTypeFamily(type) == "exact" ? json(GetScale(type)) : type.at("id")};
    }
    // A string that is compared with a number is rounded to that number's scale.
    if (outline != kConstant) return {family, outline, GetScale(cast.at("return_type"))};
    const json text = FindConstantValue(child);
    // A cast of the same text to DATE would drop it.
    if (cast.at("return_type").at("id") == "TIMESTAMP" && text.is_string() && HasTimeOfDay(text))
      return "time of day";
    const bool is_rounded =
        family == "exact" && text.is_string() && CountFractionDigits(text) > GetScale(cast.at("return_type"));
    return is_rounded ? json{family, text, GetTypeFamily(GetType(child))} : outline;
  }

  json MakeFunctionOutline(const json& call) {
    const json arguments = MakeOutline(call.at("children"));
    const std::string family = GetTypeFamily(GetType(call));
    if (const std::optional<BigInt> value = EvaluateInteger(call);
        value &&
        !GetTypeRange(ParseType(GetType(call).at("id").get<std::string>())).Contains({*value, *value}))
      has_constant_overflow_ = true;
    if (family == "exact" && arguments != json(arguments.size(), kConstant))
      result_types_.push_back(GetType(call).at("id"));
    if (family == "exact" && CanOverflow(call.at("name")))
      overflow_bit_counts_.push_back(GetOverflowBitCount(GetType(call)));
    return {call.at("name"), family, ListOperandTypes(call), arguments};
  }

  json MakeOutline(const json& node) {
    if (!node.contains("expression_class")) return MakeNodeOutline(node);
    if (expression_depth_ == 0) column_families_.push_back(GetTypeFamily(GetType(node)));
    ++expression_depth_;
    const json* operand = FindEquivalentOperand(node);
    json outline = operand != nullptr ? MakeOutline(*operand) : MakeNodeOutline(node);
    if (operand == nullptr && node.at("expression_class") != "BOUND_CAST") AddScale(node);
    --expression_depth_;
    return outline;
  }

  json MakeNodeOutline(const json& node) {
    static const std::set<std::string> kScalarKeys = {"type", "name", "index"};
    json outline = json::array();
    if (node.is_object()) {
      const std::string expression_class = node.value("expression_class", "");
      if (node.contains("type_info")) return nullptr;
      if (expression_class == "BOUND_CONSTANT") return kConstant;
      if (expression_class == "BOUND_CAST") return MakeCastOutline(node);
      if (expression_class == "BOUND_FUNCTION") return MakeFunctionOutline(node);
      if (!expression_class.empty()) outline.push_back(ListOperandTypes(node));
    }
    for (const auto& [key, child] : node.items()) {
      if (!child.is_structured()) {
        if (kScalarKeys.contains(key)) outline.push_back(child);
      } else if (key != "function_data" && !key.ends_with("arguments")) {
        outline.push_back(MakeOutline(child));
        // An average converts a sum of any number of rows.
        if (key == "children" &&
            (node.value("name", json()) == "avg" || node.value("name", json()) == "mean"))
          AddConversion(child.back(), 0);
      }
    }
    return outline;
  }

  std::vector<std::string> result_types_;     // of the functions with an exact result, which can overflow
  std::vector<size_t> overflow_bit_counts_;   // of the arithmetic, also that among constants
  std::vector<ValueScale> scales_;            // of all expressions but casts, operands first
  std::vector<std::string> column_families_;  // of the outermost expressions
  size_t expression_depth_ = 0;
  bool has_constant_overflow_ = false;
  json outline_;
};

void ReplaceReferences(json& node, const std::map<size_t, json>& definitions) {
  if (node.contains("expression_class") && node.at("expression_class") == "BOUND_REF") {
    if (const auto entry = definitions.find(node.at("index")); entry != definitions.end())
      node = entry->second;
    return;
  }
  for (json& member : node) {
    if (member.is_structured()) ReplaceReferences(member, definitions);
  }
}

// Replaces each reference to a constant group key by the constant, since whether an equal expression binds to
// the key depends on its spelling. Returns the outputs of the operator `node` that are such keys.
std::map<size_t, json> InlineConstantKeys(json& node) {
  std::map<size_t, json> keys;
  for (json& child : node.at("children")) keys = InlineConstantKeys(child);
  const json& type = node.at("type");
  const bool keeps_columns =
      (type == "LOGICAL_FILTER" && node.value("projection_map", json()).empty()) || type == "LOGICAL_WINDOW";
  if (keeps_columns || type == "LOGICAL_PROJECTION") ReplaceReferences(node.at("expressions"), keys);
  if (keeps_columns) return keys;
  keys.clear();
  if (type != "LOGICAL_AGGREGATE_AND_GROUP_BY" || node.at("grouping_sets").size() > 1) return keys;
  for (size_t index = 0; const json& key : node.at("groups")) {
    const bool is_wrapped = key.at("type") == "OPERATOR_COALESCE" && key.at("children").size() == 1;
    const json& value = is_wrapped ? key.at("children").front() : key;
    if (!FindConstantValue(value).is_null()) keys[index] = value;
    ++index;
  }
  return keys;
}

json BindText(PublicDatabase& database, const std::string& sql) {
  json document = json::parse(database.SerializePlan(sql), nullptr, /*allow_exceptions=*/false);
  if (document.contains("plans")) InlineConstantKeys(document.at("plans").at(0));
  return document;
}

QueryArguments ListValues(const QueryTemplate& query_template, QueryArguments arguments) {
  for (const auto& [name, parameter] : query_template.parameters)
    arguments[name] = GetArgumentValue(parameter, arguments[name]);
  return arguments;
}

// The meaning of a template does not depend on the values that one of its owners permits.
QueryTemplate PermitValues(QueryTemplate query_template, const QueryArguments& values) {
  for (auto& [name, parameter] : query_template.parameters)
    parameter = {parameter.type, {CanonicalizeValue(parameter.type, values.at(name))}};
  return query_template;
}

// The plans of a template with one value for each parameter, at any scale.
class TemplateRescaler {
 public:
  TemplateRescaler(PublicDatabase& database, const QueryTemplate& query_template,
                   const QueryArguments& arguments)
      : database_(database),
        values_(ListValues(query_template, arguments)),
        template_(PermitValues(query_template, values_)),
        declared_(BindText(database, template_.BindArguments(values_))) {}

  // std::nullopt if `arguments` change the meaning.
  std::optional<PlanOutline> BindRescaled(const QueryArguments& arguments) const {
    PlanOutline outline(BindText(database_, template_.BindArguments(arguments)));
    return declared_.PermitsRescaling(outline) ? std::optional(std::move(outline)) : std::nullopt;
  }

  // Tries the scales with which the values are written. A cast or the context can give a literal another one,
  // so it then varies one parameter at a time. Returns null if no arguments match `statement`.
  json FindArguments(const PlanOutline& statement) const {
    QueryArguments best = values_;
    size_t distance = declared_.MeasureScaleDistance(statement);
    const auto try_arguments = [&](const QueryArguments& arguments) {
      const std::optional<PlanOutline> outline = distance == 0 ? std::nullopt : BindRescaled(arguments);
      if (!outline || !outline->CanReplace(statement) || outline->MeasureScaleDistance(statement) >= distance)
        return;
      distance = outline->MeasureScaleDistance(statement);
      best = arguments;
    };
    QueryArguments written = values_;
    for (auto& [name, value] : written) {
      const auto candidates = ListRescaledArguments(template_.parameters.at(name), value);
      const auto scale = static_cast<int>(value.size() - 1 - std::min(value.find('.'), value.size() - 1));
      if (candidates.contains(scale)) value = candidates.at(scale);
    }
    try_arguments(written);
    for (const auto& [name, value] : values_) {
      for (const auto& [scale, argument] : ListRescaledArguments(template_.parameters.at(name), value)) {
        QueryArguments arguments = best;
        arguments[name] = argument;
        try_arguments(arguments);
      }
    }
    return distance == 0 ? json(best) : json();
  }

 private:
  PublicDatabase& database_;
  QueryArguments values_;
  QueryTemplate template_;
  PlanOutline declared_;
};

// The name of a parameter whose argument `query_template` rounds, or null.
json FindRoundedArgument(PublicDatabase& database, const QueryTemplate& query_template,
                         const QueryArguments& arguments) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const auto& [name, value] : ListValues(query_template, arguments)) {
    if (ParseType(query_template.parameters.at(name).type).kind != TypeKind::kDecimal) continue;
    names.push_back(name);
    values.push_back(value);
  }
  const auto bind_values = [&](const std::vector<std::string>& changed_values) {
    QueryArguments changed = ListValues(query_template, arguments);
    for (size_t index = 0; index < names.size(); ++index) changed[names[index]] = changed_values[index];
    return PermitValues(query_template, changed).BindArguments(changed);
  };
  const std::optional<size_t> index = FindRoundedParameter(database, values, bind_values);
  return index ? json(names[*index]) : json();
}

json CompareBoundPlans(const json& request) {
  PublicDatabase database(Catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())});
  const auto bind_text = [&](const char* key) { return BindText(database, request.at(key)); };
  if (request.contains("rounding_template")) {
    return FindRoundedArgument(database, request.at("rounding_template").get<QueryTemplate>(),
                               request.at("arguments"));
  }
  if (request.contains("template")) {
    const auto arguments = request.at("arguments").get<QueryArguments>();
    const TemplateRescaler rescaler(
        database, ParseTemplate(request.at("template").get<std::string>()).value(), arguments);
    if (!request.contains("statement")) return rescaler.BindRescaled(arguments).has_value();
    const json statement = bind_text("statement");
    return statement.contains("plans") ? rescaler.FindArguments(PlanOutline(statement)) : json(arguments);
  }
  const json statement = bind_text("statement");
  if (request.contains("other_statement"))
    return statement.contains("plans") &&
           PlanOutline(bind_text("other_statement")).HasSameRoundings(PlanOutline(statement));
  if (!statement.contains("plans")) return true;
  const auto is_timestamp = [](const auto& column) { return column.second == "TIMESTAMP"; };
  return PlanOutline(bind_text("bound_template")).CanReplace(PlanOutline(statement)) &&
         std::ranges::equal(database.DescribeColumns(request.at("bound_template")),
                            database.DescribeColumns(request.at("statement")), {}, is_timestamp,
                            is_timestamp);
}

json CallComparison(const Federation& federation, json request) {
  request["policy"] = MakePolicyDocument(federation);
  try {
    return CallIsolatedCached(kCompareBoundPlans, request, kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(fmt::format("comparing the query with its approved form {}; simplify it", error.what()));
  } catch (const UserError&) {
    return false;  // the compilation of the statement reports it
  }
}

}  // namespace

const IsolatedFunction kCompareBoundPlans{"compare_bound_plans", CompareBoundPlans};

bool HasMeaningOfTemplate(const Federation& federation, const std::string& statement,
                          const std::string& bound_template) {
  return CallComparison(federation, {{"statement", statement}, {"bound_template", bound_template}});
}

bool HasSameMeaning(const Federation& federation, const std::string& statement,
                    const std::string& other_statement) {
  return CallComparison(federation, {{"statement", statement}, {"other_statement", other_statement}});
}

std::optional<QueryArguments> MatchConversionScales(const Federation& federation,
                                                    const std::string& statement,
                                                    const std::string& template_sql,
                                                    const QueryArguments& arguments) {
  const json result = CallComparison(
      federation, {{"statement", statement}, {"template", template_sql}, {"arguments", arguments}});
  return result.is_object() ? std::optional(result.get<QueryArguments>()) : std::nullopt;
}

void CheckRescaledArguments(const Federation& federation, const std::string& template_sql,
                            const QueryArguments& arguments) {
  const std::optional<QueryTemplate> query_template = ParseTemplate(template_sql);
  if (query_template && ListValues(*query_template, arguments) != arguments &&
      !CallComparison(federation, {{"template", template_sql}, {"arguments", arguments}}).get<bool>())
    throw UserError(
        "the scale of an argument changes the meaning of its template; pass the value without a type");
}

void CheckArgumentDigits(const Federation& federation, const std::string& template_sql,
                         const QueryArguments& arguments) {
  CheckArgumentDigits(federation, ParseTemplate(template_sql).value(), arguments);
}

void CheckArgumentDigits(const Federation& federation, const QueryTemplate& query_template,
                         const QueryArguments& arguments) {
  if (std::ranges::none_of(arguments | std::views::values, CountLiteralFractionDigits)) return;
  const json name =
      CallComparison(federation, {{"rounding_template", query_template}, {"arguments", arguments}});
  if (!name.is_string()) return;
  throw UserError(fmt::format(
      "parameter ${}, or a value computed from it, would be rounded to the scale of another operand; "
      "cast that operand to a DECIMAL with more decimal digits",
      name.get<std::string>()));
}

PlanChange ClassifyPlanChange(const json& plan, const json& changed_plan) {
  return PlanOutline(plan).ClassifyChange(PlanOutline(changed_plan));
}

}  // namespace tercet
