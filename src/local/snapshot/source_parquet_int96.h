// Access to the raw INT96 timestamps of Hive, Impala and Spark, for which DuckDB's reader has no option.
#pragma once

#include <filesystem>
#include <string_view>

namespace tercet {

// Copies the Parquet file at `path`, and changes each INT96 of its schema to FIXED_LEN_BYTE_ARRAY(12), whose
// pages are the same. DuckDB must have accepted the file's footer.
void CopyWithInt96AsBlob(const std::filesystem::path& path, const std::filesystem::path& copy_path);

// `hex_digits` are those of an INT96: the nanoseconds of the day in 8 little-endian bytes, then the day.
bool IsWholeMicrosecond(std::string_view hex_digits);

}  // namespace tercet
