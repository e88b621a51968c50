// The options by which `tercet snapshot add` declares a table's CSV format.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "local/ingest/csv/csv_format.h"

namespace tercet {

struct CsvFormatOptions {
  // `settings` on top of the file `format_path`, or else of the table's file in each of `csv_directories`, or
  // in `config_directory` for one that has none. Throws UserError if the results differ.
  CsvFormat ResolveFormat(const std::vector<std::string>& csv_directories,
                          const std::filesystem::path& config_directory, const std::string& table) const;

  CsvSettings settings;
  std::filesystem::path format_path;
  bool saves_format = false;
};

// `options` must outlive `command`.
void AddCsvFormatOptions(CLI::App& command, CsvFormatOptions& options);

}  // namespace tercet
