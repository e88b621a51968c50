// Which SQL texts are one query, and whether a text means what its reader sees (docs/approvals.md).
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// The tokens of `sql` with one space between any two, except inside an operator, a number or a prefixed
// string. Equal for texts that differ only in white space, comments and final semicolons.
std::string CanonicalizeSql(std::string_view sql);

// A text of the query or template `sql` that has the same approval hash for all of its layouts.
std::string MakeCanonicalLayout(const std::string& sql);

// The ID of the query, under which owners decide on it. Throws UserError if `sql` is an invalid template.
std::string ComputeCanonicalId(const std::string& sql);

// Throws UserError if DuckDB could find other word boundaries in `sql` than a reader does.
void CheckWordBoundaries(std::string_view sql);

// Throws UserError if DuckDB could take a Unicode space within quotes for one outside them, and replace it.
void CheckQuotedSpaces(std::string_view sql);

// Sentences about the parts of `sql` that a reader could mistake: comments within it, and unquoted names with
// characters outside ASCII.
std::vector<std::string> ListReadingNotes(std::string_view sql);

}  // namespace tercet
