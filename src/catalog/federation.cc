#include "catalog/federation.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <regex>
#include <sstream>

#include "catalog/schema.h"
#include "catalog/table_declarations.h"
#include "catalog/toml_entry.h"
#include "common/crypto.h"
#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

// A file that the user named: failing to read it is the user's error.
std::string ReadUserFile(const std::filesystem::path& path) {
  try {
    return ReadFile(path);
  } catch (const EnvironmentError& error) {
    throw UserError(error.what());
  }
}

std::string ReadReferencedFile(const TomlEntry& entry, const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / entry.GetString();
  try {
    return ReadFile(path);
  } catch (const EnvironmentError& error) {
    entry.Fail(error.what());
  }
}

std::string ReadAddress(const TomlEntry& entry) {
  std::string address = entry.GetString();
  const size_t colon = address.rfind(':');
  if (colon != std::string::npos && colon > 0) {
    uint16_t port = 0;
    const char* end = address.data() + address.size();
    if (std::from_chars(address.data() + colon + 1, end, port).ptr == end && port != 0) return address;
  }
  entry.Fail(fmt::format("expected \"host:port\", not \"{}\"", address));
}

std::string ReadCertificate(const TomlEntry& entry, const std::filesystem::path& directory) {
  constexpr std::string_view kPemHeader = "-----BEGIN CERTIFICATE-----";
  std::string text = entry.GetString();
  if (text.find(kPemHeader) == std::string::npos) text = ReadReferencedFile(entry, directory);
  if (text.find(kPemHeader) == std::string::npos) entry.Fail("the file is not a PEM certificate");
  return text;
}

std::string ReadFingerprint(const TomlEntry& entry) {
  static const std::regex kPattern("[0-9a-f]{64}");
  std::string fingerprint = entry.GetString();
  if (!std::regex_match(fingerprint, kPattern))
    entry.Fail("expected a SHA-256 of 64 lower-case hexadecimal digits");
  return fingerprint;
}

bool IsRetired(const Organization& organization, const std::string& certificate) {
  return std::ranges::any_of(organization.retired_ca_certificates, [&](const std::string& retired) {
    return IsSameCertificate(retired, certificate);
  });
}

void RetireCertificate(Organization& organization, const std::string& certificate) {
  if (!IsRetired(organization, certificate)) organization.retired_ca_certificates.push_back(certificate);
}

Organization ReadOrganizationKeys(const TomlEntry& entry, const std::filesystem::path& directory) {
  entry.CheckKeys({"address", "standby_address", "gateway_address", "ca_certificate",
                   "retired_ca_certificates", "previous_ca_certificates", "revoked_certificates"});
  Organization organization{.name = entry.GetName()};
  if (const auto member = entry.FindMember("revoked_certificates")) {
    for (const TomlEntry& element : member->GetElements())
      organization.revoked_certificates.insert(ReadFingerprint(element));
  }
  if (const auto member = entry.FindMember("address"))
    organization.coordinator_address = ReadAddress(*member);
  if (const auto member = entry.FindMember("standby_address")) {
    organization.standby_address = ReadAddress(*member);
    if (organization.coordinator_address.empty() ||
        organization.standby_address == organization.coordinator_address)
      member->Fail("expected another `address` in the same section");
  }
  if (const auto member = entry.FindMember("gateway_address")) {
    organization.gateway_address =
        member->GetString() == kNoGateway ? member->GetString() : ReadAddress(*member);
    if (organization.coordinator_address.empty()) member->Fail("expected `address` in the same section");
  }
  if (const auto member = entry.FindMember("ca_certificate")) {
    organization.ca_certificate = ReadCertificate(*member, directory);
  }
  // `tercet init` writes the second key, so that an operator can add the first to the same section.
  for (const std::string_view key : {"retired_ca_certificates", "previous_ca_certificates"}) {
    const auto member = entry.FindMember(key);
    if (!member) continue;
    for (const TomlEntry& element : member->GetElements())
      RetireCertificate(organization, ReadCertificate(element, directory));
  }
  return organization;
}

Organization ReadMemberFile(const std::filesystem::path& path, const std::string& name) {
  if (!std::filesystem::exists(path)) return {.name = name};
  const toml::table document = ParseToml(ReadUserFile(path), path.string());
  const TomlEntry root(document, path.string());
  root.CheckKeys({"organizations"});
  root.GetMember("organizations").CheckKeys({name});
  return ReadOrganizationKeys(root.GetMember("organizations").GetMember(name), path.parent_path());
}

