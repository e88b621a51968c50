// The options that state how CSV files are written.
#pragma once

#include <CLI/CLI.hpp>

#include "local/snapshot/source_csv_format.h"

namespace tercet {

// `format` must outlive `command`.
void AddCsvFormatOptions(CLI::App& command, CsvFormat& format);

}  // namespace tercet
