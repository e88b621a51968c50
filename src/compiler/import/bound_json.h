// Reads the parts of DuckDB's JSON plan that operators and expressions have in common.
#pragma once

#include <initializer_list>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "plan/expression.h"

namespace tercet::importer {

using Json = nlohmann::json;

// Throws UserError: "`construct` is not supported; `remedy`".
[[noreturn]] void RefuseConstruct(std::string_view construct, std::string_view remedy);
// Refuses something that the allow-list does not name. `name` is DuckDB's.
[[noreturn]] void RefuseUnknown(std::string_view name);

// Refuses `object` if a member outside `known_keys` is anything but null, false or empty. The keys that all
// operators or all expressions have count as known.
void CheckKeys(const Json& object, std::initializer_list<std::string_view> known_keys);
// True if `object` has the member `key`, and it is not null, false or empty.
bool HasValue(const Json& object, std::string_view key);
const std::string& GetString(const Json& object, std::string_view key);

// The type of an untyped NULL becomes INTEGER, as it does in DuckDB's results.
SqlType ImportType(const Json& type);
bool IsListType(const SqlType& type);
ExpressionPtr ImportValue(const Json& value);

// True for the call of `function` in CASE WHEN count(*) > 1 THEN error(...) ELSE first(x) END, in which
// DuckDB wraps an uncorrelated scalar subquery. Unlike a call that the user wrote, it was not looked up in a
// catalog. That cannot identify first(), whose binder drops the catalog of any call.
bool IsSubqueryCheck(const Json& call, std::string_view name);

}  // namespace tercet::importer
