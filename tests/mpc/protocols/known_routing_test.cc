#include "mpc/protocols/known_routing.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

constexpr Shape kShape{6, 12};

TEST(KnownRoutingTest, RefusesAKeyThatNoSinglePartyKnows) {
  CheckedProgram program(1);
  ProgramBuilder& builder = program.GetBuilder();
  const ValueId own = program.AddRandomInput(ShareKind::kBoolean, kShape, 5, 0);
  const ValueId other = program.AddRandomInput(ShareKind::kBoolean, kShape, 5, 1);
  const ValueId external = program.AddRandomInput(ShareKind::kBoolean, kShape, 5);
  const ValueId mixed = builder.AddRows({{own, 6}, {other, 6}});
  EXPECT_EQ(builder.FindKnowingParty(other), 1);
  for (const ValueId key : {external, mixed, builder.AddExchange(own, 3)}) {
    EXPECT_EQ(builder.FindKnowingParty(key), std::nullopt);
    EXPECT_THROW(builder.AddKnownRouting(key, {0, 1, 12}), InternalError);
    EXPECT_THROW(builder.AddExchange(key, 2, true), InternalError);
  }
}

TEST(KnownRoutingTest, KeepsAValueKnownAcrossAnExchange) {
  for (int party = 0; party < kPartyCount; ++party) {
    CheckedProgram program(party);
    const ValueId value = program.AddRandomInput(ShareKind::kArithmetic, kShape, 20, party);
    const ValueId received = program.AddExchange(program.AddLinear({{3, value}}, 5), 3, true);
    const ValueId square = program.AddProducts({{received, received}});
    EXPECT_EQ(program.GetBuilder().FindKnowingParty(square), party);
    program.AddOutput(square, 50);
    program.ExpectCorrectRun();
  }
}

}  // namespace
}  // namespace tercet
