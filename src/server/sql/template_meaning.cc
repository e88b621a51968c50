#include "server/sql/template_meaning.h"

#include <set>

#include "plan/public_database.h"
#include "server/plans/query_screen.h"

namespace tercet {
namespace {

using nlohmann::json;

const json kConstant = "constant";

// Within a family, a cast that DuckDB adds keeps the value.
std::string GetTypeFamily(const json& type) {
  const std::string name = type.at("id");
  if (name == "DECIMAL" || name.ends_with("INT") || name.ends_with("INTEGER")) return "exact";
  return name == "DATE" ? "TIMESTAMP" : name;
}

const json& GetType(const json& expression) {
  return expression.contains("return_type") ? expression.at("return_type")
                                            : expression.at("value").at("type");
}

size_t GetScale(const json& type) {
  const json& details = type.at("type_info");
  return details.is_object() ? details.value("scale", size_t{0}) : 0;
}

size_t CountFractionDigits(const std::string& number) {
  const size_t point_offset = number.find('.');
  return point_offset == std::string::npos ? 0 : number.find_last_not_of('0') - point_offset;
}

json MakeOutline(const json& node);

json MakeCastOutline(const json& cast) {
  const json& child = cast.at("child");
  json outline = MakeOutline(child);
  const std::string family = GetTypeFamily(cast.at("return_type"));
  const bool has_type = child.contains("return_type") || child.contains("value");
  if (has_type && family == GetTypeFamily(GetType(child))) return outline;
  // The text of a DECIMAL depends on its scale.
  if (family == "VARCHAR" && has_type) return {family, outline, GetScale(GetType(child))};
  if (outline != kConstant) return {family, outline};
  // A string that is compared with a number is rounded to that number's scale.
  const json text = child.value(json::json_pointer("/value/value"), json());
  const bool is_rounded =
      family == "exact" && text.is_string() && CountFractionDigits(text) > GetScale(cast.at("return_type"));
  return is_rounded ? json{family, text} : outline;
}

json MakeOutline(const json& node) {
  static const std::set<std::string> kScalarKeys = {"type", "name", "index"};
  json outline = json::array();
  if (node.is_object()) {
    const std::string expression_class = node.value("expression_class", "");
    if (node.contains("type_info")) return nullptr;
    if (expression_class == "BOUND_CONSTANT") return kConstant;
    if (expression_class == "BOUND_CAST") return MakeCastOutline(node);
    if (expression_class == "BOUND_FUNCTION") outline.push_back(GetTypeFamily(node.at("return_type")));
  }
  for (const auto& [key, child] : node.items()) {
    if (!child.is_structured()) {
      if (kScalarKeys.contains(key)) outline.push_back(child);
    } else if (key != "function_data" && !key.ends_with("arguments")) {
      outline.push_back(MakeOutline(child));
    }
  }
  return outline;
}

json CompareBoundPlans(const json& request) {
  PublicDatabase database(Catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())});
  const auto bind_text = [&](const char* key) {
    return json::parse(database.SerializePlan(request.at(key)), nullptr, /*allow_exceptions=*/false);
  };
  const json statement = bind_text("statement");
  return !statement.contains("plans") || MakeOutline(statement) == MakeOutline(bind_text("bound_template"));
}

}  // namespace

const IsolatedFunction kCompareBoundPlans{"compare_bound_plans", CompareBoundPlans};

bool HasMeaningOfTemplate(const Federation& federation, const std::string& statement,
                          const std::string& bound_template) {
  try {
    return CallIsolatedCached(kCompareBoundPlans,
                              {{"policy", MakePolicyDocument(federation)},
                               {"statement", statement},
                               {"bound_template", bound_template}},
                              kCompilationLimits);
  } catch (const UserError&) {
    return false;  // the compilation of `statement` reports it
  }
}

}  // namespace tercet
