#include "runtime/execution/inbox.h"

#include <ranges>

#include "runtime/protocol.h"

namespace tercet {
namespace {

void RefuseMessage(const Responder& responder) {
  responder.SendError(
      std::make_exception_ptr(EnvironmentError("this worker does not have the message's run")));
}

}  // namespace

Inbox::Inbox(ThreadPool& pool, const std::stop_token& stop_token)
    : pool_(pool), stop_callback_(stop_token, [this] { CloseInbox(); }) {}

Message EncodeRunMessage(RunId run, const std::string& slot, RunMessage message) {
  Message encoded{.payload = std::move(message.payload)};
  encoded.header = nlohmann::json::array({run, slot, message.words});
  return encoded;
}

void Inbox::AddMessage(const Request& request) {
  const Address address(request.peer.organization, request.header.at(1).get<std::string>());
  RunMessage message{request.header.at(2).get<std::vector<uint64_t>>(), request.payload};
  const std::lock_guard lock(mutex_);
  if (is_closed_) return;
  messages_.emplace(address, std::move(message));
  if (const auto waiter = waiters_.extract(address)) pool_.PostFunction(waiter.mapped());
}

bool Inbox::AddWaiter(const Address& address, std::coroutine_handle<> coroutine) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || messages_.contains(address)) return false;
  Check(waiters_.emplace(address, coroutine).second, "two routines receive the same slot");
  return true;
}

RunMessage Inbox::TakeMessage(const Address& address) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) throw EnvironmentError("the run was stopped");
  return std::move(messages_.extract(address).mapped());
}

void Inbox::CloseInbox() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  messages_.clear();
  for (const std::coroutine_handle<> waiter : std::views::values(waiters_)) pool_.PostFunction(waiter);
  waiters_.clear();
}

MessageRouter::MessageRouter(Transport& transport) {
  for (const MessageType* type : {&kDeliverShares, &kDeliverIndexKeys}) {
    transport.RegisterAsyncHandler(*type, [this](Request request, const Responder& responder) {
      RouteMessage(std::move(request), responder);
    });
  }
}

void MessageRouter::RouteMessage(Request request, const Responder& responder) {
  const auto run = request.header.at(0).get<RunId>();
  std::unique_lock lock(mutex_);
  if (!known_runs_.contains(run)) {
    early_messages_.emplace(run, EarlyMessage{std::move(request), responder, RuntimeClock::now()});
    return;
  }
  const std::weak_ptr<Inbox>* entry = FindValue(inboxes_, run);
  const std::shared_ptr<Inbox> inbox = entry == nullptr ? nullptr : entry->lock();
  lock.unlock();
  if (inbox == nullptr) return RefuseMessage(responder);
  inbox->AddMessage(request);
  responder.SendResponse();
}

bool MessageRouter::AddInbox(RunId run, const std::shared_ptr<Inbox>& inbox) {
  std::vector<EarlyMessage> messages;
  {
    const std::lock_guard lock(mutex_);
    if (!known_runs_.insert(run).second) return false;
    inboxes_[run] = inbox;
    while (auto entry = early_messages_.extract(run)) messages.push_back(std::move(entry.mapped()));
  }
  for (EarlyMessage& message : messages) RouteMessage(std::move(message.request), message.responder);
  return true;
}

void MessageRouter::ExpireMessages(RuntimeClock::time_point cutoff) {
  std::vector<Responder> responders;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(inboxes_, [](const auto& entry) { return entry.second.expired(); });
    std::erase_if(early_messages_, [&](const auto& entry) {
      const bool is_expired = entry.second.arrival_time < cutoff;
      if (is_expired) responders.push_back(entry.second.responder);
      return is_expired;
    });
  }
  for (const Responder& responder : responders) RefuseMessage(responder);
}

}  // namespace tercet
