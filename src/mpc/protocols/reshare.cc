#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

// The member of `target`'s pair that receives the outsider's addend, or nothing if the outsider has none.
std::optional<int> ChooseTransferReceiver(Turn turn, const Sharing& source, const Sharing& target) {
  const int pair = target.rotation.GetPair(turn.partition);
  if (source.form != Sharing::Form::kTwoParty) return turn.ChooseReceiver(GetOutsider(pair));
  const int source_pair = source.rotation.GetPair(turn.partition);
  return source_pair == pair ? std::nullopt : std::optional(GetOutsider(source_pair));
}

template <typename Vector>
Protocol<Vector> TransferToPair(ProtocolContext& context, int pair, std::optional<int> receiver,
                                Vector addend) {
  const int party = context.GetParty();
  const int sender = GetOutsider(pair);
  if (receiver) {
    const std::optional<RandomStream> mask = context.DrawStream(GetPreviousParty(*receiver));
    if (party == sender) {
      AddMask(addend, *mask);
      context.SendVector(*receiver, addend);
      std::ranges::fill(addend.words, 0);
    } else if (party != *receiver) {
      SubtractMask(addend, *mask);
    }
  }
  co_await context.AwaitRound();
  if (party == receiver)
    AddVector(addend, context.ReceiveVector<Vector>(sender, addend.row_count, addend.bit_width));
  co_return addend;
}

template <typename Vector>
Protocol<PartyShares<Vector>> ReplicateFromAll(ProtocolContext& context, Vector addend) {
  const int party = context.GetParty();
  const int receiver = context.GetTurn().ChooseReceiver(party);
  const PartyShares<RandomStream> masks = context.DrawStreams();
  AddMask(addend, masks.first);
  SubtractMask(addend, masks.second);
  context.SendVector(receiver, addend);
  co_await context.AwaitRound();
  Vector received =
      context.ReceiveVector<Vector>(GetThirdParty(party, receiver), addend.row_count, addend.bit_width);
  if (receiver == GetNextParty(party)) std::swap(addend, received);
  co_return PartyShares<Vector>{std::move(addend), std::move(received)};
}

}  // namespace

template <typename Vector>
Vector ExtractAddend(const ProtocolContext& context, const PartyShares<Vector>& shares, const Sharing& source,
                     const Sharing& target, size_t bit_width) {
  if (!source.IsReplicated() || target.form != Sharing::Form::kTwoParty) {
    return TruncateVector(shares.first, bit_width);
  }
  const int pair = target.rotation.GetPair(context.GetPartition());
  if (!IsInPair(context.GetParty(), pair)) return Vector::MakeZeros(shares.first.row_count, bit_width);
  Vector addend = TruncateVector(shares.first, bit_width);
  if (context.GetParty() == pair) AddVector(addend, shares.second);
  return addend;
}

// The two components that the outsider holds are masks; the pair's own component is the remainder.
template <typename Vector>
Protocol<PartyShares<Vector>> ReplicateFromPair(ProtocolContext& context, int pair, Vector addend) {
  const int party = context.GetParty();
  const size_t row_count = addend.row_count;
  const size_t bit_width = addend.bit_width;
  const PartyShares<RandomStream> masks = context.DrawStreams();
  PartyShares<Vector> result;
  if (party != pair) result.first = GenerateVector<Vector>(masks.first, row_count, bit_width);
  if (GetNextParty(party) != pair) result.second = GenerateVector<Vector>(masks.second, row_count, bit_width);
  if (!IsInPair(party, pair)) {
    co_await context.AwaitRound();
    co_return result;
  }
  const int partner = GetThirdParty(party, GetOutsider(pair));
  SubtractVector(addend, party == pair ? result.second : result.first);
  context.SendVector(partner, addend);
  co_await context.AwaitRound();
  AddVector(addend, context.ReceiveVector<Vector>(partner, row_count, bit_width));
  SelectComponent(result, party, pair) = std::move(addend);
  co_return result;
}

ProtocolCost DeclareReplicateFromPair(int pair, uint64_t vector_size) {
  ProtocolCost cost{.round_count = 1};
  cost.AddMessage(pair, GetPreviousParty(pair), vector_size);
  cost.AddMessage(GetPreviousParty(pair), pair, vector_size);
  return cost;
}

template <typename Vector>
Protocol<PartyShares<Vector>> Reshare(ProtocolContext& context, const PartyShares<Vector>& shares,
                                      const Sharing& source, const Sharing& target, size_t bit_width) {
  if (source.IsReplicated() && !target.IsReplicated()) {
    co_return PartyShares<Vector>{ExtractAddend(context, shares, source, target, bit_width), {}};
  }
  Vector addend = TruncateVector(shares.first, bit_width);
  const size_t partition = context.GetPartition();
  if (!target.IsReplicated()) {
    const std::optional<int> receiver = ChooseTransferReceiver(context.GetTurn(), source, target);
    PartyShares<Vector> result;
    result.first =
        co_await TransferToPair(context, target.rotation.GetPair(partition), receiver, std::move(addend));
    co_return result;
  }
  if (source.form == Sharing::Form::kTwoParty) {
    co_return co_await ReplicateFromPair(context, source.rotation.GetPair(partition), std::move(addend));
  }
  co_return co_await ReplicateFromAll(context, std::move(addend));
}

ProtocolCost DeclareReshare(Turn turn, const Sharing& source, const Sharing& target, uint64_t vector_size) {
  if (source.IsReplicated() && !target.IsReplicated()) return {};
  ProtocolCost cost{.round_count = 1};
  if (!target.IsReplicated()) {
    if (const std::optional<int> receiver = ChooseTransferReceiver(turn, source, target)) {
      cost.AddMessage(GetOutsider(target.rotation.GetPair(turn.partition)), *receiver, vector_size);
    }
  } else if (source.form == Sharing::Form::kTwoParty) {
    cost = DeclareReplicateFromPair(source.rotation.GetPair(turn.partition), vector_size);
  } else {
    for (int party = 0; party < kPartyCount; ++party)
      cost.AddMessage(party, turn.ChooseReceiver(party), vector_size);
  }
  return cost;
}

template RingVector ExtractAddend(const ProtocolContext&, const ArithmeticShares&, const Sharing&,
                                  const Sharing&, size_t);
template BitPlanes ExtractAddend(const ProtocolContext&, const BooleanShares&, const Sharing&, const Sharing&,
                                 size_t);
template Protocol<BooleanShares> ReplicateFromPair(ProtocolContext&, int, BitPlanes);
template Protocol<ArithmeticShares> Reshare(ProtocolContext&, const ArithmeticShares&, const Sharing&,
                                            const Sharing&, size_t);
template Protocol<BooleanShares> Reshare(ProtocolContext&, const BooleanShares&, const Sharing&,
                                         const Sharing&, size_t);

}  // namespace tercet
