// What an inspection keeps of consecutive rows of a CSV file. Threads profile parts of a file independently.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "local/ingest/csv/csv_signs.h"
#include "local/ingest/csv/csv_totals.h"
#include "local/task_database.h"

namespace tercet {

// Further summaries and notes may follow a total.
inline constexpr size_t kLastRowCount = 8;

struct SpellingProfile {
  CsvExcerpt first_mismatch;
  CsvExcerpt first_inexact_value;
  SumProfile numbers;
};

struct ColumnProfile {
  std::vector<SpellingProfile> spellings;
  uint32_t fitting_spellings = 0;  // the bits of those without a mismatch
  CsvExcerpt first_conflict;       // a value that two spellings read differently; no more fit one
  bool has_conflict_with_comma = false;
};

struct CsvProfile {
  explicit CsvProfile(const CsvColumns& csv_columns);

  // Removes records from `text` and adds them, until at most `kept_byte_count` bytes remain or no spelling
  // fits some column. Throws CsvError if a record is malformed or repeats the header.
  void AddRecords(const CsvColumns& csv_columns, const CsvHeader& header, CsvParser& parser,
                  std::string_view& text, size_t kept_byte_count);
  // `other` describes the next rows, whose line numbers lack `line_offset`.
  void AppendProfile(const CsvProfile& other, uint64_t line_offset);
  // If a group with a subtotal may end in `other`, which describes the next rows, returns an empty profile
  // that records the numbers of such columns. AppendProfile then needs those rows in it, instead of `other`.
  std::optional<CsvProfile> MakeRecordingProfile(const CsvColumns& csv_columns,
                                                 const CsvProfile& other) const;
  // Throws CsvError naming a value if no spelling fits some column.
  void CheckMismatches(const CsvColumns& csv_columns) const;
  // Sets the spellings and conventions of `layout`. Throws CsvError unless those that fit all of a column's
  // values read them alike, and exactly. So 31/12/2026 anywhere in a column settles 01/02/2026, and 10.25
  // settles 1.500.
  void ChooseSpellings(const CsvColumns& csv_columns, CsvLayout& layout) const;
  // Throws CsvError if a column has a total or an ignored field a grand total, unless it is declared as data.
  void CheckTotalRows(const CsvColumns& csv_columns, const CsvHeader& header) const;

  uint64_t row_count = 0;
  std::vector<ColumnProfile> columns;
  // By field, of those that the table lacks. A field is removed once it has a text that is no number.
  std::map<size_t, SumProfile> ignored_numbers;
  std::vector<FeatureLog> feature_logs;  // by field
  std::vector<CsvExcerpt> last_rows;     // at most kLastRowCount
  MarkedRows marked_rows;
};

// A number as it enters a SumProfile: unscaled, or in millionths for a DOUBLE.
__int128 GetSummand(const ParsedValue& parsed, const SqlType& type);

[[noreturn]] void FailInvalidValue(const CsvColumn& column, const CsvExcerpt& value);

// Returns the kTotal and kTrailer of the last rows. `footer` starts with any declared total row. Throws
// CsvError if a row takes the place of a declared line, or if a total or a control value differs from the
// rows.
FeatureLog CheckFooter(TaskDatabase& database, const CsvColumns& columns, const CsvProfile& profile,
                       const CsvHeader& header, const std::vector<CsvExcerpt>& footer,
                       bool ends_with_line_break);

// A value of --skipped-line-pattern that matches the subheader of `header` and the lines of `footer`.
std::string MakeSkippedLinePattern(const CsvHeader& header, const std::vector<CsvExcerpt>& footer,
                                   const std::string& separator);

}  // namespace tercet
