// Sums of products over the common keys of all pairs of parts of a hybrid key index, without forming the
// pairs.
//
// The index's builder routes the rows into the tiles of mpc/vectors/tile_routing.h, the parties multiply each
// strip with the following ones, and the builder routes the products to their pairs of parts. Both routings
// are shared permutations whose sizes follow from the parts' shapes, and nothing is opened. A factor costs
// three words per slot, and a product about 2.5 words per strip and part.
#pragma once

#include <map>
#include <vector>

#include "mpc/vectors/tile_routing.h"
#include "secure/key_index.h"

namespace tercet {

// The coefficient of each product of two factors. A factor is arithmetic or has one plane. Its rows are the
// concatenated parts, and it is zero in their padding.
using TileProducts = std::map<std::pair<ValueId, ValueId>, BigInt>;

// `builder` must outlive the object.
class KeyTiles {
 public:
  // `layout` has the row counts of `parts`, which are parts of `index`.
  KeyTiles(ProgramBuilder& builder, const KeyIndex& index, const std::vector<size_t>& parts,
           const TileLayout& layout);

  // Row GetPairIndex(i, j) of the result sums `products` over the keys of its partition, with each first
  // factor in parts[i] and each second factor in parts[j].
  ValueId SumProducts(const TileProducts& products) const;

 private:
  // Arithmetic; zero in the slots without a row.
  ValueId MoveToSlots(ValueId factor) const;

  ProgramBuilder& builder_;
  TileLayout layout_;
  TilePermutations permutations_;
};

}  // namespace tercet
