// Which computing party knows each value of a graph: its own inputs, and what depends only on those and on
// constants.
#pragma once

#include <span>
#include <vector>

#include "mpc/operation.h"

namespace tercet {

// Who knows a value, besides the party indexes.
inline constexpr int kEveryone = -1;
inline constexpr int kNobody = -2;

// One entry per operation. `knowing_parties` is the result for a prefix of `operations`.
std::vector<int> FindKnowingParties(std::span<const Operation> operations,
                                    std::vector<int> knowing_parties = {});

// Whether a party that knows `operation` holds all its nonzero components, as it does for its inputs.
bool IsSharedByKnowingParty(const Operation& operation);

}  // namespace tercet
