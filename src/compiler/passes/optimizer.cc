#include "compiler/passes/optimizer.h"

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "common/error.h"
#include "compiler/passes/aggregation/aggregate_by_join_key.h"
#include "compiler/passes/aggregation/decompose_calls.h"
#include "compiler/passes/aggregation/group_by_bucket_numbers.h"
#include "compiler/passes/aggregation/preaggregate.h"
#include "compiler/passes/aggregation/push_threshold_tests.h"
#include "compiler/passes/aggregation/remove_distinct.h"
#include "compiler/passes/aggregation/remove_unique_aggregates.h"
#include "compiler/passes/aggregation/split_mixed_groups.h"
#include "compiler/passes/aggregation/subtract_same_owner_pairs.h"
#include "compiler/passes/joins/compare_surrogates.h"
#include "compiler/passes/joins/defer_lookups.h"
#include "compiler/passes/joins/distribute_joins.h"
#include "compiler/passes/joins/enumerate_join_values.h"
#include "compiler/passes/joins/expose_full_join_keys.h"
#include "compiler/passes/joins/fetch_columns_late.h"
#include "compiler/passes/joins/group_before_lookups.h"
#include "compiler/passes/joins/join_small_tables_last.h"
#include "compiler/passes/joins/look_up_before_pairs.h"
#include "compiler/passes/joins/look_up_before_windows.h"
#include "compiler/passes/joins/normalize_date_bands.h"
#include "compiler/passes/joins/push_lookups.h"
#include "compiler/passes/joins/reduce_existence_joins.h"
#include "compiler/passes/joins/reject_null_keys.h"
#include "compiler/passes/joins/reorder_joins.h"
#include "compiler/passes/joins/separate_public_keys.h"
#include "compiler/passes/joins/split_disjunctive_joins.h"
#include "compiler/passes/joins/sum_band_matches.h"
#include "compiler/passes/joins/test_before_lookups.h"
#include "compiler/passes/joins/unify_equal_keys.h"
#include "compiler/passes/joins/unnest_lookups.h"
#include "compiler/passes/normalize/barriers.h"
#include "compiler/passes/normalize/clamp_date_keys.h"
#include "compiler/passes/normalize/determine_group_keys.h"
#include "compiler/passes/normalize/determine_results.h"
#include "compiler/passes/normalize/filter_below_barriers.h"
#include "compiler/passes/normalize/hoist_call_filters.h"
#include "compiler/passes/normalize/inline_published_values.h"
#include "compiler/passes/normalize/join_partition_totals.h"
#include "compiler/passes/normalize/merge_aggregates.h"
#include "compiler/passes/normalize/move_pair_filters.h"
#include "compiler/passes/normalize/push_filters.h"
#include "compiler/passes/normalize/simplify.h"
#include "compiler/passes/normalize/simplify_calls.h"
#include "compiler/passes/normalize/simplify_joins.h"
#include "compiler/passes/normalize/simplify_windows.h"
#include "compiler/passes/normalize/unify_repeated_subplans.h"
#include "compiler/passes/numeric/compare_quotients.h"
#include "compiler/passes/numeric/double_sums.h"
#include "compiler/passes/numeric/hoist_denominators.h"
#include "compiler/passes/numeric/place_real_expressions.h"
#include "compiler/passes/numeric/solve_comparisons.h"
#include "compiler/passes/numeric/split_wide_sums.h"
#include "compiler/passes/placement/defer_filters.h"
#include "compiler/passes/placement/enumerate_attributes.h"
#include "compiler/passes/placement/evaluate_cases_at_owners.h"
#include "compiler/passes/placement/expose_owners.h"
#include "compiler/passes/placement/push_expressions.h"
#include "compiler/passes/placement/read_publisher_copies.h"
#include "compiler/passes/ranking/bound_needed_ranks.h"
#include "compiler/passes/ranking/break_window_ties.h"
#include "compiler/passes/ranking/compare_extremes_per_row.h"
#include "compiler/passes/ranking/compare_relative_ranks.h"
#include "compiler/passes/ranking/compare_with_quantiles.h"
#include "compiler/passes/ranking/expand_quantiles.h"
#include "compiler/passes/ranking/filter_by_last_row.h"
#include "compiler/passes/ranking/limit_ranked_rows.h"
#include "compiler/passes/ranking/match_owner_extremes.h"
#include "compiler/passes/ranking/rank_at_owners.h"
#include "compiler/passes/ranking/select_extremes.h"
#include "compiler/passes/ranking/separate_quantiles.h"
#include "plan/canonical_plan.h"
#include "plan/projection_inlining.h"
#include "plan/reproducible_calls.h"
#include "plan/verifier.h"
#include "plan/visibility_verifier.h"

