// Mutual TLS 1.3 on a non-blocking socket.
//
// asio::ssl::stream makes one system call per 16 KiB record. This class lets OpenSSL use the socket directly,
// with larger buffers, and uses Asio only to wait for readiness (journal/transport.md).
#pragma once

#include <openssl/ssl.h>

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <span>
#include <string>
#include <string_view>

#include "net/identity.h"
#include "net/openssl.h"

namespace tercet {

using TlsContextPtr = OpenSslPtr<SSL_CTX, SSL_CTX_free>;

// For the calling thread. OpenSSL writes without MSG_NOSIGNAL.
void BlockBrokenPipeSignal();

// Presents `identity`, and requires a currently valid certificate from a CA of `trust_store`.
TlsContextPtr CreateTlsContext(const Identity& identity, const TrustStore& trust_store);
// Later handshakes also accept the CAs of `trust_store`. Thread-safe.
void AddAuthorities(SSL_CTX& context, const TrustStore& trust_store);

// One read and one write may be in progress at a time, on the socket's strand, on threads that block
// SIGPIPE. A failure throws EnvironmentError or std::system_error. Closing the socket aborts both.
class TlsStream {
 public:
  enum class Side { kClient, kServer };

  // `socket` must be connected, and outlive this object.
  TlsStream(SSL_CTX& context, asio::ip::tcp::socket& socket, Side side);

  // For a client, before the handshake.
  void SetServerName(std::string name);
  // Returns the peer's DER certificate; empty if the context lets a client omit it.
  asio::awaitable<std::string> PerformHandshake();
  asio::awaitable<void> ReadExactly(std::span<char> bytes);
  // Some bytes may stay in a buffer until Flush.
  asio::awaitable<void> Write(std::string_view bytes);
  asio::awaitable<void> Flush();
  // For protocols in which the peer reads up to the end of the stream.
  asio::awaitable<void> SendClosingAlert();

  // Includes the bytes of an incomplete read.
  uint64_t CountReceivedBytes() const { return BIO_number_read(SSL_get_rbio(ssl_.get())); }
  bool IsServer() const { return SSL_is_server(ssl_.get()) == 1; }

 private:
  // Repeats `operation`, which returns 1 for success, whenever the socket becomes ready for it.
  template <typename Operation>
  asio::awaitable<void> RunOperation(Operation operation);
  // Calls SSL_read_ex or SSL_write_ex until all of `bytes` are transferred.
  template <typename Byte, typename Transfer>
  asio::awaitable<void> TransferAll(std::span<Byte> bytes, Transfer transfer, size_t& bytes_since_yield);
  void CheckOpen() const;
  [[noreturn]] void FailOperation(int ssl_error) const;

  asio::ip::tcp::socket& socket_;
  OpenSslPtr<SSL, SSL_free> ssl_;
  size_t bytes_read_since_yield_ = 0;
  size_t bytes_written_since_yield_ = 0;
};

}  // namespace tercet
