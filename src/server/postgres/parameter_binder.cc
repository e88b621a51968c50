#include "server/postgres/parameter_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <span>

#include "common/ascii.h"
#include "common/duckdb.h"
#include "server/postgres/parameter_syntax.h"
#include "server/postgres/parameters.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;
using enum TypeOid;
using Indexes = std::span<const size_t>;

// The parameters that have no type after this many bindings are indeterminate.
constexpr size_t kMaxBindingCount = 2048;

json ParseJson(const std::string& text) { return json::parse(text, nullptr, /*allow_exceptions=*/false); }

std::vector<const json*> ListExpressions(const json& plan, const char* name) {
  return ListNodes(plan, "expression_class", name);
}

TypeOid ConvertTypeId(const std::string& type_id) {
  if (type_id == "UNKNOWN" || type_id == "INVALID" || type_id == "NULL") return kUnspecified;
  if (type_id == "DECIMAL") return kNumeric;
  if (type_id == "FLOAT") return kFloat4;
  if (type_id == "TIMESTAMP_S" || type_id == "TIMESTAMP_MS") return kTimestamp;
  const SqlType type = ParseType(type_id);
  return type.kind == TypeKind::kOther ? kUnknown : GetResultType(type).oid;
}

// Without its cast, a string literal would convert to any type.
std::string FormatTypedPlaceholder(TypeOid type) {
  return FormatPlaceholder(type) + (type == kText ? "::VARCHAR" : "");
}

// DuckDB's binder accepts `days > '2027-01-07'`, since it converts a string literal only at the execution.
bool IsValidPlan(const json& plan) {
  const auto reads_date_as_number = [](const json* cast) {
    const json text = cast->value(json::json_pointer("/child/value/value"), json());
    const json& type_id = cast->at("return_type").at("id");
    return (type_id == "BIGINT" || type_id == "INTERVAL") && text.is_string() &&
           ParseTemporalText(text.get<std::string>());
  };
  return plan.contains("plans") &&
         std::ranges::none_of(ListExpressions(plan, "BOUND_CAST"), reads_date_as_number);
}

// The implicit casts from or to text, other than those of literals and of the arguments of `||` or `concat`.
size_t CountTextConversions(const json& plan, const std::string& sql) {
  const auto count_texts = [](const json& expression) {
    return ListNodes(expression.value("return_type", json()), "id", "VARCHAR").size();
  };
  std::set<const json*> text_arguments;
  for (const json* call : ListExpressions(plan, "BOUND_FUNCTION")) {
    for (const json& argument : call->at("children")) {
      if (count_texts(argument) > 0) text_arguments.insert(&argument);
    }
  }
  return std::ranges::count_if(ListExpressions(plan, "BOUND_CAST"), [&](const json* cast) {
    const json& operand = cast->at("child");
    return operand.at("expression_class") != "BOUND_CONSTANT" && count_texts(operand) != count_texts(*cast) &&
           !text_arguments.contains(cast) && !IsExplicitCast(*cast, sql);
  });
}

bool ComputesTextFromDate(const json& plan) {
  const auto is_date_text = [](const json* expression) {
    return expression->at("return_type").at("id") == "VARCHAR" &&
           !(ListNodes(*expression, "id", "DATE").empty() &&
             ListNodes(*expression, "id", "TIMESTAMP").empty());
  };
  return std::ranges::any_of(ListExpressions(plan, "BOUND_CAST"), is_date_text) ||
         std::ranges::any_of(ListExpressions(plan, "BOUND_FUNCTION"), is_date_text);
}

class ParameterBinder {
 public:
  ParameterBinder(PublicDatabase& database, std::string sql, size_t parameter_count)
      : database_(database),
        sql_(std::move(sql)),
        syntax_(ListParameterSyntax(ParseJson(database.SerializeSyntaxTree(sql_)))),
        types_(parameter_count, kUnknown) {}

