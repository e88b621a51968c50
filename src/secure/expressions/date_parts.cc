#include "secure/expressions/date_parts.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "common/ascii.h"

namespace tercet {

Interval ParseInterval(const std::string& text) {
  Interval interval;
  std::istringstream tokens(text);
  for (std::string token; tokens >> token;) {
    std::string unit;
    if (tokens >> unit) {
      const int64_t count = std::stoll(token);
      if (unit.starts_with("day")) {
        interval.microseconds += BigInt(count) * kMicrosecondsPerDay;
      } else {
        interval.months += unit.starts_with("year") ? 12 * count : count;
      }
      continue;
    }
    const size_t minutes_index = token.find(':') + 1;
    std::string fraction =
        token.substr(std::min(token.size(), minutes_index + std::string_view("mm:ss.").size()));
    fraction.resize(6, '0');
    const BigInt magnitude = BigInt(std::abs(std::stol(token))) * kMicrosecondsPerHour +
                             std::stol(token.substr(minutes_index)) * kMicrosecondsPerMinute +
                             std::stol(token.substr(minutes_index + 3)) * kMicrosecondsPerSecond +
                             std::stol(fraction);
    interval.microseconds += magnitude * (token.starts_with('-') ? -1 : 1);
  }
  return interval;
}

std::string NormalizePart(std::string part) {
  part = ConvertToLowerCase(part);
  if (part.size() > 3 && part.ends_with('s')) {
    part.pop_back();
  }
  static const std::map<std::string, std::string> kAliases = {
      {"dayofmonth", "day"}, {"dayofyear", "doy"}, {"dayofweek", "dow"}, {"weekday", "dow"}};
  return kAliases.contains(part) ? kAliases.at(part) : part;
}

std::optional<int64_t> FindUnitLength(const std::string& part) {
  static const std::map<std::string, int64_t> kLengths = {{"microsecond", 1},
                                                          {"millisecond", 1000},
                                                          {"second", kMicrosecondsPerSecond},
                                                          {"minute", kMicrosecondsPerMinute},
                                                          {"hour", kMicrosecondsPerHour},
                                                          {"day", kMicrosecondsPerDay},
                                                          {"week", 7 * kMicrosecondsPerDay}};
  return kLengths.contains(part) ? std::optional(kLengths.at(part)) : std::nullopt;
}

}  // namespace tercet
