#include "server/node/voting_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "common/directory_lock.h"
#include "common/threads.h"
#include "net/address.h"
#include "net/sockets.h"
#include "server/api/node_report.h"
#include "server/failover/disk_failure.h"
#include "server/failover/mirror_receiver.h"
#include "server/failover/mirrored_file_system.h"
#include "server/failover/mirrored_files.h"
#include "server/failover/standby_checks.h"
#include "server/monitoring/metrics_service.h"
#include "server/monitoring/peer_web_page.h"
#include "server/storage/policy_store.h"
#include "server/storage/withdrawn_keys.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kTermCheckInterval{50};
constexpr std::chrono::seconds kStartRetryInterval{1};
constexpr std::chrono::seconds kDiskCheckInterval{1};
constexpr std::chrono::seconds kKeyCheckInterval{1};

size_t GetVoterIndex(const NodeConfig& config) {
  if (config.role == Role::kWorker) return kWitnessIndex;
  return config.is_standby ? 1 : 0;
}

TransportOptions MakeVoterTransportOptions(const NodeConfig& config, const Federation& federation) {
  if (federation.organizations.contains(config.organization) &&
      federation.organizations.at(config.organization).standby_address.empty()) {
    throw UserError(fmt::format("the node has `voters`, but {} gives {} no standby_address",
                                config.federation_file.string(), config.organization));
  }
  TransportOptions options = MakeTransportOptions(config, federation);
  const Address address{ParseAddress(config.listen_address).host,
                        ParseAddress(config.voter_addresses.at(GetVoterIndex(config))).port};
  return {.identity = std::move(options.identity),
          .trust_store = std::move(options.trust_store),
          .listen_address = FormatAddress(address),
          .proxies = config.proxies};
}

// The mirror omits the policies. After an edit of the federation file, the coordinator that was passive may
// be elected, and needs the previous policy to carry over the snapshots and approvals.
void StoreFilePolicy(const NodeConfig& config, const Federation& federation) {
  try {
    PolicyStore(config.state_directory).StorePolicy(MakePolicyDocument(federation));
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=policy_not_stored cause={:?}", error.what());
  }
}

// Outlasts a restart of the VotingNode: a new Voter would need both other voters before it could vote.
struct VoterStorage {
  VoterStorage(const NodeConfig& config, const NodeOptions& options)
      : lock(config.state_directory / kVoterDirectoryName),
        voter(config.state_directory / kVoterDirectoryName, options.lease_duration),
        disk(config.state_directory) {}

  const DirectoryLock lock;
  Voter voter;
  DiskStateStore disk;
  const std::shared_ptr<MirrorSender::EnforcedKeys> enforced_keys =
      std::make_shared<MirrorSender::EnforcedKeys>();
};

class VotingNode : public Node {
 public:
  VotingNode(const NodeConfig& config, NodeOptions options, ServiceFactory start_services,
             Federation file_federation, Organization enforced_keys, TransportOptions transport_options,
             std::shared_ptr<VoterStorage> storage)
      : config_(config),
        options_(std::move(options)),
        start_services_(std::move(start_services)),
        federation_(std::move(file_federation)),
        enforced_keys_(std::move(enforced_keys)),
        storage_(std::move(storage)),
        voter_(storage_->voter),
        disk_(storage_->disk),
        transport_(std::move(transport_options)),
        election_(transport_, voter_, disk_, config.voter_addresses, GetVoterIndex(config),
                  options_.lease_duration) {
    std::filesystem::permissions(config.state_directory, std::filesystem::perms::owner_all);
    voter_.RegisterHandlers(transport_, disk_);
    if (config.role == Role::kWorker) {
      worker_services_ = start_services_(config_, options_);
    } else {
      StoreFilePolicy(config, federation_);
      receiver_ = std::make_unique<MirrorReceiver>(transport_, voter_, disk_, config.state_directory);
      ServeWebAddress(transport_, config_);
      ServeMethod(transport_, kCheckStart,
                  [this](uint64_t replica_count) { return CheckStart(replica_count); });
      ServeMethod(transport_, kLoadStandbyFiles, [this](const std::set<std::string>& organizations) {
        return LoadStandbyFiles(config_, organizations);
      });
      term_thread_ = std::jthread([this](const std::stop_token& stop_token) { RunTerms(stop_token); });
    }
    transport_.StartServing();
    catch_up_thread_ = std::jthread(std::bind_front(&Election::CatchUpOwnVoter, &election_));
  }

  ~VotingNode() override {
    catch_up_thread_ = {};
    term_thread_ = {};  // the services' last writes need the transport
    transport_.Stop();
  }

