#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <fstream>

#include "common/duckdb.h"

namespace tercet {
namespace {

TEST(ResultBatchTest, OutlivesItsDatabase) {
  std::optional<ResultBatch> batch;
  {
    DuckDbConnection connection{DuckDbDatabase()};
    batch = connection
                .StreamQuery(
                    "SELECT nullif(repeat('x', i), repeat('x', 70)), nullif(-i, -64)::DECIMAL(9,2) "
                    "FROM range(100) t(i)")
                .ReadBatch();
  }
  ASSERT_EQ(batch.value().GetRowCount(), 100);
  for (int row = 0; row < 100; ++row) {
    EXPECT_EQ(batch->GetColumn(0).GetValue(row), row == 70 ? SqlValue() : SqlValue(std::string(row, 'x')));
    EXPECT_EQ(batch->GetColumn(1).GetValue(row), row == 64 ? SqlValue() : SqlValue(BigInt(-100 * row)));
  }
}

// AddressSanitizer's allocator ends the process instead of returning null.
#ifndef __SANITIZE_ADDRESS__

uint64_t ReadDataBytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmData:") {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes << 10;
}

// Returns 0 if each read of 40 MB returned all rows or threw, and both happened.
int ReadStringsUnderDataLimits() {
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  bool has_failed = false;
  for (uint64_t headroom_mib = 8; headroom_mib < 1024; headroom_mib += 16) {
    DuckDbConnection connection{DuckDbDatabase({.thread_count = 1})};
    ResultStream stream = connection.StreamQuery("SELECT repeat('x', 20000) FROM range(2000)");
    const rlimit lowered_limit{ReadDataBytes() + (headroom_mib << 20), limit.rlim_max};
    setrlimit(RLIMIT_DATA, &lowered_limit);
    try {
      size_t byte_count = 0;
      while (const std::optional<ResultBatch> batch = stream.ReadBatch()) {
        for (size_t row = 0; row < batch->GetRowCount(); ++row)
          byte_count += batch->GetColumn(0).GetString(row).size();
      }
      return has_failed && byte_count == 40'000'000 ? 0 : 1;
    } catch (const std::bad_alloc&) {
      has_failed = true;
    } catch (const DuckDbError& error) {
      if (error.GetKind() != DuckDbErrorKind::kOutOfMemory) return 2;
      has_failed = true;
    }
    setrlimit(RLIMIT_DATA, &limit);
  }
  return 3;
}

TEST(ResultBatchDeathTest, RefusedAllocationThrows) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(ReadStringsUnderDataLimits()), testing::ExitedWithCode(0), "");
}

#endif

}  // namespace
}  // namespace tercet
