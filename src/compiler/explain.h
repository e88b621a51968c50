// Describes a compiled batch: each query's operators and disclosures, and each stage's location and cost.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/declaration_advisor.h"
#include "plan/batch_plan.h"

namespace tercet {

using AdviceByQuery = std::map<std::string, std::vector<DeclarationAdvice>>;  // by query name

std::string FormatPlanText(const Catalog& catalog, const BatchPlan& plan, const AdviceByQuery& advice = {});
std::string FormatPlanJson(const Catalog& catalog, const BatchPlan& plan, const AdviceByQuery& advice = {});

// For each stage, the names of the queries that need it.
std::vector<std::vector<std::string>> ListStageQueries(const BatchPlan& plan);

// For each operation of the plan's program, whether the output of `query`, which is not refused, depends on
// it.
std::vector<bool> MarkNeededOperations(const BatchPlan& plan, const QueryPlan& query);

// "1.25 MB"
std::string FormatBytes(uint64_t byte_count);
std::string FormatCost(const QueryCost& cost);

}  // namespace tercet
