#include "server/postgres/parameter_lists.h"

#include <algorithm>
#include <optional>
#include <span>

#include "server/postgres/parameters.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

struct RetainedToken {
  SqlToken token;
  std::vector<size_t> parameter_indexes;  // empty unless the token is a parameter
};

// Indexes of the first tokens of a list's current and previous element.
struct ListState {
  std::optional<size_t> element_start;  // std::nullopt outside a list
  std::optional<size_t> previous_start;
};

// `tokens` ends with the current element of `list`. Removes it and its comma if it repeats the previous one.
void FinishElement(std::vector<RetainedToken>& tokens, ListState& list,
                   const std::vector<TypeOid>& declared_types) {
  if (!list.element_start) return;
  const size_t start = *list.element_start;
  if (list.previous_start) {
    const auto previous = std::span(tokens).first(start - 1).subspan(*list.previous_start);
    const auto current = std::span(tokens).subspan(start);
    const auto is_equivalent = [&](const RetainedToken& left, const RetainedToken& right) {
      if (left.parameter_indexes.empty() || right.parameter_indexes.empty())
        return left.token.text == right.token.text;
      return declared_types.at(left.parameter_indexes[0]) == declared_types.at(right.parameter_indexes[0]);
    };
    if (std::ranges::equal(previous, current, is_equivalent)) {
      for (size_t index = 0; index < current.size(); ++index)
        std::ranges::copy(current[index].parameter_indexes,
                          std::back_inserter(previous[index].parameter_indexes));
      tokens.resize(start - 1);
      return;
    }
  }
  list.previous_start = start;
}

}  // namespace

CollapsedStatement CollapseParameterLists(std::string_view sql, const std::vector<TypeOid>& declared_types) {
  std::vector<RetainedToken> tokens;
  std::vector<ListState> lists(1);  // for each level of brackets
  for (const SqlToken& token : TokenizeSql(sql)) {
    const bool follows_in = !tokens.empty() && tokens.back().token.Matches("in");
    const bool is_closing = token.Matches(")") || token.Matches("]") || token.Matches("}");
    if (is_closing || token.Matches(",")) FinishElement(tokens, lists.back(), declared_types);
    tokens.push_back({token});
    if (token.kind == SqlToken::Kind::kParameter) {
      tokens.back().parameter_indexes = {CountParameters(token.text) - 1};
    } else if (token.Matches("(") || token.Matches("[") || token.Matches("{")) {
      lists.push_back({follows_in ? std::optional(tokens.size()) : std::nullopt});
    } else if (is_closing && lists.size() > 1) {
      lists.pop_back();
    } else if (token.Matches(",") && lists.back().element_start) {
      lists.back().element_start = tokens.size();
    } else if (token.Matches("values") && tokens.size() > 1 && tokens[tokens.size() - 2].token.Matches("(")) {
      lists.back() = {tokens.size()};
    } else if (token.Matches("select") || token.Matches("from")) {
      lists.back() = {};  // a subquery
    }
  }
  CollapsedStatement collapsed;
  for (auto& [token, parameter_indexes] : tokens) {
    collapsed.sql.append(token.separator).append(token.text);
    if (!parameter_indexes.empty()) collapsed.indexes_by_use.push_back(std::move(parameter_indexes));
  }
  return collapsed;
}

}  // namespace tercet::postgres
