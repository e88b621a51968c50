#include "cli/dev/dev_control.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/files.h"
#include "net/certificate_authority.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kOrganization = "dev";
constexpr const char* kSessionFileName = "session.json";
constexpr int kSessionVersion = 1;

constexpr MessageType kGetStatus{.name = "dev.get_status", .sender_roles = {Role::kOwner}};
constexpr MessageType kApplyAction{.name = "dev.apply_action", .sender_roles = {Role::kOwner}};
constexpr MessageType kPartition{.name = "dev.partition", .sender_roles = {Role::kOwner}};
constexpr MessageType kHeal{.name = "dev.heal", .sender_roles = {Role::kOwner}};
constexpr MessageType kShutDown{.name = "dev.shut_down", .sender_roles = {Role::kOwner}};

TrustStore MakeTrustStore(const std::string& ca_certificate) {
  return TrustStore(std::map<std::string, std::string>{{kOrganization, ca_certificate}});
}

json DescribeFederation(DevFederation& federation) {
  json status;
  for (const NodeStatus& node : federation.GetSupervisor().GetNodeStatuses()) {
    status["nodes"].push_back({{"name", node.name},
                               {"address", node.address},
                               {"state", node.state},
                               {"process_id", node.process_id},
                               {"restarts", node.restart_count},
                               {"peak_resident_bytes", node.peak_resident_bytes}});
  }
  for (const LinkStatus& link : federation.GetLinkShaper().GetLinkStatuses()) {
    status["links"].push_back(
        {{"from", link.from}, {"to", link.to}, {"bytes", link.byte_count}, {"is_blocked", link.is_blocked}});
  }
  return status;
}

void PartitionLinks(DevFederation& federation, const std::set<std::string>& first_side,
                    std::set<std::string> second_side, bool is_one_way) {
  const auto& organizations = federation.GetFederation().organizations;
  if (second_side.empty()) {
    for (const auto& [name, organization] : organizations) {
      if (!first_side.contains(name)) second_side.insert(name);
    }
  }
  for (const auto& side : {first_side, second_side}) {
    for (const std::string& name : side) {
      if (!organizations.contains(name)) throw UserError(fmt::format("'{}' is not an organization", name));
      if (first_side.contains(name) && second_side.contains(name))
        throw UserError(name + " is on both sides");
    }
  }
  for (const std::string& first : first_side) {
    for (const std::string& second : second_side) {
      federation.GetLinkShaper().SetBlocked(first, second, true);
      if (!is_one_way) federation.GetLinkShaper().SetBlocked(second, first, true);
    }
  }
}

void RegisterHandlers(Transport& transport, DevFederation& federation) {
  transport.RegisterHandler(
      kGetStatus, [&](const Request&) { return Message{.header = DescribeFederation(federation)}; });
  transport.RegisterHandler(kApplyAction, [&](const Request& request) {
    federation.GetSupervisor().ApplyAction(request.header.at("action"), request.header.at("targets"));
    return Message();
  });
  transport.RegisterHandler(kPartition, [&](const Request& request) {
    PartitionLinks(federation, request.header.at("first_side"), request.header.at("second_side"),
                   request.header.at("is_one_way"));
    return Message();
  });
  transport.RegisterHandler(kHeal, [&](const Request&) {
    LinkShaper& shaper = federation.GetLinkShaper();
    for (const LinkStatus& link : shaper.GetLinkStatuses()) shaper.SetBlocked(link.from, link.to, false);
    return Message();
  });
}

}  // namespace

DevControlServer::DevControlServer(DevFederation& federation, const std::function<void()>& request_shutdown)
    : session_file_(federation.GetOptions().state_directory / kSessionFileName) {
  const Credentials authority = CreateCertificateAuthority(kOrganization);
  transport_ = std::make_unique<Transport>(
      TransportOptions{.identity = Identity(IssueCredentials(authority, Role::kCoordinator, "supervisor")),
                       .trust_store = MakeTrustStore(authority.certificate),
                       .listen_address = "127.0.0.1:0",
                       .thread_count = 1});
  RegisterHandlers(*transport_, federation);
  transport_->RegisterHandler(kShutDown, [request_shutdown](const Request&) {
    request_shutdown();
    return Message();
  });
  transport_->StartServing();
  const Credentials user = IssueCredentials(authority, Role::kOwner, "user");
  const json session = {{"version", kSessionVersion},
                        {"address", transport_->GetListenAddress()},
                        {"ca_certificate", authority.certificate},
                        {"certificate", user.certificate},
                        {"private_key", user.private_key}};
  WriteFileAtomically(session_file_, session.dump(2), GetSystemFileSystem(), WriteMode::kTruncateOwnerOnly);
}

DevControlServer::~DevControlServer() {
  std::error_code ignored;
  fs::remove(session_file_, ignored);
}

DevControlClient::DevControlClient(fs::path state_directory) : state_directory_(std::move(state_directory)) {
  if (!fs::exists(state_directory_ / kSessionFileName) || !IsLocked(state_directory_)) {
    throw UserError(
        fmt::format("no federation is running in {}; start one with `tercet dev up`, or give its "
                    "--state-directory",
                    state_directory_.string()));
  }
  const json session = json::parse(ReadFile(state_directory_ / kSessionFileName));
  if (session.at("version") != kSessionVersion)
    throw UserError("another version of tercet runs this federation");
  endpoint_ = {kOrganization, session.at("address")};
  transport_ = std::make_unique<Transport>(TransportOptions{
      .identity =
          Identity({.certificate = session.at("certificate"), .private_key = session.at("private_key")}),
      .trust_store = MakeTrustStore(session.at("ca_certificate")),
      .thread_count = 1});
}

json DevControlClient::GetStatus() { return CallServer(kGetStatus); }

void DevControlClient::ApplyAction(NodeAction action, const std::vector<std::string>& targets) {
  CallServer(kApplyAction, {{"action", action}, {"targets", targets}});
}

void DevControlClient::Partition(const std::vector<std::string>& first_side,
                                 const std::vector<std::string>& second_side, bool is_one_way) {
  CallServer(kPartition,
             {{"first_side", first_side}, {"second_side", second_side}, {"is_one_way", is_one_way}});
}

void DevControlClient::Heal() { CallServer(kHeal); }

void DevControlClient::ShutDown() {
  GetStatus();  // fails if the server is unreachable; the server may exit before it could answer kShutDown
  transport_->Send(endpoint_, kShutDown, {});
  WaitUntilUnlocked(state_directory_);
}

json DevControlClient::CallServer(const MessageType& type, json header) {
  return transport_->Call(endpoint_, type, {.header = std::move(header)}).header;
}

}  // namespace tercet
