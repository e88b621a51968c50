#include "log/approval_rules.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "log/absence_rules.h"
#include "log/controlled_inputs.h"
#include "log/repeated_rows.h"

namespace tercet {
namespace {

using Objection = std::optional<std::string>;

// Whether `run`, which read private rows of `reading_owner`, needed the consent of `approval` because earlier
// runs of `query` had the same rows.
bool NeededConsentOnRepeatedRows(const LogState& state, const QueryRun& run, const Approval& approval,
                                 const std::string& reading_owner, const ApprovedQuery& query) {
  const BatchRecord& batch = *run.batch->record;
  if (reading_owner != approval.owner) {
    const Approval other_approval{.owner = reading_owner, .recipient = approval.recipient, .query = query};
    return ListExposedOwners(state, batch, run.GetQuery(), other_approval, run.batch->log_index)
        .contains(approval.owner);
  }
  if (!batch.compares_repeated_rows) return false;
  const auto change = FindExposedChange(state, batch, run.GetQuery(), approval, run.batch->log_index);
  return change && change->has_new_arguments;
}

// Whether a run after `approval` needed its consent, on any snapshots: one consent permits one answer.
// Another owner may have approved the query as `other_query`, under other IDs. `batch` selects the rules.
bool IsConsentUsed(const LogState& state, const BatchRecord& batch, const Approval& approval,
                   ApprovedQuery other_query = {}) {
  other_query.earlier_ids.merge(approval.query.ListIds());
  const auto has_owner = [&](const QueryRun& run) {
    return state.ListOwners(*run.batch->record, run.GetQuery()).contains(approval.owner);
  };
  for (const auto& [inputs, runs] : state.ListRunHistories(other_query, approval.recipient)) {
    const bool is_own = inputs.begin()->second.contains(approval.owner);
    if (is_own && batch.compares_table_parts && approval.terms.allows_changed_inputs) continue;
    const auto needed_consent = [&](const QueryRun& run) {
      return run.batch->log_index > approval.base_index &&
             NeededConsentOnRepeatedRows(state, run, approval, inputs.begin()->second.begin()->first,
                                         other_query);
    };
    if (std::ranges::any_of(runs, needed_consent)) return true;
    for (auto run = runs.begin() + 1; run != runs.end(); ++run) {
      if (run->batch->log_index <= approval.base_index) continue;
      const BatchRecord& record = *run->batch->record;
      if (!is_own && batch.compares_table_parts) {
        if (!ListSubtractableRuns(state, {runs.begin(), run}, record, run->GetQuery(), approval.owner,
                                  inputs.begin()->second.begin()->first)
                 .empty())
          return true;
        continue;
      }
      const auto is_equivalent = [&](const QueryRun& earlier) {
        return is_own ? HasEqualControlledInputs(state, earlier, record, run->GetQuery())
                      : has_owner(earlier) == has_owner(*run);
      };
      if (std::none_of(runs.begin(), run, is_equivalent)) return true;
    }
  }
  return false;
}

// Checks one run against the approval of one owner.
class ApprovalCheck {
 public:
  ApprovalCheck(const LogState& state, const BatchRecord& batch, const BatchQuery& query,
                const Approval& approval, std::optional<int> entry_format)
      : state_(state),
        batch_(batch),
        query_(query),
        approval_(approval),
        format_(entry_format.value_or(kRecordFormat)),
        is_logged_(entry_format.has_value()),
        inputs_(SelectInputs(batch, query)),
        controllers_(ListControlledParts(batch, query, approval.owner)) {}

