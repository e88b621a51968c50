#include "server/sources/connector_runs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "common/child_process.h"
#include "common/files.h"
#include "common/random_access_file.h"
#include "common/threads.h"
#include "local/ingest/source_paths.h"
#include "server/sources/connector_output.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kResultPollInterval{20};

nlohmann::json LoadDeclaration(const fs::path& sources_file, const std::string& name) {
  if (sources_file.empty()) throw UserError("the worker's configuration has no sources_file");
  toml::table sources;
  try {
    sources = toml::parse(ReadFile(sources_file));
  } catch (const toml::parse_error& error) {
    // The parser's message may quote a credential.
    throw UserError(
        fmt::format("{}: line {} is not valid TOML", sources_file.string(), error.source().begin.line));
  } catch (const EnvironmentError& error) {
    throw UserError(error.what());
  }
  const toml::table* declaration = sources[name].as_table();
  if (declaration == nullptr)
    throw UserError(fmt::format("{} declares no source {}", sources_file.string(), name));
  const toml::array* command = (*declaration)["command"].as_array();
  if (command == nullptr || !command->is_homogeneous(toml::node_type::string))
    throw UserError(fmt::format("{}: {}.command must be an array of strings", sources_file.string(), name));
  std::stringstream text;
  text << toml::json_formatter(*declaration);
  return nlohmann::json::parse(text);
}

// `mirror_path` has a file for each listed object, so the rules for local directories apply to it.
void SelectMirroredFiles(const fs::path& mirror_path, const fs::path& data_directory,
                         ConnectorResult& result) {
  try {
    const std::vector<std::string> paths = ListSourceFiles(mirror_path);
    const std::set<std::string> selected_paths(paths.begin(), paths.end());
    std::erase_if(result.display_names,
                  [&](const auto& file) { return !selected_paths.contains(file.first); });
  } catch (const UserError& error) {
    std::string message = error.what();
    const std::string prefix = data_directory / "";
    for (size_t offset = message.find(prefix); offset != std::string::npos; offset = message.find(prefix))
      message.erase(offset, prefix.size());
    throw UserError(message);
  }
}

ConnectorResult WaitForResult(ChildProcess& process, ConnectorOutput& pipe, const fs::path& directory,
                              const std::stop_token& stop_token, std::atomic<uint64_t>& received_byte_count) {
  while (!stop_token.stop_requested()) {
    const std::optional<int> wait_status = process.PollWaitStatus();
    const size_t byte_count = pipe.ReceiveBytes(kResultPollInterval);
    received_byte_count += byte_count;
    if (pipe.GetResult()) {
      const nlohmann::json output = nlohmann::json::parse(*pipe.GetResult());
      auto result = output.get<ConnectorResult>();
      if (output.contains("mirror_path"))
        SelectMirroredFiles(output.at("mirror_path").get<std::string>(), directory / "data", result);
      return result;
    }
    if (wait_status && byte_count == 0)
      return {.error =
                  fmt::format("the source's command {} without a result", DescribeWaitStatus(*wait_status))};
  }
  return {.error = "the read was cancelled"};
}

// The process lives until the stop request, since that of a plan may hold a transaction open. If it is a
// wrapper, the connector exits when the pipe is closed.
void RunConnector(const std::stop_token& stop_token, const nlohmann::json& input, const fs::path& directory,
                  std::promise<ConnectorResult> promise,
                  const std::shared_ptr<std::atomic<uint64_t>>& received_byte_count) {
  std::optional<ConnectorOutput> pipe;
  std::optional<ChildProcess> process;
  ConnectorResult result;
  try {
    GetSystemFileSystem().CreateDirectories(directory);
    // Not encrypted, since the connector has no key. It holds neither rows nor credentials.
    OpenRawFile(directory / "request.json", O_WRONLY | O_CREAT | O_TRUNC, /*is_owner_only=*/true)
        ->Append(input.dump());
    pipe.emplace(directory / "output.pipe");
    auto command = input.at("declaration").at("command").get<std::vector<std::string>>();
    command.push_back(directory);
    // A library's diagnostics may quote a credential.
    result = WaitForResult(process.emplace(command, "/dev/null"), *pipe, directory, stop_token,
                           *received_byte_count);
  } catch (const UserError& error) {
    result = {.error = error.what(), .is_user_error = true};
  } catch (const std::exception& error) {
    result = {.error = error.what()};
  }
  promise.set_value(std::move(result));
  while (!stop_token.stop_requested()) SleepFor(std::chrono::hours(1), stop_token);
}

}  // namespace

ConnectorStatus ConnectorRuns::PollRun(const ConnectorRequest& request, const TableDefinition& table,
                                       const fs::path& upload_directory) {
  const fs::path directory =
      upload_directory / (request.pin ? fmt::format("shard-{}", request.shard_index) : "plan");
  std::unique_lock lock(mutex_);
  Run& run = runs_[request.upload_id][directory];
  if (!run.thread.joinable()) {
    nlohmann::json input = request;
    input["declaration"] = LoadDeclaration(sources_file_, request.source.name);
    for (const ColumnDefinition& column : table.columns) {
      input["columns"].push_back(column.name);
      input["column_types"].push_back(column.type.name);
    }
    std::promise<ConnectorResult> promise;
    run.result = promise.get_future();
    run.thread =
        std::jthread(RunConnector, std::move(input), directory, std::move(promise), run.received_byte_count);
  }
  const std::shared_future<ConnectorResult> result = run.result;
  const auto received_byte_count = run.received_byte_count;
  lock.unlock();
  if (result.wait_for(kConnectorPollInterval) == std::future_status::ready) return {.result = result.get()};
  return {.written_byte_count = *received_byte_count};
}

void ConnectorRuns::StopRuns(const std::string& upload_id) {
  const std::scoped_lock lock(mutex_);
  runs_.erase(upload_id);
}

}  // namespace tercet
