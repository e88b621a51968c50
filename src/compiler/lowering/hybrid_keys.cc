#include "compiler/lowering/hybrid_keys.h"

#include <algorithm>

namespace tercet {
namespace {

// By each value that another owner shares for a key column of the hybrid index `index`: its organization's
// copy.
std::map<ValueId, ValueId> AddKeyCopies(InputRegistry& registry, size_t index) {
  const BatchPlan& plan = registry.GetPlan();
  const HybridIndex& hybrid = plan.hybrid_indexes[index];
  std::map<ValueId, ValueId> copies;
  for (size_t part = 0; part < hybrid.parts.size(); ++part) {
    if (plan.layouts[hybrid.parts[part].layout].owner == hybrid.organization) continue;
    for (size_t column = 0; column < hybrid.parts[part].key_columns.size(); ++column) {
      const ValueId original =
          registry.AddColumn(hybrid.parts[part].key_columns[column], ShareKind::kBoolean);
      copies[original] = registry.AddIndexKey({index, IndexInput::Kind::kKey, part, column}, original);
    }
  }
  return copies;
}

}  // namespace

void UseHybridKeys(InputRegistry& registry, const Federation& federation, const Grouping& grouping,
                   std::vector<Block>& parts) {
  const std::optional<size_t> index = registry.FindHybridIndex(grouping.GetGroupEnds());
  if (!index || std::ranges::count(federation.computing_parties,
                                   registry.GetPlan().hybrid_indexes[*index].organization) == 0)
    return;
  const std::map<ValueId, ValueId> copies = AddKeyCopies(registry, *index);
  const auto get_copy = [&](ValueId value) { return copies.contains(value) ? copies.at(value) : value; };
  for (Block& part : parts) {
    for (auto& [position, key] : part.columns) {
      if (key.bits) key.bits = get_copy(*key.bits);
      if (key.not_null.terms.size() != 1) continue;
      key.not_null.terms = {get_copy(*key.not_null.terms.begin())};
      key.zero_unless = key.not_null;
    }
  }
}

TileSupplier MakeTileSupplier(InputRegistry& registry, const Federation& federation,
                              const Grouping& grouping) {
  const std::optional<size_t> index = registry.FindHybridIndex(grouping.GetGroupEnds());
  if (!index || !federation.replacement ||
      registry.GetPlan().hybrid_indexes[*index].organization != federation.replacement->replaced_party)
    return nullptr;
  return [&registry, index = *index, partition_count = grouping.GetShape().partition_count](
             const std::vector<size_t>& first_rows, const TileLayout& layout) {
    const auto add_routing = [&](IndexInput::Kind kind, size_t row_count) {
      return registry.AddIndexValue(
          {.index = index, .kind = kind, .tile_layout = layout, .first_rows = first_rows},
          {partition_count, row_count});
    };
    return TilePermutations{add_routing(IndexInput::Kind::kSlotRouting, layout.CountSlots()),
                            add_routing(IndexInput::Kind::kProductRouting, layout.CountProductRows())};
  };
}

}  // namespace tercet
