// A batch's plan as the web page draws it. It derives from public metadata only, as the plan does.
#pragma once

#include <nlohmann/json.hpp>

#include "catalog/federation.h"
#include "plan/batch_plan.h"

namespace tercet {

// {"queries": {NAME: {"nodes", "steps", "disclosures", "bytes", "rounds"}}}. A node has a "kind"
// ("cleartext", "hybrid", "secret" or "answer"), a "title", "details", and "inputs", which are indexes of
// earlier nodes.
nlohmann::json BuildPlanDiagrams(const Federation& federation, const BatchPlan& plan);

// Makes the last of a query's `nodes` that of a feedback report. The diagrams that 0.3.0 stored lack this.
void MarkAsFeedback(nlohmann::json& nodes, const std::string& recipient);

}  // namespace tercet
