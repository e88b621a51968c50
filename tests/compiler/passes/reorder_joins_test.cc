#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

TEST(ReorderJoinsTest, JoinsPublicTableAtTheOwners) {
  const std::string sql =
      "SELECT region, sum(severity) FROM visits v JOIN patients p USING (patient_id) JOIN diagnoses"
      " ON code = diagnosis GROUP BY region";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin([Aggregate(InnerJoin(visits, diagnoses))], [patients]))");
  EXPECT_EQ(OptimizeToOutline(sql, {"reorder_joins"}),
            "Aggregate(InnerJoin(InnerJoin([Aggregate(visits)], [patients]), [diagnoses]))");
}

TEST(ReorderJoinsTest, JoinsTablesOfOneOwnerFirst) {
  const std::string sql =
      "SELECT parent.region, count(*) FROM visits v JOIN patients p USING (patient_id) JOIN "
      "patients parent ON parent.patient_id = p.parent_id GROUP BY ALL";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin([Aggregate(visits)], [InnerJoin(patients, patients)]))");
}

TEST(ReorderJoinsTest, MovesPublicJoinBelowLeftJoin) {
  const std::string sql =
      "SELECT region, sum(severity) FROM visits LEFT JOIN patients USING (patient_id) JOIN "
      "diagnoses ON code = diagnosis GROUP BY region";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(LeftJoin([Aggregate(InnerJoin(visits, diagnoses))], [patients]))");
}

TEST(ReorderJoinsTest, MovesSameOwnerAntiJoinBelowSecretJoin) {
  const std::string sql =
      "SELECT count(*) FROM visits v JOIN patients p USING (patient_id) WHERE NOT EXISTS (FROM "
      "visits w WHERE w.site = v.site AND w.patient_id = v.patient_id AND w.days > 5)";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin([Aggregate(AntiJoin(visits, Filter(visits)))], [patients]))");
}

TEST(ReorderJoinsTest, PrefersPublicLookupToPublicJoinThatRepeatsRows) {
  const std::string sql =
      "SELECT count(*) FROM patients p, visits v, diagnoses d WHERE p.patient_id = v.patient_id AND"
      " code = diagnosis AND severity < parent_id";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin([Aggregate(InnerJoin(visits, diagnoses))], [patients]))");
}

TEST(ReorderJoinsTest, AvoidsCrossProduct) {
  const std::string sql =
      "SELECT count(*) FROM visits v, prescriptions r, patients p WHERE v.patient_id = p.patient_id"
      " AND r.patient_id = p.patient_id";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin([Aggregate(visits)], InnerJoin(Aggregate([Aggregate(prescriptions)]), "
            "[patients])))");
}

TEST(ReorderJoinsTest, KeepsPublicJoinOnPaddedColumnAboveLeftJoin) {
  const std::string sql =
      "SELECT count(*) FROM patients LEFT JOIN visits USING (patient_id) JOIN diagnoses ON code = "
      "coalesce(diagnosis, 'unseen')";
  EXPECT_EQ(OptimizeToOutline(sql),
            "Aggregate(InnerJoin(LeftJoin([patients], Aggregate([Aggregate(visits)])), [diagnoses]))");
}

}  // namespace
}  // namespace tercet
