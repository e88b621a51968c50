#include "plan/function.h"

#include <gtest/gtest.h>

#include "common/duckdb.h"
#include "plan/expression_traits.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

std::vector<FunctionDefinition> ListDefinitions() {
  std::vector<FunctionDefinition> definitions;
  for (size_t index = 1; index < static_cast<size_t>(Function::kEnd); ++index)
    definitions.push_back(GetDefinition(static_cast<Function>(index)));
  return definitions;
}

TEST(FunctionTest, FindsEachFunctionByItsNameAndKind) {
  for (const FunctionDefinition& definition : ListDefinitions())
    EXPECT_EQ(FindFunction(definition.kind, GetFunctionName(definition.function)), definition.function)
        << definition.names;
  EXPECT_EQ(FindFunction(FunctionKind::kScalar, "ceiling"), Function::kCeil);
  EXPECT_EQ(FindFunction(FunctionKind::kScalar, "error"), std::nullopt);
  EXPECT_EQ(FindFunction(FunctionKind::kScalar, "sum"), std::nullopt);
}

TEST(FunctionTest, ComparisonsHaveTheTruthTablesOfDuckDb) {
  DuckDbConnection connection{DuckDbDatabase()};
  const auto holds = [&](const ExpressionPtr& predicate) {
    return connection.QueryRows("SELECT " + PrintExpression(predicate)).rows[0][0] == SqlValue(BigInt(1));
  };
  constexpr std::array kOutcomes = {FunctionProperty::kHoldsIfLess, FunctionProperty::kHoldsIfEqual,
                                    FunctionProperty::kHoldsIfGreater};
  for (const FunctionDefinition& definition : ListDefinitions()) {
    if (!HasProperty(definition.function, FunctionProperty::kComparison)) continue;
    SCOPED_TRACE(definition.names);
    for (size_t left = 0; left < kOutcomes.size(); ++left) {
      const std::vector arguments = {MakeConstant(BigInt(left), kBigintType),
                                     MakeConstant(BigInt(1), kBigintType)};
      const ExpressionPtr comparison = MakePredicate(definition.function, arguments);
      const bool expected = HasProperty(definition.function, kOutcomes[left]);
      EXPECT_EQ(holds(comparison), expected);
      EXPECT_EQ(holds(MirrorComparison(comparison)), expected);
      EXPECT_EQ(holds(MakePredicate(definition.relations.negation, arguments)), !expected);
    }
  }
}

}  // namespace
}  // namespace tercet
