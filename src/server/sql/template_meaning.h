// Whether a statement with literals asks what a template of the same form does. A parameter is a cast, which
// can change an expression: `code = '007'` under an INTEGER, `n // 2` under a DECIMAL, or `ORDER BY 2`.
#pragma once

#include <optional>
#include <string>

#include "catalog/federation.h"
#include "log/query_template.h"
#include "server/isolation/isolated_call.h"

namespace tercet {

extern const IsolatedFunction kCompareBoundPlans;

// True if both bind to the same plan apart from the types of operands that are constants and the casts that
// change no value, or
// if `statement` does not bind and so has no meaning of its own. Binds both in a child process, and like the
// functions below throws UserError if that exceeds a limit.
bool HasMeaningOfTemplate(const Federation& federation, const std::string& statement,
                          const std::string& bound_template);
// Likewise, but both must bind, and either may overflow where the other does not.
bool HasSameMeaning(const Federation& federation, const std::string& statement,
                    const std::string& other_statement);

// DuckDB rounds twice when it converts a DECIMAL of more than 2^53 units to a DOUBLE, so the last bit depends
// on the scale. Returns `arguments`, rescaled where needed so that each such conversion in `template_sql` has
// the scale that it has in `statement`; std::nullopt if none are found. Requires HasMeaningOfTemplate.
std::optional<QueryArguments> MatchConversionScales(const Federation& federation,
                                                    const std::string& statement,
                                                    const std::string& template_sql,
                                                    const QueryArguments& arguments);
// Throws UserError if the rescaled `arguments` change more of `template_sql` than those last bits.
void CheckRescaledArguments(const Federation& federation, const std::string& template_sql,
                            const QueryArguments& arguments);

// Throws UserError if an implicit cast in `template_sql` would drop a digit of one of its `arguments`.
void CheckArgumentDigits(const Federation& federation, const std::string& template_sql,
                         const QueryArguments& arguments);
void CheckArgumentDigits(const Federation& federation, const QueryTemplate& query_template,
                         const QueryArguments& arguments);

enum class PlanChange {
  kNone,
  kWidening,  // the meaning is the same, some operation overflows later, and none sooner
  kOther,
};
// Compares two results of PublicDatabase::SerializePlan.
PlanChange ClassifyPlanChange(const nlohmann::json& plan, const nlohmann::json& changed_plan);

}  // namespace tercet
