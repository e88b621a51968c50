#include "log/repeated_rows.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <span>

#include "log/absence_rules.h"
#include "log/approval_rules.h"
#include "log/controlled_inputs.h"

namespace tercet {
namespace {

// Compares one run with the earlier ones that read private rows of the owner of an approval.
class RowComparison {
 public:
  RowComparison(const LogState& state, const BatchRecord& batch, const BatchQuery& query,
                const Approval& approval, uint64_t end_index)
      : state_(state),
        batch_(batch),
        query_(query),
        approval_(approval),
        end_index_(end_index),
        inputs_(SelectInputs(batch, query)),
        controllers_(ListControlledParts(batch, query, approval.owner)) {}

  std::optional<ExposedChange> FindExposedChange() const {
    const bool can_change =
        batch_.compares_repeated_rows || (!controllers_.empty() && !approval_.terms.changing_tables.empty());
    if (!can_change || approval_.terms.allows_changed_inputs || !approval_.query.reads_hidden_rows ||
        !HasRedeliveredInput())
      return std::nullopt;
    const std::vector<QueryRun> runs = ListRuns([&](const QueryRun& run) {
      return (batch_.compares_repeated_rows ? !HasNewPart(run) : HasEqualParts(run)) &&
             HasEqualCommonRows(run);
    });
    const bool is_new_date = IsNewDate(runs);
    const auto has_equal_arguments = [&](const QueryRun& run) { return HasEqualArguments(run, is_new_date); };
    const auto is_equal = [&](const QueryRun& run) {
      return has_equal_arguments(run) && !FindChangingTable(run, is_new_date);
    };
    const auto changed_run = std::find_if_not(runs.rbegin(), runs.rend(), is_equal);
    if (changed_run == runs.rend() || HasClosestMatch(runs, is_equal)) return std::nullopt;
    return ExposedChange{*changed_run, FindChangingTable(*changed_run, is_new_date),
                         !HasClosestMatch(runs, has_equal_arguments)};
  }

  std::map<std::string, std::vector<QueryRun>> ListExposedOwners() const {
    if (!batch_.compares_repeated_rows || !HasRedeliveredInput()) return {};
    std::set<std::string> owners;
    for (const QueryRun& run : ListRuns([&](const QueryRun& candidate) {
           return candidate.GetQuery().absent_owners != query_.absent_owners && HasEqualCommonRows(candidate);
         })) {
      std::ranges::set_symmetric_difference(run.GetQuery().absent_owners, query_.absent_owners,
                                            std::inserter(owners, owners.end()));
    }
    std::map<std::string, std::vector<QueryRun>> runs_by_owner;
    for (const std::string& owner : owners) {
      if (auto runs = ListExposingRuns(owner); !runs.empty()) runs_by_owner[owner] = std::move(runs);
    }
    return runs_by_owner;
  }

 private:
  using Parts = std::set<std::pair<std::string, std::string>>;  // table and owner

  // The parts that can hide a change and that only one of `run` and `query_` reads.
  Parts ListUnsharedParts(const QueryRun& run) const {
    Parts parts;
    const auto add_parts = [&](const SnapshotVersions& inputs, const SnapshotVersions& other_inputs) {
      for (const auto& [table, versions] : inputs) {
        for (const auto& [owner, version] : versions) {
          if (CanHideChange(owner, version) && !FindVersion(other_inputs, table, owner))
            parts.emplace(table, owner);
        }
      }
    };
    const SnapshotVersions run_inputs = SelectInputs(*run.batch->record, run.GetQuery());
    add_parts(inputs_, run_inputs);
    add_parts(run_inputs, inputs_);
    return parts;
  }

  // Whether a run satisfies `is_match` and has only unshared parts that each non-matching run has too. Any
  // other unshared part hid the difference from a non-matching run, which `query_` would expose.
  bool HasClosestMatch(const std::vector<QueryRun>& runs,
                       const std::function<bool(const QueryRun&)>& is_match) const {
    std::set<Parts> matching_parts;
    std::set<Parts> other_parts;
    for (const QueryRun& run : runs)
      (is_match(run) ? matching_parts : other_parts).insert(ListUnsharedParts(run));
    return std::ranges::any_of(matching_parts, [&](const Parts& parts) {
      return std::ranges::all_of(other_parts,
                                 [&](const Parts& other) { return std::ranges::includes(other, parts); });
    });
  }

