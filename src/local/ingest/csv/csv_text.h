// The text of a CSV file, before it is parsed.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "local/ingest/csv/csv_parser.h"
#include "local/ingest/source_file.h"

namespace tercet {

inline constexpr char kEndOfFileMarker = '\x1A';

// Removes what it has processed from `text`, and returns whether it needs more.
using TextConsumer = std::function<bool(std::string_view& text, bool is_file_end)>;

// Passes the decompressed text from `offset` on to `consume_text`, at least `min_byte_count` bytes at a time
// except at the end. A final Ctrl-Z is no part of it. It is UTF-8 wherever the file is valid, which
// CheckCharacters tells. Throws UserError naming the file if it is corrupt.
void ReadCsvText(const SourceFile& file, uint64_t offset, size_t min_byte_count,
                 const TextConsumer& consume_text);

// Throws CsvError if `text`, which starts on line `line_number`, is not UTF-8 or has a NUL character.
void CheckCharacters(std::string_view text, uint64_t line_number, const CsvFormat& format);

// Removes the leading and trailing characters of Unicode's category Zs, as DuckDB's `trim` does.
std::string_view TrimSpaces(std::string_view text);

}  // namespace tercet
