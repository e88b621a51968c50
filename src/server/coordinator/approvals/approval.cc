#include "server/coordinator/approvals/approval.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/crypto.h"
#include "compiler/disclosures.h"
#include "compiler/lineage/feedback_shape.h"
#include "compiler/search/trial.h"
#include "log/approval_rules.h"
#include "log/controlled_inputs.h"
#include "plan/public_database.h"
#include "server/api/request_validation.h"
#include "server/coordinator/approvals/approval_list.h"
#include "server/coordinator/approvals/consent.h"
#include "server/coordinator/approvals/template_review.h"
#include "server/coordinator/policy/pending_policy.h"
#include "server/coordinator/policy/policy_adoption.h"
#include "server/coordinator/policy/policy_service.h"
#include "server/coordinator/snapshots/equal_snapshots.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/plans/query_screen.h"
#include "server/sql/query_identity.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

ApprovalReport MakeReport(const CoordinatorContext& context, const QueryPlan& plan,
                          const SnapshotVersions& versions) {
  ApprovalReport report{.refusal = plan.refusal, .disclosures = plan.disclosures, .cost = plan.cost};
  for (const std::string& name : plan.tables) {
    const TableDefinition& table = context.federation.tables.at(name);
    std::map<std::string, uint64_t>& parts = report.inputs[name];
    if (versions.contains(name)) parts = versions.at(name);
    for (const std::string& owner : table.owners) parts.emplace(owner, 0);
    report.is_required |= !table.is_public && parts.contains(context.organization);
  }
  return report;
}

// Whether `versions` has every owner's part of each private table among `tables`.
bool HasAllSnapshots(const Federation& federation, const std::vector<std::string>& tables,
                     const SnapshotVersions& versions) {
  return std::ranges::all_of(tables, [&](const std::string& name) {
    const TableDefinition& table = federation.tables.at(name);
    return table.is_public || std::ranges::all_of(table.owners, [&](const std::string& owner) {
             return versions.contains(name) && versions.at(name).contains(owner);
           });
  });
}

SnapshotVersions SelectPinnedVersions(const ApprovalReport& report, PinnedInputs pinned_inputs) {
  SnapshotVersions versions;
  if (pinned_inputs == PinnedInputs::kNone) return versions;
  for (const auto& [table, parts] : report.inputs) {
    for (const auto& [owner, version] : parts) {
      if (pinned_inputs == PinnedInputs::kOfRecipient && owner != report.recipient) continue;
      if (version == 0)
        throw UserError(fmt::format("cannot pin the inputs: {} has no snapshot of table {}", owner, table));
      versions[table][owner] = version;
    }
  }
  return versions;
}

nlohmann::json ParseWithoutLocations(PublicDatabase& database, const std::string& sql) {
  return nlohmann::json::parse(database.SerializeSyntaxTree(sql), [](int, nlohmann::json::parse_event_t event,
                                                                     const nlohmann::json& value) {
    return event != nlohmann::json::parse_event_t::key || value != "query_location";
  });
}

// The texts that an approval of `sql` covers. Throws UserError unless DuckDB's parser, too, finds that they
// and the canonical form, from which the ID is computed, are one query.
std::vector<std::string> ListCoveredTexts(PublicDatabase& database, const std::string& sql) {
  const std::string normalized = NormalizeSql(sql);
  const nlohmann::json syntax_tree = ParseWithoutLocations(database, sql);
  for (const std::string& layout : {normalized, CanonicalizeSql(sql)}) {
    if (ParseWithoutLocations(database, layout) != syntax_tree)
      throw UserError(
          "the meaning of the text depends on its white space or comments; separate its words and operators "
          "by ASCII spaces");
  }
  std::vector<std::string> texts = {sql, normalized, MakeCanonicalLayout(sql)};
  texts.erase(std::ranges::unique(texts).begin(), texts.end());
  return texts;
}

