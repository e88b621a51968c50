#include "local/snapshot/snapshot_tasks.h"

#include <fmt/format.h>

#include "local/snapshot/table_columns.h"

namespace tercet {

std::string SnapshotTaskContext::FormatSegmentRows() const {
  const TableDefinition& table = specification.rules.table;
  return fmt::format("(FROM {} AS segments({}))", FormatBucketSource(table, sources.segments, files.segments),
                     JoinSql(GetPositionalNames(GetAllColumnIndexes(table))));
}

void SnapshotTaskContext::WriteBundles(const std::vector<Bundle>& bundles) const {
  for (size_t index = 0; index < bundles.size(); ++index)
    WriteBundle(GetOutputPath(files.output_directory, kFirstBundleOutput + index), bundles[index]);
}

std::string GetKeySection(size_t key_check) { return fmt::format("key_{}", key_check); }

}  // namespace tercet
