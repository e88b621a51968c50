// The only type in which src/mpc hands out bytes for another party or for a checkpoint.
#pragma once

#include <cstdint>
#include <vector>

namespace tercet {

// Secret shares, masked values or seeds: independent of the data for the party that they are meant for.
struct ShareMessage {
  std::vector<uint8_t> bytes;

  bool operator==(const ShareMessage&) const = default;
};

}  // namespace tercet
