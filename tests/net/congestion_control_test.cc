#include "net/congestion_control.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

// tcp(7): Reno is always available.
TEST(CongestionControlTest, AllowsOnlyTheKernelsAlgorithms) {
  EXPECT_TRUE(IsCongestionControlAllowed("reno"));
  EXPECT_FALSE(IsCongestionControlAllowed("unknown"));
}

}  // namespace
}  // namespace tercet
