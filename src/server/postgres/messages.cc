#include "server/postgres/messages.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "common/text_table.h"
#include "server/api/request_validation.h"
#include "server/postgres/error.h"

namespace tercet::postgres {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);  // a length counts itself
constexpr size_t kOutputBufferBytes = size_t{64} << 10;

std::string_view ClassifyError(const std::exception& error) {
  if (const auto* coded = dynamic_cast<const PostgresError*>(&error)) return coded->GetCode();
  if (dynamic_cast<const UserError*>(&error) != nullptr) return sqlstate::kInvalidStatement;
  if (dynamic_cast<const EnvironmentError*>(&error) != nullptr) return sqlstate::kSystemError;
  spdlog::error("event=postgres_internal_error cause={:?}", error.what());
  return sqlstate::kInternalError;
}

std::string EncodeReport(std::string_view severity, std::string_view code, std::string_view message,
                         std::string_view routine = "") {
  std::string body;
  for (const char field : {'S', 'V'}) AppendTerminatedString(body += field, severity);
  AppendTerminatedString(body += 'C', code);
  // Another organization may have written the text, and psql prints it unchanged.
  AppendTerminatedString(body += 'M', EscapeControlCharacters(std::string(message), "\n"));
  if (!routine.empty()) AppendTerminatedString(body += 'R', routine);
  return body + '\0';
}

}  // namespace

void AppendTerminatedString(std::string& bytes, std::string_view text) {
  bytes.append(text.substr(0, text.find('\0'))).push_back('\0');
}

std::string_view FieldReader::ReadBytes(size_t byte_count) {
  if (byte_count > rest_.size()) {
    throw PostgresError(
        sqlstate::kProtocolViolation,
        fmt::format("a field of {} bytes exceeds the remaining {}", byte_count, rest_.size()));
  }
  return std::exchange(rest_, rest_.substr(byte_count)).substr(0, byte_count);
}

std::string FieldReader::ReadString() {
  const size_t length = rest_.find('\0');
  if (length == std::string_view::npos)
    throw PostgresError(sqlstate::kProtocolViolation, "a string in the message has no terminator");
  std::string text(ReadBytes(length + 1).substr(0, length));
  if (!IsValidUtf8(text))
    throw PostgresError(sqlstate::kDataException, "a string in the message is not UTF-8");
  return text;
}

void FieldReader::CheckEnd() const {
  if (rest_.empty()) return;
  throw PostgresError(sqlstate::kProtocolViolation,
                      fmt::format("{} bytes follow the last field", rest_.size()));
}

ClientMessage MessageStream::ReadMessage(size_t max_bytes) {
  char type = 0;
  stream_.ReadExactly({&type, 1});
  return {type, ReadBody(max_bytes)};
}

std::string MessageStream::ReadBody(size_t max_bytes) {
  std::array<char, kLengthBytes> header{};
  stream_.ReadExactly(header);
  const auto length = FieldReader({header.data(), header.size()}).ReadInteger<uint32_t>();
  if (length < kLengthBytes || length > max_bytes) {
    throw PostgresError(
        sqlstate::kProtocolViolation,
        fmt::format("the message has {} bytes; expected {} to {}", length, kLengthBytes, max_bytes));
  }
  std::string body(length - kLengthBytes, '\0');
  stream_.ReadExactly(body);
  return body;
}

void MessageStream::SendMessage(char type, std::string_view body) {
  AppendBigEndian(output_ += type, static_cast<uint32_t>(kLengthBytes + body.size()));
  output_ += body;
  if (output_.size() >= kOutputBufferBytes) Flush();
}

void MessageStream::SendNotice(std::string_view message) {
  SendMessage('N', EncodeReport("NOTICE", sqlstate::kSuccess, message));
  Flush();
}

void MessageStream::SendError(const std::exception& error, bool is_fatal) {
  const bool is_stale = dynamic_cast<const StaleDescriptionError*>(&error) != nullptr;
  SendMessage('E', EncodeReport(is_fatal ? "FATAL" : "ERROR", ClassifyError(error), error.what(),
                                is_stale ? "RevalidateCachedQuery" : ""));
  Flush();
}

void MessageStream::Flush() {
  if (!output_.empty()) stream_.Write(output_);
  output_.clear();
}

}  // namespace tercet::postgres
