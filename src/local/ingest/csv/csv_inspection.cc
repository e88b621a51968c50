#include <fmt/format.h>

#include <algorithm>
#include <exception>

#include "common/ascii.h"
#include "common/threads.h"
#include "local/ingest/csv/csv_profile.h"
#include "local/ingest/csv/csv_reader.h"
#include "local/ingest/csv/csv_text.h"
#include "local/ingest/source_paths.h"

namespace tercet {
namespace {

constexpr size_t kPartBytes = 2 << 20;  // of one thread at a time
constexpr size_t kMaxThreadCount = 16;  // one thread reads the file for all
// The text that stays in the buffer until the file ends: a record that starts before it, and the footer.
constexpr size_t kKeptBytes = 3 * kMaxRecordBytes + 2;
constexpr uint64_t kMinRowsBetweenPositions = 30'000;

// Returns them in order. `text` starts on line `line_number`. Lines of only spaces and separators do not
// count.
std::vector<CsvExcerpt> RemoveLastLines(std::string_view& text, uint64_t line_number, uint64_t line_count,
                                        const std::string& separator) {
  std::vector<CsvExcerpt> lines;
  if (line_count > 0) line_number += CountLineBreaks(text);
  while (lines.size() < line_count) {
    const size_t last_index = text.find_last_not_of(separator + " \t\r\n");
    if (last_index == std::string_view::npos) break;
    std::string_view rest = text.substr(text.find_last_of("\r\n", last_index) + 1);
    text.remove_suffix(rest.size());
    line_number -= CountLineBreaks(rest);
    lines.push_back({line_number, std::string(RemoveLine(rest))});
  }
  std::ranges::reverse(lines);
  return lines;
}

bool EndsWithEscapedLineBreak(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  if (text.ends_with('\r')) text.remove_suffix(1);
  return (text.size() - (text.find_last_not_of('\\') + 1)) % 2 == 1;
}

class CsvInspector {
 public:
  CsvInspector(TaskDatabase& database, const TableDefinition& table, size_t thread_count, SourceFile& file)
      : database_(database),
        table_(table),
        thread_count_(std::min(thread_count, kMaxThreadCount)),
        file_(file),
        format_(file.csv_format),
        layout_(file.csv_layout) {}

  void InspectFile(CsvDialect::Escape escape) {
    const bool has_quotes =
        format_.quote.empty() ? escape != CsvDialect::Escape::kSequences : format_.quote != "none";
    layout_ = {.dialect = {.quote = format_.quote == "'" ? '\'' : '"', .escape = escape}};
    if (!has_quotes) layout_.dialect.quote = '\0';
    ReadCsvText(file_, 0, kKeptBytes + thread_count_ * kPartBytes, [&](std::string_view& text, bool is_end) {
      if (profile_ || ReadHeader(text, is_end ? 0 : kKeptBytes))
        is_end ? FinishFile(text) : ProfileRecords(text, kKeptBytes);
      return true;
    });
  }

 private:
  // A part of the text that starts after a line break, and so probably with a record.
  struct Part {
    std::string_view text;   // from its start to the end of the buffer
    size_t kept_byte_count;  // the size of the next part's text
    CsvProfile profile;      // its line numbers count from 1
    std::string_view rest;   // after its last record
    uint64_t line_count = 0;
    std::exception_ptr error;
  };

  // Returns false if `text` has only blank lines so far.
  bool ReadHeader(std::string_view& text, size_t kept_byte_count) {
    const size_t size = text.size();
    if (position_.byte_offset == 0 && text.starts_with(kByteOrderMark))
      text.remove_prefix(kByteOrderMark.size());
    while (!format_.has_no_header && text.size() > kept_byte_count && !RemoveLineBreak(text).empty())
      ++position_.line_number;
    const bool has_text = kept_byte_count == 0 || text.size() > kept_byte_count;
    if (has_text) header_ = ReadCsvHeader(table_, file_, text, position_.line_number);
    position_.byte_offset += size - text.size();
    if (!has_text) return false;
    for (size_t column = 0; column < table_.columns.size(); ++column) {
      if (layout_.column_fields.contains(column)) continue;
      const std::string& value = file_.partition_values.at(ConvertToLowerCase(table_.columns[column].name));
      const RowSet decoded = database_.GetConnection().QueryRows("SELECT " + FormatPartitionValue(value));
      if (!IsNull(decoded.rows[0][0]))
        layout_.partition_texts[column] = std::get<std::string>(decoded.rows[0][0]);
    }
    std::string_view rest = text;
    const CsvExcerpt first_line{position_.line_number, std::string(RemoveLine(rest))};
    CheckSigns(format_, std::array{ClassifyFirstRow(format_, first_line)});
    layout_.positions = {position_};
    profile_.emplace(columns_.emplace(table_, format_, layout_));
    return true;
  }

