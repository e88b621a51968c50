// Checks that a rewrite leaves who may see what as the owners approved it (I3, I7).
#pragma once

#include <string_view>

#include "plan/properties.h"

namespace tercet {

// Throws InternalError, naming `producer`, if `rewritten`
//   - reads a table, or a column other than an owner column, that `original` does not read. The approved
//     disclosures list the annotated columns that the query reads, and a plan may show no other;
//   - asks each owner to aggregate or number rows that are secret, which no owner may see.
void VerifyVisibility(const PlanPtr& original, const PlanPtr& rewritten, PlanAnalyzer& analyzer,
                      std::string_view producer);

}  // namespace tercet
