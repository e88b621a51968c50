#include "plan/analysis/dependency_graph.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

namespace tercet {
namespace {

constexpr size_t kMaxRestartCount = 16;

struct Candidate {
  uint64_t count = 0;
  Variable variable = 0;

  auto operator<=>(const Candidate&) const = default;
};

// The product of the counts of a subset of `candidates` that, with `known`, determines `targets`, or else
// `limit` if that is less. It drops candidates greedily, the largest count first. All of them together
// determine `targets`.
uint64_t MinimizeCover(const DependencyGraph& graph, Variables known, std::span<const Candidate> candidates,
                       const Variables& targets, uint64_t limit) {
  const auto is_insufficient = [&](size_t prefix_length) {
    Variables variables = known;
    for (const Candidate& candidate : candidates.first(prefix_length))
      variables.push_back(candidate.variable);
    return !graph.Determines(variables, targets);
  };
  uint64_t product = 1;
  while (product < limit && is_insufficient(0)) {
    // The last candidate of the shortest sufficient prefix is needed, and all after it are not.
    const size_t index =
        *std::ranges::partition_point(std::views::iota(size_t{0}, candidates.size() + 1), is_insufficient) -
        1;
    known.push_back(candidates[index].variable);
    product = MultiplyBounds(product, candidates[index].count);
    candidates = candidates.first(index);
  }
  return std::min(product, limit);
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

// A row's rank within its group and its key determine the row.
void DependencyGraph::BoundGroupSize(Variables key, ValueCount group_size) {
  key.push_back(AddVariable(std::move(group_size)));
  AddDependency({row}, {key.back()});
  AddDependency(std::move(key), {row});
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
  // search keeps, so try the largest as a fixed member.
  uint64_t best = MinimizeCover(*this, known, candidates, targets, kUnbounded);
  size_t restart_count = 0;
  for (const Candidate& fixed : std::views::reverse(candidates)) {
    if (fixed.count >= best) continue;
    if (++restart_count > kMaxRestartCount) break;
    Variables extended = known;
    extended.push_back(fixed.variable);
    const uint64_t limit = AddBounds(best / std::max<uint64_t>(fixed.count, 1), 1);
    best = std::min(best,
                    MultiplyBounds(fixed.count, MinimizeCover(*this, extended, candidates, targets, limit)));
  }
  return best;
}

}  // namespace tercet
