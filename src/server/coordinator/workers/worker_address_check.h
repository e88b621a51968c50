// A connection verifies only its peer's organization, so a worker's advertised_address may reach another
// node.
#pragma once

#include <optional>
#include <string>

#include "server/coordinator/context.h"

namespace tercet {

// A message with the remedy if another node answers at the address of `worker`. Throws EnvironmentError if
// none does.
std::optional<std::string> FindAddressConflict(const CoordinatorContext& context, const WorkerAddress& worker,
                                               std::chrono::milliseconds timeout = kCallTimeout);

}  // namespace tercet
