#include "net/node_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <thread>

#include "common/error.h"
#include "common/files.h"
#include "common/system_memory.h"
#include "net/address.h"
#include "net/http_url.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr int64_t kMaxThreadCount = 4096;
constexpr int64_t kMaxReplicaCount = 16;
constexpr int64_t kMaxMemoryBudgetMib = int64_t{1} << 30;

// Reads the keys of one file, and remembers them so that it can reject all others.
class ConfigReader {
 public:
  explicit ConfigReader(const fs::path& path) : path_(fs::absolute(path)) {
    try {
      table_ = toml::parse(ReadFile(path));
    } catch (const EnvironmentError& error) {
      throw UserError(error.what());
    } catch (const toml::parse_error& error) {
      throw UserError(
          fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
    }
  }

  bool HasKey(const std::string& key) const { return table_.contains(key); }

  std::string ReadString(const std::string& key) {
    const auto value = FindValue(key).value_exact<std::string>();
    if (!value || value->empty()) FailKey(key, "expected a non-empty string");
    return *value;
  }

  fs::path ReadPath(const std::string& key) {
    return (path_.parent_path() / ReadString(key)).lexically_normal();
  }

  std::string ReadAddress(const std::string& key) { return ValidateAddress(key, ReadString(key)); }

  std::string ReadOptionalAddress(const std::string& key) { return HasKey(key) ? ReadAddress(key) : ""; }

  uint64_t ReadCount(const std::string& key, int64_t maximum, uint64_t default_value) {
    if (!HasKey(key)) return default_value;
    const auto value = FindValue(key).value_exact<int64_t>();
    if (!value || *value < 1 || *value > maximum)
      FailKey(key, fmt::format("expected an integer from 1 to {}", maximum));
    return *value;
  }

  bool ReadFlag(const std::string& key) {
    if (!HasKey(key)) return false;
    const auto value = FindValue(key).value_exact<bool>();
    if (!value) FailKey(key, "expected true or false");
    return *value;
  }

  std::map<std::string, std::string> ReadAddressTable(const std::string& key) {
    std::map<std::string, std::string> addresses;
    if (!HasKey(key)) return addresses;
    const toml::table* table = FindValue(key).as_table();
    if (table == nullptr) FailKey(key, "expected a table of addresses");
    for (const auto& [name, value] : *table) {
      addresses.emplace(name.str(),
                        ValidateAddress(fmt::format("{}.{}", key, name.str()), value.value_or("")));
    }
    return addresses;
  }

  void RejectUnreadKeys() const {
    for (const auto& [key, value] : table_) {
      if (!read_keys_.contains(std::string(key.str()))) FailKey(key.str(), "unknown key");
    }
  }

  [[noreturn]] void FailKey(std::string_view key, std::string_view cause) const {
    throw UserError(fmt::format("{}: {}: {}", path_.string(), key, cause));
  }

 private:
  const toml::node& FindValue(const std::string& key) {
    if (!HasKey(key)) FailKey(key, "missing key");
    read_keys_.insert(key);
    return table_.at(key);
  }

  std::string ValidateAddress(std::string_view key, std::string address) const {
    try {
      ParseAddress(address);
    } catch (const UserError& error) {
      FailKey(key, error.what());
    }
    return address;
  }

  fs::path path_;
  toml::table table_;
  std::set<std::string> read_keys_;
};

// The keys that nodes and users have in common.
template <typename Config>
Config ReadCommonKeys(ConfigReader& reader) {
  Config config;
  config.organization = reader.ReadString("organization");
  config.coordinator_address = reader.ReadAddress("coordinator_address");
  config.federation_file = reader.ReadPath("federation_file");
  config.credentials = {.certificate = reader.ReadPath("certificate_file"),
                        .private_key = reader.ReadPath("private_key_file")};
  return config;
}

template <typename Config>
toml::table FormatCommonKeys(const Config& config) {
  return toml::table{{"organization", config.organization},
                     {"coordinator_address", config.coordinator_address},
                     {"federation_file", config.federation_file.string()},
                     {"certificate_file", config.credentials.certificate.string()},
                     {"private_key_file", config.credentials.private_key.string()}};
}

void ReadUserListenerKeys(ConfigReader& reader, NodeConfig& config) {
  config.postgres_listen_address = reader.ReadOptionalAddress("postgres_listen_address");
  config.web_listen_address = reader.ReadOptionalAddress("web_listen_address");
  if (reader.HasKey("web_certificate_file") || reader.HasKey("web_private_key_file")) {
    config.web_credentials = {.certificate = reader.ReadPath("web_certificate_file"),
                              .private_key = reader.ReadPath("web_private_key_file")};
  }
}

void FormatUserListenerKeys(const NodeConfig& config, toml::table& table) {
  if (!config.postgres_listen_address.empty())
    table.insert("postgres_listen_address", config.postgres_listen_address);
  if (!config.web_listen_address.empty()) table.insert("web_listen_address", config.web_listen_address);
  if (!config.web_credentials.certificate.empty()) {
    table.insert("web_certificate_file", config.web_credentials.certificate.string());
    table.insert("web_private_key_file", config.web_credentials.private_key.string());
  }
}

void ReadReplicaKeys(ConfigReader& reader, NodeConfig& config) {
  if (config.role == Role::kCoordinator) {
    if (reader.HasKey("failure_domain")) reader.FailKey("failure_domain", "only a worker has this key");
    config.replica_count = reader.ReadCount("replica_count", kMaxReplicaCount, kDefaultReplicaCount);
  } else {
    if (reader.HasKey("replica_count")) reader.FailKey("replica_count", "only a coordinator has this key");
    if (reader.HasKey("failure_domain")) config.failure_domain = reader.ReadString("failure_domain");
  }
}

struct AlertThreshold {
  const char* key;
  uint64_t AlertConfig::* member;
  int64_t maximum;
};
constexpr auto kAlertThresholds =
    std::to_array<AlertThreshold>({{"alert_delay_seconds", &AlertConfig::delay_seconds, 86'400},
                                   {"alert_deadline_seconds", &AlertConfig::deadline_seconds, 10'000'000},
                                   {"alert_certificate_days", &AlertConfig::certificate_days, 36'500},
                                   {"alert_free_disk_percent", &AlertConfig::free_disk_percent, 100}});

void ReadAlertKeys(ConfigReader& reader, AlertConfig& alerts) {
  for (const auto& [key, member, maximum] : kAlertThresholds)
    alerts.*member = reader.ReadCount(key, maximum, alerts.*member);
  if (!reader.HasKey("alert_webhook_url")) return;
  alerts.webhook_url = reader.ReadString("alert_webhook_url");
  try {
    ParseHttpUrl(alerts.webhook_url);
  } catch (const UserError& error) {
    reader.FailKey("alert_webhook_url", error.what());
  }
}

void FormatAlertKeys(const AlertConfig& alerts, toml::table& table) {
  if (!alerts.webhook_url.empty()) table.insert("alert_webhook_url", alerts.webhook_url);
  for (const auto& [key, member, maximum] : kAlertThresholds) {
    if (alerts.*member != AlertConfig{}.*member) table.insert(key, static_cast<int64_t>(alerts.*member));
  }
}

void ReadVoterKeys(ConfigReader& reader, NodeConfig& config) {
  config.is_standby = config.role == Role::kCoordinator && reader.ReadFlag("is_standby");
  if (!config.is_standby && !reader.HasKey("voters")) return;
  const std::map<std::string, std::string> addresses = reader.ReadAddressTable("voters");
  for (const char* name : kVoterNames) {
    if (addresses.contains(name) && std::ranges::count(config.voter_addresses, addresses.at(name)) == 0)
      config.voter_addresses.push_back(addresses.at(name));
  }
  if (addresses.size() != kVoterNames.size() || config.voter_addresses.size() != kVoterNames.size())
    reader.FailKey("voters", "expected three different addresses: coordinator, standby and witness");
}

toml::table FormatVoterAddresses(const std::vector<std::string>& voter_addresses) {
  toml::table voters;
  for (size_t index = 0; index < kVoterNames.size(); ++index)
    voters.insert(kVoterNames[index], voter_addresses.at(index));
  return voters;
}

void SaveTable(const toml::table& table, const fs::path& path, std::string_view prefix = "") {
  std::ostringstream text;
  text << prefix << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  WriteFileAtomically(path, text.view());
}

}  // namespace

size_t GetCoreCount() { return std::max(1U, std::thread::hardware_concurrency()); }

NodeConfig LoadNodeConfig(const fs::path& path) {
  ConfigReader reader(path);
  auto config = ReadCommonKeys<NodeConfig>(reader);
  const std::string role = reader.ReadString("role");
  if (role != GetRoleName(Role::kCoordinator) && role != GetRoleName(Role::kWorker)) {
    reader.FailKey("role", R"(expected "coordinator" or "worker")");
  }
  config.role = ParseRole(role);
  config.name = reader.ReadString("name");
  config.listen_address = reader.ReadAddress("listen_address");
  config.advertised_address =
      reader.HasKey("advertised_address") ? reader.ReadAddress("advertised_address") : config.listen_address;
  if (const std::string host = ParseAddress(config.advertised_address).host;
      host == "0.0.0.0" || host == "::") {
    reader.FailKey("advertised_address",
                   fmt::format("other nodes cannot dial {}; give this machine's name", host));
  }
  config.state_directory = reader.ReadPath("state_directory");
  if (reader.HasKey("sources_file")) config.sources_file = reader.ReadPath("sources_file");
  if (reader.HasKey("import_directory")) config.import_directory = reader.ReadPath("import_directory");
  config.thread_count = reader.ReadCount("thread_count", kMaxThreadCount, GetCoreCount());
  config.memory_budget_bytes = kMebibyte * reader.ReadCount("memory_budget_mib", kMaxMemoryBudgetMib,
                                                            GetMemoryLimitBytes() / kMebibyte * 3 / 4);
  config.avoids_secret_tasks = reader.ReadFlag("avoids_secret_tasks");
  if (reader.HasKey("tcp_congestion_control"))
    config.tcp_congestion_control = reader.ReadString("tcp_congestion_control");
  config.proxies = reader.ReadAddressTable("proxies");
  config.metrics_listen_address = reader.ReadOptionalAddress("metrics_listen_address");
  if (config.role == Role::kCoordinator) ReadUserListenerKeys(reader, config);
  ReadReplicaKeys(reader, config);
  ReadAlertKeys(reader, config.alerts);
  ReadVoterKeys(reader, config);
  reader.RejectUnreadKeys();
  return config;
}

ClientConfig LoadClientConfig(const fs::path& path) {
  ConfigReader reader(path);
  if (reader.HasKey("listen_address")) {
    throw UserError(
        fmt::format("{} configures a node; this command needs a user's configuration", path.string()));
  }
  auto config = ReadCommonKeys<ClientConfig>(reader);
  reader.RejectUnreadKeys();
  return config;
}

void SaveNodeConfig(const NodeConfig& config, const fs::path& path) {
  toml::table table = FormatCommonKeys(config);
  table.insert("role", GetRoleName(config.role));
  table.insert("name", config.name);
  table.insert("listen_address", config.listen_address);
  table.insert("state_directory", config.state_directory.string());
  if (!config.advertised_address.empty()) table.insert("advertised_address", config.advertised_address);
  if (!config.sources_file.empty()) table.insert("sources_file", config.sources_file.string());
  if (!config.import_directory.empty()) table.insert("import_directory", config.import_directory.string());
  if (config.thread_count > 0) table.insert("thread_count", static_cast<int64_t>(config.thread_count));
  if (config.memory_budget_bytes > 0) {
    table.insert("memory_budget_mib", static_cast<int64_t>(config.memory_budget_bytes / kMebibyte));
  }
  if (config.avoids_secret_tasks) table.insert("avoids_secret_tasks", true);
  if (!config.tcp_congestion_control.empty())
    table.insert("tcp_congestion_control", config.tcp_congestion_control);
  if (!config.proxies.empty()) {
    toml::table proxies;
    proxies.insert(config.proxies.begin(), config.proxies.end());
    table.insert("proxies", std::move(proxies));
  }
  if (!config.metrics_listen_address.empty())
    table.insert("metrics_listen_address", config.metrics_listen_address);
  FormatUserListenerKeys(config, table);
  FormatAlertKeys(config.alerts, table);
  if (config.replica_count != kDefaultReplicaCount)
    table.insert("replica_count", static_cast<int64_t>(config.replica_count));
  if (!config.failure_domain.empty()) table.insert("failure_domain", config.failure_domain);
  if (config.is_standby) table.insert("is_standby", true);
  if (!config.voter_addresses.empty()) table.insert("voters", FormatVoterAddresses(config.voter_addresses));
  SaveTable(table, path);
}

void AppendVoterAddresses(const std::vector<std::string>& voter_addresses, const fs::path& path) {
  SaveTable(toml::table{{"voters", FormatVoterAddresses(voter_addresses)}}, path, ReadFile(path) + '\n');
}

void SaveClientConfig(const ClientConfig& config, const fs::path& path) {
  SaveTable(FormatCommonKeys(config), path);
}

}  // namespace tercet
