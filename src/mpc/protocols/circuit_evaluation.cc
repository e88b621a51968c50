#include "mpc/protocols/circuit_evaluation.h"

#include <algorithm>
#include <memory>

#include "mpc/circuits/clear_evaluator.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

using Instruction = CircuitSchedule::Instruction;

// Blocks of rows are the unit of parallelism, and alternate between the two directions of the ring.
constexpr size_t kMaximumBlockRowCount = 32768;
constexpr size_t kMinimumSplitRowCount = 4096;

// The rows of every block but the last: a multiple of 64 that gives both directions nearly equal loads.
size_t GetBlockRowCount(size_t row_count) {
  if (row_count < kMinimumSplitRowCount) return kMinimumSplitRowCount;
  const size_t block_count = 2 * ((row_count - 1) / (2 * kMaximumBlockRowCount) + 1);
  return ((row_count - 1) / (64 * block_count) + 1) * 64;
}

// A slot holds `word_count` words of the first component, then as many of the second.
TERCET_MULTIVERSION void RunXorGates(std::span<const Instruction> gates, uint64_t* slots, size_t word_count) {
  const size_t stride = 2 * word_count;
  for (const Instruction& gate : gates) {
    uint64_t* __restrict result = slots + gate.result * stride;
    const uint64_t* left = slots + gate.left * stride;
    const uint64_t* right = slots + gate.right * stride;
#pragma omp simd
    for (size_t i = 0; i < stride; ++i) result[i] = left[i] ^ right[i];
  }
}

// Packs this party's unmasked addend of each sum of gates into `message`.
TERCET_MULTIVERSION void RunAndGates(std::span<const Instruction> gates, const uint64_t* slots,
                                     size_t row_count, uint8_t* message) {
  const size_t word_count = (row_count + 63) / 64;
  std::array<uint64_t, kMaximumBlockRowCount / 64> addend;
  std::fill_n(addend.data(), word_count, 0);
  BitWriter writer(message);
  uint64_t carry_mask = 0;  // all ones if `addend` holds the earlier terms of a sum
  for (const Instruction& gate : gates) {
    const uint64_t* left = slots + 2 * word_count * gate.left;
    const uint64_t* right = slots + 2 * word_count * gate.right;
#pragma omp simd
    for (size_t i = 0; i < word_count; ++i) {
      addend[i] = (addend[i] & carry_mask) ^ (left[i] & (right[i] ^ right[word_count + i])) ^
                  (left[word_count + i] & right[i]);
    }
    carry_mask = gate.result == CircuitSchedule::kNoSlot ? UINT64_MAX : 0;
    if (carry_mask == 0) writer.WriteBits(addend.data(), row_count);
  }
  writer.Flush();
}

// The party to which `sender` sends its addends of the block `block_index`.
int ChooseAddendReceiver(RoleAssignment roles, std::optional<int> hub, int sender, size_t block_index) {
  return hub && sender != *hub ? *hub : roles.ChooseReceiver(sender, block_index);
}

// The wires of one block of rows.
class CircuitBlock {
 public:
  CircuitBlock(size_t index, size_t total_row_count, int party, RoleAssignment roles, std::optional<int> hub)
      : index_(index),
        first_row_(index * GetBlockRowCount(total_row_count)),
        row_count_(std::min(GetBlockRowCount(total_row_count), total_row_count - first_row_)),
        word_count_((row_count_ + 63) / 64),
        party_(party),
        receiver_(ChooseAddendReceiver(roles, hub, party, index)),
        is_redirected_(receiver_ != roles.ChooseReceiver(party, index)) {
    for (const int peer : {receiver_, GetOtherPeer()}) {
      if (ChooseAddendReceiver(roles, hub, peer, index) == party) senders_.push_back(peer);
    }
  }

  int GetReceiver() const { return receiver_; }
  const std::vector<int>& GetSenders() const { return senders_; }
  size_t GetMessageSize(const CircuitSchedule::Level& level) const {
    return GetPackedSize(row_count_, level.sum_count);
  }

  void LoadInputs(const CircuitSchedule::Layout& layout, std::span<const BooleanShares* const> inputs) {
    slots_ = std::make_unique_for_overwrite<uint64_t[]>(2 * word_count_ * layout.slot_count);
    std::fill_n(GetComponent(0, false), 4 * word_count_, 0);
    if (IsInPair(party_, 0)) std::fill_n(GetComponent(1, party_ != 0), word_count_, UINT64_MAX);
    auto slot = layout.input_slots.begin();
    for (const BooleanShares* input : inputs) {
      for (size_t plane = 0; plane < input->first.bit_width; ++plane, ++slot) {
        if (*slot == CircuitSchedule::kNoSlot) continue;
        std::copy_n(input->first.GetPlane(plane) + GetFirstWord(), word_count_, GetComponent(*slot, false));
        std::copy_n(input->second.GetPlane(plane) + GetFirstWord(), word_count_, GetComponent(*slot, true));
      }
    }
  }

