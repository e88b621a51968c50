// Rewrites of the operations that read a bit in arithmetic form. Converting a bit costs one word per row, and
// replicating the result two more. Each function may append operations, which leaves `operations` out of
// topological order and some unused, and returns whether it changed any.
#pragma once

#include <vector>

#include "mpc/operation.h"

namespace tercet {

// Masks a masked value once, by the AND of both bits, if nothing else reads it. The same for a sum that has
// such a term. Saves the three words that replicate the inner product.
bool MergeNestedMasks(std::vector<Operation>& operations);

// Adders save about 20 bits per row, and add about 12 rounds.
inline constexpr size_t kMinimumCountedRows = size_t{1} << 20;
// Counts at least that many bits with adders across rows, and converts only the partial counts: 4 to 6 bits
// per row.
bool CountBitsByAdders(std::vector<Operation>& operations);

// Replaces the products that read a converted bit by BitProducts, if it has one use, or two whose rows are
// not summed. Each costs two words, and leaves two-party instead of three-party shares.
bool FuseBitProducts(std::vector<Operation>& operations);

}  // namespace tercet
