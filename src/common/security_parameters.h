// The statistical security of everything that may fail by chance: hash collisions, padded capacities and
// samples.
#pragma once

namespace tercet {

// Each kind of failure has a probability below 2^-kStatisticalSecurityBits in one batch or snapshot.
inline constexpr int kStatisticalSecurityBits = 40;

// The part of that probability for one secret table, by the union bound over a batch of up to 2^10 tables.
inline constexpr int kTableSecurityBits = kStatisticalSecurityBits + 10;

}  // namespace tercet
