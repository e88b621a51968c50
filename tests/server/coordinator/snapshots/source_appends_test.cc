#include "server/coordinator/snapshots/source_appends.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

using namespace std::chrono_literals;

TEST(SourceAppendsTest, RetryWindowExcludesTheNextNightAndAppendsThatCannotRepeatRows) {
  const SourceAppend earlier{.row_count = 100, .unix_seconds = 1'800'000'000};
  const auto start_time = std::chrono::system_clock::from_time_t(earlier.unix_seconds);
  EXPECT_TRUE(IsWithinRetryWindow(earlier, "", 7, start_time + 11h));
  EXPECT_TRUE(IsWithinRetryWindow(earlier, "", 7, start_time - 1min));
  EXPECT_FALSE(IsWithinRetryWindow(earlier, "", 7, start_time + 12h));
  EXPECT_FALSE(IsWithinRetryWindow(earlier, "2027-01-15", 7, start_time));
  EXPECT_FALSE(IsWithinRetryWindow(earlier, "", 0, start_time));
  EXPECT_FALSE(IsWithinRetryWindow({.unix_seconds = earlier.unix_seconds}, "", 7, start_time));
}

}  // namespace
}  // namespace tercet
