#include "compiler/lowering/key_list_choice.h"

#include "compiler/lowering/key_prefix.h"
#include "plan/analysis/dependency_graph.h"

namespace tercet {
namespace {

// Bytes per listed key.
constexpr uint64_t kOwnSortBytes = 700;
constexpr uint64_t kSharedSortBytes = 200;
constexpr uint64_t kHybridIndexBytes = 20;
constexpr uint64_t kColumnBytes = 40;

uint64_t EstimateBytes(PlanAnalyzer& analyzer, const KeyedRelation& relation, uint64_t index_bytes) {
  const uint64_t column_count = relation.pivot_block_count * relation.plan->columns.size();
  return MultiplyBounds(CountListedKeys(analyzer, relation.key_list),
                        index_bytes + column_count * kColumnBytes);
}

}  // namespace

std::vector<KeyedRelation> ChooseKeyLists(PlanAnalyzer& analyzer, std::vector<KeyedRelation> relations) {
  if (analyzer.GetCatalog().size_bounds.empty()) return relations;
  uint64_t hybrid_bytes = 0;
  uint64_t oblivious_bytes = 0;
  std::vector<KeyedRelation> oblivious_relations;
  for (const KeyedRelation& unfiltered : relations) {
    KeyedRelation own = unfiltered;
    own.key_list = own.own_key_list;
    own.origins.clear();
    const uint64_t own_bytes = EstimateBytes(analyzer, own, kOwnSortBytes);
    // Few queries have a key of several columns in common.
    const bool is_shared = !unfiltered.origins.empty() && unfiltered.key.size() == 1;
    const uint64_t unfiltered_bytes =
        EstimateBytes(analyzer, unfiltered, is_shared ? kSharedSortBytes : kOwnSortBytes);
    oblivious_relations.push_back(own_bytes < unfiltered_bytes ? own : unfiltered);
    oblivious_bytes = AddBounds(oblivious_bytes, std::min(own_bytes, unfiltered_bytes));
    hybrid_bytes = AddBounds(hybrid_bytes, EstimateBytes(analyzer, unfiltered, kHybridIndexBytes));
  }
  const bool can_be_hybrid = FindIndexBuilder(analyzer, relations) || FindVisiblePrefix(analyzer, relations);
  return can_be_hybrid && hybrid_bytes <= oblivious_bytes ? relations : oblivious_relations;
}

}  // namespace tercet
