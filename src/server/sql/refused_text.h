// The text of a query that its submitter's client could not expand. It is not valid SQL, so it binds no table
// and matches no approval, and admission logs its cause as the refusal of that query alone.
#pragma once

#include <string>
#include <string_view>

namespace tercet {

std::string FormatRefusedText(std::string_view sql, std::string_view cause);
// Throws UserError with the cause if `text` is a result of FormatRefusedText.
void CheckNotRefusedText(std::string_view text);

}  // namespace tercet
