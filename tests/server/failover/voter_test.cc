#include "server/failover/voter.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kNoLease{0};

// Voter 0, whose peers know nothing that its disk lacks.
struct CaughtUpVoter : Voter {
  CaughtUpVoter(const TemporaryDirectory& directory, std::chrono::milliseconds lease_duration)
      : Voter(directory.GetPath(), lease_duration) {
    EXPECT_TRUE(CatchUp({std::nullopt, VoterState{}, VoterState{}}));
  }
};

TEST(VoterTest, PromisesEachTermOnceAndRejectsLowerTermsAfterARestart) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(CaughtUpVoter(directory, kNoLease).PromiseTerm(2).is_granted);
  CaughtUpVoter voter(directory, kNoLease);
  EXPECT_FALSE(voter.PromiseTerm(2).is_granted);
  EXPECT_FALSE(voter.AcceptRecord({.term = 1}).is_granted);
  EXPECT_TRUE(voter.AcceptRecord({.term = 2}).is_granted);
}

TEST(VoterTest, DelayedRenewalDoesNotMakeAStaleMirrorEligible) {
  const TemporaryDirectory directory;
  CaughtUpVoter voter(directory, kNoLease);
  voter.AcceptRecord({.term = 1, .sequence_number = 2, .is_mirror_current = false});
  voter.AcceptRecord({.term = 1, .sequence_number = 1, .is_mirror_current = true});
  EXPECT_FALSE(CaughtUpVoter(directory, kNoLease).PromiseTerm(2).state.record.IsEligible(1));
}

TEST(VoterTest, HonorsALeaseThatItsPreviousProcessMayHaveGranted) {
  const TemporaryDirectory directory;
  CaughtUpVoter voter(directory, std::chrono::hours(1));
  EXPECT_FALSE(voter.PollState().is_granted);
  EXPECT_FALSE(voter.PromiseTerm(2).is_granted);
  EXPECT_TRUE(voter.AcceptRecord({.term = 1}).is_granted);
}

TEST(VoterTest, EndsOnlyTheInheritedLeaseEarly) {
  const TemporaryDirectory directory;
  CaughtUpVoter voter(directory, std::chrono::hours(1));
  voter.EndInheritedLease();
  EXPECT_TRUE(voter.PromiseTerm(1).is_granted);
  EXPECT_TRUE(voter.AcceptRecord({.term = 1}).has_granted_lease);
  voter.EndInheritedLease();
  EXPECT_FALSE(voter.PromiseTerm(2).is_granted);
}

TEST(VoterTest, GrantsNothingUntilItHasReadBothPeers) {
  const TemporaryDirectory directory;
  const VoterState stale{1, {.term = 1, .sequence_number = 1, .holder = 1, .is_mirror_current = true}};
  const VoterState latest{2, {.term = 1, .sequence_number = 2, .holder = 1}};
  Voter voter(directory.GetPath(), kNoLease);
  EXPECT_FALSE(voter.CatchUp({std::nullopt, std::nullopt, stale}));
  EXPECT_FALSE(voter.PollState().is_granted);
  EXPECT_FALSE(voter.PromiseTerm(3).is_granted);
  EXPECT_FALSE(voter.AcceptRecord({.term = 3}).is_granted);

  EXPECT_TRUE(voter.CatchUp({std::nullopt, latest, stale}));
  EXPECT_FALSE(voter.PromiseTerm(2).is_granted);
  const Vote vote = voter.PromiseTerm(3);
  EXPECT_TRUE(vote.is_granted);
  EXPECT_EQ(vote.state.record, latest.record);
}

TEST(VoterTest, OnePeerSufficesOnlyWithTheSameExclusionOfTheThird) {
  const TemporaryDirectory directory;
  const auto catch_up = [&](const VoterState& peer) {
    return Voter(directory.GetPath(), kNoLease).CatchUp({std::nullopt, peer, std::nullopt});
  };
  const ElectionRecord record{.term = 1, .sequence_number = 1, .exclusion = {2, 1}};
  EXPECT_FALSE(catch_up({1, record}));
  CaughtUpVoter(directory, kNoLease).AcceptRecord(record);
  EXPECT_FALSE(catch_up({2, record}));
  EXPECT_FALSE(catch_up({1, {.term = 1, .sequence_number = 2, .exclusion = {2, 1, /*is_ending=*/true}}}));
  EXPECT_FALSE(catch_up({1, {.term = 1, .sequence_number = 4, .exclusion = {2, 4}}}));
  EXPECT_FALSE(
      Voter(directory.GetPath(), kNoLease).CatchUp({std::nullopt, std::nullopt, VoterState{1, record}}));
  EXPECT_TRUE(catch_up({1, {.term = 1, .sequence_number = 2, .exclusion = {2, 1}}}));
}

}  // namespace
}  // namespace tercet