  Part ProfilePart(std::string_view text, size_t kept_byte_count, CsvProfile empty_profile) const {
    Part part{text, kept_byte_count, std::move(empty_profile), text};
    CsvParser parser(layout_.dialect);
    try {
      part.profile.AddRecords(*columns_, header_, parser, part.rest, kept_byte_count);
    } catch (const CsvError&) {
      part.error = std::current_exception();
    }
    part.line_count = parser.GetNextLineNumber() - 1;
    return part;
  }

  // A part counts only if it starts where the previous one ends. Otherwise it is parsed again from there, so
  // the result is that of one sequential parser.
  void ProfileRecords(std::string_view& text, size_t kept_byte_count) {
    std::vector<Part> parts;
    const size_t part_bytes = std::max(kPartBytes, (text.size() - kept_byte_count) / thread_count_ + 1);
    for (std::string_view rest = text; rest.size() > kept_byte_count;) {
      const std::string_view start = rest;
      rest.remove_prefix(std::min(part_bytes, rest.size()));
      RemoveLine(rest);
      parts.push_back({start, std::max(rest.size(), kept_byte_count), CsvProfile(*columns_)});
    }
    RunInParallel(parts.size(), [&](size_t index) {
      parts[index] = ProfilePart(parts[index].text, parts[index].kept_byte_count, CsvProfile(*columns_));
    });
    for (Part& part : parts) {
      if (part.text.size() != text.size())
        part = ProfilePart(text, part.kept_byte_count, CsvProfile(*columns_));
      if (std::optional<CsvProfile> profile = profile_->MakeRecordingProfile(*columns_, part.profile))
        part = ProfilePart(text, part.kept_byte_count, std::move(*profile));
      AppendPart(part);
      text = part.rest;
      part.profile.columns.clear();  // frees the recorded numbers
    }
  }

  void AppendPart(const Part& part) {
    const uint64_t line_offset = position_.line_number - 1;
    profile_->AppendProfile(part.profile, line_offset);
    uint64_t error_offset = 0;
    try {
      profile_->CheckMismatches(*columns_);
      error_offset = line_offset;
      if (part.error) std::rethrow_exception(part.error);
    } catch (CsvError& error) {
      // A second reading of the earlier rows, such as an escaped line break, may be the cause.
      if (position_.row_index == 0) CheckSigns(format_, profile_->feature_logs);
      error.line_number += error_offset;
      throw;
    }
    if (position_.row_index >= layout_.positions.back().row_index + kMinRowsBetweenPositions)
      layout_.positions.push_back(position_);
    position_ = {profile_->row_count, position_.byte_offset + part.text.size() - part.rest.size(),
                 position_.line_number + part.line_count};
  }

  void FinishFile(std::string_view text) {
    std::string_view all_text = text;
    const uint64_t line_number = position_.line_number;
    const uint64_t footer_line_count =
        format_.footer_line_count.value_or(0) + (format_.total_row == "skip" ? 1 : 0);
    const std::vector<CsvExcerpt> footer =
        RemoveLastLines(text, line_number, footer_line_count, layout_.dialect.separator);
    if (footer.size() < footer_line_count)
      throw CsvError(0, "the file lacks a line that --footer-lines or --total-row skip declares");
    for (const CsvExcerpt& line : footer) CheckCharacters(line.text, line.line_number, format_);
    if (!footer.empty() && layout_.dialect.escape == CsvDialect::Escape::kSequences &&
        EndsWithEscapedLineBreak(text))
      throw CsvError(footer[0].line_number, " is declared to be skipped, but continues the row above it");
    try {
      ProfileRecords(text, 0);
      profile_->ChooseSpellings(*columns_, layout_);
      const bool is_complete = all_text.ends_with('\n') || all_text.ends_with('\r');
      profile_->feature_logs.push_back(
          CheckFooter(database_, *columns_, *profile_, header_, footer, is_complete));
      CheckSigns(format_, profile_->feature_logs);
      profile_->CheckTotalRows(*columns_, header_);
    } catch (CsvError& error) {
      const std::vector<CsvExcerpt> last_lines =
          RemoveLastLines(all_text, line_number, kLastRowCount, layout_.dialect.separator);
      AddFooterReadings(error, last_lines);
      AddFooterPatterns(error, last_lines);
      throw;
    }
    file_.row_count = profile_->row_count;
    file_.uncompressed_byte_count = position_.byte_offset;
  }

