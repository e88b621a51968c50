#include <gtest/gtest.h>

#include "server/plans/query_screen.h"

namespace tercet {
namespace {

TEST(BatchSizeLimitTest, CountsEachDistinctCircuitOnce) {
  const auto make_size = [](uint64_t circuit_hash) {
    return CompilationSize{.operation_count = 1,
                           .gate_counts = {{circuit_hash, BatchSizeLimit::kMaxGateCount / 2}}};
  };
  BatchSizeLimit limit;
  for (const uint64_t circuit_hash : {1, 1, 1, 2}) EXPECT_FALSE(limit.AddQuery(make_size(circuit_hash)));
  EXPECT_NE(limit.AddQuery(make_size(3)).value_or("").find("circuit gates"), std::string::npos);
  EXPECT_FALSE(limit.AddQuery(make_size(2)));
}

}  // namespace
}  // namespace tercet
