// Derives the compiler's input from the log and this organization's own federation file.
#pragma once

#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// True if the policy lets the author publish `snapshot`, and its metadata fits the table.
bool IsValidSnapshot(const Federation& federation, const LoggedSnapshot& snapshot);

// The latest version of each table part, replaced by `overrides`. Throws UserError if an override is invalid.
SnapshotVersions SelectVersions(const CoordinatorContext& context, const SnapshotVersions& overrides = {},
                                const std::string& business_date = "");

// The snapshot that SelectVersions gives for one table part.
std::optional<LoggedSnapshot> FindLatestSnapshot(const CoordinatorContext& context, const std::string& table,
                                                 const std::string& owner);

// Throws UserError if a version is unknown, or if the policy does not let its author publish it.
// The size bounds are those of the log entries up to `size_index`.
CatalogContent LoadCatalogContent(const CoordinatorContext& context, const SnapshotVersions& versions,
                                  uint64_t size_index = 0);
// The catalog that a submission would be compiled against now.
CatalogContent LoadUserCatalog(const CoordinatorContext& context, const CatalogRequest& request);

// The indexes in batch.queries of the queries that are not refused, which are the plan's queries.
std::vector<size_t> ListPlannedQueries(const BatchRecord& batch);
// The absent owners of `batch` that own one of `tables`.
std::set<std::string> ListAbsentOwners(const Federation& federation, const BatchRecord& batch,
                                       const std::vector<std::string>& tables);
// The policy under which `batch` is compiled. Throws UserError if that is an earlier one which no coordinator
// has or which cannot run any more, and EnvironmentError as FindEarlierPolicy does.
std::shared_ptr<const Federation> LoadBatchPolicy(const CoordinatorContext& context,
                                                  const BatchRecord& batch);
// Throws UserError if the batch contradicts this organization's policy.
CompileInput MakeCompileInput(const CoordinatorContext& context, const BatchRecord& batch);
// The plan that the batch was accepted with. Null if the policy or the program has changed since.
std::shared_ptr<const BatchPlan> RecompileBatch(const CoordinatorContext& context, const BatchRecord& batch);

// An approval stands across nights, so it does not wait for a late owner's first snapshot. The disclosures
// follow from the policy; each batch repeats the row-level check with the real manifests.
void AddPlaceholderManifests(Catalog& catalog);

}  // namespace tercet
