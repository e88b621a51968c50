#include "server/sql/sql_tokens.h"

#include <gtest/gtest.h>

#include "tests/common/support/mutation.h"

namespace tercet {
namespace {

TEST(SqlTokensTest, NormalizationChangesOnlyWhatIsBetweenTokens) {
  EXPECT_EQ(NormalizeSql("-- title\r\n  SELECT a/* x /* y */ */-1,\n\n'--  ;', \"b  /*\" ; ; -- end"),
            "/* normalized */ SELECT a -1, '--  ;', \"b  /*\"");
  EXPECT_EQ(NormalizeSql("E'\\'  --'  $t$ $$  --$t$,  'a' -- c\n 'b'"),
            "/* normalized */ E'\\'  --' $t$ $$  --$t$, 'a'\n'b'");
  EXPECT_EQ(NormalizeSql("SELECT 1  /* unterminated  "), "/* normalized */ SELECT 1 /* unterminated  ");
}

TEST(SqlTokensTest, TokensCoverAnyTextAndNormalizationIsIdempotent) {
  RunMutationTest(
      {"SELECT 'a''b', E'\\'', \"c\"\"\", $t$;$t$ /* /* */ */ -- d\n FROM t$1 WHERE x = $12 + 1.5e3;"},
      [](const std::string& sql) {
        const std::vector<SqlToken> tokens = TokenizeSql(sql);
        std::string joined;
        for (const SqlToken& token : tokens) joined.append(token.separator).append(token.text);
        EXPECT_TRUE(sql.starts_with(joined) && TokenizeSql(sql.substr(joined.size())).empty()) << sql;
        EXPECT_EQ(NormalizeSql(NormalizeSql(sql)), NormalizeSql(sql));
        return !tokens.empty() && tokens.back().Matches(";");
      });
}

}  // namespace
}  // namespace tercet
