#include "compiler/lowering/series_indexes.h"

#include <algorithm>
#include <functional>

#include "compiler/lowering/key_prefix.h"

namespace tercet {
namespace {

// The padding of a partition then about doubles its rows.
constexpr uint64_t kMaxSeriesLength = 1100;

bool IsPrefixUsed(const std::vector<PlannedIndex>& indexes, const KeyedRelation& relation) {
  return std::ranges::any_of(indexes, [&](const PlannedIndex& index) {
    return std::ranges::any_of(index.secondary_keys, [&](const PlannedSecondaryKey& key) {
      return key.source == relation.plan && key.source_columns == std::vector{relation.key.front()};
    });
  });
}

}  // namespace

uint64_t BoundSeriesLength(PlanAnalyzer& analyzer, const PlanPtr& key_list) {
  return BoundOwnerRowsPerKey(analyzer, key_list, {key_list->columns.front().id});
}

void ChooseSeriesIndexes(PlanAnalyzer& analyzer, std::vector<PlannedIndex>& indexes, Decisions& decisions) {
  // A filter on the second column shortens the series of the relation's own keys.
  const auto is_series = [&](const KeyedRelation& relation) {
    return relation.key.size() == 2 && BoundSeriesLength(analyzer, relation.own_key_list) <= kMaxSeriesLength;
  };
  for (PlannedIndex& index : indexes) {
    std::vector<KeyedRelation>& relations = index.relations;
    index.is_series = !index.prefix_index && index.secondary_keys.empty() &&
                      std::ranges::any_of(relations, std::bind_front(IsPrefixUsed, std::cref(indexes))) &&
                      std::ranges::all_of(relations, is_series) && !FindIndexBuilder(analyzer, relations) &&
                      !FindVisiblePrefix(analyzer, relations) &&
                      decisions.ChooseBoolean({DecisionKind::kKey, "series index"}, true);
    if (!index.is_series) continue;
    for (KeyedRelation& relation : relations) {
      relation.key_list = relation.own_key_list;
      relation.origins.clear();
    }
  }
}

}  // namespace tercet