// std::nullopt if `sql` is no template, or if its canonical layout is its own or has another meaning.
std::optional<QueryTemplate> FindCanonicalTemplate(PublicDatabase& database, const std::string& sql) {
  const std::string layout = MakeCanonicalLayout(sql);
  const std::vector<QueryText> bound = BindExampleArguments({{.sql = sql}, {.sql = layout}}, {});
  std::optional<QueryTemplate> canonical = ParseTemplate(layout);
  if (!canonical || canonical->ComputeId() == ComputeQueryId(sql) ||
      ParseWithoutLocations(database, bound[0].sql) != ParseWithoutLocations(database, bound[1].sql))
    return std::nullopt;
  return canonical;
}

// `ids`, and all other IDs of the approvals and requests in `infos` that have one of them.
std::set<std::string> AddEquivalentIds(std::set<std::string> ids, const std::vector<ApprovalInfo>& infos) {
  for (size_t count = 0; count != ids.size();) {
    count = ids.size();
    for (const ApprovalInfo& info : infos) {
      if (std::ranges::any_of(info.query_ids, [&](const std::string& id) { return ids.contains(id); }))
        ids.insert(info.query_ids.begin(), info.query_ids.end());
    }
  }
  return ids;
}

std::set<std::string> ListQueryIds(const std::string& sql, const std::vector<ApprovalInfo>& infos) {
  return AddEquivalentIds({ComputeCanonicalId(sql), ComputeQueryId(sql)}, infos);
}

// The ID of the file that `query` was expanded from; empty if that is unknown or has no ID.
std::set<std::string> ListFileIds(const QueryText& query,
                                  const std::map<std::string, std::string>& file_texts) {
  std::set<std::string> ids;
  if (const auto text = file_texts.find(query.name); text != file_texts.end())
    CatchRefusal([&] { ids.insert(ComputeCanonicalId(text->second)); });
  return ids;
}

std::vector<ApprovalInfo> ListRecipientApprovals(const CoordinatorContext& context,
                                                 const std::string& recipient) {
  std::vector<ApprovalInfo> infos = ListStoredApprovals(context);
  std::erase_if(infos, [&](const ApprovalInfo& info) { return info.recipient != recipient; });
  return infos;
}

std::optional<std::string> GetFewOwnersCause(const QueryPlan& plan) {
  return plan.feedback ? plan.feedback->few_owners_cause : std::nullopt;
}

bool IsApproved(const CoordinatorContext& context, const std::string& sql_hash, const ApprovalRecord& record,
                const QueryPlan& plan) {
  return context.log.ReadState([&](const LogState& state) {
    const Approval* approval = state.GetApprovals().FindApproval(context.organization, sql_hash,
                                                                 record.recipient, record.policy_hash);
    return approval != nullptr && !approval->IsExpiredAt(std::time(nullptr)) &&
           (plan.detail.empty() || AllowsDetail(*approval)) &&
           (!GetFewOwnersCause(plan) || approval->terms.allows_few_owners);
  });
}

// A decision from beyond the end of the log would override the later ones.
void CheckCommandOrder(const CoordinatorContext& context, const CommandOrder& order) {
  if (order.base_index > context.log.GetIndex())
    throw UserError(
        fmt::format("the log has lost entry {} since the command started; repeat it", order.base_index));
}

void ValidateTerms(const CoordinatorContext& context, const ApprovalTerms& terms) {
  if (terms.expiry_time != 0 && terms.expiry_time <= std::time(nullptr))
    throw UserError(fmt::format("the expiry time {} has passed", FormatUnixTime(terms.expiry_time)));
  ValidateOrganizations(context.federation, terms.absent_owners);
  if ((terms.allows_stale || terms.allows_omission) && !context.federation.late_owner_rule) {
    CheckNoPendingPolicy(context);  // it may add the rule
    throw UserError("--allow-stale and --allow-omission need a [late_owners] section in the policy");
  }
  for (const std::string& table : terms.changing_tables) {
    if (table != kAllTables) GetTable(context.federation, table);
  }
  for (const uint64_t version : terms.superseded_versions) {
    if (!context.log.ReadState([&](const LogState& state) { return state.GetSnapshots().contains(version); }))
      throw UserError(fmt::format("there is no snapshot {}; see `tercet snapshot list`", version));
  }
}

