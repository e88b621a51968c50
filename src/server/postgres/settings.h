// The run-time parameters of one session, which SET, RESET and SHOW operate on.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tercet::postgres {

// Clients choose their catalog queries by this version.
inline constexpr std::string_view kServerVersion = "14.0";
inline constexpr std::string_view kSchemaName = "public";
inline constexpr std::string_view kBatchIdSetting = "tercet.batch_id";
inline constexpr std::string_view kSnapshotsSetting = "tercet.snapshots";
inline constexpr std::string_view kBusinessDateSetting = "tercet.as_of";
inline constexpr std::string_view kLastBatchIdSetting = "tercet.last_batch_id";

// Names are in lower case. Methods throw PostgresError for an unknown name or an invalid value.
class Settings {
 public:
  // Applies the settings of a startup message, and those in its `options`. RESET returns to them.
  explicit Settings(const std::map<std::string, std::string>& startup_parameters);

  const std::string& GetValue(std::string_view name) const;
  void SetValue(std::string_view name, const std::string& value);
  // "all" resets every setting.
  void ResetValue(std::string_view name);
  // Throws if the session has set a time zone other than UTC, on which the query `sql` would depend.
  void CheckTimeZone(const std::string& sql) const;
  void SetLastBatchId(const std::string& batch_id);
  std::vector<uint64_t> GetSnapshotVersions() const;
  // The ParameterStatus messages of the startup, by name as clients spell it.
  std::map<std::string, std::string> ListReportedValues() const;

 private:
  std::map<std::string, std::string, std::less<>> values_;
  std::map<std::string, std::string, std::less<>> initial_values_;
  std::string requested_time_zone_;  // empty: UTC
};

}  // namespace tercet::postgres
