#include "server/postgres/server.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <atomic>
#include <list>
#include <thread>

#include "common/crypto.h"
#include "common/text_table.h"
#include "net/sockets.h"
#include "server/postgres/client_socket.h"
#include "server/postgres/error.h"
#include "server/postgres/session.h"
#include "server/postgres/startup.h"
#include "server/postgres/statement_executor.h"

namespace tercet::postgres {
namespace {

struct Connection : ClientChannel {
  enum class Phase { kStartup, kSession, kClosing, kClosed };

  Connection(asio::ip::tcp::socket accepted_socket, std::function<bool()> has_lease)
      : socket(std::move(accepted_socket), std::move(has_lease)) {}

  void SendNotice(std::string_view message) override { stream.SendNotice(message); }

  bool TakeCancelRequest() override {
    if (has_cancel_request.exchange(false)) return true;
    socket.CheckConnected();
    return false;
  }

  ClientSocket socket;
  MessageStream stream{socket};
  const std::string cancel_key = GenerateRandomBytes(kCancelKeyBytes);
  std::atomic<bool> has_cancel_request = false;
  std::atomic<Phase> phase = Phase::kStartup;
  std::jthread thread;
};

using enum Connection::Phase;

}  // namespace

class Server::Listener {
 public:
  Listener(const std::string& address, const Identity& identity, const TrustStore& trust_store,
           UserServices services, std::function<bool()> has_lease)
      : services_(std::move(services)),
        has_lease_(std::move(has_lease)),
        trust_store_(trust_store),
        tls_context_(CreateTlsContext(identity, trust_store)),
        acceptor_(OpenAcceptor(io_context_.get_executor(), address)) {
    SSL_CTX_set_verify(tls_context_.get(), SSL_VERIFY_PEER,
                       nullptr);  // a password may replace the certificate
    asio::co_spawn(io_context_,
                   AcceptSockets(
                       acceptor_, [this] { return io_context_.get_executor(); },
                       [this](asio::ip::tcp::socket socket) { AddConnection(std::move(socket)); }),
                   asio::detached);
    accept_thread_ = std::jthread([this] {
      BlockBrokenPipeSignal();  // the connections' threads inherit the mask
      io_context_.run();
    });
  }

  ~Listener() {
    io_context_.stop();
    accept_thread_.join();
    for (Connection& connection : connections_) connection.socket.Abort();
    for (Connection& connection : connections_) connection.thread.join();
  }

 private:
  size_t CountConnections(Connection::Phase phase) const {
    return std::ranges::count_if(connections_,
                                 [&](const Connection& connection) { return connection.phase == phase; });
  }

  void AddConnection(asio::ip::tcp::socket socket) {
    const std::scoped_lock lock(mutex_);
    connections_.remove_if([](const Connection& connection) { return connection.phase == kClosed; });
    if (CountConnections(kStartup) >= kMaxStartupCount) DisplaceOldestStartup();
    try {
      std::list<Connection> added;
      Connection& connection = added.emplace_back(std::move(socket), has_lease_);
      connection.thread = std::jthread([this, &connection] { RunConnection(connection); });
      connections_.splice(connections_.end(), added);
    } catch (const std::system_error& error) {
      spdlog::warn("event=postgres_accept_failed cause={:?}", error.what());
    }
  }

  void DisplaceOldestStartup() {
    for (Connection& connection : connections_) {
      if (auto expected = kStartup; connection.phase.compare_exchange_strong(expected, kClosing))
        return connection.socket.Abort();
    }
  }

  void RunConnection(Connection& connection) {
    try {
      try {
        ServeConnection(connection);
      } catch (const UserError& error) {
        spdlog::info("event=postgres_connection_rejected cause={:?}", error.what());
        connection.stream.SendError(error, /*is_fatal=*/true);
      }
      connection.socket.Close();
    } catch (const std::exception& error) {
      spdlog::debug("event=postgres_connection_closed cause={:?}", error.what());
    }
    connection.socket.Abort();
    connection.phase = kClosed;
  }

  void ServeConnection(Connection& connection) {
    ClientSocket& socket = connection.socket;
    socket.SetDeadline(ClientSocket::Clock::now() + kAuthenticationTimeout);
    std::string certificate;
    const auto read_message = [&] {
      return ParseStartupMessage(connection.stream.ReadBody(kMaxStartupMessageBytes));
    };
    StartupMessage message = read_message();
    if (std::holds_alternative<GssEncryptionRequest>(message)) {
      socket.Write("N");
      message = read_message();
    }
    if (std::holds_alternative<TlsRequest>(message)) {
      socket.Write("S");
      certificate = socket.StartTls(*tls_context_);
      message = read_message();
    }
    // psql sends it without TLS.
    if (const auto* cancellation = std::get_if<CancelRequest>(&message))
      return RequestCancellation(cancellation->key);
    const auto* request = std::get_if<SessionRequest>(&message);
    if (request == nullptr)
      throw PostgresError(sqlstate::kProtocolViolation, "encryption was requested twice");
    if (!socket.HasTls())
      throw PostgresError(sqlstate::kInvalidAuthorization, "TLS is required; use sslmode=verify-full");
    ServeSession(
        connection, *request,
        AuthenticateClient(connection.stream, *request, certificate, trust_store_, services_.organization));
  }

  void ServeSession(Connection& connection, const SessionRequest& request, const Peer& user) {
    Settings settings(request.parameters);
    AdmitSession(connection);
    connection.socket.SetDeadline(ClientSocket::Clock::time_point::max());
    spdlog::info("event=postgres_session_started user={}", user.name);
    SendSessionStart(connection.stream, settings.ListReportedValues(), connection.cancel_key);
    StatementExecutor executor(services_, user.name, settings, connection);
    Session(connection.stream, executor).ServeMessages();
  }

  void AdmitSession(Connection& connection) {
    const std::scoped_lock lock(mutex_);
    if (CountConnections(kSession) >= kMaxSessionCount) {
      throw PostgresError(sqlstate::kTooManyConnections,
                          fmt::format("the coordinator serves at most {} sessions", kMaxSessionCount));
    }
    connection.phase = kSession;
  }

  void RequestCancellation(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    for (Connection& connection : connections_) {
      if (CRYPTO_memcmp(connection.cancel_key.data(), key.data(), kCancelKeyBytes) == 0)
        connection.has_cancel_request = true;
    }
  }

  const UserServices services_;
  const std::function<bool()> has_lease_;
  const TrustStore trust_store_;
  const TlsContextPtr tls_context_;
  asio::io_context io_context_{1};
  asio::ip::tcp::acceptor acceptor_;
  std::mutex mutex_;
  std::list<Connection> connections_;  // oldest first; only accept_thread_ changes the list
  std::jthread accept_thread_;
};

Server::Server(const std::string& address, const Identity& identity, const TrustStore& trust_store,
               UserServices services, std::function<bool()> has_lease)
    : listener_(std::make_unique<Listener>(address, identity, trust_store, std::move(services),
                                           std::move(has_lease))) {}

Server::~Server() = default;

}  // namespace tercet::postgres
