#include "cli/user/client_options.h"

#include <nlohmann/json.hpp>

#include "common/ascii.h"
#include "common/text_table.h"
#include "server/api/request_validation.h"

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

CLI::Option* AddBusinessDateOption(CLI::App& command, std::string& business_date,
                                   const std::string& description) {
  return command.add_option("--as-of", business_date, description)
      ->type_name("DATE")
      ->check([](const std::string& text) {
        return std::string(text.empty() ? "the date is empty; pass YYYY-MM-DD" : "");
      });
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

void AddArgumentOption(CLI::App& command, QueryArguments& arguments) {
  const auto parse_arguments = [&arguments](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t offset = assignment.find('=');
      if (offset == std::string::npos) throw CLI::ValidationError("--param", "expected NAME=VALUE");
      std::string name = assignment.substr(0, offset);
      name = ConvertToLowerCase(name);
      if (!arguments.emplace(name, assignment.substr(offset + 1)).second)
        throw CLI::ValidationError("--param", name + " has two values");
    }
  };
  command
      .add_option_function<std::vector<std::string>>("--param", parse_arguments,
                                                     "The value of $NAME in the queries; repeatable")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
}

std::string FormatJson(const nlohmann::json& document) {
  return EscapeControlCharacters(document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace),
                                 "\n") +
         '\n';
}

}  // namespace tercet
