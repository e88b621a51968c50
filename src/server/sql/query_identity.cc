#include "server/sql/query_identity.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using enum SqlToken::Kind;
using Tokens = std::span<const SqlToken>;

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

bool IsSymbol(const SqlToken& token, std::string_view characters) {
  return token.kind == kSymbol && token.text.size() == 1 &&
         characters.find(token.text[0]) != std::string_view::npos;
}

// The number of `tokens` that form their first operator. As in PostgreSQL, "=-" is two, and "!-" one.
size_t MeasureOperator(Tokens tokens) {
  constexpr std::string_view kCharacters = "+-*/<>=~!@#%^&|`?";
  constexpr size_t kMaxLength = 64;  // keeps the time linear in a long run of signs
  size_t length = 1;
  if (!IsSymbol(tokens[0], kCharacters)) return length;
  while (length < std::min(tokens.size(), kMaxLength) && tokens[length].separator.empty() &&
         IsSymbol(tokens[length], kCharacters))
    ++length;
  if (std::ranges::any_of(tokens.first(length),
                          [](const SqlToken& token) { return IsSymbol(token, "~!@#%^&|`?"); }))
    return length;
  while (length > 1 && IsSymbol(tokens[length - 1], "+-")) --length;
  return length;
}

// Whether `next`, which follows `lexeme` without a separator, belongs to it. `lexeme` is no operator.
bool ContinuesLexeme(Tokens lexeme, const SqlToken& next) {
  const SqlToken& last = lexeme.back();
  if (lexeme[0].kind == kNumber || (IsSymbol(lexeme[0], ".") && lexeme.size() > 1)) {
    if (IsSymbol(next, "+-"))
      return last.kind == kWord && (last.text.ends_with('e') || last.text.ends_with('E'));
    return next.kind == kNumber || next.kind == kWord || IsSymbol(next, ".");
  }
  if (IsSymbol(last, ".")) return next.kind == kNumber || IsSymbol(next, ".");
  if (IsSymbol(last, ":")) return lexeme.size() == 1 && IsSymbol(next, ":=");
  if (IsSymbol(last, "$")) return next.kind == kWord;
  return next.kind == kString && (last.Matches("b") || last.Matches("n") || last.Matches("x"));
}

size_t MeasureLexeme(Tokens tokens) {
  size_t length = MeasureOperator(tokens);
  if (length > 1) return length;
  while (length < tokens.size() && tokens[length].separator.empty() &&
         ContinuesLexeme(tokens.first(length), tokens[length]))
    ++length;
  return length;
}

// DuckDB replaces Unicode spaces in a pass that knows neither block comments nor backslash escapes, and that
// takes a dollar sign in a word for a quote. After such a token it may mistake code for a string, or the
// reverse.
bool MisleadsSpaceReplacement(const SqlToken& token) {
  if (token.kind == kString && token.text.find("\\'") != std::string_view::npos) return true;
  return token.kind == kWord && token.text.find('$') != std::string_view::npos;
}

bool HasMisleadingBlockComment(std::string_view separator) {
  const size_t start = separator.find("/*");
  const size_t end = separator.rfind("*/");
  if (start == std::string_view::npos || end == std::string_view::npos || end < start) return false;
  const std::string_view comments = separator.substr(start, end - start);
  const std::string_view last_line = comments.substr(comments.find_last_of("\n\r") + 1);
  return comments.find_first_of("'\"$") != std::string_view::npos ||
         last_line.find("--") != std::string_view::npos;
}

}  // namespace

std::string CanonicalizeSql(std::string_view sql) {
  const std::string normalized = NormalizeSql(sql);
  const std::vector<SqlToken> all_tokens = TokenizeSql(normalized);
  std::string canonical;
  for (Tokens tokens = all_tokens; !tokens.empty();) {
    // A line break joins two strings.
    if (!canonical.empty()) canonical += tokens[0].separator == "\n" ? '\n' : ' ';
    const size_t length = MeasureLexeme(tokens);
    canonical += GetSourceText(tokens.first(length));
    tokens = tokens.subspan(length);
  }
  return canonical;
}

std::string MakeCanonicalLayout(const std::string& sql) {
  if (!ParseTemplate(sql)) return NormalizeSql(CanonicalizeSql(sql));
  std::string declarations;
  for (const SqlToken& token : TokenizeSql(sql)) {
    if (token.separator.find("--") != std::string_view::npos)
      declarations += fmt::format("{}\n", token.separator);
  }
  return declarations + CanonicalizeSql(sql);
}

std::string ComputeCanonicalId(const std::string& sql) {
  std::optional<QueryTemplate> query_template = ParseTemplate(sql);
  // No SQL text starts with NUL, so the ID is the hash of none.
  if (!query_template) return ComputeSha256Hex('\0' + std::string("tercet query 1\n") + CanonicalizeSql(sql));
  for (std::string& fragment : query_template->fragments) fragment = CanonicalizeSql(fragment);
  return query_template->ComputeId();
}

void CheckQuotedSpaces(std::string_view sql) {
  bool is_misled = false;
  for (const SqlToken& token : TokenizeSql(sql)) {
    is_misled |= HasMisleadingBlockComment(token.separator) || MisleadsSpaceReplacement(token);
    if (!is_misled || !ContainsAnyUnicodeSpace(token.text)) continue;
    throw UserError(
        fmt::format("DuckDB would replace the Unicode space in {:.80}, since a quote in a block comment or "
                    "an escaped quote "
                    "precedes it; remove that comment, or double the quote",
                    EscapeInvisibleCharacters(token.text)));
  }
}

void CheckWordBoundaries(std::string_view sql) {
  bool is_misled = false;
  for (const SqlToken& token : TokenizeSql(sql)) {
    if (token.kind == kWord && EscapeInvisibleCharacters(token.text) != token.text) {
      throw UserError(fmt::format(
          "the name {:.80} has an invisible character; remove it, or put the name in double quotes",
          EscapeInvisibleCharacters(token.text)));
    }
    is_misled |= HasMisleadingBlockComment(token.separator) || MisleadsSpaceReplacement(token);
    if (is_misled && ContainsUnicodeSpace(token.separator)) {
      throw UserError(
          fmt::format("the Unicode space before {:.80} is ambiguous after a quote in a block comment or an "
                      "escaped quote; replace it by an ASCII space",
                      EscapeInvisibleCharacters(token.text)));
    }
  }
}

std::vector<std::string> ListReadingNotes(std::string_view sql) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::vector<std::string> notes;
  std::set<std::string_view> names;
  for (const SqlToken& token : tokens) {
    if (token.kind == kWord && !IsAscii(token.text) && names.insert(token.text).second)
      notes.push_back(fmt::format("{} is one name.", EscapeNonAsciiCharacters(token.text)));
  }
  // Block comments nest, and a terminal wraps a long line, so a comment can look like code.
  const auto has_comment = [](std::string_view separator) {
    return separator.find_first_of("-/") != std::string_view::npos;
  };
  const std::string_view code = GetSourceText(tokens);
  const auto is_commented = [&](const SqlToken& token) {
    return &token != tokens.data() && has_comment(token.separator);
  };
  if (!tokens.empty() &&
      (std::ranges::any_of(tokens, is_commented) || has_comment({code.end(), sql.end()}))) {
    const std::string normalized = NormalizeSql(sql);
    notes.push_back("Without its comments, the query is: " +
                    EscapeInvisibleCharacters(GetSourceText(TokenizeSql(normalized))));
  }
  return notes;
}

}  // namespace tercet
