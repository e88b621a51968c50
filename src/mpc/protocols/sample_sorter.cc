#include "mpc/protocols/sample_sorter.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "mpc/vectors/bit_planes.h"

namespace tercet {
namespace {

size_t GetPivotCount(const SortParameters& parameters, size_t active_row_count) {
  return std::max<size_t>(parameters.pass_budget / active_row_count, 1);
}

// The size of the sample that a pass of its own sorts, or 0 if that does not pay off: the sample must supply
// the pivots of several passes. It costs half as many comparisons as a pass over the segment, or far fewer if
// one pivot will remove most rows, because only `limit` are needed.
size_t ChooseSampleSize(size_t size, size_t pivot_count, size_t limit) {
  const auto sample_size = static_cast<size_t>(std::sqrt(size * pivot_count));
  const size_t min_sample_size = 2 * (pivot_count + 1) * (pivot_count + 1);
  if (sample_size < min_sample_size) return 0;
  return limit <= size / 16 && sample_size >= 16 * min_sample_size ? sample_size / 4 : sample_size;
}

// The rank of a pivot that exceeds the first `limit` of `size` rows by a margin of two standard deviations.
size_t GetLimitRank(size_t limit, size_t size, size_t sample_size) {
  const double mean =
      static_cast<double>(limit) * static_cast<double>(sample_size + 1) / static_cast<double>(size);
  return static_cast<size_t>(mean + 2 * std::sqrt(mean) + 1);
}

}  // namespace

SampleSorter::SampleSorter(const SortParameters& parameters)
    : parameters_(parameters), order_(MakeIdentityPermutation(parameters.row_count)) {
  AddSegment(0, parameters.row_count, 0);
}

void SampleSorter::AddSegment(size_t begin, size_t size, size_t sample_size) {
  if (size > parameters_.tolerance && sample_size < size && begin < parameters_.limit &&
      begin + size > parameters_.offset)
    segments_.push_back({begin, size, sample_size});
}

void SampleSorter::ChoosePivots(Segment& segment, size_t pivot_count) const {
  if (segment.size <= 2 * pivot_count + 1) {
    segment.sample_size = segment.size;
    segment.is_sample_new = true;
    return;
  }
  if (segment.sample_size == 0) {
    segment.is_sample_new = true;
    segment.sample_size = ChooseSampleSize(segment.size, pivot_count, parameters_.limit - segment.begin);
    if (segment.sample_size > 0) return;
    segment.sample_size = pivot_count;
  }
  const size_t limit_rank =
      GetLimitRank(parameters_.limit - segment.begin, segment.size, segment.sample_size);
  if (!segment.is_sample_new && limit_rank < segment.sample_size / (pivot_count + 1)) {
    segment.pivot_ranks = {limit_rank};
    return;
  }
  const size_t count = std::min(pivot_count, segment.sample_size);
  for (size_t i = 1; i <= count; ++i)
    segment.pivot_ranks.push_back(i * (segment.sample_size + 1) / (count + 1) - 1);
}

Comparisons SampleSorter::PlanPass() {
  size_t active_row_count = 0;
  for (const Segment& segment : segments_) active_row_count += segment.size;
  Comparisons comparisons;
  const auto add_comparison = [&](size_t left, size_t right) {
    comparisons.left_rows.push_back(order_[left]);
    comparisons.right_rows.push_back(order_[right]);
  };
  for (Segment& segment : segments_) {
    ChoosePivots(segment, GetPivotCount(parameters_, active_row_count));
    for (size_t i = 0; segment.is_sample_new && i < segment.sample_size; ++i) {
      for (size_t j = 0; j < i; ++j) add_comparison(segment.begin + j, segment.begin + i);
    }
    for (size_t i = segment.sample_size; i < segment.size; ++i) {
      for (const size_t rank : segment.pivot_ranks) add_comparison(segment.begin + rank, segment.begin + i);
    }
  }
  return comparisons;
}

void SampleSorter::SortSample(const Segment& segment, const uint64_t* is_less, size_t& position) {
  std::vector<uint32_t> ranks(segment.sample_size);
  for (size_t i = 0; i < ranks.size(); ++i) {
    for (size_t j = 0; j < i; ++j) ++ranks[GetBit(is_less, position++) != 0 ? i : j];
  }
  uint32_t* const rows = &order_[segment.begin];
  const std::vector<uint32_t> sample(rows, rows + ranks.size());
  for (size_t i = 0; i < ranks.size(); ++i) rows[ranks[i]] = sample[i];
}

// Each bucket receives its part of the sample, then its other rows in their old, random order, then its
// pivot.
void SampleSorter::SplitSegment(const Segment& segment, const uint64_t* is_less, size_t& position) {
  const size_t pivot_count = segment.pivot_ranks.size();
  const std::vector<uint32_t> rows(order_.data() + segment.begin,
                                   order_.data() + segment.begin + segment.size);
  std::vector<uint32_t> buckets(segment.size);
  std::vector<size_t> cursors(pivot_count + 1);
  for (size_t i = segment.sample_size; i < segment.size; ++i) {
    for (size_t pivot = 0; pivot < pivot_count; ++pivot) buckets[i] += GetBit(is_less, position++);
    ++cursors[buckets[i]];
  }
  size_t begin = segment.begin;
  size_t first_rank = 0;
  for (size_t bucket = 0; bucket <= pivot_count; ++bucket) {
    const size_t end_rank = bucket < pivot_count ? segment.pivot_ranks[bucket] : segment.sample_size;
    const size_t sample_size = end_rank - first_rank;
    const size_t size = sample_size + std::exchange(cursors[bucket], begin + sample_size);
    std::copy_n(rows.data() + first_rank, sample_size, order_.data() + begin);
    if (bucket < pivot_count) order_[begin + size] = rows[end_rank];
    AddSegment(begin, size, sample_size);
    begin += size + 1;
    first_rank = end_rank + 1;
  }
  for (size_t i = segment.sample_size; i < segment.size; ++i) order_[cursors[buckets[i]]++] = rows[i];
}

void SampleSorter::ApplyPass(const uint64_t* is_less) {
  size_t position = 0;
  for (const Segment& segment : std::exchange(segments_, {})) {
    if (segment.is_sample_new) SortSample(segment, is_less, position);
    if (segment.sample_size < segment.size) SplitSegment(segment, is_less, position);
  }
}

// Follows the segment of a typical row. The result is within 25% of the mean of measured sorts
// (journal/oblivious_sort.md).
std::vector<size_t> EstimateSortPasses(const SortParameters& parameters) {
  std::vector<size_t> passes;
  size_t size = parameters.row_count;
  size_t active_row_count = size;
  size_t sample_size = 0;
  while (size > parameters.tolerance && parameters.limit > 0) {
    const size_t pivot_count = GetPivotCount(parameters, active_row_count);
    if (size <= 2 * pivot_count + 1) {
      passes.push_back(active_row_count * (size - 1) / 2);
      break;
    }
    if (sample_size == 0) {
      sample_size = ChooseSampleSize(size, pivot_count, parameters.limit);
      if (sample_size > 0) passes.push_back(sample_size * sample_size / 2 * active_row_count / size);
    }
    const size_t limit_rank = GetLimitRank(parameters.limit, size, sample_size);
    const bool splits_at_limit = limit_rank < sample_size / (pivot_count + 1);
    passes.push_back(active_row_count * (splits_at_limit ? 1 : pivot_count));
    if (splits_at_limit) {
      size = size * (limit_rank + 1) / (sample_size + 1);
      sample_size = limit_rank;
    } else {
      // A row is more likely to be in a large bucket, the more so the smaller the sample is.
      const size_t known_count = std::max(sample_size, pivot_count);
      size = (size - 1) * (known_count + pivot_count + 2) / ((pivot_count + 1) * (known_count + 2));
      sample_size = (known_count - pivot_count) / (pivot_count + 1);
    }
    active_row_count = std::min(active_row_count, parameters.limit - parameters.offset + size);
  }
  // Segments that are larger than the typical one take further, smaller passes.
  if (passes.size() > 1)
    passes.resize(passes.size() + (passes.size() + 3) / 8, std::min(active_row_count, passes.back()) / 4);
  return passes;
}

}  // namespace tercet
