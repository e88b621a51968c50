#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "common/error.h"
#include "common/text_table.h"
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

// The recipient gets no row of a feedback report.
bool HasAnswer(const BatchStatus& batch) {
  return std::ranges::any_of(batch.queries, [](const QueryStatus& query) {
    return query.state == QueryState::kReleased && query.feedback_recipients.empty();
  });
}

// Of `batches`, which are in the log's order, those that `--keep-last kept_count` keeps: the `kept_count`
// newest with an answer, as many with feedback, the failures among them, and each batch with the last answer
// of a query that has been submitted again without one.
std::set<uint64_t> ListKeptLogIndexes(const std::vector<BatchStatus>& batches, size_t kept_count) {
  std::set<uint64_t> kept_indexes;
  if (kept_count == 0) return kept_indexes;
  size_t answer_count = 0;
  size_t feedback_count = 0;
  std::map<std::string, bool> has_later_answer;  // by the name of each query of the later batches
  for (const BatchStatus& batch : std::views::reverse(batches)) {
    bool is_kept = std::max(answer_count, feedback_count) < kept_count;
    if (batch.IsFinished() && HasAnswer(batch)) is_kept |= answer_count++ < kept_count;
    if (batch.IsFinished() && HasReleasedFeedback(batch)) is_kept |= feedback_count++ < kept_count;
    for (const QueryStatus& query : batch.queries) {
      const auto [entry, is_last_run] = has_later_answer.try_emplace(query.name, false);
      if (query.state != QueryState::kReleased || !batch.IsFinished()) continue;
      if (std::exchange(entry->second, true) || is_last_run || is_kept) continue;
      std::cerr << EscapeControlCharacters(fmt::format(
                       "warning: batch {} is not purged: it has the last answer of {}; name the batch to "
                       "purge it",
                       batch.batch_id, query.name))
                << '\n';
      is_kept = true;
    }
    if (is_kept) kept_indexes.insert(batch.log_index);
  }
  return kept_indexes;
}

std::vector<BatchStatus> SelectOldBatches(Client& client, const PurgeOptions& options) {
  if (!options.kept_count && !options.min_age_days)
    throw CLI::RequiredError("batch-ids, --keep-last or --keep-days");
  std::vector<BatchStatus> batches = client.ListBatches();
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return batch.recipient != client.GetOrganization() || batch.is_purged;
  });
  const std::set<uint64_t> kept_indexes = ListKeptLogIndexes(batches, options.kept_count.value_or(0));
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return kept_indexes.contains(batch.log_index) || !batch.IsFinished() ||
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
                  "Purge all but this many of the newest batches with an answer")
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