  Objection CheckRun(int64_t unix_time) const {
    if (approval_.IsExpiredAt(unix_time))
      return "any longer: the approval has expired; each must run `tercet approve`";
    if (Objection objection = CheckArguments()) return objection;
    if (Objection objection = CheckPinnedVersions()) return objection;
    if (IsStale() && !approval_.terms.allows_stale)
      return "for a delivery of an earlier date; each must run `tercet approve --allow-stale`";
    if (approval_.owner == batch_.recipient || format_ == 1) return std::nullopt;
    if (Objection objection = CheckAbsentOwners()) return objection;
    const std::vector<QueryRun> runs = state_.ListRuns(approval_, batch_, query_);
    const auto has_same_answer = [&](const QueryRun& run) { return IsRepeatedBy(run, batch_, query_); };
    if (std::ranges::any_of(runs, has_same_answer)) return std::nullopt;
    if (Objection objection = CheckSupersededVersions()) return objection;
    if (Objection objection = CheckRecipientInputs(runs)) return objection;
    if (Objection objection = CheckFixedInputs()) return objection;
    return CheckEqualDeliveries();
  }

 private:
  bool IsStale() const { return batch_.ListStaleOwners(query_).contains(approval_.owner); }

  // A stale snapshot counts as the owner's delivery for the business date, so it permits one answer for it.
  bool IsFirstStaleRun(const std::vector<QueryRun>& runs) const {
    return IsStale() && std::ranges::none_of(runs, [&](const QueryRun& run) {
             return run.batch->record->business_date == batch_.business_date;
           });
  }

  Objection CheckArguments() const {
    const std::optional<QueryTemplate>& query_template = approval_.query.query_template;
    if (!query_template && query_.template_id.empty() && query_.arguments.empty()) return std::nullopt;
    try {
      if (query_template && query_template->SelectArguments(query_.arguments) == query_.arguments &&
          query_template->BindArguments(query_.arguments) == query_.sql) {
        return std::nullopt;
      }
    } catch (const UserError& error) {
      return fmt::format("for these arguments ({})", error.what());
    }
    return "for this text, which differs from the approved template";
  }

  Objection CheckPinnedVersions() const {
    for (const auto& [table, parts] : approval_.query.required_versions) {
      for (const auto& [owner, version] : parts) {
        const std::optional<uint64_t> read_version = FindVersion(batch_.versions, table, owner);
        if (read_version == version ||
            (!read_version && batch_.compares_table_parts && query_.absent_owners.contains(owner) &&
             (!batch_.omitted_owners.contains(owner) || approval_.terms.absent_owners.contains(owner))))
          continue;
        return fmt::format(
            "for these input versions: the approval pins snapshot {} of {}; pass --snapshot, or each must "
            "run "
            "`tercet approve`",
            version, table);
      }
    }
    const PinnedInputs pinned_inputs = approval_.query.pinned_inputs;
    if (format_ < 3 || pinned_inputs == PinnedInputs::kNone) return std::nullopt;
    for (const auto& [table, parts] :
         SelectInputs(batch_, query_, pinned_inputs == PinnedInputs::kAll ? "" : batch_.recipient)) {
      for (const auto& [owner, version] : parts) {
        if (FindVersion(approval_.query.required_versions, table, owner)) continue;
        return fmt::format(
            "for these input versions: the approval pins its inputs, and has no snapshot of {} at {}; each "
            "must run `tercet approve`",
            table, owner);
      }
    }
    return std::nullopt;
  }

  Objection CheckAbsentOwners() const {
    for (const std::string& owner : query_.absent_owners) {
      if (!approval_.terms.absent_owners.contains(owner) && !batch_.omitted_owners.contains(owner))
        return fmt::format("for a run without {0}; each must run `tercet approve --allow-absent {0}`", owner);
    }
    return std::nullopt;
  }

  // After a drop of format 2, the latest snapshot can have pruned successors.
  bool IsLatest(uint64_t version) const {
    const LoggedSnapshot& snapshot = state_.GetSnapshots().at(version);
    return FindVersion(state_.GetLatestVersions(batch_.policy_hash), snapshot.record->table,
                       snapshot.owner) == version;
  }

