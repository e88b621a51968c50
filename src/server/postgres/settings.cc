#include "server/postgres/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <regex>
#include <set>
#include <span>
#include <sstream>

#include "common/ascii.h"
#include "server/api/request_validation.h"
#include "server/postgres/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

enum class Access {
  kWritable,
  kIgnored,  // drivers set it unasked, and the server keeps and reports the default
  kReadOnly,
};

struct Setting {
  std::string_view name;
  std::string_view default_value;
  Access access = Access::kReadOnly;
  std::string_view reported_name;
};

constexpr std::string_view kEncodingSetting = "client_encoding";
constexpr std::string_view kTimeZoneSetting = "timezone";

using enum Access;
constexpr auto kSettings = std::to_array<Setting>({
    {kBatchIdSetting, "", kWritable},
    {kSnapshotsSetting, "", kWritable},
    {kBusinessDateSetting, "", kWritable},
    {kLastBatchIdSetting, ""},
    {"application_name", "", kWritable},
    {kEncodingSetting, "UTF8", kIgnored, "client_encoding"},
    {"client_min_messages", "notice", kIgnored},
    {"datestyle", "ISO, YMD", kIgnored, "DateStyle"},
    {"default_transaction_read_only", "on", kIgnored},
    {"extra_float_digits", "1", kIgnored},
    {"integer_datetimes", "on", kReadOnly, "integer_datetimes"},
    {"intervalstyle", "postgres", kIgnored, "IntervalStyle"},
    {"search_path", kSchemaName, kIgnored},
    {"server_encoding", "UTF8", kReadOnly, "server_encoding"},
    {"server_version", kServerVersion, kReadOnly, "server_version"},
    {"standard_conforming_strings", "on", kReadOnly, "standard_conforming_strings"},
    {"statement_timeout", "0"},
    {kTimeZoneSetting, "UTC", kIgnored, "TimeZone"},
    {"transaction_isolation", "read committed", kIgnored},
    {"transaction_read_only", "on", kIgnored},
});

const Setting& GetSetting(std::string_view name) {
  const auto* const setting = std::ranges::find_if(
      kSettings, [&](const Setting& candidate) { return SqlToken{.text = name}.Matches(candidate.name); });
  if (setting != kSettings.end()) return *setting;
  throw PostgresError(sqlstate::kUndefinedObject,
                      fmt::format("unrecognized configuration parameter \"{}\"", name));
}

std::vector<uint64_t> ParseSnapshotVersions(const std::string& text) {
  std::vector<uint64_t> versions;
  for (const SqlToken& token : TokenizeSql(text)) {
    if (token.Matches(",")) continue;
    const auto [end, error] = std::from_chars(token.text.begin(), token.text.end(), versions.emplace_back());
    if (error != std::errc() || end != token.text.end()) {
      throw PostgresError(
          sqlstate::kInvalidParameterValue,
          fmt::format("{} is a list of snapshot versions, such as '4, 17'", kSnapshotsSetting));
    }
  }
  return versions;
}

// SQL_ASCII asks for no conversion.
bool IsUtf8Name(const std::string& encoding) {
  static const std::regex kPattern("utf[-_]?8|unicode|sql_?ascii", std::regex::icase);
  return std::regex_match(encoding, kPattern);
}

bool IsUtcName(const std::string& time_zone) {
  static const std::regex kPattern("(etc/)?(utc|uct|gmt|zulu|z|universal|greenwich)?([-+]?00?(:?00)?)?",
                                   std::regex::icase);
  return std::regex_match(time_zone, kPattern);
}

bool HasZoneFormat(std::span<const SqlToken> tokens) {
  return std::ranges::any_of(tokens, [](const SqlToken& token) {
    return token.kind == SqlToken::Kind::kString &&
           ConvertToLowerCase(token.GetValue()).find("%z") != std::string::npos;
  });
}

// The tokens that can hold the format of the call of strptime at `call_index`: the format itself if it is
// one string, or else all.
std::span<const SqlToken> SelectFormatTokens(std::span<const SqlToken> tokens, size_t call_index) {
  int depth = 0;
  for (size_t index = call_index + 1; index < tokens.size(); ++index) {
    if (tokens[index].Matches("(")) ++depth;
    if (!tokens[index].Matches(")") || --depth > 0) continue;
    const bool is_constant =
        tokens[index - 1].kind == SqlToken::Kind::kString && tokens[index - 2].Matches(",");
    return is_constant ? tokens.subspan(index - 1, 1) : tokens;
  }
  return tokens;
}

// Whether the name at `index` can be a type, and not only a column or an alias. `call_name` is the token
// before the innermost open parenthesis.
bool IsTypePosition(std::span<const SqlToken> tokens, size_t index, const SqlToken& call_name) {
  static const std::set<std::string> kNestedTypes = {"map", "row", "struct", "union"};
  if (tokens[index + 1].kind == SqlToken::Kind::kString || kNestedTypes.contains(call_name.GetValue()))
    return true;
  while (index >= 2 && tokens[index - 1].Matches(".")) index -= 2;  // a qualifier
  return index > 0 &&
         (tokens[index - 1].Matches(":") ||
          (tokens[index - 1].Matches("as") && (call_name.Matches("cast") || call_name.Matches("try_cast"))));
}

