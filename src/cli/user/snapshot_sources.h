// Finds the files that an owner names by their directories.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"
#include "local/snapshot/snapshot.h"

namespace tercet {

// Replaces each directory by its ListSourceFiles, and omits marker files.
std::vector<std::string> ExpandDirectories(const std::vector<std::string>& paths);

struct TableFiles {
  std::string table;
  std::vector<std::string> files;
  std::vector<std::string> csv_directories;  // those of --all that have one of its CSV files
};

// The files DIRECTORY/TABLE/* of each table that `organization` owns or publishes, or if `is_on_workers`,
// patterns for them. Throws UserError if a table has no subdirectory in any of the local `directories`,
// or if one of those is unreadable or has no table.
std::vector<TableFiles> FindTableFiles(const Federation& federation, const std::string& organization,
                                       const std::vector<std::string>& directories, bool is_on_workers);

// The days since 1970-01-01. Throws UserError naming `option` unless `text` is YYYY-MM-DD.
int64_t ParseDate(const std::string& option, const std::string& text);
// Parses the [TABLE.]COLUMN=DATE of each --replace, and ignores those that name no DATE column of `table`.
DatesByColumn ParseReplacedDates(const TableDefinition& table, const std::vector<std::string>& assignments);

}  // namespace tercet
