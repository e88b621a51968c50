#include "compiler/compiler.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "catalog/publisher_copy.h"
#include "common/crypto.h"
#include "common/error.h"
#include "compiler/disclosures.h"
#include "compiler/import/importer.h"
#include "compiler/long_queries.h"
#include "compiler/lowering/index_sharing.h"
#include "compiler/lowering/query_lowering.h"
#include "compiler/passes/optimizer.h"
#include "compiler/passes/release_policy.h"
#include "plan/hash_seed.h"
#include "plan/plan_rewriting.h"
#include "plan/public_database.h"

namespace tercet {
namespace {

// They bound the time and the memory that the lowering of one query takes.
constexpr uint64_t kMaxQueryOperations = 2'000'000;
constexpr uint64_t kMaxQueryGates = 15'000'000;

// A missing owner is never omitted (I10).
void CheckSnapshots(const Catalog& catalog, const std::string& table_name) {
  const TableDefinition& table = catalog.federation.tables.at(table_name);
  std::vector<std::string> missing = table.owners;
  if (table.is_public && !catalog.public_rows.contains(table_name) &&
      !catalog.public_statistics.contains(table_name))
    missing = {table.publisher};
  if (const auto manifests = catalog.manifests.find(table_name);
      !table.is_public && manifests != catalog.manifests.end()) {
    std::erase_if(missing, [&](const std::string& owner) { return manifests->second.contains(owner); });
  }
  if (!missing.empty()) {
    throw UserError(fmt::format("table {} has no snapshot of {}; each must run `tercet snapshot add` first",
                                table_name, fmt::join(missing, ", ")));
  }
}

void CheckLimits(const Limits& limits, const QueryCost& cost, const std::vector<std::string>& steps) {
  const auto check = [&](const char* name, uint64_t value, uint64_t limit) {
    if (value <= limit) return;
    throw UserError(fmt::format(
        "the plan needs {}, more than limits.{} = {}; aggregate before joining, declare `keys`, "
        "`domains`, `ranges` or `unique` for its columns, or raise the limit. Its operators are:\n{}",
        value, name, limit, fmt::join(steps, "\n")));
  };
  check("max_shared_rows", cost.shared_rows, limits.max_shared_rows);
  check("max_bytes", cost.bytes, limits.max_bytes);
  check("max_rounds", cost.rounds, limits.max_rounds);
}

class BatchCompiler {
 public:
  BatchCompiler(const Catalog& catalog, const CompileOptions& options)
      : catalog_(catalog),
        options_(options),
        database_(catalog),
        analyzer_(catalog, database_),
        plan_{.recipient = options.recipient, .hash_seed = options.hash_seed},
        registry_(catalog.federation, builder_, plan_) {}

  BatchPlan Compile(const std::vector<QueryText>& queries) {
    std::vector<CompiledQuery> compiled(queries.size());
    for (size_t index = 0; index < queries.size(); ++index) {
      QueryPlan& query = plan_.queries.emplace_back(QueryPlan{.name = queries[index].name});
      RefuseOnError(query, [&] { compiled[index] = Optimize(queries[index].sql, query); });
    }
    AssignPartitionCounts(analyzer_, ListIndexes(compiled), options_.partition_rows);
    for (size_t index = 0; index < queries.size(); ++index) {
      QueryPlan& query = plan_.queries[index];
      if (!query.refusal) RefuseOnError(query, [&] { LowerAlone(compiled[index], query); });
    }
    builder_.SetLimits(UINT64_MAX, UINT64_MAX);
    // Only accepted queries contribute keys to a shared sort.
    ShareObliviousSorts(analyzer_, ListIndexes(compiled));
    std::vector<ValueId> outputs;
    std::set<size_t> layouts;
    for (size_t index = 0; index < queries.size(); ++index) {
      if (plan_.queries[index].refusal) continue;
      CompiledQuery& query = compiled[index];
      const auto is_unshared = [](const PlannedIndex& planned) { return planned.other_key_lists.empty(); };
      if (!std::ranges::all_of(query.indexes, is_unshared)) query.lowered = Lower(query, query.compactions);
      plan_.queries[index].output = outputs.size();
      plan_.queries[index].columns = query.lowered.output.columns;
      outputs.push_back(query.lowered.output.value);
      layouts.merge(query.lowered.layouts);
    }
    plan_.program =
        FinishBatch(builder_, outputs, plan_.queries, catalog_.federation.network.GetBytesPerRound());
    plan_.cost = ComputeCost(plan_.program, layouts);
    plan_.hash = ComputeHash();
    return std::move(plan_);
  }

 private:
  struct LoweredQuery {
    SecretOutput output;
    std::set<size_t> layouts;
    std::vector<std::string> steps;
  };
  struct CompiledQuery {
    ResultPlan result;
    std::vector<std::string> column_names;
    std::vector<PlannedIndex> indexes;
    CompactionChoice compactions;
    LoweredQuery lowered;
  };

