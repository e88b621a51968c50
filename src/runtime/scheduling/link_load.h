// How much of the links' capacity a run occupies, as a function of its progress.
//
// A task sends most of its bytes in a few of its rounds. If each run counted with its average, runs that
// start together would stay in step, and the links would idle during their light rounds. A run therefore
// counts with its unsent bytes, so that new runs start at the rate at which the links drain, whatever that
// rate is (journal/link_utilization.md).
#pragma once

#include <cstdint>
#include <vector>

namespace tercet {

class LinkLoad {
 public:
  LinkLoad() = default;
  // `round_bytes` is Stage::round_bytes.
  explicit LinkLoad(const std::vector<uint64_t>& round_bytes);

  // The bytes from `round` on, divided by the mean number of rounds for which a byte stays unsent. Over
  // evenly staggered runs, these sum to the traffic of one round.
  uint64_t GetBytesPerRound(uint64_t round) const { return round < loads_.size() ? loads_[round] : 0; }

 private:
  std::vector<uint64_t> loads_;  // by round
};

}  // namespace tercet
