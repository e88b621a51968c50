#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/api/report_arguments.h"
#include "server/api/request_validation.h"

namespace tercet {
namespace {

struct PurgeOptions {
  ClientOptions client;
  std::vector<std::string> batch_ids;
  std::optional<uint32_t> kept_count;
  std::optional<uint32_t> min_age_days;
  bool is_dry_run = false;
  bool includes_feedback = false;
};

// The parties' shares are the only copy of a part that its owner has not fetched. The coordinator
// enforces this rule, since the status may be outdated.
bool HasReleasedFeedback(const BatchStatus& batch) {
  return !batch.is_purged && std::ranges::any_of(batch.queries, [](const QueryStatus& query) {
    return query.state == QueryState::kReleased && !query.feedback_recipients.empty();
  });
}

bool HasQueryInState(const BatchStatus& batch, QueryState state) {
  return std::ranges::count(batch.queries, state, &QueryStatus::state) > 0;
}

struct ReportRun {
  const BatchStatus& batch;
  const QueryStatus& query;
};

// Whether `later`, a later run of the same report, counts towards the runs that are kept instead of `run`.
bool SupersedesRun(const ReportRun& later, const ReportRun& run) {
  if (run.query.state == QueryState::kFailed) return true;
  const auto is_absent = [&](const std::string& owner) { return run.query.absent_owners.contains(owner); };
  const auto is_stale = [&](const std::string& owner) { return run.query.stale_owners.contains(owner); };
  return later.query.state == QueryState::kReleased && later.batch.business_date >= run.batch.business_date &&
         std::ranges::all_of(later.query.absent_owners, is_absent) &&
         std::ranges::all_of(later.query.stale_owners,
                             [&](const std::string& owner) { return is_absent(owner) || is_stale(owner); });
}

// Whether the `later_runs` that supersede `run` have `kept_count` distinct business dates. Each run without a
// business date counts separately.
bool IsRunExpired(const ReportRun& run, const std::vector<ReportRun>& later_runs, size_t kept_count) {
  std::set<std::string> dates;
  size_t later_count = 0;
  for (const ReportRun& later : later_runs) {
    if (later_count >= kept_count) break;
    const std::string& date = later.batch.business_date;
    if (SupersedesRun(later, run) && (date.empty() || dates.insert(date).second)) ++later_count;
  }
  return later_count >= kept_count;
}

// Of `batches`, which are finished and in the log's order, those with a released or failed query that is not
// expired.
std::set<uint64_t> ListKeptLogIndexes(const std::vector<BatchStatus>& batches, size_t kept_count) {
  // The submitter, the query name, the arguments, and whether the recipient gets rows.
  using ReportKey = std::tuple<std::string, std::string, QueryArguments, bool>;
  std::map<ReportKey, std::vector<ReportRun>> runs_by_report;
  std::set<uint64_t> kept_indexes;
  for (const BatchStatus& batch : std::views::reverse(batches)) {
    for (const QueryStatus& query : batch.queries) {
      if (query.state != QueryState::kReleased && query.state != QueryState::kFailed) continue;
      const ReportRun run{batch, query};
      auto& later_runs = runs_by_report[{batch.submitter, query.name,
                                         RemoveBusinessDateArgument(query.arguments, batch.business_date),
                                         query.feedback_recipients.empty()}];
      if (!IsRunExpired(run, later_runs, kept_count)) kept_indexes.insert(batch.log_index);
      later_runs.push_back(run);
    }
  }
  return kept_indexes;
}

std::vector<BatchStatus> SelectOldBatches(Client& client, const PurgeOptions& options) {
  if (!options.kept_count && !options.min_age_days)
    throw CLI::RequiredError("batch-ids, --keep-last or --keep-days");
  std::vector<BatchStatus> batches = client.ListBatches();
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return batch.recipient != client.GetOrganization() || batch.is_purged || !batch.IsFinished();
  });
  const std::set<uint64_t> kept_indexes = ListKeptLogIndexes(batches, options.kept_count.value_or(0));
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return kept_indexes.contains(batch.log_index) ||
           !(HasQueryInState(batch, QueryState::kReleased) || HasQueryInState(batch, QueryState::kFailed));
  });
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return options.min_age_days && std::chrono::seconds(std::time(nullptr) - batch.unix_time) <
                                       std::chrono::days(*options.min_age_days);
  });
  return batches;
}

void RunPurge(const PurgeOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  std::vector<BatchStatus> batches =
      options.batch_ids.empty() ? SelectOldBatches(*client, options) : std::vector<BatchStatus>();
  for (const std::string& batch_id : options.batch_ids) batches.push_back(client->GetStatus(batch_id));
  std::erase_if(batches, [&](const BatchStatus& batch) {
    if (options.includes_feedback || !HasReleasedFeedback(batch)) return false;
    const std::string message = DescribeKeptFeedback(EscapeControlCharacters(batch.batch_id));
    if (!options.batch_ids.empty()) throw UserError(message);
    std::cerr << "warning: " << message << '\n';
    return true;
  });
  std::vector<std::string> batch_ids;
  std::ranges::transform(batches, std::back_inserter(batch_ids), &BatchStatus::GetExactId);
  if (!options.is_dry_run && !batch_ids.empty()) client->PurgeBatches(batch_ids, options.includes_feedback);
  for (const BatchStatus& batch : batches)
    std::cout << fmt::format("{} batch {}\n", options.is_dry_run ? "would purge" : "purged",
                             EscapeControlCharacters(batch.batch_id));
}

}  // namespace

void AddPurgeCommand(CLI::App& app) {
  auto [command, options] = AddClientCommand(
      app, "purge", "Delete old answers, and their shares at the computing parties", RunPurge);
  command.footer(
      "Only an owner of the recipient may purge. The batches stay in the log and in `tercet audit`.\nWith "
      "both options, a batch must be old by each.");
  CLI::Option* ids = command.add_option("batch-ids", options.batch_ids, "Finished batches")->type_name("ID");
  command
      .add_option("--keep-last", options.kept_count,
                  "Keep each report's answers for this many business dates, and purge the other batches")
      ->type_name("COUNT")
      ->excludes(ids);
  command.add_option("--keep-days", options.min_age_days, "Purge all but the batches of this many days")
      ->type_name("DAYS")
      ->excludes(ids);
  command.add_flag("--include-feedback", options.includes_feedback,
                   "Also purge batches with feedback reports, including parts that no owner has fetched");
  command.add_flag("--dry-run", options.is_dry_run, "List the batches, and purge nothing");
}

}  // namespace tercet
