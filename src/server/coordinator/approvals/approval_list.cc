#include "server/coordinator/approvals/approval_list.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/crypto.h"
#include "compiler/search/trial.h"
#include "log/approval_rules.h"
#include "log/batch_names.h"
#include "server/api/request_validation.h"
#include "server/sql/query_identity.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_meaning.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using InfoKey = std::pair<std::string, std::string>;  // ID, recipient

// std::nullopt if `sql` is empty, or an invalid template.
std::optional<std::string> FindCanonicalId(const std::string& sql) {
  try {
    return sql.empty() ? std::nullopt : std::optional(ComputeCanonicalId(sql));
  } catch (const UserError&) {
    return std::nullopt;
  }
}

// Format 1 logged only hashes, so the texts come from the batches that ran them.
void AddLoggedTexts(const LogState& state, const std::map<std::string, std::string>& ids_by_hash,
                    std::map<InfoKey, ApprovalInfo>& infos) {
  if (std::ranges::none_of(infos, [](const auto& entry) { return entry.second.sql.empty(); })) return;
  for (const auto& [batch_id, batch] : state.GetBatches()) {
    for (const BatchQuery& query : batch.record->queries) {
      const auto id = ids_by_hash.find(ComputeApprovalHash(query));
      if (id == ids_by_hash.end()) continue;
      const auto info = infos.find({id->second, batch.record->recipient});
      if (info != infos.end() && info->second.sql.empty()) info->second.sql = query.sql;
    }
  }
}

std::map<InfoKey, ApprovalInfo> ListStandingApprovals(const CoordinatorContext& context,
                                                      const LogState& state) {
  std::vector<const Approval*> approvals = state.GetApprovals().ListApprovals("");
  const std::vector<const Approval*> current_list =
      state.GetApprovals().ListApprovals(context.federation.policy_hash);
  const std::set<const Approval*> current(current_list.begin(), current_list.end());
  std::ranges::stable_sort(approvals, {}, [&](const Approval* approval) {
    return std::pair(current.contains(approval), approval->base_index);
  });
  std::map<InfoKey, ApprovalInfo> infos;
  std::map<std::string, std::string> ids_by_hash;
  for (const Approval* approval : approvals) {
    if (approval->owner != context.organization) continue;
    const ApprovedQuery& query = approval->query;
    const std::string& id = ids_by_hash[query.sql_hash] = query.query_id;
    ApprovalInfo& info = infos[{id, approval->recipient}];
    info = {AbbreviateQueryId(id),
            query.name,
            approval->recipient,
            current.contains(approval) ? "approved" : "outdated",
            approval->unix_time,
            DescribeTerms(query, approval->terms),
            query.sql.empty() ? info.sql : query.sql,
            info.query_ids,
            info.file_ids};
    info.file_ids.insert(query.file_ids.begin(), query.file_ids.end());
    info.query_ids.merge(query.ListIds());
    if (approval->IsExpiredAt(std::time(nullptr))) info.state = "expired";
  }
  AddLoggedTexts(state, ids_by_hash, infos);
  // An approval of format 1 or 2 keeps its ID until the next one.
  for (auto& [key, info] : infos) {
    if (const auto query_id = FindCanonicalId(info.sql)) info.query_ids.insert(*query_id);
  }
  return infos;
}

const std::string& GetSubmittedText(const BatchQuery& query) {
  return query.template_id.empty() ? query.sql : query.template_sql;
}

// Another organization has logged `query`, so its text need not be what it claims.
bool IsApprovable(const BatchQuery& query) {
  try {
    CheckWordBoundaries(GetSubmittedText(query));
    const std::string query_id = ComputeQueryId(GetSubmittedText(query));
    return query.template_id.empty() || query_id == query.template_id;
  } catch (const UserError&) {
    return false;
  }
}

// The earliest request of each ID stands, so its text cannot change between the review and the approval.
std::map<InfoKey, ApprovalInfo> ListRequests(const CoordinatorContext& context, const LogState& state) {
  std::map<InfoKey, ApprovalInfo> infos;
  for (const auto& [key, runs] : ListRequestedRuns(state, context.organization)) {
    const auto& [query_id, recipient] = key;
    const LoggedBatch& batch = *runs.front().batch;
    const BatchQuery& query = runs.front().GetQuery();
    ApprovalInfo& info = infos[key] = {
        AbbreviateQueryId(query_id),
        query.name,
        recipient,
        "requested",
        batch.unix_time,
        {fmt::format("{} submitted batch {}: {}", batch.submitter,
                     GetBatchName(state, context.organization, batch), query.refusal.value_or(""))},
        GetSubmittedText(query),
        {query_id}};
    for (const QueryRun& run : runs) info.query_ids.insert(ComputeQueryId(GetSubmittedText(run.GetQuery())));
  }
  return infos;
}

