// Typed calls over the transport. A body is MessagePack in the payload, which may be larger than a header.
#pragma once

#include <cstddef>
#include <nlohmann/json.hpp>
#include <type_traits>
#include <utility>

#include "net/transport.h"

namespace tercet {

using NoBody = std::nullptr_t;

template <typename RequestBody, typename ResponseBody>
struct Method {
  MessageType type;
};

Message EncodeBody(const nlohmann::json& body);
// Throws EnvironmentError if `payload` is malformed.
nlohmann::json DecodeBody(const Payload& payload);

// Throws UserError if `body` has another structure, as it does if program versions differ.
template <typename Body>
Body ConvertBody(const nlohmann::json& body) {
  try {
    return body.get<Body>();
  } catch (const nlohmann::json::exception& error) {
    throw UserError(std::string("the message is malformed: ") + error.what());
  }
}

// Throws as Transport::Call does.
template <typename RequestBody, typename ResponseBody>
ResponseBody CallMethod(Transport& transport, const Endpoint& endpoint,
                        const Method<RequestBody, ResponseBody>& method,
                        const std::type_identity_t<RequestBody>& request, CallOptions options) {
  const Message response = transport.Call(endpoint, method.type, EncodeBody(request), std::move(options));
  return ConvertBody<ResponseBody>(DecodeBody(response.payload));
}

// `handler` takes the request's body and returns the response's, or nothing for NoBody. It may block.
template <typename RequestBody, typename ResponseBody, typename Function>
void ServeMethod(Transport& transport, const Method<RequestBody, ResponseBody>& method, Function handler) {
  transport.RegisterHandler(method.type, [handler = std::move(handler)](const Request& request) {
    const auto body = ConvertBody<RequestBody>(DecodeBody(request.payload));
    if constexpr (std::is_same_v<ResponseBody, NoBody>) {
      handler(body);
      return Message{};
    } else {
      return EncodeBody(ResponseBody(handler(body)));
    }
  });
}

}  // namespace tercet
