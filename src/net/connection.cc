#include "net/connection.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <asio/co_spawn.hpp>
#include <asio/connect.hpp>
#include <asio/post.hpp>
#include <asio/use_awaitable.hpp>

#include "common/encoding.h"
#include "net/congestion_control.h"
#include "net/gateway.h"
#include "net/sockets.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout(20);
constexpr int kMaxSilentIntervalCount = 6;

// Its frames have the call ID 0, which no call has.
constexpr MessageType kHeartbeat{
    .name = "transport.heartbeat", .sender_roles = {}, .request_class = EgressClass::kControl};

// The type of errors about requests that reach no handler.
constexpr MessageType kRejection{
    .name = "transport.rejection", .sender_roles = {}, .has_public_errors = true};

OutgoingFrame EncodeReply(const MessageType& type, std::exception_ptr error, Message response,
                          bool is_foreign) {
  try {
    if (!error) return EncodeFrame(FrameKind::kResponse, type, std::move(response));
  } catch (const UserError&) {
    error = std::current_exception();
  }
  return EncodeErrorFrame(type, error, is_foreign);
}

}  // namespace

std::string GetErrorText(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    return exception.what();
  }
}

ConnectionContext::ConnectionContext(TransportOptions transport_options)
    : options(std::move(transport_options)),
      tls_context(CreateTlsContext(options.identity, options.trust_store)),
      ledger(options.ledger_file, *options.ledger_file_system),
      gate(ledger),
      dispatcher(GetOrganization()) {}

Peer ConnectionContext::VerifyPeer(std::string_view der_certificate, TlsStream::Side side) {
  try {
    return options.trust_store.VerifyCertificate(der_certificate);
  } catch (const UserError&) {
    const std::lock_guard lock(former_members_mutex);
    if (side == TlsStream::Side::kClient || !former_members) throw;
    try {
      if (Peer peer = former_members->VerifyCertificate(der_certificate); peer.role == Role::kCoordinator)
        return peer;
    } catch (const UserError& error) {
      spdlog::debug("event=former_member_not_verified cause={:?}", error.what());
    }
    throw;
  }
}

// A frame that passes was made before any successor started, so it equals a delayed frame of a crashed node.
void ConnectionContext::CheckLease() const {
  if (options.has_lease && !options.has_lease())
    throw EnvironmentError("this coordinator has lost its lease");
}

Connection::Connection(std::shared_ptr<ConnectionContext> context, asio::ip::tcp::socket socket)
    : context_(std::move(context)),
      socket_(std::move(socket)),
      strand_(socket_.get_executor()),
      resolver_(strand_),
      handshake_timer_(strand_),
      heartbeat_timer_(strand_) {}

// Lifetime.

bool Connection::PostToStrand(std::function<void()> function) {
  const std::lock_guard lock(close_mutex_);
  if (is_closed_) return false;
  asio::post(strand_, [self = shared_from_this(), function = std::move(function)] { function(); });
  return true;
}

void Connection::SpawnCoroutine(asio::awaitable<void> coroutine) {
  asio::co_spawn(strand_, std::move(coroutine), [self = shared_from_this()](const std::exception_ptr& error) {
    if (error) self->Close(GetErrorText(error));
  });
}

void Connection::RequestClose(std::string cause) {
  PostToStrand([this, cause = std::move(cause)] { Close(cause); });
}

void Connection::Close(const std::string& cause) {
  {
    const std::lock_guard lock(close_mutex_);
    if (is_closed_) return;
    close_cause_ = cause;
    is_closed_ = true;
  }
  spdlog::debug("event=connection_closed peer={:?} cause={:?}", description_, cause);
  CloseSocket(socket_);
  resolver_.cancel();
  handshake_timer_.cancel();
  heartbeat_timer_.cancel();
  probe_timer_.cancel();
  write_queue_.clear();
  while (!pending_calls_.empty()) CompleteCall(pending_calls_.begin()->first, MakeError(cause));
}

std::exception_ptr Connection::MakeError(std::string_view cause) const {
  return std::make_exception_ptr(EnvironmentError(fmt::format("call to {} failed: {}", description_, cause)));
}

