// The congestion control algorithm of a TCP socket (TCP_CONGESTION in tcp(7)).
#pragma once

#include <string>

namespace tercet {

// Returns false, and leaves the socket unchanged, unless the kernel lets this process use the algorithm
// `name`.
bool SetCongestionControl(int socket_descriptor, const std::string& name);
bool IsCongestionControlAllowed(const std::string& name);

}  // namespace tercet
