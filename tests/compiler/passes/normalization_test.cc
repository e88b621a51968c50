// The passes that give equivalent phrasings one plan.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "plan/plan_formatter.h"
#include "tests/compiler/support/plan_checker.h"
#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Not;

// Also checks the answer.
std::string OptimizeToText(const std::string& sql) {
  OptimizeToOutline(sql);
  return FormatPlan(GetPlanChecker("clinics").Optimize(sql).root);
}

TEST(AggregateDistinctPartitionsTest, TurnsDistinctWindowIntoAggregate) {
  const std::string sql =
      "SELECT DISTINCT site, days // 2, sum(cost) OVER (PARTITION BY site, days // 2) FROM visits";
  EXPECT_EQ(OptimizeToOutline(sql), "[Aggregate(visits)]");
  EXPECT_EQ(OptimizeToOutline(sql, {"aggregate_distinct_partitions"}), "[Aggregate(Window(visits))]");
}

TEST(AggregateDistinctPartitionsTest, LooksThroughTheJoinOfASubquery) {
  EXPECT_EQ(OptimizeToOutline("SELECT DISTINCT site, sum(days) OVER (PARTITION BY site) - (SELECT max(dose) "
                              "FROM prescriptions) FROM visits"),
            "InnerJoin([Aggregate(visits)], Aggregate([Aggregate(prescriptions)]))");
}

TEST(AggregateDistinctPartitionsTest, OutputsNoRowForAnEmptyInput) {
  EXPECT_EQ(OptimizeToOutline("SELECT DISTINCT count(*) OVER () FROM recalls"),
            "Aggregate([Aggregate(recalls)])");
}

TEST(AggregateDistinctPartitionsTest, SkipsValuesThatVaryWithinAPartition) {
  for (const char* outputs :
       {"days, sum(cost) OVER (PARTITION BY site)", "sum(cost) OVER (PARTITION BY site ORDER BY days)"})
    EXPECT_EQ(OptimizeToOutline(fmt::format("SELECT DISTINCT site, {} FROM visits", outputs)),
              "[Aggregate(Window(visits))]");
}

TEST(HoistCallFiltersTest, NeedsAHavingClauseThatRejectsEmptyGroups) {
  const std::string sql =
      "SELECT diagnosis, sum(CASE WHEN is_urgent THEN cost END) FROM visits GROUP BY ALL HAVING ";
  const std::string unfiltered = "Filter(Aggregate([Aggregate(visits)]))";
  EXPECT_EQ(OptimizeToOutline(sql + "count(*) FILTER (is_urgent) > 0"),
            "Aggregate([Aggregate(Filter(visits))])");
  EXPECT_EQ(OptimizeToOutline(sql + "count(*) FILTER (is_urgent) > 0", {"hoist_call_filters"}), unfiltered);
  EXPECT_EQ(OptimizeToOutline(sql + "count(*) FILTER (is_urgent) < 2"), unfiltered);
  EXPECT_EQ(OptimizeToOutline(sql + "count(*) > 1"), unfiltered);
}

TEST(SimplifyCallsTest, GroupsByAValueThatTheGroupsDetermine) {
  const std::string sql =
      "SELECT max(birth_year), sum(cost) FROM visits JOIN patients USING (patient_id) GROUP BY ";
  EXPECT_THAT(OptimizeToText(sql + "patient_id"), Not(HasSubstr("max(")));
  EXPECT_THAT(OptimizeToText(sql + "region"), HasSubstr("max("));
}

TEST(SimplifyCallsTest, DoubleGroupDoesNotDetermineTheSignOfZero) {
  EXPECT_THAT(OptimizeToText("SELECT max((1 / weight > 0)::INTEGER * 2) FROM visits JOIN patients USING "
                             "(patient_id) GROUP BY weight"),
              HasSubstr("max("));
}

TEST(SimplifyCallsTest, SumsTheOnlyValueOfAPivot) {
  const std::string rows =
      " FROM (SELECT patient_id, days, sum(cost) total FROM visits GROUP BY ALL) GROUP BY patient_id";
  EXPECT_EQ(OptimizeToOutline("SELECT max(CASE WHEN days = 1 THEN total END)" + rows),
            "Aggregate([Aggregate(visits)])");
  EXPECT_THAT(OptimizeToText("SELECT max(CASE WHEN days > 1 THEN total END)" + rows), HasSubstr("max("));
}

