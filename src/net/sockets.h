// TCP below TLS: listening, dialing and socket options.
#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <string>

namespace tercet {

// Binds and listens on "host:port". Throws EnvironmentError, or UserError for a malformed address.
asio::ip::tcp::acceptor OpenAcceptor(const asio::any_io_executor& executor, const std::string& address);
std::string FormatEndpoint(const asio::ip::tcp::endpoint& endpoint);

// Hands each accepted socket, on an executor from `make_executor`, to `serve`, until `acceptor` is closed.
asio::awaitable<void> AcceptSockets(asio::ip::tcp::acceptor& acceptor,
                                    std::function<asio::any_io_executor()> make_executor,
                                    std::function<void(asio::ip::tcp::socket)> serve);

asio::awaitable<asio::ip::tcp::resolver::results_type> ResolveAddress(asio::ip::tcp::resolver& resolver,
                                                                      std::string address);

// Asks the HTTP proxy that `socket` is connected to for a tunnel to `address` (RFC 9110, section 9.3.6).
asio::awaitable<void> RequestTunnel(asio::ip::tcp::socket& socket, std::string address);
// Reads up to the empty line and returns the first line. The sender must await a reply before it sends more.
asio::awaitable<std::string> ReadHttpStartLine(asio::ip::tcp::socket& socket);

// Disables Nagle's algorithm, and makes the kernel drop the connection if the peer's machine stays silent.
void ConfigureSocket(asio::ip::tcp::socket& socket);

// Discards input until the peer closes. Closing with unread input would send a reset, which can overtake
// the last bytes written.
asio::awaitable<void> DrainSocket(asio::ip::tcp::socket& socket);

// Closes a socket or an acceptor, and ignores errors.
template <typename Socket>
void CloseSocket(Socket& socket) {
  std::error_code ignored;
  std::ignore = socket.close(ignored);
}

}  // namespace tercet
