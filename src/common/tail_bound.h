// Upper bounds on sums of independent random variables.
#pragma once

#include <cmath>
#include <numbers>

namespace tercet {

// An integer that a sum of independent terms in [0, `max_term`] with the expected value `mean` exceeds with
// probability below 2^-`security_bits`, by Bernstein's inequality. It needs only correctly rounded
// operations, so all machines agree.
inline double ComputeTailBound(double mean, double security_bits, double max_term = 1) {
  const double exponent = std::numbers::ln2 * security_bits * max_term;
  return std::ceil(mean + exponent / 3 + std::sqrt(exponent * (exponent / 9 + 2 * mean)));
}

}  // namespace tercet