// Whether `sql` names a type with a time zone, or an operation that returns one.
bool ReadsTimeZone(const std::string& sql) {
  static const std::set<std::string> kTypes = {"timestamptz", "timetz", "timestamp with time zone",
                                               "time with time zone"};
  static const std::set<std::string> kFunctions = {"timezone", "to_timestamp", "make_timestamptz"};
  std::vector<SqlToken> tokens = TokenizeSql(sql);
  const size_t token_count = tokens.size();
  tokens.resize(token_count + 2);
  std::vector<SqlToken> call_names(1);  // by open parenthesis
  for (size_t index = 0; index < token_count; ++index) {
    const SqlToken& token = tokens[index];
    if (token.kind == SqlToken::Kind::kString) continue;
    if (token.Matches("(")) call_names.push_back(index > 0 ? tokens[index - 1] : SqlToken());
    if (token.Matches(")") && call_names.size() > 1) call_names.pop_back();
    const std::string name = ConvertToLowerCase(token.GetValue());
    const bool is_call = tokens[index + 1].Matches("(");
    if (is_call && (name == "strptime" || name == "try_strptime") &&
        HasZoneFormat(SelectFormatTokens(tokens, index)))
      return true;
    if ((kTypes.contains(name) &&
         (token.kind == SqlToken::Kind::kWord || IsTypePosition(tokens, index, call_names.back()))) ||
        (is_call && kFunctions.contains(name)) ||
        ((token.Matches("with") || token.Matches("at")) && tokens[index + 1].Matches("time") &&
         tokens[index + 2].Matches("zone")))
      return true;
  }
  return false;
}

}  // namespace

Settings::Settings(const std::map<std::string, std::string>& startup_parameters) {
  for (const Setting& setting : kSettings) values_.emplace(setting.name, setting.default_value);
  for (const auto& [name, value] : startup_parameters) {
    // Drivers send their machine's encoding and time zone unasked, and then follow the reported values.
    if (name != "user" && name != "database" && name != "options" && GetSetting(name).access != kIgnored)
      SetValue(name, value);
  }
  std::istringstream options(startup_parameters.contains("options") ? startup_parameters.at("options") : "");
  for (std::string option; options >> option;) {
    if (option == "-c") continue;
    if (option.starts_with("-c") || option.starts_with("--")) option.erase(0, 2);
    const size_t equals_offset = option.find('=');
    if (equals_offset == std::string::npos)
      throw PostgresError(sqlstate::kInvalidParameterValue, "options must have the form -c NAME=VALUE");
    SetValue(option.substr(0, equals_offset), option.substr(equals_offset + 1));
  }
  initial_values_ = values_;
}

const std::string& Settings::GetValue(std::string_view name) const {
  return values_.find(GetSetting(name).name)->second;
}

void Settings::SetValue(std::string_view name, const std::string& value) {
  const Setting& setting = GetSetting(name);
  if (setting.access == kReadOnly && value != setting.default_value)
    throw PostgresError(sqlstate::kFeatureNotSupported, fmt::format("{} cannot be changed", setting.name));
  if (setting.name == kBatchIdSetting && !value.empty()) ValidateBatchId(value);
  if (setting.name == kBusinessDateSetting && !value.empty()) ParseIsoDate(value);
  if (setting.name == kSnapshotsSetting) ParseSnapshotVersions(value);
  if (setting.name == kEncodingSetting && !IsUtf8Name(value)) {
    throw PostgresError(sqlstate::kFeatureNotSupported,
                        fmt::format("client_encoding {:.60} is not supported; use UTF8", value));
  }
  if (setting.name == kTimeZoneSetting) requested_time_zone_ = value;
  if (setting.access == kWritable) values_.find(setting.name)->second = value;
}

void Settings::ResetValue(std::string_view name) {
  if (name == "all") {
    values_ = initial_values_;
    requested_time_zone_.clear();
  } else {
    SetValue(name, initial_values_.find(GetSetting(name).name)->second);
  }
}

void Settings::CheckTimeZone(const std::string& sql) const {
  if (requested_time_zone_ == "local" || IsUtcName(requested_time_zone_) || !ReadsTimeZone(sql)) return;
  throw PostgresError(sqlstate::kFeatureNotSupported,
                      fmt::format("the session has set the time zone {:.60}, but TIMESTAMPTZ is "
                                  "evaluated only in UTC; write a DATE or TIMESTAMP, or SET TIME ZONE 'UTC'",
                                  requested_time_zone_));
}

void Settings::SetLastBatchId(const std::string& batch_id) {
  values_.find(kLastBatchIdSetting)->second = batch_id;
}

std::vector<uint64_t> Settings::GetSnapshotVersions() const {
  return ParseSnapshotVersions(GetValue(kSnapshotsSetting));
}

std::map<std::string, std::string> Settings::ListReportedValues() const {
  std::map<std::string, std::string> values;
  for (const Setting& setting : kSettings) {
    if (!setting.reported_name.empty()) values.emplace(setting.reported_name, GetValue(setting.name));
  }
  return values;
}

}  // namespace tercet::postgres
