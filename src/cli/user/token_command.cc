#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "net/access_token.h"
#include "net/node_config.h"

namespace tercet {
namespace {

struct TokenOptions {
  ClientOptions client;
  int hours = 12;
};

void PrintAccessToken(const TokenOptions& options) {
  const Identity user(LoadCredentials(LoadClientConfig(options.client.GetConfigPath()).credentials));
  std::cout << CreateAccessToken(user, std::chrono::system_clock::now() + std::chrono::hours(options.hours))
            << '\n';
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
  auto [command, options] = AddClientCommand(
      app, "token", "Print a password for PostgreSQL clients and the web page", PrintAccessToken);
  command.footer(
      "The token is signed with the user's key. `tercet init --revoke USER` invalidates all of that user's "
      "tokens.");
  command.remove_option(command.get_option("--timeout"));
  command.add_option("--hours", options.hours, "How long it is valid")
      ->check(CLI::Range(int64_t{1}, std::chrono::hours(kMaxAccessTokenLifetime).count()))
      ->capture_default_str();
}

}  // namespace tercet
