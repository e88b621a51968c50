#include "cli/user/batch_output.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <iostream>

#include "cli/answer_directory.h"
#include "cli/user/client_options.h"
#include "common/ascii.h"
#include "common/error.h"
#include "common/text_table.h"
#include "compiler/lineage/feedback_shape.h"
#include "server/answers/answer_writer.h"
#include "server/api/api_json.h"
#include "server/api/request_validation.h"
#include "server/sql/sql_tokens.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;
constexpr size_t kBarWidth = 16;
constexpr std::chrono::seconds kProgressLineInterval{10};  // if standard error is not a terminal

size_t CountQueries(const BatchStatus& status, QueryState state) {
  return std::ranges::count(status.queries, state, &QueryStatus::state);
}

// "28 released, 2 refused"
std::string SummarizeStates(const BatchStatus& status) {
  std::vector<std::string> counts;
  for (const QueryState state : {QueryState::kRunning, QueryState::kReleased, QueryState::kRefused,
                                 QueryState::kFailed, QueryState::kCancelled}) {
    if (const size_t count = CountQueries(status, state))
      counts.push_back(fmt::format("{} {}", count, FormatQueryState(state)));
  }
  return fmt::format("{}", fmt::join(counts, ", "));
}

std::string FormatDelays(const BatchStatus& status) {
  std::string text;
  for (const std::string& reason : status.waiting_for)
    text += fmt::format("waiting for {}\n", EscapeControlCharacters(reason));
  return text;
}

// "42%, about 95 s left (until 14:03:20)", in local time.
std::string FormatProgress(const BatchStatus& status) {
  std::string text = fmt::format("{:.0f}%", std::floor(status.finished_fraction * 100));
  if (!status.remaining_seconds) return text;
  const auto seconds = static_cast<std::time_t>(std::ceil(*status.remaining_seconds));
  const std::time_t finish_time = std::time(nullptr) + seconds;
  std::tm local_time{};
  localtime_r(&finish_time, &local_time);
  return text + fmt::format(", about {} s left (until {:%T})", seconds, local_time);
}

// Fits in 80 columns: a wrapped line could not be erased.
std::string FormatProgressBar(const BatchStatus& status) {
  const auto length = static_cast<size_t>(std::clamp(status.finished_fraction, 0.0, 1.0) * kBarWidth);
  return fmt::format("[{:<{}}] {}, {} running", std::string(length, '#'), kBarWidth, FormatProgress(status),
                     CountQueries(status, QueryState::kRunning));
}

// "loans as of 2026-12-30 (bank1); loans as of 2026-12-31 (bank2, bank3)"
std::string FormatInputDates(const BatchStatus& status) {
  std::vector<std::string> phrases;
  for (const auto& [table, dates] : status.input_dates) {
    std::map<std::string, std::vector<std::string>> owners_by_date;
    for (const auto& [owner, date] : dates) owners_by_date[date].push_back(owner);
    for (const auto& [date, owners] : owners_by_date)
      phrases.push_back(fmt::format("{} as of {} ({})", table, date, fmt::join(owners, ", ")));
  }
  return phrases.empty()
             ? ""
             : EscapeControlCharacters(fmt::format("inputs: {}", fmt::join(phrases, "; "))) + '\n';
}

// "batch night, log entry 9, snapshots: sales (north 3, south 4)"
std::string FormatProvenanceLine(const BatchStatus& status) {
  std::vector<std::string> tables;
  for (const auto& [table, parts] : status.versions) {
    std::vector<std::string> owners;
    for (const auto& [owner, version] : parts) owners.push_back(fmt::format("{} {}", owner, version));
    tables.push_back(fmt::format("{} ({})", table, fmt::join(owners, ", ")));
  }
  return EscapeControlCharacters(fmt::format("batch {}, log entry {}, snapshots: {}", status.batch_id,
                                             status.log_index, fmt::join(tables, ", ")));
}

// The status, with the text of each query.
nlohmann::json MakeProvenance(const BatchStatus& status, const std::vector<QueryText>& texts) {
  nlohmann::json provenance = status;
  for (size_t index = 0; index < texts.size(); ++index)
    provenance.at("queries").at(index)["sql"] = texts[index].sql;
  return provenance;
}

