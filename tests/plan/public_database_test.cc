#include "plan/public_database.h"

#include <gmock/gmock.h>

#include "common/error.h"

namespace tercet {
namespace {

Catalog MakeCatalog() {
  Catalog catalog;
  catalog.federation.tables["rates"] = {
      .name = "rates", .columns = {{"code", kVarcharType}, {"rate", kBigintType}}, .is_public = true};
  catalog.public_rows["rates"] = {{"b", BigInt(1)}, {"7", BigInt(3)}, {SqlValue(), BigInt(2)}};
  return catalog;
}

class PublicDatabaseTest : public ::testing::Test {
 protected:
  PublicDatabase database_{MakeCatalog()};
  const PlanColumn code_{4, kVarcharType};
  const PlanColumn rate_{2, kBigintType};
  const PlanPtr scan_ = MakeNode(Scan{"rates", {0, 1}}, {}, {code_, rate_});
  const ExpressionPtr parsed_code_ = MakeCast(MakeColumn(code_), kBigintType);
};

TEST_F(PublicDatabaseTest, SortsTheRowsOfAnUnorderedPlan) {
  EXPECT_EQ(database_.EvaluatePlan(SelectColumns(scan_, {code_.id})),
            (std::vector<SqlRow>{{SqlValue()}, {"7"}, {"b"}}));
}

TEST_F(PublicDatabaseTest, KeepsTheOrderOfASort) {
  const PlanPtr sort = MakeNode(Sort{{{MakeColumn(rate_), true}}, 2}, {scan_}, scan_->columns);
  EXPECT_EQ(database_.EvaluatePlan(SelectColumns(sort, {code_.id})),
            (std::vector<SqlRow>{{"7"}, {SqlValue()}}));
}

TEST_F(PublicDatabaseTest, CountsRowsWithoutColumns) {
  EXPECT_EQ(database_.EvaluatePlan(SelectColumns(scan_, {})), std::vector<SqlRow>(3));
  EXPECT_EQ(database_.EvaluatePlan(MakeNode(Values{std::vector<SqlRow>(2)}, {}, {})), std::vector<SqlRow>(2));
}

TEST_F(PublicDatabaseTest, ReportsADataErrorAsTheUsersError) {
  EXPECT_THROW(database_.EvaluatePlan(MakeNode(Project{{parsed_code_}}, {scan_}, {{9, kBigintType}})),
               UserError);
}

TEST_F(PublicDatabaseTest, EvaluatesAnExpressionOnEachRowInOrder) {
  EXPECT_EQ(database_.EvaluateExpression(parsed_code_, {code_}, {{"9"}, {SqlValue()}, {"-1"}}),
            (std::vector<SqlValue>{BigInt(9), SqlValue(), BigInt(-1)}));
  EXPECT_EQ(database_.EvaluateExpression(parsed_code_, {code_}, {}), std::vector<SqlValue>());
  EXPECT_EQ(database_.EvaluateExpression(parsed_code_, {code_}, {{"9"}, {"b"}}), std::nullopt);
}

}  // namespace
}  // namespace tercet
