#include "local/snapshot/source_csv_text.h"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>

#include "common/error.h"
#include "common/files.h"
#include "local/snapshot/source_integrity.h"

namespace tercet {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxCharacterBytes = 4;
constexpr size_t kMaxRecordBytes = 2'000'000;  // the limit of DuckDB's reader
// DuckDB's reader divides a file into parts of at least this size.
constexpr uint64_t kMinPartBytes = kMaxRecordBytes;

bool IsUtf8(const CsvFormat& format) { return format.encoding.empty() || format.encoding == "utf-8"; }

// As in the WHATWG Encoding Standard, latin-1 means its superset, and utf-16 is little-endian.
std::string GetIconvName(const std::string& encoding) {
  if (encoding == "latin-1") return "windows-1252";
  return encoding == "utf-16" ? "utf-16le" : encoding;
}

void ReadTranscodedText(const SourceFile& file, const ByteConsumer& consume_text) {
  const std::string& encoding = file.csv_format.encoding;
  iconv_t converter = iconv_open("utf-8", GetIconvName(encoding).c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1)
    throw UserError(fmt::format("--encoding {} is unknown; examples are utf-16 and windows-1252", encoding));
  const std::unique_ptr<void, decltype(&iconv_close)> converter_owner(converter, iconv_close);
  uint64_t line_number = 1;
  const auto fail_conversion = [&] {
    throw UserError(fmt::format("{}: line {} is not valid {}; state another --encoding", file.path,
                                line_number, encoding));
  };
  std::string input;
  ReadDecompressedFile(file.path, [&](std::string_view bytes) {
    input.append(bytes);
    std::string text(kMaxCharacterBytes * input.size(), '\0');
    char* source = input.data();
    char* target = text.data();
    size_t source_size = input.size();
    size_t target_size = text.size();
    // EINVAL means that the input ends inside a character.
    const bool is_valid =
        iconv(converter, &source, &source_size, &target, &target_size) != SIZE_MAX || errno == EINVAL;
    text.resize(text.size() - target_size);
    line_number += std::ranges::count(text, '\n');
    if (!is_valid) fail_conversion();
    input.erase(0, input.size() - source_size);
    consume_text(text);
  });
  // Converters such as windows-1258 buffer the last letter, in case a combining mark follows.
  std::array<char, 4 * kMaxCharacterBytes> rest{};
  char* target = rest.data();
  size_t target_size = rest.size();
  if (!input.empty() || iconv(converter, nullptr, nullptr, &target, &target_size) == SIZE_MAX)
    fail_conversion();
  consume_text({rest.data(), target});
}

// Returns whether the text starts with a byte-order mark, which `consume_text` does not get.
bool ReadText(const SourceFile& file, const ByteConsumer& consume_text) {
  std::string start;
  const auto skip_mark = [&](std::string_view text) {
    if (start.size() < kByteOrderMark.size()) {
      const size_t byte_count = std::min(text.size(), kByteOrderMark.size() - start.size());
      start.append(text.substr(0, byte_count));
      text.remove_prefix(byte_count);
      if (start.size() == kByteOrderMark.size() && start != kByteOrderMark) consume_text(start);
    }
    if (!text.empty()) consume_text(text);
  };
  IsUtf8(file.csv_format) ? ReadDecompressedFile(file.path, skip_mark) : ReadTranscodedText(file, skip_mark);
  if (!start.empty() && start.size() < kByteOrderMark.size()) consume_text(start);
  return start == kByteOrderMark;
}

// Follows a CSV text character by character.
class QuoteTracker {
 public:
  explicit QuoteTracker(const CsvFormat& format) : has_escapes_(format.escape == "\\") {
    for (const char character : (format.separator.empty() ? ",;\t|" : format.separator) + "\r\n")
      ends_field_[static_cast<uint8_t>(character)] = true;
  }

  bool IsQuoted() const { return is_quoted_; }

  void ConsumeCharacter(char character) {
    if (is_quoted_) {
      is_quoted_ = is_escaped_ || character != '"';  // the second of two quotes opens the value again
      is_escaped_ = has_escapes_ && !is_escaped_ && character == '\\';
    } else {
      is_quoted_ = character == '"' && can_open_quote_;
      can_open_quote_ =
          is_quoted_ || (character == ' ' && can_open_quote_) || ends_field_[static_cast<uint8_t>(character)];
    }
  }