namespace tercet {
namespace {

enum class PassKind {
  kRequired,   // the lowering refuses some plans without it
  kImproving,  // never makes a plan costlier
  kHeuristic,  // usually makes a plan cheaper, so the plan search also tries to omit it
};

struct Pass {
  std::string_view name;
  PlanPtr (*rewrite)(const PlanPtr& plan, PassContext& context);
  PassKind kind = PassKind::kImproving;
  std::span<const Pass* const> cleanup;  // runs after the pass, if that changed the plan
};

PlanPtr PruneUnusedColumns(const PlanPtr& plan, PassContext& /*context*/) {
  return PruneColumns(plan, GetColumnIds(plan->columns));
}

PlanPtr MergeProjections(const PlanPtr& plan, PassContext& /*context*/) { return InlineProjections(plan); }

constexpr Pass kPrune{"prune_columns", PruneUnusedColumns};
constexpr Pass kInline{"inline_projections", MergeProjections};
constexpr Pass kSimplify{"simplify", SimplifyPlan};
constexpr Pass kPushFilters{"push_filters", PushFilters};
constexpr Pass kReadPublisherCopies{"read_publisher_copies", ReadPublisherCopies, PassKind::kRequired};
constexpr Pass kHoistDenominators{"hoist_denominators", HoistDenominators};
constexpr Pass kPreaggregate{"preaggregate", Preaggregate};

constexpr Pass kReorderJoins{"reorder_joins", ReorderJoins};

constexpr std::array kNormalization = {&kInline, &kSimplify, &kPrune, &kPushFilters, &kInline};
constexpr std::array kPlacement = {&kInline, &kPushFilters, &kInline, &kPrune, &kReorderJoins};

constexpr Pass kSimplifyJoins{"simplify_joins", SimplifyJoins, PassKind::kImproving, kNormalization};
constexpr Pass kExposeOwners{"expose_owners", ExposeOwners, PassKind::kImproving, kNormalization};

constexpr std::array kPasses = {
    // Pruning makes the copies of a subplan differ, so this precedes it.
    Pass{"unify_repeated_subplans", UnifyRepeatedSubplans, PassKind::kRequired},
    // Normalize. Simplification exposes the filters that decide join types, and pushing them down exposes
    // more.
    kPrune,
    kSimplify,
    kPushFilters,
    kInline,
    Pass{"remove_cleartext_barriers", RemoveCleartextBarriers, PassKind::kRequired, kNormalization},
    Pass{"filter_below_barriers", FilterBelowBarriers, PassKind::kHeuristic, kNormalization},
    Pass{"merge_window_calls", MergeWindowCalls},
    kPrune,
    Pass{"inline_published_values", InlinePublishedValues, PassKind::kHeuristic},
    kInline,
    kSimplify,
    kPushFilters,
    kInline,
    // Sums of DOUBLEs become sums of integers, which the later passes may reorder, split and factor.
    Pass{"expand_double_sums", ExpandDoubleSums, PassKind::kRequired, kNormalization},
    // Give equivalent phrasings one form.
    kExposeOwners,
    Pass{"determine_group_keys", DetermineGroupKeys, PassKind::kRequired, kNormalization},
    Pass{"aggregate_distinct_partitions", AggregateDistinctPartitions, PassKind::kImproving, kNormalization},
    Pass{"remove_unique_aggregates", RemoveAllUniqueAggregates, PassKind::kImproving, kNormalization},
    kSimplifyJoins,
    Pass{"hoist_call_filters", HoistCallFilters, PassKind::kImproving, kNormalization},
    Pass{"compare_relative_ranks", CompareRelativeRanks, PassKind::kImproving, kNormalization},
    Pass{"select_extremes", SelectExtremes, PassKind::kHeuristic, kNormalization},
    Pass{"simplify_calls", SimplifyCalls, PassKind::kHeuristic, kNormalization},
    Pass{"join_partition_totals", JoinPartitionTotals, PassKind::kHeuristic, kNormalization},
    Pass{"merge_aggregates", MergeAggregates, PassKind::kImproving, kNormalization},
    kSimplifyJoins,
    Pass{"compare_with_quantiles", CompareWithQuantiles},
    kPrune,
    Pass{"move_pair_filters", MovePairFilters, PassKind::kImproving, kNormalization},
    Pass{"clamp_date_keys", ClampDateKeys},
    // Place. From here on it is settled which operators are secret.
    kReorderJoins,
    Pass{"unnest_lookups", UnnestLookups, PassKind::kHeuristic, kPlacement},
    kExposeOwners,
    Pass{"join_small_tables_last", JoinSmallTablesLast, PassKind::kImproving, kNormalization},
    Pass{"group_before_lookups", GroupBeforeLookups, PassKind::kHeuristic, kPlacement},
    kReadPublisherCopies,
    Pass{"match_owner_extremes", MatchOwnerExtremes},
    Pass{"fetch_columns_late", FetchColumnsLate},
    Pass{"separate_public_keys", SeparatePublicKeys, PassKind::kImproving, kPlacement},
    Pass{"distribute_joins", DistributeJoins, PassKind::kHeuristic, kPlacement},
    Pass{"push_lookups", PushLookups},
    Pass{"enumerate_join_values", EnumerateJoinValues, PassKind::kHeuristic},
    Pass{"split_disjunctive_joins", SplitDisjunctiveJoins},
    Pass{"normalize_date_bands", NormalizeDateBands},
    kPushFilters,
    kInline,
    Pass{"unify_equal_keys", UnifyEqualKeys, PassKind::kImproving, kNormalization},
    Pass{"evaluate_cases_at_owners", EvaluateCasesAtOwners, PassKind::kImproving, kNormalization},
    Pass{"push_large_expressions", PushLargeExpressions, PassKind::kHeuristic, kNormalization},
    Pass{"decompose_calls", DecomposeCalls, PassKind::kRequired},
    Pass{"split_mixed_groups", SplitMixedGroups},
    Pass{"enumerate_attributes", EnumerateAttributes},
    Pass{"push_failing_expressions", PushFailingExpressions, PassKind::kRequired},
    Pass{"break_window_ties", BreakWindowTies, PassKind::kRequired},
    kInline,
    kHoistDenominators,
    kInline,
    // Aggregate at the owners. That makes the arguments of many DISTINCT calls unique, so it precedes their
    // removal.
    Pass{"split_wide_sums", SplitWideSums, PassKind::kRequired},
    Pass{"reduce_existence_joins", ReduceExistenceJoins},
    kPreaggregate,
    kInline,
    Pass{"remove_distinct", RemoveDistinct, PassKind::kRequired},
    Pass{"expand_double_sums", ExpandAllDoubleSums, PassKind::kRequired},
    kInline,
    kPrune,
    Pass{"group_by_bucket_numbers", GroupByBucketNumbers},
    // These rewrites leave aggregates that need fewer keys, so aggregate once more.
    Pass{"separate_quantiles", SeparateQuantiles, PassKind::kHeuristic},
    Pass{"subtract_same_owner_pairs", SubtractSameOwnerPairs, PassKind::kHeuristic},
    Pass{"aggregate_by_join_key", AggregateByJoinKey},
    kHoistDenominators,
    kPreaggregate,
    kInline,
    Pass{"remove_unique_aggregates", RemoveUniqueAggregates},
    kInline,
    Pass{"push_threshold_tests", PushThresholdTests},
    Pass{"compare_extremes_per_row", CompareExtremesPerRow, PassKind::kHeuristic},
    Pass{"expand_quantiles", ExpandQuantiles, PassKind::kRequired},
    kInline,
    kSimplify,
    kPrune,
    kInline,
    Pass{"compare_quotients", CompareQuotients},
    Pass{"look_up_before_pairs", LookUpBeforePairs, PassKind::kHeuristic},
    Pass{"look_up_before_windows", LookUpBeforeWindows, PassKind::kHeuristic},
    // Shrink the sorts that remain.
    Pass{"defer_lookups", DeferLookups, PassKind::kHeuristic},
    Pass{"rank_at_owners", RankAtOwners},
    Pass{"limit_ranked_rows", LimitRankedRows},
    Pass{"filter_by_last_row", FilterByLastRow},
    Pass{"limit_at_owners", LimitAtOwners},
    kReadPublisherCopies,
    // Leave to the owners what else they can compute, and share nothing more than is used.
    Pass{"solve_comparisons", SolveComparisons, PassKind::kHeuristic},
    Pass{"compare_surrogates", CompareSurrogates, PassKind::kHeuristic},
    Pass{"push_expressions", PushExpressions},
    Pass{"place_real_expressions", PlaceRealExpressions, PassKind::kHeuristic},
    Pass{"defer_filters", DeferFilters, PassKind::kHeuristic},
    Pass{"test_before_lookups", TestBeforeLookups, PassKind::kHeuristic},
    Pass{"expose_full_join_keys", ExposeFullJoinKeys},
    Pass{"reject_null_keys", RejectNullKeys, PassKind::kRequired},
    kPrune,
    Pass{"finish_barriers", FinishBarriers, PassKind::kRequired},
    Pass{"determine_local_results", DetermineLocalResults, PassKind::kRequired},
    Pass{"remove_tie_breakers", RemoveTieBreakers},
    Pass{"bound_needed_ranks", BoundNeededRanks},
    Pass{"sum_band_matches", SumBandMatches},
};

// No pass has to know which subplans it may copy: one that copies an operator with several valid results runs
// again, on a plan in which that operator has one (I9).
PlanPtr ApplyRewrite(const Pass& pass, const PlanPtr& plan, PassContext& context) {
  const auto try_rewrite = [&](const PlanPtr& input) -> PlanPtr {
    context.column_origins.clear();
    PlanPtr result = MakeProjection(pass.rewrite(input, context), plan->columns, {});
    if (result == plan) return result;
    VerifyPlan(result, context.analyzer.GetCatalog(), pass.name);
    const CopiedResults copies = FindCopiedResults(result, context.column_origins, context.analyzer);
    return copies.has_other_results ? nullptr : MarkReproducibleCalls(result, copies.cleartext_results);
  };
  PlanPtr result = try_rewrite(plan);
  if (!result) result = try_rewrite(DetermineAllResults(plan, context));
  Check(result != nullptr, "a pass has copied an operator that has several valid results");
  return result;
}

PlanPtr RunPass(const Pass& pass, const PlanPtr& plan, const std::set<std::string>& disabled_passes,
                PassContext& context) {
  if (disabled_passes.contains(std::string(pass.name))) return plan;
  PlanPtr result = ApplyRewrite(pass, plan, context);
  if (result == plan ||
      (pass.kind == PassKind::kHeuristic &&
       !context.decisions.ChooseBoolean({DecisionKind::kRewrite, std::string(pass.name)}, true)))
    return plan;
  VerifyVisibility(plan, result, context.analyzer, pass.name);
  for (const Pass* cleanup : pass.cleanup) result = RunPass(*cleanup, result, disabled_passes, context);
  return result;
}

// Whether `decisions` would repeat the choices of `run`. If so, it records them.
bool ReplayChoices(const PassRun& run, Decisions& decisions) {
  const auto is_repeated = [&](const auto& choice) {
    return decisions.GetAlternative(choice.first) == choice.second;
  };
  if (!std::ranges::all_of(run.choices, is_repeated)) return false;
  for (const auto& [decision, alternative] : run.choices) decisions.Choose(decision);
  return true;
}

}  // namespace

Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes) {
  Decisions decisions;
  return OptimizeQuery(std::move(query), analyzer, disabled_passes, decisions);
}

