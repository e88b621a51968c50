#include "server/failover/disk_state.h"

#include <gtest/gtest.h>

#include "common/files.h"

namespace tercet {
namespace {

constexpr DiskState kEmptyDisk{.is_version_known = true};
constexpr DiskState kVersionedDisk{.version = {1, 1}, .is_version_known = true, .ledger_bytes = 1};

TEST(DiskStateTest, StaysOutdatedAcrossRestartsUntilThePeerIsNoNewer) {
  const TemporaryDirectory directory;
  DiskStateStore(directory.GetPath()).CompareWithPeer(kVersionedDisk);
  EXPECT_TRUE(DiskStateStore(directory.GetPath()).IsOutdated());
  DiskStateStore(directory.GetPath()).CompareWithPeer(kEmptyDisk);
  EXPECT_FALSE(DiskStateStore(directory.GetPath()).IsOutdated());
}

TEST(DiskStateTest, DiskWithoutVersionsLiesBetweenAnEmptyAndAVersionedOne) {
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "egress.ledger", "line");
  const DiskState state = DiskStateStore(directory.GetPath()).GetState();
  EXPECT_TRUE(state.IsNewerThan(kEmptyDisk));
  EXPECT_TRUE(kVersionedDisk.IsNewerThan(state));
  EXPECT_FALSE(state.IsNewerThan(state));
  EXPECT_FALSE(state.HasSameWrites(state));
}

TEST(DiskStateTest, CorruptVersionDoesNotMakeAnOlderDiskWin) {
  const TemporaryDirectory directory;
  WriteFileAtomically(directory.GetPath() / "egress.ledger", "line");
  DiskStateStore(directory.GetPath()).StoreVersion({2, 1});
  const std::string content = ReadFile(directory.GetPath() / "state_version");
  for (size_t index = 0; index < content.size(); ++index) {
    std::string damaged = content;
    damaged[index] ^= 1;
    WriteFileAtomically(directory.GetPath() / "state_version", damaged);
    const DiskState state = DiskStateStore(directory.GetPath()).GetState();
    EXPECT_FALSE(kVersionedDisk.IsNewerThan(state) || kVersionedDisk.HasSameWrites(state)) << index;
    EXPECT_TRUE(state.IsNewerThan(kEmptyDisk)) << index;
  }
}

TEST(DiskStateTest, CoordinatorWithoutVotersSupersedesItsFormerStandby) {
  const TemporaryDirectory directory;
  DiskStateStore(directory.GetPath()).StoreVersion(kVersionedDisk.version);
  SupersedeFormerStandby(directory.GetPath());
  EXPECT_TRUE(DiskStateStore(directory.GetPath()).GetState().IsNewerThan(kVersionedDisk));
}

}  // namespace
}  // namespace tercet