  // The runs whose answers differ from that of `query_` by the contribution of `owner`.
  std::vector<QueryRun> ListExposingRuns(const std::string& owner) const {
    const bool is_absent = query_.absent_owners.contains(owner);
    const std::vector<QueryRun> history = ListRuns([&](const QueryRun& run) {
      return (run.GetQuery().absent_owners.contains(owner) != is_absent || HasEqualParts(run)) &&
             HasEqualCommonRows(run, owner);
    });
    const bool is_new_date = IsNewDate(history);
    // A run with `owner` does not use up the business date for the other arguments of that night.
    const bool ignores_date_argument =
        is_new_date || (!is_absent && !batch_.business_date.empty() &&
                        std::ranges::all_of(history, [&](const QueryRun& run) {
                          return HasEqualParts(run) ||
                                 run.batch->record->business_date != batch_.business_date;
                        }));
    const auto has_equal_inputs = [&](const QueryRun& run) {
      return HasEqualArguments(run, ignores_date_argument) && !FindChangingTable(run, is_new_date);
    };
    if (std::ranges::any_of(history,
                            [&](const QueryRun& run) { return HasEqualParts(run) && has_equal_inputs(run); }))
      return {};
    std::vector<QueryRun> runs =
        ListSubtractableRuns(state_, history, batch_, query_, owner, approval_.owner);
    // Otherwise one run without `owner` would block every night with other arguments or controlled tables,
    // until another owner's rows change.
    if (!is_absent && !runs.empty() && HasConsentPerAbsence(history, owner))
      std::erase_if(runs, std::not_fn(has_equal_inputs));
    return runs;
  }

  // Whether each run of `history` without `owner` is followed by a separate run with it on new arguments or
  // controlled tables. That run needed the consent of `owner`, which also permitted the exact pair instead.
  // Runs with equal arguments on the same snapshots have one answer, and count once.
  bool HasConsentPerAbsence(std::span<const QueryRun> history, const std::string& owner) const {
    size_t missing_count = 0;
    for (size_t index = 0; index < history.size(); ++index) {
      const QueryRun& run = history[index];
      const BatchRecord& record = *run.batch->record;
      if (run.GetQuery().absent_owners.contains(owner)) {
        const auto is_repeated = [&](const QueryRun& earlier) {
          return earlier.GetQuery().sql == run.GetQuery().sql &&
                 earlier.GetQuery().arguments == run.GetQuery().arguments &&
                 earlier.GetQuery().absent_owners == run.GetQuery().absent_owners &&
                 SelectInputs(*earlier.batch->record, earlier.GetQuery()) ==
                     SelectInputs(record, run.GetQuery());
        };
        if (std::ranges::none_of(history.first(index), is_repeated)) ++missing_count;
      } else if (missing_count > 0 && record.compares_repeated_rows) {
        const RowComparison comparison(state_, record, run.GetQuery(), approval_, run.batch->log_index);
        const auto has_equal_inputs = [&](const QueryRun& earlier) {
          return comparison.HasEqualArguments(earlier, /*is_new_date=*/true) &&
                 !comparison.FindChangingTable(earlier, /*is_new_date=*/true);
        };
        if (std::ranges::none_of(history.first(index), has_equal_inputs)) --missing_count;
      }
    }
    return missing_count == 0;
  }

  bool IsNewDate(const std::vector<QueryRun>& runs) const {
    return !batch_.business_date.empty() && std::ranges::none_of(runs, [&](const QueryRun& run) {
      return run.batch->record->business_date == batch_.business_date;
    });
  }

  std::vector<QueryRun> ListRuns(const std::function<bool(const QueryRun&)>& is_selected) const {
    return state_.SelectRuns(approval_, [&](const QueryRun& run) {
      return run.batch->log_index < end_index_ && is_selected(run);
    });
  }

  // Whether another snapshot has the rows of a private input of the approving owner.
  bool HasRedeliveredInput() const {
    const auto& snapshots = state_.GetSnapshots();
    return std::ranges::any_of(SelectInputs(batch_, query_, approval_.owner), [&](const auto& input) {
      const auto snapshot = snapshots.find(input.second.at(approval_.owner));
      return !snapshot->second.record->IsPublic() &&
             std::any_of(snapshot, snapshots.end(), [&](const auto& later) {
               return later.second.first_equal_version != later.first &&
                      later.second.first_equal_version == snapshot->second.first_equal_version;
             });
    });
  }

  bool HasEqualParts(const QueryRun& run) const {
    const SnapshotVersions& versions = run.batch->record->versions;
    return std::ranges::all_of(inputs_, [&](const auto& input) {
      return versions.contains(input.first) &&
             std::ranges::equal(std::views::keys(input.second), std::views::keys(versions.at(input.first)));
    });
  }