// Empty if the batch has no query `name`.
std::string FormatQueryProvenance(const BatchStatus& status, const std::vector<QueryText>& texts,
                                  const std::string& name) {
  const auto text = std::ranges::find(texts, name, &QueryText::name);
  if (text == texts.end()) return "";
  return FormatJson({{"batch_id", status.batch_id},
                     {"log_index", status.log_index},
                     {"versions", status.versions},
                     {"business_date", status.business_date},
                     {"input_dates", status.input_dates},
                     {"absent_owners", status.queries.at(text - texts.begin()).absent_owners},
                     {"stale_owners", status.queries.at(text - texts.begin()).stale_owners},
                     {"query", name},
                     {"sql", text->sql}});
}

std::string GetFormatName(const AnswerOptions& options) {
  if (!options.format.empty()) return options.format;
  return options.output_directory.empty() ? "table" : "csv";
}

AnswerFormat GetFormat(const AnswerOptions& options) {
  static const std::map<std::string, AnswerFormat> kFormats = {{"table", AnswerFormat::kTable},
                                                               {"csv", AnswerFormat::kCsv},
                                                               {"spreadsheet", AnswerFormat::kSpreadsheet},
                                                               {"json", AnswerFormat::kJson},
                                                               {"parquet", AnswerFormat::kParquet}};
  return kFormats.at(GetFormatName(options));
}

bool IsPartial(const BatchStatus& status, const std::string& name) {
  const auto query = std::ranges::find(status.queries, name, &QueryStatus::name);
  return query != status.queries.end() && !query->absent_owners.empty();
}

void PrintAnswer(const PackedRows& answer, const std::string& name, const std::string& provenance,
                 AnswerFormat format, bool has_heading, bool is_partial) {
  if (has_heading || (is_partial && format == AnswerFormat::kTable)) {
    std::cout << fmt::format("== {} ==\n{}\n",
                             EscapeControlCharacters(name) + (is_partial ? " (partial)" : ""),
                             FormatAnswer(answer, format));
  } else {
    std::cout << FormatAnswer(answer, format, provenance);
  }
}

// Null unless the query `name` is a feedback report.
const QueryStatus* FindFeedback(const BatchStatus& status, const std::string& name) {
  const auto query = std::ranges::find(status.queries, name, &QueryStatus::name);
  return query != status.queries.end() && !query->feedback_recipients.empty() ? &*query : nullptr;
}

// The names of the feedback reports in which the client's organization had a part, among the batches of
// `recipient`.
std::set<std::string> ListReceivedReports(Client& client, const std::string& recipient) {
  std::set<std::string> names;
  for (const BatchStatus& batch : client.ListBatches()) {
    for (const QueryStatus& query : batch.queries) {
      if (batch.recipient == recipient && query.feedback_recipients.contains(client.GetOrganization()))
        names.insert(query.name);
    }
  }
  return names;
}

// The feedback reports that were refused before a compilation could find their recipients. A view can hide
// the recipient column, so the name of another batch's report counts too.
std::set<std::string> ListUncompiledReports(Client& client, const BatchStatus& status,
                                            const std::vector<QueryText>& texts) {
  const auto is_recipient_column = [](const SqlToken& token) {
    return ConvertToLowerCase(token.GetValue()) == kFeedbackColumnName;
  };
  std::optional<std::set<std::string>> received_reports;
  std::set<std::string> names;
  for (size_t index = 0; index < texts.size() && client.GetOrganization() != status.recipient; ++index) {
    const QueryStatus& query = status.queries.at(index);
    if (query.state != QueryState::kRefused || !query.feedback_recipients.empty()) continue;
    if (!received_reports) received_reports = ListReceivedReports(client, status.recipient);
    if (received_reports->contains(query.name) ||
        std::ranges::any_of(TokenizeSql(texts[index].sql), is_recipient_column))
      names.insert(query.name);
  }
  return names;
}

