#include "net/transport.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/strand.hpp>
#include <deque>
#include <future>

#include "net/connection.h"
#include "net/sockets.h"

namespace tercet {
namespace {

using asio::ip::tcp;

// One TCP connection does not fill a long link, nor one thread's TLS a fast one (journal/transport.md).
constexpr size_t kBulkConnectionCount = 4;
constexpr size_t kMaxSmallFrameBytes = size_t{64} << 10;
// Of accepted connections. Another one displaces the oldest, whose peer dials again if it is a node.
constexpr size_t kMaxHandshakeCount = 2048;
constexpr std::string_view kStoppedCause = "this process is stopping";

// The connections to one endpoint. Closed ones expire.
struct ConnectionSet {
  std::weak_ptr<Connection> small_frames;
  std::array<std::weak_ptr<Connection>, kBulkConnectionCount> bulk_frames;
  std::weak_ptr<Connection> probes;  // never to a standby instead
};

std::shared_ptr<Connection> LockIfOpen(const std::weak_ptr<Connection>& slot) {
  auto connection = slot.lock();
  return connection && !connection->IsClosed() ? connection : nullptr;
}

// An idle connection, or else an empty slot, or else the least busy connection.
std::weak_ptr<Connection>& ChooseBulkSlot(ConnectionSet& connections) {
  return *std::ranges::min_element(connections.bulk_frames, {}, [](const std::weak_ptr<Connection>& slot) {
    const auto connection = LockIfOpen(slot);
    return connection ? 2 * connection->GetPendingCallCount() : 1;
  });
}

void RunIoThread(asio::io_context& io_context) {
  BlockBrokenPipeSignal();
  while (!io_context.stopped()) {
    try {
      io_context.run();
    } catch (const std::exception& error) {
      spdlog::error("event=transport_callback_failed cause={:?}", error.what());
    }
  }
}

}  // namespace

class Transport::Implementation {
 public:
  explicit Implementation(TransportOptions options)
      : context_(std::make_shared<ConnectionContext>(std::move(options))),
        work_guard_(context_->io_context.get_executor()) {
    if (!context_->options.listen_address.empty()) {
      acceptor_ = OpenAcceptor(MakeStrand(), context_->options.listen_address);
      listen_address_ = FormatEndpoint(acceptor_->local_endpoint());
      // A worker may listen at an address that others still know as that of a standby coordinator.
      if (context_->options.identity.GetPeer().role == Role::kCoordinator) {
        context_->dispatcher.RegisterAsyncHandler(
            kProbeNode, [](const Request&, const Responder& responder) { responder.SendResponse(); });
      }
    }
    try {
      for (size_t index = 0; index < context_->options.thread_count; ++index)
        io_threads_.emplace_back(RunIoThread, std::ref(context_->io_context));
    } catch (...) {
      work_guard_.reset();  // so that the threads that have started can be joined
      throw;
    }
  }

  ConnectionContext& GetContext() const { return *context_; }
  const std::string& GetListenAddress() const { return listen_address_; }

  void StartServing() {
    Check(acceptor_.has_value(), "StartServing requires a listen_address");
    const auto serve = [this](tcp::socket socket) {
      const std::lock_guard lock(mutex_);
      if (!is_stopped_) AcceptConnection(std::move(socket));
    };
    asio::co_spawn(acceptor_->get_executor(),
                   AcceptSockets(*acceptor_, [this] { return MakeStrand(); }, serve), asio::detached);
  }

  // Throws EgressDenied early, without dialing. The connection's own check is the binding one.
  OutgoingFrame PrepareFrame(FrameKind kind, const Endpoint& endpoint, const MessageType& type,
                             Message message) const {
    OutgoingFrame frame = EncodeFrame(kind, type, std::move(message));
    if (endpoint.organization != context_->GetOrganization()) {
      context_->gate.CheckMessage(frame.GetEgressKey(endpoint.organization));
    }
    return frame;
  }

  void StartCall(const Endpoint& endpoint, OutgoingFrame frame, ResponseCallback callback,
                 CallOptions options) {
    if (const auto connection = GetConnection(endpoint, frame)) {
      connection->StartCall(std::move(frame), std::move(callback), std::move(options));
    } else {
      callback(std::make_exception_ptr(EnvironmentError(std::string(kStoppedCause))), {});
    }
  }

  void Stop() {
    std::call_once(stop_flag_, [this] {
      CloseSockets();
      context_->dispatcher.Stop();
      work_guard_.reset();
      io_threads_.clear();
    });
  }

 private:
  asio::any_io_executor MakeStrand() const { return asio::make_strand(context_->io_context); }

  // Null once stopped.
  std::shared_ptr<Connection> GetConnection(const Endpoint& endpoint, const OutgoingFrame& frame) {
    const bool is_probe = frame.type.name == kProbeNode.name;
    const bool is_bulk = frame.type.has_bulk_response || frame.GetByteCount() > kMaxSmallFrameBytes;
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return nullptr;
    ConnectionSet& connections = dialed_connections_[endpoint];
    std::weak_ptr<Connection>& small_slot = is_probe ? connections.probes : connections.small_frames;
    std::weak_ptr<Connection>& slot = is_bulk ? ChooseBulkSlot(connections) : small_slot;
    auto connection = LockIfOpen(slot);
    if (connection) return connection;
    slot = connection = AddConnection(tcp::socket(MakeStrand()));
    const auto standby = context_->options.standby_addresses.find(endpoint);
    if (is_probe || standby == context_->options.standby_addresses.end()) {
      connection->StartDialing(endpoint);
    } else {
      connection->StartDialingActive(
          endpoint, standby->second, [this](const Endpoint& target, ResponseCallback callback) {
            StartCall(target, EncodeFrame(FrameKind::kRequest, kProbeNode, {}), std::move(callback), {});
          });
    }
    return connection;
  }

