// The differences between the tokens of two SQL texts. White space and comments do not count.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tercet {

struct SqlDifference {
  // One changed range in both texts, on one line, with a few tokens of context.
  struct Hunk {
    std::string previous;
    std::string current;

    bool operator==(const Hunk&) const = default;
  };

  std::vector<Hunk> hunks;
  size_t changed_token_count = 0;  // removed or added
  size_t common_token_count = 0;
};

// The hunks cover every change. They are minimal unless thousands of tokens lie between the first and the
// last.
SqlDifference CompareSql(std::string_view previous_sql, std::string_view current_sql);

}  // namespace tercet
