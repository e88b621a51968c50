#include "log/absence_rules.h"

#include <algorithm>
#include <set>

#include "log/approval_rules.h"
#include "log/controlled_inputs.h"

namespace tercet {
namespace {

// The table and the owner of each private snapshot that `query` reads in `batch`.
std::set<std::pair<std::string, std::string>> ListPrivateParts(const LogState& state,
                                                               const BatchRecord& batch,
                                                               const BatchQuery& query) {
  std::set<std::pair<std::string, std::string>> parts;
  for (const auto& [table, versions] : SelectInputs(batch, query)) {
    for (const auto& [owner, version] : versions) {
      if (!state.GetSnapshots().at(version).record->IsPublic()) parts.emplace(table, owner);
    }
  }
  return parts;
}

}  // namespace

std::vector<QueryRun> ListSubtractableRuns(const LogState& state, std::span<const QueryRun> history,
                                           const BatchRecord& batch, const BatchQuery& query,
                                           const std::string& owner, const std::string& other_owner) {
  std::vector<QueryRun> runs;
  if (batch.compares_table_parts)
    std::ranges::copy_if(history, std::back_inserter(runs), [&](const QueryRun& run) {
      return HasEqualControlledInputs(state, run, batch, query);
    });
  const std::set<std::string> owners = state.ListOwners(batch, query);
  const auto parts = ListPrivateParts(state, batch, query);
  // New inputs of the recipient may have the contents of any earlier ones that have not run on `parts`.
  const auto has_run_on_parts = [&](const QueryRun& run) {
    return std::ranges::any_of(history, [&](const QueryRun& other) {
      return HasEqualControlledInputs(state, other, *run.batch->record, run.GetQuery()) &&
             ListPrivateParts(state, *other.batch->record, other.GetQuery()) == parts;
    });
  };
  if (runs.empty())
    std::ranges::copy_if(history, std::back_inserter(runs), [&](const QueryRun& run) {
      return !batch.compares_table_parts ||
             (ListPrivateParts(state, *run.batch->record, run.GetQuery()) != parts && !has_run_on_parts(run));
    });
  std::vector<QueryRun> subtractable_runs;
  for (const QueryRun& run : runs) {
    const BatchRecord& earlier = *run.batch->record;
    const std::set<std::string> earlier_owners = state.ListOwners(earlier, run.GetQuery());
    if (batch.compares_table_parts ? ListPrivateParts(state, earlier, run.GetQuery()) == parts
                                   : earlier_owners == owners)
      return {};
    const auto has_other_part = [&](const std::string& table) {
      return FindVersion(batch.versions, table, other_owner) &&
             FindVersion(batch.versions, table, owner).has_value() !=
                 FindVersion(earlier.versions, table, owner).has_value();
    };
    const auto is_shared = [&](const std::string& table) {
      return FindVersion(batch.versions, table, other_owner) &&
             FindVersion((owners.contains(owner) ? batch : earlier).versions, table, owner);
    };
    if (batch.compares_table_parts ? std::ranges::any_of(query.tables, has_other_part)
                                   : owners.contains(owner) != earlier_owners.contains(owner) &&
                                         std::ranges::any_of(query.tables, is_shared))
      subtractable_runs.push_back(run);
  }
  return subtractable_runs;
}

}  // namespace tercet
