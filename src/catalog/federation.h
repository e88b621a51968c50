// The federation file and its schema: what all organizations have agreed on.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/sql_type.h"

namespace tercet {

// The value of Organization::gateway_address that overrides an earlier gateway.
inline constexpr std::string_view kNoGateway = "none";

struct Organization {
  std::string name;
  std::string coordinator_address;  // "host:port"; empty until deployed
  std::string ca_certificate;       // PEM text; empty until deployed
  // Earlier CAs. They verify old log entries, and authenticate nobody.
  std::vector<std::string> retired_ca_certificates;
  std::set<std::string> revoked_certificates;  // the SHA-256 of each, in hexadecimal
  std::set<std::string> former_addresses;      // that it had before it left and joined again; only in the log
  std::string standby_address;                 // of its standby coordinator; empty if it has none
  std::string gateway_address;  // through which others dial its nodes (net/gateway.h); optional

  bool operator==(const Organization&) const = default;
};

// Whether two PEM texts differ only in white space.
bool IsSameCertificate(const std::string& left, const std::string& right);
// Whether the retired CAs of `preferred` and `other` include the CA of `preferred`, and not that of `other`.
bool IsCaSuperseded(const Organization& preferred, const Organization& other);
// Combines two descriptions of one organization. Every revocation and retired CA of either holds. The address
// and the CA are those of `preferred`, unless it lacks them or IsCaSuperseded. Nor does an
// address hold that is a former one of `other`. A standby's address goes with its coordinator's.
Organization MergeOrganizations(Organization preferred, const Organization& other);

struct ColumnReference {
  std::string table;
  size_t column = 0;

  auto operator<=>(const ColumnReference&) const = default;
};

struct ColumnDefinition {
  std::string name;
  SqlType type;
  bool is_nullable = true;
  // At most one of these two declares the non-NULL values. Catalog::GetDomain resolves either.
  std::optional<std::vector<SqlValue>> domain_values;
  std::optional<ColumnReference> domain_source;
  std::optional<Range> range;
  // DOUBLE: the least and the greatest absolute value other than 0.
  std::optional<std::pair<double, double>> magnitudes;
  std::set<std::string> visible_to;
  // Of an earlier policy (earlier_policy.h): the members of its `visible_to` that the running one lacks.
  std::set<std::string> former_viewers;
};

struct OwnerColumn {
  size_t column = 0;
  std::map<std::string, SqlValue> values;  // by owner; pairwise distinct
};

// What each released aggregate of a table needs of its contributors, the values of `column`.
struct DisclosureRule {
  size_t column = 0;
  uint64_t min_count = 1;
  uint64_t max_percent = 100;  // of a sum, for one contributor

  bool operator==(const DisclosureRule&) const = default;
};

struct TableDefinition {
  std::string name;
  std::vector<ColumnDefinition> columns;
  bool is_public = false;
  std::string publisher;            // public tables only
  std::vector<std::string> owners;  // private tables only; sorted
  std::optional<OwnerColumn> owner_column;
  std::vector<std::vector<size_t>> unique_keys;  // unique within each owner's part, NULLs counting as equal
  std::vector<std::vector<size_t>> keys;         // column lists whose distinct count the manifest declares
  bool allow_row_level_release = false;
  uint64_t max_age_days = 0;  // how much older than a batch's business date a delivery may be
  std::vector<DisclosureRule> disclosure_rules;
};

// Per query, as if it ran alone.
struct Limits {
  uint64_t max_shared_rows = 5'000'000'000;
  uint64_t max_bytes = 4'000'000'000'000;  // 90 minutes on the default Network
  uint64_t max_rounds = 20'000;
  uint64_t max_result_rows = 100'000;
  // A sort of more rows spans several tasks, and sends more bytes (journal/sort_across_partitions.md).
  uint64_t max_task_rows = 4'500'000;
  // The steps to which a recursive CTE over private tables is unrolled.
  uint64_t max_recursion_depth = 12;
  // The pairs per input row that a many-to-many join without an affordable proven bound is padded to. It lets
  // such a join run under size_disclosure = "tables", and is off because more pairs fail the query, where I8
  // demands a refusal. Set it if the join is known to be sparse (journal/many_to_many_joins.md).
  uint64_t max_join_expansion = 0;
};

// Each direction of each link between two computing parties. The planner trades rounds for bytes by it.
struct Network {
  // What the six links carry during one delay.
  uint64_t GetBytesPerRound() const { return 6 * bandwidth_mbit * delay_ms * 1000 / 8; }