  // A delivery for a later business date leaves an earlier date open to the approvals that preceded it.
  bool IsSuperseded(uint64_t version) const {
    return std::ranges::any_of(state_.ListSuccessors(version, format_), [&](uint64_t successor) {
      const LoggedSnapshot& snapshot = state_.GetSnapshots().at(successor);
      if (batch_.business_date.empty()) return !snapshot.is_dropped || (!is_logged_ && !IsLatest(version));
      const std::string& date = state_.GetSnapshots().at(version).record->business_date;
      // A snapshot without a date is no delivery for any date.
      if (format_ >= 3 && !date.empty() && snapshot.record->business_date.empty()) return false;
      return snapshot.record->business_date <= batch_.business_date || date > batch_.business_date ||
             snapshot.log_index < approval_.first_index;
    });
  }

  Objection CheckSupersededVersions() const {
    for (const auto& [table, parts] : inputs_) {
      for (const auto& [owner, version] : parts) {
        const bool is_public = state_.GetSnapshots().at(version).record->IsPublic();
        if (owner == batch_.recipient || (owner != approval_.owner && !is_public) ||
            approval_.terms.superseded_versions.contains(version) ||
            FindVersion(approval_.query.required_versions, table, owner) == version ||
            !IsSuperseded(version)) {
          continue;
        }
        return fmt::format(
            "for the superseded snapshot {0} of {1}; consent takes `tercet approve --snapshot {0}`", version,
            table);
      }
    }
    return std::nullopt;
  }

  // Whether `query` in `batch` releases the rows that `run` does. A run of format 2 does not list a public
  // table that only a recursion reads, although its batch fixes that table's version.
  bool IsRepeatedBy(const QueryRun& run, const BatchRecord& batch, const BatchQuery& query) const {
    const BatchRecord& earlier = *run.batch->record;
    const auto has_equal_parts = [&](const std::string& table) {
      const auto parts = earlier.versions.find(table);
      if (batch.versions.at(table).empty())
        return !batch.counts_absent_inputs || parts == earlier.versions.end() || parts->second.empty();
      return parts != earlier.versions.end() && parts->second == batch.versions.at(table);
    };
    // The guard, or the rules and limits of another policy, may have withheld rows from `run`.
    const bool can_show_more =
        (query.allows_detail && !run.GetQuery().allows_detail) || earlier.policy_hash != batch.policy_hash;
    return run.GetQuery().arguments == query.arguments &&
           run.GetQuery().absent_owners == query.absent_owners &&
           std::ranges::all_of(query.tables, has_equal_parts) && (batch.format < 5 || !can_show_more);
  }

  // The arguments and controlled inputs in which `run` differs, each with its controller.
  std::vector<std::pair<std::string, std::string>> ListChanges(const QueryRun& run) const {
    std::vector<std::pair<std::string, std::string>> changes;
    for (const auto& [table, controller] : ListChangedParts(state_, run, batch_, query_, approval_.owner)) {
      if (batch_.counts_absent_inputs || controllers_.contains(table))
        changes.emplace_back("another snapshot of " + table, controller);
    }
    if (run.GetQuery().arguments != query_.arguments)
      changes.emplace_back("other arguments", batch_.recipient);
    return changes;
  }

  uint64_t GetControlledVersion(const std::string& table) const {
    return batch_.versions.at(table).at(controllers_.at(table));
  }

  bool WasLogged(uint64_t version) const {
    return state_.GetSnapshots().at(version).log_index <= approval_.base_index;
  }

  // Whether the snapshot has the rows of the one that was the latest when the owner approved.
  bool HasApprovedRows(uint64_t version) const {
    const LoggedSnapshot& snapshot = state_.GetSnapshots().at(version);
    const DeliveryOrder& order = state_.GetDeliveryOrder(snapshot.record->table, snapshot.owner);
    return std::ranges::any_of(state_.GetSnapshots(), [&](const auto& other) {
      return other.second.content_version == snapshot.content_version && WasLogged(other.first) &&
             order.HasDelivery(other.first) &&
             std::ranges::none_of(order.ListSuccessors(other.first),
                                  [&](uint64_t successor) { return WasLogged(successor); });
    });
  }

