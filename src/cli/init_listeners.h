// The addresses on which the nodes that `tercet init` configures listen.
#pragma once

#include <string>
#include <vector>

#include "cli/init_options.h"
#include "net/node_config.h"

namespace tercet {

bool HasGateway(const InitOptions& options);

// All interfaces, since a machine's public name need not be one of its own addresses.
std::string ChooseListenAddress(const std::string& advertised_address);

// Empty unless the node `name` is a voter. The witness is `options.witness_name`, else the worker that is
// configured as one, else the first. Throws UserError if `options.witness_name` is not a worker.
std::vector<std::string> ListVoterAddresses(const InitOptions& options, const std::string& name);

NodeConfig MakeNodeConfig(const InitOptions& options, Role role, const std::string& name,
                          const std::string& address);

// Throws UserError if two listeners on one machine would have the same port. A node that is configured
// already has the listeners of its file.
void CheckListenerPorts(const InitOptions& options);

}  // namespace tercet
