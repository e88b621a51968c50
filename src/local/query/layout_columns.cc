#include "local/query/layout_columns.h"

#include <fmt/format.h>

#include "local/query/grouping_tasks.h"

namespace tercet {
namespace {

// A program need not read a column whose bounds decide all that it asks of it. If those bounds hold only for
// values that were computed and encoded without an error, the owner must still do both.
void AddUnreadChecks(const BatchPlan& plan, const std::set<size_t>& input_ids, LayoutColumns& layouts) {
  std::set<std::pair<size_t, size_t>> unread;  // layout and relation
  for (const size_t input_id : input_ids) {
    const auto* error = std::get_if<ErrorInput>(&plan.inputs[input_id]);
    if (error == nullptr || !layouts.contains(error->layout)) continue;
    const std::set<size_t> read = GetLayoutRelations(plan.layouts[error->layout], layouts.at(error->layout));
    for (const size_t relation : error->relations) {
      if (!read.contains(relation)) unread.emplace(error->layout, relation);
    }
  }
  for (size_t input_id = 0; input_id < plan.inputs.size(); ++input_id) {
    const auto* column = std::get_if<ColumnInput>(&plan.inputs[input_id]);
    if (column != nullptr && (column->bounds.assumes_no_error || column->bounds.is_length_assumed) &&
        unread.erase({column->layout, column->relation}) > 0)
      layouts.at(column->layout).push_back({GetInputSection(input_id), column});
  }
}

}  // namespace

LayoutColumns FindLayoutColumns(const BatchPlan& plan, const std::vector<size_t>& input_ids,
                                const std::string& owner) {
  const auto is_owned = [&](size_t layout) { return plan.layouts.at(layout).owner == owner; };
  LayoutColumns layouts;
  std::set<size_t> indexes;
  std::set<size_t> needed_inputs(input_ids.begin(), input_ids.end());
  for (const size_t index : FindOwnerGroupings(plan, input_ids, owner)) {
    for (const OwnerGrouping::Part& part : plan.owner_groupings[index].parts) {
      needed_inputs.insert(part.keys.begin(), part.keys.end());
      needed_inputs.insert(part.filters.begin(), part.filters.end());
    }
  }
  for (const size_t input_id : needed_inputs) {
    const InputSource& source = plan.inputs.at(input_id);
    if (const auto* column = std::get_if<ColumnInput>(&source)) {
      if (is_owned(column->layout)) layouts[column->layout].push_back({GetInputSection(input_id), column});
    } else if (const auto* error = std::get_if<ErrorInput>(&source)) {
      if (is_owned(error->layout)) layouts.try_emplace(error->layout);
    } else if (const auto* index = std::get_if<IndexInput>(&source)) {
      indexes.insert(index->index);
    }
  }
  AddUnreadChecks(plan, needed_inputs, layouts);
  for (const size_t index : indexes) {
    const auto& parts = plan.hybrid_indexes.at(index).parts;
    for (size_t part = 0; part < parts.size(); ++part) {
      if (!is_owned(parts[part].layout)) continue;
      std::vector<LayoutColumn>& columns = layouts[parts[part].layout];
      for (size_t i = 0; i < parts[part].key_columns.size(); ++i) {
        columns.push_back({GetKeyColumnSection(index, part, i), &parts[part].key_columns[i]});
      }
    }
  }
  return layouts;
}

std::set<size_t> GetLayoutRelations(const RowLayout& layout, const std::vector<LayoutColumn>& columns) {
  std::set<size_t> relations = {layout.keys};
  for (const LayoutColumn& column : columns) relations.insert(column.input->relation);
  return relations;
}

std::string GetInputSection(size_t input_id) { return fmt::format("input/{}", input_id); }

std::string GetKeyColumnSection(size_t index, size_t part, size_t column) {
  return fmt::format("key/{}/{}/{}", index, part, column);
}

}  // namespace tercet
