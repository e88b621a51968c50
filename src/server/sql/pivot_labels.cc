#include "server/sql/pivot_labels.h"

#include "common/ascii.h"
#include "server/sql/sql_tokens.h"

namespace tercet {

std::vector<std::string> ListPivotLabels(const std::string& sql) {
  if (ConvertToLowerCase(sql).find("pivot") == std::string::npos) return {};
  enum class Scope { kOther, kPivotClause, kLabelList };
  std::vector<std::string> labels;
  std::vector<Scope> scopes = {Scope::kOther};  // of the statement and of each open parenthesis
  bool follows_pivot = false;
  SqlToken previous;
  for (const SqlToken& token : TokenizeSql(sql)) {
    follows_pivot |= token.Matches("pivot") || token.Matches("pivot_wider");
    const Scope scope = scopes.back();
    if (token.Matches("(")) {
      const bool starts_list = scope == Scope::kPivotClause && previous.Matches("in");
      scopes.push_back(starts_list || scope == Scope::kLabelList ? Scope::kLabelList : Scope::kOther);
    } else if (token.Matches(")")) {
      if (scopes.size() > 1) scopes.pop_back();
    } else if (scope == Scope::kLabelList) {
      // DuckDB reads an unquoted label in its own letter case.
      labels.push_back(token.kind == SqlToken::Kind::kWord ? std::string(token.text) : token.GetValue());
    } else if (follows_pivot && (token.Matches("for") || token.Matches("on"))) {
      scopes.back() = Scope::kPivotClause;
    } else if (token.Matches("where") || token.Matches("using")) {
      scopes.back() = Scope::kOther;
    }
    previous = token;
  }
  return labels;
}

}  // namespace tercet
