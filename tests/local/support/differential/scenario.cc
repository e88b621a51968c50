#include "tests/local/support/differential/scenario.h"

#include <fmt/ranges.h>

#include <functional>
#include <ranges>

#include "common/files.h"
#include "common/reference/defined_aggregates.h"
#include "compiler/passes/optimizer.h"
#include "secure/aggregates/aggregate_method.h"
#include "secure/joins/join_method.h"
#include "secure/windows/window_method.h"
#include "tests/compiler/support/random_query.h"
#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/differential/random_invariant.h"
#include "tests/local/support/differential/random_rewrite.h"
#include "tests/local/support/differential/random_select.h"
#include "tests/local/support/size_bounds.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

namespace tercet {
namespace {

// Keeps a scenario within seconds. A costlier query counts as refused.
constexpr uint64_t kMaxQueryBytes = 100'000'000;

// DuckDB leaks aggregate states in some random queries. The SQL that Tercet generates for them must not.
RowSet QueryAsWritten(DuckDbConnection& connection, const std::string& sql) {
#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler leak_check_disabler;
#endif
  return connection.QueryRows(sql);
}

// True if DuckDB's answer to `sql` is an error, or has a value other than NULL and 0.
bool HasInformativeAnswer(DuckDbConnection& connection, const std::string& sql) {
  const auto is_informative = [](const SqlValue& value) {
    return !IsNull(value) && value != SqlValue(BigInt(0));
  };
  try {
    const RowSet answer = QueryAsWritten(connection, sql);
    return std::ranges::any_of(answer.rows | std::views::join, is_informative);
  } catch (const DuckDbError&) {
    return true;
  }
}

// Random predicates leave no rows in a third of the queries, so most of those are drawn again.
void AddQueries(RandomSource& random, const std::function<std::string()>& generate_query,
                Scenario& scenario) {
  DuckDbConnection connection{DuckDbDatabase()};
  connection.Execute(scenario.schema_sql + scenario.data_sql);
  while (scenario.queries.size() < kScenarioQueryCount) {
    const std::string sql = generate_query();
    if (random.DrawPercent(10) || HasInformativeAnswer(connection, sql)) scenario.queries.push_back(sql);
  }
}

// The optimizer's own generator aims at its rewrites, and knows only the "clinics" data set.
void AddOptimizerQueries(RandomSource& random, Scenario& scenario) {
  const std::filesystem::path directory = TERCET_SOURCE_DIRECTORY "/tests/sql/clinics";
  scenario.schema_sql = ReadFile(directory / "schema.sql");
  scenario.federation_toml = ReadFile(directory / "federation.toml");
  scenario.data_sql = ReadFile(directory / "data.sql");
  AddQueries(random, [&] { return GenerateRandomQuery(random.DrawBelow(UINT32_MAX)); }, scenario);
}

void SetDataSet(const RandomDataSet& data_set, Scenario& scenario) {
  scenario.schema_sql = data_set.schema_sql;
  scenario.federation_toml = data_set.federation_toml;
  scenario.data_sql = data_set.data_sql;
}

// Several buckets change the order in which owners add and select their rows.
void AddInvariantQueries(RandomSource& random, bool builds_indexes, Scenario& scenario) {
  SetDataSet(GenerateInvariantDataSet(random, builds_indexes), scenario);
  scenario.worker_count = random.DrawOption<size_t>({1, 2, 4});
  scenario.bucket_scale = 10'000;
  // A second index would change the partition count of the first, and so its name in the cache.
  if (builds_indexes) scenario.queries.push_back(GenerateIndexSelect(random));
  while (scenario.queries.size() < kScenarioQueryCount)
    scenario.queries.push_back(builds_indexes ? GenerateScanSelect(random) : GenerateInvariantSelect(random));
}

// The compiler has its default options, as in a deployment.
Scenario GenerateRewriteScenario(RandomSource& random, uint64_t seed, ScenarioKind kind) {
  const bool tests_order = kind == ScenarioKind::kOrder;
  Scenario scenario{.options = {.hash_seed = seed},
                    .has_exact_bounds = true,
                    .row_bound_factor = tests_order || random.DrawPercent(25) ? 1U : 1024U,
                    .compares_all_bits = true,
                    .compares_row_order = tests_order,
                    .repeats_above_limit = tests_order};
  SetDataSet(GenerateRewriteDataSet(random), scenario);
  while (scenario.queries.size() < kScenarioQueryCount)
    scenario.queries.push_back(tests_order ? GenerateOrderSelect(random) : GenerateTermSelect(random));
  return scenario;
}

void AddSchemaQueries(RandomSource& random, const DataSetOptions& options, Scenario& scenario) {
  const RandomDataSet data_set = GenerateDataSet(random, options);
  SetDataSet(data_set, scenario);
  if (!options.IsLarge())
    AddQueries(random, [&] { return GenerateSelect(random, data_set.tables); }, scenario);
  while (scenario.queries.size() < kScenarioQueryCount)
    scenario.queries.push_back(GenerateChecksumSelect(random, data_set.tables));
}

// `sql` itself unless it has a DOUBLE sum or a moment. A failed substitution must not pass for an error of
// the query.
std::string GetReferenceSql(DuckDbConnection& connection, const std::string& sql) {
  try {
    return reference::SubstituteDefinedAggregates(connection, sql);
  } catch (const DuckDbError&) {
    return sql;
  }
}

// std::nullopt if DuckDB fails for any reason.
std::optional<RowSet> QueryReference(const SqlDataSet& data_set, const std::string& sql) {
  try {
    DuckDbConnection connection(data_set.reference);
    return QueryAsWritten(connection, GetReferenceSql(connection, sql));
  } catch (const DuckDbError&) {
    return std::nullopt;
  }
}

QueryOutcome JudgeResult(const Scenario& scenario, const SqlDataSet& data_set, const std::string& sql,
                         const SqlResult& result) {
  // An error in public data refuses the query, so DuckDB must raise it too.
  if (result.refusal && result.refusal->find(" Error: ") != std::string::npos &&
      QueryReference(data_set, sql))
    return {Verdict::kWrongAnswer, "unexpected refusal: " + *result.refusal};
  if (result.refusal)
    return {result.refusal->starts_with("the compiler failed") ? Verdict::kCrash : Verdict::kRefused,
            *result.refusal};
  const std::optional<RowSet> expected = QueryReference(data_set, sql);
  if (!expected) return {result.answer.error ? Verdict::kEqual : Verdict::kReferenceFailed, "DuckDB fails"};
  const auto format_rows = [&](const RowSet& rows) {
    return scenario.compares_all_bits ? FormatDoubles(rows) : rows;
  };
  const ::testing::AssertionResult comparison =
      result.answer.error ? ::testing::AssertionFailure() << "unexpected error: " << *result.answer.error
                          : CompareRows(format_rows(result.answer.rows), format_rows(*expected),
                                        scenario.compares_row_order || HasOrderBy(data_set, sql));
  if (comparison) return {Verdict::kEqual, expected->rows.empty() ? "no rows" : "one or more rows"};
  // The error class does not say which bound failed, so in any other query it counts as a wrong answer.
  const bool concatenates =
      sql.find("list(") != std::string::npos || sql.find("string_agg(") != std::string::npos;
  if (concatenates && result.answer.error.value_or("").starts_with("a value exceeds the bound"))
    return {Verdict::kRefused, "at run time: a group of string_agg or list exceeds its limit"};
  return {Verdict::kWrongAnswer, comparison.message()};
}

class ScenarioRunner {
 public:
  ScenarioRunner(const Scenario& scenario, const std::filesystem::path& directory, BatchRunner run_batch)
      : run_batch_(run_batch),
        scenario_(scenario),
        data_set_(LoadSqlDataSet(directory / "federation.toml", directory / "data.sql")),
        federation_(data_set_.catalog.federation, scenario.worker_count) {
    federation_.SetBucketScale(scenario.bucket_scale);
    AddSnapshots(data_set_, federation_);
    catalog_ = federation_.GetCatalog();
    catalog_.federation.limits.max_bytes = kMaxQueryBytes;
    catalog_.federation.limits.max_task_rows = scenario.max_task_rows;
    if (scenario.has_exact_bounds) UseExactManifests(scenario.row_bound_factor);
    if (scenario.has_approved_sizes) catalog_ = AddExactSizeBounds(federation_, catalog_, scenario.queries);
  }