  // Whether the part is private and `owner` controls no table. A controller knows the changes of all its
  // parts.
  bool CanHideChange(const std::string& owner, uint64_t version) const {
    return std::ranges::count(std::views::values(controllers_), owner) == 0 &&
           !state_.GetSnapshots().at(version).record->IsPublic();
  }

  // Whether a part that can hide a change, and that `run` did not read, has rows that were not due for `run`.
  bool HasNewPart(const QueryRun& run) const {
    for (const auto& [table, parts] : inputs_) {
      for (const auto& [owner, version] : parts) {
        if (CanHideChange(owner, version) && !FindVersion(run.batch->record->versions, table, owner) &&
            HasOnlyLaterDeliveries(version, *run.batch))
          return true;
      }
    }
    return false;
  }

  // Whether each delivery of the rows of `version` came after `batch`, or is for a later business date.
  bool HasOnlyLaterDeliveries(uint64_t version, const LoggedBatch& batch) const {
    const auto& snapshots = state_.GetSnapshots();
    const uint64_t first_version = snapshots.at(version).first_equal_version;
    const std::string& date = batch.record->business_date;
    return std::all_of(snapshots.find(first_version), snapshots.end(), [&](const auto& entry) {
      const LoggedSnapshot& snapshot = entry.second;
      return snapshot.first_equal_version != first_version || snapshot.log_index > batch.log_index ||
             (!date.empty() && snapshot.record->business_date > date);
    });
  }

  // Whether `run` has equal rows in each part that both runs read, that can hide a change, and whose owner is
  // not `ignored_owner`.
  bool HasEqualCommonRows(const QueryRun& run, const std::string& ignored_owner = "") const {
    const BatchRecord& earlier = *run.batch->record;
    for (const auto& [table, parts] : inputs_) {
      for (const auto& [owner, version] : parts) {
        if (owner != ignored_owner && CanHideChange(owner, version) &&
            FindVersion(earlier.versions, table, owner) &&
            !HasEqualDeliveries(state_, batch_, earlier, table, owner))
          return false;
      }
    }
    return true;
  }

  // The owners' deliveries determine a new business date, so it is no argument that the recipient chooses.
  bool HasEqualArguments(const QueryRun& run, bool is_new_date) const {
    if (!batch_.compares_repeated_rows) return true;
    QueryArguments arguments = run.GetQuery().arguments;
    if (arguments == query_.arguments) return true;
    if (is_new_date) arguments[kBusinessDateParameter] = batch_.business_date;
    return arguments == query_.arguments;
  }

  // A controlled table that has changed since `run`, or whose controller's part only one of the runs reads.
  // On a new date, a public table may have other values in as many rows, as exchange rates do.
  std::optional<std::string> FindChangingTable(const QueryRun& run, bool is_new_date) const {
    const BatchRecord& earlier = *run.batch->record;
    const bool compares_all_tables = batch_.compares_repeated_rows;
    for (const auto& [table, controller] :
         compares_all_tables ? ListChangedParts(state_, run, batch_, query_, approval_.owner)
                             : controllers_) {
      if ((!compares_all_tables && !AllowsChanges(approval_, table)) ||
          HasEqualDeliveries(state_, batch_, earlier, table, controller))
        continue;
      const std::optional<uint64_t> version = FindVersion(batch_.versions, table, controller);
      const std::optional<uint64_t> earlier_version = FindVersion(earlier.versions, table, controller);
      if (!version || !earlier_version) return table;
      const SnapshotRecord& record = *state_.GetSnapshots().at(*version).record;
      const SnapshotRecord& earlier_record = *state_.GetSnapshots().at(*earlier_version).record;
      if (!is_new_date || !record.IsPublic() ||
          record.manifest.row_bound != earlier_record.manifest.row_bound)
        return table;
    }
    return std::nullopt;
  }

  const LogState& state_;
  const BatchRecord& batch_;
  const BatchQuery& query_;
  const Approval& approval_;
  const uint64_t end_index_;
  const SnapshotVersions inputs_;
  const std::map<std::string, std::string> controllers_;  // by table
};

}  // namespace

std::optional<ExposedChange> FindExposedChange(const LogState& state, const BatchRecord& batch,
                                               const BatchQuery& query, const Approval& approval,
                                               uint64_t end_index) {
  return RowComparison(state, batch, query, approval, end_index).FindExposedChange();
}

std::map<std::string, std::vector<QueryRun>> ListExposedOwners(const LogState& state,
                                                               const BatchRecord& batch,
                                                               const BatchQuery& query,
                                                               const Approval& other_approval,
                                                               uint64_t end_index) {
  return RowComparison(state, batch, query, other_approval, end_index).ListExposedOwners();
}

}  // namespace tercet
