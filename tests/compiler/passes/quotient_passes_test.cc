// The passes that move, remove or replace divisions. tests/sql/clinics/queries/ratios.sql has their edge
// cases.
#include <gmock/gmock.h>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "tests/compiler/support/plan_checker.h"
#include "tests/compiler/support/reference_comparison.h"

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kTotals =
    " FROM (SELECT is_urgent, patient_id, sum(cost) AS cost, max(cost) AS peak, sum(days) AS days, count(*) "
    "AS visits FROM visits GROUP BY ALL) ";

// Its inputs have more than 16,384 padded rows.
PlanChecker& GetLargeChecker() {
  static PlanChecker checker("clinics", /*row_bound_factor=*/256);
  return checker;
}

PlanPtr OptimizeAndCheck(PlanChecker& checker, const std::string& sql,
                         const std::set<std::string>& disabled_passes = {}) {
  PlanPtr plan = checker.Optimize(sql, disabled_passes).root;
  EXPECT_TRUE(
      CompareWithReference({.data_set = "clinics", .name = "query", .sql = sql, .expects_defined_sums = true},
                           checker.Evaluate(plan)));
  checker.ExpectSoundProperties(plan);
  return plan;
}

// The kinds of the secret operators whose expressions call `function`, inputs first. Also checks the answer.
std::vector<std::string> FindSecretCalls(const std::string& sql, Function function,
                                         const std::set<std::string>& disabled_passes = {},
                                         PlanChecker& checker = GetPlanChecker("clinics")) {
  std::vector<std::string> kinds;
  for (const PlanPtr& node : ListNodes(OptimizeAndCheck(checker, sql, disabled_passes))) {
    const auto has_call = [&](const ExpressionPtr& expression) {
      return ContainsCallOf(expression, function);
    };
    if (checker.GetAnalyzer().GetPlacement(node).placement != Placement::kSecret ||
        std::ranges::none_of(GetExpressions(node->op), has_call))
      continue;
    kinds.emplace_back(node->GetIf<Aggregate>() != nullptr ? "Aggregate"
                       : node->GetIf<Join>() != nullptr    ? "Join"
                       : node->GetIf<Project>() != nullptr ? "Project"
                                                           : "other");
  }
  return kinds;
}

TEST(QuotientPassesTest, HoistsADenominatorThatTheGroupsDetermine) {
  const std::string sql = "SELECT min(2 * cost / (is_urgent::INTEGER + 2)), max(days / is_urgent::INTEGER)" +
                          kTotals + "GROUP BY is_urgent";
  EXPECT_THAT(FindSecretCalls(sql, Function::kDivide, {}, GetLargeChecker()), ElementsAre("Project"));
  EXPECT_THAT(FindSecretCalls(sql, Function::kDivide, {"hoist_denominators"}, GetLargeChecker()),
              ElementsAre("Aggregate"));
  EXPECT_THAT(FindSecretCalls("SELECT max(cost / visits)" + kTotals + "GROUP BY is_urgent", Function::kDivide,
                              {}, GetLargeChecker()),
              ElementsAre("Aggregate"));
}

TEST(QuotientPassesTest, ComparesIntegersWhereRoundingCannotMatter) {
  for (const char* condition :
       {"days / visits > 0.7", "100 * (days / visits - 1) <= 5", "cost / peak >= 2", "cost / days = 0",
        "coalesce(round(days / nullif(visits, 0), 1), 0) >= 4.5", "cost / 1000 > 0.1"}) {
    const std::string sql = "SELECT count(*)" + kTotals + "WHERE " + condition;
    EXPECT_THAT(FindSecretCalls(sql, Function::kDivide), IsEmpty()) << condition;
    EXPECT_THAT(FindSecretCalls(sql, Function::kDivide, {"compare_quotients"}), ElementsAre("other"))
        << condition;
  }
  EXPECT_THAT(FindSecretCalls("SELECT count(*)" + kTotals + "WHERE cost / peak > 0.7", Function::kDivide),
              ElementsAre("other"));
}

TEST(QuotientPassesTest, GroupsByBoundedBucketsOnly) {
  const std::string sql = "SELECT least(floor(days / visits), 9) * 10, count(*)" + kTotals + "GROUP BY 1";
  EXPECT_THAT(FindSecretCalls(sql, Function::kMultiply), ElementsAre("Project"));
  EXPECT_THAT(FindSecretCalls(sql, Function::kMultiply, {"group_by_bucket_numbers"}),
              ElementsAre("Aggregate"));
  EXPECT_THAT(FindSecretCalls("SELECT floor(visits / days) * 10, count(*)" + kTotals + "GROUP BY 1",
                              Function::kMultiply),
              ElementsAre("Aggregate"));
}

