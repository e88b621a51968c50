#include "plan/verifier.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

const PlanPtr kInput = MakeNode(Values{}, {}, {{1, kBigintType}, {2, kBooleanType}});

void ExpectProblem(const PlanPtr& plan, const std::string& problem) {
  EXPECT_THAT([&] { VerifyPlan(plan, {}, "some_pass"); },
              testing::ThrowsMessage<InternalError>(
                  AllOf(testing::HasSubstr("some_pass"), testing::HasSubstr(problem))));
}

TEST(VerifierTest, AcceptsWellFormedPlan) {
  EXPECT_NO_THROW(VerifyPlan(MakeFilter(kInput, MakeColumn(2, kBooleanType)), {}, "test"));
}

TEST(VerifierTest, RejectsUnresolvedAndIllTypedReferences) {
  ExpectProblem(MakeFilter(kInput, MakeColumn(3, kBooleanType)), "no input has a referenced column");
  ExpectProblem(MakeFilter(kInput, MakeColumn(1, kBooleanType)), "another type");
  ExpectProblem(MakeFilter(kInput, MakeColumn(1, kBigintType)), "not BOOLEAN");
}

TEST(VerifierTest, RejectsWrongOutputs) {
  ExpectProblem(MakeJoin(JoinType::kSemi, kInput, kInput, MakeBoolean(true)), "in common");
  ExpectProblem(MakeNode(Sort{}, {kInput}, {{1, kBigintType}}), "outputs differ");
  ExpectProblem(MakeNode(Union{}, {kInput}, {{3, kBigintType}, {4, kBigintType}}), "other types");
}

}  // namespace
}  // namespace tercet
