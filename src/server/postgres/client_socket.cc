#include "server/postgres/client_socket.h"

#include <poll.h>

#include <asio/co_spawn.hpp>
#include <asio/read.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/use_future.hpp>
#include <asio/write.hpp>

#include "net/sockets.h"
#include "server/postgres/error.h"

namespace tercet::postgres {
namespace {

constexpr std::chrono::seconds kDrainTimeout{1};

}  // namespace

ClientSocket::ClientSocket(asio::ip::tcp::socket socket, std::function<bool()> may_write)
    : may_write_(std::move(may_write)), socket_(io_context_) {
  ConfigureSocket(socket);
  const asio::ip::tcp protocol = socket.local_endpoint().protocol();
  socket_.assign(protocol, socket.release());
}

template <typename Result>
Result ClientSocket::RunOperation(asio::awaitable<Result> operation) {
  std::future<Result> result = asio::co_spawn(io_context_, std::move(operation), asio::use_future);
  io_context_.restart();
  io_context_.run_until(deadline_);
  if (!io_context_.stopped()) {
    Abort();
    io_context_.run();
    throw ConnectionClosed("timeout");
  }
  try {
    return result.get();
  } catch (const std::exception& error) {
    throw ConnectionClosed(error.what());
  }
}

void ClientSocket::ReadExactly(std::span<char> bytes) {
  if (tls_) return RunOperation(tls_->ReadExactly(bytes));
  RunOperation(asio::async_read(socket_, asio::buffer(bytes.data(), bytes.size()), asio::use_awaitable));
}

void ClientSocket::Write(std::string_view bytes) {
  if (may_write_ && !may_write_()) throw ConnectionClosed("this coordinator has lost its lease");
  if (tls_) {
    RunOperation(tls_->Write(bytes));
    RunOperation(tls_->Flush());
  } else {
    RunOperation(asio::async_write(socket_, asio::buffer(bytes), asio::use_awaitable));
  }
}

std::string ClientSocket::StartTls(SSL_CTX& context) {
  return RunOperation(tls_.emplace(context, socket_, TlsStream::Side::kServer).PerformHandshake());
}

void ClientSocket::CheckConnected() {
  pollfd descriptor{.fd = socket_.native_handle(), .events = POLLRDHUP};
  if (poll(&descriptor, 1, 0) > 0) throw ConnectionClosed("the client closed the connection");
}

void ClientSocket::Close() {
  SetDeadline(Clock::now() + kDrainTimeout);
  if (tls_) RunOperation(tls_->SendClosingAlert());
  RunOperation(DrainSocket(socket_));
}

void ClientSocket::Abort() { shutdown(socket_.native_handle(), SHUT_RDWR); }

}  // namespace tercet::postgres
