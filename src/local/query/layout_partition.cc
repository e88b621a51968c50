#include "local/query/layout_partition.h"

#include "common/error.h"
#include "local/query/grouping_partition.h"
#include "local/query/layout_columns.h"
#include "local/query/relation_errors.h"
#include "local/query/sparse_column.h"
#include "local/query/value_encoder.h"

namespace tercet {

struct LayoutPartition::State {
  const BatchPlan& plan;
  Bundle bundle;
  RelationErrors errors;

  ClearColumn ExpandColumn(const ColumnInput& input, size_t layout, const std::string& section,
                           size_t bit_width) const {
    const ValueEncoder encoder(input.value->type, input.bounds);
    ClearColumn column = ClearColumn::MakeZeros(plan.layouts.at(layout).shape.row_count, bit_width);
    VisitSparseValues(
        GetSection(bundle, section), encoder.GetByteWidth(), [&](uint32_t row, std::string_view value) {
          Check(row < column.row_count, "a value lies outside its partition");
          column.SetBytes(row, value, encoder.IsSigned() && static_cast<signed char>(value.back()) < 0);
        });
    return column;
  }
};

LayoutPartition::LayoutPartition(const BatchPlan& plan, const std::filesystem::path& file) {
  auto state = std::make_unique<State>(plan, ReadBundle(file));
  state->errors.MergeSection(state->bundle);
  state_ = std::move(state);
}

LayoutPartition::LayoutPartition(LayoutPartition&&) noexcept = default;
LayoutPartition::~LayoutPartition() = default;

ClearColumn LayoutPartition::GetInput(size_t input_id, size_t bit_width) const {
  const InputSource& source = state_->plan.inputs.at(input_id);
  if (const auto* input = std::get_if<ColumnInput>(&source)) {
    return state_->ExpandColumn(*input, input->layout, GetInputSection(input_id), bit_width);
  }
  if (const auto* input = std::get_if<GroupingInput>(&source))
    return ReadGroupingInput(state_->bundle, *input, bit_width);
  const auto* input = std::get_if<ErrorInput>(&source);
  Check(input != nullptr, "an IndexInput belongs to no layout");
  uint64_t word = state_->errors.GetErrorWord(state_->plan.layouts.at(input->layout).keys);
  for (const size_t relation : input->relations) word |= state_->errors.GetErrorWord(relation);
  ClearColumn column = ClearColumn::MakeZeros(1, bit_width);
  column.SetValue(0, word);
  return column;
}

std::vector<ClearColumn> LayoutPartition::GetKeyColumns(size_t index, size_t part) const {
  const HybridIndex::Part& definition = state_->plan.hybrid_indexes.at(index).parts.at(part);
  std::vector<ClearColumn> columns;
  columns.reserve(definition.key_columns.size());
  for (size_t i = 0; i < definition.key_columns.size(); ++i) {
    columns.push_back(state_->ExpandColumn(definition.key_columns[i], definition.layout,
                                           GetKeyColumnSection(index, part, i), definition.bit_widths.at(i)));
  }
  return columns;
}

}  // namespace tercet