  void InferTypes() {
    std::map<size_t, size_t> use_counts;
    for (const size_t index : ListParameterUses(sql_)) ++use_counts[index];
    std::vector<size_t> indexes;
    for (const auto& [index, use_count] : use_counts) {
      types_[index] = ConvertTypeId(syntax_[index].cast_type);
      if (use_count > syntax_[index].cast_count) indexes.push_back(index);
    }
    if (InferJointly(indexes)) return;
    const auto has_type = [&](size_t index) { return types_[index] != kUnspecified; };
    for (const size_t index : indexes) {
      // A use without the cast may need a wider type, and any type can be cast to text.
      if (has_type(index) && !InferJointly({&index, 1}) && types_[index] == kText)
        types_[index] = kUnspecified;
    }
    std::erase_if(indexes, has_type);
    if (IsInvalidWithAnyTypes(indexes)) return SetType(indexes, kUnknown);  // the execution reports the error
    // A call with a NULL argument has no type, so the parameters around it come after its own.
    const auto is_argument = [&](size_t index) { return !syntax_[index].function_names.empty(); };
    std::ranges::stable_partition(indexes, is_argument);
    while (!indexes.empty()) {
      InferSeparately(indexes);
      if (std::erase_if(indexes, has_type) > 0) continue;
      // Some functions accept no NULL, so in `year($1) + month($2)` the arguments bind only together.
      const Indexes arguments(indexes.data(), std::ranges::count_if(indexes, is_argument));
      SetType(arguments, SelectAcceptedType(arguments));
      if (std::erase_if(indexes, has_type) == 0) break;
    }
    // Repeats the inferences in which NULL stood for another parameter.
    InferJointly(std::vector(inferred_indexes_.begin(), inferred_indexes_.end()));
  }

  std::vector<ParameterType> ApplyTemplateTypes(const std::vector<TypeOid>& template_types) {
    for (size_t index = 0; index < types_.size(); ++index) {
      if (types_[index] == kUnspecified) types_[index] = template_types[index];
    }
    const bool has_date_text = ComputesTextFromDate(BindPlan({}));
    std::vector<ParameterType> types;
    for (size_t index = 0; index < types_.size(); ++index) {
      TypeOid& type = types_[index];
      const TypeOid wider_type = SelectWiderType(type, template_types[index]);
      if (wider_type != type && AcceptsType({&index, 1}, wider_type)) type = wider_type;
      const bool has_certain_context = type == kText ? !has_date_text : IsDateOperand(index, type);
      const bool is_cast = type == ConvertTypeId(syntax_[index].cast_type);
      types.push_back({.oid = type,
                       .is_certain = is_cast || (type == kText && template_types[index] == kText) ||
                                     (inferred_indexes_.contains(index) && has_certain_context),
                       .is_cast = is_cast});
    }
    return types;
  }

  // asyncpg would truncate the 6.5 in `extract(hour FROM t) >= $1`, which PostgreSQL describes as `numeric`.
  void WidenIntegerTypes() {
    std::vector<size_t> indexes;
    std::ranges::copy_if(inferred_indexes_, std::back_inserter(indexes), [&](size_t index) {
      return (types_[index] == kInt2 || types_[index] == kInt4 || types_[index] == kInt8) &&
             !syntax_[index].function_names.contains("//");
    });
    if (indexes.empty()) return;
    if (json tree = ParseJson(database_.SerializeSyntaxTree(sql_)); !WidenIntegerCalls(tree)) return;
    widens_integer_calls_ = true;
    InferJointly(indexes);
    widens_integer_calls_ = false;
  }

 private:
  // The plan or the error. The parameters at `indexes` become `literal`, if any, and the others placeholders.
  json BindPlan(Indexes indexes, const std::string& literal = "") {
    ++binding_count_;
    std::vector<std::string> literals;
    std::ranges::transform(types_, std::back_inserter(literals), FormatTypedPlaceholder);
    for (const size_t index : indexes)
      literals[index] = literal.empty() ? fmt::format("${}", index + 1) : literal;
    bound_sql_ = BindParameters(sql_, literals);
    json tree = ParseJson(database_.SerializeSyntaxTree(bound_sql_));
    const bool is_widened = widens_integer_calls_ && WidenIntegerCalls(tree);
    if (TieParametersToOperands(tree) || is_widened) {
      const RowSet text = printer_.QueryRows("SELECT json_deserialize_sql(" + QuoteString(tree.dump()) + ")");
      bound_sql_ = std::get<std::string>(text.rows.at(0).at(0));
    }
    return ParseJson(database_.SerializePlan(bound_sql_));
  }

  bool IsDateOperand(size_t index, TypeOid type) {
    return type == kDate && syntax_[index].function_names.contains("-");
  }

  void SetType(Indexes indexes, TypeOid type) {
    for (const size_t index : indexes) types_[index] = type;
  }

