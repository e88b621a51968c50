// A query with typed parameters and their permitted values. Owners approve it once, and every organization
// checks that a batch's SQL is the template with permitted arguments.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// By parameter name, without the dollar sign. A number may be one of ListRescaledArguments.
using QueryArguments = std::map<std::string, std::string>;

// A rescaled argument raises no scale above this, which leaves 26 digits before an overflow.
inline constexpr int kMaxRaisedScale = 12;

struct QueryParameter {
  std::string type;  // BOOLEAN, an integer type, DECIMAL(p,s), DATE or VARCHAR
  // Canonical: the permitted values or, if `is_range`, the smallest and the largest.
  std::vector<std::string> values;
  bool is_range = false;

  bool operator==(const QueryParameter&) const = default;
};

// The SQL is fragments[0], the argument of placeholders[0], fragments[1], and so on.
struct QueryTemplate {
  std::vector<std::string> fragments;
  std::vector<std::string> placeholders;
  std::map<std::string, QueryParameter> parameters;

  // A SHA-256 of all but the permitted values, which each owner chooses for itself.
  std::string ComputeId() const;
  // The canonical form of those `arguments` that the template uses. Throws UserError if one is missing,
  // malformed or not permitted.
  QueryArguments SelectArguments(const QueryArguments& arguments) const;
  // The SQL with a typed literal for each placeholder. Throws as SelectArguments does.
  std::string BindArguments(const QueryArguments& arguments) const;
  // `arguments`, completed by the last permitted value of each other parameter.
  QueryArguments AddExampleArguments(QueryArguments arguments = {}) const;
};

// The one spelling of `text` as a value of `type`, such as "1.50" for "+1.5". Throws UserError.
std::string CanonicalizeValue(const std::string& type, std::string_view text);
// By scale, the arguments that bind `value` at that scale, such as "1.5::DECIMAL(6,1)". Empty unless it is a
// number. A scale can change a query's meaning, which server/sql/template_meaning.h checks. Throws UserError.
std::map<int, std::string> ListRescaledArguments(const QueryParameter& parameter, std::string_view value);
// `argument` without the type that ListRescaledArguments appends.
std::string GetArgumentValue(const QueryParameter& parameter, const std::string& argument);
// "DATE between 2026-01-01 and 2026-12-31"
std::string DescribeParameter(const QueryParameter& parameter);
// The days from 1970-01-01 to `date`. Throws UserError unless it has the form YYYY-MM-DD.
int64_t ParseIsoDate(std::string_view date);

}  // namespace tercet
