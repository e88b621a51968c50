// The cleartext computation of one source or target partition of an OwnerGrouping.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "local/bundle.h"
#include "local/query/layout_partition.h"

namespace tercet {

struct GroupingSource {
  Bundle bundle;  // the partition's file
  // By target partition: the keys of the subpartition's groups in the subpartition's order, concatenated.
  std::vector<std::string> subpartitions;
};

// `parts` has the same partition of each part's layout.
GroupingSource BuildGroupingSource(const BatchPlan& plan, const OwnerGrouping& grouping,
                                   const std::vector<LayoutPartition>& parts);
// The file of a target partition. `subpartitions` has its subpartition of each source partition of each of
// `groupings`, in order.
Bundle BuildGroupingTarget(const BatchPlan& plan, const std::vector<const OwnerGrouping*>& groupings,
                           const std::vector<std::string_view>& subpartitions);

std::string GetGroupingSection(const GroupingInput& input);
// The values of `input` modulo 2^bit_width, from the file of a partition of its layout.
ClearColumn ReadGroupingInput(const Bundle& bundle, const GroupingInput& input, size_t bit_width);

}  // namespace tercet
