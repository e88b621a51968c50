#include <atomic>

#include "net/transport.h"

namespace tercet {

struct Responder::State {
  explicit State(ResponseCallback completion) : callback(std::move(completion)) {}
  ~State() {
    if (!is_complete.test())
      Complete(std::make_exception_ptr(EnvironmentError("the node dropped the request")), {});
  }

  void Complete(std::exception_ptr error, Message response) {
    if (!is_complete.test_and_set()) callback(std::move(error), std::move(response));
  }

  ResponseCallback callback;
  std::atomic_flag is_complete;
};

Responder::Responder(ResponseCallback callback) : state_(std::make_shared<State>(std::move(callback))) {}

void Responder::SendResponse(Message response) const { state_->Complete(nullptr, std::move(response)); }

void Responder::SendError(std::exception_ptr error) const { state_->Complete(std::move(error), {}); }

}  // namespace tercet
