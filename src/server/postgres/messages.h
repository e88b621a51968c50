// The framing and the fields of messages in version 3.0 of PostgreSQL's frontend/backend protocol.
#pragma once

#include <concepts>
#include <exception>
#include <span>
#include <string>
#include <string_view>

#include "common/encoding.h"

namespace tercet::postgres {

inline constexpr size_t kMaxMessageBytes = size_t{1} << 20;
inline constexpr size_t kMaxStartupMessageBytes = 10'000;  // until the client is authenticated

// Appends `text` up to its first NUL byte, and a terminator.
void AppendTerminatedString(std::string& bytes, std::string_view text);

// Reads the fields of a body, which must outlive it. Throws PostgresError if one is truncated.
class FieldReader {
 public:
  explicit FieldReader(std::string_view body) : rest_(body) {}

  template <std::integral Integer>
  Integer ReadInteger() {
    return ReverseBytes(DecodeFixed<Integer>(ReadBytes(sizeof(Integer)).data()));
  }
  std::string_view ReadBytes(size_t byte_count);
  // NUL-terminated UTF-8.
  std::string ReadString();
  // Throws PostgresError if bytes remain.
  void CheckEnd() const;

 private:
  std::string_view rest_;
};

// Both methods block, and throw ConnectionClosed.
class ByteStream {
 public:
  virtual ~ByteStream() = default;
  virtual void ReadExactly(std::span<char> bytes) = 0;
  virtual void Write(std::string_view bytes) = 0;
};

struct ClientMessage {
  char type = 0;
  std::string body;
};

// Reads no byte beyond the requested message, and buffers its output. Not thread-safe.
class MessageStream {
 public:
  explicit MessageStream(ByteStream& stream) : stream_(stream) {}

  // Both throw PostgresError for an invalid length, after which the stream cannot be read.
  ClientMessage ReadMessage(size_t max_bytes);
  // The messages that open a connection have no type.
  std::string ReadBody(size_t max_bytes);

  void SendMessage(char type, std::string_view body = {});
  void SendNotice(std::string_view message);
  // `is_fatal`: the server closes the connection next.
  void SendError(const std::exception& error, bool is_fatal);
  void Flush();

 private:
  ByteStream& stream_;
  std::string output_;
};

}  // namespace tercet::postgres
