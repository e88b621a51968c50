#include "compiler/lowering/prefix_indexes.h"

#include <set>

#include "compiler/lowering/key_prefix.h"
#include "plan/canonical_plan.h"

namespace tercet {
namespace {

// Both indexes have the prefixes' partition count, so this ratio bounds the growth of a partition.
constexpr uint64_t kMaxMeanKeysPerPrefix = 3;

// An index with one relation per origin of `index`, if each origin has a first column of its own.
std::optional<PlannedIndex> PlanPrefixIndex(PlanAnalyzer& analyzer, const PlannedIndex& index) {
  if (index.relations.front().key.size() < 2 || !index.secondary_keys.empty() ||
      FindIndexBuilder(analyzer, index.relations) || FindVisiblePrefix(analyzer, index.relations))
    return std::nullopt;
  std::set<KeyOrigin> origins;
  for (const KeyedRelation& relation : index.relations) {
    if (relation.origins.empty()) return std::nullopt;
    origins.insert(relation.origins.begin(), relation.origins.end());
  }
  const Federation& federation = analyzer.GetCatalog().federation;
  PlannedIndex prefix_index;
  std::set<std::string> fingerprints;
  for (const KeyOrigin& origin : origins) {
    const PlanPtr keys = ListUnfilteredKeys(federation, {origin});
    const PlanPtr prefixes = ListPrefixes(federation, origin);
    if (CountSuffixValues(analyzer, keys, 1) == UINT64_MAX ||
        !fingerprints.insert(GetFingerprint(prefixes)).second ||
        CountListedKeys(analyzer, keys) / kMaxMeanKeysPerPrefix > CountListedKeys(analyzer, prefixes))
      return std::nullopt;
    // A relation without origins keeps the index oblivious.
    prefix_index.relations.push_back(
        {.plan = prefixes, .key = {prefixes->columns.front().id}, .key_list = prefixes});
  }
  return prefix_index;
}

}  // namespace

PlanPtr ListPrefixes(const Federation& federation, KeyOrigin origin) {
  origin.column_indexes.resize(1);
  return ListUnfilteredKeys(federation, {origin});
}

void AddPrefixIndexes(PlanAnalyzer& analyzer, std::vector<PlannedIndex>& indexes, Decisions& decisions) {
  for (size_t number = 0, index_count = indexes.size(); number < index_count; ++number) {
    std::optional<PlannedIndex> prefix_index = PlanPrefixIndex(analyzer, indexes[number]);
    if (!prefix_index || !decisions.ChooseBoolean({DecisionKind::kKey, "extend prefix index"}, false))
      continue;
    for (KeyedRelation& relation : indexes[number].relations)
      UseOriginKeyLists(analyzer.GetCatalog().federation, relation);
    indexes[number].prefix_index = indexes.size();
    indexes.push_back(std::move(*prefix_index));
  }
}

}  // namespace tercet
