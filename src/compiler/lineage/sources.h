// The table columns that one value of a plan comes from.
#pragma once

#include <map>
#include <set>

#include "compiler/lineage/output_lineage.h"
#include "compiler/lineage/resolution.h"

namespace tercet::lineage {

// A column of one scan. Without a table, it is a column of constant rows, or the result of a call.
struct Origin {
  ColumnId scan_id = 0;  // tells two scans of one table apart
  ColumnReference column;
  bool is_row_number = false;
  bool has_few_rows = false;  // of constant rows
  bool is_summary = false;    // a result that can differ in each group of its aggregate or window

  auto operator<=>(const Origin&) const = default;
  bool IsTableColumn() const { return !column.table.empty(); }
  bool IsScanColumn() const { return !is_row_number && !is_summary; }
};

struct Source {
  SourceUse use = SourceUse::kRowValue;
  Origin origin;
  // A kRowValue that is an aggregate of a group with few rows. Only its exact value counts as a release.
  bool is_from_small_group = false;

  auto operator<=>(const Source&) const = default;
  bool IsDirect() const { return use == SourceUse::kRowValue || use == SourceUse::kGroup; }
};

using Sources = std::map<Source, Resolution>;

void MergeSources(Sources& sources, const Sources& added);
// The direct sources whose individual values can be told apart.
std::set<Source> ListExactSources(const Sources& sources);

}  // namespace tercet::lineage
