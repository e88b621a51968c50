#include "local/ingest/csv/csv_text.h"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>

#include "common/error.h"
#include "local/ingest/source_integrity.h"
#include "local/ingest/source_reader.h"

namespace tercet {
namespace {

// A byte may stand for several characters, and may release one that the converter has buffered.
constexpr size_t kMaxExpansion = 16;
constexpr char kInvalidByte = '\xFF';
constexpr auto kWideSpaces = std::to_array<std::string_view>(
    {"\u00A0", "\u1680", "\u2000", "\u2001", "\u2002", "\u2003", "\u2004", "\u2005", "\u2006", "\u2007",
     "\u2008", "\u2009", "\u200A", "\u202F", "\u205F", "\u3000"});

bool IsAscii(char character) { return static_cast<uint8_t>(character) < 0x80; }

std::string GetEncoding(const CsvFormat& format) {
  return format.encoding.empty() ? "utf-8" : format.encoding;
}

// Converts to UTF-8.
class Decoder {
 public:
  // As in the WHATWG Encoding Standard, latin-1 means its superset, and utf-16 is little-endian.
  explicit Decoder(std::string encoding) {
    if (encoding == "latin-1") encoding = "windows-1252";
    iconv_t converter = iconv_open("utf-8", encoding == "utf-16" ? "utf-16le" : encoding.c_str());
    if (reinterpret_cast<intptr_t>(converter) == -1) {
      if (errno != EINVAL) throw EnvironmentError("cannot initialize iconv");
      throw UserError(
          fmt::format("--encoding {} is unknown; examples are utf-16 and windows-1252", encoding));
    }
    converter_.reset(converter);
  }

  // The result is valid until the next call. It ends with kInvalidByte if the input is invalid.
  std::string_view DecodeBytes(std::string_view bytes, bool is_end) {
    input_.append(bytes);
    output_.resize(std::max(output_.size(), kMaxExpansion * (input_.size() + 2)));
    char* source = input_.data();
    char* target = output_.data();
    size_t source_size = input_.size();
    size_t target_size = output_.size() - 1;
    // EINVAL means that the input ends inside a character.
    if (iconv(converter_.get(), &source, &source_size, &target, &target_size) == SIZE_MAX &&
        (errno != EINVAL || is_end)) {
      *target++ = kInvalidByte;
      source_size = 0;
    } else if (is_end) {
      // Converters such as windows-1258 buffer the last letter, in case a combining mark follows.
      iconv(converter_.get(), nullptr, nullptr, &target, &target_size);
    }
    input_.erase(0, input_.size() - source_size);
    return {output_.data(), target};
  }

 private:
  std::unique_ptr<void, decltype(&iconv_close)> converter_{nullptr, iconv_close};
  std::string input_;  // an incomplete character
  std::string output_;
};

}  // namespace

void ReadCsvText(const SourceFile& file, uint64_t offset, size_t min_byte_count,
                 const TextConsumer& consume_text) {
  std::optional<Decoder> decoder;
  if (GetEncoding(file.csv_format) != "utf-8") decoder.emplace(file.csv_format.encoding);
  uint64_t skipped_byte_count = IsSeekable(file) ? 0 : offset;
  std::string buffer;
  bool needs_text = true;
  const auto append_bytes = [&](std::string_view bytes, bool is_file_end) {
    if (decoder) bytes = decoder->DecodeBytes(bytes, is_file_end);
    const size_t prefix_size = std::min<uint64_t>(skipped_byte_count, bytes.size());
    skipped_byte_count -= prefix_size;
    std::string_view text = buffer.append(bytes.substr(prefix_size));
    if (!is_file_end && text.size() < min_byte_count) return true;
    if (is_file_end && text.ends_with(kEndOfFileMarker)) text.remove_suffix(1);
    needs_text = consume_text(text, is_file_end);
    buffer.erase(0, buffer.size() - text.size());
    return needs_text;
  };
  ReadDecompressedFile(
      file.path, [&](std::string_view bytes) { return append_bytes(bytes, false); },
      offset - skipped_byte_count);
  if (needs_text) append_bytes("", true);
}

void CheckCharacters(std::string_view text, uint64_t line_number, const CsvFormat& format) {
  thread_local Decoder decoder("utf-8");
  const bool has_null_byte = text.find('\0') != std::string_view::npos;
  if (!has_null_byte && !decoder.DecodeBytes(text, /*is_end=*/true).ends_with(kInvalidByte)) return;
  throw CsvError(line_number,
                 has_null_byte
                     ? " has a NUL byte; the file is incomplete, is not text or has another encoding"
                     : " is not valid " + GetEncoding(format),
                 {{"it is Western European text of Windows", {{"encoding", "windows-1252"}}},
                  {"it is Unicode text of Windows", {{"encoding", "utf-16"}}}});
}

std::string_view TrimSpaces(std::string_view text) {
  for (size_t size = SIZE_MAX; text.size() < size;) {
    size = text.size();
    if (text.starts_with(' ')) text.remove_prefix(1);
    if (text.ends_with(' ')) text.remove_suffix(1);
    if (text.empty() || (IsAscii(text.front()) && IsAscii(text.back()))) continue;
    for (const std::string_view space : kWideSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

}  // namespace tercet
