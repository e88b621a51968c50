// The public half of the oblivious sort: which rows to compare next, given the opened results so far.
//
// A sample sort (Frazer and McKellar, JACM 17(3), 1970) in passes of independent comparisons. It expects
// distinct keys in random order, so that the first rows of a segment are a random sample of it.
#pragma once

#include <cstdint>
#include <vector>

#include "mpc/vectors/permutation.h"

namespace tercet {

struct SortParameters {
  size_t row_count = 0;
  size_t limit = 0;  // only the first `limit` rows need to be in order
  // A pass compares each unfinished row with as many pivots as this number of comparisons allows, at least
  // one.
  size_t pass_budget = 0;
  size_t tolerance = 1;  // segments of at most this many rows stay unordered
  size_t offset = 0;     // the first `offset` rows need no order among themselves
};

// Comparison i asks whether row left_rows[i] is less than row right_rows[i].
struct Comparisons {
  std::vector<uint32_t> left_rows;
  std::vector<uint32_t> right_rows;
};

class SampleSorter {
 public:
  explicit SampleSorter(const SortParameters& parameters);

  bool IsDone() const { return segments_.empty(); }
  Comparisons PlanPass();
  // Bit i of `is_less` answers comparison i of the last PlanPass.
  void ApplyPass(const uint64_t* is_less);
  const Permutation& GetOrder() const { return order_; }

 private:
  // A range of `order_` that holds the right rows in an unknown order, but for a sorted prefix: the sample.
  struct Segment {
    size_t begin = 0;
    size_t size = 0;
    size_t sample_size = 0;
    // The current pass sorts the sample by comparing all its pairs, then splits the other rows at these.
    bool is_sample_new = false;
    std::vector<size_t> pivot_ranks;
  };

  void ChoosePivots(Segment& segment, size_t pivot_count) const;
  void SortSample(const Segment& segment, const uint64_t* is_less, size_t& position);
  void SplitSegment(const Segment& segment, const uint64_t* is_less, size_t& position);
  void AddSegment(size_t begin, size_t size, size_t sample_size);

  SortParameters parameters_;
  Permutation order_;
  std::vector<Segment> segments_;
};

// The approximate number of comparisons of each pass.
std::vector<size_t> EstimateSortPasses(const SortParameters& parameters);

}  // namespace tercet
