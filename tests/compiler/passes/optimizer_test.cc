#include "compiler/passes/optimizer.h"

#include <gtest/gtest.h>

#include "plan/canonical_plan.h"
#include "plan/plan_formatter.h"
#include "tests/compiler/support/plan_checker.h"
#include "tests/compiler/support/random_query.h"
#include "tests/compiler/support/reference_comparison.h"

namespace tercet {
namespace {

std::vector<SqlTestCase> ListImportableTests() {
  std::vector<SqlTestCase> tests = ListSqlTests();
  std::erase_if(tests, [](const SqlTestCase& test) {
    return test.expected_import_refusal || test.expected_plan_refusal;
  });
  return tests;
}

void ExpectReferenceAnswer(const SqlTestCase& test, const PlanPtr& plan) {
  EXPECT_TRUE(CompareWithReference(test, GetPlanChecker(test.data_set).Evaluate(plan))) << FormatPlan(plan);
}

class OptimizerCorpusTest : public testing::TestWithParam<SqlTestCase> {};

TEST_P(OptimizerCorpusTest, GivesTheReferenceAnswerWithEachPassOnAndOff) {
  PlanChecker& checker = GetPlanChecker(GetParam().data_set);
  const Query imported = checker.Import(GetParam().sql);
  const PlanPtr optimized = OptimizeQuery(imported, checker.GetAnalyzer()).root;
  ExpectReferenceAnswer(GetParam(), optimized);
  ExpectReferenceAnswer(GetParam(), Canonicalize(optimized));
  const std::string fingerprint = GetFingerprint(optimized);
  for (const std::string& pass : ListOptionalPasses()) {
    SCOPED_TRACE("without " + pass);
    const PlanPtr plan = OptimizeQuery(imported, checker.GetAnalyzer(), {pass}).root;
    if (GetFingerprint(plan) != fingerprint) ExpectReferenceAnswer(GetParam(), plan);
  }
}

TEST_P(OptimizerCorpusTest, DerivesSoundProperties) {
  PlanChecker& checker = GetPlanChecker(GetParam().data_set);
  checker.ExpectSoundProperties(checker.Optimize(GetParam().sql).root);
}

INSTANTIATE_TEST_SUITE_P(Corpus, OptimizerCorpusTest, testing::ValuesIn(ListImportableTests()),
                         [](const auto& info) { return info.param.data_set + "_" + info.param.name; });

// --gtest_random_seed=N selects other queries.
TEST(OptimizerTest, GivesTheReferenceAnswerAndSoundPropertiesForRandomQueries) {
  constexpr uint64_t kQueryCount = 100;
  PlanChecker& checker = GetPlanChecker("clinics");
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kQueryCount;
  for (uint64_t seed = first_seed; seed < first_seed + kQueryCount && !HasFailure(); ++seed) {
    const SqlTestCase test{"clinics", "seed " + std::to_string(seed), GenerateRandomQuery(seed)};
    SCOPED_TRACE(test.name + ": " + test.sql);
    PlanPtr plan;
    ASSERT_NO_THROW(plan = checker.Optimize(test.sql).root);
    ExpectReferenceAnswer(test, plan);
    checker.ExpectSoundProperties(plan);
  }
}

}  // namespace
}  // namespace tercet
