#include "server/monitoring/web_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "net/address.h"
#include "net/certificate_authority.h"
#include "server/monitoring/web_assets.h"

namespace tercet {
namespace {

const std::map<std::string, std::string> kContentTypes = {{".html", "text/html; charset=utf-8"},
                                                          {".css", "text/css; charset=utf-8"},
                                                          {".js", "text/javascript; charset=utf-8"},
                                                          {".svg", "image/svg+xml"}};

HttpResponse ServeAsset(std::string_view path) {
  const auto asset =
      GetWebAssets().find(path == "/" ? "index.html" : path.substr(path.starts_with('/') ? 1 : 0));
  if (asset == GetWebAssets().end()) return {.status = 404, .body = "there is no such path\n"};
  return {.content_type = kContentTypes.at(std::filesystem::path(asset->first).extension()),
          .body = std::string(asset->second)};
}

// The state directory may be lost or corrupt, so a certificate that is unusable there is replaced.
Credentials LoadWebCredentials(const NodeConfig& config, const std::string& host) {
  if (!config.web_credentials.certificate.empty()) return LoadCredentials(config.web_credentials);
  const CredentialFiles files{config.state_directory / "web.crt", config.state_directory / "web.key"};
  try {
    Credentials credentials = LoadCredentials(files);
    if (AreBrowserCredentialsIntact(credentials)) return credentials;
  } catch (const UserError& error) {
    spdlog::debug("event=web_certificate_unreadable cause={:?}", error.what());
  }
  Credentials credentials = CreateBrowserCredentials(host);
  SaveCredentials(credentials, files);
  spdlog::info("event=web_certificate_created path={:?}", files.certificate.string());
  return credentials;
}

}  // namespace

WebServer::WebServer(const NodeConfig& config, const WebSources& sources) : api_(config, sources) {
  const Address address{GetCoordinatorHost(config, sources.context.federation, config.is_standby),
                        ParseAddress(config.web_listen_address).port};
  try {
    const Credentials credentials = LoadWebCredentials(config, address.host);
    server_ = std::make_unique<HttpServer>(
        config.web_listen_address, credentials, [this](const HttpRequest& request) {
          return request.path.starts_with("/api/") ? api_.HandleRequest(request) : ServeAsset(request.path);
        });
    diagnosis_.is_healthy = true;
    diagnosis_.detail = fmt::format("https://{}/ with certificate SHA-256 {}", FormatAddress(address),
                                    ComputeCertificateFingerprint(credentials.certificate));
  } catch (const UserError& error) {
    throw UserError(fmt::format("web_certificate_file and web_private_key_file: {}", error.what()));
  } catch (const EnvironmentError& error) {
    diagnosis_.detail = fmt::format("web_listen_address: {}", error.what());
    spdlog::error("event=web_page_not_served cause={:?}", error.what());
  }
}

}  // namespace tercet
