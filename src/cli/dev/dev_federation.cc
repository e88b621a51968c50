#include "cli/dev/dev_federation.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <cstdio>

#include "cli/organization_directory.h"
#include "common/crypto.h"
#include "common/encryption/cipher.h"
#include "common/error.h"
#include "common/files.h"
#include "common/sync_journal.h"
#include "common/system_memory.h"
#include "common/threads.h"
#include "net/sockets.h"
#include "server/encryption/data_key_file.h"
#include "server/encryption/state_directory.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kMinDefaultMemoryBudgetMib = 256;
constexpr uint64_t kMaxDefaultMemoryBudgetMib = 1536;

using LockFile = std::unique_ptr<FILE, int (*)(FILE*)>;

// Null if `operation` has LOCK_NB and another process holds the lock.
LockFile LockStateDirectory(const fs::path& state_directory, int operation) {
  const fs::path path = state_directory / "lock";
  LockFile file(std::fopen(path.c_str(), "ae"), std::fclose);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  if (flock(fileno(file.get()), operation) != 0) file.reset();
  return file;
}

// Organizations are rarely all busy at once, so each may use half of the cores.
size_t ChooseThreadCount(const DevFederationOptions& options) {
  return std::max<size_t>(1, GetCoreCount() / (2 * options.worker_count));
}

uint64_t ChooseMemoryBudgetMib(const DevFederationOptions& options, size_t organization_count) {
  const uint64_t share =
      GetMemoryLimitBytes() / kMebibyte * 3 / 4 / (organization_count * options.worker_count);
  return std::clamp(share, kMinDefaultMemoryBudgetMib, kMaxDefaultMemoryBudgetMib);
}

void GenerateMissingKeys(const fs::path& directory, const std::vector<NodeSpecification>& nodes) {
  if (fs::exists(GetDataKeyPath(directory))) return;
  for (const NodeSpecification& node : nodes)
    LoadStateKey(directory, node.state_directory);  // throws if the file was lost
  const MasterKeySource source{.file = "master.key"};
  WriteFileAtomically(GetDataKeyPath(directory).parent_path() / source.file,
                      EncodeHex(GenerateRandomBytes(Cipher::kKeyBytes)) + '\n', GetSystemFileSystem(),
                      WriteMode::kTruncateOwnerOnly);
  SaveDataKey(GenerateRandomBytes(Cipher::kKeyBytes), source, directory);
}

}  // namespace

// The state directory's lock, and the nodes' ports.
class DevFederation::Reservations {
 public:
  explicit Reservations(const fs::path& state_directory)
      : lock_(LockStateDirectory(state_directory, LOCK_EX | LOCK_NB)) {
    if (!lock_) {
      throw UserError(
          fmt::format("a federation is already running in {0}; stop it with: tercet dev down "
                      "--state-directory {0}",
                      state_directory.string()));
    }
  }

  // A bound socket that does not listen keeps the kernel from assigning its port elsewhere, also while the
  // node is down. With SO_REUSEADDR the node can still listen on it.
  std::string ReserveAddress() {
    auto& socket = sockets_.emplace_back(io_context_, asio::ip::tcp::v4());
    socket.set_option(asio::socket_base::reuse_address(true));
    socket.bind({asio::ip::address_v4::loopback(), 0});
    return FormatEndpoint(socket.local_endpoint());
  }

 private:
  LockFile lock_;
  asio::io_context io_context_;
  std::vector<asio::ip::tcp::socket> sockets_;
};