// A template is compiled with example arguments. An invalid one stays unbound, and is refused.
std::vector<QueryText> BindValidTemplates(std::vector<QueryText> queries) {
  for (QueryText& query : queries) {
    try {
      query = BindExampleArguments({query}, {})[0];
    } catch (const UserError&) {
      continue;
    }
  }
  return queries;
}

// Which tables among `inputs` those who receive rows may change between two answers.
std::vector<std::string> DescribeRecipientInputs(const SnapshotVersions& inputs, const Approval& approval) {
  if (approval.owner == approval.recipient || approval.query.pinned_inputs == PinnedInputs::kAll) return {};
  const auto tables = std::views::keys(inputs);
  const BatchQuery query{.tables = {tables.begin(), tables.end()},
                         .feedback_recipients = approval.query.feedback_recipients};
  std::vector<std::string> sentences;
  for (const auto& [name, controller] :
       ListControlledParts({.recipient = approval.recipient, .versions = inputs}, query, approval.owner)) {
    if (controller == approval.recipient && approval.query.pinned_inputs != PinnedInputs::kNone) continue;
    sentences.push_back(
        AllowsChanges(approval, name)
            ? fmt::format(
                  "{} may change {} between two answers. Their difference can show one customer or row.",
                  controller, name)
            : fmt::format("After the next answer, another snapshot of {1} from {0} needs a new approval, "
                          "unless you pass --allow-changing {1}.",
                          controller, name));
  }
  return sentences;
}

std::vector<std::string> DescribeLateOwnerTerms(const Approval& approval) {
  std::vector<std::string> sentences;
  if (approval.owner == approval.recipient) return sentences;
  if (approval.terms.allows_stale)
    sentences.push_back(fmt::format(
        "If {} is late, {} gets a further answer on its previous delivery for each business date.",
        approval.owner, approval.recipient));
  if (approval.terms.allows_omission)
    sentences.push_back(
        fmt::format("If {0} is late or down, {1} may get answers both with and without it. "
                    "Their difference is the contribution of {0}.",
                    approval.owner, approval.recipient));
  return sentences;
}

// What this organization has approved, and has been asked to, when a request starts.
struct ApprovalHistory {
  std::vector<ApprovalInfo> infos;
  RequestedRuns requested_runs;
};

// Adds the texts that an approval of `query` covers to `record`. Throws UserError if `query` cannot be
// approved.
void AddApproval(const CoordinatorContext& context, PublicDatabase& database, const QueryText& query,
                 const ApprovalRequest& request, const QueryPlan& plan, ApprovalHistory& history,
                 ApprovalReport& report, ApprovalRecord& record) {
  Approval approval{context.organization,
                    record.recipient,
                    record.policy_hash,
                    {.name = query.name,
                     .query_template = ParseTemplate(query.sql),
                     .pinned_inputs = request.pinned_inputs},
                    record.terms};
  ApprovedQuery& approved = approval.query;
  CheckWordBoundaries(query.sql);
  std::vector<std::string> hashes;
  if (approved.query_template) {
    approved.query_template->SelectArguments(approved.query_template->AddExampleArguments());
    hashes.push_back(approved.query_template->ComputeId());
  }
  if (report.refusal) {
    const std::string sql_hash = hashes.empty() ? ComputeQueryId(query.sql) : hashes.front();
    report.is_approved = report.is_required && IsApproved(context, sql_hash, record, plan);
    return;
  }
  if (hashes.empty())
    std::ranges::transform(ListCoveredTexts(database, query.sql), std::back_inserter(hashes),
                           ComputeSha256Hex);
  approved.query_id = ComputeCanonicalId(query.sql);
  if (plan.feedback) approved.feedback_recipients = plan.feedback->recipients;
  approved.earlier_ids = ListQueryIds(query.sql, history.infos);
  approved.earlier_ids.erase(approved.query_id);
  approved.required_versions = SelectPinnedVersions(report, request.pinned_inputs);
  approved.file_ids = ListFileIds(query, request.file_texts);
  approved.file_ids.erase(approved.query_id);
  report.id = AbbreviateQueryId(approved.query_id);
  std::ranges::move(ListReadingNotes(query.sql), std::back_inserter(report.disclosures));
  if (!report.is_required) return;
  CheckPendingVersions(context, approved.required_versions);
  const auto tables = report.inputs | std::views::keys;
  approved.reads_hidden_rows = std::ranges::any_of(tables, [&](const std::string& name) {
    const TableDefinition& table = context.federation.tables.at(name);
    return !table.allow_row_level_release && std::ranges::count(table.owners, context.organization) > 0;
  });
  std::ranges::move(DescribeRecipientInputs(report.inputs, approval), std::back_inserter(report.disclosures));
  std::ranges::move(DescribeLateOwnerTerms(approval), std::back_inserter(report.disclosures));
  context.log.ReadState([&](const LogState& state) {
    std::ranges::move(DecideConsents(state, {tables.begin(), tables.end()},
                                     history.requested_runs[{approved.query_id, record.recipient}], approval),
                      std::back_inserter(report.disclosures));
  });
  report.terms = DescribeTerms(approved, record.terms);
  report.is_approved = IsApproved(context, hashes.front(), record, plan);
  for (const std::string& sql_hash : hashes) {
    approved.sql_hash = sql_hash;
    approved.sql = sql_hash == ComputeQueryId(query.sql) ? query.sql : "";
    record.queries.push_back(approved);
  }
  approved.query_template = FindCanonicalTemplate(database, query.sql);
  if (!approved.query_template) return;
  approved.sql_hash = approved.query_template->ComputeId();
  record.queries.push_back(approved);
}

