// One seeded batch of the differential tester, run on shares and compared with DuckDB without its optimizer.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "compiler/compiler.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {

inline constexpr size_t kScenarioQueryCount = 20;

struct Scenario {
  std::string schema_sql;
  std::string federation_toml;
  std::string data_sql;
  std::vector<std::string> queries;
  CompileOptions options;  // without a recipient
  // Replaces the manifests' rounded counts by exact ones. That exposes a bound that the compiler
  // underestimates, and keeps joins that compare all pairs small.
  bool has_exact_bounds = false;
  // Multiplies the exact row counts, but not the key counts, so that the rewrites for large tables apply.
  uint64_t row_bound_factor = 1;
  bool has_approved_sizes = false;  // see AddExactSizeBounds
  uint64_t max_task_rows = Limits().max_task_rows;
  size_t worker_count = 1;          // of each owner
  uint64_t bucket_scale = 1;        // see TestFederation::SetBucketScale
  bool compares_all_bits = false;   // of each DOUBLE
  bool compares_row_order = false;  // also without an ORDER BY of the outermost query
  // Runs each query again with limits.max_bytes one below the bytes of its plan.
  bool repeats_above_limit = false;
};

enum class ScenarioKind {
  kSecret,       // up to 50 rows per part, at several owners
  kOneOwner,     // as few rows, all at one owner
  kLarge,        // one owner's tables, in several segments or row groups
  kInvariant,    // the queries of random_invariant.h
  kCachedIndex,  // one query with an oblivious index of several partitions, and others on its table
  kTerms,        // GenerateTermSelect, mostly on tables of more than 16,384 padded rows
  kOrder,        // GenerateOrderSelect, also above limits.max_bytes
};

// Of ten consecutive seeds, six are kSecret.
ScenarioKind GetDefaultKind(uint64_t seed);
Scenario GenerateScenario(uint64_t seed, ScenarioKind kind);
// Writes a data set in the format of tests/sql/.
void WriteScenario(const Scenario& scenario, const std::filesystem::path& directory);

enum class Verdict {
  kEqual,            // the same answer, or an error in both
  kRefused,          // by a UserError of the compiler, or by the limit of string_agg and list
  kReferenceFailed,  // DuckDB rejects the query or fails on the data
  kWrongAnswer,      // including an error that DuckDB does not raise
  kCrash,            // an exception, a broken invariant or a signal
};

struct QueryOutcome {
  Verdict verdict = Verdict::kEqual;
  std::string detail;  // the refusal, what differs, or the kind of answer
};

using BatchRunner = decltype(&RunSqlBatch);

// One outcome per query. Does not throw for a failure of the batch, but runs its queries separately then.
std::vector<QueryOutcome> RunScenario(const Scenario& scenario, BatchRunner run_batch = RunSqlBatch);

}  // namespace tercet
