// Tells a coordinator that a worker is busy with EnableStateEncryption, so that its party does not count as
// lost.
#pragma once

#include <thread>

#include "net/node_config.h"

namespace tercet {

// At a worker, sends heartbeats from the time its data key is loaded until the result is destroyed.
std::jthread StartEncryptionHeartbeats(const NodeConfig& config);

}  // namespace tercet
