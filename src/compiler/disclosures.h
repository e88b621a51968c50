// What an owner approves about a query (I7). It follows from the SQL and the policy alone: an approval stands
// across snapshots, with which the plan may change.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/federation.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {

// Starts the disclosure that no row of the answer is about one entity.
inline constexpr std::string_view kCoarseRowsPrefix = "The answer's rows are ";

struct QueryExposure {
  // The tables that the query reads, and the public tables that give their columns' domains. Sorted.
  std::vector<std::string> tables;
  // Who may learn what under any plan of the query, one sentence each.
  std::vector<std::string> disclosures;
};

// `read_columns` are those of BoundQuery, which `query` may lack because of the present rows of a public
// table.
QueryExposure DescribeExposure(const Federation& federation, const Query& query, const std::string& recipient,
                               const ScannedColumns& read_columns = {});

// One sentence for each column whose NULLs can make a disclosure rule remove a row, because the query counts
// or averages it beside another count. `unruled_root` is the plan before ApplyDisclosureRules.
std::vector<std::string> DescribeRemovalByNulls(const Federation& federation, const PlanPtr& unruled_root);

// The warning that a disclosure rule removes no row for a rare weight, if the query sums or averages a
// computed value beside another total. Otherwise empty.
std::vector<std::string> DescribeRemovalByWeights(const Federation& federation, const PlanPtr& unruled_root);

// The disclosure of a query that reads a hidden column. `detail` is as in QueryPlan.
std::string DescribeDetail(const std::string& detail, const std::string& recipient);
// The refusal of a query with that `detail` for lack of the term.
std::string FormatDetailRefusal(const std::string& detail);

// The tables of `used_columns`, and the public tables that give those columns' domains. Sorted.
std::vector<std::string> AddDomainTables(const Federation& federation, const ScannedColumns& used_columns);

// QueryExposure::tables.
std::vector<std::string> ListInputTables(const Federation& federation, const PlanPtr& plan);

}  // namespace tercet
