#include "server/api/method.h"

#include "net/frame.h"

namespace tercet {

Message EncodeBody(const nlohmann::json& body) {
  if (body.is_null()) return {};
  return {.payload = Payload(nlohmann::json::to_msgpack(body))};
}

nlohmann::json DecodeBody(const Payload& payload) {
  if (payload.size() == 0) return nullptr;
  return DecodeHeader(payload.GetBytes());
}

}  // namespace tercet