  // Whether the owner could see the snapshot's rows when it approved.
  bool IsKnown(uint64_t version) const {
    return WasLogged(version) || (batch_.format >= 5 && HasApprovedRows(version));
  }

  bool AreControlledInputsKnown() const {
    return std::ranges::all_of(std::views::keys(controllers_), [&](const std::string& table) {
      return IsKnown(GetControlledVersion(table));
    });
  }

  bool PrecedesApproval(const QueryRun& run) const { return run.batch->log_index <= approval_.base_index; }

  // An approval is consent to one more answer if the owner could see every earlier run, and the new inputs.
  bool IsApprovedSince(const QueryRun& run) const {
    return PrecedesApproval(run) && AreControlledInputsKnown() &&
           (format_ < 3 ||
            (approval_.query.consents_to_changed_inputs && !IsConsentUsed(state_, batch_, approval_)));
  }

  Objection CheckRecipientInputs(const std::vector<QueryRun>& runs) const {
    const auto has_equal_inputs = [&](const QueryRun& run) { return ListChanges(run).empty(); };
    if (runs.empty() || approval_.terms.allows_changed_inputs ||
        std::ranges::any_of(runs, has_equal_inputs) || IsFirstStaleRun(runs) ||
        IsApprovedSince(runs.back())) {
      return std::nullopt;
    }
    const auto changes = ListChanges(runs.back());
    return fmt::format(
        "for a second answer on the same snapshots: batch {} ran it with {}, which {} controls; each must "
        "add new snapshots, or consent by running `tercet approve` again",
        runs.back().batch->record->batch_id, fmt::join(std::views::keys(changes), " and "),
        changes.front().second);
  }

  // A repetition is always permitted, so it must not make an earlier input the current one again.
  bool IsNewAnswer(const QueryRun& run) const {
    const BatchRecord& batch = *run.batch->record;
    return std::ranges::none_of(
        state_.ListRuns(approval_, batch, run.GetQuery()), [&](const QueryRun& other) {
          return other.batch->log_index < run.batch->log_index && IsRepeatedBy(other, batch, run.GetQuery());
        });
  }

  // Whether the approval covers the step from the snapshot of `table` that `latest_run` read to this batch's.
  // It covers one such step: to any snapshot that the owner could see for the first answer, and to the one
  // that was the latest for a further answer.
  bool CoversChange(const QueryRun& latest_run, const std::string& table) const {
    const uint64_t version = GetControlledVersion(table);
    if (!IsKnown(version)) return false;
    if (PrecedesApproval(latest_run)) return true;
    if (batch_.format < 5)
      return std::ranges::none_of(state_.ListSuccessors(version, format_),
                                  [&](uint64_t successor) { return IsKnown(successor); });
    if (!HasApprovedRows(version)) return false;
    const std::optional<QueryRun> earlier_run = state_.FindLatestRun(
        approval_, [&](const QueryRun& run) { return PrecedesApproval(run) && IsNewAnswer(run); });
    const auto has_changed_table = [&](const QueryRun& run) {
      return !PrecedesApproval(run) &&
             !HasEqualRows(state_, *run.batch->record, *earlier_run->batch->record, table,
                           controllers_.at(table)) &&
             IsNewAnswer(run);
    };
    return earlier_run && !state_.FindLatestRun(approval_, has_changed_table);
  }

