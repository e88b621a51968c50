#include "cli/user/client_options.h"

#include <nlohmann/json.hpp>

#include "server/request_validation.h"

namespace tercet {

std::filesystem::path ClientOptions::GetConfigPath() const {
  if (organization.empty()) return config_path;
  return std::filesystem::absolute(config_path).parent_path().parent_path() / organization /
         config_path.filename();
}

std::unique_ptr<Client> ClientOptions::MakeClient() const {
  return std::make_unique<Client>(GetConfigPath(), std::chrono::seconds(timeout_seconds));
}

void AddClientOptions(CLI::App& command, ClientOptions& options) {
  const std::string group = "Connection";
  command.add_option("--config", options.config_path, "The user's configuration file")
      ->envname("TERCET_CONFIG")
      ->type_name("FILE")
      ->required()
      ->group(group);
  command
      .add_option("--as", options.organization,
                  "In a `tercet dev` federation: act as the user of this organization")
      ->type_name("ORGANIZATION")
      ->group(group);
  command.add_option("--timeout", options.timeout_seconds, "Retry for this long while a node is unavailable")
      ->type_name("SECONDS")
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str()
      ->group(group);
}

void AddQueryFilesArgument(CLI::App& command, std::vector<std::filesystem::path>& paths) {
  command.add_option("queries", paths, "Files with one SELECT each; a query is named after its file")
      ->type_name("QUERY.sql")
      ->required();
}

void AddRecipientOption(CLI::App& command, std::string& recipient) {
  command
      .add_option("--recipient", recipient,
                  "Who receives the answers; default: the federation's first recipient")
      ->type_name("ORGANIZATION");
}

void AddReportFormatOption(CLI::App& command, std::string& format) {
  format = "text";
  command.add_option("--format", format, "Output format")
      ->check(CLI::IsMember({"text", "json"}))
      ->capture_default_str();
}

void AddSnapshotOption(CLI::App& command, std::vector<uint64_t>& versions) {
  command.add_option("--snapshot", versions, "Read this snapshot instead of its owner's latest; repeatable")
      ->type_name("VERSION")
      ->allow_extra_args(false);
}

SnapshotVersions ResolveVersions(Client& client, const std::vector<uint64_t>& versions) {
  if (versions.empty()) return {};
  return ResolveSnapshotVersions(client.ListSnapshots(/*includes_dropped=*/true), versions);
}

std::string FormatJson(const nlohmann::json& document) {
  return document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace tercet
