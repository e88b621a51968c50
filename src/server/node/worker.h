// The worker process: it stores segments, and runs the tasks that its coordinator assigns.
#pragma once

#include "server/node/node.h"
#include "server/storage/policy_store.h"

namespace tercet {

std::unique_ptr<Node> StartWorker(const NodeConfig& config, const Federation& federation,
                                  TransportOptions transport_options, const NodeOptions& options,
                                  const PolicySource& policy_source);

}  // namespace tercet
