// Finds source files in directories as Spark, Hive and DuckDB write them.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// `path` itself, or the files in that directory and in its NAME=VALUE subdirectories, sorted. Omits hidden
// files and markers such as _SUCCESS. Throws UserError if a directory is unreadable, has no files, has
// another subdirectory or is an unfinished export, and if `path` is in a table whose log decides which of its
// files count, such as one of Iceberg.
std::vector<std::string> ListSourceFiles(const std::filesystem::path& path);

// For files that were named singly, as by a shell's `export/*.parquet`. Throws UserError if one is a `part-*`
// of Hadoop or Spark, and its directory marks it as unfinished or obsolete.
void CheckExportMarkers(const std::vector<std::string>& files);

// ListSourceFiles of each path that the absolute glob `pattern` matches. Throws UserError if a directory that
// may contain a match is unreadable.
// A relative pattern starts at `base_directory`, whose name is literal.
std::vector<std::string> ExpandSourcePattern(const std::filesystem::path& pattern,
                                             const std::filesystem::path& base_directory = {});

// SourceFile::partition_values of the file at `path`.
std::map<std::string, std::string> ParsePartitionValues(const TableDefinition& table,
                                                        const std::filesystem::path& path);
// SQL of type VARCHAR for one of those values.
// Without `is_encoded`, a percent sign and the text NULL stand for themselves.
std::string FormatPartitionValue(const std::string& value, bool is_encoded = true);

}  // namespace tercet
