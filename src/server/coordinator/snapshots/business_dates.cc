#include "server/coordinator/snapshots/business_dates.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "common/threads.h"
#include "compiler/search/trial.h"
#include "server/api/request_validation.h"
#include "server/coordinator/batches/query_inputs.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using InputDates = std::map<std::string, std::map<std::string, std::string>>;

InputDates ListInputDates(const CoordinatorContext& context, const SnapshotVersions& versions) {
  return context.log.ReadState([&](const LogState& state) {
    InputDates dates;
    for (const auto& [table, parts] : versions) {
      for (const auto& [owner, version] : parts) {
        const std::string& date = state.GetSnapshots().at(version).record->business_date;
        if (!date.empty()) dates[table][owner] = date;
      }
    }
    return dates;
  });
}

std::map<std::string, std::vector<std::string>> GroupMissingInputsByTable(const CoordinatorContext& context,
                                                                          const BatchRecord& batch) {
  std::map<std::string, std::vector<std::string>> missing_by_table;
  for (const MissingDelivery& delivery :
       ListMissingDeliveries(context, batch.business_date, batch.versions, batch.absent_owners)) {
    if (!batch.ListStaleOwners({.tables = {delivery.table}}).contains(delivery.owner))
      missing_by_table[delivery.table].push_back(DescribeMissingDelivery(delivery));
  }
  return missing_by_table;
}

// Whether `approval` refuses a run on `tables` whatever is delivered later: it pins another snapshot than
// `versions` has, or does not allow the absence of an owner that `request` leaves out.
bool RefusesRequest(const Federation& federation, const Approval& approval, const BatchRequest& request,
                    const SnapshotVersions& versions, const std::set<std::string>& tables) {
  for (const auto& [table, parts] : approval.query.required_versions) {
    for (const auto& [owner, version] : parts) {
      const bool can_be_absent = request.absent_owners.contains(owner) ||
                                 (federation.late_owner_rule && approval.terms.absent_owners.contains(owner));
      if (!can_be_absent && FindVersion(versions, table, owner) != version) return true;
    }
  }
  const auto lacks_term = [&](const std::string& owner) {
    return request.absent_owners.contains(owner) && !approval.terms.absent_owners.contains(owner);
  };
  return approval.owner != approval.recipient && std::ranges::any_of(tables, [&](const std::string& name) {
           const TableDefinition& table = federation.tables.at(name);
           return !table.is_public && std::ranges::any_of(table.owners, lacks_term);
         });
}

// Whether each owner of `tables` that `request` does not leave out has an unexpired approval of `query` and
// its arguments, which does not refuse the request.
bool HasAllApprovals(const CoordinatorContext& context, const BatchRequest& request,
                     const SnapshotVersions& versions, const std::string& recipient, const BatchQuery& query,
                     const std::set<std::string>& tables) {
  return context.log.ReadState([&](const LogState& state) {
    const auto has_approved = [&](const std::string& owner) {
      const Approval* approval = state.GetApprovals().FindApproval(owner, ComputeApprovalHash(query),
                                                                   recipient, context.federation.policy_hash);
      if (request.absent_owners.contains(owner)) return true;
      if (approval == nullptr || approval->IsExpiredAt(std::time(nullptr))) return false;
      if (RefusesRequest(context.federation, *approval, request, versions, tables)) return false;
      const std::optional<QueryTemplate>& query_template = approval->query.query_template;
      return !query_template || !CatchRefusal([&] { query_template->SelectArguments(query.arguments); });
    };
    return std::ranges::all_of(tables, [&](const std::string& name) {
      const TableDefinition& table = context.federation.tables.at(name);
      return table.is_public || std::ranges::all_of(table.owners, has_approved);
    });
  });
}

}  // namespace

std::string DescribeMissingDelivery(const MissingDelivery& delivery) {
  return fmt::format("{} of {} ({})", delivery.table, delivery.owner,
                     delivery.delivered_date.empty() ? "no earlier delivery with --as-of, or it was pruned"
                                                     : "delivered for " + delivery.delivered_date);
}

std::vector<MissingDelivery> ListMissingDeliveries(const CoordinatorContext& context,
                                                   const std::string& business_date,
                                                   const SnapshotVersions& versions,
                                                   const std::set<std::string>& absent_owners) {
  if (business_date.empty()) return {};
  const int64_t business_day = ParseIsoDate(business_date);
  InputDates dates = ListInputDates(context, versions);
  std::vector<MissingDelivery> deliveries;
  for (const auto& [name, table] : context.federation.tables) {
    for (const std::string& owner : table.is_public ? std::vector{table.publisher} : table.owners) {
      if (!table.is_public && absent_owners.contains(owner)) continue;
      const std::string& date = dates[name][owner];
      if (date.empty() || date > business_date) {
        const std::optional<std::string> pruned_date = context.log.ReadState(
            [&](const LogState& state) { return state.FindPrunedDate(name, owner, business_date); });
        deliveries.push_back({name, owner, date, std::nullopt,
                              pruned_date && std::cmp_less_equal(business_day - ParseIsoDate(*pruned_date),
                                                                 table.max_age_days)});
      } else if (const uint64_t age = business_day - ParseIsoDate(date); age > table.max_age_days) {
        deliveries.push_back({name, owner, date, age - table.max_age_days});
      }
    }
  }
  return deliveries;
}

