#include "server/coordinator/approvals/consent.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "log/absence_rules.h"
#include "log/approval_rules.h"
#include "log/batch_names.h"
#include "log/controlled_inputs.h"
#include "server/coordinator/outputs/release_history.h"

namespace tercet {
namespace {

class ConsentReview {
 public:
  ConsentReview(const LogState& state, const std::vector<std::string>& tables,
                const std::vector<QueryRun>& requested_runs, const Approval& approval)
      : state_(state),
        query_{.tables = tables, .feedback_recipients = approval.query.feedback_recipients},
        requested_runs_(requested_runs),
        approval_(approval) {
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (!snapshot.is_dropped) retained_rows_.insert(snapshot.first_equal_version);
    }
    for (auto& [inputs, runs] : state.ListRunHistories(approval.query, approval.recipient)) {
      if (!IsRetained(inputs)) continue;
      (inputs.begin()->second.contains(approval.owner) ? own_histories_ : other_histories_)
          .push_back(std::move(runs));
    }
    for (auto* histories : {&own_histories_, &other_histories_})
      std::ranges::sort(*histories, std::greater(),
                        [](const Runs& runs) { return runs.back().batch->log_index; });
  }

  std::optional<std::string> DescribeChangedInputs() const {
    for (const Runs& runs : own_histories_) {
      const std::set<std::string> changes = ListChanges(runs);
      if (changes.empty()) continue;
      return fmt::format(
          "Approving now permits a second answer on the snapshots of {} that batch {} read, with other {}. "
          "Their difference can isolate an individual. {} may instead take that one answer on any other of "
          "the "
          "snapshots that exist now.",
          approval_.owner, GetBatchName(state_, approval_.owner, *runs.back().batch),
          fmt::join(changes, ", "), approval_.recipient);
    }
    return std::nullopt;
  }

  std::optional<std::string> DescribeAbsence() const {
    const auto has_owner = [&](const QueryRun& run) {
      return state_.ListOwners(*run.batch->record, run.GetQuery()).contains(approval_.owner);
    };
    for (const Runs& runs : other_histories_) {
      const bool is_complete = has_owner(runs.back());
      if (std::ranges::any_of(runs, [&](const QueryRun& run) { return has_owner(run) != is_complete; }))
        continue;
      if (is_complete && !IsAbsenceExpected()) continue;
      return FormatAbsenceNotice(is_complete ? "without" : "with", runs.back());
    }
    if (std::optional<std::string> notice = DescribeChangedParts()) return notice;
    return DescribeOtherOwnerSets();
  }

 private:
  using Runs = std::vector<QueryRun>;

  std::string FormatAbsenceNotice(std::string_view change, const QueryRun& run) const {
    return fmt::format(
        "Approving now permits a second answer {0} the data of {1}, on the snapshots of the other owners "
        "that batch {2} or an earlier one read. Their difference is the contribution of {1}.",
        change, approval_.owner, GetBatchName(state_, approval_.owner, *run.batch));
  }

  // The batch of `run`, in which the approving owner has private parts of exactly the tables that it has in
  // `versions`. std::nullopt if that changes no table of the query.
  std::optional<BatchRecord> ReplaceOwnParts(const QueryRun& run, const SnapshotVersions& versions) const {
    BatchRecord batch{.recipient = approval_.recipient,
                      .versions = run.batch->record->versions,
                      .compares_table_parts = true};
    for (const std::string& table : run.GetQuery().tables) {
      const std::optional<uint64_t> old_version = FindVersion(batch.versions, table, approval_.owner);
      if (const std::optional<uint64_t> version = FindVersion(versions, table, approval_.owner)) {
        batch.versions[table].emplace(approval_.owner, *version);
      } else if (old_version && !state_.GetSnapshots().at(*old_version).record->IsPublic()) {
        batch.versions[table].erase(approval_.owner);
      }
    }
    if (batch.versions == run.batch->record->versions) return std::nullopt;
    return batch;
  }

