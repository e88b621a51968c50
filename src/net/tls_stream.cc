#include "net/tls_stream.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <asio/post.hpp>
#include <asio/use_awaitable.hpp>
#include <csignal>

#include "common/error.h"

namespace tercet {
namespace {

using asio::ip::tcp;

constexpr size_t kBufferBytes = size_t{128} << 10;
// A busy stream gives up its thread this often, so that small messages on other streams wait under 1 ms.
constexpr size_t kYieldBytes = size_t{1} << 20;

}  // namespace

void BlockBrokenPipeSignal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void AddAuthorities(SSL_CTX& context, const TrustStore& trust_store) {
  for (const auto& [organization, pem] : trust_store.GetCaCertificates()) {
    CheckOpenSsl(X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), ParsePemCertificate(pem).get()),
                 "X509_STORE_add_cert");
  }
}

TlsContextPtr CreateTlsContext(const Identity& identity, const TrustStore& trust_store) {
  TlsContextPtr owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  const Credentials& credentials = identity.GetCredentials();
  CheckOpenSsl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                   SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                   SSL_CTX_set_num_tickets(context, 0) &&
                   SSL_CTX_use_certificate(context, ParsePemCertificate(credentials.certificate).get()) &&
                   SSL_CTX_use_PrivateKey(context, ParsePemPrivateKey(credentials.private_key).get()),
               "configuring TLS");
  AddAuthorities(*context, trust_store);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  // A pinned CA need not be a root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_ENABLE_PARTIAL_WRITE);
  // Frames carry their length, so truncation is detected without TLS's closing alert.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kBufferBytes);
  return owner;
}

TlsStream::TlsStream(SSL_CTX& context, tcp::socket& socket, Side side)
    : socket_(socket), ssl_(SSL_new(&context)) {
  CheckOpenSsl(ssl_ != nullptr, "SSL_new");
  socket.non_blocking(true);
  BIO* input = BIO_new_socket(socket.native_handle(), BIO_NOCLOSE);
  BIO* output = BIO_push(BIO_new(BIO_f_buffer()), BIO_new_socket(socket.native_handle(), BIO_NOCLOSE));
  SSL_set_bio(ssl_.get(), input, output);
  CheckOpenSsl(BIO_set_write_buffer_size(output, kBufferBytes), "BIO_set_write_buffer_size");
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

void TlsStream::SetServerName(std::string name) {
  CheckOpenSsl(SSL_ctrl(ssl_.get(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, name.data()),
               "setting the server name");
}

template <typename Operation>
asio::awaitable<void> TlsStream::RunOperation(Operation operation) {
  while (true) {
    CheckOpen();
    ERR_clear_error();
    errno = 0;
    const int result = operation();
    if (result == 1) co_return;
    const int error = SSL_get_error(ssl_.get(), result);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) FailOperation(error);
    co_await socket_.async_wait(
        error == SSL_ERROR_WANT_READ ? tcp::socket::wait_read : tcp::socket::wait_write, asio::use_awaitable);
  }
}

template <typename Byte, typename Transfer>
asio::awaitable<void> TlsStream::TransferAll(std::span<Byte> bytes, Transfer transfer,
                                             size_t& bytes_since_yield) {
  const auto transfer_until_yield = [&] {
    while (!bytes.empty() && bytes_since_yield < kYieldBytes) {
      size_t byte_count = 0;
      if (transfer(ssl_.get(), bytes.data(), bytes.size(), &byte_count) != 1) return 0;
      bytes = bytes.subspan(byte_count);
      bytes_since_yield += byte_count;
    }
    return 1;
  };
  while (!bytes.empty()) {
    co_await RunOperation(transfer_until_yield);
    if (bytes_since_yield >= kYieldBytes) {
      bytes_since_yield = 0;
      co_await asio::post(socket_.get_executor(), asio::use_awaitable);
    }
  }
}

asio::awaitable<std::string> TlsStream::PerformHandshake() {
  co_await RunOperation([this] { return SSL_do_handshake(ssl_.get()); });
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  co_return certificate == nullptr ? std::string() : EncodeDerCertificate(*certificate);
}

asio::awaitable<void> TlsStream::ReadExactly(std::span<char> bytes) {
  return TransferAll(bytes, SSL_read_ex, bytes_read_since_yield_);
}

asio::awaitable<void> TlsStream::Write(std::string_view bytes) {
  return TransferAll(std::span(bytes), SSL_write_ex, bytes_written_since_yield_);
}

asio::awaitable<void> TlsStream::Flush() {
  BIO* output = SSL_get_wbio(ssl_.get());
  for (CheckOpen(); BIO_flush(output) != 1; CheckOpen()) {
    if (!BIO_should_retry(output)) FailOperation(SSL_ERROR_SYSCALL);
    co_await socket_.async_wait(tcp::socket::wait_write, asio::use_awaitable);
  }
}

asio::awaitable<void> TlsStream::SendClosingAlert() {
  co_await RunOperation([this] { return SSL_shutdown(ssl_.get()) < 0 ? -1 : 1; });
  co_await Flush();
}

// OpenSSL keeps the descriptor's number, which another socket may reuse once this one is closed.
void TlsStream::CheckOpen() const {
  if (!socket_.is_open()) throw EnvironmentError("the connection is closed");
}

void TlsStream::FailOperation(int ssl_error) const {
  if (ssl_error == SSL_ERROR_SYSCALL && errno != 0) throw std::system_error(errno, std::generic_category());
  if (ssl_error != SSL_ERROR_SSL) throw EnvironmentError("the peer closed the connection");
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string text = TakeOpenSslError();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    throw EnvironmentError(
        fmt::format("the peer's certificate is not valid under the CAs of the federation file ({})",
                    X509_verify_cert_error_string(result)));
  }
  if (reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR) {
    throw EnvironmentError(
        fmt::format("the peer rejected our certificate; its federation file must pin our CA ({})", text));
  }
  throw EnvironmentError("TLS error: " + text);
}

}  // namespace tercet