Organization ReadOrganization(const TomlEntry& entry, const std::filesystem::path& directory) {
  const std::string& name = entry.GetName();
  if (const auto cause = FindOrganizationNameError(name)) entry.Fail(*cause);
  const Organization member = LoadMemberFile(directory, name);
  Organization organization = MergeOrganizations(ReadOrganizationKeys(entry, directory), member);
  // `policy show` copies these two into the federation file, while their changes arrive as member files.
  if (organization.coordinator_address == member.coordinator_address) {
    if (!member.gateway_address.empty()) organization.gateway_address = member.gateway_address;
    if (!member.standby_address.empty()) organization.standby_address = member.standby_address;
  }
  AddFormerCertificates(organization, ReadMemberFile(GetFormerMemberFilePath(directory, name), name));
  return organization;
}

uint64_t ReadBoundedInteger(const TomlEntry& entry) {
  constexpr uint64_t kMaxValue = 10'000'000;
  const uint64_t value = entry.GetPositiveInteger();
  if (value > kMaxValue) entry.Fail(fmt::format("expected at most {}, not {}", kMaxValue, value));
  return value;
}

SizeDisclosure ReadSizeDisclosure(const TomlEntry& entry) {
  const std::string value = entry.GetString();
  if (value == "approved_queries") return SizeDisclosure::kApprovedQueries;
  if (value != "tables")
    entry.Fail(fmt::format(R"(expected "tables" or "approved_queries", not "{}")", value));
  return SizeDisclosure::kTables;
}

// What clients need besides the organizations.
void ReadRoles(const TomlEntry& root, Federation& federation) {
  if (const auto entry = root.FindMember("size_disclosure"))
    federation.size_disclosure = ReadSizeDisclosure(*entry);
  const TomlEntry parties = root.GetMember("computing_parties");
  const std::vector<std::string> names = ReadOrganizationNames(parties, federation);
  if (names.size() != federation.computing_parties.size()) {
    parties.Fail(fmt::format("expected exactly 3 organizations, not {}", names.size()));
  }
  std::ranges::copy(names, federation.computing_parties.begin());
  federation.declared_parties = federation.computing_parties;
  if (const auto entry = root.FindMember("standby_party")) {
    federation.standby_party = entry->GetString();
    if (!federation.organizations.contains(federation.standby_party) ||
        std::ranges::count(names, federation.standby_party) > 0)
      entry->Fail("expected an organization that is not a computing party");
  }
  if (const auto entry = root.FindMember("replacement_timeout_seconds")) {
    constexpr uint64_t kMaxSeconds = 10'000'000;
    federation.replacement_timeout_seconds = entry->GetPositiveInteger();
    if (federation.standby_party.empty()) entry->Fail("it needs a standby_party");
    if (federation.replacement_timeout_seconds > kMaxSeconds)
      entry->Fail(fmt::format("expected at most {}", kMaxSeconds));
  }
  const TomlEntry recipients = root.GetMember("recipients");
  federation.recipients = ReadOrganizationNames(recipients, federation);
  if (federation.recipients.empty()) recipients.Fail("expected at least one organization");
}

Federation ReadOrganizations(const TomlEntry& root, const std::filesystem::path& directory) {
  Federation federation;
  for (const TomlEntry& entry : root.GetMember("organizations").GetMembers())
    federation.organizations[entry.GetName()] = ReadOrganization(entry, directory);
  return federation;
}

void ReadSchema(const TomlEntry& entry, Federation& federation) {
  try {
    federation.tables = ParseSchema(federation.schema_sql);
  } catch (const UserError& error) {
    entry.Fail(fmt::format("{}: {}", entry.GetString(), error.what()));
  }
}

Limits ReadLimits(const TomlEntry& entry) {
  entry.CheckKeys({"max_shared_rows", "max_bytes", "max_rounds", "max_result_rows", "max_task_rows",
                   "max_recursion_depth", "max_join_expansion"});
  Limits limits;
  const auto read_limit = [&entry](std::string_view key, uint64_t& limit) {
    if (const auto member = entry.FindMember(key)) limit = member->GetPositiveInteger();
  };
  read_limit("max_shared_rows", limits.max_shared_rows);
  read_limit("max_bytes", limits.max_bytes);
  read_limit("max_rounds", limits.max_rounds);
  read_limit("max_result_rows", limits.max_result_rows);
  read_limit("max_task_rows", limits.max_task_rows);
  read_limit("max_recursion_depth", limits.max_recursion_depth);
  read_limit("max_join_expansion", limits.max_join_expansion);
  return limits;
}

