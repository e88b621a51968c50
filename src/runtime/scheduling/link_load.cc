#include "runtime/scheduling/link_load.h"

#include <algorithm>
#include <numeric>

namespace tercet {
namespace {

// A link is full at this multiple of what it carries in a round, so that each worker has a queue for it.
constexpr double kFullLoadFactor = 3.2;
// Runs with later tickets yield the links (execution/link_queue.h), so they count with this weight. With a
// weight of 1, a stage that loads the links evenly would keep out an earlier one that does not.
constexpr double kLaterRunWeight = 0.75;
// Fewer runs never fill the links, however large: a round uses few links, of one worker each, and then
// computes.
// The half keeps a sum of capped loads from tying with the full load.
constexpr double kMinFullRunCount = 96.5;
// Slower links are full with proportionally fewer runs.
constexpr uint64_t kFastLinkMbit = 1000;
// From a party's offer to the run's first round under load, when suppliers serve many runs.
constexpr double kAdmissionRoundCount = 25;

}  // namespace

void LinkAdmission::AddRun(uint64_t ticket, const LinkLoad& load) {
  later_runs_.emplace(ticket, load);
  AddLoad(load, kLaterRunWeight);
}

bool LinkAdmission::CanAdmitRun(uint64_t ticket, const LinkLoad& load, const Network& network) {
  while (!later_runs_.empty() && later_runs_.begin()->first <= ticket)
    AddLoad(later_runs_.extract(later_runs_.begin()).mapped(), 1 - kLaterRunWeight);
  const double full_load = kFullLoadFactor * static_cast<double>(network.GetBytesPerRound()) / kLinkCount;
  return std::inner_product(load.begin(), load.end(), weighted_load_.begin(), 0.0) <=
         full_load * std::reduce(load.begin(), load.end());
}

void LinkAdmission::AddLoad(const LinkLoad& load, double weight) {
  for (size_t link = 0; link < kLinkCount; ++link) weighted_load_[link] += weight * load[link];
}

LinkLoadProfile::LinkLoadProfile(const Stage& stage, const StageNode& node, const Network& network)
    : total_loads_(stage.round_bytes.begin(), stage.round_bytes.end()) {
  size_t link = 0;
  for (int sender = 0; sender < kPartyCount; ++sender) {
    for (const int receiver : {GetNextParty(sender), GetPreviousParty(sender)})
      link_fractions_[link++] = static_cast<double>(stage.link_bytes[sender][receiver] + 1);
  }
  const double total_bytes = std::reduce(link_fractions_.begin(), link_fractions_.end());
  for (double& fraction : link_fractions_) fraction /= total_bytes;

  // The inputs that computing parties supply count as part of the first round.
  total_loads_.resize(std::max<size_t>(total_loads_.size(), 1));
  total_loads_.front() += static_cast<double>(node.task_link_bytes - stage.task_bytes);
  std::inclusive_scan(total_loads_.rbegin(), total_loads_.rend(), total_loads_.rbegin());
  if (total_loads_.front() == 0) return;
  const double mean_round_count =
      kAdmissionRoundCount + std::reduce(total_loads_.begin(), total_loads_.end()) / total_loads_.front();
  const double max_load =
      kFullLoadFactor * static_cast<double>(network.GetBytesPerRound()) / kMinFullRunCount;
  for (double& load : total_loads_) load = std::min(load / mean_round_count, max_load);
  if (network.bandwidth_mbit >= kFastLinkMbit) return;
  // A run whose bytes are sent still has light rounds, which further runs delay, and a crash wastes all of
  // it.
  const double affordable_run_count =
      node.max_unfinished_link_bytes /
      (static_cast<double>(node.task_link_bytes) * std::ranges::max(link_fractions_));
  const double min_load =
      kFullLoadFactor * static_cast<double>(network.GetBytesPerRound()) /
      std::max(affordable_run_count,
               kMinFullRunCount * static_cast<double>(network.bandwidth_mbit) / kFastLinkMbit);
  for (double& load : total_loads_) load = std::max(load, min_load);
}

LinkLoad LinkLoadProfile::GetLoad(uint64_t round) const {
  LinkLoad load{};
  for (size_t link = 0; link < kLinkCount && round < total_loads_.size(); ++link)
    load[link] = total_loads_[round] * link_fractions_[link];
  return load;
}

}  // namespace tercet
