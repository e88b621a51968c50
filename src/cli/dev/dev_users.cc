#include "cli/dev/dev_users.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/answer_directory.h"
#include "cli/dev/data_directory.h"
#include "cli/organization_directory.h"
#include "common/crypto.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "common/threads.h"
#include "server/answers/answer_writer.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds kProgressInterval(10);
constexpr size_t kFetchThreadCount = 8;

template <typename Function>
double MeasureSeconds(Function function) {
  const Clock::time_point start_time = Clock::now();
  function();
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

std::function<void(const BatchStatus&)> MakeProgressPrinter() {
  return [next_time = Clock::now() + kProgressInterval](const BatchStatus& status) mutable {
    if (Clock::now() < next_time) return;
    next_time = Clock::now() + kProgressInterval;
    std::string line = fmt::format("{} of {} tasks finished", status.finished_task_count, status.task_count);
    for (const std::string& cause : status.waiting_for) line += "; waiting for " + cause;
    std::cerr << EscapeControlCharacters(line) << '\n';
  };
}

Json ReportLinks(const std::vector<LinkStatus>& before, const std::vector<LinkStatus>& after) {
  Json links = Json::array();
  for (size_t index = 0; index < after.size(); ++index) {
    links.push_back({{"from", after[index].from},
                     {"to", after[index].to},
                     {"bytes", after[index].byte_count - before[index].byte_count}});
  }
  return links;
}

Json ReportQueries(const BatchStatus& status) {
  Json queries = Json::array();
  for (const QueryStatus& query : status.queries) {
    const bool is_cancelled = query.state == QueryState::kCancelled;
    queries.push_back({{"name", query.name},
                       {"status", FormatQueryState(is_cancelled ? QueryState::kFailed : query.state)},
                       {"error", query.error ? Json(*query.error) : Json()},
                       {"shared_rows", query.shared_rows},
                       {"rounds", query.rounds}});
  }
  return queries;
}

Json ReportProcesses(const std::vector<NodeStatus>& nodes) {
  Json processes = Json::array();
  for (const NodeStatus& node : nodes) {
    processes.push_back({{"name", node.name},
                         {"peak_resident_bytes", node.peak_resident_bytes},
                         {"restarts", node.restart_count}});
  }
  processes.push_back(
      {{"name", "dev"}, {"peak_resident_bytes", ReadPeakResidentBytes(getpid())}, {"restarts", 0}});
  return processes;
}

// Those that an earlier start with more workers has left in the state directory.
void RetireSurplusWorkers(Client& client, const DevFederationOptions& options) {
  const fs::path directory = options.state_directory / client.GetOrganization();
  for (size_t index = options.worker_count; fs::exists(GetConfigPath(directory, GetWorkerName(index)));
       ++index) {
    try {
      client.RetireWorker(GetWorkerName(index));
    } catch (const UserError& error) {
      spdlog::debug("event=worker_not_retired cause={:?}", error.what());  // the coordinator never knew it
    }
  }
}

// Returns the number of released queries.
size_t StageAnswers(Client& client, const BatchStatus& status, AnswerDirectory& directory) {
  std::vector<std::string> released_names;
  for (const QueryStatus& query : status.queries) {
    if (query.state == QueryState::kReleased) {
      if (query.feedback_recipients.empty()) released_names.push_back(query.name);
    } else {
      std::cerr << EscapeControlCharacters(
          fmt::format("{} {}: {}\n", query.name, FormatQueryState(query.state), query.error.value_or("")),
          "\n");
    }
  }
  RunInParallel(
      released_names.size(),
      [&](size_t index) {
        const std::string& name = released_names[index];
        directory.StageAnswer(name, client.Fetch(status.batch_id, name), AnswerFormat::kCsv);
      },
      kFetchThreadCount);
  return std::ranges::count(status.queries, QueryState::kReleased, &QueryStatus::state);
}

// Writes the parts of the feedback reports that go to the organization of `client`.
void WriteFeedbackParts(Client& client, const BatchStatus& status, const fs::path& output_directory) {
  AnswerDirectory directory(output_directory, status.batch_id, status);
  std::vector<std::string> query_names;
  for (const QueryStatus& query : status.queries) {
    if (!query.feedback_recipients.contains(client.GetOrganization())) continue;
    query_names.push_back(query.name);
    if (query.state != QueryState::kReleased) continue;
    client.WaitForBatch(status.batch_id);
    directory.StageAnswer(query.name, client.FetchFeedback(status.batch_id, query.name), AnswerFormat::kCsv);
  }
  directory.CommitFiles(query_names);
}

}  // namespace

