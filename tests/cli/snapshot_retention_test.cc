#include "cli/user/snapshot_retention.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tercet {
namespace {

using ::testing::ElementsAre;

constexpr int64_t kDay = 86'400;

// North added `loans` on days 1 to 4 and `trades` on days 5 and 6, and south `loans` on day 7. Today is
// day 10.
std::vector<uint64_t> ListExpiredVersions(const RetentionRule& rule, const std::string& table = "") {
  std::vector<SnapshotInfo> snapshots;
  for (int64_t day = 1; day <= 7; ++day) {
    snapshots.push_back({.version = static_cast<uint64_t>(day),
                         .table = day == 5 || day == 6 ? "trades" : "loans",
                         .owner = day == 7 ? "south" : "north",
                         .unix_time = day * kDay});
  }
  std::vector<uint64_t> versions;
  for (const SnapshotInfo& snapshot : ListExpiredSnapshots(snapshots, "north", table, rule, 10 * kDay)) {
    versions.push_back(snapshot.version);
  }
  return versions;
}

TEST(SnapshotRetentionTest, CountsEachTableOfTheOwnerSeparately) {
  EXPECT_THAT(ListExpiredVersions({.kept_count = 1}), ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(ListExpiredVersions({.kept_count = 3}), ElementsAre(1));
  EXPECT_THAT(ListExpiredVersions({.kept_count = 1}, "trades"), ElementsAre(5));
}

TEST(SnapshotRetentionTest, KeepsWhatEitherLimitKeepsAndAlwaysTheNewest) {
  EXPECT_THAT(ListExpiredVersions({.kept_days = 8}), ElementsAre(1, 2));
  EXPECT_THAT(ListExpiredVersions({.kept_count = 3, .kept_days = 8}), ElementsAre(1));
  EXPECT_THAT(ListExpiredVersions({.kept_count = 0, .kept_days = 1}), ElementsAre(1, 2, 3, 5));
}

}  // namespace
}  // namespace tercet
