// A whole federation on this machine: real `tercet node` processes on loopback, behind a link shaper.
// The state directory holds federation.toml, schema.sql, and for each organization an OrganizationDirectory
// with the nodes' logs, NAME.log.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "catalog/federation.h"
#include "cli/dev/link_shaper.h"
#include "cli/dev/supervisor.h"

namespace tercet {

struct DevFederationOptions {
  std::filesystem::path federation_file;
  std::filesystem::path state_directory;  // keys and node state of an earlier run are reused
  size_t worker_count = 2;                // per organization
  size_t thread_count = 0;                // per worker; 0: a share of the machine
  uint64_t memory_budget_mib = 0;         // per worker; 0: a share of the machine
  double delay_ms = 0;
  double bandwidth_mbit = 0;    // 0: unlimited
  bool has_standbys = false;    // an organization that had one in an earlier run always has
  size_t replica_count = 0;     // of each segment; 0: the default of NodeConfig
  bool encrypts_state = false;  // an organization that did in an earlier run always does
  // Enables NodeAction::kPowerLoss. Off by default, since each sync of a directory then lists it
  // (journal/fault_month.md).
  bool tracks_syncs = false;
};

class DevFederation {
 public:
  // Returns once the processes are started. Throws UserError if another process uses the state directory.
  // `report_failure` is the Supervisor's.
  DevFederation(const DevFederationOptions& options, std::function<void(const std::string&)> report_failure);
  ~DevFederation();

  const DevFederationOptions& GetOptions() const { return options_; }
  const Federation& GetFederation() const { return federation_; }
  // The configuration of the organization's Role::kOwner user.
  std::filesystem::path GetUserConfigPath(const std::string& organization) const;
  Supervisor& GetSupervisor() { return *supervisor_; }
  LinkShaper& GetLinkShaper() { return *link_shaper_; }

 private:
  class Reservations;

  size_t CountCoordinators(const std::string& organization) const;
  std::vector<NodeSpecification> WriteOrganization(Organization& organization,
                                                   const std::vector<std::string>& addresses) const;

  DevFederationOptions options_;
  Federation federation_;
  std::unique_ptr<Reservations> reservations_;
  std::optional<LinkShaper> link_shaper_;
  std::optional<Supervisor> supervisor_;
};

// A DevFederation locks its state directory.
bool IsLocked(const std::filesystem::path& state_directory);
void WaitUntilUnlocked(const std::filesystem::path& state_directory);

}  // namespace tercet