  void UseExactManifests(uint64_t row_bound_factor) {
    for (const auto& [table, parts] : data_set_.parts) {
      for (const auto& [owner, part] : parts) {
        Manifest& manifest = catalog_.manifests.at(table).at(owner);
        manifest.row_bound = std::max<size_t>(part.rows.size(), 1) * row_bound_factor;
        for (size_t key = 0; key < manifest.key_bounds.size(); ++key) {
          manifest.key_bounds[key] =
              std::max<size_t>(CountDistinct(part, catalog_.federation.tables.at(table).keys[key]), 1);
        }
      }
    }
  }

  std::vector<QueryOutcome> RunQueries(const std::vector<std::string>& queries) {
    std::vector<QueryOutcome> outcomes;
    try {
      const std::vector<SqlResult> results = run_batch_(federation_, catalog_, queries, scenario_.options);
      for (size_t index = 0; index < queries.size(); ++index) {
        QueryOutcome& outcome =
            outcomes.emplace_back(JudgeResult(scenario_, data_set_, queries[index], results[index]));
        if (!scenario_.repeats_above_limit || outcome.verdict != Verdict::kEqual) continue;
        if (QueryOutcome repeated = RunAboveLimit(queries[index]); repeated.verdict != Verdict::kRefused)
          outcome = std::move(repeated);
      }
    } catch (const std::exception& error) {
      if (queries.size() == 1) return {{Verdict::kCrash, error.what()}};
      outcomes.clear();
      for (const std::string& sql : queries) outcomes.push_back(RunQueries({sql}).front());
      if (std::ranges::count(outcomes, Verdict::kCrash, &QueryOutcome::verdict) == 0) {
        outcomes.front() = {Verdict::kCrash, fmt::format("only the whole batch fails: {}", error.what())};
      }
    }
    return outcomes;
  }