  // PostgreSQL converts no text implicitly, so a type must not add such a conversion.
  bool AcceptsType(Indexes indexes, TypeOid type) {
    const json plan = BindPlan(indexes, FormatTypedPlaceholder(type));
    const size_t count = CountTextConversions(plan, bound_sql_);
    return IsValidPlan(plan) &&
           (count == 0 || count <= CountTextConversions(BindPlan(indexes, "NULL"), bound_sql_));
  }

  bool IsInvalidWithAnyTypes(Indexes indexes) {
    const auto find_error = [&](const char* literal) {
      const json plan = BindPlan(indexes, literal);
      return plan.contains("error_message") ? plan.at("error_message") : json();
    };
    const json error = find_error("NULL");
    return !error.is_null() && (error == find_error("'s'") || error == find_error("'1'"));
  }

  // False, and nothing changes, unless the binder infers a type for each of `indexes`.
  bool InferJointly(Indexes indexes) {
    const json plan = BindPlan(indexes);
    std::map<size_t, std::set<TypeOid>> use_types;
    for (const json* use : ListExpressions(plan, "BOUND_PARAMETER")) {
      const size_t index = GetParameterIndex(*use);
      std::string type_id = use->at("return_type").at("id");
      if (ConvertTypeId(type_id) == kUnspecified) return false;
      // A `numeric` could have a fraction, with which `//` does not truncate.
      if (type_id == "HUGEINT" && syntax_[index].function_names.contains("//")) type_id = "BIGINT";
      use_types[index].insert(ConvertTypeId(type_id));
    }
    if (use_types.size() != indexes.size() || !IsValidPlan(plan)) return false;
    for (const auto& [index, types] : use_types) {
      TypeOid type = std::accumulate(types.begin(), types.end(), kUnspecified, SelectWiderType);
      if (types.contains(kDate) && IsDateOperand(index, kDate)) type = kDate;  // the difference is in days
      types_.at(index) =
          types.size() == 1 || !types.contains(kText) || AcceptsType({&index, 1}, type) ? type : kUnspecified;
    }
    inferred_indexes_.insert(indexes.begin(), indexes.end());
    return true;
  }

  // One indeterminate parameter fails the whole binding, so this bisects `indexes`.
  void InferSeparately(Indexes indexes) {
    if (binding_count_ > kMaxBindingCount || InferJointly(indexes)) return;
    if (AcceptsType(indexes, kText)) return SetType(indexes, kText);
    if (indexes.size() == 1) return SetType(indexes, SelectAcceptedType(indexes));
    InferSeparately(indexes.first(indexes.size() / 2));
    InferSeparately(indexes.subspan(indexes.size() / 2));
  }

  // Among a function's overloads for numbers, or for dates, the widest applies.
  TypeOid SelectAcceptedType(Indexes indexes) {
    std::vector<TypeOid> types = {kBool, kInt4, kNumeric, kDate, kTimestamp};
    std::erase_if(types, [&](TypeOid type) { return !AcceptsType(indexes, type); });
    const bool has_preferred_type =
        (types == std::vector{kInt4, kNumeric} || types == std::vector{kDate, kTimestamp}) &&
        std::ranges::all_of(indexes, [&](size_t index) { return syntax_[index].function_names.size() == 1; });
    if (types.size() != 1 && !has_preferred_type) return kUnspecified;
    // A function without an overload for a DECIMAL casts it to DOUBLE.
    const auto count_casts = [&](const char* literal) {
      return ListExpressions(BindPlan(indexes, literal), "BOUND_CAST").size();
    };
    return types.back() == kNumeric && AcceptsType(indexes, kFloat8) &&
                   count_casts("1e0") < count_casts("1.0")
               ? kFloat8
               : types.back();
  }

  PublicDatabase& database_;
  DuckDbConnection printer_{DuckDbDatabase()};
  const std::string sql_;
  std::map<size_t, ParameterSyntax> syntax_;
  std::vector<TypeOid> types_;
  std::set<size_t> inferred_indexes_;  // by InferJointly
  std::string bound_sql_;              // of the last binding
  size_t binding_count_ = 0;
  bool widens_integer_calls_ = false;
};

}  // namespace

std::vector<ParameterType> BindParameterTypes(PublicDatabase& database, const std::string& sql,
                                              const std::vector<TypeOid>& template_types) {
  ParameterBinder binder(database, sql, template_types.size());
  binder.InferTypes();
  binder.WidenIntegerTypes();
  return binder.ApplyTemplateTypes(template_types);
}

}  // namespace tercet::postgres