bool PermitsArguments(const QueryTemplate& query_template, const QueryArguments& arguments) {
  return !CatchRefusal([&] { query_template.SelectArguments(arguments); });
}

// One way to submit a statement.
struct Submission {
  std::string sql;
  QueryArguments arguments;
  bool has_valid_arguments = true;  // under the declarations in `sql`
};

// The owners whose approvals permit `submission` now, and then those that have any approval of its text.
std::tuple<size_t, bool, size_t> RankSubmission(const CoordinatorContext& context,
                                                const std::string& recipient, const Submission& submission) {
  const std::string sql_hash = submission.arguments.empty() ? ComputeSha256Hex(submission.sql)
                                                            : ParseTemplate(submission.sql)->ComputeId();
  return context.log.ReadState([&](const LogState& state) {
    size_t permitting_count = 0;
    size_t known_count = 0;
    for (const auto& [owner, organization] : context.federation.organizations) {
      const Approval* approval =
          state.GetApprovals().FindApproval(owner, sql_hash, recipient, context.federation.policy_hash);
      known_count += state.GetApprovals().HasApproval(owner, sql_hash, recipient);
      permitting_count += approval != nullptr && !approval->IsExpiredAt(std::time(nullptr)) &&
                          (!approval->query.query_template ||
                           PermitsArguments(*approval->query.query_template, submission.arguments));
    }
    return std::tuple(permitting_count, known_count > 0 && submission.has_valid_arguments, known_count);
  });
}

// The normalized and canonical forms of the approved texts that differ from `sql` only in white space and
// comments.
std::vector<Submission> ListApprovedLayouts(const CoordinatorContext& context, const std::string& recipient,
                                            const std::string& sql) {
  const std::optional<std::string> query_id = FindCanonicalId(sql);
  return context.log.ReadState([&](const LogState& state) {
    std::vector<Submission> layouts;
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      if (approval->recipient == recipient && approval->query.query_id == query_id &&
          !approval->query.sql.empty() && !approval->IsExpiredAt(std::time(nullptr)))
        layouts.push_back({NormalizeSql(approval->query.sql)});
    }
    if (!layouts.empty()) layouts.push_back({MakeCanonicalLayout(sql)});
    return layouts;
  });
}

std::vector<Submission> ListTemplateSubmissions(const CoordinatorContext& context,
                                                const std::string& statement,
                                                const BatchQuery* logged_query) {
  std::vector<Submission> submissions;
  for (const std::string& sql :
       ListApprovedTemplates(context, logged_query != nullptr ? logged_query->template_id : "")) {
    const std::optional<QueryTemplate> query_template = ParseTemplate(sql);
    auto arguments = query_template ? MatchTemplate(*query_template, statement) : std::nullopt;
    if (!arguments) continue;
    const bool is_permitted = PermitsArguments(*query_template, *arguments);
    if (is_permitted &&
        !HasMeaningOfTemplate(context.federation, statement, query_template->BindArguments(*arguments)))
      continue;
    // A batch that ran with the declared scales is repeated with them.
    if (is_permitted &&
        (logged_query == nullptr || logged_query->arguments != query_template->SelectArguments(*arguments)))
      arguments = MatchConversionScales(context.federation, statement, sql, *arguments);
    if (!arguments) continue;
    submissions.push_back({sql, *arguments, is_permitted});
    submissions.push_back({MakeCanonicalLayout(sql), *arguments, is_permitted});
  }
  return submissions;
}

// The ways to submit `sql` other than as a template.
std::vector<Submission> ListTextSubmissions(const CoordinatorContext& context, const std::string& sql) {
  std::vector<Submission> submissions = {{NormalizeSql(sql)}, {sql}};
  std::ranges::move(ListApprovedLayouts(context, context.organization, NormalizeSql(sql)),
                    std::back_inserter(submissions));
  return submissions;
}

}  // namespace

std::string AbbreviateQueryId(const std::string& query_id) {
  return query_id.substr(0, kQueryIdPrefixLength);
}

