// Whether a plan's rows depend on how ties in an order are broken.
#pragma once

#include "plan/properties.h"

namespace tercet {

// True if `window_call` can have other results for another order of the peers.
bool DependsOnOrderOfPeers(const WindowCall& window_call);

// True if two input rows of the Window `node` may agree on its partitions and its order.
bool CanHavePeers(PlanAnalyzer& analyzer, const PlanPtr& node);

// True if `node` is a limit or a window whose result depends on the order of input rows that tie and differ.
bool HasTies(PlanAnalyzer& analyzer, const PlanPtr& node);

// True if a node of `plan` has ties. Two copies of it, especially with different columns, may break them
// differently, so a rewrite that copies it costs a longer sort key (copy_verifier.h).
bool DependsOnTies(PlanAnalyzer& analyzer, const PlanPtr& plan);

// `keys`, followed by `tie_breakers` unless the keys already order all rows of `plan`.
std::vector<SortKey> BreakTies(PlanAnalyzer& analyzer, const PlanPtr& plan, std::vector<SortKey> keys,
                               const std::vector<ExpressionPtr>& tie_breakers);

// The columns that order the tied rows of `input`. Those that a local subplan defines as a constant per owner
// come last, so that the order tells the owner only where all other columns agree.
std::vector<PlanColumn> ListTieBreakers(PlanAnalyzer& analyzer, const PlanPtr& input);

// `value`, or the hash of its text if it cannot be shared.
ExpressionPtr MakeTieBreaker(const ExpressionPtr& value);

}  // namespace tercet
