#include "compiler/lowering/key_prefix.h"

#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "secure/block.h"

namespace tercet {
namespace {

// The padding of a partition grows with the square root of this number.
constexpr uint64_t kMaxKeysPerValue = 64;

}  // namespace

uint64_t CountSuffixValues(PlanAnalyzer& analyzer, const PlanPtr& key_list, size_t first_column) {
  uint64_t value_count = 1;
  for (size_t position = first_column; position < key_list->columns.size(); ++position) {
    const ValueBounds& bounds =
        analyzer.GetProperties(key_list).columns.at(key_list->columns[position].id).bounds;
    if (!HasFewValues(bounds) || value_count > kMaxKeysPerValue) return UINT64_MAX;
    value_count *= ListPossibleValues(bounds).size();
  }
  return value_count > kMaxKeysPerValue ? UINT64_MAX : value_count;
}

std::optional<KeyPrefix> FindVisiblePrefix(PlanAnalyzer& analyzer,
                                           const std::vector<KeyedRelation>& relations) {
  if (FindIndexBuilder(analyzer, relations)) return std::nullopt;
  for (size_t column_count = relations.front().key.size(); column_count-- > 1;) {
    KeyPrefix prefix{.column_count = column_count};
    std::vector<KeyedRelation> prefixes = relations;
    for (KeyedRelation& relation : prefixes) {
      prefix.max_keys_per_value =
          std::max(prefix.max_keys_per_value, CountSuffixValues(analyzer, relation.key_list, column_count));
      if (relation.origins.empty() || prefix.max_keys_per_value > kMaxKeysPerValue) return std::nullopt;
      for (KeyOrigin& origin : relation.origins) origin.column_indexes.resize(column_count);
      PlanPtr& prefix_list = prefix.key_lists[GetFingerprint(relation.key_list)];
      prefix_list = ListUnfilteredKeys(analyzer.GetCatalog().federation, relation.origins);
      relation.key_list = prefix_list;
    }
    if (std::optional<std::string> organization = FindIndexBuilder(analyzer, prefixes)) {
      prefix.organization = std::move(*organization);
      return prefix;
    }
  }
  return std::nullopt;
}

PlanPtr RankKeysInReverse(const PlanPtr& key_list, size_t column_count) {
  Window window{.calls = {{.call = {.function = Function::kRowNumber}}}, .is_per_owner = true};
  std::vector<PlanColumn> columns = key_list->columns;
  for (size_t position = 0; position < columns.size(); ++position) {
    if (position < column_count) {
      window.partitions.push_back(MakeColumn(columns[position]));
    } else {
      window.order.push_back({.expression = MakeColumn(columns[position]), .is_descending = true});
    }
  }
  columns.push_back({GetUnusedColumnId(key_list), kBigintType});
  return Canonicalize(MakeNode(std::move(window), {key_list}, std::move(columns)));
}

}  // namespace tercet
