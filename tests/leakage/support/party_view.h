// Samples what one computing party sees of a program.
//
// A share looks uniform by itself even if the receiver can unmask it. The sampler therefore fixes everything
// that the observer knows in advance, its two pairwise keys and its shares of the inputs, and varies only the
// third key. A value that the observer could unmask is then a constant, and differs between two data sets.
#pragma once

#include <functional>

#include "tests/leakage/support/two_sample_tests.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {

struct ViewOptions {
  int observer = 0;           // a party
  bool is_recipient = false;  // the observer also receives all parties' shares of the outputs
  // Plants a leak: the observer knows the third key, so masks and shuffles hide nothing.
  bool knows_third_key = false;
  // Plants a leak: returns a further field of the view in each run.
  std::function<ShareMessage(const HarnessResult& result)> make_leaked_field;
};

// Describes a dependence of the observer's view on which inputs are used. The view consists of its shares of
// the inputs and of the outputs, and of every message that it receives or sends. The inputs that the
// observer supplies must be equal.
std::optional<std::string> FindViewDifference(const Program& program, const InputProvider& first_inputs,
                                              const InputProvider& second_inputs, const ViewOptions& options);

// Expects equal views of `observer` for pseudorandom and for zero inputs of the other organizations, and
// different views if it knows the third key. `program` has no permutation input.
void ExpectViewIndependentOfInputs(const Program& program, int observer);

}  // namespace tercet
