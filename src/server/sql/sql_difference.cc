#include "server/sql/sql_difference.h"

#include <algorithm>
#include <cstdint>

#include "server/sql/sql_tokens.h"

namespace tercet {
namespace {

using Tokens = std::span<const SqlToken>;

constexpr size_t kContextTokenCount = 5;
constexpr size_t kMaxTableSize = size_t{16} << 20;

struct Position {
  size_t previous = 0;
  size_t current = 0;
};

// The positions of a longest common subsequence, in order.
std::vector<Position> MatchTokens(Tokens previous, Tokens current) {
  const auto is_match = [&](size_t row, size_t column) { return previous[row].text == current[column].text; };
  std::vector<Position> matches;
  size_t start = 0;
  Position end{previous.size(), current.size()};
  for (; start < std::min(end.previous, end.current) && is_match(start, start); ++start)
    matches.push_back({start, start});
  while (start < std::min(end.previous, end.current) && is_match(end.previous - 1, end.current - 1))
    end = {end.previous - 1, end.current - 1};
  const size_t width = end.current - start + 1;
  if (const size_t table_size = (end.previous - start + 1) * width; table_size <= kMaxTableSize) {
    std::vector<uint16_t> lengths(table_size);  // of the subsequence from each position on
    const auto get_index = [&](size_t row, size_t column) { return (row - start) * width + column - start; };
    for (size_t row = end.previous; row-- > start;) {
      for (size_t column = end.current; column-- > start;) {
        const size_t index = get_index(row, column);
        lengths[index] = is_match(row, column) ? lengths[index + width + 1] + 1
                                               : std::max(lengths[index + width], lengths[index + 1]);
      }
    }
    for (size_t row = start, column = start; row < end.previous && column < end.current;) {
      if (is_match(row, column)) {
        matches.push_back({row++, column++});
      } else {
        ++(lengths[get_index(row + 1, column)] >= lengths[get_index(row, column + 1)] ? row : column);
      }
    }
  }
  while (end.previous < previous.size()) matches.push_back({end.previous++, end.current++});
  return matches;
}

std::string FormatWithContext(Tokens tokens, size_t begin, size_t end) {
  begin -= std::min(begin, kContextTokenCount);
  end = std::min(end + kContextTokenCount, tokens.size());
  return std::string(GetSourceText(tokens.subspan(begin, end - begin)));
}

}  // namespace

SqlDifference CompareSql(std::string_view previous_sql, std::string_view current_sql) {
  const std::string previous_text = NormalizeSql(previous_sql);
  const std::string current_text = NormalizeSql(current_sql);
  const std::vector<SqlToken> previous = TokenizeSql(previous_text);
  const std::vector<SqlToken> current = TokenizeSql(current_text);
  std::vector<Position> matches = MatchTokens(previous, current);
  SqlDifference difference{.changed_token_count = previous.size() + current.size() - 2 * matches.size(),
                           .common_token_count = matches.size()};
  matches.push_back({previous.size(), current.size()});
  std::vector<std::pair<Position, Position>> ranges;
  Position next;
  for (const Position& match : matches) {
    if (match.previous > next.previous || match.current > next.current) {
      if (ranges.empty() || next.previous - ranges.back().second.previous > 2 * kContextTokenCount)
        ranges.emplace_back(next, match);
      ranges.back().second = match;
    }
    next = {match.previous + 1, match.current + 1};
  }
  for (const auto& [begin, end] : ranges) {
    difference.hunks.push_back({FormatWithContext(previous, begin.previous, end.previous),
                                FormatWithContext(current, begin.current, end.current)});
  }
  return difference;
}

}  // namespace tercet
