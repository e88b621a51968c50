#include "server/coordinator/workers/worker_address_check.h"

#include <fmt/format.h>

#include "server/api/node_report.h"

namespace tercet {

std::optional<std::string> FindAddressConflict(const CoordinatorContext& context, const WorkerAddress& worker,
                                               std::chrono::milliseconds timeout) {
  const std::string name = context.CallWorker(worker, kGetNodeName, nullptr, timeout);
  if (name == worker.name) return std::nullopt;
  return fmt::format("the advertised_address {} of {} reaches {}; correct it, and restart {}", worker.address,
                     worker.name, name, worker.name);
}

}  // namespace tercet
