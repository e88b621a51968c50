// Converts the text of a CSV file to the schema's types, without guessing.
//
// A column is accepted if at least one spelling fits all of its values, and all such spellings give the same
// values. So 31/12/2026 anywhere in a column settles 01/02/2026, and 10.25 settles 1.500.
#pragma once

#include <string>

#include "local/snapshot/source_csv_reader.h"
#include "local/snapshot/source_file.h"
#include "local/task_database.h"

namespace tercet {

// A FROM item with the columns of `table` in their types, under their positional names. Throws UserError
// naming the file, the line, the column and the value that is invalid or ambiguous, and the option that
// helps.
std::string ConvertCsvRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                           const CsvReader& reader);

}  // namespace tercet
