#include "net/congestion_control.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

namespace tercet {

bool SetCongestionControl(int socket_descriptor, const std::string& name) {
  return setsockopt(socket_descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

bool IsCongestionControlAllowed(const std::string& name) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const bool is_allowed = SetCongestionControl(descriptor, name);
  close(descriptor);
  return is_allowed;
}

}  // namespace tercet