Network ReadNetwork(const TomlEntry& entry) {
  entry.CheckKeys({"bandwidth_mbit", "delay_ms"});
  Network network;
  const auto read_value = [&](std::string_view key, uint64_t& value) {
    if (const auto member = entry.FindMember(key)) value = ReadBoundedInteger(*member);
  };
  read_value("bandwidth_mbit", network.bandwidth_mbit);
  read_value("delay_ms", network.delay_ms);
  return network;
}

LateOwnerRule ReadLateOwnerRule(const TomlEntry& entry, const Federation& federation) {
  entry.CheckKeys({"deadline_seconds", "min_owners", "max_stale_days", "outage_seconds"});
  LateOwnerRule rule{ReadBoundedInteger(entry.GetMember("deadline_seconds")),
                     ReadBoundedInteger(entry.GetMember("min_owners"))};
  if (const auto member = entry.FindMember("max_stale_days"))
    rule.max_stale_days = ReadBoundedInteger(*member);
  if (const auto member = entry.FindMember("outage_seconds"))
    rule.outage_seconds = ReadBoundedInteger(*member);
  if (std::ranges::none_of(federation.tables,
                           [&](const auto& table) { return table.second.owners.size() > rule.min_owners; }))
    entry.GetMember("min_owners")
        .Fail(
            fmt::format("no table has more than {} owners, so the rule would never apply", rule.min_owners));
  return rule;
}

// Hashes parsed content, so that comments, key order and line endings make no difference.
std::string ComputePolicyHash(toml::table document, const Federation& federation) {
  toml::table schema;
  for (const auto& [name, table] : federation.tables) {
    toml::array columns;
    for (const ColumnDefinition& column : table.columns) {
      columns.push_back(toml::array{column.name, column.type.name, column.is_nullable});
    }
    schema.insert(name, std::move(columns));
  }
  toml::array organizations;
  for (const auto& [name, organization] : federation.organizations) organizations.push_back(name);
  document.insert_or_assign("schema", std::move(schema));
  document.insert_or_assign("organizations", std::move(organizations));
  std::ostringstream text;
  text << toml::json_formatter(document);
  return ComputeSha256Hex(text.str());
}

void CheckRootKeys(const TomlEntry& root) {
  root.CheckKeys({"schema", "computing_parties", "standby_party", "replacement_timeout_seconds", "recipients",
                  "organizations", "tables", "size_disclosure", "limits", "network", "late_owners"});
}

// Completes `federation`, which has its organizations and the text of its schema.
void ReadPolicy(const toml::table& document, const TomlEntry& root, Federation& federation) {
  ReadRoles(root, federation);
  ReadSchema(root.GetMember("schema"), federation);
  ReadTableDeclarations(root.GetMember("tables"), federation);
  if (const auto limits = root.FindMember("limits")) federation.limits = ReadLimits(*limits);
  if (const auto network = root.FindMember("network")) federation.network = ReadNetwork(*network);
  if (const auto rule = root.FindMember("late_owners"))
    federation.late_owner_rule = ReadLateOwnerRule(*rule, federation);
  federation.policy_hash = ComputePolicyHash(document, federation);
}

}  // namespace

std::array<std::string, 3> PartyReplacement::ApplyTo(std::array<std::string, 3> parties) const {
  std::ranges::replace(parties, replaced_party, successor);
  return parties;
}

std::array<std::string, 3> PartyReplacement::RevertIn(std::array<std::string, 3> parties) const {
  return PartyReplacement{successor, replaced_party}.ApplyTo(std::move(parties));
}

std::optional<std::string> FindOrganizationNameError(const std::string& name) {
  constexpr size_t kMaxNameLength = 48;
  static const std::regex kNamePattern("[A-Za-z0-9][A-Za-z0-9_-]*");
  if (name.size() <= kMaxNameLength && std::regex_match(name, kNamePattern) && name != "public")
    return std::nullopt;
  return fmt::format(
      "a name has 1 to {} letters, digits, '_' or '-', starts with a letter or digit, and is not 'public'",
      kMaxNameLength);
}

std::filesystem::path GetMemberFilePath(const std::filesystem::path& directory,
                                        const std::string& organization) {
  return directory / "members" / (organization + ".toml");
}

