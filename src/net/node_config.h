// The TOML configuration files of nodes and users (docs/operations.md). Relative paths in a file are
// relative to that file; loaded paths are absolute. Addresses are "host:port".
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "net/identity.h"

namespace tercet {

// BBR paces a connection at its past rate, which delays the burst of each round. It is the better choice only
// on links that lose packets (journal/link_utilization.md).
inline constexpr const char* kDefaultCongestionControl = "cubic";

// The keys of the table `voters`: the three nodes that elect the active coordinator (docs/failover.md).
inline constexpr std::array<const char*, 3> kVoterNames = {"coordinator", "standby", "witness"};

inline constexpr size_t kDefaultReplicaCount = 2;

// The keys `alert_NAME` of a node (docs/alerts.md). packaging/prometheus/alerts.yml has the same thresholds.
struct AlertConfig {
  std::string webhook_url;           // empty: disabled
  uint64_t delay_seconds = 900;      // for which a delivery is missing, or a batch is stalled
  uint64_t deadline_seconds = 7200;  // from the acceptance of a batch
  uint64_t certificate_days = 30;
  uint64_t free_disk_percent = 10;
};

// The file of `tercet node --config`.
struct NodeConfig {
  std::string organization;
  Role role = Role::kWorker;  // kCoordinator or kWorker
  std::string name;           // unique within the organization
  std::string listen_address;
  std::string advertised_address;   // what other nodes dial; default: listen_address
  std::string coordinator_address;  // of the node's own organization
  std::filesystem::path federation_file;
  CredentialFiles credentials;
  std::filesystem::path state_directory;
  std::filesystem::path import_directory;      // optional: where a worker may read files for a snapshot
  size_t thread_count = 1;                     // threads for tasks; default: the machine's cores
  uint64_t memory_budget_bytes = 0;            // key memory_budget_mib; default: 3/4 of GetMemoryLimitBytes
  bool avoids_secret_tasks = false;            // runs them only while no other worker of the organization can
  std::string tcp_congestion_control;          // empty: kDefaultCongestionControl
  std::map<std::string, std::string> proxies;  // by organization: dial it through this HTTP CONNECT proxy
  // A coordinator's listeners for the organization's users (net/access_token.h). Empty: disabled.
  std::string postgres_listen_address;
  std::string web_listen_address;
  CredentialFiles web_credentials;           // optional; keys web_certificate_file and web_private_key_file
  std::string metrics_listen_address;        // of any node; empty: disabled
  std::vector<std::string> voter_addresses;  // parallel to kVoterNames; empty unless this node is a voter
  bool is_standby = false;                   // it is the coordinator at Organization::standby_address
  size_t replica_count = kDefaultReplicaCount;  // of each segment; coordinators only
  std::string failure_domain;                   // workers only; those without a name share one domain
  AlertConfig alerts;
  std::filesystem::path sources_file;  // optional: a worker's external sources (docs/sources.md)
};

// The configuration of a user's commands. A user talks only to nodes of the user's own organization.
struct ClientConfig {
  std::string organization;
  std::string coordinator_address;
  std::filesystem::path federation_file;
  CredentialFiles credentials;  // of a Role::kOwner or Role::kAnalyst
};

// The default of NodeConfig::thread_count.
size_t GetCoreCount();

// Both throw UserError naming the file and key of any unknown, missing or invalid entry.
NodeConfig LoadNodeConfig(const std::filesystem::path& path);
ClientConfig LoadClientConfig(const std::filesystem::path& path);

// Relative paths in `config` are written unchanged. Zero thread_count and memory_budget_bytes are omitted.
void SaveNodeConfig(const NodeConfig& config, const std::filesystem::path& path);
// Appends the table `voters` to a node's file that lacks it, and keeps the rest of the text.
void AppendVoterAddresses(const std::vector<std::string>& voter_addresses, const std::filesystem::path& path);
void SaveClientConfig(const ClientConfig& config, const std::filesystem::path& path);

}  // namespace tercet
