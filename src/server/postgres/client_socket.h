// A blocking connection that starts in cleartext and can switch to TLS.
#pragma once

#include <asio/io_context.hpp>
#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "net/tls_stream.h"
#include "server/postgres/messages.h"

namespace tercet::postgres {

// One thread, which blocks SIGPIPE, uses it; any thread may call Abort. Failures throw ConnectionClosed.
class ClientSocket : public ByteStream {
 public:
  using Clock = std::chrono::steady_clock;

  // Write fails while `may_write`, which is optional, returns false.
  ClientSocket(asio::ip::tcp::socket socket, std::function<bool()> may_write);

  void ReadExactly(std::span<char> bytes) override;
  void Write(std::string_view bytes) override;
  // Returns the client's verified DER certificate, or an empty string if it presented none.
  std::string StartTls(SSL_CTX& context);
  bool HasTls() const { return tls_.has_value(); }

  // Operations that have not finished by then fail.
  void SetDeadline(Clock::time_point deadline) { deadline_ = deadline; }
  // Throws if the client has closed the connection, or after Abort.
  void CheckConnected();
  // Ends the output, and waits briefly for the client to close, so that it can read what was written last.
  void Close();
  void Abort();

 private:
  template <typename Result>
  Result RunOperation(asio::awaitable<Result> operation);

  const std::function<bool()> may_write_;
  asio::io_context io_context_{1};
  asio::ip::tcp::socket socket_;
  std::optional<TlsStream> tls_;
  Clock::time_point deadline_ = Clock::time_point::max();
};

}  // namespace tercet::postgres