  // An earlier run that the recipient can be expected to repeat with other parts of the approving owner.
  std::optional<std::string> DescribeChangedParts() const {
    std::vector<SnapshotVersions> expected_versions = {MakeBatch("").versions};
    if (IsAbsenceExpected()) expected_versions.emplace_back();
    for (const auto& [inputs, runs] : state_.ListRunHistories(approval_.query, approval_.recipient)) {
      const std::string& other_owner = inputs.begin()->second.begin()->first;
      if (other_owner == approval_.owner || !IsRetained(inputs)) continue;
      for (const QueryRun& run : runs | std::views::reverse) {
        for (const SnapshotVersions& versions : expected_versions) {
          const std::optional<BatchRecord> batch = ReplaceOwnParts(run, versions);
          if (!batch ||
              ListSubtractableRuns(state_, runs, *batch, run.GetQuery(), approval_.owner, other_owner)
                  .empty())
            continue;
          if (!state_.ListOwners(*batch, run.GetQuery()).contains(approval_.owner))
            return FormatAbsenceNotice("without", run);
          const bool had_part =
              state_.ListOwners(*run.batch->record, run.GetQuery()).contains(approval_.owner);
          return FormatAbsenceNotice(had_part ? "with more or fewer tables of" : "with", run);
        }
      }
    }
    return std::nullopt;
  }

  // `versions` with the parts of all owners, and of all but each one whose absence the approval allows.
  std::vector<BatchRecord> ListCompletedBatches(const SnapshotVersions& versions) const {
    BatchRecord complete_batch{
        .recipient = approval_.recipient, .versions = versions, .compares_table_parts = true};
    const BatchRecord latest_batch = MakeBatch("");
    for (const auto& [table, parts] : latest_batch.versions)
      complete_batch.versions[table].insert(parts.begin(), parts.end());
    std::vector<BatchRecord> batches = {complete_batch};
    for (const std::string& owner : approval_.terms.absent_owners) {
      for (auto& [table, parts] : batches.emplace_back(complete_batch).versions) parts.erase(owner);
    }
    return batches;
  }

  // An earlier run from which a requested or completed run differs by the approving owner and by others.
  std::optional<std::string> DescribeOtherOwnerSets() const {
    for (const auto& [inputs, runs] : state_.ListRunHistories(approval_.query, approval_.recipient)) {
      const std::string& other_owner = inputs.begin()->second.begin()->first;
      if (other_owner == approval_.owner || !IsRetained(inputs)) continue;
      const SnapshotVersions& last_versions = runs.back().batch->record->versions;
      std::vector<std::pair<const BatchRecord*, const BatchQuery*>> candidates;
      for (const QueryRun& run : requested_runs_) {
        const auto has_equal_version = [&](const std::string& table) {
          return FindVersion(run.batch->record->versions, table, other_owner) ==
                 FindVersion(last_versions, table, other_owner);
        };
        if (std::ranges::all_of(inputs | std::views::keys, has_equal_version))
          candidates.emplace_back(&*run.batch->record, &run.GetQuery());
      }
      const std::vector<BatchRecord> completed_batches = ListCompletedBatches(last_versions);
      for (const BatchRecord& batch : completed_batches)
        candidates.emplace_back(&batch, &runs.back().GetQuery());
      for (const auto& [batch, query] : candidates) {
        const Runs subtractable_runs =
            ListSubtractableRuns(state_, runs, *batch, *query, approval_.owner, other_owner);
        if (subtractable_runs.empty()) continue;
        const bool has_owner = state_.ListOwners(*batch, *query).contains(approval_.owner);
        return FormatAbsenceNotice(has_owner ? "with" : "without", subtractable_runs.back());
      }
    }
    return std::nullopt;
  }

  // Whether the rows of each input are in a snapshot that is not dropped.
  bool IsRetained(const SnapshotVersions& inputs) const {
    return std::ranges::all_of(
        inputs | std::views::values | std::views::join | std::views::values, [&](uint64_t version) {
          return retained_rows_.contains(state_.GetSnapshots().at(version).first_equal_version);
        });
  }

  bool IsAbsenceExpected() const {
    const auto omits_owner = [&](const QueryRun& run) {
      return run.GetQuery().absent_owners.contains(approval_.owner);
    };
    const std::set<std::string> query_ids = approval_.query.ListIds();
    return std::ranges::any_of(requested_runs_, omits_owner) ||
           std::ranges::any_of(state_.GetApprovals().ListApprovals(approval_.policy_hash),
                               [&](const Approval* other) {
                                 return other->recipient == approval_.recipient &&
                                        query_ids.contains(other->query.query_id) &&
                                        other->terms.absent_owners.contains(approval_.owner);
                               });
  }

