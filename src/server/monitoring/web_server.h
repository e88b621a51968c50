// A coordinator's read-only web page, over TLS (docs/monitoring.md). Its files hold no data and need no
// token.
#pragma once

#include <memory>

#include "server/monitoring/web_api.h"

namespace tercet {

// Serves on its own threads until it is destroyed.
class WebServer {
 public:
  // Requires config.web_listen_address. Without config.web_credentials it creates a self-signed certificate
  // in the state directory. Throws UserError if the credentials are invalid. A failure to bind is only
  // logged, since monitoring must not stop a node.
  WebServer(const NodeConfig& config, const WebSources& sources);

  // For `tercet doctor`: the page's URL and certificate fingerprint, or why it is not served.
  const Diagnosis& GetDiagnosis() const { return diagnosis_; }

 private:
  WebApi api_;
  Diagnosis diagnosis_{.subject = "web page"};
  std::unique_ptr<HttpServer> server_;
};

}  // namespace tercet
