#include "plan/properties.h"

#include <algorithm>
#include <unordered_map>

#include "catalog/publisher_copy.h"
#include "plan/analysis/column_bounds.h"
#include "plan/analysis/dependency_derivation.h"
#include "plan/analysis/expression_bounds.h"
#include "plan/analysis/lineage.h"
#include "plan/analysis/placement.h"
#include "plan/analysis/published_bounds.h"
#include "plan/analysis/relation_signature.h"

namespace tercet {
namespace {

// `compute` may add other entries to `cache`.
template <typename Cache, typename Compute>
const typename Cache::mapped_type& GetOrCompute(Cache& cache, const typename Cache::key_type& key,
                                                const Compute& compute) {
  if (const auto cached = cache.find(key); cached != cache.end()) return cached->second;
  return cache.emplace(key, compute()).first->second;
}

}  // namespace

// The caches keep their nodes alive, so that no address is reused.
struct PlanAnalyzer::State {
  using OwnerName = std::optional<std::string>;

  const DependencyGraph& GetGraph(const PlanPtr& plan) {
    return GetOrCompute(graphs, plan, [&] {
      std::vector<DependencyGraph> inputs;
      inputs.reserve(plan->inputs.size());
      for (const PlanPtr& input : plan->inputs) inputs.push_back(GetGraph(input));
      DependencyGraph graph = DeriveDependencies(plan, std::move(inputs), analyzer);
      AddPublishedBounds(plan, analyzer, graph);
      return graph;
    });
  }

  const Visibility& GetVisibility(const PlanPtr& plan) {
    return GetOrCompute(visibilities, plan, [&] {
      std::vector<const Visibility*> inputs;
      inputs.reserve(plan->inputs.size());
      for (const PlanPtr& input : plan->inputs) inputs.push_back(&GetVisibility(input));
      return ComputeVisibility(plan, inputs, analyzer);
    });
  }

  // Bounds the combinations of `targets` among the rows that agree on `known`, and belong to `owner`.
  uint64_t CountCombinations(const PlanPtr& plan, const Variables& known, const Variables& targets,
                             const OwnerName& owner) {
    return GetOrCompute(combination_counts, {plan, known, targets, owner}, [&]() -> uint64_t {
      const DependencyGraph& graph = GetGraph(plan);
      const NodePlacement& placement = analyzer.GetPlacement(plan);
      if (placement.placement != Placement::kLocal)
        return graph.CountCombinations(known, targets, std::nullopt);
      if (owner) {
        Variables known_with_owner = known;
        known_with_owner.push_back(graph.owner);
        return placement.owners.contains(*owner) ? graph.CountCombinations(known_with_owner, targets, owner)
                                                 : 0;
      }
      const bool is_owner_known = graph.Determines(known, {graph.owner});
      uint64_t count = 0;
      for (const std::string& name : placement.owners) {
        const uint64_t owner_count = CountCombinations(plan, known, targets, name);
        count = is_owner_known ? std::max(count, owner_count) : AddBounds(count, owner_count);
      }
      return is_owner_known ? count : std::min(count, graph.CountCombinations(known, targets, std::nullopt));
    });
  }

