#include "plan/canonical_plan.h"

#include <gtest/gtest.h>

#include "plan/plan_rewriting.h"
#include "tests/compiler/support/plan_checker.h"

namespace tercet {
namespace {

// The fingerprint of the outputs `column_indexes` of the optimized `sql`.
std::string FingerprintColumns(const std::string& sql, const std::vector<size_t>& column_indexes) {
  const PlanPtr plan = GetPlanChecker("clinics").Optimize(sql).root;
  std::vector<ColumnId> columns;
  columns.reserve(column_indexes.size());
  for (const size_t index : column_indexes) columns.push_back(plan->columns.at(index).id);
  return GetFingerprint(Canonicalize(PruneColumns(plan, columns)));
}

TEST(CanonicalPlanTest, GivesOneFingerprintToTheSameMeasureOfTwoQueries) {
  EXPECT_EQ(
      FingerprintColumns("SELECT patient_id, sum(cost * severity), count(*) FROM visits JOIN diagnoses ON "
                         "code = diagnosis WHERE days > 0 AND is_urgent GROUP BY site, patient_id",
                         {0, 1}),
      FingerprintColumns(
          "SELECT min(admitted), sum(weighted), patient_id FROM (SELECT *, severity * cost AS weighted FROM "
          "diagnoses, visits WHERE is_urgent AND diagnosis = code) WHERE 0 < days GROUP BY patient_id, site",
          {2, 1}));
}

TEST(CanonicalPlanTest, TellsApartFiltersAndOutputOrders) {
  const std::string sql = "SELECT days, visit_id FROM visits WHERE days > 1";
  EXPECT_NE(FingerprintColumns(sql, {0, 1}), FingerprintColumns(sql, {1, 0}));
  EXPECT_NE(FingerprintColumns(sql, {0}), FingerprintColumns(sql + "0", {0}));
}

TEST(CanonicalPlanTest, PrunesSharedNodeToTheNeedsOfAllParents) {
  const PlanPtr shared =
      MakeNode(Scan{"t", {0, 1, 2}}, {}, {{0, kBigintType}, {1, kBigintType}, {2, kBigintType}});
  const PlanPtr join = MakeJoin(JoinType::kInner, SelectColumns(shared, {0}), SelectColumns(shared, {1, 2}),
                                MakeBoolean(true));
  const PlanPtr pruned = PruneColumns(join, {0, 2});
  const PlanPtr& scan = pruned->inputs[0]->inputs[0];
  EXPECT_EQ(scan, pruned->inputs[1]->inputs[0]);
  EXPECT_EQ(GetColumns(scan), (ColumnSet{0, 2}));
}

}  // namespace
}  // namespace tercet
