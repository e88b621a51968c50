// Seeded mutation tests of parsers.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace tercet {

// Calls `parse` on mutations of `valid_inputs`: changed, inserted, deleted, repeated and spliced bytes,
// extreme integers, and truncations. `parse` returns whether it accepted its input. The test fails if it
// throws, or if it rejects one of `valid_inputs` or none of the mutations.
// The variable TERCET_MUTATION_COUNT replaces the default of 3,000.
void RunMutationTest(const std::vector<std::string>& valid_inputs,
                     const std::function<bool(const std::string&)>& parse);

// Whether `function` returns rather than throws Error.
template <typename Error, typename Function>
bool IsAccepted(const Function& function) {
  try {
    function();
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace tercet
