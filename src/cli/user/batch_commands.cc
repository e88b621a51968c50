// submit, status, cancel, fetch and run.
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "cli/query_files.h"
#include "cli/user/batch_output.h"
#include "cli/user/client_options.h"
#include "common/crypto.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/api/api_json.h"
#include "server/api/request_validation.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;

// `status` should name the cause of an outage rather than wait it out.
constexpr int kStatusTimeoutSeconds = 5;

constexpr uint32_t kDefaultDeadlineSeconds = 3600;
constexpr std::chrono::seconds kDeliveryPollInterval{2};

struct BatchOptions {
  ClientOptions client;
  std::string batch_id;
  QueryFiles files;
  std::vector<std::string> query_names;
  std::string recipient;
  std::vector<uint64_t> versions;
  QueryArguments arguments;
  std::string business_date;
  uint32_t deadline_seconds = kDefaultDeadlineSeconds;
  std::set<std::string> absent_owners;
  std::string format;
  AnswerOptions answers;
  bool waits = false;
  bool approves = false;
};

void PrintStatus(const BatchStatus& status, const BatchOptions& options) {
  std::cout << (options.format == "json" ? FormatJson(status) : FormatBatchStatus(status));
}

bool HasUnansweredQuery(const BatchStatus& status) {
  return std::ranges::any_of(status.queries,
                             [](const QueryStatus& query) { return query.error.has_value(); });
}

// Returns at `deadline` too: the submission then names what is missing.
void WaitForDeliveries(Client& client, const BatchRequest& request, Clock::time_point deadline) {
  std::set<std::string> reported_inputs;
  while (Clock::now() < deadline) {
    std::vector<std::string> missing_inputs;
    try {
      missing_inputs = client.ListMissingInputs(request);
    } catch (const EnvironmentError& error) {
      missing_inputs = {fmt::format("the coordinator ({})", error.what())};
    }
    if (missing_inputs.empty()) return;
    for (const std::string& input : missing_inputs) {
      if (reported_inputs.insert(input).second)
        std::cerr << "waiting for " << EscapeControlCharacters(input) << '\n';
    }
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kDeliveryPollInterval));
  }
}

Clock::time_point GetDeadline(const BatchOptions& options) {
  return Clock::now() + std::chrono::seconds(options.business_date.empty() ? 0 : options.deadline_seconds);
}

// With a business date, an unavailable coordinator or computing party is awaited until `deadline`, as a
// delivery is. `request` must be idempotent.
template <typename Request>
auto RetryUntilDeadline(Clock::time_point deadline, const Request& request) {
  for (std::string reported_cause;; std::this_thread::sleep_for(kDeliveryPollInterval)) {
    try {
      return request();
    } catch (const EnvironmentError& error) {
      if (Clock::now() >= deadline) throw;
      if (std::exchange(reported_cause, error.what()) != error.what())
        std::cerr << fmt::format("waiting for the coordinator ({})\n",
                                 EscapeControlCharacters(reported_cause));
    }
  }
}

BatchStatus SubmitBatch(Client& client, const BatchOptions& options, const std::string& batch_id,
                        Clock::time_point deadline) {
  const QueryContext context = MakeQueryContext(client, options.recipient);
  const BatchRequest request{
      batch_id,
      RetryUntilDeadline(deadline,
                         [&] { return options.files.LoadQueries(context, /*keeps_refused_queries=*/true); }),
      options.recipient,
      RetryUntilDeadline(deadline, [&] { return ResolveVersions(client, options.versions); }),
      options.arguments,
      options.business_date,
      options.absent_owners};
  return RetryUntilDeadline(deadline, [&] {
    while (true) {
      WaitForDeliveries(client, request, deadline);
      try {
        return client.Submit(request);
      } catch (const UserError&) {
        // A new policy or a drop may have made a delivery missing again.
        if (Clock::now() >= deadline || client.ListMissingInputs(request).empty()) throw;
      }
    }
  });
}

