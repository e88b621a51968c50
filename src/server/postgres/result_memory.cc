#include "server/postgres/result_memory.h"

#include <fmt/format.h>

#include "server/postgres/error.h"

namespace tercet::postgres {

std::shared_ptr<void> ResultMemory::ReserveBytes(size_t byte_count) {
  const size_t total_byte_count = byte_count_ += byte_count;
  std::shared_ptr<void> reservation(this, [this, byte_count](void*) { byte_count_ -= byte_count; });
  if (total_byte_count <= max_byte_count_) return reservation;
  throw PostgresError(
      sqlstate::kLimitExceeded,
      fmt::format("the open cursors of all sessions would keep more than {} MiB; close cursors, or "
                  "fetch all rows at once",
                  max_byte_count_ >> 20));
}

ResultMemory& GetProcessResultMemory() {
  static ResultMemory memory(size_t{1} << 30);
  return memory;
}

}  // namespace tercet::postgres