std::vector<std::string> DescribeTerms(const ApprovedQuery& query, const ApprovalTerms& terms) {
  std::vector<std::string> phrases;
  if (query.query_template) {
    for (const auto& [name, parameter] : query.query_template->parameters)
      phrases.push_back(fmt::format("${} is {}", name, DescribeParameter(parameter)));
  }
  for (const auto& [table, parts] : query.required_versions) {
    for (const auto& [owner, version] : parts)
      phrases.push_back(fmt::format("only snapshot {} of {} at {}", version, table, owner));
  }
  if (query.required_versions.empty() && query.pinned_inputs == PinnedInputs::kOfRecipient)
    phrases.emplace_back("only without a snapshot of the recipient");
  if (terms.expiry_time != 0) phrases.push_back("until " + FormatUnixTime(terms.expiry_time));
  if (terms.allows_detail) phrases.emplace_back("also values of single rows");
  if (terms.allows_few_owners) phrases.emplace_back("also feedback totals of one other owner");
  if (terms.allows_changed_inputs) phrases.emplace_back("any number of answers on the same snapshots");
  if (!terms.superseded_versions.empty())
    phrases.push_back(fmt::format("also superseded snapshot {}", fmt::join(terms.superseded_versions, ", ")));
  if (!terms.absent_owners.empty())
    phrases.push_back(fmt::format("also without {}", fmt::join(terms.absent_owners, ", ")));
  if (terms.allows_stale) phrases.emplace_back("also the previous delivery, if late");
  if (terms.allows_omission) phrases.emplace_back("also omitted, if late or down");
  if (!terms.changing_tables.empty())
    phrases.push_back(
        fmt::format("also the recipient's changes of {}", fmt::join(terms.changing_tables, ", ")));
  return phrases;
}

RequestedRuns ListRequestedRuns(const LogState& state, const std::string& owner) {
  RequestedRuns runs;
  // The ID and that of format 2, by text and template ID. Nightly batches repeat their texts.
  std::map<std::pair<std::string_view, std::string_view>, std::vector<std::string>> ids_by_text;
  for (const LoggedBatch* batch : state.GetBatchSequence()) {
    const std::string& recipient = batch->record->recipient;
    const auto is_decided = [&](const std::string& query_id) {
      return state.GetApprovals().GetDecisionIndex(owner, query_id, recipient) >= batch->log_index;
    };
    for (size_t index = 0; index < batch->record->queries.size(); ++index) {
      const BatchQuery& query = batch->record->queries[index];
      if (!query.awaited_owners.contains(owner)) continue;
      const auto [entry, is_new] = ids_by_text.try_emplace({GetSubmittedText(query), query.template_id});
      std::vector<std::string>& ids = entry->second;
      if (is_new && IsApprovable(query))
        ids = {ComputeCanonicalId(GetSubmittedText(query)), ComputeQueryId(GetSubmittedText(query))};
      if (!ids.empty() && std::ranges::none_of(ids, is_decided))
        runs[{ids.front(), recipient}].push_back({batch, index});
    }
  }
  return runs;
}

std::vector<ApprovalInfo> ListApprovals(const CoordinatorContext& context) {
  context.log.CatchUp(kLogTimeout);
  return ListStoredApprovals(context);
}

std::vector<ApprovalInfo> ListStoredApprovals(const CoordinatorContext& context) {
  return context.log.ReadState([&](const LogState& state) {
    std::vector<ApprovalInfo> list;
    for (const auto& infos : {ListStandingApprovals(context, state), ListRequests(context, state)}) {
      for (const auto& [key, info] : infos) list.push_back(info);
    }
    std::ranges::sort(list, {},
                      [](const ApprovalInfo& info) { return std::tie(info.state, info.name, info.id); });
    return list;
  });
}

std::vector<std::string> ListApprovedTemplates(const CoordinatorContext& context,
                                               const std::string& logged_template_id) {
  return context.log.ReadState([&](const LogState& state) {
    std::set<std::string> texts = state.GetApprovals().ListTemplateTexts(logged_template_id);
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      if (approval->recipient == context.organization && approval->query.query_template)
        texts.insert(approval->query.sql);
    }
    return std::vector(texts.begin(), texts.end());
  });
}

