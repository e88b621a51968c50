#include "compiler/lowering/index_cache.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "common/build_id.h"
#include "common/crypto.h"
#include "compiler/disclosures.h"
#include "plan/canonical_plan.h"
#include "plan/hash_seed.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Smaller partitions have more padding, and larger ones need more memory.
constexpr uint64_t kMaxShrinkFactor = 8;
constexpr uint64_t kMaxGrowthFactor = 2;

uint64_t CountDeclaredKeys(const Catalog& catalog, const PlanPtr& key_list) {
  uint64_t key_count = 0;
  for (const auto& [name, manifests] : catalog.manifests) {
    const TableDefinition& table = catalog.federation.tables.at(name);
    const auto get_type = [&](size_t column) { return table.columns[column].type; };
    for (size_t key = 0; key < table.keys.size(); ++key) {
      if (!std::ranges::equal(table.keys[key], key_list->columns, {}, get_type, &PlanColumn::type)) continue;
      for (const Manifest& manifest : std::views::values(manifests)) key_count += manifest.key_bounds[key];
    }
  }
  return key_count;
}

bool HasDouble(const ExpressionPtr& expression) {
  return expression->type == kDoubleType || std::ranges::any_of(expression->arguments, HasDouble);
}

// Such a list may differ between two workers, by their C libraries, or by which zero stands for a group.
bool DependsOnFloatingPoint(const PlanPtr& key_list) {
  return std::ranges::any_of(ListNodes(key_list), [](const PlanPtr& node) {
    return std::ranges::any_of(GetExpressions(node->op), HasDouble);
  });
}

// Identifies the grouping by key of the concatenated rows of `layouts`, in any plan.
CacheKey MakeIndexCacheKey(const Federation& federation, const BatchPlan& plan,
                           const std::vector<size_t>& layouts) {
  std::string text = fmt::format("key index {} {} {} {}\n", GetBuildId(), kPartitioningVersion,
                                 federation.policy_hash, plan.hash_seed);
  std::set<std::string> tables;
  for (const size_t index : layouts) {
    const RowLayout& layout = plan.layouts[index];
    const PlanPtr& key_list = plan.relations[layout.keys].plan;
    text += fmt::format("{} {} {} {} {}\n", GetFingerprint(key_list), layout.owner, layout.hashed_key_count,
                        layout.shape.partition_count, layout.shape.row_count);
    std::ranges::copy(ListInputTables(federation, key_list), std::inserter(tables, tables.end()));
  }
  return {ComputeSha256Hex(text), {tables.begin(), tables.end()}};
}

}  // namespace

uint64_t ChooseStableKeyCount(const Catalog& catalog, const PlanPtr& key_list, uint64_t key_count) {
  const uint64_t declared_count = CountDeclaredKeys(catalog, key_list);
  const bool is_similar =
      declared_count / kMaxShrinkFactor <= key_count && key_count / kMaxGrowthFactor <= declared_count;
  return is_similar ? declared_count : key_count;
}

Grouping IndexCache::CacheGrouping(const Grouping& grouping, const std::vector<size_t>& layouts) {
  // An index of one partition is too cheap to be worth a stage of its own.
  if (grouping.GetShape().partition_count == 1) return grouping;
  const BatchPlan& plan = registry_.GetPlan();
  const auto may_change = [&](size_t layout) {
    return DependsOnFloatingPoint(plan.relations[plan.layouts[layout].keys].plan);
  };
  // The stage of a derived grouping would repeat the whole sort that is not cached.
  is_disabled_ = is_disabled_ || std::ranges::any_of(layouts, may_change);
  if (is_disabled_) return grouping;
  const RowOperations rows = context_.GetRows({grouping.GetShape().partition_count, 1});
  std::vector<ValueId> errors;
  errors.reserve(layouts.size());
  for (const size_t layout : layouts)
    errors.push_back(
        rows.GetBit(cached_errors_.contains(layout) ? cached_errors_.at(layout) : TestKeyListError(layout)));
  const CacheKey key =
      MakeIndexCacheKey(context_.GetAnalyzer().GetCatalog().federation, registry_.GetPlan(), layouts);
  const auto [cached_grouping, cached_errors] = grouping.Cache(key, rows.ConcatenateBits(errors));
  for (size_t index = 0; index < layouts.size(); ++index)
    cached_errors_[layouts[index]] = {.terms = {rows.SliceBits(cached_errors, index, 1)}};
  return cached_grouping;
}

void IndexCache::RecordStaleErrors(const std::vector<size_t>& layouts) {
  for (const size_t layout : layouts) {
    if (!cached_errors_.contains(layout)) continue;
    const Shape shape{registry_.GetPlan().layouts[layout].shape.partition_count, 1};
    const Condition is_valid = context_.GetRows(shape).Negate(TestKeyListError(layout));
    context_.AddError({ErrorClass::kPartitionOverflow, shape, Conjoin(cached_errors_.at(layout), is_valid)});
  }
}

Condition IndexCache::TestKeyListError(size_t layout) {
  const ValueId error_word = registry_.AddErrorWord({layout});
  const RowOperations rows = context_.GetRows(context_.GetBuilder().GetShape(error_word));
  std::vector<Condition> classes(kErrorClassCount);
  for (size_t plane = 0; plane < kErrorClassCount; ++plane)
    classes[plane].terms = {rows.SliceBits(error_word, plane, 1)};
  return rows.Disjoin(classes);
}

}  // namespace tercet
