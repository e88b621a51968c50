// Describes a compiled batch: each query's operators and disclosures, and each stage's location and cost.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "plan/batch_plan.h"

namespace tercet {

std::string FormatPlanText(const Catalog& catalog, const BatchPlan& plan);
std::string FormatPlanJson(const Catalog& catalog, const BatchPlan& plan);

// For each stage, the names of the queries that need it.
std::vector<std::vector<std::string>> ListStageQueries(const BatchPlan& plan);

}  // namespace tercet