  // What a batch for `business_date` reads, with the superseded snapshots that the approval names.
  BatchRecord MakeBatch(const std::string& business_date) const {
    BatchRecord batch{.recipient = approval_.recipient,
                      .versions = state_.GetLatestVersions(approval_.policy_hash, business_date)};
    for (const std::string& table : query_.tables) batch.versions.try_emplace(table);
    for (const uint64_t version : approval_.terms.superseded_versions) {
      const LoggedSnapshot& snapshot = state_.GetSnapshots().at(version);
      batch.versions[snapshot.record->table][snapshot.owner] = version;
    }
    return batch;
  }

  // How the runs that the recipient can be expected to submit on the snapshots of `runs` differ from them.
  std::set<std::string> ListChanges(const Runs& runs) const {
    std::set<std::string> changes;
    const auto add_changes = [&](const BatchRecord& batch, const BatchQuery& query) {
      const Runs history = state_.ListRuns(approval_, batch, query);
      const auto list_changed_parts = [&](const QueryRun& run) {
        return ListChangedParts(state_, run, batch, query_, approval_.owner);
      };
      if (history.empty() || history.back().batch != runs.back().batch ||
          std::ranges::any_of(runs, [&](const QueryRun& run) { return list_changed_parts(run).empty(); }))
        return;
      const auto select_changed_inputs = [&](const BatchRecord& record) {
        SnapshotVersions inputs;
        for (const auto& [table, controller] : list_changed_parts(runs.back())) {
          if (const auto version = FindVersion(record.versions, table, controller))
            inputs[table][controller] = *version;
        }
        return inputs;
      };
      std::ranges::move(DescribeVersionChanges(select_changed_inputs(*runs.back().batch->record),
                                               select_changed_inputs(batch)),
                        std::inserter(changes, changes.end()));
    };
    add_changes(MakeBatch(""), query_);
    add_changes(MakeBatch(runs.back().batch->record->business_date), query_);
    for (const QueryRun& run : requested_runs_) add_changes(*run.batch->record, run.GetQuery());
    if (approval_.query.query_template) changes.emplace("arguments");
    return changes;
  }

  const LogState& state_;
  const BatchQuery query_;
  const Runs& requested_runs_;
  const Approval& approval_;
  std::set<uint64_t> retained_rows_;  // the first_equal_version of each snapshot that is not dropped
  // On retained snapshots of the approving owner, and of other owners. The latest is first.
  std::vector<Runs> own_histories_;
  std::vector<Runs> other_histories_;
};

// What makes the rules of log/repeated_rows.h depend on the deliveries of the approving owner.
std::optional<std::string_view> FindComparisonCause(const Approval& approval) {
  if (!approval.terms.changing_tables.empty()) return "Under --allow-changing";
  if (!approval.terms.absent_owners.empty()) return "Under --allow-absent";
  if (approval.query.query_template && approval.owner != approval.recipient)
    return "Since this is a template";
  return std::nullopt;
}

}  // namespace

std::vector<std::string> DecideConsents(const LogState& state, const std::vector<std::string>& tables,
                                        const std::vector<QueryRun>& requested_runs, Approval& approval) {
  std::vector<std::string> notices;
  if (const std::optional<std::string_view> cause = FindComparisonCause(approval)) {
    approval.query.compared_tables = {tables.begin(), tables.end()};
    notices.push_back(fmt::format(
        "{}, every organization sees when {} delivers a private table of this query with the same rows as an "
        "earlier delivery.",
        *cause, approval.owner));
  }
  if (approval.owner == approval.recipient) return notices;
  const ConsentReview review(state, tables, requested_runs, approval);
  const auto add_notice = [&](const std::optional<std::string>& notice) {
    if (notice) notices.push_back(*notice);
    return notice.has_value();
  };
  approval.query.consents_to_changed_inputs = add_notice(review.DescribeChangedInputs());
  approval.query.consents_to_absence = add_notice(review.DescribeAbsence());
  return notices;
}

}  // namespace tercet