  // A line near the end that is a total or is no row may start a footer.
  void AddFooterReadings(CsvError& error, const std::vector<CsvExcerpt>& last_lines) const {
    const auto line = std::ranges::find(last_lines, error.line_number, &CsvExcerpt::line_number);
    if (line == last_lines.end()) return;
    const std::string option = error.readings.empty() ? "" : error.readings[0].settings[0].first;
    if (option == "skipped-line-pattern") return;
    const bool is_total = option == "total-row";
    const auto may_be_row = [&](const CsvExcerpt& entry) {
      const CsvRecord record = columns_->ParseLine(entry);
      if (!error.readings.empty()) return columns_->MayBeRow(record.fields);
      return record.fields.size() >= layout_.field_count &&
             (layout_.field_count > 1 || entry.text.find(' ') == std::string::npos);
    };
    if (!is_total && std::any_of(line, last_lines.end(), may_be_row)) return;
    CsvSettings settings = {{"footer-lines", std::to_string(last_lines.end() - line)}};
    if (format_.total_row == "skip") settings.emplace_back("total-row", "keep");
    error.readings.insert(error.readings.begin() + (is_total ? 1 : 0), {"it starts a footer", settings});
  }

  // The declaration of a footer that has a valid row needs a pattern.
  void AddFooterPatterns(CsvError& error, const std::vector<CsvExcerpt>& last_lines) const {
    const std::vector<CsvExcerpt> footer(
        std::ranges::find(last_lines, error.line_number, &CsvExcerpt::line_number), last_lines.end());
    const auto may_be_row = [&](const CsvExcerpt& line) {
      return columns_->MayBeRow(columns_->ParseLine(line).fields);
    };
    for (CsvReading& reading : error.readings) {
      if (reading.settings[0].first != "footer-lines" || reading.settings[0].second == "0" ||
          std::ranges::none_of(footer, may_be_row))
        continue;
      reading.settings.emplace_back("skipped-line-pattern",
                                    MakeSkippedLinePattern(header_, footer, layout_.dialect.separator));
    }
  }

  TaskDatabase& database_;
  const TableDefinition& table_;
  const size_t thread_count_;
  SourceFile& file_;
  const CsvFormat& format_;
  CsvLayout& layout_;
  CsvPosition position_;  // of the remaining text
  CsvHeader header_;
  std::optional<CsvColumns> columns_;
  std::optional<CsvProfile> profile_;
};

}  // namespace

void InspectCsvFile(TaskDatabase& database, const TableDefinition& table, const InspectionOptions& options,
                    SourceFile& file) {
  using enum CsvDialect::Escape;
  const auto inspect_file = [&](CsvDialect::Escape escape) {
    CsvInspector(database, table, options.thread_count, file).InspectFile(escape);
  };
  const CsvFormat& format = file.csv_format;
  if (format.escape == "sequences") return inspect_file(kSequences);
  if (format.escape == "\\") return inspect_file(format.quote == "none" ? kSequences : kBackslash);
  try {
    inspect_file(kDoubledQuote);
  } catch (const CsvSyntaxError& error) {
    if (!format.escape.empty()) throw;
    // A file that is valid only with Spark's escapes has one reading.
    try {
      inspect_file(kStrictBackslash);
    } catch (const CsvSyntaxError& backslash_error) {
      throw CsvSyntaxError(backslash_error.line_number > error.line_number ? backslash_error : error);
    }
  }
}

}  // namespace tercet
