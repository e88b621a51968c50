// The columns that one owner supplies for a batch, grouped by layout.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "plan/batch_plan.h"

namespace tercet {

struct LayoutColumn {
  std::string section;       // its name in a partition's bundle
  const ColumnInput* input;  // points into the BatchPlan
};

// By index in BatchPlan::layouts. A layout of which only an ErrorInput is needed may have no columns.
using LayoutColumns = std::map<size_t, std::vector<LayoutColumn>>;

// See QueryJob for what `input_ids` selects.
LayoutColumns FindLayoutColumns(const BatchPlan& plan, const std::vector<size_t>& input_ids,
                                const std::string& owner);

// The relations that `columns` read, and the keys of `layout`.
std::set<size_t> GetLayoutRelations(const RowLayout& layout, const std::vector<LayoutColumn>& columns);

std::string GetInputSection(size_t input_id);
std::string GetKeyColumnSection(size_t index, size_t part, size_t column);

}  // namespace tercet
