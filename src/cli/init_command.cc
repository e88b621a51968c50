#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <regex>
#include <set>

#include "cli/commands.h"
#include "cli/external_authority.h"
#include "cli/init_listeners.h"
#include "cli/init_policy_files.h"
#include "cli/organization_directory.h"
#include "common/error.h"
#include "common/files.h"
#include "net/address.h"
#include "net/gateway.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

std::map<std::string, Role> ListFurtherUsers(const InitOptions& options) {
  std::map<std::string, Role> users;
  for (const std::string& name : options.analysts) users[name] = Role::kAnalyst;
  for (const std::string& name : options.loaders) {
    if (users.emplace(name, Role::kLoader).first->second != Role::kLoader)
      throw UserError(fmt::format("'{}' is both an --analyst and a --loader", name));
  }
  return users;
}

void ValidateOptions(const InitOptions& options) {
  if (const auto cause = FindOrganizationNameError(options.organization)) {
    throw UserError(fmt::format("invalid --organization '{}': {}", options.organization, *cause));
  }
  const std::regex user_pattern(
      "(?!(ca|coordinator|federation|user|worker[0-9]+)$)[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  for (const auto& [name, role] : ListFurtherUsers(options)) {
    if (!std::regex_match(name, user_pattern)) {
      throw UserError(
          fmt::format("invalid --{} '{}': use up to 64 letters, digits, '.', '_' or '-', and none of "
                      "ca, coordinator, federation, user and workerN",
                      GetRoleName(role), name));
    }
  }
  std::set<std::string> addresses(options.worker_addresses.begin(), options.worker_addresses.end());
  addresses.insert(options.coordinator_address);
  if (addresses.size() != options.worker_addresses.size() + 1 ||
      (!options.standby_address.empty() && !addresses.insert(options.standby_address).second))
    throw UserError("two nodes have the same address");
  if (!options.standby_address.empty() && ListFurtherUsers(options).contains(std::string(kStandbyName)))
    throw UserError("with --standby, no user can have the name 'standby'");
  if (HasGateway(options) && !addresses.insert(options.gateway_address).second)
    throw UserError(fmt::format("--gateway {} is the address of a node", options.gateway_address));
  for (const std::string& address : addresses) {
    if (ParseAddress(address).port == 0)
      throw UserError(fmt::format("the address {} needs a fixed port", address));
  }
}

// A new CA would retire the one that signed the certificates that stay.
void CheckAuthorityIsPresent(const InitOptions& options) {
  if (fs::exists(options.directory / "ca.crt") || !fs::is_directory(options.directory)) return;
  for (const fs::path file_name : GetSystemFileSystem().ListDirectory(options.directory)) {
    const std::string name = file_name.stem();
    const bool is_kept_certificate = file_name.extension() == ".crt" &&
                                     !options.revoked_names.contains(name) &&
                                     fs::exists(GetConfigPath(options.directory, name));
    const bool is_published_key =
        file_name == "ca.key" && fs::exists(GetMemberFilePath(options.directory, options.organization));
    if (!is_kept_certificate && !is_published_key) continue;
    throw UserError(
        fmt::format("{} has {}, but no ca.crt; restore ca.crt and ca.key, or, for a new CA, delete ca.key "
                    "and the certificates of all nodes and users",
                    options.directory.string(), file_name.string()));
  }
}

// The first election needs the witness, and this command cannot tell which workers have been retired.
void CheckWitness(const InitOptions& options) {
  const std::vector<std::string> addresses = ListVoterAddresses(options, std::string(kCoordinatorName));
  const fs::path path = GetConfigPath(options.directory, kCoordinatorName);
  if (addresses.empty() || !fs::exists(path)) return;
  const std::vector<std::string> existing = LoadNodeConfig(path).voter_addresses;
  if (options.witness_name.empty() && existing.empty() && options.worker_addresses.size() > 1) {
    std::cerr
        << "warning: worker1 becomes the witness, without which no coordinator starts the first time; if "
           "it was retired, delete the tables `voters` from the NODE.toml files, delete standby.toml, and "
           "repeat this command "
           "with --witness NAME\n";
  } else if (!options.witness_name.empty() && !existing.empty() && existing.back() != addresses.back()) {
    throw UserError(
        fmt::format("{} has the witness {}, not {}; omit --witness, or first delete the tables `voters` from "
                    "the NODE.toml files, and delete standby.toml",
                    path.string(), existing.back(), addresses.back()));
  }
}