Query OptimizeQuery(Query query, PlanAnalyzer& analyzer, const std::set<std::string>& disabled_passes,
                    Decisions& decisions, PassCache* cache) {
  PassCache own_cache;
  if (cache == nullptr) cache = &own_cache;
  PassContext context{analyzer, decisions};
  context.sums_band_matches = !disabled_passes.contains("sum_band_matches");
  const auto run_step = [&](size_t step, const auto& rewrite) {
    std::vector<PassRun>& runs = (*cache)[{step, query.root}];
    auto run =
        std::ranges::find_if(runs, [&](const PassRun& earlier) { return ReplayChoices(earlier, decisions); });
    if (run == runs.end()) {
      const size_t decision_count = decisions.GetHistory().size();
      run = runs.insert(run, {.result = rewrite()});
      run->next_column_id = context.next_column_id;
      for (const Decision& decision : std::span(decisions.GetHistory()).subspan(decision_count))
        run->choices.emplace_back(decision, decisions.GetAlternative(decision));
    }
    query.root = run->result;
    context.next_column_id = std::max(context.next_column_id, run->next_column_id);
  };
  run_step(kPasses.size(), [&] {
    VerifyPlan(query.root, analyzer.GetCatalog(), "import");
    return CopyWithFreshIds(query.root, context.next_column_id);
  });
  for (size_t step = 0; step < kPasses.size(); ++step)
    run_step(step, [&] { return RunPass(kPasses.at(step), query.root, disabled_passes, context); });
  return query;
}

std::vector<std::string> ListOptionalPasses() {
  std::vector<std::string> names;
  for (const Pass& pass : kPasses) {
    if (pass.kind != PassKind::kRequired && std::ranges::count(names, pass.name) == 0)
      names.emplace_back(pass.name);
  }
  return names;
}

}  // namespace tercet
