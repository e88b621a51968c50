// One TLS connection. The dialing side sends requests, and the accepting side answers them. This is the only
// code that writes frames, and it passes each one to the egress gate unless TLS proved the peer to be of
// the node's own organization.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "net/dispatcher.h"
#include "net/frame.h"
#include "net/tls_stream.h"
#include "net/transport.h"

namespace tercet {

// Every node that serves answers it. Of a coordinator and its standby, only the holder of the lease serves.
inline constexpr MessageType kProbeNode{
    .name = "transport.probe",
    .sender_roles = {Role::kCoordinator, Role::kWorker, Role::kOwner, Role::kAnalyst, Role::kLoader},
    .request_class = EgressClass::kControl,
    .allows_former_members = true,
    .allows_other_parties = true};

// What the connections of one transport share.
struct ConnectionContext {
  explicit ConnectionContext(TransportOptions transport_options);

  const std::string& GetOrganization() const { return options.identity.GetPeer().organization; }
  // As TrustStore::VerifyCertificate. An accepted connection may also be from a former member's coordinator.
  Peer VerifyPeer(std::string_view der_certificate, TlsStream::Side side);
  // Throws EnvironmentError if TransportOptions::has_lease returns false.
  void CheckLease() const;

  const TransportOptions options;
  const TlsContextPtr tls_context;
  EgressLedger ledger;
  EgressGate gate;
  Dispatcher dispatcher;
  std::mutex former_members_mutex;
  std::optional<TrustStore> former_members;
  asio::io_context io_context;
};

std::string GetErrorText(const std::exception_ptr& error);

// The public methods are thread-safe. All others run on the socket's strand.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `socket` must be on a strand of its own.
  Connection(std::shared_ptr<ConnectionContext> context, asio::ip::tcp::socket socket);

  // Call one of these, once. Frames queue until the handshake completes.
  void StartDialing(const Endpoint& endpoint);
  void StartAccepting();
  // Sends kProbeNode to exactly that endpoint, on another connection.
  using Prober = std::function<void(const Endpoint&, ResponseCallback)>;
  // Dials the first of the two addresses that answers a probe. While calls wait and the peer is silent, it
  // probes the other address, and closes if that answers.
  void StartDialingActive(const Endpoint& coordinator, const std::string& standby_address, Prober prober);

  // Sends a request, or a one-way message, whose `callback` runs once it is written.
  void StartCall(OutgoingFrame frame, ResponseCallback callback, CallOptions options);
  // Fails every pending call with an EnvironmentError that includes `cause`.
  void RequestClose(std::string cause);

  bool IsClosed() const { return is_closed_; }
  bool IsAuthenticated() const { return is_authenticated_; }
  size_t GetPendingCallCount() const { return pending_call_count_; }

 private:
  struct PendingCall {
    explicit PendingCall(Responder responder) : completion(std::move(responder)) {}

    Responder completion;
    std::optional<asio::steady_timer> timer;
    std::optional<std::stop_callback<std::function<void()>>> stop_callback;
  };

  // Runs `function` on the strand and returns true, unless the connection is closed.
  bool PostToStrand(std::function<void()> function);
  // Runs `coroutine` on the strand. Its exception closes the connection.
  void SpawnCoroutine(asio::awaitable<void> coroutine);
  void Close(const std::string& cause);
  std::exception_ptr MakeError(std::string_view cause) const;

  struct CoordinatorPair;
  asio::awaitable<void> ProbeCoordinators(std::shared_ptr<CoordinatorPair> pair);
  void HandleProbeResult(CoordinatorPair& pair, size_t index, const std::exception_ptr& error);

  asio::awaitable<void> Dial(Endpoint endpoint);
  asio::awaitable<void> Accept();
  void StartHandshakeTimer();
  asio::awaitable<Peer> Authenticate(TlsStream::Side side, std::string_view server_name = {});
  void StartTransfer(Peer peer);
  asio::awaitable<void> ExchangeHeartbeats();

  void RegisterCall(uint64_t call_id, const Responder& completion, const CallOptions& options);
  void CompleteCall(uint64_t call_id, std::exception_ptr error, Message response = {});
  void AbandonCall(uint64_t call_id, std::string_view cause);

  void EnqueueFrame(OutgoingFrame frame);
  asio::awaitable<void> WriteFrames();
  bool PassEgressGate(const OutgoingFrame& frame);

  asio::awaitable<void> ReadFrames();
  void HandleRequest(const FramePrefix& prefix, const std::string& type_name, Message message);
  Responder MakeResponder(const FramePrefix& prefix, const MessageType& type);
  bool IsPeerForeign() const { return peer_->organization != context_->GetOrganization(); }

  const std::shared_ptr<ConnectionContext> context_;
  asio::ip::tcp::socket socket_;
  const asio::any_io_executor strand_;
  asio::ip::tcp::resolver resolver_;
  asio::steady_timer handshake_timer_;
  asio::steady_timer heartbeat_timer_;
  asio::steady_timer probe_timer_{strand_};
  std::optional<TlsStream> stream_;
  std::string description_;   // of the other end, for error messages
  std::optional<Peer> peer_;  // set once, after the handshake

  std::map<uint64_t, PendingCall> pending_calls_;
  std::deque<OutgoingFrame> write_queue_;
  uint64_t last_call_id_ = 0;
  bool is_writing_ = false;
  bool has_written_ = false;  // in this heartbeat interval

  // Nothing is posted once is_closed_ is set, so the I/O threads run out of work when all connections close.
  std::mutex close_mutex_;
  std::atomic<bool> is_closed_ = false;
  std::string close_cause_;  // written before is_closed_
  std::atomic<bool> is_authenticated_ = false;
  std::atomic<size_t> pending_call_count_ = 0;
};

}  // namespace tercet
