#include "compiler/import/bound_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/error.h"
#include "compiler/import/cleartext_types.h"

namespace tercet::importer {
namespace {

bool IsUnset(const Json& value) {
  return value.empty() || (value.is_boolean() && !value.get<bool>()) ||
         (value.is_string() && value.get_ref<const std::string&>().empty());
}

BigInt ImportInteger(const Json& value) {
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  if (value.is_number_unsigned()) return value.get<uint64_t>();
  if (value.is_number_integer()) return value.get<int64_t>();
  return ImportInteger(value.at("upper")) * GetPowerOfTwo(64) + ImportInteger(value.at("lower"));
}

}  // namespace

void RefuseConstruct(std::string_view construct, std::string_view remedy) {
  throw UserError(fmt::format("{} is not supported; {}", construct, remedy));
}

void RefuseUnknown(std::string_view name) {
  RefuseConstruct(fmt::format("the construct that DuckDB calls {}", name),
                  "rewrite the query with the SQL that docs/sql.md lists");
}

void CheckKeys(const Json& object, std::initializer_list<std::string_view> known_keys) {
  static const std::set<std::string_view> kCommonKeys = {
      "type", "children", "table_index", "expression_class", "alias", "query_location", "return_type"};
  for (const auto& [key, value] : object.items()) {
    if (IsUnset(value) || kCommonKeys.contains(key) || std::ranges::count(known_keys, key) > 0) continue;
    RefuseUnknown(fmt::format("'{}' of {}", key, object.value("type", Json("a plan node")).dump()));
  }
}

bool HasValue(const Json& object, std::string_view key) {
  const auto member = object.find(key);
  return member != object.end() && !IsUnset(*member);
}

const std::string& GetString(const Json& object, std::string_view key) {
  return object.at(key).get_ref<const std::string&>();
}

SqlType ImportType(const Json& type) {
  static const std::set<std::string_view> kCleartextTypes = {
      "FLOAT", "INTERVAL", "TIME", "UUID", "BLOB", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"};
  const std::string& name = GetString(type, "id");
  const Json& details = type.at("type_info");
  if (name == "NULL") return ParseType("INTEGER");
  if (HasValue(type, kPermittedTimeZoneKey)) return ParseType(name);
  if (name.ends_with("WITH TIME ZONE") || name.ends_with("TZ")) {
    RefuseConstruct("a value that depends on the clock or the time zone",
                    "use DATE or TIMESTAMP literals and columns");
  }
  if (!details.is_null()) {
    if (HasValue(details, "alias"))
      RefuseConstruct("type " + GetString(details, "alias"), "use a built-in scalar type");
    if (HasValue(details, "collation"))
      RefuseConstruct("COLLATE", "compare lower(...) of the strings instead");
    if (name == "DECIMAL")
      return MakeDecimalType(details.at("width").get<int>(), details.at("scale").get<int>());
    if (name == "LIST") return ParseType(ImportType(details.at("child_type")).name + "[]");
  }
  SqlType result = ParseType(name);
  if (result.kind == TypeKind::kOther && !kCleartextTypes.contains(name)) {
    RefuseConstruct("type " + name, "use numbers, strings, Booleans, dates and timestamps");
  }
  return result;
}

bool IsListType(const SqlType& type) { return type.name.ends_with("[]"); }

ExpressionPtr ImportValue(const Json& value) {
  const SqlType type = ImportType(value.at("type"));
  if (value.at("is_null").get<bool>()) return MakeConstant({}, type);
  const Json& content = value.at("value");
  if (IsExactType(type)) return MakeConstant(ImportInteger(content), type);
  if (type.kind == TypeKind::kDouble) return MakeConstant(content.get<double>(), type);
  if (type.kind == TypeKind::kVarchar) return MakeConstant(content.get<std::string>(), type);
  if (type.name == "INTERVAL") {
    const std::string text = fmt::format("{} months {} days {} microseconds", content.value("months", 0),
                                         content.value("days", 0), content.value("micros", int64_t{0}));
    return MakeCast(MakeConstant(text, kVarcharType), type);
  }
  if (IsListType(type)) {
    std::vector<ExpressionPtr> elements;
    for (const Json& element : content.at("children")) elements.push_back(ImportValue(element));
    return MakeFunction(Function::kListValue, std::move(elements), type);
  }
  RefuseUnknown("a constant of type " + type.name);
}

bool IsSubqueryCheck(const Json& call, std::string_view name) {
  return call.value("name", "") == name && !HasValue(call, "catalog_name");
}

}  // namespace tercet::importer
