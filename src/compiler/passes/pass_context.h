// What every pass works with.
//
// A pass maps a plan to an equivalent one. The plan is a tree in which each ColumnId has one definition, so a
// rewritten subplan may output more columns than the original, and in any order: the optimizer restores the
// root's outputs, and ReplaceInputs those of a Union's inputs. Passes read public metadata only, so they
// reveal nothing.
#pragma once

#include "plan/copy_verifier.h"
#include "plan/decisions.h"
#include "plan/plan_rewriting.h"
#include "plan/properties.h"

namespace tercet {

struct PassContext {
  PlanColumn MakeFreshColumn(SqlType type) { return {next_column_id++, std::move(type)}; }
  bool IsSecret(const PlanPtr& plan) const {
    return analyzer.GetPlacement(plan).placement == Placement::kSecret;
  }
  bool IsLocal(const PlanPtr& plan) const {
    return analyzer.GetPlacement(plan).placement == Placement::kLocal;
  }
  bool IsPublic(const PlanPtr& plan) const {
    return analyzer.GetPlacement(plan).placement == Placement::kPublic;
  }

  // Whether to apply the rewrite `name` to `plan`. The plan search also tries the opposite of
  // `default_value`.
  bool ChooseRewrite(std::string_view name, const PlanPtr& plan, bool default_value) const;

  // Returns a column of `plan` that holds `expression`, after adding it to `plan` if necessary.
  ExpressionPtr AppendColumn(PlanPtr& plan, const ExpressionPtr& expression);
  // Returns a copy of `plan` with fresh ColumnIds, and records their origins. Outputs correspond by position.
  PlanPtr CopyPlan(const PlanPtr& plan);
  // Likewise. `renaming` receives the copy of each output.
  PlanPtr CopyPlan(const PlanPtr& plan, Substitution& renaming);
  // Applies `rewrite`, inputs first, to each secret node whose operator is an OperatorType.
  template <typename OperatorType, typename Rewrite>
  PlanPtr RewriteSecretNodes(const PlanPtr& plan, const Rewrite& rewrite) {
    return TransformBottomUp(plan, [&](const PlanPtr& node) -> PlanPtr {
      const auto* op = node->GetIf<OperatorType>();
      return op != nullptr && IsSecret(node) ? rewrite(node, *op, *this) : node;
    });
  }

  PlanAnalyzer& analyzer;
  Decisions& decisions;
  ColumnId next_column_id = 0;
  bool sums_band_matches = true;  // false if that pass is disabled, so that others must not rely on it
  ColumnOrigins column_origins;   // of the copies that the current pass has made
};

}  // namespace tercet
