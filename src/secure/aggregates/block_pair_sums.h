// Sums products of a left and a right factor over the common keys of pairs of blocks, by group.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "secure/key_tiles.h"

namespace tercet {

// The indexes of a left and a right block.
using BlockPair = std::array<size_t, 2>;

struct FactorProduct {
  BigInt coefficient;
  // By side and block; zero in invalid rows. All values of a side are arithmetic, or all have one plane.
  std::array<std::vector<ValueId>, 2> factors;
};

// The blocks of each side form "layers" with at most one block per part. Each factor moves once per layer.
// `builder` must outlive the object.
class BlockPairSums {
 public:
  // The blocks of `inputs` lie in at least two parts of an index for which IsKnownWithDistinctKeys or
  // HasTileSupplier holds. `groups` has the pairs of each group, and neither it nor a group is empty.
  BlockPairSums(ProgramBuilder& builder, const std::array<SecretTable, 2>& inputs,
                std::vector<std::vector<BlockPair>> groups);

  // One row per group, in one partition.
  ValueId SumProducts(const std::vector<FactorProduct>& products) const;
  // The cost of SumProducts for all of `sums`, each with the bit width of its result.
  Cost EstimateCost(const std::vector<std::pair<std::vector<FactorProduct>, size_t>>& sums) const;

 private:
  struct BlockPosition {
    size_t layer = 0;
    size_t part = 0;  // an index in `parts_`
  };
  // A left layer, a right layer, and the side whose block is in the earlier part.
  using Triangle = std::array<size_t, 3>;

  // The values of `factor` in the concatenated parts.
  ValueId ConcatenateLayer(const std::vector<ValueId>& factor, size_t side, size_t layer) const;
  // std::nullopt if both blocks lie in one part.
  std::optional<Triangle> FindTriangle(const BlockPair& pair) const;
  TileProducts ListTileProducts(const std::vector<FactorProduct>& products, const Triangle& triangle) const;
  ValueId SumAlignedProducts(const std::vector<FactorProduct>& products, const BlockPair& pair) const;

  ProgramBuilder& builder_;
  std::shared_ptr<const KeyIndex> index_;
  std::vector<std::vector<BlockPair>> groups_;
  std::vector<size_t> parts_;
  std::array<std::vector<BlockPosition>, 2> positions_;  // by side and block
  std::set<Triangle> triangles_;                         // of the pairs of `groups_`
  TileLayout layout_;
};

}  // namespace tercet
