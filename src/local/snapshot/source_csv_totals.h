// Finds the rows of a CSV file that are totals, which would double a sum.
#pragma once

#include "local/snapshot/source_csv_reader.h"

namespace tercet {

// Sets `row_count` and `has_total_row` of `file`, which `reader` reads. Throws UserError naming the line of a
// total that CsvFormat::total_row does not settle.
//
// A row is a total if it has a label such as "Grand Total". With a label such as "Total" or "Sum", or as the
// last row and with nothing but numbers, it is one if one of its numbers is the sum of the other rows'.
void CountCsvRows(TaskDatabase& database, const TableDefinition& table, const CsvReader& reader,
                  SourceFile& file);

}  // namespace tercet
