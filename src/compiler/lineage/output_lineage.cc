#include "compiler/lineage/output_lineage.h"

#include "compiler/lineage/lineage_tracer.h"
#include "plan/plan_rewriting.h"

namespace tercet {

OutputLineage TraceOutputs(const Query& query, const Federation& federation, const LineageOptions& options) {
  ColumnId next_id = 0;
  const PlanPtr tree = CopyWithFreshIds(query.root, next_id);
  lineage::LineageTracer tracer(federation, options);
  OutputLineage result;
  for (const lineage::Source& source : tracer.TracePlan(tree)) {
    if (source.origin.IsTableColumn()) result.grouping_columns.insert(source.origin.column);
  }
  const lineage::Sources all_sources = tracer.TraceColumns(tree);
  for (const PlanColumn& column : tree->columns)
    result.sources.push_back(tracer.ListOutputSources(column, all_sources));
  result.selected_columns = tracer.ListSelectedColumns();
  result.publicly_selected_columns = tracer.ListPubliclySelectedColumns(MakeColumns(tree->columns));
  result.separated_dates = tracer.GetSeparatedDates();
  return result;
}

}  // namespace tercet