// Throws UserError if the options conflict with the files of an earlier `init`.
void ValidateExistingFiles(const InitOptions& options) {
  const auto check_credentials = [&](Role role, const std::string& name) {
    if (!options.revoked_names.contains(name))
      CheckExistingCredentials(options.directory, {options.organization, role, name});
    if (!options.ca_certificate_file.empty())
      LoadRequestedCredentials(options.directory, {options.organization, role, name});
  };
  const auto check_node = [&](Role role, const std::string& name, const std::string& address) {
    check_credentials(role, name);
    const fs::path path = GetConfigPath(options.directory, name);
    if (!fs::exists(path)) return;
    if (const std::string existing = LoadNodeConfig(path).advertised_address; existing != address) {
      throw UserError(
          fmt::format("{} has the address {}, not {}; list the existing nodes first, or edit that file",
                      path.string(), existing, address));
    }
  };
  CheckAuthorityIsPresent(options);
  LoadMemberFile(options.directory, options.organization);
  if (const fs::path path = options.directory / kFederationFileName;
      !options.policy_file.empty() && fs::exists(path))
    LoadFederation(path);
  for (const std::string& name : options.revoked_names) CheckRevocable(options.directory, name);
  check_node(Role::kCoordinator, std::string(kCoordinatorName), options.coordinator_address);
  if (!options.standby_address.empty()) {
    check_node(Role::kCoordinator, std::string(kStandbyName), options.standby_address);
  } else if (HasStandby(options.directory)) {
    throw UserError(fmt::format("{} configures a standby coordinator; repeat its --standby",
                                GetConfigPath(options.directory, kStandbyName).string()));
  }
  for (size_t index = 0; index < options.worker_addresses.size(); ++index)
    check_node(Role::kWorker, GetWorkerName(index), options.worker_addresses[index]);
  check_credentials(Role::kOwner, std::string(kOwnerUserName));
  for (const auto& [name, role] : ListFurtherUsers(options)) check_credentials(role, name);
}

void UpdateCredentials(const InitOptions& options, const OrganizationDirectory& directory, Role role,
                       const std::string& name) {
  if (const auto request_path = directory.UpdateCredentials(role, name, options.renews_certificates)) {
    std::cerr << fmt::format(
        "pending: have the CA sign {}, save the certificate as {}, and repeat this command\n",
        request_path->string(), fs::path(*request_path).replace_extension("crt").string());
  }
}

void WriteGatewayFiles(const InitOptions& options) {
  constexpr std::string_view kRoutesFileName = "routes.toml";
  std::map<std::string, std::string> node_addresses;
  for (const std::string& name : ListNodeNames(options.directory))
    node_addresses[name] = LoadNodeConfig(GetConfigPath(options.directory, name)).advertised_address;
  const fs::path directory = options.directory / "gateway";
  WriteFileAtomically(directory / kRoutesFileName, FormatGatewayRoutes(node_addresses));
  const std::string listen_address = ChooseListenAddress(options.gateway_address);
  if (const fs::path path = directory / "traefik.toml"; !fs::exists(path)) {
    WriteFileAtomically(path, FormatGatewayConfig(listen_address, kRoutesFileName));
  } else if (ReadFile(path).find(fmt::format("\"{}\"", listen_address)) == std::string::npos) {
    std::cerr << fmt::format(
        "warning: kept {}, which does not listen on {}; edit it, or delete it and repeat `tercet init`\n",
        path.string(), listen_address);
  }
  std::cerr << fmt::format("on {}: cd {} && traefik --configFile=traefik.toml\n",
                           ParseAddress(options.gateway_address).host, directory.string());
}

// Those that must not change at a takeover.
void CopyOtherCoordinatorSettings(const fs::path& directory, NodeConfig& config) {
  if (!config.is_standby && !HasStandby(directory)) return;
  const NodeConfig other =
      LoadNodeConfig(GetConfigPath(directory, config.is_standby ? kCoordinatorName : kStandbyName));
  config.replica_count = other.replica_count;
  config.proxies = other.proxies;
  config.alerts = other.alerts;
  if (!other.voter_addresses.empty()) config.voter_addresses = other.voter_addresses;
}

// Keeps an existing configuration, which the operator may have edited.
void AddNode(const InitOptions& options, const OrganizationDirectory& directory, Role role,
             const std::string& name, const std::string& address) {
  const fs::path path = GetConfigPath(options.directory, name);
  if (!fs::exists(path)) {
    NodeConfig config = MakeNodeConfig(options, role, name, address);
    if (role == Role::kCoordinator) CopyOtherCoordinatorSettings(options.directory, config);
    directory.WriteNode(config);
  }
  if (const std::vector<std::string> voter_addresses = ListVoterAddresses(options, name);
      !voter_addresses.empty() && LoadNodeConfig(path).voter_addresses.empty())
    AppendVoterAddresses(voter_addresses, path);
  UpdateCredentials(options, directory, role, name);
  std::cerr << fmt::format("on {}: tercet node --config {}\n", ParseAddress(address).host, path.string());
}

void AddUser(const InitOptions& options, const OrganizationDirectory& directory, Role role,
             const std::string& name) {
  const fs::path path = GetConfigPath(options.directory, name);
  if (!fs::exists(path)) directory.WriteUser(role, name);
  UpdateCredentials(options, directory, role, name);
  std::cerr << fmt::format("as {}: export TERCET_CONFIG={}\n", GetRoleName(role), path.string());
  if (const auto url = FormatPostgresUrl(options.directory, name))
    std::cerr << fmt::format("  or: psql '{}'\n", *url);
}

