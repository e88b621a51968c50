#include "cli/user/batch_output.h"

#include <spdlog/fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <iostream>

#include "cli/user/client_options.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "server/answer_writer.h"
#include "server/api_json.h"
#include "server/request_validation.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;
constexpr size_t kBarWidth = 24;

size_t CountQueries(const BatchStatus& status, QueryState state) {
  return std::ranges::count(status.queries, state, &QueryStatus::state);
}

// "28 released, 2 refused"
std::string SummarizeStates(const BatchStatus& status) {
  std::vector<std::string> counts;
  for (const QueryState state : {QueryState::kRunning, QueryState::kReleased, QueryState::kRefused,
                                 QueryState::kFailed, QueryState::kCancelled}) {
    if (const size_t count = CountQueries(status, state))
      counts.push_back(std::format("{} {}", count, FormatQueryState(state)));
  }
  return fmt::format("{}", fmt::join(counts, ", "));
}

std::string FormatDelays(const BatchStatus& status) {
  std::string text;
  for (const std::string& reason : status.waiting_for)
    text += std::format("waiting for {}\n", EscapeControlCharacters(reason));
  return text;
}

std::string FormatProgressBar(const BatchStatus& status, Clock::duration elapsed_time) {
  const double fraction = std::min(1.0, static_cast<double>(status.finished_task_count) /
                                            static_cast<double>(std::max<uint64_t>(status.task_count, 1)));
  const double seconds = std::chrono::duration<double>(elapsed_time).count();
  std::string line =
      std::format("[{:<{}}] {:3.0f}%  {:.0f} s", std::string(static_cast<size_t>(fraction * kBarWidth), '#'),
                  kBarWidth, fraction * 100, seconds);
  if (fraction > 0) line += std::format(", about {:.0f} s left", seconds * (1 - fraction) / fraction);
  return line + "  " + SummarizeStates(status);
}

std::string GetFormatName(const AnswerOptions& options) {
  if (!options.format.empty()) return options.format;
  return options.output_directory.empty() ? "table" : "csv";
}

void WriteOneAnswer(const RowSet& answer, const std::string& name, const AnswerOptions& options,
                    bool has_heading) {
  static const std::map<std::string, AnswerFormat> kFormats = {{"table", AnswerFormat::kTable},
                                                               {"csv", AnswerFormat::kCsv},
                                                               {"json", AnswerFormat::kJson},
                                                               {"parquet", AnswerFormat::kParquet}};
  const std::string format = GetFormatName(options);
  if (!options.output_directory.empty()) {
    ValidateQueryName(name);  // another organization may have chosen it
    const std::filesystem::path path =
        options.output_directory / (name + "." + (format == "table" ? "txt" : format));
    WriteAnswer(answer, kFormats.at(format), path);
    std::cout << std::format("{}: {} rows\n", path.string(), answer.rows.size());
  } else if (has_heading) {
    std::cout << std::format("== {} ==\n{}\n", EscapeControlCharacters(name),
                             FormatAnswer(answer, kFormats.at(format)));
  } else {
    std::cout << FormatAnswer(answer, kFormats.at(format));
  }
}

}  // namespace

std::string FormatBatchStatus(const BatchStatus& status) {
  std::string text = std::format("batch {} (log entry {}, recipient {}): {}\n", status.batch_id,
                                 status.log_index, status.recipient, SummarizeStates(status));
  if (status.task_count > 0)
    text += std::format("{} of {} tasks finished\n", status.finished_task_count, status.task_count);
  TextTable table{{{"query"}, {"status"}, {"shared rows", true}, {"rounds", true}}};
  std::string errors;
  for (const QueryStatus& query : status.queries) {
    table.rows.push_back({query.name, FormatQueryState(query.state), std::to_string(query.shared_rows),
                          query.rounds == 0 ? "" : std::to_string(query.rounds)});
    if (query.error) errors += std::format("{}: {}\n", query.name, *query.error);
  }
  return EscapeControlCharacters(
      text + FormatDelays(status) + "\n" + FormatTextTable(table) + (errors.empty() ? "" : "\n" + errors),
      "\n");
}

std::string FormatBatchList(const std::vector<BatchStatus>& statuses) {
  TextTable table{{{"batch"}, {"log entry", true}, {"recipient"}, {"queries"}}};
  for (const BatchStatus& status : statuses) {
    table.rows.push_back(
        {status.batch_id, std::to_string(status.log_index), status.recipient, SummarizeStates(status)});
  }
  return FormatTextTable(table);
}

BatchStatus WaitWithProgress(Client& client, const std::string& batch_id) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const std::string_view clear_line = is_terminal ? "\r\x1b[K" : "";
  const Clock::time_point start_time = Clock::now();
  std::string reported_delays;
  BatchStatus final_status = client.WaitForBatch(batch_id, [&](const BatchStatus& status) {
    std::cerr << clear_line;
    if (const std::string delays = FormatDelays(status); delays != std::exchange(reported_delays, delays))
      std::cerr << delays;
    if (is_terminal) std::cerr << FormatProgressBar(status, Clock::now() - start_time);
  });
  std::cerr << clear_line;
  return final_status;
}

void ValidateAnswerOptions(const AnswerOptions& options, size_t query_count) {
  if (!options.output_directory.empty()) return;
  if (query_count > 1 && GetFormatName(options) != "table") {
    throw UserError(std::format("{} answers do not fit in one {} stream; pass --output-directory",
                                query_count, options.format));
  }
  if (options.format == "parquet" && isatty(STDOUT_FILENO) != 0) {
    throw UserError("Parquet is binary; redirect standard output or pass --output-directory");
  }
}

bool WriteBatchAnswers(Client& client, const BatchStatus& status, std::vector<std::string> query_names,
                       const AnswerOptions& options) {
  if (query_names.empty()) {
    for (const QueryStatus& query : status.queries) query_names.push_back(query.name);
  }
  ValidateAnswerOptions(options, query_names.size());
  size_t answer_count = 0;
  for (const std::string& name : query_names) {
    try {
      WriteOneAnswer(client.Fetch(status.batch_id, name), name, options, query_names.size() > 1);
      ++answer_count;
    } catch (const UserError& error) {
      std::cerr << "error: " << EscapeControlCharacters(error.what(), "\n") << '\n';
    }
  }
  if (!options.output_directory.empty() && answer_count > 0) {
    ValidateBatchId(status.batch_id);
    WriteFileAtomically(
        std::filesystem::absolute(options.output_directory / (status.batch_id + ".provenance.json")),
        FormatJson(status));
  }
  return answer_count == query_names.size();
}

}  // namespace tercet
