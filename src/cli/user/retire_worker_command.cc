#include <fmt/format.h>

#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"

namespace tercet {
namespace {

struct RetireWorkerOptions {
  ClientOptions client;
  std::string name;
};

void RetireWorker(const RetireWorkerOptions& options) {
  options.client.MakeClient()->RetireWorker(options.name);
  std::cout << fmt::format("retired worker {}; check the replicas with `tercet doctor`\n", options.name);
}

}  // namespace

void AddRetireWorkerCommand(CLI::App& app) {
  auto [command, options] =
      AddClientCommand(app, "retire-worker", "Stop waiting for a worker that will not return", RetireWorker);
  command.footer(
      "It deletes nothing, and the worker joins again if it starts. An owner that is left with one worker "
      "has no replicas.");
  command.add_option("name", options.name, "A stopped worker of this organization")->required();
}

}  // namespace tercet
