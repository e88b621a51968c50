// The delay and the bandwidth of an emulated link.
#pragma once

#include <chrono>

namespace tercet {

// Of each direction of each pair of organizations.
struct LinkShape {
  std::chrono::microseconds delay{0};
  double bytes_per_second = 0;  // 0: unlimited

  bool operator==(const LinkShape&) const = default;
};

}  // namespace tercet
