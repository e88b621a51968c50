#include "local/query/scan_slices.h"

#include <algorithm>

#include "common/ascii.h"
#include "local/snapshot/table_columns.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

size_t CountSlices(const Snapshot& snapshot, size_t bucket, const QueryJobOptions& options) {
  const size_t bucket_count = snapshot.buckets.size();
  const uint64_t row_count = CountStoredRows(snapshot.buckets[bucket]);
  const uint64_t mean_row_count = std::max<uint64_t>(CountSnapshotRows(snapshot) / bucket_count, 1);
  // The first buckets occupy all workers, one per replica, instead of sharing them with later buckets.
  const bool is_leading =
      bucket_count > options.worker_count && GetBucketRank(bucket, bucket_count) < options.worker_count / 2;
  const uint64_t slice_count = (row_count + mean_row_count / 2) / mean_row_count;
  return std::max<uint64_t>(
      std::min(std::max<uint64_t>(slice_count, is_leading ? 2 : 1), row_count / options.min_slice_rows), 1);
}

}  // namespace

PlanPtr FindSliceableScan(const StagePlan& plan, const PlanPtr& narrow_plan) {
  // A shared scan's source has its table at the left of every join. Exchanged rows are a Values node.
  const auto is_received = [](const PlanPtr& node) { return node->GetIf<Values>() != nullptr; };
  if (std::ranges::any_of(ListNodes(narrow_plan), is_received)) return nullptr;
  PlanPtr leaf = narrow_plan;
  while (!leaf->inputs.empty()) leaf = leaf->inputs[0];
  const std::string& table = std::get<Scan>(leaf->op).table;
  const auto hides_row_number = [](const ColumnDefinition& column) {
    return ConvertToLowerCase(column.name) == kRowNumberColumn;
  };
  const bool is_sliceable =
      plan.data.snapshots.contains(table) &&
      std::ranges::none_of(plan.data.catalog.federation.tables.at(table).columns, hides_row_number);
  return is_sliceable ? leaf : nullptr;
}

std::vector<ScanSlice> ListSlices(const StagePlan& plan, const LocalStage& stage, size_t bucket) {
  std::vector<ScanSlice> slices;
  bool is_divided = false;
  for (const std::string& table : stage.segment_tables) {
    if (ListSlicedMaterializations(stage, table).empty()) continue;
    const Snapshot& snapshot = plan.data.snapshots.at(table);
    const uint64_t row_count = CountStoredRows(snapshot.buckets[bucket]);
    const size_t slice_count = CountSlices(snapshot, bucket, plan.options);
    is_divided |= slice_count > 1;
    for (size_t i = 0; i < slice_count; ++i) {
      const uint64_t first = row_count * i / slice_count;
      slices.push_back({table, {first, row_count * (i + 1) / slice_count - first}});
    }
  }
  return is_divided ? slices : std::vector<ScanSlice>{};
}

std::vector<size_t> ListSlicedMaterializations(const LocalStage& stage, const std::string& table) {
  std::vector<size_t> indexes;
  for (size_t i = 0; i < stage.materializations.size(); ++i) {
    const PlanPtr& scan = stage.materializations[i].sliceable_scan;
    if (scan && std::get<Scan>(scan->op).table == table) indexes.push_back(i);
  }
  return indexes;
}

}  // namespace tercet
