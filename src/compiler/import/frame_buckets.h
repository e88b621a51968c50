// Divides the key of a RANGE frame into buckets as wide as the frame.
#pragma once

#include "compiler/import/range_frames.h"

namespace tercet::importer {

// The bucket number of `value`, which has the type of the ORDER BY key `key`. A frame with `bounds`, neither
// of which is UNBOUNDED, is a suffix of the bucket of its start and a prefix of the bucket of its end. NULL
// and each infinity have a bucket of their own. Throws UserError if the frame has no constant width, or ends
// before it starts.
ExpressionPtr MakeFrameBucket(const SortKey& key, const RangeBounds& bounds, const ExpressionPtr& value);

}  // namespace tercet::importer
