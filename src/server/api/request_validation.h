// Checks of users' requests that need only the federation file. Each throws UserError with the fix.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"
#include "server/api/api.h"

namespace tercet {

inline constexpr size_t kMaxBatchQueryCount = 1000;
inline constexpr size_t kMaxBatchSqlBytes = size_t{8} << 20;

// Whether `organization` adds the snapshots of a part of `table`.
bool CanPublish(const TableDefinition& table, const std::string& organization);
const TableDefinition& GetTableToPublish(const Federation& federation, const std::string& table,
                                         const std::string& organization);
// The default recipient if `recipient` is empty.
std::string ResolveRecipient(const Federation& federation, const std::string& recipient);
// Looks up the table and the owner of each version. `snapshots` includes the dropped ones, which a repeated
// submission may name; the coordinator refuses them in a new one.
SnapshotVersions ResolveSnapshotVersions(const std::vector<SnapshotInfo>& snapshots,
                                         const std::vector<uint64_t>& versions);
void ValidateOrganizations(const Federation& federation, const std::set<std::string>& names);
void ValidateBatchId(const std::string& batch_id);
// A query's name becomes the stem of its answer's file name.
void ValidateQueryName(const std::string& name);
// Checks the number, the total size and the names of `queries`.
void ValidateQueries(const std::vector<QueryText>& queries);
bool IsValidUtf8(const std::string& text);

// Throws UserError listing the federation's tables if `table` is none of them.
const TableDefinition& GetTable(const Federation& federation, const std::string& table);
// Throws UserError unless `organization` is the batch's `recipient`.
void ValidateFetchingOrganization(const std::string& organization, const std::string& recipient,
                                  const std::string& batch_id);
// Why a purge without PurgeRequest::includes_feedback keeps the batch.
std::string DescribeKeptFeedback(const std::string& batch_id);

}  // namespace tercet