// `query_names`, or by default the queries that concern `organization`. Throws UserError if it may not fetch
// them.
std::vector<std::string> SelectQueries(const std::string& organization, const BatchStatus& status,
                                       const std::set<std::string>& uncompiled_reports,
                                       std::vector<std::string> query_names) {
  // An absent owner fetches too, which gives the cause and moves the file of an earlier batch away.
  const auto is_owner_of_report = [&](const std::string& name) {
    if (uncompiled_reports.contains(name)) return true;
    const QueryStatus* feedback = FindFeedback(status, name);
    return feedback != nullptr && (feedback->feedback_recipients.contains(organization) ||
                                   feedback->absent_owners.contains(organization));
  };
  if (query_names.empty()) {
    for (const QueryStatus& query : status.queries) {
      if (organization == status.recipient || is_owner_of_report(query.name))
        query_names.push_back(query.name);
    }
  }
  if (query_names.empty() || !std::ranges::all_of(query_names, is_owner_of_report))
    ValidateFetchingOrganization(organization, status.recipient, status.batch_id);
  return query_names;
}

// Removes the feedback reports from the `query_names` of the batch's recipient, which has no part in them,
// and prints their outcomes. Returns whether all are released.
bool ReportFeedbackOutcomes(const BatchStatus& status, std::vector<std::string>& query_names) {
  bool are_released = true;
  std::erase_if(query_names, [&](const std::string& name) {
    const QueryStatus* query = FindFeedback(status, name);
    if (query == nullptr) return false;
    const bool is_released = query->state == QueryState::kReleased;
    are_released &= is_released;
    const std::string message =
        is_released
            ? fmt::format("{} is a feedback report: each of its {} owners fetches its own part of batch {}",
                          name, query->feedback_recipients.size(), status.batch_id)
            : fmt::format("error: {} has no answer: {}", name, query->error.value_or("it is still running"));
    std::cerr << EscapeControlCharacters(message, "\n") << '\n';
    return true;
  });
  return are_released;
}

}  // namespace

std::string FormatWarnings(const BatchStatus& status) {
  std::string text;
  for (const std::string& warning : status.warnings)
    text += fmt::format("warning: {}\n", EscapeControlCharacters(warning));
  return text;
}

std::string FormatBatchStatus(const BatchStatus& status) {
  std::string text = fmt::format("batch {} (log entry {}, recipient {}): {}\n", status.batch_id,
                                 status.log_index, status.recipient, SummarizeStates(status));
  if (status.task_count > 0)
    text += fmt::format("{} of {} tasks finished; {}\n", status.finished_task_count, status.task_count,
                        FormatProgress(status));
  TextTable table{{{"query"}, {"status"}, {"shared rows", true}, {"rounds", true}}};
  std::string errors;
  for (const QueryStatus& query : status.queries) {
    table.rows.push_back({query.name, FormatQueryState(query.state), std::to_string(query.shared_rows),
                          query.rounds == 0 ? "" : std::to_string(query.rounds)});
    if (query.error) errors += fmt::format("{}: {}\n", query.name, *query.error);
  }
  return EscapeControlCharacters(text + FormatInputDates(status) + FormatWarnings(status) +
                                     FormatDelays(status) + "\n" + FormatTextTable(table) +
                                     (errors.empty() ? "" : "\n" + errors),
                                 "\n");
}

std::string FormatBatchList(const std::vector<BatchStatus>& statuses) {
  TextTable table{{{"batch"}, {"log entry", true}, {"recipient"}, {"queries"}, {"as of"}, {"accepted"}}};
  for (const BatchStatus& status : statuses) {
    table.rows.push_back({status.batch_id, std::to_string(status.log_index), status.recipient,
                          SummarizeStates(status), status.business_date, FormatUnixTime(status.unix_time)});
  }
  return FormatTextTable(table);
}

BatchStatus WaitWithProgress(Client& client, const std::string& batch_id) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const std::string_view clear_line = is_terminal ? "\r\x1b[K" : "";
  Clock::time_point last_line_time = Clock::now();
  std::string reported_delays;
  BatchStatus final_status = client.WaitForBatch(batch_id, [&](const BatchStatus& status) {
    std::cerr << clear_line;
    if (const std::string delays = FormatDelays(status); delays != std::exchange(reported_delays, delays))
      std::cerr << delays;
    if (is_terminal) {
      std::cerr << FormatProgressBar(status);
    } else if (Clock::now() - last_line_time >= kProgressLineInterval) {
      std::cerr << FormatProgressBar(status) << '\n';
      last_line_time = Clock::now();
    }
  });
  std::cerr << clear_line;
  return final_status;
}

