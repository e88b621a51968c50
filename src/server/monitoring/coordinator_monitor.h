// A coordinator's HTTP listeners: the web page and the metrics, each if it is configured.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/monitoring/web_server.h"

namespace tercet {

// Serves until it is destroyed. What the arguments refer to must outlive it.
class CoordinatorMonitor {
 public:
  // Throws UserError if the web page's credentials are invalid.
  CoordinatorMonitor(const NodeConfig& config, const WebSources& sources, const SnapshotReplicas& replicas);

  // For `tercet doctor`: one for each configured listener.
  const std::vector<Diagnosis>& GetDiagnoses() const { return diagnoses_; }

 private:
  std::optional<WebServer> web_server_;
  std::unique_ptr<HttpServer> metrics_server_;
  std::vector<Diagnosis> diagnoses_;
};

}  // namespace tercet
