// Identifiers that never repeat, whatever a disk holds (I11).
#pragma once

#include <cstdint>
#include <span>

#include "common/crypto.h"

namespace tercet {

// Never zero, which stands for "none".
inline uint64_t GenerateRandomId() {
  uint64_t id = 0;
  while (id == 0) FillRandomBytes(std::as_writable_bytes(std::span(&id, 1)));
  return id;
}

}  // namespace tercet
