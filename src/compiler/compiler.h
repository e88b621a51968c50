// Compiles a batch of SQL queries. Deterministic: every organization gets the same plan and hash.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "plan/batch_plan.h"

namespace tercet {

struct QueryText {
  std::string name;
  std::string sql;
};

struct CompileOptions {
  std::string recipient;
  uint64_t hash_seed = 0;  // assigns keys to partitions
  // Selects the hashes that stand for keys in equality tests. It must be unknown when the keys are chosen.
  uint64_t fingerprint_seed = 0;
  // The rows of a key index per partition that the compiler aims for.
  uint64_t partition_rows = 32'768;
  uint64_t sort_divisor = 1;              // of limits.max_task_rows, for workers with little memory
  std::set<std::string> disabled_passes;  // for tests
  std::set<std::string> absent_owners;    // the tables consist of the other owners' parts
  std::string forced_method;              // for tests: wins wherever it applies
  bool forces_compaction = false;         // for tests: wherever a bound is below the padded rows
  std::optional<uint64_t> decision_seed;  // for tests: replaces the plan search by pseudorandom alternatives
  // For an approval that precedes the size bounds: only BatchPlan::queries is set, and a query without an
  // affordable plan gets a disclosure that says why, instead of a refusal.
  bool defers_plan_refusals = false;
  // The names of the queries that may show no detail: each gets the guard of lineage/aggregate_guard.h, or is
  // refused.
  std::set<std::string> guarded_queries;
  // The names of the queries that log format 4, whose allow-lists were longer, accepted without
  // `--allow-few-owners`. Each runs in a form of that time if that form can be protected, or is refused.
  std::set<std::string> earlier_queries;
  // False for a batch that was accepted before log format 5. PackAnswer still checks the real size.
  bool limits_answer_size = true;
  // The replaced party builds indexes as it did while it was a computing party: also if it is absent, and in
  // preference to the organizations that are no party.
  bool keeps_replaced_builder = false;
};

// A query that is unsupported, forbidden, over the limits, or reads a table part without a snapshot gets
// QueryPlan::refusal and does not affect the others.
BatchPlan CompileBatch(const Catalog& catalog, const std::vector<QueryText>& queries,
                       const CompileOptions& options);

}  // namespace tercet
