// Finds the files that an owner names by their directories.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// Replaces each directory by the files in it that are not hidden. Throws UserError if it has none.
std::vector<std::string> ExpandDirectories(const std::vector<std::string>& paths);

struct TableFiles {
  std::string table;
  std::vector<std::string> files;
};

// The files DIRECTORY/TABLE/* of each table that `organization` owns or publishes, with public tables first,
// because domains refer to them. Throws UserError if a table has no subdirectory in any of `directories`.
std::vector<TableFiles> FindTableFiles(const Federation& federation, const std::string& organization,
                                       const std::vector<std::string>& directories);

}  // namespace tercet