 private:
  const bool has_escapes_;
  std::array<bool, UINT8_MAX + 1> ends_field_{};
  bool is_quoted_ = false;
  bool is_escaped_ = false;
  bool can_open_quote_ = true;  // otherwise a quote is part of an unquoted value
};

}  // namespace

CsvTextProperties ScanCsvText(const SourceFile& file) {
  CsvTextProperties properties;
  QuoteTracker quotes(file.csv_format);
  uint64_t line_feed_count = 0;
  uint64_t carriage_return_count = 0;
  uint64_t line_number = 1;
  uint64_t record_line_number = 1;
  uint64_t byte_count = 0;
  uint64_t record_byte_count = 0;
  uint64_t record_space_count = 0;
  bool has_late_blank_line = false;
  char previous = '\0';
  const bool has_mark = ReadText(file, [&](std::string_view text) {
    for (const char character : text) {
      if (character == '\0') {
        throw UserError(fmt::format(
            "{}: line {} has a NUL byte; the file is incomplete or not text, or needs --encoding utf-16",
            file.path, line_number));
      }
      quotes.ConsumeCharacter(character);
      ++byte_count;
      if (++record_byte_count == kMaxRecordBytes && !properties.unterminated_line)
        properties.unterminated_line = record_line_number;
      if (character == '\n' || character == '\r') {
        ++(character == '\n' ? line_feed_count : carriage_return_count);
        if (character == '\r' || previous != '\r') {
          ++line_number;
          has_late_blank_line |= byte_count > kMinPartBytes && record_space_count + 1 == record_byte_count;
        }
        properties.needs_sequential_reader |= quotes.IsQuoted();
        if (!quotes.IsQuoted()) {
          properties.has_line_of_spaces |=
              record_space_count > 0 && record_space_count + 1 == record_byte_count;
          record_line_number = line_number;
          record_byte_count = record_space_count = 0;
        }
      }
      record_space_count += character == ' ' ? 1 : 0;
      properties.has_backslash_quote |= character == '"' && previous == '\\';
      previous = character;
    }
  });
  if (quotes.IsQuoted() && !properties.unterminated_line) properties.unterminated_line = record_line_number;
  properties.has_line_of_spaces |= record_space_count > 0 && record_space_count == record_byte_count;
  const uint64_t rarer_count = std::min(line_feed_count, carriage_return_count);
  properties.needs_normalization = has_mark || (rarer_count > 0 && rarer_count < line_number - 1) ||
                                   !IsUtf8(file.csv_format) || file.csv_format.separator.size() > 1 ||
                                   (has_late_blank_line && carriage_return_count > 0);
  properties.needs_sequential_reader |= has_late_blank_line;
  return properties;
}

void WriteNormalizedCsv(const SourceFile& file, const std::filesystem::path& target) {
  const std::unique_ptr<WritableFile> output =
      GetSystemFileSystem().OpenForWriting(target, WriteMode::kTruncate);
  QuoteTracker quotes(file.csv_format);
  char previous = '\n';
  size_t leading_space_count = 0;  // not yet written
  const std::string& separator = file.csv_format.separator;
  std::string normalized;
  const auto append_unquoted = [&](char character) {
    normalized.push_back(character);
    if (separator.size() <= 1) return;
    if (character == kUnitSeparator) {
      throw UserError(fmt::format(
          "{}: an unquoted value has the character U+001F; quote it, or use a --separator of one byte",
          file.path));
    }
    if (normalized.ends_with(separator))
      normalized.replace(normalized.size() - separator.size(), separator.size(), 1, kUnitSeparator);
  };
  ReadText(file, [&](std::string_view text) {
    for (const char character : text) {
      quotes.ConsumeCharacter(character);
      if (file.skips_lines_of_spaces && !quotes.IsQuoted() && character == ' ' &&
          (previous == '\n' || previous == '\r')) {
        ++leading_space_count;
        continue;
      }
      if (character == '\n' || character == '\r') leading_space_count = 0;
      for (; leading_space_count > 0; --leading_space_count) append_unquoted(' ');
      if (quotes.IsQuoted()) {
        normalized.push_back(character);
      } else if (character != '\n' || previous != '\r') {
        append_unquoted(character == '\r' ? '\n' : character);
      }
      previous = character;
    }
    // The last bytes may start a separator.
    const size_t final_byte_count = normalized.size() - std::min(normalized.size(), separator.size());
    output->Append(std::string_view(normalized).substr(0, final_byte_count));
    normalized.erase(0, final_byte_count);
  });
  output->Append(normalized);
}

}  // namespace tercet
