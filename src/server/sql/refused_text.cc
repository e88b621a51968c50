#include "server/sql/refused_text.h"

#include <fmt/format.h>

#include "common/duckdb.h"
#include "common/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet {

std::string FormatRefusedText(std::string_view sql, std::string_view cause) {
  return fmt::format("REFUSED {};\n{}", QuoteString(cause), sql);
}

void CheckNotRefusedText(std::string_view text) {
  const std::vector<SqlToken> tokens = TokenizeSql(text);
  if (tokens.size() >= 2 && tokens[0].Matches("refused") && tokens[1].kind == SqlToken::Kind::kString)
    throw UserError(tokens[1].GetValue());
}

}  // namespace tercet
