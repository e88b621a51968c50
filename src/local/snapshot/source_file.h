// The Parquet and CSV files from which an owner creates a snapshot.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "local/snapshot/source_csv_format.h"

namespace tercet {

// Plain values, which a caller may serialize field by field.
struct SourceFile {
  std::string path;  // on the worker that has the file
  uint64_t row_count = 0;
  // The first rows are spread evenly enough over the values of the table's first declared key.
  bool is_clusterable = false;
  CsvFormat csv_format;
  // By clustering hash: the estimated rows of the most frequent values of that key. It affects only
  // scheduling.
  std::map<uint64_t, uint64_t> hot_key_row_counts;
  std::string version;  // GetFileVersion before the inspection
};

// Checks that `path` is readable and has every column of `table` in a type that converts without loss.
// Throws UserError naming the file and the column.
SourceFile InspectSourceFile(const TableDefinition& table, const std::filesystem::path& path,
                             const CsvFormat& csv_format = {});

// Validates `paths` as SnapshotJob does, in this process, and returns the rows of the public `table`, sorted.
// Throws UserError naming the file and the column. `catalog` holds the rows of the other public tables that
// the domains of `table` refer to.
std::vector<SqlRow> ReadPublicTable(const Catalog& catalog, const std::string& table,
                                    const std::vector<std::filesystem::path>& paths,
                                    const std::filesystem::path& scratch_directory,
                                    const CsvFormat& csv_format = {});

}  // namespace tercet
