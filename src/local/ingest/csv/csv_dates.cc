// strptime alone accepts a number that lacks digits, day 366 of a common year and 03 as the year 3, and has
// no fractions of a second.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <ctime>
#include <regex>

#include "common/error.h"
#include "local/ingest/csv/csv_values.h"

namespace tercet {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr auto kUtcSuffixes = std::to_array<std::string_view>({"", "Z", "+00:00", "+0000", "+00", " UTC"});
constexpr size_t kFractionDigitCount = 6;

// Returns the number of bytes of `text` that have `format`. Without a match, `time` is unchanged.
size_t ParsePrefix(const std::string& text, const std::string& format, std::tm& time) {
  std::tm parsed = time;
  const char* end = strptime(text.c_str(), format.c_str(), &parsed);
  if (end != nullptr) time = parsed;
  return end == nullptr ? 0 : end - text.c_str();
}

// The numbers of `text` that have at least four digits, and so are a year or several fields.
std::string JoinLongNumbers(std::string_view text) {
  std::string numbers;
  for (size_t size = 0; !text.empty(); text.remove_prefix(std::max<size_t>(size, 1))) {
    size = std::ranges::find_if(text, [](char byte) { return byte < '0' || byte > '9'; }) - text.begin();
    if (size >= 4) numbers.append(text.substr(0, size)).push_back(' ');
  }
  return numbers;
}

// Removes the digits at `index` from `text`, and returns them.
std::string RemoveDigits(std::string& text, size_t index) {
  std::string digits = text.substr(index, text.find_first_not_of(kDigits, index) - index);
  text.erase(index, digits.size());
  return digits;
}

// The index of the first specifier's letter that is one of `letters`, with or without the flag `-`.
size_t FindSpecifier(std::string_view format, std::string_view letters) {
  for (size_t index = format.find('%'); index < format.size(); index = format.find('%', index)) {
    index = format.find_first_not_of('-', index + 1);
    if (index < format.size() && letters.find(format[index]) != std::string_view::npos) return index;
  }
  return std::string_view::npos;
}

[[gnu::noinline]] bool ParseFields(std::string text, std::string format, std::tm& time,
                                   std::string& fraction) {
  if (const size_t index = FindSpecifier(format, "T"); index < format.size())
    format.replace(index, 1, "H:%M:%S");
  // Only %I heeds %p, and it reads 12 as 0 without it.
  if (const size_t index = FindSpecifier(format, "HI"); index < format.size())
    format[index] = FindSpecifier(format, "p") < format.size() ? 'I' : 'H';
  if (const size_t index = FindSpecifier(format, "fgn"); index < format.size()) {
    const size_t start = format.rfind('%', index);
    if (const size_t size = ParsePrefix(text, format.substr(0, start), time))
      fraction = RemoveDigits(text, size);
    format.erase(start, index + 1 - start);
  }
  const size_t time_index = FindSpecifier(format, "HI");
  size_t size = ParsePrefix(text, format, time);
  if (size == 0 && time_index < format.size() && format.find_last_of("YymdjbBh") < time_index)
    size = ParsePrefix(text, format.erase(format.find_last_of("YymdjbBh") + 1), time);
  if (size == 0 && !format.empty()) return false;
  if (const size_t index = format.find("%Y"); index < format.size()) format.insert(index + 1, "04");
  std::array<char, 256> expected{};
  std::strftime(expected.data(), expected.size() - 1, format.c_str(), &time);
  if (JoinLongNumbers({text.data(), size}) != JoinLongNumbers(expected.data())) return false;
  if (format.find("%y") < format.size() && text.find(fmt::format("{:02}", time.tm_year % 100)) >= size)
    return false;
  if (size == text.size()) return true;
  if (time_index != std::string::npos || text.find_first_of(" T:", size) != size) return false;
  text.erase(0, size + 1);
  if (size = ParsePrefix(text, "%T.", time); size > 0)
    fraction = RemoveDigits(text.erase(size - 1, 1), size - 1);
  return std::ranges::any_of(std::array{"%T", "%R", "%I:%M:%S %p", "%I:%M %p"}, [&](const char* time_format) {
    size = ParsePrefix(text, time_format, time);
    return size > 0 && std::ranges::count(kUtcSuffixes, std::string_view(text).substr(size)) > 0;
  });
}

// Most values have this form, for which ParseFields takes several times as long.
bool ParseIsoFields(std::string_view text, std::tm& time, std::string& fraction) {
  constexpr std::string_view kForm = "0000-00-00 00:00:00.000000";
  const auto has_form = [](char byte, char form) {
    return form == '0' ? byte >= '0' && byte <= '9' : byte == form;
  };
  if ((text.size() != 10 && text.size() < 19) ||
      !std::ranges::equal(text, kForm.substr(0, text.size()), has_form))
    return false;
  const auto read = [&](size_t index) {
    return index < text.size() ? 10 * text[index] + text[index + 1] - 11 * '0' : 0;
  };
  time = {read(17), read(14), read(11), read(8), read(5) - 1, 100 * read(0) + read(2) - 1900};
  if (text.size() > 20) fraction = text.substr(20);
  return true;
}

}  // namespace

void ValidateDateFormat(std::string_view option, const std::string& format, bool needs_year) {
  static const std::regex kFormat(R"((?:[^%]|%-?([YymdjbBhaAHIMSpTfgn])(?!.{0,64}%-?\1)){0,64})");
  const bool has_year = format.find("%Y") != format.find("%y");
  const size_t hour_index = FindSpecifier(format, "HIT");
  if (hour_index < format.size() && FindSpecifier(format.substr(hour_index), "HIT") != std::string::npos)
    throw UserError(fmt::format("{} '{}' has more than one specifier of the hour", option, format));
  if (format.empty() || (has_year == needs_year && std::regex_match(format, kFormat))) return;
  throw UserError(fmt::format("{} '{}' needs {} year, and only distinct specifiers of YymdjbBhaAHIMSpTfgn",
                              option, format, needs_year ? "a" : "no"));
}

[[gnu::flatten]] std::optional<int64_t> ParseTimestamp(std::string_view text, std::string_view format) {
  std::tm time{.tm_mday = 1, .tm_year = 70};
  std::string fraction;
  if (!(format == "%Y-%m-%d" && ParseIsoFields(text, time, fraction)) &&
      !ParseFields(std::string(text), std::string(format), time, fraction))
    return std::nullopt;
  const auto date = std::chrono::year(time.tm_year + 1900) / (time.tm_mon + 1) / time.tm_mday;
  if (!date.ok() || time.tm_year == -1900 || time.tm_hour > 23 || time.tm_min > 59 || time.tm_sec > 59 ||
      fraction.find_first_not_of('0', kFractionDigitCount) != std::string::npos)
    return std::nullopt;
  if (!fraction.empty()) fraction.resize(kFractionDigitCount, '0');
  return std::chrono::sys_days(date).time_since_epoch().count() * kMicrosecondsPerDay +
         ((time.tm_hour * 60 + time.tm_min) * 60 + time.tm_sec) * kMicrosecondsPerSecond +
         (fraction.empty() ? 0 : std::stoi(fraction));
}

}  // namespace tercet