  // Whether WithdrawnKeyStore has a revocation of this organization that transport_ lacks. A new CA takes
  // effect with the process's next start, which also loads the certificate that this CA has signed.
  bool HasOutdatedKeys() const {
    Federation merged;
    Organization& stored = merged.organizations[config_.organization] = enforced_keys_;
    WithdrawnKeyStore(config_.state_directory, GetSystemFileSystem()).ApplyIntactKeys(merged);
    return stored.ca_certificate == enforced_keys_.ca_certificate &&
           stored.revoked_certificates != enforced_keys_.revoked_certificates;
  }

 private:
  // For `tercet doctor` at a passive coordinator. Throws if its files or its port would fail a takeover.
  NodeDescription CheckStart(uint64_t replica_count) const {
    if (config_.replica_count != replica_count) {
      throw UserError(
          fmt::format("its replica_count is {}, not {}; give both coordinators the same, and restart",
                      config_.replica_count, replica_count));
    }
    const Federation federation = LoadFederation(config_.federation_file);
    const TransportOptions options = MakeTransportOptions(config_, federation);
    asio::io_context io_context;
    OpenAcceptor(io_context.get_executor(), config_.listen_address);
    // A takeover reads the file again, but the voter keeps the certificate of its start.
    const std::string& certificate =
        std::ranges::min(options.identity.GetCredentials().certificate,
                         transport_.GetIdentity().GetCredentials().certificate, {}, GetCertificateExpiry);
    return DescribeNode(federation.policy_hash, config_.state_directory, certificate);
  }

  void RunTerms(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      try {
        if (const std::optional<ElectionRecord> record = WaitForTerm(stop_token))
          RunTerm(*record, stop_token);
      } catch (const std::exception& error) {
        spdlog::error("event=takeover_failed cause={:?}", error.what());
        SleepFor(election_.GetPollInterval(), stop_token);
      }
    }
  }

  std::optional<ElectionRecord> WaitForTerm(const std::stop_token& stop_token) {
    receiver_->SetActive(false);
    spdlog::info("event=coordinator_passive");
    const auto metrics_server = StartMetricsServer(
        config_, federation_, transport_, {[] { throw EnvironmentError("this coordinator is passive"); }});
    return election_.AcquireTerm(stop_token, std::exchange(has_resigned_, false));
  }

  void RunTerm(const ElectionRecord& first_record, const std::stop_token& stop_token) {
    receiver_->SetActive(true);
    if (HasOutdatedKeys()) throw EnvironmentError("the voter has yet to restart with the withdrawn keys");
    Leadership leadership(election_, first_record);
    if (leadership.GetEndToken().stop_requested()) return;
    MirrorSender mirror(election_, leadership, config_.state_directory, storage_->enforced_keys);
    mirror.SetFileKeys(federation_);  // for a handover, if the services do not start
    // A coordinator that cannot serve keeps the term only while the other one cannot take over.
    std::string last_cause;
    do {
      const bool is_outdated = disk_.IsOutdated();
      if (!is_outdated) RunServices(leadership, mirror, stop_token);
      if (leadership.GetEndToken().stop_requested() || stop_token.stop_requested()) return;
      try {
        const DiskState peer_disk = election_.PollPeerDisk();
        if (is_outdated && !disk_.IsOutdated()) continue;
        mirror.HandOverTerm(peer_disk, stop_token);
        has_resigned_ = true;
        return;
      } catch (const std::runtime_error& error) {
        if (std::exchange(last_cause, error.what()) != error.what())
          spdlog::warn("event=handover_delayed is_outdated={} cause={:?}", is_outdated, last_cause);
      }
    } while (SleepFor(kStartRetryInterval, stop_token) && !leadership.GetEndToken().stop_requested());
  }

  // Returns when the term ends, after a stop request, or if the services fail to start or to restart.
  void RunServices(Leadership& leadership, MirrorSender& mirror, const std::stop_token& stop_token) {
    spdlog::info("event=coordinator_active term={}", leadership.GetTerm());
    const std::unique_ptr<FileSystem> file_system = MakeMirroredFileSystem(mirror);
    std::atomic<bool> has_restart_failed = false;
    NodeOptions options = options_;
    options.file_system = file_system.get();
    options.mirror = &mirror;
    options.has_lease = [&] { return leadership.HasLease(); };
    options.report_restart_failure = [&] { has_restart_failed = true; };
    try {
      const std::unique_ptr<Node> services = start_services_(config_, options);
      std::chrono::steady_clock::time_point disk_check_time;
      while (!leadership.GetEndToken().stop_requested() && !has_restart_failed &&
             SleepFor(kTermCheckInterval, stop_token)) {
        if (std::chrono::steady_clock::now() < disk_check_time) continue;
        disk_check_time = std::chrono::steady_clock::now() + kDiskCheckInterval;
        // A renewal of the lease writes nothing, so it outlasts the disk.
        const std::optional<std::string> failure = FindDiskFailure(config_.state_directory);
        if (!failure || !leadership.TryResign()) continue;
        spdlog::error("event=disk_failed cause={:?}", *failure);
        has_resigned_ = true;
      }
    } catch (const std::exception& error) {
      spdlog::error("event=takeover_failed cause={:?}", error.what());
    }
  }

  const NodeConfig config_;
  const NodeOptions options_;
  const ServiceFactory start_services_;
  const Federation federation_;
  const Organization enforced_keys_;  // this organization in the trust store of transport_
  const std::shared_ptr<VoterStorage> storage_;
  Voter& voter_;
  DiskStateStore& disk_;
  Transport transport_;
  Election election_;
  std::unique_ptr<MirrorReceiver> receiver_;
  std::unique_ptr<Node> worker_services_;
  bool has_resigned_ = false;
  std::jthread term_thread_;
  std::jthread catch_up_thread_;
};