TEST(SimplifyCallsTest, TestsExistenceInsteadOfCounting) {
  const std::string sql =
      "SELECT sum(days) FROM visits GROUP BY patient_id HAVING count(cost) FILTER (is_urgent) ";
  for (const char* test : {"= 0", "> 0", ">= 1"})
    EXPECT_THAT(OptimizeToText(sql + test), HasSubstr("bool_or("));
  for (const char* test : {"= 1", "> 1"}) EXPECT_THAT(OptimizeToText(sql + test), Not(HasSubstr("bool_or(")));
}

TEST(SimplifyCallsTest, MaximumOfAnIndicatorIsADisjunction) {
  const auto optimize = [](int value) {
    return OptimizeToText(fmt::format(
        "SELECT max(CASE WHEN is_urgent THEN {} ELSE 0 END) FROM visits GROUP BY patient_id", value));
  };
  EXPECT_THAT(optimize(1), HasSubstr("bool_or("));
  EXPECT_THAT(optimize(2), Not(HasSubstr("bool_or(")));
}

TEST(SimplifyCallsTest, SumsZerosIfNullIsOnlyReadAsZero) {
  const std::string rows =
      " FROM (SELECT sum(days) FILTER (is_urgent) total FROM visits GROUP BY patient_id)";
  EXPECT_THAT(OptimizeToText("SELECT coalesce(total, 0)" + rows), HasSubstr("ELSE 0 END"));
  EXPECT_THAT(OptimizeToText("SELECT coalesce(total, 0), total" + rows), HasSubstr("ELSE NULL END"));
}

TEST(SimplifyJoinsTest, RemovesOnlyAnUnusedLookup) {
  EXPECT_EQ(OptimizeToOutline("SELECT sum(cost) FROM visits LEFT JOIN patients USING (patient_id)"),
            "Aggregate([Aggregate(visits)])");
  EXPECT_THAT(OptimizeToOutline("SELECT sum(cost) FROM visits LEFT JOIN prescriptions USING (patient_id)"),
              HasSubstr("LeftJoin"));
  EXPECT_THAT(OptimizeToOutline("SELECT count(region) FROM visits LEFT JOIN patients USING (patient_id)"),
              HasSubstr("LeftJoin"));
}

TEST(SimplifyJoinsTest, EvaluatesEqualSubqueriesOnce) {
  const std::string sql =
      "SELECT patient_id IN (SELECT patient_id FROM patients), days - (SELECT max(dose) FROM prescriptions)";
  const std::string expected = OptimizeToOutline(sql + " FROM visits");
  EXPECT_EQ(OptimizeToOutline(sql + ", patient_id NOT IN (SELECT patient_id FROM patients), (SELECT "
                                    "max(dose) FROM prescriptions) FROM visits"),
            expected);
  EXPECT_NE(OptimizeToOutline(sql + ", days IN (SELECT patient_id FROM patients) FROM visits"), expected);
  EXPECT_NE(OptimizeToOutline(sql + ", (SELECT min(dose) FROM prescriptions) FROM visits"), expected);
}

TEST(SimplifyJoinsTest, TurnsACountOfZeroIntoAnAntiJoin) {
  EXPECT_EQ(OptimizeToOutline("SELECT sum(cost) FROM visits v WHERE (SELECT count(*) FROM patients p WHERE "
                              "p.patient_id = v.patient_id) = 0"),
            "Aggregate(AntiJoin([Aggregate(visits)], [patients]))");
}

TEST(SelectExtremesTest, ReplacesTheFirstRowOfAScalarSubquery) {
  const std::string sql = "SELECT sum(days) FROM visits WHERE cost = ";
  EXPECT_EQ(OptimizeToOutline(sql + "(SELECT cost FROM visits ORDER BY cost DESC LIMIT 1)"),
            OptimizeToOutline(sql + "(SELECT max(cost) FROM visits)"));
  EXPECT_THAT(OptimizeToText(sql + "(SELECT cost FROM visits ORDER BY cost NULLS FIRST LIMIT 1)"),
              HasSubstr("LIMIT 1"));
}

TEST(SelectExtremesTest, CountsTheRowsOfAnUncorrelatedExists) {
  for (const char* table : {"visits", "recalls"})
    EXPECT_THAT(OptimizeToText(fmt::format("SELECT EXISTS (FROM {})", table)), Not(HasSubstr("LIMIT")));
}