// Handshake.

void Connection::StartDialing(const Endpoint& endpoint) {
  description_ = fmt::format("{} at {}", endpoint.organization, endpoint.address);
  PostToStrand([this, endpoint] { SpawnCoroutine(Dial(endpoint)); });
}

void Connection::StartAccepting() {
  std::error_code ignored;
  description_ = FormatEndpoint(socket_.remote_endpoint(ignored));
  PostToStrand([this] { SpawnCoroutine(Accept()); });
}

asio::awaitable<void> Connection::Dial(Endpoint endpoint) {
  StartHandshakeTimer();
  const auto proxy = context_->options.proxies.find(endpoint.organization);
  const bool has_proxy = proxy != context_->options.proxies.end();
  const auto gateway = context_->options.gateways.find(endpoint.organization);
  const bool has_gateway = gateway != context_->options.gateways.end();
  const std::string public_address = has_gateway ? gateway->second : endpoint.address;
  const std::string server_name = has_gateway ? ComputeServerName(endpoint.address) : "";
  const std::string first_hop = has_proxy ? proxy->second : public_address;
  const auto addresses = co_await ResolveAddress(resolver_, first_hop);
  if (is_closed_) co_return;
  co_await asio::async_connect(socket_, addresses, asio::use_awaitable);
  if (has_proxy) co_await RequestTunnel(socket_, public_address);
  Peer peer = co_await Authenticate(TlsStream::Side::kClient, server_name);
  if (peer.organization != endpoint.organization || !IsNodeRole(peer.role)) {
    throw EnvironmentError(
        fmt::format("expected a node of {}, but {} answered", endpoint.organization, DescribePeer(peer)));
  }
  StartTransfer(std::move(peer));
}

asio::awaitable<void> Connection::Accept() {
  StartHandshakeTimer();
  try {
    StartTransfer(co_await Authenticate(TlsStream::Side::kServer));
    co_return;
  } catch (const std::runtime_error& error) {
    if (!is_closed_) spdlog::info("event=handshake_failed peer={:?} cause={:?}", description_, error.what());
  }
  co_await DrainSocket(socket_);  // so that the client receives the TLS alert, which names the cause
  Close("the handshake failed");
}

void Connection::StartHandshakeTimer() {
  handshake_timer_.expires_after(kHandshakeTimeout);
  handshake_timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error && !self->peer_)
      self->Close(fmt::format("no TLS handshake within {} s", kHandshakeTimeout.count()));
  });
}

asio::awaitable<Peer> Connection::Authenticate(TlsStream::Side side, std::string_view server_name) {
  ConfigureSocket(socket_);
  if (const std::string& name = context_->options.tcp_congestion_control; !name.empty())
    SetCongestionControl(socket_.native_handle(), name);
  stream_.emplace(*context_->tls_context, socket_, side);
  if (!server_name.empty()) stream_->SetServerName(std::string(server_name));
  const std::string certificate = co_await stream_->PerformHandshake();
  // OpenSSL accepts any pinned CA; the issuer must also be the CA of the organization that the subject names.
  co_return context_->VerifyPeer(certificate, side);
}

void Connection::StartTransfer(Peer peer) {
  peer_ = std::move(peer);
  is_authenticated_ = true;
  handshake_timer_.cancel();
  is_writing_ = true;
  SpawnCoroutine(WriteFrames());
  SpawnCoroutine(ReadFrames());
  SpawnCoroutine(ExchangeHeartbeats());
}

