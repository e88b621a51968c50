// Finds rows by their rank among sorted runs. It compares and moves only a sample and the rows near each
// rank.
//
// A systematic sample of every run bounds each rank from below. A search finds that bound in every run, and
// the rows that follow it are read at secret indexes. Copies of the bound then shift the rank to a public
// one, which a selection finds. Only what the two sorts open is opened. The result is verified: a miss, which
// has probability below 2^-48, is a secret error of ErrorClass::kPartitionOverflow (journal/sorted_runs.md).
#pragma once

#include <optional>
#include <vector>

#include "secure/secure_context.h"

namespace tercet {

// The consecutive rows that are selected from each rank on.
inline constexpr size_t kRowsPerRank = 5;

// The public parameters of SortedRuns::SelectByRank.
struct RunSelection {
  size_t sampling_interval = 0;  // a power of two
  size_t margin = 0;             // bounds the error of a rank in the sample
  size_t tile_count = 0;         // read from each run, per rank
  size_t shifted_rank = 0;       // bounds a rank minus the rows before those tiles
  Cost cost;
};

// The cheapest parameters for `rank_count` ranks among blocks of `shapes`, which have one partition count.
// std::nullopt if a sort would exceed `max_task_rows`.
std::optional<RunSelection> PlanRunSelection(const std::vector<Shape>& shapes, size_t rank_count,
                                             uint64_t max_task_rows);

// `context` must outlive the object.
class SortedRuns {
 public:
  // Each partition of each block is a run: valid rows that ascend by `columns`, NULL first, then invalid
  // rows. A hash of a unique key selects each row's partition.
  SortedRuns(SecureContext& context, const std::vector<Block>& blocks, const std::vector<ColumnId>& columns);

  // For each row of `prefixes`, which has one partition and all `columns` but the last: the rank of the first
  // row that has these values and a last column that is not NULL, and the rank after the last such row. Ranks
  // are arithmetic, and count from 0.
  std::pair<ValueId, ValueId> FindRanges(Block prefixes) const;
  // Partition i of the result has the kRowsPerRank rows from the rank in row i of `ranks` on. Each rank
  // exceeds -kRowsPerRank, and is at most the number of valid rows. A row of the result is arbitrary if no
  // valid row has its rank.
  Block SelectByRank(ValueId ranks, const RunSelection& selection) const;

 private:
  Block Encode(Block block) const;
  ValueId BuildKey(const Block& block, bool last_plane) const;
  ValueId CountLesserRows(const Block& run, ValueId probes) const;
  std::vector<ValueId> CountLesserRows(ValueId probes) const;
  ValueId SumCounts(const std::vector<ValueId>& counts) const;
  Block FindLowerBounds(ValueId ranks, const RunSelection& selection) const;
  Block ReadCandidates(const Block& run, ValueId first_tiles, size_t tile_count) const;
  Block SelectCandidates(const Block& candidates, const Block& bounds, ValueId copy_counts,
                         const RunSelection& selection) const;
  void RecordMiss(Shape shape, const Condition& condition) const;

  SecureContext& context_;
  ProgramBuilder& builder_;
  std::vector<SortKey> order_;
  BoundsByColumn bounds_;
  std::vector<Block> runs_;
  BigInt max_magnitude_;  // of a difference of ranks
};

}  // namespace tercet
