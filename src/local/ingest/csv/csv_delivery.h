// Compares the CSV files of one delivery, each of which was inspected alone.
#pragma once

#include <span>

#include "local/ingest/source_file.h"

namespace tercet {

// Throws UserError if two of `files` have opposite decimal separators, or opposite orders of day and month,
// or if one has a number such as 1.500 that the decimal commas of another make ambiguous.
void CheckSharedSpellings(const TableDefinition& table, std::span<const SourceFile> files);

}  // namespace tercet