void RunSubmit(const BatchOptions& options) {
  const BatchStatus status =
      SubmitBatch(*options.client.MakeClient(), options, options.batch_id, GetDeadline(options));
  PrintStatus(status, options);
  if (std::ranges::count(status.queries, QueryState::kRefused, &QueryStatus::state) > 0)
    throw CLI::RuntimeError(kExitFailure);
}

void RunStatus(const BatchOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  if (options.batch_id.empty()) {
    const std::vector<BatchStatus> statuses = client->ListBatches();
    std::cout << (options.format == "json" ? FormatJson(statuses) : FormatBatchList(statuses));
    return;
  }
  const BatchStatus status =
      options.waits ? WaitWithProgress(*client, options.batch_id) : client->GetStatus(options.batch_id);
  PrintStatus(status, options);
  if (options.waits && HasUnansweredQuery(status)) throw CLI::RuntimeError(kExitFailure);
}

void RunCancel(const BatchOptions& options) {
  PrintStatus(options.client.MakeClient()->Cancel(options.batch_id, options.query_names), options);
}

void RunFetch(const BatchOptions& options) {
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const BatchStatus status = options.waits ? WaitWithProgress(*client, options.batch_id)
                                           : client->GetStatus(options.batch_id, options.query_names);
  std::cerr << FormatWarnings(status);
  if (!WriteBatchAnswers(*client, status, options.query_names, options.answers))
    throw CLI::RuntimeError(kExitFailure);
}

// Whether this organization has submitted batch `batch_id` for itself. The policy may have had other
// recipients then.
bool HasOwnBatch(Client& client, const std::string& batch_id) {
  try {
    const BatchStatus status = client.GetStatus(batch_id);
    return status.submitter == client.GetOrganization() && status.recipient == status.submitter;
  } catch (const UserError&) {
    return false;
  }
}

BatchStatus SubmitOwnBatch(Client& client, const BatchOptions& options, const std::string& batch_id) {
  const auto start_time = Clock::now();
  const Clock::time_point deadline = GetDeadline(options);
  try {
    const std::string recipient =
        RetryUntilDeadline(deadline, [&] { return client.ResolveRecipient(options.recipient); });
    if (recipient != client.GetOrganization()) {
      throw UserError(
          fmt::format("only users of {} may fetch these answers; use `tercet submit` instead", recipient));
    }
  } catch (const UserError&) {
    if (!HasOwnBatch(client, batch_id)) throw;
  }
  if (options.approves)
    RetryUntilDeadline(deadline, [&] {
      return client.Approve(
          {.queries = options.files.LoadQueriesToApprove(MakeQueryContext(client, options.recipient)),
           .recipient = options.recipient,
           .file_texts = options.files.ReadFileTexts()},
          start_time);
    });
  std::cerr << fmt::format("submitting batch {}\n", batch_id);
  return SubmitBatch(client, options, batch_id, deadline);
}

void RunBatch(const BatchOptions& options) {
  ValidateAnswerOptions(options.answers, options.files.paths.size());
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const std::string batch_id =
      options.batch_id.empty() ? "run-" + EncodeHex(GenerateRandomBytes(6)) : options.batch_id;
  const BatchStatus status = SubmitOwnBatch(*client, options, batch_id);
  std::cerr << FormatWarnings(status);
  if (!WriteBatchAnswers(*client, WaitWithProgress(*client, status.batch_id), {}, options.answers))
    throw CLI::RuntimeError(kExitFailure);
}

