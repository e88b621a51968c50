// Runs a whole Program with all three parties in this process.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "mpc/clear_column.h"
#include "mpc/program.h"
#include "mpc/task_evaluator.h"

namespace tercet {

template <typename Element>
using PerParty = std::array<Element, kPartyCount>;

// Returns one partition of an input, as ShareInput expects it. `input` has the row count and bit width.
using InputProvider = std::function<ClearColumn(size_t input_id, size_t partition, const Operation& input)>;

struct TappedMessage {
  size_t stage = 0;
  size_t partition = 0;
  uint64_t round = 0;
  int sender = 0;
  int receiver = 0;
  const ShareMessage* message = nullptr;
};

struct HarnessOptions {
  uint64_t seed = 1;                              // of the pairwise keys
  std::function<void(const TappedMessage&)> tap;  // sees every protocol message
  ParallelFor parallel_for;
  // Optional. May change the keys of a task, indexed by pair.
  std::function<void(PerParty<PairKey>& keys)> edit_keys;
  // Optional. May change the shares of a supplied input, as the parties have decoded them.
  std::function<void(const Operation& input, size_t partition, PerParty<Shares>& shares)> edit_input_shares;
};

struct HarnessResult {
  std::vector<ClearColumn> outputs;             // one per Program::outputs
  std::vector<PerParty<Shares>> output_shares;  // likewise
  ProgramCost cost;                             // measured
};

HarnessResult RunProgram(const Program& program, const InputProvider& provide_input,
                         const HarnessOptions& options = {});

// A column of `bit_width` bits that holds `values`, which may be negative.
ClearColumn MakeColumn(const std::vector<BigInt>& values, size_t bit_width);
std::vector<BigInt> GetColumnValues(const ClearColumn& column);

}  // namespace tercet