// TCP's own timeouts end at a proxy, which acknowledges what it no longer forwards. Counting intervals, not
// time, keeps a process that was paused from blaming its peers.
asio::awaitable<void> Connection::ExchangeHeartbeats() {
  const std::chrono::milliseconds interval = context_->options.heartbeat_interval;
  uint64_t received_byte_count = 0;
  for (int silent_count = 0; silent_count < kMaxSilentIntervalCount;) {
    if (is_closed_) co_return;
    heartbeat_timer_.expires_after(interval);
    co_await heartbeat_timer_.async_wait(asio::use_awaitable);
    if (is_closed_) co_return;
    if (!std::exchange(has_written_, false) && !is_writing_)
      EnqueueFrame(
          EncodeFrame(stream_->IsServer() ? FrameKind::kResponse : FrameKind::kOneWay, kHeartbeat, {}));
    const uint64_t previous_count = std::exchange(received_byte_count, stream_->CountReceivedBytes());
    silent_count = received_byte_count == previous_count ? silent_count + 1 : 0;
  }
  Close(fmt::format("the peer has sent nothing for {} ms", (kMaxSilentIntervalCount * interval).count()));
}

// Calls.

void Connection::StartCall(OutgoingFrame frame, ResponseCallback callback, CallOptions options) {
  ++pending_call_count_;
  const Responder completion(std::move(callback));
  const bool is_posted =
      PostToStrand([this, frame = std::move(frame), completion, options = std::move(options)]() mutable {
        if (is_closed_) return completion.SendError(MakeError(close_cause_));
        frame.prefix.call_id = ++last_call_id_;
        RegisterCall(last_call_id_, completion, options);
        EnqueueFrame(std::move(frame));
      });
  if (!is_posted) completion.SendError(MakeError(close_cause_));
}

void Connection::RegisterCall(uint64_t call_id, const Responder& completion, const CallOptions& options) {
  PendingCall& call = pending_calls_.try_emplace(call_id, completion).first->second;
  if (options.timeout) {
    call.timer.emplace(strand_, *options.timeout);
    call.timer->async_wait(
        [self = shared_from_this(), call_id, timeout = *options.timeout](std::error_code error) {
          if (!error) self->AbandonCall(call_id, fmt::format("no response within {} ms", timeout.count()));
        });
  }
  if (options.stop_token.stop_possible()) {
    call.stop_callback.emplace(options.stop_token, [this, call_id] {
      PostToStrand([this, call_id] { AbandonCall(call_id, "the caller cancelled it"); });
    });
  }
}

void Connection::CompleteCall(uint64_t call_id, std::exception_ptr error, Message response) {
  const auto entry = pending_calls_.extract(call_id);
  if (entry.empty()) return;
  --pending_call_count_;
  const Responder& completion = entry.mapped().completion;
  error ? completion.SendError(std::move(error)) : completion.SendResponse(std::move(response));
}

void Connection::AbandonCall(uint64_t call_id, std::string_view cause) {
  std::erase_if(write_queue_, [&](const OutgoingFrame& frame) { return frame.prefix.call_id == call_id; });
  CompleteCall(call_id, MakeError(cause));
}

// Writing.

void Connection::EnqueueFrame(OutgoingFrame frame) {
  write_queue_.push_back(std::move(frame));
  if (peer_ && !std::exchange(is_writing_, true)) SpawnCoroutine(WriteFrames());
}

asio::awaitable<void> Connection::WriteFrames() {
  while (!write_queue_.empty()) {
    context_->CheckLease();
    const OutgoingFrame frame = std::move(write_queue_.front());
    write_queue_.pop_front();
    if (PassEgressGate(frame)) {
      FramePrefix prefix = frame.prefix;
      if (context_->options.has_replaced_party) prefix.version |= kReplacedPartyFlag;
      const std::string head = std::string(ViewBytes(prefix)) + frame.name_and_header;
      co_await stream_->Write(head);
      co_await stream_->Write(frame.message.payload.GetBytes());
      has_written_ |= frame.prefix.call_id != 0;
      if (frame.prefix.kind == FrameKind::kOneWay) CompleteCall(frame.prefix.call_id, nullptr);
    }
    if (write_queue_.empty()) co_await stream_->Flush();
  }
  is_writing_ = false;
}

