// Keeps ports for nodes that a test stops and starts again, while other processes take free ports.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <string>
#include <vector>

#include "net/sockets.h"

namespace tercet {

class PortReservations {
 public:
  // A bound socket that does not listen holds the port, and a node can still listen on it.
  std::string ReserveAddress() {
    auto& socket = sockets_.emplace_back(io_context_, asio::ip::tcp::v4());
    socket.set_option(asio::socket_base::reuse_address(true));
    socket.bind({asio::ip::address_v4::loopback(), 0});
    return FormatEndpoint(socket.local_endpoint());
  }

 private:
  asio::io_context io_context_;
  std::vector<asio::ip::tcp::socket> sockets_;
};

}  // namespace tercet