  uint64_t bandwidth_mbit = 1000;
  uint64_t delay_ms = 30;
};

// What the sizes of shared relations may depend on (I2).
enum class SizeDisclosure {
  kTables,           // manifests only
  kApprovedQueries,  // also the bounds that owners publish for the queries that they approve
};

// The standby party has taken over the role of a computing party. A log has at most one.
struct PartyReplacement {
  std::string replaced_party;
  std::string successor;

  // Both are idempotent.
  std::array<std::string, 3> ApplyTo(std::array<std::string, 3> parties) const;
  std::array<std::string, 3> RevertIn(std::array<std::string, 3> parties) const;
  bool operator==(const PartyReplacement&) const = default;
};

// What a batch for a business date does about an owner that is late or down (docs/late_owners.md).
struct LateOwnerRule {
  uint64_t deadline_seconds = 0;  // after the end of the business date, in UTC
  uint64_t min_owners = 0;        // of a table, whose delivery for that date the batch reads
  uint64_t max_stale_days = 1;    // beyond the table's max_age_days
  uint64_t outage_seconds = 60;   // for which an owner is unavailable before it counts as down
};

struct Federation {
  std::string schema_sql;
  std::map<std::string, Organization> organizations;
  std::array<std::string, 3> computing_parties;
  std::vector<std::string> recipients;  // the first is the default
  std::map<std::string, TableDefinition> tables;
  Limits limits;
  Network network;
  SizeDisclosure size_disclosure = SizeDisclosure::kTables;
  // SHA-256, in hexadecimal, of the schema and every declaration; addresses and certificates excluded.
  std::string policy_hash;
  std::string policy_text;    // the federation file
  std::string standby_party;  // may replace a computing party; empty if none
  uint64_t replacement_timeout_seconds = 600;
  // A node applies the log's replacement to `computing_parties`, and not to `declared_parties`.
  std::optional<PartyReplacement> replacement;
  std::array<std::string, 3> declared_parties;
  std::optional<LateOwnerRule> late_owner_rule;
};

// A federation that refers to no file, as the log holds it.
struct PolicyDocument {
  std::string policy_hash;
  std::string policy_text;
  std::string schema_sql;
  std::map<std::string, Organization> organizations;  // instead of those in `policy_text`
};
PolicyDocument MakePolicyDocument(const Federation& federation);
// Reads no file. Throws UserError if `document` is invalid or has another hash than it states.
Federation ParsePolicyDocument(const PolicyDocument& document);

// Why `name` cannot name an organization, whose name becomes a directory name and a certificate subject.
std::optional<std::string> FindOrganizationNameError(const std::string& name);

// Throws UserError naming the file and key of any unknown, missing or inconsistent entry.
Federation LoadFederation(const std::filesystem::path& path);
// Reads only the organizations, their roles and size_disclosure. It does not start DuckDB to parse the
// schema.
Federation LoadOrganizations(const std::filesystem::path& path);

// The optional file that supplies the keys of [organizations.NAME] to a federation file in `directory`.
std::filesystem::path GetMemberFilePath(const std::filesystem::path& directory,
                                        const std::string& organization);
// Only the name if that file does not exist. Throws UserError if it is invalid.
Organization LoadMemberFile(const std::filesystem::path& directory, const std::string& organization);
// The optional file that lists the CAs which `organization` had before it left the federation.
std::filesystem::path GetFormerMemberFilePath(const std::filesystem::path& directory,
                                              const std::string& organization);
// Adds the revocations of `former` to `organization`, and retires each other CA of `former`.
void AddFormerCertificates(Organization& organization, const Organization& former);

}  // namespace tercet
