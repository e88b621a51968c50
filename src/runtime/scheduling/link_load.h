// How much of each link's capacity a run occupies, as a function of its progress, and when the links are
// full.
//
// A task sends most of its bytes in a few of its rounds. If each run counted with its average, runs that
// start together would stay in step, and the links would idle during their light rounds. A run therefore
// counts with its unsent bytes, so that new runs start at the rate at which the links drain, whatever that
// rate is (journal/link_utilization.md).
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "runtime/task_graph.h"

namespace tercet {

inline constexpr size_t kLinkCount = size_t{kPartyCount} * (kPartyCount - 1);

// Bytes per round on each directed link between computing parties.
using LinkLoad = std::array<double, kLinkCount>;

// Of each task of one stage.
class LinkLoadProfile {
 public:
  LinkLoadProfile(const Stage& stage, const StageNode& node, const Network& network);

  // The bytes from `round` on, divided by the mean number of rounds for which a byte stays unsent. Over
  // evenly staggered runs, these sum to the traffic of one round. A large load is capped.
  LinkLoad GetLoad(uint64_t round) const;
  // The part of the traffic that each link carries.
  const std::array<double, kLinkCount>& GetLinkFractions() const { return link_fractions_; }

 private:
  std::vector<double> total_loads_;  // by round
  std::array<double, kLinkCount> link_fractions_{};
};

// The load of all runs during one scheduling pass. Not thread-safe.
class LinkAdmission {
 public:
  void AddRun(uint64_t ticket, const LinkLoad& load);
  // Whether a further run would add throughput, rather than only lengthen the queues of the links that it
  // uses. The tickets of consecutive calls must not decrease.
  bool CanAdmitRun(uint64_t ticket, const LinkLoad& load, const Network& network);

 private:
  void AddLoad(const LinkLoad& load, double weight);

  LinkLoad weighted_load_{};
  std::multimap<uint64_t, LinkLoad> later_runs_;  // by ticket; after that of the last CanAdmitRun
};

}  // namespace tercet
