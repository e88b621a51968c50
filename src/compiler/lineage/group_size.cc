#include "compiler/lineage/group_size.h"

#include <cmath>

#include "catalog/catalog.h"

namespace tercet::lineage {
namespace {

// The most groups that count as kLarge, and as kSmall. journal/row_level_check.md has the reports that they
// admit.
struct GroupCountLimits {
  double large = 0;
  double small = 0;
};
constexpr GroupCountLimits kBucketLimits{1 << 14, 1 << 18};
constexpr GroupCountLimits kKeyLimits{1 << 12, 1 << 18};
constexpr GroupCountLimits kArbitrarySplitLimits{16, kFewValuesBound};

}  // namespace

GroupSize EstimateGroupSize(const GroupingShape& shape) {
  const double group_count = shape.class_count * std::pow(kFewValuesBound, shape.key_count);
  GroupCountLimits limits = shape.key_count > 0 ? kKeyLimits : kBucketLimits;
  if (shape.is_arbitrary_split) limits = kArbitrarySplitLimits;
  if (group_count > limits.small) return GroupSize::kSingleRow;
  const bool is_small = group_count > limits.large || shape.covers_nearly_unique_key ||
                        shape.row_number_class_count > kFewValuesBound;
  return is_small ? GroupSize::kSmall : GroupSize::kLarge;
}

}  // namespace tercet::lineage
