#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

TEST(SweepJoinTest, SumsMatchesOfInequality) {
  const std::string sql =
      "SELECT diagnosis, count(*), sum(cost * dose), max(dose) FROM visits JOIN prescriptions ON "
      "issued <= admitted GROUP BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(Filter(Filter(Window([Union(Aggregate(visits), Aggregate(prescriptions))]))))");
  EXPECT_EQ(OptimizeToOutline(sql, {"preaggregate"}), "Aggregate(InnerJoin([visits], [prescriptions]))");
}

TEST(SweepJoinTest, SweepsWithinEquiJoinKey) {
  const std::string sql =
      "SELECT r.patient_id, count(*), min(days) FROM visits v JOIN prescriptions r ON v.patient_id "
      "= r.patient_id AND issued > admitted GROUP BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(Filter(Filter(Window([Union(Aggregate(visits), "
            "Filter(Aggregate(prescriptions)))]))))");
}

TEST(SweepJoinTest, SubtractsIntervalsThatEnded) {
  const std::string sql =
      "SELECT drug, count(*), sum(cost) FROM visits JOIN prescriptions ON issued >= admitted AND "
      "issued < admitted + days GROUP BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(Filter(Filter(Window([Union(Aggregate(prescriptions), Filter(Aggregate(visits)), "
            "Filter(Aggregate(visits)))]))))");
}

TEST(SweepJoinTest, CopiesProbeRowsPerSmallDomainKey) {
  const std::string sql =
      "SELECT diagnosis, drug, count(*) FROM visits JOIN prescriptions ON issued < admitted GROUP "
      "BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(Filter(Filter(Window([Union(InnerJoin(Aggregate(visits), Values), "
            "Aggregate(prescriptions))]))))");
}

TEST(SweepJoinTest, KeepsUnmatchedRowsOfLeftJoin) {
  const std::string sql =
      "SELECT admitted, count(*), count(drug), sum(dose) FROM visits LEFT JOIN prescriptions ON "
      "issued < admitted GROUP BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(Filter(Window([Union(Aggregate(visits), Aggregate(prescriptions))])))");
}

TEST(SweepJoinTest, LeavesExistenceInIntervalToTheBandJoin) {
  const std::string sql =
      "SELECT drug, issued FROM prescriptions WHERE NOT EXISTS (FROM visits WHERE issued BETWEEN "
      "admitted AND admitted + days)";
  EXPECT_EQ(OptimizeToOutline(sql), "AntiJoin([prescriptions], [Aggregate(visits)])");
}

TEST(SweepJoinTest, SortsTwiceForIntervalOfProbeRow) {
  const std::string sql =
      "SELECT drug, max(cost) FROM visits JOIN prescriptions ON issued BETWEEN admitted AND admitted + days "
      "GROUP BY ALL";
  EXPECT_THAT(OptimizeToOutline(sql), ::testing::ContainsRegex("Window.*Window"));
}

TEST(SweepJoinTest, KeepsOneTotalPerOwnerForResidual) {
  const std::string sql =
      "SELECT count(*) FROM visits a JOIN visits b ON a.site <> b.site AND abs(a.admitted - b.admitted) < 9";
  EXPECT_THAT(OptimizeToOutline(sql), ::testing::HasSubstr("Window"));
}

TEST(SweepJoinTest, SkipsMaximaOfBothSidesOverInterval) {
  const std::string sql =
      "SELECT max(dose), max(cost) FROM visits JOIN prescriptions ON issued BETWEEN admitted AND admitted + "
      "days";
  EXPECT_THAT(OptimizeToOutline(sql), ::testing::Not(::testing::HasSubstr("Window")));
}

TEST(SweepJoinTest, SkipsUniqueSide) {
  const std::string sql =
      "SELECT count(*) FROM visits v JOIN patients p ON v.patient_id = p.patient_id AND cost < "
      "birth_year";
  EXPECT_EQ(OptimizeToOutline(sql), "Aggregate(InnerJoin([Aggregate(visits)], [patients]))");
}

}  // namespace
}  // namespace tercet
