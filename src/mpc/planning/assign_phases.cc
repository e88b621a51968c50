#include "mpc/planning/assign_phases.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// A cut may add one round to every batch for this many that it saves after a crash.
constexpr uint64_t kAddedRoundWeight = 8;
constexpr uint64_t kThresholdCount = 32;

struct Node {
  std::vector<uint32_t> operands;
  uint64_t round_count = 0;
  bool is_replicated = true;
};

// Cuts the nodes of one phase in two. Indexes are those of `nodes`; other phases' nodes are ignored.
class Bisection {
 public:
  Bisection(const std::vector<Node>& nodes, std::vector<uint32_t> members)
      : nodes_(nodes),
        members_(std::move(members)),
        is_late_(nodes.size()),
        end_rounds_(nodes.size()),
        remaining_rounds_(nodes.size()) {
    round_count_ = CountRounds()[0];
    earliest_end_rounds_ = end_rounds_;
    for (const uint32_t index : std::views::reverse(members_)) {
      remaining_rounds_[index] += nodes_[index].round_count;
      for (const uint32_t operand : nodes_[index].operands) {
        remaining_rounds_[operand] = std::max(remaining_rounds_[operand], remaining_rounds_[index]);
      }
    }
  }

  // The members of the earlier and the later half. The later one is empty if no cut is worthwhile.
  std::array<std::vector<uint32_t>, 2> FindHalves() {
    uint64_t best_threshold = 0;
    uint64_t best_score = round_count_ * 9 / 10;
    for (const uint64_t threshold : ListThresholds()) {
      CutAtRound(threshold);
      const auto [early_count, late_count] = CountRounds();
      const uint64_t score =
          std::max(early_count, late_count) + kAddedRoundWeight * (early_count + late_count - round_count_);
      if (score < best_score) std::tie(best_score, best_threshold) = std::pair(score, threshold);
    }
    if (best_threshold == 0) return {members_, {}};
    CutAtRound(best_threshold);
    std::array<std::vector<uint32_t>, 2> halves;
    for (const uint32_t index : members_) halves[is_late_[index] ? 1 : 0].push_back(index);
    return halves;
  }

 private:
  // Rounds at which a replicated value on the longest chain ends; a sample of them, if there are many.
  std::vector<uint64_t> ListThresholds() const {
    if (round_count_ <= kMaxStageRoundCount) return {};
    std::vector<uint64_t> thresholds(kThresholdCount + 1);
    for (const uint32_t index : members_) {
      const uint64_t end_round = earliest_end_rounds_[index];
      if (nodes_[index].is_replicated &&
          GetLatestStartRound(index) + nodes_[index].round_count == end_round) {
        thresholds[end_round * kThresholdCount / round_count_] = end_round;
      }
    }
    std::erase(thresholds, 0);
    return thresholds;
  }

  uint64_t GetLatestStartRound(uint32_t index) const { return round_count_ - remaining_rounds_[index]; }

  // An operation is early only if it can end by `threshold` and cannot start after it. The rest stay late,
  // which keeps the checkpoint small.
  void CutAtRound(uint64_t threshold) {
    for (const uint32_t index : members_) {
      is_late_[index] = earliest_end_rounds_[index] > threshold || GetLatestStartRound(index) >= threshold;
    }
    for (bool has_changed = true; has_changed;) {
      has_changed = false;
      for (const uint32_t index : members_) {
        const auto is_late = [&](uint32_t operand) -> bool { return is_late_[operand]; };
        if (std::ranges::any_of(nodes_[index].operands, is_late)) is_late_[index] = true;
      }
      for (const uint32_t index : std::views::reverse(members_)) {
        for (const uint32_t operand : nodes_[index].operands) {
          if (!is_late_[index] || is_late_[operand] || nodes_[operand].is_replicated) continue;
          is_late_[operand] = has_changed = true;
        }
      }
    }
  }

  // The longest chains of the earlier and the later half.
  std::array<uint64_t, 2> CountRounds() {
    std::array<uint64_t, 2> round_counts{};
    for (const uint32_t index : members_) {
      uint64_t start_round = 0;
      for (const uint32_t operand : nodes_[index].operands) {
        if (is_late_[operand] == is_late_[index]) start_round = std::max(start_round, end_rounds_[operand]);
      }
      end_rounds_[index] = start_round + nodes_[index].round_count;
      uint64_t& round_count = round_counts[is_late_[index] ? 1 : 0];
      round_count = std::max(round_count, end_rounds_[index]);
    }
    return round_counts;
  }

  const std::vector<Node>& nodes_;
  const std::vector<uint32_t> members_;
  std::vector<bool> is_late_;
  std::vector<uint64_t> end_rounds_;
  std::vector<uint64_t> earliest_end_rounds_;
  std::vector<uint64_t> remaining_rounds_;
  uint64_t round_count_ = 0;
};

// Gives `members` phases in [first_phase, first_phase + phase_count).
void BisectPhases(const std::vector<Node>& nodes, const std::vector<uint32_t>& members, uint32_t first_phase,
                  uint32_t phase_count, std::vector<uint32_t>& phases) {
  for (const uint32_t index : members) phases[index] = first_phase;
  if (phase_count == 1) return;
  const auto [early, late] = Bisection(nodes, members).FindHalves();
  if (late.empty()) return;
  BisectPhases(nodes, early, first_phase, phase_count / 2, phases);
  BisectPhases(nodes, late, first_phase + phase_count / 2, phase_count / 2, phases);
}

}  // namespace

std::vector<uint32_t> AssignPhases(const std::vector<Operation>& operations,
                                   const std::vector<ValueId>& values) {
  std::vector<Node> nodes;
  for (const ValueId value : values) {
    Node& node = nodes.emplace_back();
    node.round_count = DeclareOperation(operations, {value, 0}).round_count;
    node.is_replicated = operations[value].sharing.IsReplicated();
    for (const ValueId operand : operations[value].operands) {
      const auto position = std::ranges::lower_bound(values, operand);
      if (*position == operand) node.operands.push_back(position - values.begin());
    }
  }
  std::vector<uint32_t> members(nodes.size());
  std::iota(members.begin(), members.end(), 0);
  std::vector<uint32_t> phases(nodes.size());
  BisectPhases(nodes, members, 0, kMaxPhaseCount, phases);
  return phases;
}

}  // namespace tercet