  // Runs the level's gates, and writes this party's masked component of the AND gates to `message`.
  void StartLevel(const CircuitSchedule::Level& level, PartyShares<RandomStream> masks,
                  std::span<uint8_t> message) {
    RunXorGates(level.xor_gates, slots_.get(), word_count_);
    RunAndGates(level.and_gates, slots_.get(), row_count_, message.data());
    masks.first.substream = masks.second.substream = 2 * index_;
    XorKeystream(masks.first, message);
    XorKeystream(masks.second, message);
    if (std::ranges::count(senders_, GetOtherPeer()) == 0) {
      RandomStream stream = SelectComponent(masks, party_, GetPairOf(party_, GetOtherPeer()));
      ++stream.substream;
      std::vector<uint8_t> component(message.size());
      XorKeystream(stream, component);
      StoreResults(level, GetOtherPeer(), component);
      if (is_redirected_) XorKeystream(stream, message);
    }
    StoreResults(level, receiver_, message);
  }

  void ReceiveResults(const CircuitSchedule::Level& level, int sender, std::span<const uint8_t> message) {
    StoreResults(level, sender, message, /*accumulates=*/sender == receiver_);
  }

  void StoreOutputs(const CircuitSchedule::Layout& layout, BooleanShares& outputs) {
    RunXorGates(layout.levels.back().xor_gates, slots_.get(), word_count_);
    for (size_t plane = 0; plane < layout.output_slots.size(); ++plane) {
      const uint32_t slot = layout.output_slots[plane];
      std::copy_n(GetComponent(slot, false), word_count_, outputs.first.GetPlane(plane) + GetFirstWord());
      std::copy_n(GetComponent(slot, true), word_count_, outputs.second.GetPlane(plane) + GetFirstWord());
    }
    slots_.reset();
  }

 private:
  // Sets the component of the level's AND gates that this party shares with `peer`, or adds to it.
  void StoreResults(const CircuitSchedule::Level& level, int peer, std::span<const uint8_t> message,
                    bool accumulates = false) {
    BitReader reader(message);
    std::vector<uint64_t> addend(accumulates ? word_count_ : 0);
    for (const Instruction& gate : level.and_gates) {
      if (gate.result == CircuitSchedule::kNoSlot) continue;
      uint64_t* component = GetComponent(gate.result, peer == GetNextParty(party_));
      reader.ReadBits(accumulates ? addend.data() : component, row_count_);
      for (size_t i = 0; i < addend.size(); ++i) component[i] ^= addend[i];
    }
  }

  int GetOtherPeer() const { return GetThirdParty(party_, receiver_); }
  size_t GetFirstWord() const { return first_row_ / 64; }
  uint64_t* GetComponent(size_t slot, bool is_second) {
    return slots_.get() + (2 * slot + (is_second ? 1 : 0)) * word_count_;
  }

  size_t index_;
  size_t first_row_;
  size_t row_count_;
  size_t word_count_;
  int party_;
  int receiver_;
  bool is_redirected_;  // `receiver_` is not the next party of the ring
  std::vector<int> senders_;
  std::unique_ptr<uint64_t[]> slots_;
};

void SendLevel(ProtocolContext& context, const CircuitSchedule::Level& level,
               std::span<CircuitBlock> blocks) {
  std::array<size_t, kPartyCount> sizes{};
  std::vector<size_t> offsets;
  offsets.reserve(blocks.size());
  for (const CircuitBlock& block : blocks) {
    offsets.push_back(sizes[block.GetReceiver()]);
    sizes[block.GetReceiver()] += block.GetMessageSize(level);
  }
  std::array<std::span<uint8_t>, kPartyCount> messages;
  for (int peer = 0; peer < kPartyCount; ++peer) messages[peer] = context.ReserveBytes(peer, sizes[peer]);
  const PartyShares<RandomStream> masks = context.DrawStreams();
  context.RunInParallel(blocks.size(), [&](size_t i) {
    blocks[i].StartLevel(
        level, masks, messages[blocks[i].GetReceiver()].subspan(offsets[i], blocks[i].GetMessageSize(level)));
  });
}

void ReceiveLevel(ProtocolContext& context, const CircuitSchedule::Level& level,
                  std::span<CircuitBlock> blocks) {
  std::vector<std::array<std::span<const uint8_t>, kPartyCount>> messages(blocks.size());
  for (size_t i = 0; i < blocks.size(); ++i) {
    for (const int sender : blocks[i].GetSenders())
      messages[i][sender] = context.ReceiveBytes(sender, blocks[i].GetMessageSize(level));
  }
  context.RunInParallel(blocks.size(), [&](size_t i) {
    for (const int sender : blocks[i].GetSenders())
      blocks[i].ReceiveResults(level, sender, messages[i][sender]);
  });
}