DevUsers::DevUsers(DevFederation& federation) : federation_(federation) {
  for (const auto& [name, organization] : federation.GetFederation().organizations) {
    organizations_.push_back(name);
    clients_[name] = nullptr;
  }
  RunInParallel(organizations_.size(), [&](size_t index) {
    std::unique_ptr<Client>& client = clients_.at(organizations_[index]);
    client = std::make_unique<Client>(federation.GetUserConfigPath(organizations_[index]));
    client->WaitUntilReady(federation.GetOptions().worker_count);
    RetireSurplusWorkers(*client, federation.GetOptions());
  });
}

void DevUsers::AddSnapshots(const fs::path& data_directory) {
  snapshot_seconds_ = MeasureSeconds([&] {
    AddTableSnapshots(data_directory, /*is_public=*/true);  // first, since domains refer to public tables
    AddTableSnapshots(data_directory, /*is_public=*/false);
  });
}

void DevUsers::AddTableSnapshots(const fs::path& data_directory, bool is_public) {
  std::vector<std::pair<std::string, AddSnapshotRequest>> requests;
  for (const TablePartFiles& part :
       ListDataDirectory(federation_.GetFederation(), data_directory, is_public)) {
    requests.emplace_back(part.owner, AddSnapshotRequest{.table = part.table,
                                                         .files = part.files,
                                                         .csv_format = part.csv_format,
                                                         .allows_shrinking = true});
  }
  RunInParallel(requests.size(), [&](size_t index) {
    const auto& [owner, request] = requests[index];
    try {
      clients_.at(owner)->AddSnapshot(request);
    } catch (const UserError& error) {
      throw UserError(fmt::format("{} cannot add a snapshot of {}: {}", owner, request.table, error.what()));
    }
  });
}

void DevUsers::ApproveQueries(const std::vector<QueryText>& queries, const std::string& recipient) {
  approval_seconds_ = MeasureSeconds([&] {
    RunInParallel(organizations_.size(), [&](size_t index) {
      clients_.at(organizations_[index])
          ->Approve({.queries = queries,
                     .recipient = recipient,
                     .terms = {.allows_detail = true, .changing_tables = {kAllTables}}});
    });
  });
}

Client& DevUsers::GetRecipientClient(const std::string& recipient) {
  return *clients_.at(recipient.empty() ? federation_.GetFederation().recipients.front() : recipient);
}

bool DevUsers::RunBatch(const std::vector<QueryText>& queries, const std::string& recipient,
                        const fs::path& output_directory) {
  Client& client = GetRecipientClient(recipient);
  const std::string batch_id = "dev-" + EncodeHex(GenerateRandomBytes(6));
  const std::vector<LinkStatus> initial_links = federation_.GetLinkShaper().GetLinkStatuses();
  BatchStatus status;
  const double batch_seconds = MeasureSeconds([&] {
    client.Submit({.batch_id = batch_id, .queries = queries, .recipient = recipient});
    status = client.WaitForBatch(batch_id, MakeProgressPrinter());
  });
  const std::vector<LinkStatus> final_links = federation_.GetLinkShaper().GetLinkStatuses();
  AnswerDirectory directory(output_directory, batch_id, status);
  const size_t released_count = StageAnswers(client, status, directory);
  for (const auto& [name, owner] : clients_) WriteFeedbackParts(*owner, status, output_directory / name);

  const Json report = {{"batch_id", batch_id},
                       {"snapshot_seconds", snapshot_seconds_},
                       {"approval_seconds", approval_seconds_},
                       {"batch_seconds", batch_seconds},
                       {"rounds", status.rounds},
                       {"links", ReportLinks(initial_links, final_links)},
                       {"queries", ReportQueries(status)},
                       {"processes", ReportProcesses(federation_.GetSupervisor().GetNodeStatuses())}};
  directory.StageFile("report.json", report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
  std::vector<std::string> query_names;
  std::ranges::transform(queries, std::back_inserter(query_names), &QueryText::name);
  directory.CommitFiles(query_names);
  std::cerr << fmt::format("{} of {} queries released in {:.1f} s; see {}\n", released_count, queries.size(),
                           batch_seconds, (output_directory / "report.json").string());
  return released_count == queries.size();
}

}  // namespace tercet