CLI::Option& AddSubmissionOptions(CLI::App& command, BatchOptions& options) {
  AddQueryFileOptions(command, options.files)->required();
  AddRecipientOption(command, options.recipient);
  AddSnapshotOption(command, options.versions);
  AddArgumentOption(command, options.arguments);
  CLI::Option* business_date =
      AddBusinessDateOption(command, options.business_date,
                            "Read the deliveries for this business date; also the default of $as_of");
  command
      .add_option("--deadline", options.deadline_seconds,
                  "Wait this long for them, such as 0, 90s, 30m or 6h; default: 1h")
      ->transform(CLI::AsNumberWithUnit(std::map<std::string, uint32_t>{{"s", 1}, {"m", 60}, {"h", 3600}})
                      .description(""))
      ->type_name("DURATION")
      ->needs(business_date);
  command
      .add_option("--without", options.absent_owners,
                  "Omit these owners, if the others allow it; the answers are labelled partial")
      ->type_name("ORGANIZATION")
      ->delimiter(',')
      ->allow_extra_args(false);
  return *command
              .add_option("--batch-id", options.batch_id,
                          "Names the batch; repeating it returns the same batch")
              ->type_name("ID");
}

void AddQuerySelection(CLI::App& command, BatchOptions& options) {
  command.add_option("batch-id", options.batch_id, "The batch")->required();
  command.add_option("queries", options.query_names, "Query names; default: all")->type_name("NAME");
}

void AddAnswerOptions(CLI::App& command, AnswerOptions& options) {
  command.add_option("--format", options.format, "Default: csv with --output-directory, else table")
      ->check(CLI::IsMember({"table", "csv", "spreadsheet", "json", "parquet"}));
  command
      .add_option("-o,--output-directory", options.output_directory,
                  "Write one file per answer, and BATCH.provenance.json")
      ->type_name("DIRECTORY");
}

void AddSubmitCommand(CLI::App& app) {
  auto [command, options] = AddClientCommand(
      app, "submit", "Submit queries as one batch, and return once it is durably accepted", RunSubmit);
  command.footer("Exits with 1 if a query is refused; the others run.");
  AddSubmissionOptions(command, options).required();
  AddReportFormatOption(command, options.format);
}

void AddStatusCommand(CLI::App& app) {
  auto [command, options] =
      AddClientCommand(app, "status", "Show a batch's progress and what it is waiting for", RunStatus);
  command.get_option("--timeout")->default_val(kStatusTimeoutSeconds);
  CLI::Option* batch_id = command.add_option("batch-id", options.batch_id, "Default: list all batches");
  command
      .add_flag("--wait", options.waits,
                "Wait for every outcome; exit with 1 unless all queries are released")
      ->needs(batch_id);
  AddReportFormatOption(command, options.format);
}

void AddCancelCommand(CLI::App& app) {
  auto [command, options] =
      AddClientCommand(app, "cancel", "Cancel the queries of a batch that have no outcome yet", RunCancel);
  command.footer("Users of the submitter and of the recipient may cancel. Prints the resulting status.");
  AddQuerySelection(command, options);
  AddReportFormatOption(command, options.format);
}

void AddFetchCommand(CLI::App& app) {
  auto [command, options] = AddClientCommand(app, "fetch", "Print or save released answers", RunFetch);
  command.footer("Only users of the recipient may fetch. Exits with 1 if a query has no answer.");
  AddQuerySelection(command, options);
  AddAnswerOptions(command, options.answers);
  command.add_flag("--wait", options.waits, "Wait for the batch to finish first");
}

void AddRunCommand(CLI::App& app) {
  auto [command, options] =
      AddClientCommand(app, "run", "Submit queries, show their progress, and fetch the answers", RunBatch);
  command.footer(
      "The default batch ID is random. Ctrl-C leaves the batch running.\nExits with 1 unless every query is "
      "released.");
  AddSubmissionOptions(command, options);
  command.add_flag("--approve", options.approves,
                   "As an owner, first approve the queries for this organization");
  AddAnswerOptions(command, options.answers);
}

}  // namespace

void AddBatchCommands(CLI::App& app) {
  AddSubmitCommand(app);
  AddStatusCommand(app);
  AddCancelCommand(app);
  AddFetchCommand(app);
  AddRunCommand(app);
}

}  // namespace tercet
