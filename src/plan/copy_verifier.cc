#include "plan/copy_verifier.h"

#include <algorithm>
#include <ranges>

#include "plan/analysis/rounding_sensitivity.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "plan/reproducible_calls.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

class CopyFinder {
 public:
  CopyFinder(const PlanPtr& root, const ColumnOrigins& origins, PlanAnalyzer& analyzer)
      : root_(root), origins_(origins), analyzer_(analyzer) {}

  // Only one of the barriers with an ID is evaluated, so the input of each is checked by itself.
  void CheckScope(const PlanPtr& plan) {
    Copies copies;
    CollectCopies(plan, copies);
    for (const auto& instances : copies | std::views::values) {
      if (instances.size() < 2) continue;
      const auto is_sensitive = [&](const Instance& instance) {
        return GetUnreproducibleResults(instance.node).contains(instance.column) &&
               GetSensitiveColumns().contains(instance.column);
      };
      const bool is_rounded = std::ranges::any_of(instances, is_sensitive);
      for (const auto& [node, column] : instances) {
        const bool is_secret = analyzer_.GetPlacement(node).placement == Placement::kSecret;
        if (is_rounded && !is_secret) result_.cleartext_results.insert(column);
        result_.has_other_results |= (is_rounded && is_secret) || HasTies(analyzer_, node);
      }
    }
  }

  const CopiedResults& GetResult() const { return result_; }

 private:
  struct Instance {
    PlanPtr node;
    ColumnId column = 0;
  };
  // By the origin of a call's output and 0. A Sort defines no column, so it is listed under the origin of
  // each input column and the number of Sort nodes in its subplan.
  using Copies = std::map<std::pair<ColumnId, size_t>, std::vector<Instance>>;

  // Returns the number of Sort nodes in `plan`. Visits a shared node once per parent.
  size_t CollectCopies(const PlanPtr& plan, Copies& copies) {
    if (IsBarrier(plan)) {
      CheckScope(plan->inputs.front());
      return 0;
    }
    size_t sort_count = 0;
    for (const PlanPtr& input : plan->inputs) sort_count += CollectCopies(input, copies);
    for (const PlanColumn& column : ListCalls(plan) | std::views::values)
      copies[{FindOrigin(column.id), 0}].push_back({plan, column.id});
    if (plan->GetIf<Sort>() == nullptr) return sort_count;
    for (const PlanColumn& column : plan->columns)
      copies[{FindOrigin(column.id), sort_count + 1}].push_back({plan, column.id});
    return sort_count + 1;
  }

  ColumnId FindOrigin(ColumnId column) const {
    const auto origin = origins_.find(column);
    return origin == origins_.end() ? column : FindOrigin(origin->second);
  }

  const ColumnSet& GetSensitiveColumns() {
    if (!sensitive_columns_) sensitive_columns_ = FindRoundingSensitiveColumns(root_);
    return *sensitive_columns_;
  }

  const PlanPtr& root_;
  const ColumnOrigins& origins_;
  PlanAnalyzer& analyzer_;
  std::optional<ColumnSet> sensitive_columns_;
  CopiedResults result_;
};

}  // namespace

CopiedResults FindCopiedResults(const PlanPtr& plan, const ColumnOrigins& origins, PlanAnalyzer& analyzer) {
  const PlanPtr pruned = PruneColumns(plan, GetColumnIds(plan->columns));
  CopyFinder finder(pruned, origins, analyzer);
  finder.CheckScope(pruned);
  return finder.GetResult();
}

}  // namespace tercet
