#include "compiler/lineage/group_size.h"

#include <cmath>

#include "catalog/catalog.h"

namespace tercet::lineage {
namespace {

// See docs/security.md, and journal/row_level_check.md for the reports that these limits admit.
constexpr double kMaxLargeGroupCount = 1 << 12;
constexpr double kMaxSmallGroupCount = 1 << 18;

}  // namespace

GroupSize EstimateGroupSize(const GroupingShape& shape) {
  const double group_count = shape.class_count * std::pow(kFewValuesBound, shape.key_count);
  if (group_count > kMaxSmallGroupCount) return GroupSize::kSingleRow;
  const bool is_small = group_count > kMaxLargeGroupCount || shape.covers_nearly_unique_key ||
                        shape.row_number_class_count > kFewValuesBound;
  return is_small ? GroupSize::kSmall : GroupSize::kLarge;
}

}  // namespace tercet::lineage
