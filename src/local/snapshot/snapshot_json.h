// The JSON form of a snapshot. Field names are part of the stored format, and older versions lack some.
#pragma once

#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "local/snapshot/snapshot.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Segment, id, row_count, byte_count, deleted_dates,
                                                deleted_row_count, missing_column_count, checksum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ColumnSummary, max_length, value_hashes, range, values,
                                                magnitude_sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Snapshot, table, manifest, buckets, cluster_columns,
                                                domain_hashes, key_counts, columns, append_count,
                                                source_hashes, source_dates, has_all_source_hashes)

}  // namespace tercet
