#include "cli/dev/link_shaper.h"

#include <fmt/format.h>

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/experimental/awaitable_operators.hpp>
#include <asio/io_context.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>
#include <thread>

#include "cli/dev/shaped_link.h"
#include "common/error.h"
#include "net/address.h"
#include "net/sockets.h"

namespace tercet {

using asio::ip::tcp;

// Serves the connections that one organization dials to another, on a thread of its own.
class LinkShaper::Proxy {
 public:
  Proxy(std::set<std::string> destinations, ShapedLink& forward_link, ShapedLink& backward_link)
      : destinations_(std::move(destinations)),
        forward_link_(forward_link),
        backward_link_(backward_link),
        acceptor_(OpenAcceptor(io_context_.get_executor(), "127.0.0.1:0")),
        address_(FormatEndpoint(acceptor_.local_endpoint())) {
    const auto serve = [this](tcp::socket client) {
      asio::co_spawn(io_context_, ServeClient(std::move(client)), asio::detached);
    };
    asio::co_spawn(
        io_context_,
        AcceptSockets(acceptor_, [this] { return io_context_.get_executor(); }, serve), asio::detached);
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  ~Proxy() { io_context_.stop(); }

  const std::string& GetAddress() const { return address_; }

 private:
  // An exception closes both sockets, which is how the nodes learn of it.
  asio::awaitable<void> ServeClient(tcp::socket client) {
    using asio::experimental::awaitable_operators::operator&&;
    const std::string request_line = co_await ReadHttpStartLine(client);
    co_await forward_link_.WaitUntilUnblocked();
    co_await backward_link_.WaitUntilUnblocked();
    co_await SleepUntil(ShapedLink::Clock::now() + 2 * forward_link_.GetShape().delay);  // TCP's handshake
    tcp::socket server(io_context_);
    const std::string status = co_await ConnectToDestination(request_line, server);
    const std::string response = fmt::format("HTTP/1.1 {}\r\n\r\n", status);
    co_await asio::async_write(client, asio::buffer(response), asio::use_awaitable);
    if (!status.starts_with('2')) co_return;
    client.set_option(tcp::no_delay(true));
    server.set_option(tcp::no_delay(true));
    co_await (RelayBytes(client, server, forward_link_) && RelayBytes(server, client, backward_link_));
  }

  // Returns the HTTP status.
  asio::awaitable<std::string> ConnectToDestination(const std::string& request_line,
                                                    tcp::socket& server) const {
    const auto destination = std::ranges::find_if(destinations_, [&](const std::string& address) {
      return request_line.starts_with(fmt::format("CONNECT {} ", address));
    });
    if (destination == destinations_.end()) co_return "403 Not a node of this organization";
    const Address address = ParseAddress(*destination);
    const tcp::endpoint endpoint(asio::ip::make_address(address.host), address.port);
    std::error_code error;
    co_await server.async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
    co_return error ? "502 " + error.message() : "200 Connected";
  }

  const std::set<std::string> destinations_;
  ShapedLink& forward_link_;
  ShapedLink& backward_link_;
  asio::io_context io_context_{1};
  tcp::acceptor acceptor_;
  const std::string address_;
  std::jthread thread_;
};

LinkShaper::LinkShaper(const std::map<std::string, std::set<std::string>>& node_addresses, LinkShape shape) {
  for (const auto& [from, from_addresses] : node_addresses) {
    for (const auto& [to, to_addresses] : node_addresses) {
      if (from != to) links_[{from, to}] = std::make_unique<ShapedLink>(shape);
    }
  }
  for (const auto& [direction, link] : links_) {
    const auto& [from, to] = direction;
    proxies_[direction] = std::make_unique<Proxy>(node_addresses.at(to), *link, *links_.at({to, from}));
  }
}

LinkShaper::~LinkShaper() = default;

std::map<std::string, std::string> LinkShaper::GetProxies(const std::string& organization) const {
  std::map<std::string, std::string> addresses;
  for (const auto& [direction, proxy] : proxies_) {
    if (direction.first == organization) addresses[direction.second] = proxy->GetAddress();
  }
  return addresses;
}

void LinkShaper::SetBlocked(const std::string& from, const std::string& to, bool is_blocked) {
  const auto link = links_.find({from, to});
  if (link == links_.end()) throw UserError(fmt::format("there is no link from '{}' to '{}'", from, to));
  link->second->SetBlocked(is_blocked);
}

std::vector<LinkStatus> LinkShaper::GetLinkStatuses() const {
  std::vector<LinkStatus> statuses;
  statuses.reserve(links_.size());
  for (const auto& [direction, link] : links_) {
    statuses.push_back({direction.first, direction.second, link->GetByteCount(), link->IsBlocked()});
  }
  return statuses;
}

}  // namespace tercet