TEST(QuotientPassesTest, DividesAtTheSmallerInputOfAJoin) {
  const std::string sql =
      "SELECT count(*) FROM visits JOIN (SELECT is_urgent, sum(cost) / sum(days) AS rate FROM visits GROUP "
      "BY 1) USING (is_urgent) WHERE cost > rate";
  EXPECT_THAT(FindSecretCalls(sql, Function::kDivide), ElementsAre("Project"));
  EXPECT_THAT(FindSecretCalls(sql, Function::kDivide, {"place_real_expressions", "defer_filters"}),
              ElementsAre("Join"));
}

TEST(QuotientPassesTest, SumsInFixedPointWithAnyExponents) {
  for (const char* output : {"SELECT sum(cost / visits)", "SELECT sum(exp(days / visits))"})
    EXPECT_THAT(FindSecretCalls(output + kTotals, Function::kToFixedPoint), ElementsAre("Aggregate"));
}

TEST(QuotientPassesTest, RoundsEachQuotientOfASum) {
  const std::string sum = "sum(cost / (is_urgent::INTEGER + 2))";
  const std::string source = " AS total" + kTotals + "GROUP BY is_urgent";
  const std::vector<std::string> queries = {
      "SELECT " + sum + source, "SELECT 100 * " + sum + source, "SELECT round(" + sum + ", 2)" + source,
      "SELECT 1 - " + sum + source, "SELECT " + sum + source + " ORDER BY 1"};
  for (const std::string& sql : queries) {
    EXPECT_THAT(FindSecretCalls(sql, Function::kDivide, {}, GetLargeChecker()), ElementsAre("Aggregate"))
        << sql;
  }
}

// The two groups of the partial aggregate are the owner column and the join key.
TEST(QuotientPassesTest, OwnersShareOneRowPerKey) {
  PlanAnalyzer& analyzer = GetLargeChecker().GetAnalyzer();
  for (const std::string call :
       {"avg(100 * cost * (1 / birth_year))", "max(cost / (birth_year - 1980))",
        "sum(birth_year * (1 / cost))", "round(sum(cost / 7), 2)", "sum(cost * (1 / birth_year) * days)",
        "sum(days * birth_year / 100)", "round(sum(days * birth_year / 100), 3)",
        "round(avg(cost / 7 * weight), 3)", "round(sum((days / 7 - weight) * (days / 7 - weight)), 3)",
        "round(sum(cost * (1 / birth_year)), 3)", "sum((days - weight) * (days - weight))",
        "stddev(cost / 7)", "corr(cost / 7, days)"}) {
    const PlanPtr plan =
        OptimizeAndCheck(GetLargeChecker(),
                         "SELECT " + call + " FROM visits JOIN patients USING (patient_id) GROUP BY region");
    const auto is_partial_aggregate = [&](const PlanPtr& node) {
      const auto* aggregate = node->GetIf<Aggregate>();
      return aggregate != nullptr && analyzer.GetPlacement(node).placement == Placement::kLocal &&
             aggregate->groups.size() == 2;
    };
    EXPECT_TRUE(std::ranges::any_of(ListNodes(plan), is_partial_aggregate)) << call;
  }
}

// The numbers of groups of the owners' partial aggregates, without their NULL tests.
std::vector<int64_t> ListPartialGroupCounts(const std::string& sql) {
  std::vector<int64_t> group_counts;
  for (const PlanPtr& node : ListNodes(GetLargeChecker().Optimize(sql).root)) {
    const auto* aggregate = node->GetIf<Aggregate>();
    if (aggregate != nullptr &&
        GetLargeChecker().GetAnalyzer().GetPlacement(node).placement == Placement::kLocal)
      group_counts.push_back(std::ssize(aggregate->groups) -
                             std::ranges::count(aggregate->groups, kBooleanType, &Expression::type));
  }
  return group_counts;
}

// A rounded quotient needs its dividend, so owners group by the owner column, the key and the dividend.
TEST(QuotientPassesTest, RoundsQuotientsBelowWindowsAndUnions) {
  const std::string window_sql =
      "SELECT avg(term) FROM (SELECT cost / sum(cost) OVER (PARTITION BY patient_id) AS term FROM visits)";
  EXPECT_THAT(FindSecretCalls(window_sql, Function::kDivide, {}, GetLargeChecker()),
              ElementsAre("Aggregate"));
  EXPECT_THAT(ListPartialGroupCounts(window_sql), ElementsAre(3, 2));

  // Each branch with a join divides once. The owners divide and sum the other one in cleartext.
  const std::string join = " FROM visits JOIN patients USING (patient_id)";
  const std::string union_sql =
      "SELECT avg(term) FROM (SELECT cost / birth_year AS term" + join +
      " UNION ALL SELECT dose / 3 FROM prescriptions UNION ALL SELECT cost * birth_year / 7" + join + ")";
  EXPECT_THAT(FindSecretCalls(union_sql, Function::kDivide, {}, GetLargeChecker()),
              ElementsAre("Aggregate", "Aggregate"));
  EXPECT_THAT(ListPartialGroupCounts(union_sql), ElementsAre(3, 0, 3));
}

}  // namespace
}  // namespace tercet
