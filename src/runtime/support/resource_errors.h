// Recognizes exhausted resources in the text of an error. DuckDB reports their causes only as text.
#pragma once

#include <string_view>

namespace tercet {

bool IsDiskFullError(std::string_view error);
// An I/O error, or a file system that is read-only, as it becomes after one.
bool IsDiskFailureError(std::string_view error);
bool IsOutOfMemoryError(std::string_view error);

}  // namespace tercet
