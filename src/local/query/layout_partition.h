// The cleartext that an owner shares for one partition of one of its layouts.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "local/bundle.h"
#include "mpc/clear_column.h"
#include "plan/batch_plan.h"

namespace tercet {

// The section of a partition's file from which LayoutPartition::GetInput reads `plan.inputs[input_id]`.
std::string GetPartitionSection(const BatchPlan& plan, size_t input_id);

// Holds only the non-zero values, and expands a column on demand. Immutable and thread-safe.
class LayoutPartition {
 public:
  // `file` is a copy of QueryJob::GetPartitionOutput. Throws EnvironmentError if it is missing or corrupt.
  // `plan` must outlive the object.
  LayoutPartition(const BatchPlan& plan, const std::filesystem::path& file);
  // From some sections of that file: those of RelationErrors, and of the columns to get.
  LayoutPartition(const BatchPlan& plan, Bundle sections);
  LayoutPartition(LayoutPartition&&) noexcept;
  ~LayoutPartition();

  // The values of `plan.inputs[input_id]` modulo 2^bit_width, negative ones sign-extended first. A
  // ColumnInput has the layout's row count. An ErrorInput has one row, whose bit i is ErrorClass i. A
  // GroupingInput has the rows that its kind defines.
  ClearColumn GetInput(size_t input_id, size_t bit_width) const;
  // The key columns of `plan.hybrid_indexes[index].parts[part]`, at the part's bit widths. Padding is zero.
  std::vector<ClearColumn> GetKeyColumns(size_t index, size_t part) const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace tercet
