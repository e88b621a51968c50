#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <map>
#include <ranges>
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

// Of `batches`, which are in the log's order: those before the `kept_count` newest with an answer. A batch
// also stays if it has the last answer of a query that one of those newest has run without an answer.
std::vector<BatchStatus> RemoveNewestBatches(const std::vector<BatchStatus>& batches, size_t kept_count) {
  std::vector<BatchStatus> old_batches;
  std::map<std::string, bool> has_answer;  // by the name of each query of the kept batches
  for (const BatchStatus& batch : std::views::reverse(batches)) {
    const bool is_newest = kept_count > 0;
    if (is_newest && HasQueryInState(batch, QueryState::kReleased)) --kept_count;
    bool is_kept = is_newest;
    for (const QueryStatus& query : batch.queries) {
      const bool is_released = query.state == QueryState::kReleased;
      if (is_newest) {
        has_answer[query.name] |= is_released;
      } else if (is_released && has_answer.contains(query.name) &&
                 !std::exchange(has_answer[query.name], true)) {
        std::cerr << EscapeControlCharacters(fmt::format(
                         "warning: batch {} is not purged: it has the last answer of {}; name the batch to "
                         "purge it",
                         batch.batch_id, query.name))
                  << '\n';
        is_kept = true;
      }
    }
    if (!is_kept) old_batches.push_back(batch);
  }
  std::ranges::reverse(old_batches);
  return old_batches;
}

std::vector<BatchStatus> SelectOldBatches(Client& client, const PurgeOptions& options) {
  if (!options.kept_count && !options.min_age_days)
    throw CLI::RequiredError("batch-ids, --keep-last or --keep-days");
  std::vector<BatchStatus> batches = client.ListBatches();
  std::erase_if(batches, [&](const BatchStatus& batch) {
    return batch.recipient != client.GetOrganization() || batch.is_purged || !batch.IsFinished() ||
           !(HasQueryInState(batch, QueryState::kReleased) || HasQueryInState(batch, QueryState::kFailed));
  });
  batches = RemoveNewestBatches(batches, options.kept_count.value_or(0));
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
