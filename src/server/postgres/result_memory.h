// A limit on the results that all sessions of a process keep in open portals.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace tercet::postgres {

// Must outlive its reservations. Thread-safe.
class ResultMemory {
 public:
  explicit ResultMemory(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Counts `byte_count` until the result is destroyed. Throws PostgresError above the limit.
  std::shared_ptr<void> ReserveBytes(size_t byte_count);

 private:
  const size_t max_byte_count_;
  std::atomic<size_t> byte_count_ = 0;
};

ResultMemory& GetProcessResultMemory();

}  // namespace tercet::postgres