  // Requires mutex_.
  std::shared_ptr<Connection> AddConnection(tcp::socket socket) {
    std::erase_if(all_connections_, [](const auto& connection) { return connection.expired(); });
    auto connection = std::make_shared<Connection>(context_, std::move(socket));
    all_connections_.push_back(connection);
    return connection;
  }

  // Requires mutex_.
  void AcceptConnection(tcp::socket socket) {
    std::erase_if(handshaking_connections_, [](const std::weak_ptr<Connection>& slot) {
      const auto connection = LockIfOpen(slot);
      return !connection || connection->IsAuthenticated();
    });
    if (handshaking_connections_.size() >= kMaxHandshakeCount) {
      if (const auto oldest = handshaking_connections_.front().lock())
        oldest->RequestClose(fmt::format("more than {} handshakes are in progress", kMaxHandshakeCount));
      handshaking_connections_.pop_front();
    }
    const std::shared_ptr<Connection> connection = AddConnection(std::move(socket));
    handshaking_connections_.push_back(connection);
    connection->StartAccepting();
  }

  void CloseSockets() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    if (acceptor_) asio::post(acceptor_->get_executor(), [this] { CloseSocket(*acceptor_); });
    for (const auto& slot : all_connections_) {
      if (const auto connection = slot.lock()) connection->RequestClose(std::string(kStoppedCause));
    }
  }

  const std::shared_ptr<ConnectionContext> context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_;
  std::optional<tcp::acceptor> acceptor_;
  std::string listen_address_;
  std::once_flag stop_flag_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  std::map<Endpoint, ConnectionSet> dialed_connections_;
  std::vector<std::weak_ptr<Connection>> all_connections_;         // each is kept alive by its own coroutines
  std::deque<std::weak_ptr<Connection>> handshaking_connections_;  // accepted ones, oldest first

  std::vector<std::jthread> io_threads_;
};

Transport::Transport(TransportOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}

Transport::~Transport() { Stop(); }

void Transport::RegisterHandler(const MessageType& type, Handler handler) {
  implementation_->GetContext().dispatcher.RegisterBlockingHandler(type, std::move(handler));
}

void Transport::RegisterAsyncHandler(const MessageType& type, AsyncHandler handler) {
  implementation_->GetContext().dispatcher.RegisterAsyncHandler(type, std::move(handler));
}

void Transport::SetFormerMembers(TrustStore trust_store) {
  ConnectionContext& context = implementation_->GetContext();
  AddAuthorities(*context.tls_context, trust_store);
  const std::lock_guard lock(context.former_members_mutex);
  context.former_members = std::move(trust_store);
}

void Transport::StartServing() { implementation_->StartServing(); }

void Transport::Stop() { implementation_->Stop(); }

Message Transport::Call(const Endpoint& endpoint, const MessageType& type, Message request,
                        CallOptions options) {
  Check(!implementation_->GetContext().io_context.get_executor().running_in_this_thread(),
        "a blocking call would stall an I/O thread; use CallAsync");
  const auto promise = std::make_shared<std::promise<Message>>();
  std::future<Message> future = promise->get_future();
  CallAsync(
      endpoint, type, std::move(request),
      [promise](const std::exception_ptr& error, Message response) {
        error ? promise->set_exception(error) : promise->set_value(std::move(response));
      },
      std::move(options));
  return future.get();
}

void Transport::CallAsync(const Endpoint& endpoint, const MessageType& type, Message request,
                          ResponseCallback callback, CallOptions options) {
  std::optional<OutgoingFrame> frame;
  try {
    frame = implementation_->PrepareFrame(FrameKind::kRequest, endpoint, type, std::move(request));
  } catch (const std::runtime_error&) {
    return callback(std::current_exception(), {});
  }
  implementation_->StartCall(endpoint, std::move(*frame), std::move(callback), std::move(options));
}

void Transport::Send(const Endpoint& endpoint, const MessageType& type, Message message) {
  implementation_->StartCall(
      endpoint, implementation_->PrepareFrame(FrameKind::kOneWay, endpoint, type, std::move(message)),
      [](const std::exception_ptr&, const Message&) {}, {});
}

std::string Transport::GetListenAddress() const { return implementation_->GetListenAddress(); }

const Identity& Transport::GetIdentity() const { return implementation_->GetContext().options.identity; }

const TrustStore& Transport::GetTrustStore() const {
  return implementation_->GetContext().options.trust_store;
}

EgressGate& Transport::GetEgressGate() { return implementation_->GetContext().gate; }

EgressLedger& Transport::GetEgressLedger() { return implementation_->GetContext().ledger; }

}  // namespace tercet
