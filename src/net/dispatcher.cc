#include "net/dispatcher.h"

#include <fmt/format.h>

namespace tercet {
namespace {

// Further requests for blocking handlers wait in a queue.
constexpr size_t kMaxThreadCount = 1024;

}  // namespace

void Dispatcher::RegisterAsyncHandler(const MessageType& type, AsyncHandler handler) {
  const std::lock_guard lock(registrations_mutex_);
  const bool is_new = registrations_.emplace(type.name, Registration{type, std::move(handler)}).second;
  Check(is_new, fmt::format("the message type {} already has a handler", type.name));
}

void Dispatcher::RegisterBlockingHandler(const MessageType& type, Handler handler) {
  RegisterAsyncHandler(type, [this, handler = std::move(handler)](Request request, Responder responder) {
    SubmitTask([&handler, request = std::move(request), responder = std::move(responder)] {
      try {
        responder.SendResponse(handler(request));
      } catch (...) {
        responder.SendError(std::current_exception());
      }
    });
  });
}

const Dispatcher::Registration& Dispatcher::AuthorizeRequest(const Peer& peer,
                                                             const std::string& type_name) const {
  const std::shared_lock lock(registrations_mutex_);
  const auto entry = registrations_.find(type_name);
  if (entry == registrations_.end()) {
    throw EnvironmentError(
        fmt::format("this node of {} does not handle {} messages", organization_, type_name));
  }
  const MessageType& type = entry->second.type;
  const bool may_cross_organizations = type.request_class != EgressClass::kInternal && IsNodeRole(peer.role);
  if (!type.sender_roles.Contains(peer.role) ||
      (peer.organization != organization_ && !may_cross_organizations)) {
    throw UserError(fmt::format("permission denied: {} may not send {} messages to a node of {}",
                                DescribePeer(peer), type_name, organization_));
  }
  return entry->second;
}

void Dispatcher::Stop() {
  std::deque<std::function<void()>> dropped_tasks;
  std::vector<std::thread> threads;
  {
    const std::lock_guard lock(tasks_mutex_);
    is_stopped_ = true;
    dropped_tasks.swap(tasks_);
    threads.swap(threads_);
  }
  tasks_changed_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

void Dispatcher::SubmitTask(std::function<void()> task) {
  const std::lock_guard lock(tasks_mutex_);
  if (is_stopped_) return;
  if (tasks_.size() >= idle_thread_count_ && threads_.size() < kMaxThreadCount) {
    threads_.emplace_back([this] { RunTasks(); });
  }
  tasks_.push_back(std::move(task));
  tasks_changed_.notify_one();
}

void Dispatcher::RunTasks() {
  while (true) {
    std::unique_lock lock(tasks_mutex_);
    ++idle_thread_count_;
    tasks_changed_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace tercet
