// Looks up few probe rows in the sorted key lists of the build side's index. No build row moves.
//
// Each partition compares every probe key with the first key of each tile of a key list, selects the one tile
// that can hold it, and tests the rows of that tile. That sends about 2 bits per pair of a probe row and a
// listed key, whatever the width of the build rows, and opens nothing.
#include <fmt/format.h>

#include <algorithm>

#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"
#include "secure/joins/join_method.h"
#include "secure/operators/sort.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// The XOR of each tile's rows over all partitions.
ValueId SumTiles(ProgramBuilder& builder, ValueId value) {
  const size_t tile_count = builder.GetShape(value).row_count / kTileRowCount;
  const ValueId prefixes = builder.AddRows({{.source = builder.AddPrefixSum(value),
                                             .count = tile_count,
                                             .start = kTileRowCount - 1,
                                             .stride = kTileRowCount}});
  ValueId sums = builder.AddExchange(SubtractVectors(builder, prefixes, ShiftRows(builder, prefixes, -1)), 1);
  while (builder.GetShape(sums).row_count > tile_count) {
    const size_t half = RoundUpToMultiple(builder.GetShape(sums).row_count, 2 * tile_count) / 2;
    sums = PadRows(builder, sums, 2 * half);
    sums = AddVectors(builder, {SliceRows(builder, sums, 0, half), SliceRows(builder, sums, half, half)});
  }
  return sums;
}

// The probe rows that remain after a compaction.
uint64_t CountSearchedKeys(const JoinRequest& request) {
  return std::clamp<uint64_t>(request.context.GetAnalyzer().GetRowBound(request.probe_plan), 1,
                              CountRows(request.probe.blocks));
}

