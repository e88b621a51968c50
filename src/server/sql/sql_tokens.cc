#include "server/sql/sql_tokens.h"

#include <algorithm>
#include <array>

#include "common/ascii.h"

namespace tercet {
namespace {

using Kind = SqlToken::Kind;
constexpr size_t kUnterminated = std::string_view::npos;

bool IsDigit(char character) { return character >= '0' && character <= '9'; }

bool IsLetter(char character) {
  const char letter = ConvertLetterToLowerCase(character);
  return (letter >= 'a' && letter <= 'z') || letter == '_' || static_cast<unsigned char>(letter) >= 0x80;
}

bool IsAlphanumeric(char character) { return IsLetter(character) || IsDigit(character); }

// Each Measure function returns the length of the construct with which `text` starts, or kUnterminated.
template <typename Predicate>
size_t MeasureRun(std::string_view text, const Predicate& is_continuation) {
  return std::find_if_not(text.begin() + 1, text.end(), is_continuation) - text.begin();
}

size_t MeasureBlockComment(std::string_view text) {
  size_t depth = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const std::string_view pair = text.substr(offset, 2);
    if (pair != "/*" && pair != "*/") continue;
    depth = pair == "/*" ? depth + 1 : depth - 1;
    ++offset;
    if (depth == 0) return offset + 1;
  }
  return kUnterminated;
}

size_t MeasureQuotedText(std::string_view text, size_t quote_offset, bool has_backslash_escapes) {
  const char quote = text[quote_offset];
  for (size_t offset = quote_offset + 1; offset < text.size(); ++offset) {
    const bool is_doubled_quote = text[offset] == quote && text.substr(offset + 1).starts_with(quote);
    if (is_doubled_quote || (has_backslash_escapes && text[offset] == '\\')) {
      ++offset;
    } else if (text[offset] == quote) {
      return offset + 1;
    }
  }
  return kUnterminated;
}

// DuckDB's Parser::StripUnicodeSpaces treats these as white space too. They occur in pasted text.
size_t MeasureSpace(std::string_view text) {
  constexpr auto kSpaces = std::to_array<std::string_view>(
      {" ", "\t", "\n", "\r", "\f", "\u00a0", "\u202f", "\u205f", "\u2060", "\u3000", "\ufeff"});
  for (const std::string_view space : kSpaces) {
    if (text.starts_with(space)) return space.size();
  }
  const std::string_view character = text.substr(0, 3);
  return character >= "\u2000" && character <= "\u200b" ? character.size() : kUnterminated;
}

size_t MeasureWord(std::string_view text) {
  size_t length = 1;
  while (length < text.size() && (IsAlphanumeric(text[length]) || text[length] == '$') &&
         MeasureSpace(text.substr(length)) == kUnterminated)
    ++length;
  return length;
}

size_t MeasureSpaceOrComment(std::string_view text) {
  if (text.starts_with("--")) return std::min(text.find_first_of("\n\r"), text.size());
  return text.starts_with("/*") ? MeasureBlockComment(text) : MeasureSpace(text);
}

size_t MeasureSeparator(std::string_view text) {
  std::string_view rest = text;
  while (!rest.empty()) {
    const size_t length = MeasureSpaceOrComment(rest);
    if (length == kUnterminated) break;
    rest.remove_prefix(length);
  }
  return text.size() - rest.size();
}

bool IsEscapeString(std::string_view text) { return text.starts_with("E'") || text.starts_with("e'"); }

// A line break between two strings concatenates them, and the second has the escapes of the first.
bool HasLineBreak(std::string_view separator) {
  return separator.find_first_of("\n\r") != std::string_view::npos;
}

std::pair<Kind, size_t> MeasureDollarToken(std::string_view text) {
  if (text.size() > 1 && IsDigit(text[1])) return {Kind::kParameter, MeasureRun(text, IsDigit)};
  const std::string_view tag = text.substr(0, MeasureRun(text, IsAlphanumeric) + 1);
  if (tag.size() < 2 || !tag.ends_with('$')) return {Kind::kSymbol, 1};
  const size_t end = text.find(tag, tag.size());
  return {Kind::kString, end == std::string_view::npos ? kUnterminated : end + tag.size()};
}

std::pair<Kind, size_t> MeasureToken(std::string_view text, bool continues_escape_string) {
  if (text.starts_with("/*")) return {Kind::kSymbol, kUnterminated};
  if (text[0] == '$') return MeasureDollarToken(text);
  if (text[0] == '"') return {Kind::kQuotedIdentifier, MeasureQuotedText(text, 0, false)};
  if (text[0] == '\'') return {Kind::kString, MeasureQuotedText(text, 0, continues_escape_string)};
  if (IsEscapeString(text)) return {Kind::kString, MeasureQuotedText(text, 1, true)};
  if (IsDigit(text[0]))
    return {Kind::kNumber, MeasureRun(text, [](char next) { return IsDigit(next) || next == '.'; })};
  if (IsLetter(text[0])) return {Kind::kWord, MeasureWord(text)};
  return {Kind::kSymbol, 1};
}

}  // namespace

