// A node that is one of its organization's three voters (docs/failover.md).
#pragma once

#include <functional>

#include "server/node/node.h"

namespace tercet {

using ServiceFactory = std::function<std::unique_ptr<Node>(const NodeConfig&, const NodeOptions&)>;

// A worker's services run all the time. A coordinator's run only during its terms; between them it listens on
// no port but those of its voter and its metrics, and mirrors the active coordinator's state.
std::unique_ptr<Node> StartVotingNode(const NodeConfig& config, const NodeOptions& options,
                                      ServiceFactory start_services);

// The voter of a witness, without the worker's services. Null for any other node, or if it fails to start.
std::unique_ptr<Node> TryStartWitnessVoter(const NodeConfig& config);

}  // namespace tercet