class SearchJoin final : public JoinMethod {
 public:
  SearchJoin(const JoinRequest& request, std::vector<KeyPair> key)
      : request_(request),
        context_(request.context),
        builder_(context_.GetBuilder()),
        index_(*request.build.index),
        key_(std::move(key)) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t probe_count = CountSearchedKeys(request_);
    const uint64_t key_width = request_.GetKeyBitWidth();
    const uint64_t payload_width = request_.GetPayloadBitWidth();
    const Shape shape = index_.GetShape(index_.GetGroupSpace());
    const uint64_t key_count = shape.GetTotalRowCount();
    const uint64_t tile_rows = probe_count * kTileRowCount * shape.partition_count;
    Cost cost = EstimateComparison(probe_count * (key_count / kTileRowCount + 1), key_width) +
                index_.GetGroupSpace() * EstimateComparison(tile_rows, 2 * key_width);
    for (const Block& block : request_.build.blocks) {
      const Cost selection = ListSearchedParts(block).size() * EstimateMask(2 * tile_rows, payload_width);
      const bool is_spread = block.space == index_.GetGroupSpace();
      const Cost move = selection + EstimatePermutation(is_spread ? 3 * key_count : 0, payload_width);
      cost.bytes = AddBounds(cost.bytes, move.bytes);
    }
    return {.cost = cost, .pair_count = request_.CountPairs(request_.build.blocks.size())};
  }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result = request_.MakeCandidates(
        key_, fmt::format("by a search for {} keys in {} sorted rows", CountSearchedKeys(request_),
                          CountRows(request_.build.blocks)));
    auto& [probe, candidates] = result.blocks.emplace_back();
    probe = CompactRows(context_, request_.probe, CountSearchedKeys(request_));
    Block keys{.shape = probe.shape};
    Condition can_match;
    for (size_t position = 0; position < key_.size(); ++position) {
      const SecretValue& key = keys.columns[position] = context_.Evaluate(probe, key_[position].probe);
      if (!key_[position].matches_nulls) can_match = Conjoin(can_match, key.not_null);
    }
    for (const Block& block : request_.build.blocks) {
      Block& candidate = candidates.emplace_back(SearchBlock(keys, block));
      candidate.is_valid = Conjoin(candidate.is_valid, can_match);
    }
    return result;
  }

 private:
  // The group space is not sorted, so its rows are copied to every part.
  std::set<size_t> ListSearchedParts(const Block& block) const {
    std::set<size_t> parts;
    for (size_t part = 0; part < index_.GetGroupSpace(); ++part) {
      if (block.space == part || block.space == index_.GetGroupSpace()) parts.insert(part);
    }
    return parts;
  }

  Block SearchBlock(const Block& keys, Block block) const {
    if (block.space != index_.GetGroupSpace()) return SearchPart(keys, block);
    block.is_valid = Conjoin(block.is_valid, index_.GetGrouping().IsGroup());
    const std::set<size_t> parts = ListSearchedParts(block);
    std::vector<Block> matches;
    Condition is_unmatched;
    for (const size_t part : parts) {
      Block& match = matches.emplace_back(SearchPart(keys, index_.SpreadToPart(block, part, parts)));
      const Condition is_absent = context_.GetRows(keys.shape).Negate(match.is_valid);
      match.is_valid = Conjoin(match.is_valid, is_unmatched);
      is_unmatched = Conjoin(is_unmatched, is_absent);
    }
    const RowMap add = [&](const std::vector<ValueId>& values) { return AddVectors(builder_, values); };
    return SumExclusiveRows(builder_, matches, keys.shape, add, true);
  }

  // Planes that order `keys` as a RowLayout does, in an encoding that admits the keys of `other` too.
  ValueId BuildSearchKey(const Block& keys, const Block& other, const Condition& is_listed) const {
    const RowOperations rows = context_.GetRows(keys.shape);
    std::vector<ValueId> planes;
    for (size_t position = key_.size(); position-- > 0;) {
      const ValueBounds bounds = UniteColumnBounds({keys, other}, position);
      SecretValue value = rows.Reencode(keys.columns.at(position), bounds);
      value.bounds.is_nullable = bounds.is_nullable;
      planes.push_back(rows.GetSortKey(value, /*is_descending=*/false, /*are_nulls_first=*/true));
    }
    planes.push_back(rows.GetBit(rows.Negate(is_listed)));
    return rows.ConcatenateBits(planes);
  }

  // For each row of `keys`: the row of `block`, which lies in a part of the index, that has an equal key.
  Block SearchPart(const Block& keys, Block block) const {
    Block listed{.shape = block.shape};
    for (size_t position = 0; position < key_.size(); ++position)
      listed.columns[position] = index_.GetKey(block.space, position);
    const Condition is_listed =
        context_.GetRows(block.shape).TestTrue(index_.GetKey(block.space, key_.size()));
    const size_t probe_count = keys.shape.row_count;
    const size_t tile_count = RoundUpToMultiple(block.shape.row_count, kTileRowCount) / kTileRowCount;
    const ValueId listed_keys = BuildSearchKey(listed, keys, is_listed);
    const ValueId probe_keys =
        builder_.AddBroadcast(BuildSearchKey(keys, listed, {}), block.shape.partition_count);

    const size_t pair_count = probe_count * tile_count;
    const ValueId first_keys = builder_.AddRows(
        {{.source = listed_keys, .count = pair_count, .stride = kTileRowCount, .repeat = probe_count}});
    const RowOperations pairs = context_.GetRows(builder_.GetShape(first_keys));
    const ValueId reaches_tile = pairs.GetBit(pairs.Negate(pairs.TestLessBits(
        builder_.AddRows({{.source = probe_keys, .count = pair_count, .period = probe_count}}), first_keys)));
    const ValueId selectors = SubtractVectors(
        builder_, reaches_tile, ShiftRows(builder_, reaches_tile, static_cast<int64_t>(probe_count)));
    const RowMap select = [&](const std::vector<ValueId>& values) {
      return builder_.AddTileSelection(selectors,
                                       PadRows(builder_, values.front(), tile_count * kTileRowCount));
    };

    block.is_valid = Conjoin(block.is_valid, is_listed);
    const Shape shape{block.shape.partition_count, probe_count * kTileRowCount};
    Block tiles = MapRows(builder_, {KeepBooleanForms(builder_, std::move(block))}, shape, select);
    const ValueId repeated_keys =
        builder_.AddRows({{.source = probe_keys, .count = shape.row_count, .repeat = kTileRowCount}});
    tiles.is_valid =
        Conjoin(tiles.is_valid, context_.GetRows(shape).TestEqualBits(select({listed_keys}), repeated_keys));
    const RowMap sum = [&](const std::vector<ValueId>& values) { return SumTiles(builder_, values.front()); };
    return SumExclusiveRows(builder_, {tiles}, keys.shape, sum, true);
  }

  const JoinRequest& request_;
  SecureContext& context_;
  ProgramBuilder& builder_;
  const KeyIndex& index_;
  std::vector<KeyPair> key_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanSearchJoin(const JoinRequest& request) {
  if (request.build.index == nullptr || !request.build.index->HasSortedParts() ||
      CountSearchedKeys(request) > kMaxSearchedKeyCount)
    return nullptr;
  std::vector<KeyPair> key;
  for (const ColumnSet& aliases : request.build.key_columns) {
    const auto pair = std::ranges::find_if(request.equalities, [&](const KeyPair& equality) {
      return IsColumn(equality.build) && aliases.contains(equality.build->column);
    });
    if (pair == request.equalities.end()) return nullptr;
    key.push_back(*pair);
  }
  return std::make_unique<SearchJoin>(request, std::move(key));
}

}  // namespace tercet