  PlanAnalyzer& analyzer;
  const Catalog& catalog;
  PublicDatabase& database;
  std::unordered_map<PlanPtr, NodePlacement> placements;
  std::unordered_map<PlanPtr, BoundsByColumn> bounds;
  std::unordered_map<PlanPtr, DependencyGraph> graphs;
  std::unordered_map<PlanPtr, Visibility> visibilities;
  std::unordered_map<PlanPtr, PlanProperties> properties;
  std::unordered_map<PlanPtr, RelationSignature> signatures;
  std::map<std::string, std::string> table_signatures;
  std::map<std::tuple<PlanPtr, Variables, Variables, OwnerName>, uint64_t> combination_counts;
};

PlanAnalyzer::PlanAnalyzer(const Catalog& catalog, PublicDatabase& database)
    : extended_catalog_(catalog.public_statistics.empty()
                            ? nullptr
                            : std::make_unique<Catalog>(AddPublisherCopies(catalog))),
      state_(std::make_unique<State>(*this, extended_catalog_ ? *extended_catalog_ : catalog, database)) {}

PlanAnalyzer::~PlanAnalyzer() = default;

const Catalog& PlanAnalyzer::GetCatalog() const { return state_->catalog; }

PublicDatabase& PlanAnalyzer::GetDatabase() const { return state_->database; }

const PlanProperties& PlanAnalyzer::GetProperties(const PlanPtr& plan) {
  return GetOrCompute(state_->properties, plan, [&] {
    const NodePlacement& placement = GetPlacement(plan);
    PlanProperties properties{placement.placement, placement.owners};
    for (const auto& [column, bounds] : GetColumnBounds(plan)) {
      properties.columns[column] = {.bounds = bounds,
                                    .visible_to = state_->GetVisibility(plan).columns.at(column)};
    }
    for (const auto& [column, values] : placement.owner_columns)
      properties.columns.at(column).owner_values = values;
    return properties;
  });
}

const NodePlacement& PlanAnalyzer::GetPlacement(const PlanPtr& plan) {
  return GetOrCompute(state_->placements, plan, [&] { return ComputePlacement(plan, *this); });
}

const BoundsByColumn& PlanAnalyzer::GetColumnBounds(const PlanPtr& plan) {
  return GetOrCompute(state_->bounds, plan, [&] { return ComputeColumnBounds(plan, *this); });
}

ValueBounds PlanAnalyzer::GetBounds(const PlanPtr& input, const ExpressionPtr& expression) {
  const bool is_cleartext = GetPlacement(input).placement != Placement::kSecret;
  return ComputeExpressionBounds(expression, GetColumnBounds(input), is_cleartext, state_->database);
}

uint64_t PlanAnalyzer::GetRowBound(const PlanPtr& plan, const std::optional<std::string>& owner) {
  return state_->CountCombinations(plan, {}, {state_->GetGraph(plan).row}, owner);
}

uint64_t PlanAnalyzer::GetDistinctBound(const PlanPtr& plan, const ColumnSet& columns,
                                        const std::optional<std::string>& owner) {
  return std::min(GetRowBound(plan, owner),
                  state_->CountCombinations(plan, {}, state_->GetGraph(plan).GetVariables(columns), owner));
}

uint64_t PlanAnalyzer::GetGroupSizeBound(const PlanPtr& plan, const ColumnSet& columns,
                                         const std::optional<std::string>& owner) {
  const DependencyGraph& graph = state_->GetGraph(plan);
  return state_->CountCombinations(plan, graph.GetVariables(columns), {graph.row}, owner);
}

bool PlanAnalyzer::IsDetermined(const PlanPtr& plan, const ColumnSet& determinants,
                                const ColumnSet& dependents) {
  const DependencyGraph& graph = state_->GetGraph(plan);
  return graph.Determines(graph.GetVariables(determinants), graph.GetVariables(dependents));
}

bool PlanAnalyzer::IsUnique(const PlanPtr& plan, const ColumnSet& columns) {
  const DependencyGraph& graph = state_->GetGraph(plan);
  return graph.Determines(graph.GetVariables(columns), {graph.row});
}

bool PlanAnalyzer::IsUniquePerOwner(const PlanPtr& plan, const ColumnSet& columns) {
  const DependencyGraph& graph = state_->GetGraph(plan);
  Variables known = graph.GetVariables(columns);
  if (GetPlacement(plan).placement == Placement::kLocal) known.push_back(graph.owner);
  return graph.Determines(known, {graph.row});
}

const RelationSignature& PlanAnalyzer::GetSignature(const PlanPtr& plan) {
  return GetOrCompute(state_->signatures, plan,
                      [&] { return ComputeSignature(plan, *this, state_->table_signatures); });
}

std::vector<KeyOrigin> PlanAnalyzer::TraceOrigins(const PlanPtr& plan, const std::vector<ColumnId>& columns) {
  const std::set<KeyOrigin> origins = TraceColumnOrigins(plan, columns, state_->catalog);
  return {origins.begin(), origins.end()};
}

}  // namespace tercet
