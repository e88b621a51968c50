// The text of a CSV file, before it is parsed.
#pragma once

#include <string>
#include <string_view>

#include "local/snapshot/source_file.h"
#include "local/snapshot/source_integrity.h"

namespace tercet {

// Passes the decompressed text to `consume_text` as UTF-8, in constant memory. Throws UserError naming the
// file if it is corrupt, is not in the stated encoding, or has a NUL character.
void ReadCsvText(const SourceFile& file, const ByteConsumer& consume_text);

// Removes the leading and trailing characters of Unicode's category Zs, as DuckDB's `trim` does.
std::string_view TrimSpaces(std::string_view text);

// The trimmed `text` with `a` for each run of letters and `9` for each run of digits: "a-9" for "Loan-17".
std::string GetTextPattern(std::string_view text);

}  // namespace tercet
