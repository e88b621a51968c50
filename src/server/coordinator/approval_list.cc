#include "server/coordinator/approval_list.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/crypto.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

constexpr size_t kIdLength = 12;

using InfoKey = std::pair<std::string, std::string>;  // ID, recipient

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
    const std::string& id = ids_by_hash[query.sql_hash] = AbbreviateQueryId(query.query_id);
    ApprovalInfo& info = infos[{id, approval->recipient}];
    info = {id,
            query.name,
            approval->recipient,
            current.contains(approval) ? "approved" : "outdated",
            approval->unix_time,
            DescribeTerms(query, approval->terms),
            query.sql.empty() ? info.sql : query.sql};
    if (approval->IsExpiredAt(std::time(nullptr))) info.state = "expired";
  }
  AddLoggedTexts(state, ids_by_hash, infos);
  return infos;
}

bool HasQueryId(const std::string& sql, const std::string& query_id) {
  try {
    return ComputeQueryId(sql) == query_id;
  } catch (const UserError&) {
    return false;
  }
}

// The earliest request of each ID stands, so its text cannot change between the review and the approval.
std::map<InfoKey, ApprovalInfo> ListRequests(const CoordinatorContext& context, const LogState& state) {
  std::map<InfoKey, ApprovalInfo> infos;
  std::map<InfoKey, uint64_t> log_indexes;
  for (const auto& [batch_id, batch] : state.GetBatches()) {
    const std::string& recipient = batch.record->recipient;
    for (const BatchQuery& query : batch.record->queries) {
      if (!query.awaited_owners.contains(context.organization)) continue;
      const std::string query_id =
          query.template_id.empty() ? ComputeSha256Hex(NormalizeSql(query.sql)) : query.template_id;
      if (state.GetApprovals().GetDecisionIndex(context.organization, query_id, recipient) >= batch.log_index)
        continue;
      if (!query.template_id.empty() && !HasQueryId(query.template_sql, query_id)) continue;
      const InfoKey key{AbbreviateQueryId(query_id), recipient};
      if (log_indexes.contains(key) && log_indexes.at(key) <= batch.log_index) continue;
      log_indexes[key] = batch.log_index;
      infos[key] = {
          AbbreviateQueryId(query_id),
          query.name,
          recipient,
          "requested",
          batch.unix_time,
          {fmt::format("{} submitted batch {}: {}", batch.submitter, batch_id, query.refusal.value_or(""))},
          query.template_id.empty() ? query.sql : query.template_sql};
    }
  }
  return infos;
}

size_t CountApprovals(const CoordinatorContext& context, const std::string& sql) {
  const std::string sql_hash = ComputeSha256Hex(sql);
  return context.log.ReadState([&](const LogState& state) {
    return std::ranges::count_if(context.federation.organizations, [&](const auto& organization) {
      return state.GetApprovals().HasApproval(organization.first, sql_hash, context.organization);
    });
  });
}

// Those of each owner, since each chooses its permitted values.
std::vector<std::string> ListApprovedTemplates(const CoordinatorContext& context) {
  return context.log.ReadState([&](const LogState& state) {
    std::set<std::string> texts;
    for (const Approval* approval : state.GetApprovals().ListApprovals(context.federation.policy_hash)) {
      if (approval->recipient == context.organization && approval->query.query_template)
        texts.insert(approval->query.sql);
    }
    return std::vector(texts.begin(), texts.end());
  });
}

}  // namespace

std::string AbbreviateQueryId(const std::string& query_id) { return query_id.substr(0, kIdLength); }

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
  if (terms.expiry_time != 0) phrases.push_back("until " + FormatUnixTime(terms.expiry_time));
  if (terms.allows_changed_inputs) phrases.emplace_back("any number of answers on the same snapshots");
  if (!terms.superseded_versions.empty())
    phrases.push_back(fmt::format("also superseded snapshot {}", fmt::join(terms.superseded_versions, ", ")));
  if (!terms.absent_owners.empty())
    phrases.push_back(fmt::format("also without {}", fmt::join(terms.absent_owners, ", ")));
  return phrases;
}

std::vector<ApprovalInfo> ListApprovals(const CoordinatorContext& context) {
  context.log.CatchUp(kLogTimeout);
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

BatchRequest MatchApprovedQuery(const CoordinatorContext& context, BatchRequest request) {
  context.log.CatchUp(kLogTimeout);
  QueryText& query = request.queries.at(0);
  const std::string normalized = NormalizeSql(query.sql);
  if (const std::optional<LoggedBatch> batch = context.FindBatch(context.ResolveBatchId(request.batch_id))) {
    const BatchQuery& logged_query = batch->record->queries.at(0);
    if (NormalizeSql(logged_query.sql) == normalized) {
      query = {logged_query.name, logged_query.sql};
      return request;
    }
  }
  const size_t approval_count = CountApprovals(context, normalized);
  if (CountApprovals(context, query.sql) > approval_count) return request;
  query.sql = normalized;
  if (approval_count > 0) return request;
  for (const std::string& sql : ListApprovedTemplates(context)) {
    const std::optional<QueryTemplate> query_template = ParseTemplate(sql);
    if (auto arguments = query_template ? MatchTemplate(*query_template, normalized) : std::nullopt) {
      query.sql = sql;
      request.arguments = std::move(*arguments);
      break;
    }
  }
  return request;
}

}  // namespace tercet
