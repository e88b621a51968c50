// An index that extends a hybrid index puts all keys with one prefix into one partition, so the capacities of
// later operators must allow for that (I2).
#include <gmock/gmock.h>

#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;

// All 48 keys of a subscriber lie in one partition, and few subscribers have the large totals.
class ClusteredKeysTest : public testing::Test {
 protected:
  static Federation LimitResultRows() {
    Federation definition =
        LoadFederation(TERCET_SOURCE_DIRECTORY "/tests/local/composite_key/federation.toml");
    definition.limits.max_result_rows = 200;
    return definition;
  }

  ClusteredKeysTest() {
    for (const auto& [owner, carrier] : {std::pair("north", "2"), {"south", "3"}, {"west", "4"}})
      federation_.AddQuery("calls", owner, std::string("SELECT ") + carrier + ", 'n', 0, true, 0");
    federation_.AddQuery("calls", "east",
                         "SELECT 1, 'n' || i, 0, true, 1 FROM range(4, 6000) t(i) UNION ALL "
                         "SELECT 1, 'n' || i // 48, i % 24, i % 48 < 24, 1000 + i FROM range(4 * 48) t(i)");
  }

  const CompileOptions options_{.recipient = "regulator", .hash_seed = 7, .partition_rows = 50};
  TestFederation federation_{LimitResultRows()};
};

TEST_F(ClusteredKeysTest, ReleasesAnAnswerWithinTheRowLimit) {
  const std::string sql =
      "SELECT subscriber, hour, is_roaming, sum(seconds) FROM calls GROUP BY ALL HAVING sum(seconds) >= 1000";
  ASSERT_THAT(CompileBatch(federation_.GetCatalog(), {{"query", sql}}, options_).queries[0].steps,
              Contains(HasSubstr("the parties extend that order")));
  const Answer answer = RunSqlBatch(federation_, federation_.GetCatalog(), {sql}, options_).front().answer;
  ASSERT_EQ(answer.error, std::nullopt);
  EXPECT_EQ(answer.rows.rows.size(), 4 * 48);
}

}  // namespace
}  // namespace tercet