DecidingQueries SelectDecidingQueries(const CoordinatorContext& context, const BatchRequest& request) {
  QueryArguments arguments = request.arguments;
  arguments.emplace("as_of", request.business_date);
  const std::string recipient = ResolveRecipient(context.federation, request.recipient);
  const SnapshotVersions versions = SelectVersions(context, request.versions, request.business_date);
  std::mutex mutex;
  DecidingQueries approved_queries;
  DecidingQueries all_queries;
  const auto add_query = [&](size_t index) {
    BatchQuery query{.sql = request.queries[index].sql};
    const bool is_refused =
        CatchRefusal([&] {
          if (const std::optional<QueryTemplate> query_template = ParseTemplate(query.sql)) {
            query.template_id = query_template->ComputeId();
            query.arguments = query_template->SelectArguments(arguments);
          }
        }).has_value();
    const std::string hash = ComputeApprovalHash(query);
    const std::set<std::string> tables =
        ListRequestedTables(context.federation, {request.queries[index]}, arguments);
    const bool is_approved = !is_refused && !tables.empty() &&
                             HasAllApprovals(context, request, versions, recipient, query, tables);
    const std::scoped_lock lock(mutex);
    const auto add_to = [&](DecidingQueries& queries) {
      queries.tables.insert(tables.begin(), tables.end());
      queries.approval_hashes.push_back(hash);
    };
    add_to(all_queries);
    if (is_approved) add_to(approved_queries);
  };
  RunInParallel(request.queries.size(), add_query, kMaxIsolatedCallsPerRequest);
  return approved_queries.approval_hashes.empty() ? all_queries : approved_queries;
}

std::vector<std::string> ListMissingInputs(const CoordinatorContext& context, const BatchRequest& request,
                                           const BatchRecord& batch) {
  auto missing_by_table = GroupMissingInputsByTable(context, batch);
  std::vector<std::string> missing;
  if (missing_by_table.empty()) return missing;
  for (const std::string& table : SelectDecidingQueries(context, request).tables)
    std::ranges::move(missing_by_table[table], std::back_inserter(missing));
  return missing;
}

std::vector<std::string> ListMissingInputs(const CoordinatorContext& context, const BatchRecord& batch) {
  auto missing_by_table = GroupMissingInputsByTable(context, batch);
  std::vector<std::string> missing;
  for (const size_t query : ListPlannedQueries(batch)) {
    for (const std::string& table : batch.queries[query].tables)
      std::ranges::copy(std::exchange(missing_by_table[table], {}), std::back_inserter(missing));
  }
  return missing;
}

void DescribeInputs(const CoordinatorContext& context, const BatchRecord& batch, BatchStatus& status) {
  status.business_date = batch.business_date;
  status.input_dates = ListInputDates(context, batch.versions);
  std::set<std::string> tables;
  std::set<std::string> absent_owners;
  for (const size_t index : ListPlannedQueries(batch)) {
    const BatchQuery& query = batch.queries[index];
    tables.insert(query.tables.begin(), query.tables.end());
    absent_owners.insert(query.absent_owners.begin(), query.absent_owners.end());
  }
  if (!absent_owners.empty())
    status.warnings.push_back(
        fmt::format("the answers are partial: they omit {}", fmt::join(absent_owners, ", ")));
  std::vector<std::string> stale_parts;
  for (const auto& [table, dates] : status.input_dates) {
    const std::set<std::string> owners = batch.ListStaleOwners({.tables = {table}});
    for (const auto& [owner, date] : dates) {
      if (tables.contains(table) && owners.contains(owner))
        stale_parts.push_back(DescribeMissingDelivery({table, owner, date}));
    }
  }
  if (!stale_parts.empty())
    status.warnings.push_back(fmt::format("the answers have stale inputs: {}", fmt::join(stale_parts, ", ")));
  if (!batch.business_date.empty()) return;
  for (const auto& [table, dates] : status.input_dates) {
    std::set<std::string> distinct_dates;
    for (const auto& [owner, date] : dates) distinct_dates.insert(date);
    if (dates.size() < batch.versions.at(table).size()) distinct_dates.insert("none");
    if (distinct_dates.size() == 1 || !tables.contains(table)) continue;
    status.warnings.push_back(fmt::format("table {} mixes the business dates {}; --as-of requires one", table,
                                          fmt::join(distinct_dates, ", ")));
  }
}

}  // namespace tercet