DevFederation::DevFederation(const DevFederationOptions& options,
                             std::function<void(const std::string&)> report_failure)
    : options_(options), federation_(LoadFederation(options.federation_file)) {
  options_.state_directory = fs::absolute(options.state_directory).lexically_normal();
  if (options_.thread_count == 0) options_.thread_count = ChooseThreadCount(options_);
  if (options_.memory_budget_mib == 0) {
    options_.memory_budget_mib = ChooseMemoryBudgetMib(options_, federation_.organizations.size());
  }
  if (fs::exists(options_.state_directory / kFederationFileName) &&
      !fs::exists(options_.state_directory / "lock")) {
    throw UserError(
        fmt::format("--state-directory {} holds a {} that `tercet dev` would overwrite; use a new directory",
                    options.state_directory.string(), kFederationFileName));
  }
  GetSystemFileSystem().CreateDirectories(options_.state_directory);
  reservations_ = std::make_unique<Reservations>(options_.state_directory);

  std::map<std::string, std::set<std::string>> addresses;
  for (const auto& [name, organization] : federation_.organizations) {
    while (addresses[name].size() < CountCoordinators(name) + options_.worker_count)
      addresses[name].insert(reservations_->ReserveAddress());
  }
  const std::chrono::duration<double, std::milli> delay(options_.delay_ms);
  link_shaper_.emplace(addresses, LinkShape{.delay = std::chrono::round<std::chrono::microseconds>(delay),
                                            .bytes_per_second = options_.bandwidth_mbit * 1e6 / 8});

  std::vector<NodeSpecification> nodes;
  for (auto& [name, organization] : federation_.organizations) {
    std::ranges::move(WriteOrganization(organization, {addresses[name].begin(), addresses[name].end()}),
                      std::back_inserter(nodes));
  }
  WriteFederationFile(federation_, options_.state_directory);
  supervisor_.emplace(std::move(nodes), std::move(report_failure));
}

DevFederation::~DevFederation() = default;

fs::path DevFederation::GetUserConfigPath(const std::string& organization) const {
  return GetConfigPath(options_.state_directory / organization, kOwnerUserName);
}

// The standby of an earlier run may have the only current state.
size_t DevFederation::CountCoordinators(const std::string& organization) const {
  return options_.has_standbys || HasStandby(options_.state_directory / organization) ? 2 : 1;
}

// `addresses` starts with those of the coordinators. Fills in `organization`.
std::vector<NodeSpecification> DevFederation::WriteOrganization(
    Organization& organization, const std::vector<std::string>& addresses) const {
  const fs::path path = options_.state_directory / organization.name;
  const size_t coordinator_count = CountCoordinators(organization.name);
  organization.standby_address = coordinator_count > 1 ? addresses[1] : "";
  const OrganizationDirectory directory(path, organization.name, addresses.front(),
                                        fs::path("..") / kFederationFileName, organization.standby_address);
  organization.coordinator_address = addresses.front();
  organization.ca_certificate = directory.GetCaCertificate();
  directory.WriteUser(Role::kOwner, std::string(kOwnerUserName));

  std::vector<std::string> voter_addresses(coordinator_count > 1 ? kVoterNames.size() : 0);
  for (std::string& address : voter_addresses) address = reservations_->ReserveAddress();
  std::vector<NodeConfig> configs;
  for (size_t index = 0; index < addresses.size(); ++index) {
    NodeConfig config{.listen_address = addresses[index],
                      .thread_count = options_.thread_count,
                      .memory_budget_bytes = options_.memory_budget_mib * kMebibyte,
                      .proxies = link_shaper_->GetProxies(organization.name)};
    if (index < kVoterNames.size()) config.voter_addresses = voter_addresses;
    if (index < coordinator_count) {
      config.role = Role::kCoordinator;
      config.is_standby = index > 0;
      if (options_.replica_count > 0) config.replica_count = options_.replica_count;
      config.name = config.is_standby ? kStandbyName : kCoordinatorName;
      config.postgres_listen_address = reservations_->ReserveAddress();
      config.web_listen_address = reservations_->ReserveAddress();
      config.metrics_listen_address = reservations_->ReserveAddress();
    } else {
      config.name = GetWorkerName(index - coordinator_count);
    }
    configs.push_back(std::move(config));
  }
  std::vector<NodeSpecification> nodes(addresses.size());
  RunInParallel(addresses.size(), [&](size_t index) {
    directory.WriteNode(configs[index]);
    nodes[index] = DescribeNodeProcess(path, configs[index].name);
    if (!options_.tracks_syncs) return;
    NodeSpecification& node = nodes[index];
    node.sync_journal_file = path / (configs[index].name + ".syncs");
    node.command.push_back("--sync-journal=" + node.sync_journal_file.string());
    ResetSyncJournal(node.sync_journal_file, node.state_directory);
  });
  if (options_.encrypts_state) GenerateMissingKeys(path, nodes);
  return nodes;
}

bool IsLocked(const fs::path& state_directory) {
  return !LockStateDirectory(state_directory, LOCK_SH | LOCK_NB);
}

void WaitUntilUnlocked(const fs::path& state_directory) { LockStateDirectory(state_directory, LOCK_SH); }

}  // namespace tercet