  // The owner's new snapshots may have the same rows, so they do not hide the effect of a controlled change.
  Objection CheckFixedInputs() const {
    if (format_ < 4) return std::nullopt;
    for (const auto& [table, controller] : controllers_) {
      if (AllowsChanges(approval_, table)) continue;
      const std::optional<QueryRun> run = state_.FindLatestRun(
          approval_, [&](const QueryRun& candidate) { return batch_.format < 5 || IsNewAnswer(candidate); });
      if (!run || HasEqualRows(state_, batch_, *run->batch->record, table, controller) ||
          CoversChange(*run, table))
        continue;
      return fmt::format(
          "for another snapshot of {0} than in batch {1}, since {2} controls that table; each must run "
          "`tercet approve` again, with `--allow-changing {0}` if it changes regularly",
          table, run->batch->record->batch_id, controller);
    }
    return std::nullopt;
  }

  // If every owner has delivered the rows of an earlier run again, nothing hides the effect of a controlled
  // change. An approval after that run and that change is consent, as it is on the same snapshots.
  Objection CheckEqualDeliveries() const {
    const std::optional<ExposedChange> change = FindExposedChange(state_, batch_, query_, approval_);
    if (!change || IsFirstStaleRun(state_.ListRuns(approval_, batch_, query_))) return std::nullopt;
    const bool has_consent = change->has_new_arguments
                                 ? IsApprovedSince(change->run)
                                 : PrecedesApproval(change->run) && AreControlledInputsKnown();
    if (has_consent) return std::nullopt;
    auto controllers = ListChangedParts(state_, change->run, batch_, query_, approval_.owner);
    controllers.insert(controllers_.begin(), controllers_.end());
    return fmt::format(
        "for a second answer on the same rows: batch {} ran it with {}, which {} controls, and a delivery of "
        "the same rows by every owner does not hide that change; each must consent by running `tercet "
        "approve` again",
        change->run.batch->record->batch_id,
        change->table ? "another snapshot of " + *change->table : "other arguments",
        change->table ? controllers.at(*change->table) : batch_.recipient);
  }

