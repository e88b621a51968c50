// How long the plan search of each query may take. Every node compiles a batch before it starts, so a trial
// must promise to save more time on the links than it takes.
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// In units of Trial::work.
inline constexpr uint64_t kMaxQueryWork = 800'000;
inline constexpr uint64_t kMaxBatchWork = 3'000'000;

// The budget of each query of a batch whose first trials send `byte_counts`.
std::vector<uint64_t> DivideWorkBudget(const std::vector<uint64_t>& byte_counts, const Network& network);

}  // namespace tercet