bool IsRevokedBy(const ApprovalInfo& info, const std::set<std::string>& ids) {
  const auto is_listed = [&](const std::string& id) { return ids.contains(id); };
  return info.state != "requested" &&
         (std::ranges::any_of(info.query_ids, is_listed) || std::ranges::any_of(info.file_ids, is_listed));
}

// RevocationResult::remaining_ids. An approval by ID, of an edited file or of an earlier release has no ID in
// common with the revoked file, so only its name shows that it is a version of the same report.
std::map<std::string, std::set<std::string>> ListRemainingIds(
    const std::vector<ApprovalInfo>& infos, const std::map<std::string, std::set<std::string>>& ids_by_name,
    const std::set<std::string>& revoked_ids) {
  std::map<std::string, std::set<std::string>> remaining_ids;
  for (const auto& [name, ids] : ids_by_name) {
    std::set<std::string> names = {name};
    for (const ApprovalInfo& info : infos) {
      if (IsRevokedBy(info, ids)) names.insert(info.name);
    }
    for (const ApprovalInfo& info : infos) {
      if (info.state == "approved" && names.contains(info.name) && !IsRevokedBy(info, revoked_ids))
        remaining_ids[name].insert(info.id);
    }
  }
  return remaining_ids;
}

CommandOrder MakeCommandOrder(const CoordinatorContext& context, std::chrono::nanoseconds age,
                              bool catches_up) {
  const auto get_time = [] {
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  };
  const int64_t start_time = get_time() - std::max<int64_t>(age.count(), 0);
  if (catches_up) context.log.CatchUp(kLogTimeout);
  return context.log.ReadState([&](const LogState& state) -> CommandOrder {
    const int64_t latest_start_time = state.GetApprovals().GetLatestStartTime(context.organization);
    // A clock that was set back must not keep the owner from deciding.
    return {latest_start_time > get_time() ? latest_start_time + 1 : start_time, state.GetIndex()};
  });
}

}  // namespace

CommandOrder StartDecision(const CoordinatorContext& context, std::chrono::nanoseconds age) {
  return MakeCommandOrder(context, age, /*catches_up=*/true);
}

CommandOrder StartRevocation(const CoordinatorContext& context, std::chrono::nanoseconds age) {
  return MakeCommandOrder(context, age, context.log.GetStallReason().empty());
}

