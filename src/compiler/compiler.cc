#include "compiler/compiler.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <thread>

#include "catalog/publisher_copy.h"
#include "common/error.h"
#include "common/threads.h"
#include "compiler/compilation_size.h"
#include "compiler/disclosures.h"
#include "compiler/import/disclosure_rules.h"
#include "compiler/import/importer.h"
#include "compiler/import/query_rules.h"
#include "compiler/lineage/aggregate_guard.h"
#include "compiler/lineage/feedback_shape.h"
#include "compiler/lineage/release_policy.h"
#include "compiler/lowering/index_sharing.h"
#include "compiler/query_tiers.h"
#include "compiler/search/plan_search.h"
#include "compiler/search_results.h"
#include "mpc/circuit_pool.h"
#include "plan/analysis/nan_sign.h"
#include "plan/constant_bytes.h"
#include "plan/domain_check.h"

namespace tercet {
namespace {

std::map<uint64_t, uint64_t> CountGatesByCircuit(const Program& program) {
  std::set<const CircuitSchedule*> schedules;
  std::map<uint64_t, uint64_t> gate_counts;
  for (const Operation& operation : program.operations) {
    const auto* circuit = std::get_if<operation::EvaluateCircuit>(&operation.parameters);
    if (circuit != nullptr && schedules.insert(circuit->schedule.get()).second)
      gate_counts[HashCircuit(circuit->schedule->GetCircuit())] +=
          circuit->schedule->GetCircuit().gates.size();
  }
  return gate_counts;
}

// Each thread holds the programs of two trials.
constexpr unsigned kMaxThreadCount = 8;

unsigned CountThreads() { return std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount); }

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

Catalog MakeBatchCatalog(const Catalog& catalog, const CompileOptions& options) {
  Catalog batch_catalog = AddPublisherCopies(RemoveOwners(catalog, options.absent_owners));
  batch_catalog.keeps_replaced_builder = options.keeps_replaced_builder;
  uint64_t& max_task_rows = batch_catalog.federation.limits.max_task_rows;
  max_task_rows = (max_task_rows + options.sort_divisor - 1) / options.sort_divisor;
  return batch_catalog;
}

class BatchCompiler {
 public:
  // Searches only if `alternatives` is empty, and then sets it to the results, by query.
  BatchCompiler(const Catalog& catalog, const CompileOptions& options,
                std::vector<Alternatives>& alternatives)
      : catalog_(catalog),
        options_(options),
        alternatives_(alternatives),
        is_replay_(!alternatives.empty()),
        database_(catalog) {}

  BatchPlan Compile(const std::vector<QueryText>& texts) {
    alternatives_.resize(texts.size());
    for (const QueryText& text : texts) {
      queries_.push_back({.name = text.name});
      negative_nan_outputs_.emplace_back();
      imported_bytes_.emplace_back();
      query_catalogs_.emplace_back();
      searches_.emplace_back();
    }
    ForEachAcceptedQuery([&](size_t index) {
      const BoundQuery bound = BindQuery(database_, catalog_.federation, texts[index].sql);
      query_catalogs_[index] = IgnoreUnreadDomains(catalog_, bound.read_columns);
      searches_[index] = std::make_unique<PlanSearch>(query_catalogs_[index], database_, options_);
      Query imported = ImportAndCheck(bound, index);
      imported_bytes_[index] = CountConstantBytes(imported.root);
      searches_[index]->RunFirstTrial(std::move(imported), bound.read_columns, alternatives_[index]);
    });
    SearchPlans();
    if (options_.defers_plan_refusals) return {.queries = std::move(queries_)};
    if (texts.size() != 1 || queries_.front().refusal) return LowerBatch();
    Trial& trial = searches_.front()->GetBestTrial();
    DescribeOutputs({trial.lowered.output});
    return trial.lowering->TakePlan(std::move(trial.program), std::move(queries_), trial.lowered.layouts);
  }

