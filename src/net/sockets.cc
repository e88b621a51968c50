#include "net/sockets.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <array>
#include <asio/read_until.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "common/error.h"
#include "net/address.h"

namespace tercet {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxHttpHeaderBytes = 8192;
constexpr int kKeepaliveSeconds = 10;
constexpr int kUnacknowledgedTimeoutMs = 30'000;
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);

void SetTcpOption(tcp::socket& socket, int option, int value) {
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::generic_category(), "setsockopt");
  }
}

}  // namespace

tcp::acceptor OpenAcceptor(const asio::any_io_executor& executor, const std::string& address) {
  const auto [host, port] = ParseAddress(address);
  try {
    const auto endpoints =
        tcp::resolver(executor).resolve(host, std::to_string(port), tcp::resolver::passive);
    return {executor, endpoints.begin()->endpoint(), /*reuse_addr=*/true};
  } catch (const std::system_error& error) {
    throw EnvironmentError(fmt::format("cannot listen on {}: {}", address, error.code().message()));
  }
}

std::string FormatEndpoint(const tcp::endpoint& endpoint) {
  return FormatAddress({endpoint.address().to_string(), endpoint.port()});
}

asio::awaitable<void> AcceptSockets(tcp::acceptor& acceptor,
                                    std::function<asio::any_io_executor()> make_executor,
                                    std::function<void(tcp::socket)> serve) {
  while (acceptor.is_open()) {
    std::error_code error;
    tcp::socket socket(make_executor());
    co_await acceptor.async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
    if (!acceptor.is_open()) break;
    try {
      if (!error) {
        serve(std::move(socket));
        continue;
      }
    } catch (const std::bad_alloc&) {
      error = std::make_error_code(std::errc::not_enough_memory);
    }
    spdlog::warn("event=accept_failed cause={:?}", error.message());
    asio::steady_timer timer(acceptor.get_executor(), kAcceptRetryDelay);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

asio::awaitable<tcp::resolver::results_type> ResolveAddress(tcp::resolver& resolver, std::string address) {
  const Address parsed = ParseAddress(address);
  const std::string port = std::to_string(parsed.port);
  co_return co_await resolver.async_resolve(parsed.host, port, tcp::resolver::numeric_service,
                                            asio::use_awaitable);
}

asio::awaitable<void> RequestTunnel(tcp::socket& socket, std::string address) {
  const std::string request =
      fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n\r\n", FormatAddress(ParseAddress(address)));
  co_await asio::async_write(socket, asio::buffer(request), asio::use_awaitable);
  const std::string status_line = co_await ReadHttpStartLine(socket);
  if (!status_line.starts_with("HTTP/1.1 2") && !status_line.starts_with("HTTP/1.0 2")) {
    throw EnvironmentError("the proxy answered: " + status_line);
  }
}

asio::awaitable<std::string> ReadHttpStartLine(tcp::socket& socket) {
  std::string header;
  co_await asio::async_read_until(socket, asio::dynamic_buffer(header, kMaxHttpHeaderBytes), "\r\n\r\n",
                                  asio::use_awaitable);
  co_return header.substr(0, header.find('\r'));
}

void ConfigureSocket(tcp::socket& socket) {
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::keep_alive(true));
  SetTcpOption(socket, TCP_KEEPIDLE, kKeepaliveSeconds);
  SetTcpOption(socket, TCP_KEEPINTVL, kKeepaliveSeconds);
  SetTcpOption(socket, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
}

asio::awaitable<void> DrainSocket(tcp::socket& socket) {
  std::array<char, 4096> discarded{};
  std::error_code error;
  std::ignore = socket.shutdown(tcp::socket::shutdown_send, error);
  while (!error) {
    co_await socket.async_read_some(asio::buffer(discarded),
                                    asio::redirect_error(asio::use_awaitable, error));
  }
}

}  // namespace tercet
