#include "compiler/lowering/key_list_choice.h"

#include <fmt/ranges.h>

#include <algorithm>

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

std::vector<KeyedRelation> ChooseKeyLists(PlanAnalyzer& analyzer, const std::vector<KeyedRelation>& relations,
                                          Decisions& decisions) {
  uint64_t hybrid_bytes = 0;
  uint64_t oblivious_bytes = 0;
  std::vector<KeyedRelation> oblivious_relations;
  std::vector<KeyedRelation> shortest_relations;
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
    const bool is_much_shorter =
        CountListedKeys(analyzer, own.key_list) < CountListedKeys(analyzer, unfiltered.key_list) / 4 * 3;
    shortest_relations.push_back(is_much_shorter ? own : unfiltered);
    oblivious_bytes = AddBounds(oblivious_bytes, std::min(own_bytes, unfiltered_bytes));
    hybrid_bytes = AddBounds(hybrid_bytes, EstimateBytes(analyzer, unfiltered, kHybridIndexBytes));
  }
  const bool can_be_hybrid = FindIndexBuilder(analyzer, relations) || FindVisiblePrefix(analyzer, relations);
  std::vector<std::vector<KeyedRelation>> options;
  std::vector<uint64_t> key_counts;
  for (const auto& option :
       {can_be_hybrid && hybrid_bytes <= oblivious_bytes ? relations : oblivious_relations, relations,
        shortest_relations}) {
    uint64_t key_count = 0;
    for (const KeyedRelation& relation : option)
      key_count = AddBounds(key_count, CountListedKeys(analyzer, relation.key_list));
    if (std::ranges::count(key_counts, key_count) > 0) continue;
    key_counts.push_back(key_count);
    options.push_back(option);
  }
  return std::move(options[decisions.Choose(
      {{DecisionKind::kKey, fmt::format("key lists {}", key_counts)}, options.size()})]);
}

void ChooseOriginKeyLists(PlanAnalyzer& analyzer, std::vector<KeyedRelation>& relations,
                          Decisions& decisions) {
  const auto is_union = [](const KeyedRelation& relation) { return relation.origins.size() > 1; };
  if (std::ranges::none_of(relations, is_union) || FindIndexBuilder(analyzer, relations) ||
      FindVisiblePrefix(analyzer, relations) ||
      !decisions.ChooseBoolean({DecisionKind::kKey, "key list per table"}, false))
    return;
  for (KeyedRelation& relation : relations) UseOriginKeyLists(analyzer.GetCatalog().federation, relation);
}

}  // namespace tercet
