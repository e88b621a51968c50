// The data behind a coordinator's web page, as JSON. It is what `tercet status`, `explain` and `audit` show
// the same user: public metadata, and this organization's own state. It holds no answer and no table's rows
// (I6).
#pragma once

#include <functional>

#include "server/coordinator/audit/ledger_registry.h"
#include "server/monitoring/batch_history.h"
#include "server/monitoring/http_server.h"
#include "server/monitoring/peer_web_page.h"

namespace tercet {

struct WebSources {
  const CoordinatorContext& context;
  const BatchExecutor& executor;
  const BatchStatusService& status_service;
  EgressAttribution& egress_attribution;
  const LedgerRegistry& ledger_registry;
  std::function<void()> check_readiness;  // throws EnvironmentError with the reason
};

// Thread-safe.
class WebApi {
 public:
  WebApi(const NodeConfig& config, WebSources sources);

  // Serves the paths below /api/ to the holder of an access token of this organization.
  HttpResponse HandleRequest(const HttpRequest& request);

 private:
  nlohmann::json DescribeOrganization(const Peer& user, uint64_t end_log_index) const;
  nlohmann::json DescribeBatch(const LoggedBatch& batch) const;
  nlohmann::json DescribeEgress(const LoggedBatch& batch) const;

  const WebSources sources_;
  const int64_t start_unix_time_ = std::time(nullptr);
  BatchHistory history_;
  PeerWebPage peer_page_;
};

}  // namespace tercet
