// The signs that a well-formed CSV file has a second reading. A sign only ever refuses the file, and the
// declaration of either reading disables it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "local/ingest/csv/csv_columns.h"
#include "local/ingest/csv/csv_header.h"

namespace tercet {

enum class CsvFeature {
  // Of a text field.
  kEscapeSequence,
  kQuotedEscape,
  kLiteralBackslash,  // which an exporter with escapes would have doubled
  kNullMarker,
  kTextFormula,
  kPadding,
  kPaddingAsInHeader,
  kNoPadding,
  kUnreadQuotes,  // it starts and ends with a quote that the dialect lacks
  kBareText,      // without quotes and without kUnreadQuotes
  kQuotedEmpty,
  kUnquotedEmpty,
  kEmptyBesideNullText,
  kEmptyInTextExport,
  kNoTextExport,  // neither PostgreSQL nor MySQL writes it; it counts for all columns
  kNoIdentifier,  // it has no digit
  kNeedlessQuotes,
  kQuotedRows,     // no other value refutes it, since stray quotes may stand beside proper ones
  kFewQuotedRows,  // as free text has by chance
  kCertainQuotes,  // which no exporter without quoting can have written
  kDecimalComma,   // in a field that the table lacks
  // Of a row.
  kTotal,
  kTrailer,
  kUnderline,
  kHeaderRecord,
  kCount,
};

using FeatureSet = uint32_t;

template <typename... Features>
constexpr FeatureSet MakeFeatureSet(Features... features) {
  return (FeatureSet{0} | ... | (FeatureSet{1} << static_cast<int>(features)));
}

// The features of one column's fields, or of whole rows.
struct FeatureLog {
  void AddFeatures(FeatureSet added_features, uint64_t line_number, std::string_view text);
  // `other` describes later lines, whose numbers lack `line_offset`.
  void AppendLog(const FeatureLog& other, uint64_t line_offset);
  const CsvExcerpt& GetOccurrence(CsvFeature kind) const { return first_occurrences[static_cast<int>(kind)]; }

  FeatureSet features = 0;
  std::array<CsvExcerpt, static_cast<size_t>(CsvFeature::kCount)> first_occurrences;
};

// Of any field of the row `record`, and of a text field.
FeatureSet ClassifyQuotes(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                          const CsvField& field);
FeatureSet ClassifyField(const CsvColumns& columns, const CsvHeader& header, const CsvRecord& record,
                         const CsvField& field);

// The kUnderline and kHeaderRecord of `line`, which is the first below the header.
FeatureLog ClassifyFirstRow(const CsvFormat& format, const CsvExcerpt& line);

// Throws CsvError with the readings of the first sign that one of `logs` has and `format` does not settle.
void CheckSigns(const CsvFormat& format, std::span<const FeatureLog> logs);

}  // namespace tercet