  // The indexes of the queries that are not refused.
  std::vector<PlannedIndex*> ListIndexes(std::vector<CompiledQuery>& compiled) const {
    std::vector<PlannedIndex*> indexes;
    for (size_t index = 0; index < compiled.size(); ++index) {
      if (plan_.queries[index].refusal) continue;
      for (PlannedIndex& planned : compiled[index].indexes) indexes.push_back(&planned);
    }
    return indexes;
  }

  // Compilation reads public metadata only, so its messages may be shown to anyone.
  static void RefuseOnError(QueryPlan& query, const std::function<void()>& step) {
    try {
      step();
    } catch (const UserError& error) {
      query = {.name = query.name, .refusal = error.what()};
    } catch (const std::logic_error& error) {
      query = {.name = query.name,
               .refusal = fmt::format("the compiler failed; please report this query: {}", error.what())};
    }
  }

  CompiledQuery Optimize(const std::string& sql, QueryPlan& query) {
    const Query imported = ImportQuery(database_, catalog_, sql);
    QueryExposure exposure = DescribeExposure(catalog_.federation, imported, options_.recipient);
    query.tables = std::move(exposure.tables);
    query.disclosures = std::move(exposure.disclosures);
    for (const std::string& table : query.tables) CheckSnapshots(catalog_, table);
    CheckReleasePolicy(imported, options_.recipient, analyzer_);
    const Query optimized = OptimizeQuery(imported, analyzer_, options_.disabled_passes);
    ResultPlan result = SeparateResult(analyzer_, optimized.root);
    std::vector<PlannedIndex> indexes = PlanKeyIndexes(analyzer_, result.rows);
    return {std::move(result), optimized.column_names, std::move(indexes)};
  }

  LoweredQuery Lower(const CompiledQuery& query, CompactionChoice& compactions) {
    SecureContext context(builder_, analyzer_, options_.hash_seed);
    context.ForceMethod(options_.forced_method);
    LocalTables local_tables(context, registry_, query.indexes, options_.partition_rows);
    SecretOutput output =
        QueryLowering(context, local_tables, compactions).LowerResult(query.result, query.column_names);
    return {std::move(output), local_tables.GetLayouts(), context.GetSteps()};
  }

  // Describes the query, and checks its limits, as if it ran alone.
  void LowerAlone(CompiledQuery& compiled, QueryPlan& query) {
    std::map<std::set<CompactionPoint>, std::pair<LoweredQuery, QueryCost>> trials;
    const auto count_bytes = [&](CompactionChoice& compactions) {
      builder_.SetLimits(kMaxQueryOperations, kMaxQueryGates);
      LoweredQuery trial = Lower(compiled, compactions);
      const QueryCost cost = ComputeCost(builder_.Finish({trial.output.value}), trial.layouts);
      trials[compactions.points] = {std::move(trial), cost};
      return cost.bytes;
    };
    CompactionChoice first_choice{.selects_every_point = options_.forces_compaction};
    const uint64_t first_bytes = count_bytes(first_choice);
    compiled.compactions = SearchCompactions(first_choice, first_bytes, count_bytes);
    std::tie(compiled.lowered, query.cost) = trials.at(compiled.compactions.points);
    const LoweredQuery& lowered = compiled.lowered;
    CheckLimits(catalog_.federation.limits, query.cost, lowered.steps);
    query.steps = lowered.steps;
  }

  QueryCost ComputeCost(const Program& program, const std::set<size_t>& layouts) const {
    const ProgramCost program_cost = ComputeProgramCost(program);
    QueryCost cost{.bytes = program_cost.total_bytes, .rounds = program_cost.round_count};
    for (const size_t layout : layouts) cost.shared_rows += plan_.layouts[layout].shape.GetTotalRowCount();
    return cost;
  }

  std::string ComputeHash() const {
    std::string text = fmt::format("{}\n{}\n{}\n{}\n{}", catalog_.federation.policy_hash, plan_.recipient,
                                   plan_.hash_seed, HashProgram(plan_.program), registry_.GetDescription());
    text += fmt::format("partitioning {}\n", kPartitioningVersion);
    for (const QueryPlan& query : plan_.queries) {
      text += fmt::format("query {:?} {} {}\n", query.name, query.refusal.has_value(), query.output);
      for (const OutputColumn& column : query.columns) {
        text += fmt::format("{:?} {}\n", column.name, DescribeEncoding(column.type, column.bounds));
      }
    }
    return ComputeSha256Hex(text);
  }

  const Catalog& catalog_;
  const CompileOptions& options_;
  PublicDatabase database_;
  PlanAnalyzer analyzer_;
  ProgramBuilder builder_;
  BatchPlan plan_;
  InputRegistry registry_;
};

}  // namespace

BatchPlan CompileBatch(const Catalog& catalog, const std::vector<QueryText>& queries,
                       const CompileOptions& options) {
  return BatchCompiler(AddPublisherCopies(RemoveOwners(catalog, options.absent_owners)), options)
      .Compile(queries);
}

}  // namespace tercet
