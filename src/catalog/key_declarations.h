// Edits the `keys` of a federation file, and keeps its comments and layout.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tercet {

// By table: lists of column names.
using KeysByTable = std::map<std::string, std::vector<std::vector<std::string>>>;

// The federation file `text` with `keys` as the tables' `keys`. Throws UserError if a table has neither that
// entry nor a [tables.NAME] header.
std::string ReplaceDeclaredKeys(std::string text, const KeysByTable& keys);

}  // namespace tercet