std::set<std::string> ListGuardedQueries(const CoordinatorContext& context, const BatchRequest& request) {
  const std::string recipient = ResolveRecipient(context.federation, request.recipient);
  const std::set<std::string> query_ids = context.log.ReadState([&](const LogState& state) {
    std::set<std::string> ids;
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      if (approval->recipient == recipient && !AllowsDetail(*approval) &&
          !approval->IsExpiredAt(std::time(nullptr)))
        ids.insert({approval->query.query_id, approval->query.sql_hash});
    }
    return ids;
  });
  std::set<std::string> names;
  for (const QueryText& query : request.queries) {
    const std::optional<std::string> query_id = FindCanonicalId(query.sql);
    if (query_id && (query_ids.contains(*query_id) || query_ids.contains(ComputeSha256Hex(query.sql))))
      names.insert(query.name);
  }
  return names;
}

BatchRequest MatchApprovedLayouts(const CoordinatorContext& context, BatchRequest request,
                                  const QueryArguments& arguments) {
  for (QueryText& query : request.queries) {
    // A text that fails these checks stays as it is, for admission to refuse.
    CatchRefusal([&] {
      if (!IsValidUtf8(query.sql)) return;
      CheckWordBoundaries(query.sql);
      CheckQuotedSpaces(query.sql);
      std::vector<Submission> layouts = {{query.sql}};
      if (ParseTemplate(query.sql)) {
        layouts = {{query.sql, arguments}, {MakeCanonicalLayout(query.sql), arguments}};
      } else {
        std::ranges::move(ListApprovedLayouts(context, request.recipient, query.sql),
                          std::back_inserter(layouts));
      }
      query.sql = std::ranges::max(layouts, {}, [&](const Submission& layout) {
                    return std::get<0>(RankSubmission(context, request.recipient, layout));
                  }).sql;
    });
  }
  return request;
}

BatchRequest MatchApprovedQuery(const CoordinatorContext& context, BatchRequest request,
                                const BoundStatement& statement) {
  context.log.CatchUp(kLogTimeout);
  QueryText& query = request.queries.at(0);
  const std::optional<LoggedBatch> batch = context.FindBatch(context.ResolveBatchId(request.batch_id));
  const BatchQuery* logged_query = batch ? &batch->record->queries.at(0) : nullptr;
  const auto is_logged_text = [&](const std::string& sql) {
    return batch && CanonicalizeSql(logged_query->sql) == CanonicalizeSql(sql);
  };
  const auto is_approved = [&](const Submission& submission) {
    return std::get<0>(RankSubmission(context, context.organization, submission)) > 0;
  };
  std::vector<std::string> texts = {statement.uncast_sql};
  std::ranges::copy(statement.untyped_texts, std::back_inserter(texts));
  std::erase_if(texts, [&](const std::string& sql) {
    return sql.empty() ||
           (!is_logged_text(sql) && std::ranges::none_of(ListTextSubmissions(context, sql), is_approved)) ||
           !HasSameMeaning(context.federation, statement.sql, sql);
  });
  texts.insert(texts.begin(), statement.sql);
  if (batch && std::ranges::any_of(texts, is_logged_text)) {
    query = {logged_query->name, logged_query->sql};
    return request;
  }
  // The first of the highest rank wins.
  std::vector<Submission> submissions;
  for (const std::string& sql : texts)
    std::ranges::move(ListTextSubmissions(context, sql), std::back_inserter(submissions));
  // A template declares the types itself.
  const std::string normalized =
      NormalizeSql(statement.uncast_sql.empty() ? statement.sql : statement.uncast_sql);
  std::vector<Submission> templates = ListTemplateSubmissions(context, normalized, logged_query);
  for (const std::string& sql : statement.untyped_texts) {
    if (!templates.empty() || sql.empty()) break;
    templates = ListTemplateSubmissions(context, NormalizeSql(sql), logged_query);
    if (!templates.empty() && !HasSameMeaning(context.federation, statement.sql, sql)) templates.clear();
  }
  std::ranges::move(templates, std::back_inserter(submissions));
  const Submission& best = *std::ranges::max_element(submissions, {}, [&](const Submission& submission) {
    const bool is_logged = batch && !submission.arguments.empty() &&
                           ParseTemplate(submission.sql)->ComputeId() == logged_query->template_id;
    return std::pair(is_logged, RankSubmission(context, context.organization, submission));
  });
  query.sql = best.sql;
  request.arguments = best.arguments;
  return request;
}

}  // namespace tercet
