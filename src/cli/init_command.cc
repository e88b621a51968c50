#include <CLI/CLI.hpp>
#include <format>
#include <iostream>
#include <regex>

#include "cli/commands.h"
#include "cli/organization_directory.h"
#include "common/error.h"
#include "net/address.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// From the coordinator's port, so that organizations on one machine get distinct ports.
constexpr uint16_t kPostgresPortOffset = 1000;

struct InitOptions {
  std::string organization;
  fs::path directory;
  fs::path federation_file;
  std::string coordinator_address;
  std::vector<std::string> worker_addresses;
  std::vector<std::string> analysts;
  std::optional<uint16_t> postgres_port;
};

void ValidateOptions(const InitOptions& options) {
  if (const auto cause = FindOrganizationNameError(options.organization)) {
    throw UserError(std::format("invalid --organization '{}': {}", options.organization, *cause));
  }
  const std::regex analyst_pattern(
      "(?!(ca|coordinator|federation|user|worker[0-9]+)$)[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  for (const std::string& name : options.analysts) {
    if (!std::regex_match(name, analyst_pattern)) {
      throw UserError(
          std::format("invalid --analyst '{}': use up to 64 letters, digits, '.', '_' or '-', and none of "
                      "ca, coordinator, federation, user and workerN",
                      name));
    }
  }
  std::set<std::string> addresses(options.worker_addresses.begin(), options.worker_addresses.end());
  addresses.insert(options.coordinator_address);
  if (addresses.size() != options.worker_addresses.size() + 1)
    throw UserError("two nodes have the same address");
  for (const std::string& address : addresses) {
    if (ParseAddress(address).port == 0)
      throw UserError(std::format("the address {} needs a fixed port", address));
  }
}

// All interfaces, since a machine's public name need not be one of its own addresses.
std::string ChooseListenAddress(const std::string& advertised_address) {
  const auto [host, port] = ParseAddress(advertised_address);
  if (host == "localhost" || host == "::1" || host.starts_with("127.")) return advertised_address;
  return FormatAddress({host.find(':') == std::string::npos ? "0.0.0.0" : "::", port});
}

std::string ChoosePostgresListenAddress(const InitOptions& options) {
  const auto [host, port] = ParseAddress(ChooseListenAddress(options.coordinator_address));
  const uint16_t postgres_port = options.postgres_port.value_or(
      port <= UINT16_MAX - kPostgresPortOffset ? port + kPostgresPortOffset : port - kPostgresPortOffset);
  return postgres_port == 0 ? "" : FormatAddress({host, postgres_port});
}

// Keeps an existing configuration, which the operator may have edited.
void AddNode(const InitOptions& options, const OrganizationDirectory& directory, Role role,
             const std::string& name, const std::string& address) {
  const fs::path path = GetConfigPath(options.directory, name);
  if (!fs::exists(path)) {
    directory.WriteNode(
        {.role = role,
         .name = name,
         .listen_address = ChooseListenAddress(address),
         .advertised_address = address,
         .thread_count = 0,
         .postgres_listen_address = role == Role::kCoordinator ? ChoosePostgresListenAddress(options) : ""});
  } else if (const std::string existing = LoadNodeConfig(path).advertised_address; existing != address) {
    throw UserError(
        std::format("{} has the address {}, not {}; list the existing nodes first, or edit that file",
                    path.string(), existing, address));
  }
  std::cerr << std::format("on {}: tercet node --config {}\n", ParseAddress(address).host, path.string());
}

void AddUser(const InitOptions& options, const OrganizationDirectory& directory, Role role,
             const std::string& name) {
  const fs::path path = GetConfigPath(options.directory, name);
  if (!fs::exists(path)) directory.WriteUser(role, name);
  std::cerr << std::format("as {}: export TERCET_CONFIG={}\n", GetRoleName(role), path.string());
  if (const auto url = FormatPostgresUrl(options.directory, name))
    std::cerr << std::format("  or: psql '{}'\n", *url);
}

void InitializeOrganization(InitOptions options) {
  ValidateOptions(options);
  if (options.directory.empty()) options.directory = options.organization;
  const fs::path federation_file =
      options.federation_file.empty() ? "federation.toml" : fs::absolute(options.federation_file);
  const OrganizationDirectory directory(options.directory, options.organization, options.coordinator_address,
                                        federation_file);
  AddNode(options, directory, Role::kCoordinator, std::string(kCoordinatorName), options.coordinator_address);
  for (size_t index = 0; index < options.worker_addresses.size(); ++index) {
    AddNode(options, directory, Role::kWorker, GetWorkerName(index), options.worker_addresses[index]);
  }
  AddUser(options, directory, Role::kOwner, std::string(kOwnerUserName));
  for (const std::string& name : options.analysts) AddUser(options, directory, Role::kAnalyst, name);
  std::cerr << std::format("First put these lines into every organization's federation file (yours is {}):\n",
                           (options.directory / federation_file).string());
  std::cout << std::format("[organizations.{}]\naddress = \"{}\"\nca_certificate = \"\"\"\n{}\"\"\"\n",
                           options.organization, options.coordinator_address, directory.GetCaCertificate());
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App* command = app.add_subcommand("init", "Create an organization's CA, identities and configuration");
  command->footer(
      "Prints the organization's lines for the federation file. Repeat the command with more --worker or "
      "--analyst options to add them; existing files are kept.");
  command->add_option("--organization", options->organization, "Its name in the federation file")->required();
  command->add_option("--coordinator", options->coordinator_address, "HOST:PORT of the coordinator")
      ->required();
  command->add_option("--worker", options->worker_addresses, "HOST:PORT of each worker")
      ->required()
      ->delimiter(',');
  command->add_option("--analyst", options->analysts, "Names of users who may only submit and fetch")
      ->delimiter(',');
  command->add_option("--postgres-port", options->postgres_port,
                      "The coordinator's port for PostgreSQL clients; 0: none; default: its port + 1000");
  command->add_option("--directory", options->directory, "Where to write; default: ./ORGANIZATION");
  command->add_option("--federation", options->federation_file,
                      "The federation file's path on every machine; default: federation.toml in --directory");
  command->callback([options] { InitializeOrganization(*options); });
}

}  // namespace tercet