  // `plan` is the result of Compile for one query.
  CompilationSize MeasureSize(const BatchPlan& plan) const {
    // With defers_plan_refusals, only the trial has a program.
    const Program& trial_program =
        searches_.front() ? searches_.front()->GetBestTrial().program : plan.program;
    return {
        .constant_bytes = database_.CountCachedBytes() + imported_bytes_.front() + CountConstantBytes(plan),
        .operation_count = std::max(plan.program.operations.size(), trial_program.operations.size()),
        .gate_counts = CountGatesByCircuit(plan.program.operations.empty() ? trial_program : plan.program)};
  }

 private:
  std::vector<size_t> ListAcceptedQueries() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < queries_.size(); ++index) {
      if (!queries_[index].refusal) indexes.push_back(index);
    }
    return indexes;
  }

  void RefuseOnError(size_t index, const std::function<void()>& step) {
    if (std::optional<std::string> refusal = CatchRefusal(step))
      queries_[index] = {.name = queries_[index].name, .refusal = std::move(refusal)};
  }

  // Runs `step` on several threads. It may change only its own query and search.
  void ForEachAcceptedQuery(const std::function<void(size_t)>& step) {
    const std::vector<size_t> indexes = ListAcceptedQueries();
    const auto run_step = [&](size_t position) {
      RefuseOnError(indexes[position], [&] { step(indexes[position]); });
    };
    RunInParallel(indexes.size(), run_step, CountThreads());
  }

  Query ImportAndCheck(const BoundQuery& bound, size_t index) {
    QueryPlan& query = queries_[index];
    for (const std::string& table : AddDomainTables(catalog_.federation, bound.read_columns))
      CheckSnapshots(catalog_, table);
    Query imported = ImportUnruledQuery(database_, query_catalogs_[index], bound);
    const PlanPtr unruled_root = imported.root;
    imported.root = ApplyQueryRules(imported, query_catalogs_[index], database_);
    const bool was_accepted = options_.earlier_queries.contains(query.name);
    const std::optional<FeedbackShape> shape =
        AnalyzeFeedback(searches_[index]->GetAnalyzer(), {unruled_root, imported.column_names},
                        /*checks_totals=*/true, was_accepted);
    QueryExposure exposure =
        DescribeExposure(catalog_.federation, imported,
                         shape ? "For its own keys, each owner" : options_.recipient, bound.read_columns);
    query.tables = std::move(exposure.tables);
    query.disclosures = std::move(exposure.disclosures);
    std::ranges::move(DescribeRemovalByNulls(catalog_.federation, unruled_root),
                      std::back_inserter(query.disclosures));
    std::ranges::move(DescribeRemovalByWeights(catalog_.federation, unruled_root),
                      std::back_inserter(query.disclosures));
    for (const std::string& table : query.tables) CheckSnapshots(catalog_, table);
    const ColumnSet negative_nan_columns = FindNegativeNanColumns(imported.root);
    for (const PlanColumn& column : imported.root->columns)
      negative_nan_outputs_[index].push_back(negative_nan_columns.contains(column.id));
    if (shape) {
      if (was_accepted && shape->few_owners_cause)
        throw UserError(FormatFewOwnersRefusal(*shape->few_owners_cause));
      CheckFeedback(*shape, query);
      return imported;
    }
    CheckReleasePolicy(imported, options_.recipient, catalog_);
    GuardedQuery guarded = GuardAggregates(imported, unruled_root, options_.recipient,
                                           searches_[index]->GetAnalyzer(), was_accepted);
    query.detail = guarded.detail;
    // A name or a computed label can stand for a key.
    if (!guarded.query) {
      std::erase_if(query.disclosures,
                    [](const std::string& disclosure) { return disclosure.starts_with(kCoarseRowsPrefix); });
    }
    if (!guarded.query || guarded.query->root != imported.root)
      query.disclosures.push_back(DescribeDetail(guarded.detail, options_.recipient));
    if (!options_.guarded_queries.contains(query.name)) return imported;
    if (!guarded.query) throw UserError(FormatDetailRefusal(guarded.detail));
    return std::move(*guarded.query);
  }

  // Its allow-list replaces the release policy, since a recipient may see its own rows. It is always detail.
  void CheckFeedback(const FeedbackShape& shape, QueryPlan& query) const {
    CheckFeedbackRecipients(catalog_.federation, shape, query.tables, options_.recipient);
    const auto owners = std::views::keys(shape.recipient_values);
    query.feedback = {.recipients = {owners.begin(), owners.end()},
                      .few_owners_cause = shape.few_owners_cause};
    query.detail = "a feedback report shows totals per key";
    std::ranges::move(DescribeFeedback(shape, options_.recipient), std::back_inserter(query.disclosures));
    query.disclosures.push_back(DescribeDetail(query.detail, options_.recipient));
    if (options_.guarded_queries.contains(query.name)) throw UserError(FormatDetailRefusal(query.detail));
  }

  void SetOutputColumns(size_t index, std::vector<OutputColumn> columns) {
    for (size_t column = 0; column < columns.size(); ++column)
      columns[column].is_nan_negative = negative_nan_outputs_[index].at(column);
    queries_[index].columns = std::move(columns);
  }

  // `outputs` are those of FinishProgram, one per accepted query.
  void DescribeOutputs(const std::vector<SecretOutput>& outputs) {
    size_t next_field = outputs.size();
    for (const size_t index : ListAcceptedQueries()) {
      const SecretOutput& output = outputs.at(queries_[index].output);
      SetOutputColumns(index, output.columns);
      std::optional<FeedbackPlan>& feedback = queries_[index].feedback;
      Check(feedback.has_value() != output.fields.empty(), "only a feedback report has fields");
      if (!feedback) continue;
      feedback->parts = output.parts;
      while (feedback->outputs.size() < output.fields.size()) feedback->outputs.push_back(next_field++);
    }
  }

  KeyListUses CountKeyListUses() {
    KeyListUses key_list_uses;
    for (const size_t index : ListAcceptedQueries()) {
      if (searches_[index]->GetBestTrial().refusal) continue;
      for (const std::string& fingerprint : searches_[index]->ListKeyLists()) ++key_list_uses[fingerprint];
    }
    return key_list_uses;
  }

  // Describes each query, and checks its limits, as if it ran alone.
  void SearchPlans() {
    const KeyListUses key_list_uses = CountKeyListUses();
    ForEachAcceptedQuery([&](size_t index) {
      PlanSearch& search = *searches_[index];
      const Trial& trial = search.GetBestTrial();
      if (trial.refusal && options_.defers_plan_refusals) {
        queries_[index].cost = trial.cost.value_or(QueryCost());
        queries_[index].disclosures.push_back(
            "Unless further size bounds lower its cost, a batch can refuse it: " +
            trial.refusal->substr(0, trial.refusal->find_first_of(";\n")));
        return;
      }
      // Whether a query is refused must not depend on the rest of the batch.
      const bool searches = !options_.decision_seed && !is_replay_;
      if (searches) search.ImprovePlan(trial.refusal ? KeyListUses() : key_list_uses);
      // See FindExceededLimit.
      if (trial.cost && catalog_.federation.replacement) search.GetBestTrial().refusal.reset();
      if (trial.refusal) throw UserError(search.DescribeRefusal());
    });
    // A query pays more for a key list that other queries have stopped using.
    const KeyListUses final_uses = CountKeyListUses();
    const auto has_fewer_uses = [&](const std::string& fingerprint) {
      return key_list_uses.contains(fingerprint) &&
             final_uses.at(fingerprint) < key_list_uses.at(fingerprint);
    };
    ForEachAcceptedQuery([&](size_t index) {
      PlanSearch& search = *searches_[index];
      const Trial& trial = search.GetBestTrial();
      if (trial.refusal) return;
      if (std::ranges::any_of(search.ListKeyLists(), has_fewer_uses)) search.RetryKeyDecisions(final_uses);
      alternatives_[index] = trial.decisions.GetAlternatives();
      queries_[index].cost = *trial.cost;
      queries_[index].steps = trial.lowered.steps;
      queries_[index].operators = trial.lowered.operators;
    });
  }

  // Lowers the best plan of each accepted query again, into one program with common indexes.
  BatchPlan LowerBatch() {
    std::vector<PlannedIndex*> indexes;
    ScannedColumns read_columns;
    for (const size_t index : ListAcceptedQueries()) {
      KeyedQuery& query = searches_[index]->GetBestTrial().query;
      for (PlannedIndex& planned : query.indexes) indexes.push_back(&planned);
      for (const auto& [table, columns] : query.read_columns)
        read_columns[table].insert(columns.begin(), columns.end());
    }
    const Catalog catalog = IgnoreUnreadDomains(catalog_, read_columns);
    PlanAnalyzer analyzer(catalog, database_);
    AssignPartitionCounts(analyzer, indexes, options_.partition_rows);
    ShareObliviousSorts(analyzer, indexes);
    BatchLowering lowering(catalog, options_);
    std::vector<SecretOutput> outputs;
    std::set<size_t> layouts;
    for (const size_t index : ListAcceptedQueries()) {
      RefuseOnError(index, [&] {
        Trial& trial = searches_[index]->GetBestTrial();
        lowering.GetBuilder().ImportCircuits(trial.lowering->GetBuilder());
        LoweredQuery lowered = lowering.LowerQuery(searches_[index]->GetAnalyzer(), trial.query,
                                                   trial.decisions, &trial.lowered);
        queries_[index].output = outputs.size();
        outputs.push_back(std::move(lowered.output));
        layouts.merge(lowered.layouts);
      });
    }
    DescribeOutputs(outputs);
    Program program = lowering.FinishProgram(
        outputs, options_.decision_seed
                     ? DrawQueryTiers(outputs.size(), *options_.decision_seed)
                     : AssignQueryTiers(queries_, catalog_.federation.network.GetBytesPerRound()));
    // Freeing the trials and their analyses takes a tenth of the compilation's CPU time.
    RunInParallel(searches_.size(), [&](size_t index) { searches_[index].reset(); }, CountThreads());
    return lowering.TakePlan(std::move(program), std::move(queries_), layouts);
  }

  const Catalog& catalog_;
  const CompileOptions& options_;
  std::vector<Alternatives>& alternatives_;
  const bool is_replay_;
  PublicDatabase database_;
  std::vector<QueryPlan> queries_;
  std::vector<uint64_t> imported_bytes_;                 // parallel to `queries_`
  std::vector<std::vector<bool>> negative_nan_outputs_;  // by query, then by output
  std::vector<Catalog> query_catalogs_;                  // parallel to `queries_`
  std::vector<std::unique_ptr<PlanSearch>> searches_;    // parallel to `queries_`
};

}  // namespace

