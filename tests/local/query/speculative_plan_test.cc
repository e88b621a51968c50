#include "local/query/speculative_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "local/query/constant_keys.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/sql_printer.h"
#include "tests/local/support/relation_fixture.h"

namespace tercet {
namespace {

size_t CountOccurrences(const std::string& text, const std::string& part) {
  size_t count = 0;
  for (size_t offset = text.find(part); offset != std::string::npos; offset = text.find(part, offset + 1))
    ++count;
  return count;
}

class SpeculativePlanTest : public testing::Test {
 protected:
  std::string PrintSpeculativePlan(const std::string& sql) {
    return PrintPlan(BuildSpeculativePlan(fixture_.ImportPlan(sql), [](const PlanPtr&) { return false; }));
  }

  RelationFixture fixture_;
};

TEST_F(SpeculativePlanTest, EvaluatesOnlyUnconditionalSubexpressionsOnce) {
  EXPECT_EQ(
      CountOccurrences(
          PrintSpeculativePlan(
              "SELECT sum(abs(days) * id), max(id * abs(days)), min(if(id > 5, abs(days), 0)) FROM loans"),
          "abs"),
      1);
  EXPECT_EQ(CountOccurrences(
                PrintSpeculativePlan("SELECT if(id > 5, abs(days), 0), if(id > 9, abs(days), 1) FROM loans"),
                "abs"),
            2);
}

TEST_F(SpeculativePlanTest, GroupsAndJoinsWithoutTheOwnerColumn) {
  const OwnerData data{fixture_.GetFederation().GetCatalog(), fixture_.GetFederation().GetSnapshots("a"),
                       "a"};
  const std::string sql = PrintPlan(RemoveConstantKeys(
      fixture_.ImportPlan(
          "SELECT count(*) FROM balances a JOIN balances b USING (bank, loan) GROUP BY bank, a.day"),
      data));
  EXPECT_EQ(CountOccurrences(sql, " = "), 1);
  EXPECT_THAT(sql, testing::HasSubstr("GROUP BY 1)"));
}

// The error comes after the first rows of the result have been encoded.
TEST_F(SpeculativePlanTest, FallsBackToTheExactPlanAfterALateError) {
  fixture_.SetRows("payments", "SELECT i, if(i = 399990, 1000, 1) FROM range(400000) AS t(i)");
  RelationBatch batch(fixture_);
  batch.AddQuery("SELECT loan, units::TINYINT FROM payments", 1,
                 "SELECT loan FROM payments WHERE loan % 1000 = 990");
  for (LocalRelation& relation : batch.GetPlan().relations) {
    relation.plan = TransformBottomUp(relation.plan, [](const PlanPtr& node) {
      const auto suppress_error = [](const ExpressionPtr& expression) {
        return CanFail(expression) && expression->kind == ExpressionKind::kCast
                   ? MakeFunction(Function::kTry, {expression}, expression->type)
                   : expression;
      };
      return MakeNode(MapExpressions(node->op, suppress_error), node->inputs, node->columns);
    });
  }
  batch.Run({});
  EXPECT_EQ(batch.GetErrorWord(0), 0);
  EXPECT_THAT(batch.GetRows(0),
              testing::UnorderedElementsAreArray(
                  fixture_.GetReference()
                      .QueryRows("SELECT loan, try(units::TINYINT) FROM payments WHERE loan % 1000 = 990")
                      .rows));
}

}  // namespace
}  // namespace tercet
