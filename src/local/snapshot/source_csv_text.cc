#include "local/snapshot/source_csv_text.h"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>

#include "common/ascii.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kMaxCharacterBytes = 4;
constexpr auto kWideSpaces = std::to_array<std::string_view>(
    {"\u00A0", "\u1680", "\u2000", "\u2001", "\u2002", "\u2003", "\u2004", "\u2005", "\u2006", "\u2007",
     "\u2008", "\u2009", "\u200A", "\u202F", "\u205F", "\u3000"});

bool IsAscii(char character) { return static_cast<uint8_t>(character) < 0x80; }

// As in the WHATWG Encoding Standard, latin-1 means its superset, and utf-16 is little-endian.
std::string GetIconvName(const std::string& encoding) {
  if (encoding == "latin-1") return "windows-1252";
  return encoding == "utf-16" ? "utf-16le" : encoding;
}

}  // namespace

void ReadCsvText(const SourceFile& file, const ByteConsumer& consume_text) {
  const std::string encoding = file.csv_format.encoding.empty() ? "utf-8" : file.csv_format.encoding;
  iconv_t converter = iconv_open("utf-8", GetIconvName(encoding).c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    if (errno != EINVAL) throw EnvironmentError("cannot initialize iconv");
    throw UserError(fmt::format("--encoding {} is unknown; examples are utf-16 and windows-1252", encoding));
  }
  const std::unique_ptr<void, decltype(&iconv_close)> converter_owner(converter, iconv_close);
  uint64_t line_feed_count = 0;
  uint64_t carriage_return_count = 0;
  const auto fail_line = [&](std::string_view cause) {
    throw UserError(fmt::format("{}: line {} {}", file.path,
                                1 + std::max(line_feed_count, carriage_return_count), cause));
  };
  const auto fail_conversion = [&] {
    fail_line(
        fmt::format("is not valid {}; state another --encoding, such as windows-1252 or utf-16", encoding));
  };
  const auto emit_text = [&](std::string_view text) {
    const std::string_view prefix = text.substr(0, text.find('\0'));
    line_feed_count += std::ranges::count(prefix, '\n');
    carriage_return_count += std::ranges::count(prefix, '\r');
    if (prefix.size() < text.size())
      fail_line("has a NUL byte; the file is incomplete or not text, or needs --encoding utf-16");
    consume_text(text);
  };
  std::string input;
  std::string text;
  ReadDecompressedFile(file.path, [&](std::string_view bytes) {
    if (encoding == "utf-8" && input.empty() && std::ranges::all_of(bytes, IsAscii)) return emit_text(bytes);
    input.append(bytes);
    // A byte may stand for several characters, and may release one that the converter has buffered.
    text.resize(4 * kMaxCharacterBytes * (input.size() + 1));
    char* source = input.data();
    char* target = text.data();
    size_t source_size = input.size();
    size_t target_size = text.size();
    // EINVAL means that the input ends inside a character.
    const bool is_valid =
        iconv(converter, &source, &source_size, &target, &target_size) != SIZE_MAX || errno == EINVAL;
    emit_text({text.data(), target});
    if (!is_valid) fail_conversion();
    input.erase(0, input.size() - source_size);
  });
  // Converters such as windows-1258 buffer the last letter, in case a combining mark follows.
  std::array<char, 4 * kMaxCharacterBytes> rest{};
  char* target = rest.data();
  size_t target_size = rest.size();
  if (!input.empty() || iconv(converter, nullptr, nullptr, &target, &target_size) == SIZE_MAX)
    fail_conversion();
  emit_text({rest.data(), target});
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

std::string GetTextPattern(std::string_view text) {
  std::string pattern;
  for (const char character : TrimSpaces(text)) {
    char symbol = ConvertLetterToLowerCase(character);
    if (!IsAscii(symbol) || (symbol >= 'a' && symbol <= 'z')) symbol = 'a';
    if (symbol >= '0' && symbol <= '9') symbol = '9';
    if (!pattern.ends_with(symbol)) pattern.push_back(symbol);
  }
  return pattern;
}

}  // namespace tercet