void ValidateAnswerOptions(const AnswerOptions& options, size_t query_count) {
  if (!options.output_directory.empty()) return;
  if (query_count > 1 && GetFormatName(options) != "table") {
    throw UserError(fmt::format("{} answers do not fit in one {} stream; pass --output-directory",
                                query_count, options.format));
  }
  if (options.format == "parquet" && isatty(STDOUT_FILENO) != 0) {
    throw UserError("Parquet is binary; redirect standard output or pass --output-directory");
  }
}

bool WriteBatchAnswers(Client& client, const BatchStatus& status, std::vector<std::string> query_names,
                       const AnswerOptions& options) {
  const std::vector<QueryText> texts = client.ListQueryTexts(status.GetExactId());
  const std::set<std::string> uncompiled_reports = ListUncompiledReports(client, status, texts);
  query_names = SelectQueries(client.GetOrganization(), status, uncompiled_reports, std::move(query_names));
  // The files in the output directory may be the only copies.
  if (status.is_purged) throw UserError(fmt::format("the answers of batch {} were purged", status.batch_id));
  const bool is_feedback_released =
      client.GetOrganization() != status.recipient || ReportFeedbackOutcomes(status, query_names);
  ValidateAnswerOptions(options, query_names.size());
  // The ID that the user chose, also if another organization had taken it.
  const bool is_own = status.batch_id.ends_with("@" + client.GetOrganization());
  const std::string batch_name =
      is_own ? status.batch_id.substr(0, status.batch_id.find('@')) : status.batch_id;
  ValidateBatchId(batch_name);      // another organization may have chosen it
  BatchStatus own_status = status;  // the log's outcome omits why an owner's part has no rows
  AnswerDirectory directory(options.output_directory, batch_name, own_status);
  std::string file_list;
  size_t answer_count = 0;
  for (const std::string& name : query_names) {
    try {
      if (uncompiled_reports.contains(name)) {
        const auto query = std::ranges::find(status.queries, name, &QueryStatus::name);
        throw UserError(fmt::format("{} has no answer: {}", name, query->error.value_or("it was refused")));
      }
      const bool is_feedback = FindFeedback(status, name) != nullptr;
      const std::string provenance = FormatQueryProvenance(status, texts, name);
      if (options.output_directory.empty()) {
        const PackedRows answer = is_feedback
                                      ? ConcatenateChunks(client.FetchFeedback(status.GetExactId(), name))
                                      : client.Fetch(status.GetExactId(), name);
        PrintAnswer(answer, name, provenance, GetFormat(options), query_names.size() > 1,
                    IsPartial(status, name));
      } else if (is_feedback) {
        const auto [path, row_count] = directory.StageAnswer(
            name, client.FetchFeedback(status.GetExactId(), name), GetFormat(options), provenance);
        file_list += fmt::format("{}: {} rows\n", path.string(), row_count);
      } else {
        const PackedRows answer = client.Fetch(status.GetExactId(), name);
        const std::filesystem::path path =
            directory.StageAnswer(name, answer, GetFormat(options), provenance);
        file_list += fmt::format("{}: {} rows\n", path.string(), answer.CountRows());
      }
      ++answer_count;
    } catch (const UserError& error) {
      std::cerr << "error: " << EscapeControlCharacters(error.what(), "\n") << '\n';
      for (QueryStatus& query : own_status.queries) {
        if (query.name == name && query.state == QueryState::kReleased && !query.feedback_recipients.empty())
          query.error = error.what();
      }
    }
  }
  if (!options.output_directory.empty()) {
    if (answer_count > 0)
      directory.StageFile(batch_name + ".provenance.json", FormatJson(MakeProvenance(status, texts)));
    directory.CommitFiles(query_names);
    std::cout << file_list;
  } else if (answer_count > 0) {
    std::cerr << FormatProvenanceLine(status) << '\n' << FormatInputDates(status);
  }
  return answer_count == query_names.size() && is_feedback_released;
}

}  // namespace tercet
