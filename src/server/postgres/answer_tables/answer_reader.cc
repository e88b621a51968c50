#include "server/postgres/answer_tables/answer_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <future>

#include "common/ascii.h"
#include "server/postgres/error.h"
#include "server/postgres/retry_call.h"
#include "server/postgres/system_catalog.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

constexpr size_t kMaxLoadedMib = 256;
constexpr int kMaxRunningQueryCount = 4;  // of all sessions; bounds the coordinator's memory
constexpr std::chrono::milliseconds kPollInterval{10};

class QuerySlot {
 public:
  // Waits for a free slot. `check_not_cancelled` may throw.
  explicit QuerySlot(const std::function<void()>& check_not_cancelled) {
    while (++GetRunningCount() > kMaxRunningQueryCount) {
      --GetRunningCount();
      check_not_cancelled();
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  ~QuerySlot() { --GetRunningCount(); }
  QuerySlot(const QuerySlot&) = delete;
  QuerySlot& operator=(const QuerySlot&) = delete;

 private:
  static std::atomic<int>& GetRunningCount() {
    static std::atomic<int> count = 0;
    return count;
  }
};

PostgresError MakeCancellationError() { return {sqlstate::kQueryCanceled, "the query was cancelled"}; }

template <typename Function>
auto RetryUnlessCancelled(ClientChannel& client, const Function& function) {
  try {
    return RetryCall(client, /*advice=*/"", function);
  } catch (const InterruptedRetryError&) {
    throw MakeCancellationError();
  }
}

// The exact spelling decides only among reports whose names differ in case.
const ReleasedReport& GetReport(const std::vector<ReleasedReport>& reports, const std::string& name) {
  std::vector<const ReleasedReport*> matches;
  for (const ReleasedReport& report : reports) {
    if (report.name == name) return report;
    if (ConvertToLowerCase(report.name) == ConvertToLowerCase(name)) matches.push_back(&report);
  }
  if (matches.size() == 1) return *matches[0];
  if (matches.size() > 1)
    throw UserError(fmt::format("answers.{} may be {} or {}", name, matches[0]->name, matches[1]->name));
  throw PostgresError(
      sqlstate::kUndefinedTable,
      fmt::format("there is no table answers.{0}: this organization has no answer of {0} from "
                  "a batch that it submitted with --as-of",
                  name));
}

std::vector<ReleasedReport> SelectReports(const std::vector<ReleasedReport>& reports,
                                          const std::set<std::string>& names) {
  std::vector<ReleasedReport> selected;
  std::map<std::string, std::string> spellings;  // by the name in lower case
  for (const std::string& name : names) {
    const ReleasedReport& report = GetReport(reports, name);
    if (!report.load_error.empty()) throw EnvironmentError(report.load_error);
    const auto [spelling, is_new] = spellings.emplace(ConvertToLowerCase(name), report.name);
    if (is_new) selected.push_back(report);
    if (spelling->second == report.name) continue;
    throw UserError(fmt::format("one query cannot read both {} and {}, whose names differ only in case",
                                spelling->second, report.name));
  }
  return selected;
}

// Throws EnvironmentError if a purge has removed the answer since it was listed, so that the query starts
// again.
PackedRows FetchListedAnswer(const UserServices& services, const std::string& report_name,
                             const std::string& exact_batch_id) {
  try {
    return services.fetch_answer(exact_batch_id, report_name);
  } catch (const UserError& error) {
    for (const ReleasedReport& report : services.list_reports()) {
      if (report.name == report_name &&
          std::ranges::count(report.answers, exact_batch_id, &DatedAnswer::exact_batch_id) > 0)
        throw;
    }
    throw EnvironmentError(error.what());
  }
}

void SendOwnerNotices(ClientChannel& client, const ReleasedReport& report, const LoadedAnswers& answers) {
  std::set<std::string> partial_dates;
  std::set<std::string> stale_dates;
  for (const auto& [index, rows] : answers) {
    const DatedAnswer& answer = report.answers[index];
    if (!answer.absent_owners.empty()) partial_dates.insert(answer.business_date);
    if (!answer.stale_owners.empty()) stale_dates.insert(answer.business_date);
  }
  if (!partial_dates.empty()) {
    client.SendNotice(fmt::format("answers.{} is partial for {}; see tercet_absent_owners", report.name,
                                  fmt::join(partial_dates, ", ")));
  }
  if (!stale_dates.empty()) {
    client.SendNotice(fmt::format("answers.{} has stale inputs for {}; see tercet_stale_owners", report.name,
                                  fmt::join(stale_dates, ", ")));
  }
}

}  // namespace

std::vector<ReleasedReport> AnswerReader::ResolveReports(const std::string& sql) {
  const std::set<std::string> names = ListAnswerTableNames(sql);
  if (names.empty()) return {};
  return RetryUnlessCancelled(client_, [&] { return LoadReports(names); });
}

std::optional<RowSet> AnswerReader::DescribeQuery(const std::string& sql) {
  const AnswerQuery query{sql, ResolveReports(sql), std::time(nullptr)};
  if (query.reports.empty()) return std::nullopt;
  return PlanAnswerQuery(query).columns;
}

std::optional<PackedRows> AnswerReader::RunQuery(const std::string& sql) {
  const std::set<std::string> names = ListAnswerTableNames(sql);
  if (names.empty()) return std::nullopt;
  const QuerySlot slot([this] { CheckNotCancelled(); });
  AnswerQuery query{.sql = sql, .unix_time = std::time(nullptr)};
  std::vector<LoadedAnswers> answers = RetryUnlessCancelled(client_, [&] {
    query.reports = LoadReports(names);
    return LoadAnswers(query, PlanAnswerQuery(query));
  });
  for (size_t index = 0; index < answers.size(); ++index)
    SendOwnerNotices(client_, query.reports[index], answers[index]);
  std::packaged_task<PackedRows(const std::stop_token&)> task([&](const std::stop_token& stop_token) {
    return RunAnswerQuery(query, std::move(answers), stop_token);
  });
  std::future<PackedRows> result = task.get_future();
  const std::jthread thread(std::move(task));  // its destructor ends the child process
  while (result.wait_for(kPollInterval) != std::future_status::ready) CheckNotCancelled();
  return result.get();
}

std::vector<ReleasedReport> AnswerReader::ListCatalogReports(const std::string& sql) {
  const auto is_catalog_name = [](const SqlToken& token) {
    const std::string name = ConvertToLowerCase(token.GetValue());
    return name.starts_with("pg_") || name == "information_schema";
  };
  if (std::ranges::none_of(TokenizeSql(sql), is_catalog_name)) return {};
  try {
    std::vector<ReleasedReport> reports = services_.list_reports();
    std::erase_if(reports, [&](const ReleasedReport& report) {
      if (!report.load_error.empty())
        client_.SendNotice(
            fmt::format("the catalog omits {}.{}: {}", kAnswerSchema, report.name, report.load_error));
      return !report.load_error.empty();
    });
    return reports;
  } catch (const EnvironmentError& error) {
    client_.SendNotice(fmt::format("the catalog omits the schema {}: {}", kAnswerSchema, error.what()));
    return {};
  }
}

std::vector<ReleasedReport> AnswerReader::LoadReports(const std::set<std::string>& names) {
  std::vector<ReleasedReport> reports = SelectReports(services_.list_reports(), names);
  for (ReleasedReport& report : reports) {
    if (std::ranges::count(report.columns.column_types, kVarcharType) == 0) continue;
    const Federation& policy = report.load_policy();
    const bool is_restored =
        RestoreComputedTypes(report.columns, DescribeComputedColumns(policy, report.sql));
    report.has_unverified_types = !is_restored || policy.policy_hash != report.policy_hash;
  }
  return reports;
}

std::vector<LoadedAnswers> AnswerReader::LoadAnswers(const AnswerQuery& query, const AnswerQueryPlan& plan) {
  std::vector<LoadedAnswers> answers(query.reports.size());
  size_t byte_count = 0;
  for (size_t report_index = 0; report_index < answers.size(); ++report_index) {
    const ReleasedReport& report = query.reports[report_index];
    for (const size_t index : plan.answer_indexes.at(report_index)) {
      CheckNotCancelled();
      const DatedAnswer& answer = report.answers.at(index);
      if (!answer.is_opened)
        throw EnvironmentError(
            fmt::format("waiting for the release of {} in batch {}", report.name, answer.batch_id));
      PackedRows& rows = answers[report_index][index];
      rows = FetchListedAnswer(services_, report.name, answer.exact_batch_id);
      byte_count += rows.bytes.size();
      if (byte_count <= kMaxLoadedMib << 20) continue;
      throw PostgresError(
          sqlstate::kLimitExceeded,
          fmt::format("the query reads more than {} MiB of answers; compare business_date with "
                      "constants in the WHERE clause of each use of answers.{}",
                      kMaxLoadedMib, report.name));
    }
  }
  return answers;
}

void AnswerReader::CheckNotCancelled() {
  if (client_.TakeCancelRequest()) throw MakeCancellationError();
}

}  // namespace tercet::postgres
