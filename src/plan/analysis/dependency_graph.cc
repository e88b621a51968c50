#include "plan/analysis/dependency_graph.h"

#include <algorithm>
#include <utility>

namespace tercet {
namespace {

struct Candidate {
  uint64_t count = 0;
  Variable variable = 0;

  auto operator<=>(const Candidate&) const = default;
};

// The product of the counts of a subset of `candidates` that, with `known`, determines `targets`. It drops
// candidates greedily, the largest count first. All of them together determine `targets`.
uint64_t MinimizeCover(const DependencyGraph& graph, Variables known,
                       const std::vector<Candidate>& candidates, const Variables& targets) {
  const size_t known_count = known.size();
  for (const Candidate& candidate : candidates) known.push_back(candidate.variable);
  uint64_t product = 1;
  for (size_t index = candidates.size(); index-- > 0;) {
    known.erase(known.begin() + known_count + index);
    if (graph.Determines(known, targets)) continue;
    known.push_back(candidates[index].variable);
    product = MultiplyBounds(product, candidates[index].count);
  }
  return product;
}

}  // namespace

uint64_t AddBounds(uint64_t left, uint64_t right) {
  return right > kUnbounded - left ? kUnbounded : left + right;
}

uint64_t MultiplyBounds(uint64_t left, uint64_t right) {
  return left != 0 && right > kUnbounded / left ? kUnbounded : left * right;
}

Variable DependencyGraph::AddVariable(ValueCount count) {
  if (count.total <= 1) AddDependency({}, {counts.size()});
  counts.push_back(std::move(count));
  return counts.size() - 1;
}

void DependencyGraph::AddDependency(Variables determinants, Variables dependents) {
  dependencies.push_back({std::move(determinants), std::move(dependents)});
}

Variable DependencyGraph::AddComposite(const Variables& members, ValueCount count) {
  const Variable composite = AddVariable(std::move(count));
  AddDependency(members, {composite});
  AddDependency({composite}, members);
  return composite;
}

Variables DependencyGraph::GetVariables(const ColumnSet& column_ids) const {
  Variables variables;
  variables.reserve(column_ids.size());
  for (const ColumnId column : column_ids) variables.push_back(columns.at(column));
  return variables;
}

bool DependencyGraph::Determines(const Variables& known, const Variables& targets) const {
  std::vector<uint8_t> closure(counts.size());
  const auto is_known = [&](Variable variable) { return closure[variable] != 0; };
  for (const Variable variable : known) closure[variable] = 1;
  for (bool has_grown = true; has_grown;) {
    if (std::ranges::all_of(targets, is_known)) return true;
    has_grown = false;
    for (const Dependency& dependency : dependencies) {
      if (!std::ranges::all_of(dependency.determinants, is_known)) continue;
      for (const Variable variable : dependency.dependents)
        has_grown |= std::exchange(closure[variable], 1) == 0;
    }
  }
  return false;
}

uint64_t DependencyGraph::CountCombinations(const Variables& known, const Variables& targets,
                                            const std::optional<std::string>& owner_name) const {
  if (Determines(known, targets)) return 1;
  std::set<Variable> relevant(targets.begin(), targets.end());
  for (const Dependency& dependency : dependencies)
    relevant.insert(dependency.determinants.begin(), dependency.determinants.end());
  std::vector<Candidate> candidates;
  Variables everything = known;
  for (const Variable variable : relevant) {
    const ValueCount& count = counts[variable];
    const auto of_owner = owner_name ? count.by_owner.find(*owner_name) : count.by_owner.end();
    const uint64_t bound =
        of_owner == count.by_owner.end() ? count.total : std::min(count.total, of_owner->second);
    if (bound == kUnbounded) continue;
    candidates.push_back({bound, variable});
    everything.push_back(variable);
  }
  if (!Determines(everything, targets)) return kUnbounded;
  std::ranges::sort(candidates);
  // The cheapest cover is NP-hard to find. One large variable often beats the many small ones that the greedy
  // search keeps, so try each as a fixed member.
  uint64_t best = MinimizeCover(*this, known, candidates, targets);
  for (const Candidate& fixed : candidates) {
    if (fixed.count >= best) break;
    Variables extended = known;
    extended.push_back(fixed.variable);
    best = std::min(best, MultiplyBounds(fixed.count, MinimizeCover(*this, extended, candidates, targets)));
  }
  return best;
}

}  // namespace tercet
