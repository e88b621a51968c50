#include "server/postgres/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "server/api/request_validation.h"
#include "server/postgres/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

enum class Access {
  kWritable,
  kIgnored,  // drivers set it unasked, and no value of it would change a result
  kReadOnly,
};

struct Setting {
  std::string_view name;
  std::string_view default_value;
  Access access = Access::kReadOnly;
  std::string_view reported_name;
};

using enum Access;
constexpr auto kSettings = std::to_array<Setting>({
    {kBatchIdSetting, "", kWritable},
    {kSnapshotsSetting, "", kWritable},
    {kBusinessDateSetting, "", kWritable},
    {kLastBatchIdSetting, ""},
    {"application_name", "", kWritable},
    {"client_encoding", "UTF8", kIgnored, "client_encoding"},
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
    {"timezone", "UTC", kIgnored, "TimeZone"},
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

}  // namespace

Settings::Settings(const std::map<std::string, std::string>& startup_parameters) {
  for (const Setting& setting : kSettings) values_.emplace(setting.name, setting.default_value);
  for (const auto& [name, value] : startup_parameters) {
    if (name != "user" && name != "database" && name != "options") SetValue(name, value);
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
  if (setting.access == kWritable) values_.find(setting.name)->second = value;
}

void Settings::ResetValue(std::string_view name) {
  if (name == "all") {
    values_ = initial_values_;
  } else {
    SetValue(name, initial_values_.find(GetSetting(name).name)->second);
  }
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