const CircuitSchedule& GetSchedule(const Operation& operation) {
  return *std::get<operation::EvaluateCircuit>(operation.parameters).schedule;
}

}  // namespace

Protocol<BooleanShares> EvaluateSharedCircuit(ProtocolContext& context, const CircuitSchedule& schedule,
                                              std::span<const BooleanShares* const> inputs, size_t row_count,
                                              std::optional<int> hub) {
  const CircuitSchedule::Layout& layout = schedule.GetLayout();
  std::vector<CircuitBlock> blocks;
  while (blocks.size() * GetBlockRowCount(row_count) < row_count) {
    blocks.emplace_back(blocks.size(), row_count, context.GetParty(), context.GetRoles(), hub);
  }
  context.RunInParallel(blocks.size(), [&](size_t i) { blocks[i].LoadInputs(layout, inputs); });
  for (size_t level = 0; level + 1 < layout.levels.size(); ++level) {
    SendLevel(context, layout.levels[level], blocks);
    co_await context.AwaitRound();
    ReceiveLevel(context, layout.levels[level], blocks);
  }
  BooleanShares outputs{BitPlanes::MakeZeros(row_count, layout.output_slots.size()),
                        BitPlanes::MakeZeros(row_count, layout.output_slots.size())};
  context.RunInParallel(blocks.size(), [&](size_t i) { blocks[i].StoreOutputs(layout, outputs); });
  co_return outputs;
}

ProtocolCost DeclareCircuit(RoleAssignment roles, const CircuitSchedule& schedule, size_t row_count,
                            std::optional<int> hub) {
  const size_t block_row_count = GetBlockRowCount(row_count);
  const size_t full_block_count = row_count / block_row_count;
  const uint64_t full_size = schedule.GetMessageBytes(block_row_count);
  const uint64_t last_size = schedule.GetMessageBytes(row_count % block_row_count);
  ProtocolCost cost{.round_count = schedule.GetSumCounts().size()};
  for (int party = 0; party < kPartyCount; ++party) {
    cost.AddMessage(party, ChooseAddendReceiver(roles, hub, party, 0),
                    (full_block_count + 1) / 2 * full_size);
    cost.AddMessage(party, ChooseAddendReceiver(roles, hub, party, 1), full_block_count / 2 * full_size);
    cost.AddMessage(party, ChooseAddendReceiver(roles, hub, party, full_block_count), last_size);
  }
  return cost;
}

uint64_t EstimateCircuitBytes(const CircuitSchedule& schedule, size_t row_count) {
  const std::vector<uint32_t>& sum_counts = schedule.GetSumCounts();
  const size_t widest_level = sum_counts.empty() ? 0 : std::ranges::max(sum_counts);
  return 2 * GetPlaneBytes(row_count, schedule.GetCircuit().input_count + 2 * widest_level);
}

ProtocolCost CircuitKernel::DeclareCost(const OperationInstance& instance) const {
  const Operation& operation = instance.GetOperation();
  return DeclareCircuit(instance.roles, GetSchedule(operation), operation.shape.row_count,
                        std::get<Parameters>(operation.parameters).hub);
}

Protocol<Shares> CircuitKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                         Operands operands) const {
  std::vector<const BooleanShares*> inputs;
  inputs.reserve(operands.size());
  for (const Operand& operand : operands) inputs.push_back(&operand.GetShares<BitPlanes>());
  co_return co_await EvaluateSharedCircuit(context, GetSchedule(operation), inputs, operation.shape.row_count,
                                           std::get<Parameters>(operation.parameters).hub);
}

Shares CircuitKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                       Operands operands) const {
  BitPlanes inputs = BitPlanes::MakeZeros(operation.shape.row_count, 0);
  for (const Operand& operand : operands) AppendPlanes(inputs, operand.GetShares<BitPlanes>().first);
  return BooleanShares{EvaluateCircuitOnPlanes(GetSchedule(operation).GetCircuit(), inputs), {}};
}

bool CircuitKernel::IsRecomputable(const Operation& operation) const {
  return GetSchedule(operation).GetSumCounts().empty();
}

uint64_t CircuitKernel::EstimateTemporaryBytes(const OperationInstance& instance,
                                               const ProtocolCost& /*cost*/) const {
  const Operation& operation = instance.GetOperation();
  return EstimateCircuitBytes(GetSchedule(operation), operation.shape.row_count);
}

}  // namespace tercet
