// The web page of an organization's other coordinator, to which an open page links after a takeover.
#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "catalog/federation.h"
#include "net/transport.h"

namespace tercet {

// The host at which users reach the coordinator, or with `is_standby` the standby.
std::string GetCoordinatorHost(const NodeConfig& config, const Federation& federation, bool is_standby);

// Lets the other coordinator read config.web_listen_address, also while this one is passive.
void ServeWebAddress(Transport& voter_transport, const NodeConfig& config);

// Polls the other coordinator, if there is one, until it is destroyed. Thread-safe.
class PeerWebPage {
 public:
  PeerWebPage(const NodeConfig& config, const Federation& federation, Transport& transport);

  // The last one that is known. Empty if there is none.
  std::string GetUrl() const;

 private:
  mutable std::mutex mutex_;
  std::string url_;
  std::jthread thread_;
};

}  // namespace tercet
