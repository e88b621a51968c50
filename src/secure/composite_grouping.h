// Groups rows by a composite key without a comparison sort, given the grouping of the key's leading columns.
//
// Each part lists its rows in the order of the leading columns, the prefix. The grouping of the parts'
// distinct prefixes gives every row its position in the order of prefixes, and a stable sort by the remaining
// columns, which are narrow, finishes the order. Costs about 60 row indexes per row for 4 remaining bits. The
// number of rows per prefix stays secret, and only the shuffled destinations of placements are opened.
#pragma once

#include <vector>

#include "secure/grouping.h"

namespace tercet {

// `is_prefix_end[p]` has one plane, which is 1 in the last row of each prefix of part p, and 0 in the padding
// that follows the rows. `prefixes` has RowScope::kPartition and parts of the same shapes: row k of a part is
// its k-th prefix, and padding forms the first group. The Boolean `suffix` holds the remaining columns of the
// concatenated parts. Inconsistent arguments give a meaningless grouping, but still only permutations.
Grouping GroupByCompositeKey(ProgramBuilder& builder, const Grouping& prefixes,
                             const std::vector<ValueId>& is_prefix_end, ValueId suffix);

// The same for the oblivious grouping `prefixes`, whose parts have any shapes and order, and whose padding
// may be any group. `prefix_rows[p]` is the range of its original order that lists the prefixes of part p,
// and the one-plane `is_listed` is 0 in the padding of that order.
Grouping ExtendObliviousGrouping(ProgramBuilder& builder, const Grouping& prefixes,
                                 const std::vector<RowSegment>& prefix_rows, ValueId is_listed,
                                 const std::vector<ValueId>& is_prefix_end, ValueId suffix);

}  // namespace tercet
