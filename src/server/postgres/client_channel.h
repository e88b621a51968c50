// What a running statement may do with its client.
#pragma once

#include <string_view>

namespace tercet::postgres {

// Methods throw ConnectionClosed if the client is gone or the server stops.
class ClientChannel {
 public:
  virtual ~ClientChannel() = default;

  virtual void SendNotice(std::string_view message) = 0;
  // Whether a CancelRequest has arrived since the last call.
  virtual bool TakeCancelRequest() = 0;
};

}  // namespace tercet::postgres
