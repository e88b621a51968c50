// Estimates from the grouping expressions whether groups are nearly rows. The limits do not depend on the
// size of a table, so a report has one verdict at every scale. Columns with few values do not count.
//
//   customer, year(opened)                                  kLarge
//   customer, date_trunc('month', opened)      id % 100     kSmall
//   amount // 100, limit // 100                             kSingleRow
#pragma once

#include <cstddef>

namespace tercet::lineage {

enum class GroupSize {
  kSingleRow,  // every aggregate gives a row's value
  kSmall,      // extremes and quantiles give a large part of the rows' values
  kLarge,
};

struct GroupingShape {
  size_t key_count = 0;    // the most many-valued columns of one scan that are grouped by exactly
  double class_count = 1;  // the estimated combinations of all buckets, remainders and comparisons
  double row_number_class_count = 1;
  bool is_arbitrary_split = false;  // by a remainder, or by a function of the unique key
  bool covers_nearly_unique_key = false;
};

GroupSize EstimateGroupSize(const GroupingShape& shape);

}  // namespace tercet::lineage