TEST(SelectExtremesTest, ReplacesOnlyTheFirstRank) {
  const std::string sql =
      "SELECT visit_id FROM visits QUALIFY dense_rank() OVER (PARTITION BY patient_id ORDER BY cost) ";
  EXPECT_THAT(OptimizeToOutline(sql + "= 1"), Not(HasSubstr("Window")));
  EXPECT_THAT(OptimizeToOutline(sql + "<= 2"), HasSubstr("Window"));
}

TEST(GroupBeforeLookupsTest, LeavesAMedianAndItsHavingClauseToTheOwners) {
  const std::string sql =
      "SELECT site, region, median(cost) FROM visits JOIN patients p USING (patient_id) GROUP BY site, "
      "p.patient_id, region HAVING count(*) > 1";
  EXPECT_EQ(OptimizeToOutline(sql), "InnerJoin([Filter(Aggregate(visits))], [patients])");
  EXPECT_THAT(OptimizeToOutline(sql, {"group_before_lookups"}), HasSubstr("Window"));
}

TEST(GroupBeforeLookupsTest, MovesAWindowOnlyIfItsPartitionsDetermineTheKey) {
  const auto optimize = [](std::string_view window) {
    return OptimizeToOutline(fmt::format(
        "SELECT region, lag(cost) OVER ({}, visit_id) FROM visits JOIN patients USING (patient_id)", window));
  };
  EXPECT_EQ(optimize("PARTITION BY site, patient_id, region ORDER BY days"),
            "InnerJoin([Window(visits)], [patients])");
  EXPECT_EQ(optimize("PARTITION BY site, diagnosis ORDER BY days"),
            "Window(InnerJoin([visits], [patients]))");
  EXPECT_EQ(optimize("PARTITION BY site, patient_id ORDER BY days * birth_year % 7"),
            "Window(InnerJoin([visits], [patients]))");
}

TEST(LimitAtOwnersTest, SharesOnlyTheFirstRowsOfEachOwner) {
  const std::string sql = "SELECT cost, days FROM visits ORDER BY cost DESC, days LIMIT 2 OFFSET 1";
  EXPECT_THAT(OptimizeToOutline(sql), HasSubstr("[Filter(Window(visits))]"));
  EXPECT_THAT(OptimizeToOutline("SELECT sum(days) FROM (" + sql + ")"),
              HasSubstr("[Filter(Window(visits))]"));
  EXPECT_THAT(OptimizeToOutline(sql, {"limit_at_owners"}), HasSubstr("[visits]"));
}

TEST(LimitAtOwnersTest, DescendsOnlyThroughJoinsThatKeepEachRowOnce) {
  const auto optimize = [](std::string_view join) {
    return OptimizeToOutline(
        fmt::format("SELECT cost, site, visit_id, p.patient_id FROM visits {} p USING (patient_id) ORDER BY "
                    "1, 2, 3 LIMIT 2",
                    join));
  };
  EXPECT_THAT(OptimizeToOutline("SELECT cost, region FROM visits LEFT JOIN patients USING (patient_id) ORDER "
                                "BY cost, site, visit_id LIMIT 2"),
              HasSubstr("[Filter(Window(visits))]"));
  for (const char* join : {"JOIN patients", "LEFT JOIN prescriptions"})
    EXPECT_THAT(optimize(join), HasSubstr("[visits]"));
}

TEST(GroupBeforeLookupsTest, MovesAnyOwnersWindowBelowALeftJoin) {
  const std::string sql =
      "SELECT region, lag(cost) OVER (PARTITION BY site ORDER BY visit_id) FROM visits LEFT JOIN patients "
      "USING (patient_id)";
  EXPECT_EQ(OptimizeToOutline(sql), "LeftJoin([Window(visits)], [patients])");
  EXPECT_EQ(OptimizeToOutline(sql + " WHERE region IS DISTINCT FROM 'coast'"),
            "Window(Filter(LeftJoin([visits], [patients])))");
}

TEST(SimplifyTest, CastThatCannotOverflowIsNoBarrier) {
  const auto optimize = [](std::string_view column) {
    return OptimizeToOutline(
        fmt::format("SELECT count(*) FROM (SELECT {}::SMALLINT x FROM visits JOIN patients USING "
                    "(patient_id)) WHERE x > 2",
                    column));
  };
  EXPECT_THAT(optimize("days"), HasSubstr("Filter(visits)"));
  EXPECT_THAT(optimize("cost"), Not(HasSubstr("Filter(visits)")));
}

}  // namespace
}  // namespace tercet
