#include "server/monitoring/coordinator_monitor.h"

#include <fmt/format.h>

#include "server/monitoring/coordinator_metrics.h"

namespace tercet {

CoordinatorMonitor::CoordinatorMonitor(const NodeConfig& config, const WebSources& sources,
                                       const SnapshotReplicas& replicas) {
  if (!config.web_listen_address.empty())
    diagnoses_.push_back(web_server_.emplace(config, sources).GetDiagnosis());
  const std::string& address = config.metrics_listen_address;
  if (address.empty()) return;
  metrics_server_ =
      StartMetricsServer(config, sources.context.federation, sources.context.transport,
                         {sources.check_readiness, [sources, &replicas] {
                            return CollectCoordinatorMetrics(sources.context, sources.executor, replicas,
                                                             sources.ledger_registry.ListKnownWorkers());
                          }});
  diagnoses_.push_back({"metrics", metrics_server_ != nullptr,
                        metrics_server_
                            ? fmt::format("http://{}/metrics", address)
                            : fmt::format("metrics_listen_address: cannot listen on {}", address)});
}

}  // namespace tercet
