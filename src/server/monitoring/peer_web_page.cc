#include "server/monitoring/peer_web_page.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/threads.h"
#include "net/address.h"
#include "server/failover/protocol.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kPollInterval{2};
constexpr std::chrono::seconds kPollTimeout{10};
constexpr Method<NoBody, std::string> kGetWebAddress{MakeFailoverMessageType("failover.web_address")};

}  // namespace

std::string GetCoordinatorHost(const NodeConfig& config, const Federation& federation, bool is_standby) {
  const auto organization = federation.organizations.find(config.organization);
  const bool has_standby =
      organization != federation.organizations.end() && !organization->second.standby_address.empty();
  return ParseAddress(is_standby && has_standby ? organization->second.standby_address
                                                : config.coordinator_address)
      .host;
}

void ServeWebAddress(Transport& voter_transport, const NodeConfig& config) {
  ServeMethod(voter_transport, kGetWebAddress,
              [address = config.web_listen_address](NoBody) { return address; });
}

PeerWebPage::PeerWebPage(const NodeConfig& config, const Federation& federation, Transport& transport) {
  if (config.voter_addresses.empty()) return;
  const Endpoint voter{config.organization, config.voter_addresses.at(config.is_standby ? 0 : 1)};
  const std::string host = GetCoordinatorHost(config, federation, !config.is_standby);
  thread_ = std::jthread([this, voter, host, &transport](const std::stop_token& stop_token) {
    do {
      try {
        const std::string address =
            CallMethod(transport, voter, kGetWebAddress, nullptr, {kPollTimeout, stop_token});
        const std::scoped_lock lock(mutex_);
        url_ = address.empty()
                   ? ""
                   : fmt::format("https://{}/", FormatAddress({host, ParseAddress(address).port}));
      } catch (const std::exception& error) {
        spdlog::debug("event=peer_web_address_unavailable cause={:?}", error.what());
      }
    } while (SleepFor(kPollInterval, stop_token));
  });
}

std::string PeerWebPage::GetUrl() const {
  const std::scoped_lock lock(mutex_);
  return url_;
}

}  // namespace tercet