BatchPlan CompileBatch(const Catalog& catalog, const std::vector<QueryText>& queries,
                       const CompileOptions& options) {
  SearchResults results;
  return CompileBatch(catalog, queries, options, results);
}

BatchPlan CompileBatch(const Catalog& catalog, const std::vector<QueryText>& queries,
                       const CompileOptions& options, SearchResults& results) {
  const Catalog batch_catalog = MakeBatchCatalog(catalog, options);
  if (!results.alternatives.empty()) {
    BatchPlan plan = BatchCompiler(batch_catalog, options, results.alternatives).Compile(queries);
    // Only a search tries the alternatives of a refused query.
    if (plan.hash == results.plan_hash &&
        std::ranges::none_of(plan.queries, [](const QueryPlan& query) { return query.refusal.has_value(); }))
      return plan;
    results = {};
  }
  BatchPlan plan = BatchCompiler(batch_catalog, options, results.alternatives).Compile(queries);
  results.plan_hash = plan.hash;
  return plan;
}

QueryPlan CompileAndMeasureQuery(const Catalog& catalog, const QueryText& query,
                                 const CompileOptions& options, CompilationSize& size) {
  const Catalog batch_catalog = MakeBatchCatalog(catalog, options);
  std::vector<Alternatives> alternatives;
  BatchCompiler compiler(batch_catalog, options, alternatives);
  BatchPlan plan = compiler.Compile({query});
  size = compiler.MeasureSize(plan);
  return std::move(plan.queries.front());
}

}  // namespace tercet
