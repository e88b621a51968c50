// All communication of one process: calls over mutual TLS 1.3, on one listening port.
//
// Connections open on demand and reopen on the next message after a failure. Messages are unordered, even to
// one endpoint, and are delivered at most once; after an EnvironmentError the handler may or may not have
// run. A dead peer gives an EnvironmentError; a paused or cut-off one stalls a call until its timeout, if
// any. A node may call its own address. A call to the address of a coordinator that has a standby goes to
// whichever of the two is active.
#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "net/egress_gate.h"
#include "net/message.h"
#include "net/message_type.h"
#include "net/node_config.h"

namespace tercet {

// Sees each message that passed the egress gate, in decrypted form. Called on several threads.
using EgressTap =
    std::function<void(const EgressKey& key, std::string_view type_name, const Message& message)>;

struct TransportOptions {
  Identity identity;
  TrustStore trust_store;
  std::string listen_address;                  // empty for a client; port 0 picks a free port
  std::map<std::string, std::string> proxies;  // as in NodeConfig
  size_t thread_count = 2;                     // I/O threads, which run TLS, callbacks and AsyncHandlers
  std::filesystem::path ledger_file;           // empty: in memory only
  EgressTap tap;
  std::string tcp_congestion_control;  // empty: the system's
  // A connection closes after six intervals in which it has received nothing.
  std::chrono::milliseconds heartbeat_interval{5000};
  std::map<Endpoint, std::string> standby_addresses;  // by the endpoint of their coordinator
  // Optional; called on I/O threads. While it returns false, a connection closes instead of passing a frame.
  std::function<bool()> has_lease;
  FileSystem* ledger_file_system = &GetSystemFileSystem();
  // Nodes that differ in it have other plans for one batch, so they refuse each other's requests (I11).
  bool has_replaced_party = false;
  std::map<std::string, std::string> gateways;  // the address of each other organization's, if it has one
};

// Load the credentials, and throw UserError if they disagree with `config` or `federation`.
// A node's ledger is "egress.ledger" in its state directory.
TransportOptions MakeTransportOptions(const NodeConfig& config, const Federation& federation);
TransportOptions MakeTransportOptions(const ClientConfig& config, const Federation& federation);

// Receives either an exception, or null and the response. Called exactly once, on an I/O thread or before the
// initiating call returns. It must not block or throw. A handler's UserError stays one, its other runtime
// errors and all network failures are EnvironmentErrors, and its remaining exceptions are InternalErrors.
using ResponseCallback = std::function<void(std::exception_ptr error, Message response)>;

// Completes one request, from any thread, at any time, even after the transport stops. Copies share their
// state: the first completion counts, and destroying all copies without one fails the call.
class Responder {
 public:
  explicit Responder(ResponseCallback callback);
  void SendResponse(Message response = {}) const;
  void SendError(std::exception_ptr error) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Runs on a thread of a pool that grows as needed, so it may block and call other nodes.
using Handler = std::function<Message(const Request& request)>;
// Runs on an I/O thread, so it must not block. For long polls and for queueing bulk data.
using AsyncHandler = std::function<void(Request request, Responder responder)>;

struct CallOptions {
  std::optional<std::chrono::milliseconds> timeout;  // default: none
  std::stop_token stop_token;                        // a stop request fails the call with an EnvironmentError
};

// Thread-safe.
class Transport {
 public:
  // Binds the port and starts the threads. Outgoing calls work at once.
  explicit Transport(TransportOptions options);
  ~Transport();

  // Requests reach a handler only from the senders that `type` permits; any narrower check of Request::peer
  // is the handler's. Its exception goes to the caller. A type without a handler gives an EnvironmentError.
  void RegisterHandler(const MessageType& type, Handler handler);
  void RegisterAsyncHandler(const MessageType& type, AsyncHandler handler);
  // Replaces the organizations outside the trust store whose coordinators may connect. They can send only the
  // types with `allows_former_members`, and are never dialed.
  void SetFormerMembers(TrustStore trust_store);
  // Starts accepting connections. Register the handlers first.
  void StartServing();
  // Closes all connections, fails pending and later calls, and waits for running handlers and callbacks. Wake
  // blocked Handlers first, and call it before destroying what they use. Idempotent; not from a handler.
  void Stop();

  // Blocks for the response, or throws. Not for I/O threads.
  Message Call(const Endpoint& endpoint, const MessageType& type, Message request, CallOptions options = {});
  // The send queue is unbounded: limit the calls in flight. An empty response acknowledges delivery.
  void CallAsync(const Endpoint& endpoint, const MessageType& type, Message request,
                 ResponseCallback callback, CallOptions options = {});
  // One-way: there is no response, and a failure of the connection loses the message silently.
  // Throws EgressDenied.
  void Send(const Endpoint& endpoint, const MessageType& type, Message message);

  // "host:port", with the port that was bound.
  std::string GetListenAddress() const;
  const Identity& GetIdentity() const;
  const TrustStore& GetTrustStore() const;
  EgressGate& GetEgressGate();
  EgressLedger& GetEgressLedger();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tercet
