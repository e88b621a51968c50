// The linear map that gives each row of some parts of a key index the sum of its key's rows in other parts.
//
// One side's rows occur twice, before and after the other side's rows of the same key. A prefix sum between
// one permutation and its inverse then gives exact sums, and zero for a key without source rows. The route
// through the group order needs four permutations and a mask. Nothing is opened.
#pragma once

#include <set>
#include <vector>

#include "secure/grouping.h"

namespace tercet {

class KeyTransfer {
 public:
  // `grouping` has RowScope::kPartition, and its original order is the concatenation of parts of
  // `part_row_counts` rows. `sources` and `targets` are indexes of parts, and may overlap. Building costs
  // about 40 row indexes per row, or one if a computing party supplied `grouping`.
  KeyTransfer(ProgramBuilder& builder, const Grouping& grouping, std::vector<size_t> part_row_counts,
              std::set<size_t> sources, std::set<size_t> targets);

  // `source_rows` is the concatenation of the source parts. The result has the rows of the part `target`.
  ValueId SumIntoPart(ValueId source_rows, size_t target) const;

 private:
  size_t CountPartRows(const std::set<size_t>& parts) const;
  ValueId BuildPlacement(const Grouping& grouping) const;

  ProgramBuilder& builder_;
  std::vector<size_t> part_row_counts_;
  std::set<size_t> sources_;
  std::set<size_t> targets_;
  bool repeats_sources_;
  ValueId placement_;
};

}  // namespace tercet