 private:
  QueryOutcome RunAboveLimit(const std::string& sql) const {
    CompileOptions options = scenario_.options;
    options.recipient = catalog_.federation.recipients.front();
    const uint64_t plan_bytes = CompileBatch(catalog_, {{"query", sql}}, options).queries.front().cost.bytes;
    Catalog catalog = catalog_;
    catalog.federation.limits.max_bytes = plan_bytes - 1;
    return JudgeResult(scenario_, data_set_, sql,
                       run_batch_(federation_, catalog, {sql}, scenario_.options).front());
  }

  BatchRunner run_batch_;
  const Scenario& scenario_;
  SqlDataSet data_set_;
  TestFederation federation_;
  Catalog catalog_;
};

}  // namespace

ScenarioKind GetDefaultKind(uint64_t seed) {
  if (seed % 10 == 4) return ScenarioKind::kOneOwner;
  if (seed % 10 >= 8) return ScenarioKind::kInvariant;
  return seed % 10 == 5 ? ScenarioKind::kLarge : ScenarioKind::kSecret;
}

Scenario GenerateScenario(uint64_t seed, ScenarioKind kind) {
  RandomSource random(seed);
  if (kind == ScenarioKind::kTerms || kind == ScenarioKind::kOrder)
    return GenerateRewriteScenario(random, seed, kind);
  Scenario scenario{.options = {.hash_seed = seed}, .has_exact_bounds = random.DrawPercent(90)};
  if (kind == ScenarioKind::kLarge) {
    // A row group has 122,880 rows.
    const bool has_row_groups = random.DrawPercent(20);
    scenario.worker_count = has_row_groups ? 1 : random.DrawOption<size_t>({2, 4, 8});
    AddSchemaQueries(random, {has_row_groups ? 140'000U : 17'000U, true}, scenario);
  } else if (kind == ScenarioKind::kInvariant || kind == ScenarioKind::kCachedIndex) {
    AddInvariantQueries(random, kind == ScenarioKind::kCachedIndex, scenario);
  } else if (random.DrawPercent(15) && kind == ScenarioKind::kSecret) {
    AddOptimizerQueries(random, scenario);
  } else {
    AddSchemaQueries(random,
                     {random.DrawOption<size_t>({3, 8, 8, 12, 12, 50}), kind == ScenarioKind::kOneOwner},
                     scenario);
  }
  if (random.DrawPercent(50) || kind == ScenarioKind::kCachedIndex)
    scenario.options.partition_rows = scenario.has_exact_bounds ? random.DrawBetween(8, 40) : 256;
  const auto disabled_percent = random.DrawOption<size_t>({0, 0, 10, 30});
  for (const std::string& pass : ListOptionalPasses()) {
    if (random.DrawPercent(disabled_percent)) scenario.options.disabled_passes.insert(pass);
  }
  if (random.DrawPercent(30)) scenario.max_task_rows = random.DrawBetween(1, 16);
  scenario.has_approved_sizes = random.DrawPercent(50);
  scenario.options.forces_compaction = random.DrawPercent(25);
  if (random.DrawPercent(40)) scenario.options.decision_seed = random.DrawBetween(0, 1000);
  std::vector<std::string> methods;
  methods.reserve(kJoinMethods.size() + kAggregateMethods.size() + kWindowMethods.size());
  for (const JoinMethodEntry& method : kJoinMethods) methods.emplace_back(method.name);
  for (const AggregateMethodEntry& method : kAggregateMethods) methods.emplace_back(method.name);
  for (const WindowMethodEntry& method : kWindowMethods) methods.emplace_back(method.name);
  if (random.DrawPercent(40))
    scenario.options.forced_method = methods[random.DrawBetween(0, methods.size() - 1)];
  else if (random.DrawPercent(20))
    scenario.options.forced_method = "key_runs";
  if (kind == ScenarioKind::kSecret && random.DrawPercent(15)) scenario.row_bound_factor = 32;
  return scenario;
}

void WriteScenario(const Scenario& scenario, const std::filesystem::path& directory) {
  std::string queries = fmt::format(
      "-- partition_rows: {}; max_task_rows: {}; exact bounds: {}; approved sizes: {}; disabled passes: {}\n",
      scenario.options.partition_rows, scenario.max_task_rows, scenario.has_exact_bounds,
      scenario.has_approved_sizes, fmt::join(scenario.options.disabled_passes, " "));
  for (size_t index = 0; index < scenario.queries.size(); ++index)
    queries += fmt::format("\n-- query: q{}\n{};\n", index, scenario.queries[index]);
  WriteFileAtomically(directory / "schema.sql", scenario.schema_sql);
  WriteFileAtomically(directory / "federation.toml", scenario.federation_toml);
  WriteFileAtomically(directory / "data.sql", scenario.data_sql);
  WriteFileAtomically(directory / "queries" / "random.sql", queries);
}

std::vector<QueryOutcome> RunScenario(const Scenario& scenario, BatchRunner run_batch) {
  const TemporaryDirectory directory;
  WriteScenario(scenario, directory.GetPath());
  return ScenarioRunner(scenario, directory.GetPath(), run_batch).RunQueries(scenario.queries);
}

}  // namespace tercet
