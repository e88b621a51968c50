// The coordinator process: it follows the log, serves its organization's users, and drives its workers.
#pragma once

#include "server/node/node.h"
#include "server/storage/policy_store.h"

namespace tercet {

std::unique_ptr<Node> StartCoordinator(const NodeConfig& config, const Federation& federation,
                                       TransportOptions transport_options, const NodeOptions& options,
                                       const PolicySource& policy_source);

}  // namespace tercet