// Validates everything before the first write, so that a refused command changes nothing.
void InitializeOrganization(InitOptions options) {
  ValidateOptions(options);
  if (options.directory.empty()) options.directory = options.organization;
  const std::optional<Federation> policy = LoadPolicy(options);
  const std::string external_authority =
      options.ca_certificate_file.empty()
          ? ""
          : ReadExternalAuthority(options.ca_certificate_file, options.directory);
  ValidateExistingFiles(options);
  if (options.gateway_address.empty())
    options.gateway_address = LoadMemberFile(options.directory, options.organization).gateway_address;
  CheckListenerPorts(options);
  CheckWitness(options);
  const fs::path federation_file =
      options.federation_file.empty() ? fs::path(kFederationFileName) : fs::absolute(options.federation_file);
  const OrganizationDirectory directory(options.directory, options.organization, options.coordinator_address,
                                        federation_file, options.standby_address, external_authority);
  if (policy) CopyPolicy(*policy, options);
  for (const std::string& name : options.revoked_names) directory.RevokeCredentials(name);
  const std::string member_lines = directory.WriteMemberFile(
      {options.revoked_names.begin(), options.revoked_names.end()}, options.gateway_address);
  AddNode(options, directory, Role::kCoordinator, std::string(kCoordinatorName), options.coordinator_address);
  if (!options.standby_address.empty())
    AddNode(options, directory, Role::kCoordinator, std::string(kStandbyName), options.standby_address);
  for (size_t index = 0; index < options.worker_addresses.size(); ++index) {
    AddNode(options, directory, Role::kWorker, GetWorkerName(index), options.worker_addresses[index]);
  }
  AddUser(options, directory, Role::kOwner, std::string(kOwnerUserName));
  for (const auto& [name, role] : ListFurtherUsers(options)) AddUser(options, directory, role, name);
  if (HasGateway(options)) WriteGatewayFiles(options);
  for (const fs::path& path : ListExternalFederationFiles(options))
    UpdateExternalMemberFile(options, path, member_lines);
  const fs::path members_directory = (options.directory / federation_file).parent_path() / "members";
  std::cerr << fmt::format("Send {}, printed below, to every other organization, and save theirs in {}/:\n",
                           GetMemberFilePath(options.directory, options.organization).string(),
                           members_directory.string());
  std::cout << member_lines;
}

}  // namespace

void AddInitCommand(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App* command = app.add_subcommand("init", "Create an organization's CA, identities and configuration");
  command->footer(
      "Writes and prints the organization's member file, which holds no secret. Repeat the command with more "
      "--worker or "
      "--analyst options to add them; existing files are kept.");
  command->add_option("--organization", options->organization, "Its name in the federation file")->required();
  command->add_option("--coordinator", options->coordinator_address, "HOST:PORT of the coordinator")
      ->required();
  CLI::Option* standby = command->add_option(
      "--standby", options->standby_address,
      "HOST:PORT of a standby coordinator; the two and the witness then vote, on their ports + 4000");
  command->add_option("--witness", options->witness_name, "The worker that votes; default: worker1")
      ->needs(standby);
  command->add_option("--worker", options->worker_addresses, "HOST:PORT of each worker")
      ->required()
      ->delimiter(',');
  command->add_option("--gateway", options->gateway_address,
                      "HOST:PORT of a TLS-passthrough proxy through which other organizations reach all "
                      "nodes; none: remove it");
  command
      ->add_option("--ca-certificate", options->ca_certificate_file,
                   "The organization's own issuing CA, which signs the requests that this command writes")
      ->type_name("FILE");
  command->add_option("--analyst", options->analysts, "Names of users who may only submit and fetch")
      ->delimiter(',');
  command->add_option("--loader", options->loaders, "Names of users who may only add and drop snapshots")
      ->delimiter(',');
  command->add_option("--postgres-port", options->postgres_port,
                      "The coordinator's port for PostgreSQL clients; 0: none; default: its port + 1000");
  command->add_option("--web-port", options->web_port,
                      "The coordinator's port for the web page; 0: none; default: its port + 2000");
  command
      ->add_option(
          "--metrics-host", options->metrics_host,
          "Where each node serves metrics, on its port + 3000; 0.0.0.0: on all interfaces; none: nowhere")
      ->capture_default_str();
  command
      ->add_option("--revoke", options->revoked_names,
                   "Revoke the certificates of these nodes or users; those still listed get new ones")
      ->delimiter(',');
  command->add_flag("--renew", options->renews_certificates,
                    "Give the listed nodes and users new keys now; default: 90 days before they expire");
  CLI::Option* policy = command
                            ->add_option("--policy", options->policy_file,
                                         "The agreed federation file, which is copied with its schema")
                            ->type_name("FILE");
  command->add_option("--directory", options->directory, "Where to write; default: ./ORGANIZATION");
  command
      ->add_option("--federation", options->federation_file,
                   "The federation file's path on every machine; default: federation.toml in --directory")
      ->excludes(policy);
  command->callback([options] { InitializeOrganization(*options); });
}

}  // namespace tercet
