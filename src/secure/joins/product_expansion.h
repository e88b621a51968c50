// Forms the Cartesian product of each group's probe rows and build rows, within partitions.
//
// Both sides are expanded in sorted order, each row once per row of the other side in its group. The probe
// copies of a group are then the transpose of its build copies, so their destinations follow from the group's
// counts, and no sort of the pairs is needed (Krastnikov, Kerschbaum and Stebila, PVLDB 13(11), 2020):
//
//   group with probe rows a b and build rows x y z
//   build copies     x x y y z z
//   probe copies     a a a b b b     destinations  0 2 4 1 3 5
//
// It opens only what AddPlacement opens.
#pragma once

#include "secure/grouping.h"
#include "secure/sorted_gather.h"

namespace tercet {

// The pairs of a partition come first, in the order of their build rows. All further rows are zero.
class ProductExpansion {
 public:
  // The one-plane `is_probe` and `is_build` mark rows in the sorted order of `groups`, in which a group's
  // probe rows precede its build rows. A partition with more than `capacity` pairs gets none, and records a
  // secret `overflow_error`.
  ProductExpansion(SecureContext& context, const Grouping& groups, ValueId is_probe, ValueId is_build,
                   size_t capacity, ErrorClass overflow_error);

  // From the sorted order to the pairs.
  ValueId CopyProbeRows(ValueId sorted) const;
  ValueId CopyBuildRows(ValueId sorted) const;
  // The transpose of CopyProbeRows, for an arithmetic value.
  ValueId SumByProbeRow(ValueId pair_value) const;

 private:
  // Arithmetic, in the sorted order, with one more row that covers the padding of the pairs.
  struct Layout {
    ValueId probe_starts = 0;
    ValueId build_starts = 0;
    // The probe copy with the index t moves to row offset + t * (slope + 1).
    ValueId offsets = 0;
    ValueId slopes = 0;
  };

  static Layout ComputeLayout(SecureContext& context, const Grouping& groups, ValueId is_probe,
                              ValueId is_build, size_t capacity, ErrorClass overflow_error);
  ProductExpansion(const SecureContext& context, const Layout& layout, size_t capacity);

  ProgramBuilder* builder_;
  SortedGather probe_gather_;
  SortedGather build_gather_;
  ValueId transposition_ = 0;  // a permutation
};

}  // namespace tercet
