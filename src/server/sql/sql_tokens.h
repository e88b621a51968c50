// The lexical structure of SQL text, which DuckDB shares with PostgreSQL.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

struct SqlToken {
  // kSymbol is one character, or all that follows an unterminated quote or comment.
  enum class Kind { kWord, kQuotedIdentifier, kString, kNumber, kParameter, kSymbol };

  Kind kind = Kind::kSymbol;
  std::string_view text;
  std::string_view separator;  // the white space and comments before it

  // Ignores the case of the token. `lower_case_text` is a keyword or a symbol.
  bool Matches(std::string_view lower_case_text) const;
  // The content of a '...' string or a quoted identifier, a word in lower case, or else the text.
  std::string GetValue() const;
};

// Accepts any bytes. The tokens point into `sql`.
std::vector<SqlToken> TokenizeSql(std::string_view sql);
// Whether the `separator` of a token has, outside its comments, a white space character that is not ASCII.
bool ContainsUnicodeSpace(std::string_view separator);
// Likewise for all of `text`.
bool ContainsAnyUnicodeSpace(std::string_view text);
// The text from the first to the last of `tokens`, which are consecutive.
std::string_view GetSourceText(std::span<const SqlToken> tokens);

// `sql` without comments and final semicolons, and with one space for each run of white space. PostgreSQL
// clients alter these, so an approval covers this form too (journal/postgres_protocol.md). A fixed
// first comment keeps it distinct from the files that owners approve and revoke.
std::string NormalizeSql(std::string_view sql);

}  // namespace tercet