bool Connection::PassEgressGate(const OutgoingFrame& frame) {
  if (!IsPeerForeign()) return true;
  const EgressKey key = frame.GetEgressKey(peer_->organization);
  try {
    context_->gate.AdmitMessage(key, frame.GetByteCount());
  } catch (const EgressDenied&) {
    if (frame.prefix.kind == FrameKind::kResponse) {
      write_queue_.push_back(
          EncodeErrorFrame(frame.type, std::current_exception(), /*leaves_organization=*/true));
      write_queue_.back().prefix.call_id = frame.prefix.call_id;
    } else {
      CompleteCall(frame.prefix.call_id, std::current_exception());
    }
    return false;
  }
  if (context_->options.tap) context_->options.tap(key, frame.type.name, frame.message);
  return true;
}

// Reading.

asio::awaitable<void> Connection::ReadFrames() {
  while (true) {
    FramePrefix prefix;
    co_await stream_->ReadExactly({reinterpret_cast<char*>(&prefix), sizeof(prefix)});
    ValidatePrefix(prefix);
    const bool is_request = prefix.kind == FrameKind::kRequest || prefix.kind == FrameKind::kOneWay;
    if (is_request != stream_->IsServer())
      throw EnvironmentError("the peer sent a frame in the wrong direction");
    std::string name_and_header(size_t{prefix.name_bytes} + prefix.header_bytes, '\0');
    co_await stream_->ReadExactly(name_and_header);
    Message message;
    message.header = DecodeHeader(std::string_view(name_and_header).substr(prefix.name_bytes));
    if (prefix.payload_bytes > 0) {
      const std::shared_ptr<char[]> storage = std::make_unique_for_overwrite<char[]>(prefix.payload_bytes);
      co_await stream_->ReadExactly({storage.get(), prefix.payload_bytes});
      message.payload = Payload({storage.get(), prefix.payload_bytes}, storage);
    }
    context_->CheckLease();
    if (prefix.call_id == 0) continue;
    if (is_request) {
      HandleRequest(prefix, name_and_header.substr(0, prefix.name_bytes), std::move(message));
    } else if (prefix.kind == FrameKind::kError) {
      CompleteCall(prefix.call_id, DecodeError(message.header));
    } else {
      CompleteCall(prefix.call_id, nullptr, std::move(message));
    }
  }
}

void Connection::HandleRequest(const FramePrefix& prefix, const std::string& type_name, Message message) {
  std::optional<Responder> responder;
  try {
    const Dispatcher::Registration& registration = context_->dispatcher.AuthorizeRequest(*peer_, type_name);
    if (!registration.type.allows_former_members &&
        !context_->options.trust_store.GetCaCertificates().contains(peer_->organization))
      throw UserError(fmt::format("permission denied: {} has left the federation", peer_->organization));
    if (!registration.type.allows_other_parties && IsNodeRole(peer_->role) &&
        ((prefix.version & kReplacedPartyFlag) != 0) != context_->options.has_replaced_party)
      throw EnvironmentError("only one of the two nodes knows of the replacement of a computing party");
    responder = MakeResponder(prefix, registration.type);
    registration.handler(Request{*peer_, std::move(message.header), std::move(message.payload)}, *responder);
  } catch (...) {
    if (!responder) responder = MakeResponder(prefix, kRejection);
    responder->SendError(std::current_exception());
  }
}

Responder Connection::MakeResponder(const FramePrefix& prefix, const MessageType& type) {
  if (prefix.kind == FrameKind::kOneWay) {
    return Responder([name = type.name](const std::exception_ptr& error, const Message&) {
      if (error) spdlog::debug("event=one_way_message_failed type={} cause={:?}", name, GetErrorText(error));
    });
  }
  return Responder([weak_self = weak_from_this(), call_id = prefix.call_id, type,
                    is_foreign = IsPeerForeign()](std::exception_ptr error, Message response) {
    const auto self = weak_self.lock();
    if (!self || self->IsClosed()) return;
    OutgoingFrame frame = EncodeReply(type, std::move(error), std::move(response), is_foreign);
    frame.prefix.call_id = call_id;
    self->PostToStrand([&connection = *self, frame = std::move(frame)]() mutable {
      if (!connection.IsClosed()) connection.EnqueueFrame(std::move(frame));
    });
  });
}

}  // namespace tercet
