// Whether a statement with literals asks what a template of the same form does. A parameter is a cast, which
// can change an expression: `code = '007'` under an INTEGER, `n // 2` under a DECIMAL, or `ORDER BY 2`.
#pragma once

#include <string>

#include "catalog/federation.h"
#include "server/isolation/isolated_call.h"

namespace tercet {

extern const IsolatedFunction kCompareBoundPlans;

// True if both bind to the same plan apart from the types of constants and the casts that change no value, or
// if `statement` does not bind and so has no meaning of its own. Binds both in a child process.
bool HasMeaningOfTemplate(const Federation& federation, const std::string& statement,
                          const std::string& bound_template);
// Likewise, but both must bind, and either may overflow where the other does not.
bool HasSameMeaning(const Federation& federation, const std::string& statement,
                    const std::string& other_statement);

enum class PlanChange {
  kNone,
  kWidening,  // the meaning is the same, some operation overflows later, and none sooner
  kOther,
};
// Compares two results of PublicDatabase::SerializePlan.
PlanChange ClassifyPlanChange(const nlohmann::json& plan, const nlohmann::json& changed_plan);

}  // namespace tercet
