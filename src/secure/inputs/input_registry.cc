#include "secure/inputs/input_registry.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "plan/canonical_plan.h"

namespace tercet {
namespace {

std::string DescribeColumn(const ColumnInput& input) {
  return fmt::format("column {} {} {} {} {}", input.layout, input.relation, GetFingerprint(input.selector),
                     GetFingerprint(input.value), DescribeEncoding(input.value->type, input.bounds));
}

}  // namespace

std::string DescribeEncoding(const SqlType& type, const ValueBounds& bounds) {
  const Range range = GetEncodedRange(type, bounds);
  std::string text = fmt::format("{} {} {}", type.name, range.minimum.get_str(16), range.maximum.get_str(16));
  if (type.kind == TypeKind::kVarchar && bounds.domain) {
    for (const SqlValue& value : *bounds.domain) text += QuoteString(std::get<std::string>(value)) + ",";
  }
  return text;
}

template <typename Entry>
size_t InputRegistry::Intern(const std::string& description, std::vector<Entry>& entries,
                             const Entry& entry) {
  const auto [found, is_new] = indexes_.emplace(description, entries.size());
  if (is_new) {
    entries.push_back(entry);
    description_ += description + "\n";
  }
  return found->second;
}

size_t InputRegistry::AddRelation(const PlanPtr& plan, size_t key_count) {
  return Intern(fmt::format("relation {} {}", key_count, GetFingerprint(plan)), plan_.relations,
                {plan, key_count});
}

size_t InputRegistry::AddRelation(const RelationSource& source, size_t key_count) {
  const size_t relation = AddRelation(Canonicalize(PruneColumns(source.plan, source.columns)), key_count);
  relation_sources_.try_emplace(relation, source);
  return relation;
}

size_t InputRegistry::AddLayout(const RowLayout& layout) {
  return Intern(fmt::format("layout {} {} {} {} {} {}", layout.keys, layout.hashed_key_count,
                            layout.shape.partition_count, layout.shape.row_count, layout.has_assumed_bound,
                            layout.owner),
                plan_.layouts, layout);
}

size_t InputRegistry::AddHybridIndex(const HybridIndex& index) {
  std::string description = "hybrid index " + index.organization;
  for (const HybridIndex::Part& part : index.parts) {
    for (const ColumnInput& column : part.key_columns) description += " " + DescribeColumn(column);
  }
  return Intern(description, plan_.hybrid_indexes, index);
}

std::vector<size_t> InputRegistry::AddOwnerGroupings(std::vector<OwnerGrouping> groupings,
                                                     Shape target_shape) {
  std::string description =
      fmt::format("owner groupings {} {}", target_shape.partition_count, target_shape.row_count);
  for (const OwnerGrouping& grouping : groupings) {
    description += fmt::format(" subpartitions {}", grouping.subpartition_rows);
    for (const OwnerGrouping::Part& part : grouping.parts)
      description += fmt::format(" {} {}", part.keys, part.filters);
  }
  RowLayout target = plan_.layouts[groupings.front().parts.front().layout];
  target.shape = target_shape;
  std::vector<size_t> indexes;
  for (OwnerGrouping& grouping : groupings) {
    RowLayout source = plan_.layouts[grouping.parts.front().layout];
    source.shape.row_count = target_shape.partition_count;
    for (const OwnerGrouping::Part& part : grouping.parts)
      source.shape.row_count += plan_.layouts[part.layout].shape.row_count;
    const std::string name = fmt::format("{} of {}", indexes.size(), description);
    grouping.source = Intern("source " + name, plan_.layouts, source);
    grouping.target = Intern("target of " + description, plan_.layouts, target);
    indexes.push_back(Intern("grouping " + name, plan_.owner_groupings, grouping));
  }
  return indexes;
}

ValueId InputRegistry::AddColumn(const ColumnInput& input, ShareKind kind) {
  const size_t bit_width =
      kind == ShareKind::kBoolean ? GetEncodedRange(input.value->type, input.bounds).GetBitWidth() : 0;
  return AddInput(fmt::format("{} {}", DescribeColumn(input), bit_width), input, kind,
                  plan_.layouts[input.layout].shape, bit_width);
}

ValueId InputRegistry::AddErrorWord(const ErrorInput& input) {
  std::string description = fmt::format("errors {}", input.layout);
  for (const size_t relation : input.relations) description += fmt::format(" {}", relation);
  return AddInput(description, input, ShareKind::kBoolean,
                  {plan_.layouts[input.layout].shape.partition_count, 1}, kErrorClassCount);
}

ValueId InputRegistry::AddIndexValue(const IndexInput& input, Shape shape) {
  const bool is_bit = input.kind == IndexInput::Kind::kIsGroupEnd;
  std::string description = fmt::format("index value {} {}", input.index, static_cast<int>(input.kind));
  // The row counts determine the rest of a TileLayout.
  if (!input.first_rows.empty())
    description += fmt::format(" {} {}", input.first_rows, input.tile_layout.row_counts);
  return AddInput(description, input, is_bit ? ShareKind::kBoolean : ShareKind::kPermutation, shape,
                  is_bit ? 1 : 0);
}

ValueId InputRegistry::AddIndexKey(const IndexInput& input, ValueId original) {
  const ValueId copy =
      AddInput(fmt::format("index key {} {} {}", input.index, input.part, input.column), input,
               ShareKind::kBoolean, builder_.GetShape(original), builder_.GetBitWidth(original));
  input_ids_[copy] = input_ids_.at(original);
  return copy;
}

ValueId InputRegistry::AddGroupingValue(const GroupingInput& input, ShareKind kind, Shape shape,
                                        size_t bit_width) {
  return AddInput(fmt::format("grouping value {} {} {} {}", input.layout, static_cast<int>(input.kind),
                              input.key, static_cast<int>(kind)),
                  input, kind, shape, bit_width);
}

std::optional<size_t> InputRegistry::FindColumnInput(ValueId value) const {
  const auto found = input_ids_.find(value);
  if (found == input_ids_.end() || !std::holds_alternative<ColumnInput>(plan_.inputs[found->second]))
    return std::nullopt;
  return found->second;
}

std::optional<size_t> InputRegistry::FindHybridIndex(ValueId value) const {
  const auto found = input_ids_.find(value);
  const auto* input =
      found == input_ids_.end() ? nullptr : std::get_if<IndexInput>(&plan_.inputs[found->second]);
  return input != nullptr ? std::optional(input->index) : std::nullopt;
}

ValueId InputRegistry::AddInput(const std::string& description, const InputSource& source, ShareKind kind,
                                Shape shape, size_t bit_width) {
  const size_t input_id = Intern(description, plan_.inputs, source);
  const auto& parties = federation_.computing_parties;
  const auto party = std::ranges::find(parties, GetSupplier(plan_, input_id));
  const std::optional<int> supplier_party =
      party == parties.end() ? std::nullopt : std::optional<int>(party - parties.begin());
  const ValueId value = builder_.AddInput(input_id, supplier_party, kind, shape, bit_width);
  input_ids_.emplace(value, input_id);
  return value;
}

}  // namespace tercet