std::filesystem::path GetFormerMemberFilePath(const std::filesystem::path& directory,
                                              const std::string& organization) {
  return directory / "former_members" / (organization + ".toml");
}

Organization LoadMemberFile(const std::filesystem::path& directory, const std::string& organization) {
  return ReadMemberFile(GetMemberFilePath(directory, organization), organization);
}

bool IsCaSuperseded(const Organization& preferred, const Organization& other) {
  const auto is_retired = [&](const std::string& certificate) {
    return IsRetired(preferred, certificate) || IsRetired(other, certificate);
  };
  return !other.ca_certificate.empty() && is_retired(preferred.ca_certificate) &&
         !is_retired(other.ca_certificate);
}

Organization MergeOrganizations(Organization preferred, const Organization& other) {
  const bool is_superseded = IsCaSuperseded(preferred, other);
  if (is_superseded || preferred.ca_certificate.empty()) preferred.ca_certificate = other.ca_certificate;
  if ((is_superseded && !other.coordinator_address.empty()) || preferred.coordinator_address.empty() ||
      other.former_addresses.contains(preferred.coordinator_address)) {
    preferred.coordinator_address = other.coordinator_address;
    preferred.standby_address.clear();
    preferred.gateway_address.clear();
  }
  if (preferred.gateway_address.empty() && preferred.coordinator_address == other.coordinator_address)
    preferred.gateway_address = other.gateway_address;
  if (preferred.standby_address.empty() && preferred.coordinator_address == other.coordinator_address)
    preferred.standby_address = other.standby_address;
  for (const std::string& certificate : other.retired_ca_certificates)
    RetireCertificate(preferred, certificate);
  preferred.revoked_certificates.insert(other.revoked_certificates.begin(), other.revoked_certificates.end());
  preferred.former_addresses.insert(other.former_addresses.begin(), other.former_addresses.end());
  return preferred;
}

void AddFormerCertificates(Organization& organization, const Organization& former) {
  std::vector<std::string> certificates = former.retired_ca_certificates;
  if (!former.ca_certificate.empty()) certificates.push_back(former.ca_certificate);
  for (const std::string& certificate : certificates) {
    if (!IsSameCertificate(certificate, organization.ca_certificate))
      RetireCertificate(organization, certificate);
  }
  organization.revoked_certificates.insert(former.revoked_certificates.begin(),
                                           former.revoked_certificates.end());
}

Federation LoadOrganizations(const std::filesystem::path& path) {
  const toml::table document = ParseToml(ReadUserFile(path), path.string());
  const TomlEntry root(document, path.string());
  Federation federation = ReadOrganizations(root, path.parent_path());
  ReadRoles(root, federation);
  return federation;
}

Federation LoadFederation(const std::filesystem::path& path) {
  const std::string text = ReadUserFile(path);
  const toml::table document = ParseToml(text, path.string());
  const TomlEntry root(document, path.string());
  CheckRootKeys(root);
  Federation federation = ReadOrganizations(root, path.parent_path());
  federation.policy_text = text;
  federation.schema_sql = ReadReferencedFile(root.GetMember("schema"), path.parent_path());
  ReadPolicy(document, root, federation);
  return federation;
}

PolicyDocument MakePolicyDocument(const Federation& federation) {
  PolicyDocument document{federation.policy_hash, federation.policy_text, federation.schema_sql,
                          federation.organizations};
  if (!federation.replacement || federation.replacement->successor == federation.standby_party)
    return document;
  // A former member also lists a successor that joined after its last policy.
  Federation without_successor = federation;
  without_successor.organizations.erase(federation.replacement->successor);
  if (ComputePolicyHash(ParseToml(federation.policy_text, "the running policy"), without_successor) ==
      federation.policy_hash)
    document.organizations = std::move(without_successor.organizations);
  return document;
}

Federation ParsePolicyDocument(const PolicyDocument& document) {
  const std::string name = "the logged federation file";
  const toml::table table = ParseToml(document.policy_text, name);
  const TomlEntry root(table, name);
  CheckRootKeys(root);
  for (const auto& [key, organization] : document.organizations) {
    if (key != organization.name || FindOrganizationNameError(key))
      root.Fail("an organization has an invalid name");
  }
  Federation federation{.schema_sql = document.schema_sql,
                        .organizations = document.organizations,
                        .policy_text = document.policy_text};
  ReadPolicy(table, root, federation);
  if (federation.policy_hash != document.policy_hash) root.Fail("it does not have the stated policy hash");
  return federation;
}

}  // namespace tercet
