#include "server/api/request_validation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "common/error.h"
#include "common/text_table.h"
#include "server/storage/checksummed_store.h"

namespace tercet {
namespace {

constexpr size_t kMaxQueryNameBytes = 200;

}  // namespace

bool CanPublish(const TableDefinition& table, const std::string& organization) {
  return table.is_public ? table.publisher == organization
                         : std::ranges::count(table.owners, organization) > 0;
}

const TableDefinition& GetTable(const Federation& federation, const std::string& table) {
  const auto definition = federation.tables.find(table);
  if (definition == federation.tables.end()) {
    throw UserError(fmt::format("the federation has no table {}; its tables are {}", table,
                                fmt::join(std::views::keys(federation.tables), ", ")));
  }
  return definition->second;
}

const TableDefinition& GetTableToPublish(const Federation& federation, const std::string& table,
                                         const std::string& organization) {
  const TableDefinition& definition = GetTable(federation, table);
  if (!CanPublish(definition, organization)) {
    throw UserError(fmt::format("{} is not {} of table {}", organization,
                                definition.is_public ? "the publisher" : "an owner", table));
  }
  return definition;
}

void ValidateFetchingOrganization(const std::string& organization, const std::string& recipient,
                                  const std::string& batch_id) {
  if (organization != recipient)
    throw UserError(fmt::format("only users of {} may fetch the answers of batch {}", recipient, batch_id));
}

std::string DescribeKeptFeedback(const std::string& batch_id) {
  return fmt::format(
      "batch {} is not purged: owners may not have fetched their parts of its feedback report; pass "
      "--include-feedback to delete those too",
      batch_id);
}

std::string ResolveRecipient(const Federation& federation, const std::string& recipient) {
  if (recipient.empty()) return federation.recipients.front();
  if (std::ranges::count(federation.recipients, recipient) == 0) {
    throw UserError(fmt::format("{} may not receive answers; the federation's recipients are {}", recipient,
                                fmt::join(federation.recipients, ", ")));
  }
  return recipient;
}

SnapshotVersions ResolveSnapshotVersions(const std::vector<SnapshotInfo>& snapshots,
                                         const std::vector<uint64_t>& versions) {
  SnapshotVersions resolved;
  for (const uint64_t version : versions) {
    const auto snapshot = std::ranges::find(snapshots, version, &SnapshotInfo::version);
    if (snapshot == snapshots.end())
      throw UserError(fmt::format("there is no snapshot {}; see `tercet snapshot list`", version));
    if (!resolved[snapshot->table].emplace(snapshot->owner, version).second)
      throw UserError(
          fmt::format("two versions of table {} at {} are pinned", snapshot->table, snapshot->owner));
  }
  return resolved;
}

void ValidateOrganizations(const Federation& federation, const std::set<std::string>& names) {
  for (const std::string& name : names) {
    if (!federation.organizations.contains(name))
      throw UserError("the federation has no organization " + name);
  }
}

void ValidateBatchId(const std::string& batch_id) {
  const size_t offset = batch_id.find('@');  // QualifyBatchId
  if (IsIdentifier(batch_id.substr(0, offset)) &&
      (offset == std::string::npos || IsIdentifier(batch_id.substr(offset + 1))))
    return;
  throw UserError(
      "a batch ID has 1 to 128 letters, digits, dots, hyphens and underscores, and starts with no dot");
}

void ValidateQueryName(const std::string& name) {
  if (name.empty() || name.size() > kMaxQueryNameBytes || name.find('/') != std::string::npos ||
      EscapeControlCharacters(name) != name || !IsValidUtf8(name)) {
    throw UserError(
        fmt::format("a query name has 1 to {} bytes of UTF-8, without slashes or control characters",
                    kMaxQueryNameBytes));
  }
}

void ValidateQueries(const std::vector<QueryText>& queries) {
  if (queries.empty() || queries.size() > kMaxBatchQueryCount) {
    throw UserError(
        fmt::format("the request has {} queries; expected 1 to {}", queries.size(), kMaxBatchQueryCount));
  }
  std::set<std::string> names;
  size_t byte_count = 0;
  for (const QueryText& query : queries) {
    ValidateQueryName(query.name);
    if (!names.insert(query.name).second) {
      throw UserError(fmt::format("two queries are named {}; rename one of their files", query.name));
    }
    byte_count += query.sql.size();
  }
  if (byte_count > kMaxBatchSqlBytes) {
    throw UserError(
        fmt::format("the queries have {} bytes of SQL; the limit is {}", byte_count, kMaxBatchSqlBytes));
  }
}

bool IsValidUtf8(const std::string& text) {
  try {
    std::ignore = nlohmann::json(text).dump();
    return true;
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

}  // namespace tercet
