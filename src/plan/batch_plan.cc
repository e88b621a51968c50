#include "plan/batch_plan.h"

namespace tercet {

const std::string& GetSupplier(const BatchPlan& plan, size_t input_id) {
  const InputSource& source = plan.inputs.at(input_id);
  if (const auto* index = std::get_if<IndexInput>(&source))
    return plan.hybrid_indexes.at(index->index).organization;
  const auto* column = std::get_if<ColumnInput>(&source);
  return plan.layouts.at(column != nullptr ? column->layout : std::get<ErrorInput>(source).layout).owner;
}

}  // namespace tercet
