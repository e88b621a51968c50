// The handlers of one transport, and the authorization of requests.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <thread>
#include <vector>

#include "net/transport.h"

namespace tercet {

// Thread-safe.
class Dispatcher {
 public:
  struct Registration {
    MessageType type;
    AsyncHandler handler;
  };

  // `organization` is the node's own.
  explicit Dispatcher(std::string organization) : organization_(std::move(organization)) {}

  void RegisterAsyncHandler(const MessageType& type, AsyncHandler handler);
  void RegisterBlockingHandler(const MessageType& type, Handler handler);

  // Throws UserError if `peer` may not send the type, and EnvironmentError if it has no handler. The texts
  // contain only public metadata. The result is valid as long as this object.
  const Registration& AuthorizeRequest(const Peer& peer, const std::string& type_name) const;

  // Waits for running blocking handlers, and drops queued and later requests. Required before destruction.
  void Stop();

 private:
  void SubmitTask(std::function<void()> task);
  void RunTasks();

  const std::string organization_;
  mutable std::shared_mutex registrations_mutex_;
  std::map<std::string, Registration> registrations_;

  std::mutex tasks_mutex_;
  std::condition_variable tasks_changed_;
  std::deque<std::function<void()>> tasks_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace tercet