std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                           const ApprovalRequest& request) {
  ValidateQueries(request.queries);
  ApprovalRecord record{.policy_hash = context.federation.policy_hash,
                        .recipient = ResolveRecipient(context.federation, request.recipient),
                        .base_index = request.order.base_index,
                        .terms = request.terms,
                        .start_nanoseconds = request.order.start_nanoseconds};
  context.log.CatchUp(kLogTimeout);
  ValidateTerms(context, request.terms);
  // Only a pin depends on the private snapshots of the other owners.
  std::set<std::string> ignored_owners = request.terms.absent_owners;
  for (const auto& [name, organization] : context.federation.organizations) {
    if (request.pinned_inputs != PinnedInputs::kAll && name != record.recipient) ignored_owners.insert(name);
  }
  CheckPolicyIsAdopted(context);
  CheckCarryOvers(context, ignored_owners, request.queries);
  CheckCommandOrder(context, request.order);
  const SnapshotVersions versions = SelectVersions(context);
  Catalog catalog =
      MakeCatalog(context.federation, LoadCatalogContent(context, versions, context.log.GetIndex()));
  AddPlaceholderManifests(catalog);
  std::vector<QueryText> bound_queries = BindValidTemplates(request.queries);
  const CompileOptions options{
      .recipient = record.recipient,
      .defers_plan_refusals = context.federation.size_disclosure == SizeDisclosure::kApprovedQueries};
  CheckPendingAcceptance(context, bound_queries, record.recipient);
  BatchPlan plan = CompileScreenedBatch(catalog, bound_queries, options, context.stop_token);
  const bool allows_detail =
      AllowsDetail({.owner = context.organization, .recipient = record.recipient, .terms = record.terms});
  // On placeholder manifests every summed column is a flag, so the guard would not be the one that runs.
  CompileOptions guard_options = options;
  for (const QueryPlan& query : plan.queries) {
    if (!allows_detail && !query.refusal && HasAllSnapshots(context.federation, query.tables, versions))
      guard_options.guarded_queries.insert(query.name);
  }
  std::vector<ScreenedQuery> screened = ScreenQueries(catalog, bound_queries, options, context.stop_token);
  ScreenGuardedQueries(catalog, bound_queries, guard_options, screened, context.stop_token);
  // A guard above a limit refuses no approval, as wider earlier terms would stay. Admission screens it.
  std::vector<std::string> cost_notes(screened.size());
  for (size_t index = 0; index < screened.size(); ++index) {
    QueryPlan& query = plan.queries.at(index);
    if (query.refusal || !screened[index].has_guard) continue;
    if (!guard_options.guarded_queries.contains(query.name)) {
      cost_notes[index] = kUnguardedCostNote;
    } else if (screened[index].refusal) {
      cost_notes[index] =
          fmt::format("{} WARNING: under these terms, a run on the current snapshots is refused: {}",
                      kUnguardedCostNote, *screened[index].refusal);
    } else {
      query.disclosures = screened[index].disclosures;
      query.cost = screened[index].cost;
    }
  }

  PublicDatabase database(Catalog{});
  context.log.CatchUp(kLogTimeout);
  ApprovalHistory history{ListRecipientApprovals(context, record.recipient),
                          context.log.ReadState([&](const LogState& state) {
                            return ListRequestedRuns(state, context.organization);
                          })};
  std::vector<ApprovalReport> reports;
  for (size_t index = 0; index < request.queries.size(); ++index) {
    const QueryText& query = request.queries[index];
    ApprovalReport& report = reports.emplace_back(MakeReport(context, plan.queries.at(index), versions));
    report.name = query.name;
    report.recipient = record.recipient;
    report.sql = query.sql;
    const std::string& detail = plan.queries[index].detail;
    if (!detail.empty() && report.is_required && !request.is_dry_run && !allows_detail)
      report.refusal = FormatDetailRefusal(detail);
    if (const auto cause = GetFewOwnersCause(plan.queries[index]);
        cause && report.is_required && !request.is_dry_run && !record.terms.allows_few_owners)
      report.refusal = FormatFewOwnersRefusal(*cause);
    try {
      if (const auto query_template = report.refusal ? std::nullopt : ParseTemplate(query.sql))
        AddArgumentDisclosures(catalog, *query_template, options, context.stop_token, report.disclosures);
      if (!cost_notes[index].empty() && !report.refusal) report.disclosures.push_back(cost_notes[index]);
      AddApproval(context, database, query, request, plan.queries[index], history, report, record);
      report.is_approved |= !request.is_dry_run && report.is_required && !report.refusal;
    } catch (const UserError& error) {
      report.refusal = error.what();
    }
  }
  if (request.is_dry_run || record.queries.empty()) return reports;
  CompareRetainedSnapshots(context, replicas, record);
  context.log.CommitRecord(record, kLogTimeout);
  return reports;
}