bool SqlToken::Matches(std::string_view lower_case_text) const {
  return std::ranges::equal(text, lower_case_text, {}, ConvertLetterToLowerCase);
}

std::string SqlToken::GetValue() const {
  std::string value;
  if (kind == Kind::kQuotedIdentifier || (kind == Kind::kString && text[0] == '\'')) {
    for (size_t offset = 1; offset + 1 < text.size(); offset += text[offset] == text[0] ? 2 : 1)
      value += text[offset];
    return value;
  }
  return kind == Kind::kWord ? ConvertToLowerCase(std::string(text)) : std::string(text);
}

std::vector<SqlToken> TokenizeSql(std::string_view sql) {
  std::vector<SqlToken> tokens;
  bool is_escape_string = false;
  while (true) {
    const std::string_view separator = sql.substr(0, MeasureSeparator(sql));
    sql.remove_prefix(separator.size());
    if (sql.empty()) return tokens;
    is_escape_string = IsEscapeString(sql) || (is_escape_string && sql[0] == '\'' && HasLineBreak(separator));
    const auto [kind, length] = MeasureToken(sql, is_escape_string);
    tokens.push_back({length == kUnterminated ? Kind::kSymbol : kind, sql.substr(0, length), separator});
    sql.remove_prefix(tokens.back().text.size());
  }
}

bool ContainsUnicodeSpace(std::string_view separator) {
  while (!separator.empty() && static_cast<unsigned char>(separator[0]) < 0x80)
    separator.remove_prefix(std::min(MeasureSpaceOrComment(separator), separator.size()));
  return !separator.empty();
}

bool ContainsAnyUnicodeSpace(std::string_view text) {
  for (; !text.empty(); text.remove_prefix(1)) {
    if (static_cast<unsigned char>(text[0]) >= 0x80 && MeasureSpace(text) != kUnterminated) return true;
  }
  return false;
}

std::string_view GetSourceText(std::span<const SqlToken> tokens) {
  if (tokens.empty()) return {};
  return {tokens.front().text.begin(), tokens.back().text.end()};
}

std::string NormalizeSql(std::string_view sql) {
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  while (!tokens.empty() && tokens.back().Matches(";")) tokens.pop_back();
  std::string normalized = "/* normalized */ ";
  for (size_t index = 0; index < tokens.size(); ++index) {
    const SqlToken& token = tokens[index];
    if (index > 0 && !token.separator.empty()) {
      const bool continues_string = token.kind == Kind::kString && tokens[index - 1].kind == Kind::kString &&
                                    HasLineBreak(token.separator);
      normalized += continues_string ? '\n' : ' ';
    }
    normalized += token.text;
  }
  return normalized;
}

}  // namespace tercet
