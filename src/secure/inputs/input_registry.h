// Collects what owners compute and share for a batch. Equal requests of different queries get one entry.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/federation.h"
#include "plan/batch_plan.h"
#include "secure/inputs/relation_merging.h"

namespace tercet {

// Appends to the relations, layouts, hybrid indexes and inputs of `plan`. The arguments must outlive it.
class InputRegistry {
 public:
  InputRegistry(const Federation& federation, ProgramBuilder& builder, BatchPlan& plan)
      : federation_(federation), builder_(builder), plan_(plan) {}

  const BatchPlan& GetPlan() const { return plan_; }

  // Each returns the index of the entry. `plan` is canonical.
  size_t AddRelation(const PlanPtr& plan, size_t key_count);
  size_t AddRelation(const RelationSource& source, size_t key_count);
  size_t AddLayout(const RowLayout& layout);
  size_t AddHybridIndex(const HybridIndex& index);
  // Also adds each grouping's `source`, and their common `target` of `target_shape`.
  std::vector<size_t> AddOwnerGroupings(std::vector<OwnerGrouping> groupings, Shape target_shape);

  // Each returns the program's value for the input.
  ValueId AddColumn(const ColumnInput& input, ShareKind kind);
  ValueId AddErrorWord(const ErrorInput& input);
  ValueId AddIndexValue(const IndexInput& input, Shape shape);
  // For IndexInput::Kind::kKey: a copy of `original`, which AddColumn returned.
  ValueId AddIndexKey(const IndexInput& input, ValueId original);
  ValueId AddGroupingValue(const GroupingInput& input, ShareKind kind, Shape shape, size_t bit_width = 0);

  // The index in BatchPlan::inputs of `value`, if AddColumn returned it, or of the column that it is a copy
  // of.
  std::optional<size_t> FindColumnInput(ValueId value) const;

  // The index in BatchPlan::hybrid_indexes of `value`, if AddIndexValue returned it.
  std::optional<size_t> FindHybridIndex(ValueId value) const;

  const std::map<size_t, RelationSource>& GetRelationSources() const { return relation_sources_; }
  // Text that identifies all entries, for the plan's hash.
  const std::string& GetDescription() const { return description_; }

 private:
  template <typename Entry>
  size_t Intern(const std::string& description, std::vector<Entry>& entries, const Entry& entry);
  ValueId AddInput(const std::string& description, const InputSource& source, ShareKind kind, Shape shape,
                   size_t bit_width);

  const Federation& federation_;
  ProgramBuilder& builder_;
  BatchPlan& plan_;
  std::map<std::string, size_t> indexes_;
  std::map<ValueId, size_t> input_ids_;
  std::map<size_t, RelationSource> relation_sources_;
  std::string description_;
};

// Text that is equal exactly for equal encodings of `type`.
std::string DescribeEncoding(const SqlType& type, const ValueBounds& bounds);

}  // namespace tercet