RevocationResult RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request) {
  if (request.ids.empty() || !request.queries.empty()) ValidateQueries(request.queries);
  const std::string stall_reason = context.log.GetStallReason();
  if (stall_reason.empty()) context.log.CatchUp(kLogTimeout);
  // An approval outlasts its recipient's role, and would apply again on its return.
  const bool is_listed = !ListRecipientApprovals(context, request.recipient).empty();
  // Whether an earlier attempt of this command found and withdrew the approvals.
  const auto has_withdrawn = [&] {
    return context.log.ReadState([&](const LogState& state) {
      return state.GetApprovals().HasWithdrawn(context.organization, request.order);
    });
  };
  RevocationRecord record{.recipient = is_listed || (has_withdrawn() && !request.recipient.empty())
                                           ? request.recipient
                                           : ResolveRecipient(context.federation, request.recipient),
                          .base_index = request.order.base_index,
                          .start_nanoseconds = request.order.start_nanoseconds,
                          .is_deposit = !stall_reason.empty()};
  const std::vector<ApprovalInfo> infos = ListRecipientApprovals(context, record.recipient);
  if (!record.is_deposit) CheckCommandOrder(context, request.order);
  std::vector<std::string> unapproved_names;
  std::map<std::string, std::set<std::string>> revoked_ids;  // by query name
  for (const QueryText& query : request.queries) {
    std::set<std::string> ids = ListQueryIds(query.sql, infos);
    ids.insert(ComputeSha256Hex(query.sql));
    ids.merge(ListFileIds(query, request.file_texts));
    if (std::ranges::none_of(infos, [&](const ApprovalInfo& info) { return IsRevokedBy(info, ids); }))
      unapproved_names.push_back(query.name);
    revoked_ids[query.name] = ids;
    std::ranges::copy(ids, std::back_inserter(record.sql_hashes));
  }
  for (const std::string& id : request.ids) {
    const size_t previous_count = record.sql_hashes.size();
    for (const ApprovalInfo& info : infos) {
      if (info.HasId(id))
        std::ranges::copy(AddEquivalentIds(info.query_ids, infos), std::back_inserter(record.sql_hashes));
    }
    if (record.sql_hashes.size() > previous_count) continue;
    unapproved_names.push_back(id);
    // An interrupted `approve` of that query may still arrive.
    if (id.size() == kQueryIdPrefixLength) record.sql_hashes.push_back(id);
  }
  const auto remaining_ids =
      ListRemainingIds(infos, revoked_ids, {record.sql_hashes.begin(), record.sql_hashes.end()});
  if (has_withdrawn()) return {.remaining_ids = remaining_ids};
  // The approval may be in an entry that this coordinator lacks.
  if (record.is_deposit && !unapproved_names.empty()) {
    throw EnvironmentError(
        fmt::format("nothing was revoked: the stored log has no approval of {}, and is waiting for {}",
                    fmt::join(unapproved_names, ", "), stall_reason));
  }
  // The log will skip an outranked deposit without an error. The clocks of two coordinators can make an
  // approval that preceded the command outrank it.
  if (record.is_deposit) {
    context.log.ReadState([&](const LogState& state) {
      state.GetApprovals().CheckRevocationOrder(context.organization, record);
    });
  }
  if (!record.sql_hashes.empty()) {
    record.is_deposit ? context.log.DepositRecord(record, kLogTimeout)
                      : context.log.CommitRecord(record, kLogTimeout);
  }
  return {unapproved_names, stall_reason, remaining_ids};
}

}  // namespace tercet
