// The directory that `tercet init` and `tercet dev` create for an organization:
//
//   ca.crt, ca.key                  the certificate authority; an external one has no key here
//   NAME.toml, NAME.crt, NAME.key   a node or a user
//   federation.toml, schema.sql     a copy of the agreed policy
//   copied_policies/HASH            the addresses with which `tercet init` has copied that policy
//   members/ORGANIZATION.toml       each organization's address and CA certificate
//   revoked/FINGERPRINT.crt         a revoked certificate
//   renewed/NAME/FINGERPRINT.crt    an earlier certificate, which a revocation of NAME includes
//   issued/NAME.txt                 the fingerprints of all its certificates, whose files may be moved away
//   requests/                       see cli/external_authority.h
//   gateway/                        the configuration of the gateway
//   state/NAME/                     a node's state
//
// The configurations use relative paths, so the files NAME.* can be copied to another machine.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "cli/dev/supervisor.h"
#include "net/node_config.h"

namespace tercet {

inline constexpr std::string_view kFederationFileName = "federation.toml";
inline constexpr std::string_view kCoordinatorName = "coordinator";
inline constexpr std::string_view kStandbyName = "standby";
inline constexpr std::string_view kOwnerUserName = "user";

// "worker1" for index 0.
std::string GetWorkerName(size_t worker_index);
std::filesystem::path GetConfigPath(const std::filesystem::path& directory, std::string_view name);
// Whether `directory` configures a standby coordinator. Earlier releases allowed a user of that name.
bool HasStandby(const std::filesystem::path& directory);
// The libpq connection URL of a user in `directory`, unless its coordinator has no PostgreSQL listener.
// It also lists the standby.
std::optional<std::string> FormatPostgresUrl(const std::filesystem::path& directory,
                                             std::string_view user_name);

// The coordinators and the workers that have a configuration in `directory`.
std::vector<std::string> ListNodeNames(const std::filesystem::path& directory);
// The `tercet node` process of a node in `directory`, which logs to NAME.log.
NodeSpecification DescribeNodeProcess(const std::filesystem::path& directory, const std::string& name);
// Writes the federation file and the schema of `federation` into `directory`. The file has the addresses and
// certificates in its own sections.
void WriteFederationFile(const Federation& federation, const std::filesystem::path& directory);
// Writes the file of GetFormerMemberFilePath.
void WriteFormerMemberFile(const Organization& organization, const std::filesystem::path& directory);

// Throws UserError if `directory` has credentials under the name of `expected_peer` that identify another
// peer.
void CheckExistingCredentials(const std::filesystem::path& directory, const Peer& expected_peer);
// Throws UserError unless `directory` has, or has issued, a certificate of a node or user `name`.
void CheckRevocable(const std::filesystem::path& directory, const std::string& name);

// Methods throw UserError if one belongs to another organization or role.
class OrganizationDirectory {
 public:
  // Creates `directory` and the CA unless they exist. `federation_file` is absolute or relative to
  // `directory`. `external_authority`, unless empty, is the result of ReadExternalAuthority.
  OrganizationDirectory(std::filesystem::path directory, std::string organization,
                        std::string coordinator_address, std::filesystem::path federation_file,
                        std::string standby_address = "", const std::string& external_authority = "");

  const std::string& GetCaCertificate() const { return authority_.certificate; }

  // Each issues missing credentials and replaces the configuration. WriteNode fills in the organization, the
  // coordinator's address and the paths of `config`.
  void WriteNode(NodeConfig config) const;
  void WriteUser(Role role, const std::string& name) const;
  // Gives `name` new credentials if it has none, or `is_forced` or IsRenewalDue. With an external CA,
  // installs a saved certificate, or else returns the path of the request for one.
  std::optional<std::filesystem::path> UpdateCredentials(Role role, const std::string& name,
                                                         bool is_forced) const;
  // Moves the certificate to revoked/, and deletes its key. `name` must have passed CheckRevocable.
  void RevokeCredentials(const std::string& name) const;
  // Writes this organization's member file, and returns its content. It retires the CAs and keeps the
  // revocations of the previous one, and revokes every certificate that was issued to `revoked_names`.
  std::string WriteMemberFile(const std::set<std::string>& revoked_names,
                              const std::string& gateway_address = "") const;

 private:
  // Returns paths relative to the directory. An external CA's certificate may still be missing afterwards.
  CredentialFiles IssueMissingCredentials(Role role, const std::string& name) const;
  // Moves the certificate, if any, to renewed/.
  void RetireCertificate(const std::string& name) const;
  // The alternative name in a certificate, or empty.
  std::string GetCertifiedHost(Role role, const std::string& name) const;
  bool HasExternalAuthority() const { return authority_.private_key.empty(); }

  std::filesystem::path directory_;
  std::string organization_;
  std::string coordinator_address_;
  std::filesystem::path federation_file_;
  std::string standby_address_;
  Credentials authority_;
};

}  // namespace tercet
