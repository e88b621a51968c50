// Decides whether the undeclared lines above the header of a CSV file may be skipped.
#pragma once

#include <span>

#include "local/ingest/csv/csv_header.h"

namespace tercet {

// Sorting or concatenating files moves rows above the header. Throws CsvError, with the value of
// --title-lines, unless `lines` have the form of a title under every usual separator, and none may be a row.
void CheckTitle(const TableDefinition& table, const SourceFile& file, const CsvHeader& header,
                std::span<const CsvExcerpt> lines);

}  // namespace tercet