  const LogState& state_;
  const BatchRecord& batch_;
  const BatchQuery& query_;
  const Approval& approval_;
  const int format_;
  const bool is_logged_;
  const SnapshotVersions inputs_;
  const std::map<std::string, std::string> controllers_;  // by table
};

// An owner consents to answers both with and without its data by approving after the first, or beforehand
// if the policy's LateOwnerRule omits it.
void AddAbsenceObjections(const LogState& state, const BatchRecord& batch, const BatchQuery& query,
                          const Approval& other_approval, int format,
                          std::map<std::string, std::string>& objections) {
  const auto add_objection = [&](const std::string& owner, const QueryRun& run, std::string_view remedy) {
    const Approval* approval = state.GetApprovals().FindApproval(owner, ComputeApprovalHash(query),
                                                                 batch.recipient, batch.policy_hash, format);
    const bool has_consent = approval != nullptr && approval->base_index >= run.batch->log_index &&
                             (format < 3 || (approval->query.consents_to_absence &&
                                             !IsConsentUsed(state, batch, *approval, other_approval.query)));
    const bool has_standing_consent =
        approval != nullptr && approval->terms.allows_omission &&
        (batch.omitted_owners.contains(owner) || run.batch->record->omitted_owners.contains(owner));
    if (owner == batch.recipient || has_consent || has_standing_consent) return;
    objections.emplace(
        owner, fmt::format("for answers both with and without its data, of which batch {} has one; the other "
                           "owners must {}, or it must consent by running `tercet approve` again",
                           run.batch->record->batch_id, remedy));
  };
  const std::vector<QueryRun> runs = state.ListRuns(other_approval, batch, query);
  std::set<std::string> owners = state.ListOwners(batch, query);
  for (const QueryRun& run : runs) owners.merge(state.ListOwners(*run.batch->record, run.GetQuery()));
  for (const std::string& owner : owners) {
    for (const QueryRun& run : ListSubtractableRuns(state, runs, batch, query, owner, other_approval.owner))
      add_objection(owner, run, "add new snapshots");
  }
  for (const auto& [owner, equal_runs] : ListExposedOwners(state, batch, query, other_approval)) {
    for (const QueryRun& run : equal_runs)
      add_objection(owner, run, "deliver other rows than that batch read");
  }
}

}  // namespace

SnapshotVersions SelectInputs(const BatchRecord& batch, const BatchQuery& query,
                              const std::string& organization) {
  SnapshotVersions inputs;
  for (const std::string& table : query.tables) {
    if (!batch.versions.contains(table)) throw UserError(fmt::format("table {} has no snapshot", table));
    for (const auto& [owner, version] : batch.versions.at(table)) {
      if (organization.empty() || owner == organization) inputs[table][owner] = version;
    }
  }
  return inputs;
}

bool AllowsDetail(const Approval& approval) {
  return approval.terms.allows_detail || approval.owner == approval.recipient;
}

bool AllowsChanges(const Approval& approval, const std::string& table) {
  const ApprovalTerms& terms = approval.terms;
  return approval.owner == approval.recipient || !approval.query.reads_hidden_rows ||
         terms.allows_changed_inputs || terms.changing_tables.contains(table) ||
         terms.changing_tables.contains(kAllTables);
}

bool AllOwnersAllowDetail(const LogState& state, const BatchRecord& batch, const BatchQuery& query) {
  const std::string sql_hash = ComputeApprovalHash(query);
  return std::ranges::all_of(state.ListOwners(batch, query), [&](const std::string& owner) {
    const Approval* approval =
        state.GetApprovals().FindApproval(owner, sql_hash, batch.recipient, batch.policy_hash);
    return approval != nullptr && AllowsDetail(*approval);
  });
}

std::map<std::string, std::string> ListObjections(const LogState& state, const BatchRecord& batch,
                                                  const BatchQuery& query, int64_t unix_time,
                                                  std::optional<int> entry_format) {
  const int format = entry_format.value_or(kRecordFormat);
  const std::string sql_hash = ComputeApprovalHash(query);
  std::map<std::string, std::string> objections;
  for (const std::string& owner : state.ListOwners(batch, query)) {
    const Approval* approval =
        state.GetApprovals().FindApproval(owner, sql_hash, batch.recipient, batch.policy_hash, format);
    if (approval == nullptr || query.absent_owners.contains(owner)) {
      objections[owner] = fmt::format(
          "for this text, recipient ({}) and policy; each must run `tercet approve`", batch.recipient);
    } else if (Objection objection =
                   ApprovalCheck(state, batch, query, *approval, entry_format).CheckRun(unix_time)) {
      objections[owner] = *objection;
    } else if (format >= 4 && query.allows_detail && !AllowsDetail(*approval)) {
      objections[owner] =
          "for detail, which can show single values row by row; each must run `tercet approve "
          "--allow-detail`";
    } else if (approval->query.feedback_recipients.empty() && !query.feedback_recipients.empty()) {
      objections[owner] =
          "as a feedback report, which its output feedback_recipient declares; rename that output, or each "
          "must run `tercet approve` again";
    } else if (!std::ranges::includes(approval->query.feedback_recipients, query.feedback_recipients)) {
      objections[owner] =
          "for feedback to an owner that has joined since; each must run `tercet approve` again";
    } else if (query.has_few_owners && !approval->terms.allows_few_owners) {
      objections[owner] =
          "for totals that can rest on one other owner; each must run `tercet approve --allow-few-owners`";
    } else {
      AddAbsenceObjections(state, batch, query, *approval, format, objections);
    }
  }
  for (const std::string& owner : query.absent_owners) {
    if (!batch.omitted_owners.contains(owner)) continue;
    const Approval* approval =
        state.GetApprovals().FindApproval(owner, sql_hash, batch.recipient, batch.policy_hash, format);
    if (approval == nullptr || approval->IsExpiredAt(unix_time) || !approval->terms.allows_omission)
      objections[owner] = "for a run that omits it; each must run `tercet approve --allow-omission`";
  }
  return objections;
}

}  // namespace tercet
