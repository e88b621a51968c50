// The passes fetch_columns_late and push_lookups.
#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

void ExpectRewrite(const std::string& pass, const std::string& sql, const std::string& expected) {
  EXPECT_EQ(OptimizeToOutline(sql), expected);
  EXPECT_NE(OptimizeToOutline(sql, {pass}), expected);
}

void ExpectNoRewrite(const std::string& pass, const std::string& sql) {
  EXPECT_EQ(OptimizeToOutline(sql), OptimizeToOutline(sql, {pass}));
}

TEST(FetchColumnsLateTest, MovesLeftJoinAboveLimit) {
  ExpectRewrite("fetch_columns_late",
                "SELECT v.patient_id, name, total FROM (SELECT patient_id, sum(cost) AS total FROM visits "
                "GROUP BY 1) v "
                "LEFT JOIN patients p ON p.patient_id = v.patient_id ORDER BY total DESC LIMIT 3",
                "LeftJoin(Limit(Aggregate([Aggregate(visits)])), [patients])");
}

TEST(FetchColumnsLateTest, RemovesNameFromGroupsBelowRankFilter) {
  ExpectRewrite(
      "fetch_columns_late",
      "SELECT name, sum(cost) FROM visits JOIN patients p USING (patient_id) GROUP BY "
      "p.patient_id, name, region "
      "QUALIFY row_number() OVER (PARTITION BY region ORDER BY sum(cost), p.patient_id) = 1",
      "LeftJoin(Filter(Window(InnerJoin(Aggregate([Aggregate(visits)]), [patients]))), [patients])");
}

TEST(FetchColumnsLateTest, SkipsSortKeyAndHiddenTieBreaker) {
  const std::string totals =
      "sum(cost) AS total FROM visits JOIN patients p USING (patient_id) GROUP BY p.patient_id, name ";
  ExpectNoRewrite("fetch_columns_late",
                  "SELECT p.patient_id, name, " + totals + "ORDER BY total, name, 1 LIMIT 3");
  ExpectNoRewrite("fetch_columns_late", "SELECT name, " + totals + "ORDER BY total DESC LIMIT 2");
}

const std::string kFamilies =
    "(SELECT coalesce(parent_id, patient_id) AS head, sum(cost) AS total FROM visits JOIN patients USING "
    "(patient_id) GROUP BY 1)";

TEST(FetchColumnsLateTest, UsesAnyUniqueColumnThatTheSelectionHas) {
  for (const std::string key : {"p.patient_id", "q.patient_id"}) {
    EXPECT_TRUE(
        OptimizeToOutline("SELECT " + key +
                          ", q.name, sum(days) FROM visits v JOIN patients p USING (patient_id) JOIN "
                          "patients q ON q.patient_id = p.patient_id GROUP BY ALL ORDER BY 3, 1 LIMIT 2")
            .starts_with("LeftJoin(Limit("))
        << key;
  }
}

TEST(PushLookupsTest, JoinsParentAtItsOwner) {
  ExpectRewrite(
      "push_lookups",
      "SELECT patient_id, region, total FROM " + kFamilies + " LEFT JOIN patients ON patient_id = head",
      "Aggregate(InnerJoin([Aggregate(visits)], [LeftJoin(patients, patients)]))");
  ExpectRewrite(
      "push_lookups",
      "SELECT total FROM " + kFamilies + " JOIN patients ON patient_id = head AND total > birth_year",
      "Filter(Aggregate(InnerJoin([Aggregate(visits)], [InnerJoin(patients, patients)])))");
  ExpectRewrite("push_lookups", "SELECT total FROM " + kFamilies + " ANTI JOIN patients ON patient_id = head",
                "Aggregate(InnerJoin([Aggregate(visits)], [AntiJoin(patients, patients)]))");
}

TEST(PushLookupsTest, SkipsKeyThatIsSecretOrNotUnique) {
  ExpectNoRewrite("push_lookups", "SELECT region FROM " + kFamilies +
                                      " JOIN patients ON patient_id = if(total > 100, head, 1)");
  ExpectNoRewrite("push_lookups",
                  "SELECT name, total FROM " + kFamilies + " JOIN patients ON parent_id = head");
}

TEST(PushLookupsTest, JoinsTablesOfSeveralOwnersOnlyOnTheOwnerColumn) {
  const std::string sql =
      "SELECT total, w.cost FROM (SELECT site, days, sum(birth_year) total FROM visits JOIN patients USING "
      "(patient_id) GROUP BY ALL) v LEFT JOIN visits w ON w.visit_id = v.days AND w.site = ";
  EXPECT_EQ(OptimizeToOutline(sql + "v.site"),
            "Aggregate(InnerJoin([Aggregate(LeftJoin(visits, visits))], [patients]))");
  EXPECT_EQ(OptimizeToOutline(sql + "v.site % 2::SMALLINT"),
            "LeftJoin(Aggregate(InnerJoin([Aggregate(visits)], [patients])), [visits])");
}

}  // namespace
}  // namespace tercet
