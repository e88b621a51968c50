// Recognizes the join conditions that a sweep can evaluate.
#pragma once

#include <array>
#include <optional>

#include "plan/expression_traits.h"
#include "plan/properties.h"

namespace tercet {

struct SweepCondition {
  bool IsInterval() const { return inequalities.size() == 2; }
  // For an interval: its bounds come from the build row, and not from the probe row.
  bool HasOneProbeValue() const { return AreEqual(inequalities.back()->arguments[1], GetProbeValue()); }
  const ExpressionPtr& GetProbeValue() const { return inequalities.front()->arguments[1]; }

  EquiJoinKeys keys;  // left: probe; right: build
  // Each is `build value <op> probe value`. Of an interval, the one with < or <= comes first.
  std::vector<ExpressionPtr> inequalities;
  // May be null. Holds in the build rows whose interval has no end.
  ExpressionPtr is_endless;
};

bool IsLess(const ExpressionPtr& inequality);
bool IsInclusive(const ExpressionPtr& inequality);

// std::nullopt unless `conjuncts` are equalities, and either one inequality or two that bound one value from
// both sides. An upper bound from the build row may be part of an OR with a predicate of that row, such as
// `end IS NULL`. A bound on a distance, as in `abs(a - b) <= 7` or `date_diff('day', a, b) < 30`, counts too.
std::optional<SweepCondition> ParseSweepCondition(const std::vector<ExpressionPtr>& conjuncts,
                                                  const PlanPtr& probe, const PlanPtr& build);

// Two exact numbers whose difference is `distance`, if that subtracts numbers or dates.
std::optional<std::array<ExpressionPtr, 2>> SplitDistance(const ExpressionPtr& distance);

// True if the rows of input `side` that have no match do not affect a join of `type`.
bool NeedsMatch(JoinType type, size_t side);

// False if one input has so few rows per key of `condition` that the lowering can join once per row.
bool HasManyRowsPerKey(const ExpressionPtr& condition, const PlanPtr& left, const PlanPtr& right,
                       PlanAnalyzer& analyzer);

// True if `conjunct` compares a value of each input of `join`. DuckDB evaluates the operands of such a join
// condition on all rows of the inputs.
bool ComparesInputs(const ExpressionPtr& conjunct, const PlanPtr& join);

// A bound on the rows per equi-join key of `condition`, in the input that has fewer.
uint64_t BoundRowsPerKey(const ExpressionPtr& condition, const PlanPtr& left, const PlanPtr& right,
                         PlanAnalyzer& analyzer);
// Each row of a key costs one lookup. Up to this many are cheaper than combining them first.
inline constexpr uint64_t kMaxLookedUpRowsPerKey = 8;

}  // namespace tercet
