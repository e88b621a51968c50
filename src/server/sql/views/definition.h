// CREATE and DROP statements for views and macros (docs/views.md).
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "server/sql/sql_tokens.h"

namespace tercet {

// CREATE statements by name, in lower case. Views and macros share one namespace.
using Definitions = std::map<std::string, std::string>;

inline constexpr size_t kMaxDefinitionBytes = size_t{1} << 20;  // of all statements together

enum class DefinitionKind { kView, kScalarMacro, kTableMacro };

struct MacroParameter {
  std::string name;
  std::vector<SqlToken> default_value;  // empty if it has none
};

// The tokens point into the parsed statement.
struct Definition {
  DefinitionKind kind = DefinitionKind::kView;
  std::string name;
  std::vector<SqlToken> header;  // the name, and the parenthesized columns or parameters
  std::vector<MacroParameter> parameters;
  std::vector<SqlToken> body;
};

// The identifier `token` in lower case; empty if it is another token.
std::string GetIdentifier(const SqlToken& token);

// "CREATE VIEW", "DROP MACRO" and so on; empty if `sql` starts as no such statement.
std::string GetDefinitionCommand(std::string_view sql);

// The following functions throw UserError for invalid syntax.

Definition ParseDefinition(std::string_view statement);
// The result of executing the statements of `sql` in order. Repeating an identical CREATE has no effect.
Definitions ApplyStatements(Definitions definitions, std::string_view sql);

struct TokenRange {
  size_t begin = 0;
  size_t end = 0;
};
// Splits at its commas the list that `tokens[index]` opens, and moves `index` to the closing parenthesis.
std::vector<TokenRange> SplitList(std::span<const SqlToken> tokens, size_t& index);
// 1 if `token` opens parentheses, brackets or braces, -1 if it closes them, or else 0.
int GetDepthChange(const SqlToken& token);

}  // namespace tercet
