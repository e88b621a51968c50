// Reads the text of a CSV file as `snapshot add` does.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "local/ingest/csv/csv_format.h"

namespace tercet {

// The rows of a table with the SQL `columns` as "a|b" lines, or the message of the UserError.
std::string ReadCsv(const std::string& columns, const std::string& content, const CsvFormat& format = {},
                    const std::string& original_path = "");

inline uint64_t CountLines(const std::string& text) { return std::ranges::count(text, '\n'); }

// The result of ReadCsv has that many rows.
inline auto HasRowCount(uint64_t row_count) {
  return testing::AllOf(testing::Not(testing::HasSubstr("t.csv")), testing::ResultOf(CountLines, row_count));
}

}  // namespace tercet
