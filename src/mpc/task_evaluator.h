// Evaluates one task, a (stage, partition), at one party. It does no I/O:
//
//   TaskEvaluator evaluator(program, std::move(task));
//   RoundMessages received;
//   while (std::optional<RoundMessages> sent = evaluator.RunRound(std::move(received))) {
//     ... send sent->previous and sent->next, then fill `received` with both peers' messages ...
//   }
//   std::vector<Shares> exports = evaluator.TakeExports();
//
// All three parties run the same number of rounds, possibly none. A message may be empty.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "mpc/program.h"
#include "mpc/shares.h"
#include "mpc/vectors/random_stream.h"

namespace tercet {

// Calls `body(i)` for each i in [0, count), possibly concurrently, and returns after the last call.
using ParallelFor = std::function<void(size_t count, const std::function<void(size_t)>& body)>;

// The messages to or from GetPreviousParty(party) and GetNextParty(party).
struct RoundMessages {
  ShareMessage previous;
  ShareMessage next;
};

struct TaskDefinition {
  size_t stage = 0;
  size_t partition = 0;
  int party = 0;
  PairKey previous_key{};  // equals the previous party's next_key
  PairKey next_key{};
  // Returns the shares of Stage::inputs[input_index]. RunRound calls it once per input, when the input is
  // first needed, so the caller can keep inputs in their compact wire form until then.
  std::function<Shares(size_t input_index)> load_input;
  ParallelFor parallel_for;  // optional
};

struct TaskStatistics {
  uint64_t round_count = 0;
  uint64_t bytes_to_previous = 0;
  uint64_t bytes_to_next = 0;
};

// Not thread-safe, but successive calls may come from different threads. May be destroyed at any round.
class TaskEvaluator {
 public:
  // `program` must outlive the evaluator.
  TaskEvaluator(const Program& program, TaskDefinition task);
  ~TaskEvaluator();

  // Consumes the peers' messages of the last round (empty in the first call) and computes until every
  // running operation waits for a peer. Returns the messages to send, or nothing once the task is complete.
  // Throws EnvironmentError if a message has the wrong size; the evaluator is then unusable.
  std::optional<RoundMessages> RunRound(RoundMessages received);

  // The shares of Stage::exports. Call it once, after the task is complete.
  std::vector<Shares> TakeExports();
  const TaskStatistics& GetStatistics() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tercet