// A transport's trust store is constant, so newly withdrawn keys restart the VotingNode of a coordinator,
// which ends its term and its connections. The restart does not read the voter's files again, so no edit can
// fail it.
class RestartableVotingNode : public Node {
 public:
  RestartableVotingNode(NodeConfig config, NodeOptions options, ServiceFactory start_services,
                        Federation federation, TransportOptions transport_options)
      : config_(std::move(config)),
        options_(std::move(options)),
        start_services_(std::move(start_services)),
        file_federation_(federation),
        federation_(std::move(federation)),
        transport_options_(std::move(transport_options)),
        storage_(std::make_shared<VoterStorage>(config_, options_)) {
    StartVoter();
    restart_thread_ = std::jthread([this](const std::stop_token& stop_token) { ServeRestarts(stop_token); });
  }

 private:
  void StartVoter() {
    WithdrawnKeyStore(config_.state_directory, GetSystemFileSystem()).ApplyIntactKeys(federation_);
    transport_options_.trust_store = TrustStore(federation_);
    node_ = std::make_unique<VotingNode>(config_, options_, start_services_, file_federation_,
                                         federation_.organizations.at(config_.organization),
                                         transport_options_, storage_);
  }

  void ServeRestarts(const std::stop_token& stop_token) {
    while (SleepFor(kKeyCheckInterval, stop_token)) {
      try {
        if (node_ && !node_->HasOutdatedKeys()) continue;
        spdlog::info("event=voter_restarting cause=\"keys have been withdrawn\"");
        node_.reset();
        StartVoter();
      } catch (const std::exception& error) {
        spdlog::error("event=restart_failed cause={:?}", error.what());
      }
    }
  }

  const NodeConfig config_;
  const NodeOptions options_;
  const ServiceFactory start_services_;
  const Federation file_federation_;
  Federation federation_;  // with all withdrawn keys that have been read
  TransportOptions transport_options_;
  const std::shared_ptr<VoterStorage> storage_;
  std::unique_ptr<VotingNode> node_;
  std::jthread restart_thread_;
};

}  // namespace

std::unique_ptr<Node> StartVotingNode(const NodeConfig& config, const NodeOptions& options,
                                      ServiceFactory start_services) {
  Federation federation = LoadFederation(config.federation_file);
  TransportOptions transport_options = MakeVoterTransportOptions(config, federation);
  if (config.role == Role::kWorker) {  // a witness has no mirror, and so no WithdrawnKeyStore
    return std::make_unique<VotingNode>(config, options, std::move(start_services), std::move(federation),
                                        Organization{}, std::move(transport_options),
                                        std::make_shared<VoterStorage>(config, options));
  }
  return std::make_unique<RestartableVotingNode>(config, options, std::move(start_services),
                                                 std::move(federation), std::move(transport_options));
}

std::unique_ptr<Node> TryStartWitnessVoter(const NodeConfig& config) {
  if (config.role != Role::kWorker || config.voter_addresses.empty()) return nullptr;
  try {
    return StartVotingNode(config, {}, [](const NodeConfig&, const NodeOptions&) { return nullptr; });
  } catch (const std::exception& error) {
    spdlog::warn("event=voter_not_started cause={:?}", error.what());  // StartNode retries or reports it
    return nullptr;
  }
}

}  // namespace tercet
