// What a protocol sees of its task: its party, messages, randomness and rounds.
#pragma once

#include <array>
#include <coroutine>
#include <cstdint>
#include <span>
#include <vector>

#include "mpc/protocols/protocol.h"
#include "mpc/protocols/roles.h"
#include "mpc/task_evaluator.h"
#include "mpc/vectors/bit_packing.h"

namespace tercet {

// The messages of a task's current round, indexed by peer. They need no framing: all parties run the
// operations in the same order, so payloads are read in the order in which they were written.
struct RoundBuffers {
  std::array<std::vector<uint8_t>, kPartyCount> outgoing;
  std::array<MessageReader, kPartyCount> incoming;
};

// One per running operation. All three parties make the same sequence of DrawStream and AwaitRound calls.
class ProtocolContext {
 public:
  ProtocolContext(const TaskDefinition& task, RoundBuffers& buffers, ValueId operation, size_t role_shift)
      : task_(task), buffers_(buffers), operation_(operation), role_shift_(role_shift) {}

  int GetParty() const { return task_.party; }
  size_t GetPartition() const { return task_.partition; }
  RoleAssignment GetRoles() const { return {operation_, task_.partition, role_shift_}; }

  // A new stream under the key of `pair`, or nothing at the party outside the pair.
  std::optional<RandomStream> DrawStream(int pair) {
    const uint32_t step = step_count_++;
    if (!IsInPair(task_.party, pair)) return std::nullopt;
    return RandomStream{pair == task_.party ? task_.previous_key : task_.next_key, operation_, step};
  }
  // New streams of this party's two pairs.
  PartyShares<RandomStream> DrawStreams() {
    const uint32_t step = step_count_++;
    return {{task_.previous_key, operation_, step}, {task_.next_key, operation_, step}};
  }

  // The result is valid until the next message to `receiver` is written.
  std::span<uint8_t> ReserveBytes(int receiver, size_t size) {
    return ExtendBuffer(buffers_.outgoing[receiver], size);
  }
  // The result is valid until the next AwaitRound.
  std::span<const uint8_t> ReceiveBytes(int sender, size_t size) {
    return buffers_.incoming[sender].ReadBytes(size);
  }

  template <typename Vector>
  void SendVector(int receiver, const Vector& vector) {
    AppendPacked(buffers_.outgoing[receiver], vector);
  }
  template <typename Vector>
  Vector ReceiveVector(int sender, size_t row_count, size_t bit_width) {
    return buffers_.incoming[sender].ReadVector<Vector>(row_count, bit_width);
  }

  // Suspends the protocol until the messages that were written have been delivered.
  auto AwaitRound() {
    struct Awaiter : std::suspend_always {
      std::coroutine_handle<>* suspended;
      void await_suspend(std::coroutine_handle<> handle) const { *suspended = handle; }
    };
    return Awaiter{{}, &suspended_};
  }
  void ResumeProtocol() const { suspended_.resume(); }

  void RunInParallel(size_t count, const std::function<void(size_t)>& body) const {
    if (count > 1 && task_.parallel_for) return task_.parallel_for(count, body);
    for (size_t i = 0; i < count; ++i) body(i);
  }

 private:
  const TaskDefinition& task_;
  RoundBuffers& buffers_;
  ValueId operation_;
  size_t role_shift_;
  uint32_t step_count_ = 0;
  std::coroutine_handle<> suspended_;
};

}  // namespace tercet
