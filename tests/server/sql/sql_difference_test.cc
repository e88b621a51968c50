#include "server/sql/sql_difference.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(SqlDifferenceTest, IgnoresLayoutButNotTheSpacesOfAString) {
  EXPECT_TRUE(CompareSql("SELECT a+1 -- note\n", "SELECT a + 1;").hunks.empty());
  EXPECT_EQ(CompareSql("SELECT 'a b'", "SELECT 'a  b'").changed_token_count, 2);
}

TEST(SqlDifferenceTest, ShowsDistantChangesSeparately) {
  EXPECT_EQ(CompareSql("x a b c d e f g h i j k l", "y a b c d e f g h i j k l z").hunks,
            (std::vector<SqlDifference::Hunk>{{"x a b c d e", "y a b c d e"}, {"h i j k l", "h i j k l z"}}));
}

TEST(SqlDifferenceTest, CoversBothChangesOfALongTextInOneHunk) {
  const std::string middle(5000, ',');
  EXPECT_EQ(CompareSql("a" + middle + "b", "c" + middle + "d").hunks,
            (std::vector<SqlDifference::Hunk>{{"a" + middle + "b", "c" + middle + "d"}}));
}

}  // namespace
}  // namespace tercet
