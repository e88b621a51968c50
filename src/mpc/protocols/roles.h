// The assignment of asymmetric roles to parties, and the declared cost of a protocol.
#pragma once

#include <cstdint>

#include "mpc/program.h"

namespace tercet {

// The party that is not in `pair`.
constexpr int GetOutsider(int pair) { return GetNextParty(pair); }
// The party that is neither of two different parties.
constexpr int GetThirdParty(int first, int second) { return kPartyCount - first - second; }
// The pair of two different parties.
constexpr int GetPairOf(int first, int second) { return GetPreviousParty(GetThirdParty(first, second)); }

// The component of `pair`, of which `party` is a member.
template <typename Components>
auto& SelectComponent(Components& shares, int party, int pair) {
  return party == pair ? shares.first : shares.second;
}

// Selects roles that no Sharing prescribes. Six consecutive partitions use each directed link once.
struct RoleAssignment {
  ValueId operation = 0;
  size_t partition = 0;
  size_t shift = 0;  // chosen by BalanceLinks

  int ChoosePair() const { return static_cast<int>((operation + partition + shift) % kPartyCount); }
  // The neighbor to which `sender` sends. `offset` alternates the direction within one operation.
  int ChooseReceiver(int sender, size_t offset = 0) const {
    return (operation + partition + shift + offset) % 2 == 0 ? GetNextParty(sender)
                                                             : GetPreviousParty(sender);
  }
};

// `sender` sends a masked value to `receiver`, and shares the mask with the third party, the helper.
struct MaskedTransfer {
  int sender = 0;
  int receiver = 0;

  int GetHelper() const { return GetThirdParty(sender, receiver); }
  int GetMaskPair() const { return GetPairOf(sender, GetHelper()); }
};

// The transfer from the party outside `pair` to one of its members.
inline MaskedTransfer GetOutsiderTransfer(RoleAssignment roles, int pair) {
  return {GetOutsider(pair), roles.ChooseReceiver(GetOutsider(pair))};
}

// The traffic, summed over all links, for which a choice between protocols accepts one more round. A round
// of 30 ms lasts as long as 22 MB, but about a hundred operations share the rounds of a batch.
inline constexpr uint64_t kBytesPerRound = uint64_t{256} << 10;

struct ProtocolCost {
  LinkBytes link_bytes{};
  uint64_t round_count = 0;

  void AddMessage(int sender, int receiver, uint64_t size) { link_bytes[sender][receiver] += size; }
  // Adds `count` runs of `other` that share their rounds.
  void AddCost(const ProtocolCost& other, uint64_t count = 1) {
    for (int sender = 0; sender < kPartyCount; ++sender) {
      for (int receiver = 0; receiver < kPartyCount; ++receiver) {
        AddMessage(sender, receiver, count * other.link_bytes[sender][receiver]);
      }
    }
    round_count += other.round_count;
  }
  uint64_t GetTotalBytes() const {
    uint64_t total = 0;
    for (const auto& row : link_bytes) total += row[0] + row[1] + row[2];
    return total;
  }
};

}  // namespace tercet
