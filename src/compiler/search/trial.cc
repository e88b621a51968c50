#include "compiler/search/trial.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "compiler/lowering/index_sharing.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/answer.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// They bound the time and the memory that the lowering of one query takes.
constexpr uint64_t kMaxQueryOperations = 2'000'000;
constexpr uint64_t kMaxQueryGates = 15'000'000;

// The weights of Trial::work (journal/plan_search.md).
constexpr uint64_t kWorkPerPlanNode = 500;
constexpr uint64_t kWorkPerAddedOperation = 2;
constexpr uint64_t kWorkPerProgramOperation = 4;

void CheckAnswerSize(const LoweredQuery& query) {
  const std::vector<FeedbackPart>& parts = query.output.parts;
  const uint64_t row_count = parts.empty() ? query.operators.front().row_count
                                           : std::ranges::max(parts, {}, &FeedbackPart::row_count).row_count;
  const uint64_t row_bytes = GetMaxRowBytes(query.output.columns);
  if (MultiplyBounds(row_count, row_bytes) <= kMaxAnswerBytes) return;
  throw UserError(fmt::format(
      "the padded {} has {} rows of up to {} bytes, but at most {} MiB can be released; {}select fewer "
      "columns, or shorten strings with left()",
      parts.empty() ? "answer" : "partition of a feedback part", row_count, row_bytes, kMaxAnswerBytes >> 20,
      parts.empty() ? "add a LIMIT, " : ""));
}

std::string DescribeInternalError(const std::exception& error) {
  return fmt::format("the compiler failed; please report this query: {}", error.what());
}

// The alternatives that affect a KeyedQuery.
auto SelectPlanAlternatives(const Decisions& decisions) {
  const Alternatives& alternatives = decisions.GetAlternatives();
  return std::ranges::subrange(alternatives.begin(), alternatives.lower_bound({DecisionKind::kCompaction}));
}

KeyedQuery PlanQuery(PlanAnalyzer& analyzer, const Query& imported, const CompileOptions& options,
                     Decisions& decisions, const Trial* earlier, PassCache& pass_cache) {
  if (earlier != nullptr && earlier->query.result.rows &&
      std::ranges::equal(SelectPlanAlternatives(decisions), SelectPlanAlternatives(earlier->decisions))) {
    for (const Decision& decision : earlier->decisions.GetHistory()) {
      if (decision.id.kind < DecisionKind::kCompaction) decisions.Choose(decision);
    }
    return earlier->query;
  }
  const Query optimized = OptimizeQuery(imported, analyzer, options.disabled_passes, decisions, &pass_cache);
  KeyedQuery query{SeparateResult(analyzer, optimized.root), optimized.column_names};
  query.indexes = PlanKeyIndexes(analyzer, query.result.rows, decisions);
  std::vector<PlannedIndex*> indexes;
  indexes.reserve(query.indexes.size());
  for (PlannedIndex& index : query.indexes) indexes.push_back(&index);
  AssignPartitionCounts(analyzer, indexes, options.partition_rows);
  return query;
}

}  // namespace

Trial RunTrial(PlanAnalyzer& analyzer, const Query& imported, const ScannedColumns& read_columns,
               const CompileOptions& options, Alternatives alternatives, const Trial* earlier,
               PassCache& pass_cache) {
  Trial trial{.decisions = Decisions(std::move(alternatives), options.decision_seed),
              .lowering = std::make_unique<BatchLowering>(analyzer.GetCatalog(), options)};
  ProgramBuilder& builder = trial.lowering->GetBuilder();
  builder.SetLimits(kMaxQueryOperations, kMaxQueryGates);
  if (earlier != nullptr) builder.ImportCircuits(earlier->lowering->GetBuilder());
  trial.refusal = CatchRefusal([&] {
    trial.query = PlanQuery(analyzer, imported, options, trial.decisions, earlier, pass_cache);
    trial.query.read_columns = read_columns;
    trial.query.feedback = AnalyzeFeedback(analyzer, imported, /*checks_totals=*/false);
    trial.lowered = trial.lowering->LowerQuery(analyzer, trial.query, trial.decisions);
    if (options.limits_answer_size) CheckAnswerSize(trial.lowered);
    trial.program = trial.lowering->FinishProgram({trial.lowered.output});
    std::vector<PhysicalOperator>& operators = trial.lowered.operators;
    const std::vector<uint64_t> bytes = ComputeLabelBytes(trial.program, operators.size() + 1);
    for (size_t label = 0; label < bytes.size(); ++label)
      operators[std::max<size_t>(label, 1) - 1].bytes += bytes[label];
    trial.cost = trial.lowering->ComputeCost(trial.program, trial.lowered.layouts);
  });
  if (trial.cost)
    trial.refusal =
        FindExceededLimit(analyzer.GetCatalog().federation.limits, *trial.cost, trial.lowered.steps);
  trial.work = kWorkPerPlanNode * ListNodes(imported.root).size() +
               kWorkPerAddedOperation * builder.CountAddedOperations() +
               kWorkPerProgramOperation * trial.program.operations.size();
  return trial;
}

std::optional<std::string> FindExceededLimit(const Limits& limits, const QueryCost& cost,
                                             const std::vector<std::string>& steps) {
  for (const auto& [name, value, limit] :
       {std::tuple("max_shared_rows", cost.shared_rows, limits.max_shared_rows),
        std::tuple("max_bytes", cost.bytes, limits.max_bytes),
        std::tuple("max_rounds", cost.rounds, limits.max_rounds)}) {
    if (value <= limit) continue;
    return fmt::format(
        "the plan needs {}, more than limits.{} = {}; aggregate before joining, declare `keys`, "
        "`domains`, `ranges` or `unique` for its columns, or raise the limit. Its operators are:\n{}",
        value, name, limit, fmt::join(steps, "\n"));
  }
  return std::nullopt;
}

std::optional<std::string> CatchRefusal(const std::function<void()>& step) {
  try {
    step();
    return std::nullopt;
  } catch (const UserError& error) {
    return error.what();
  } catch (const std::logic_error& error) {
    return DescribeInternalError(error);
  } catch (const std::bad_optional_access& error) {
    return DescribeInternalError(error);
  } catch (const std::bad_variant_access& error) {
    return DescribeInternalError(error);
  }
}

}  // namespace tercet
