// How the process of `tercet dev run` or `tercet dev up` ends, and how the latter moves to the background.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tercet {

// Ends the process on SIGINT, SIGTERM, SIGHUP or RequestExit, whatever the main thread is waiting for.
// Create one, before any other thread, since it blocks those signals.
class ExitHandler {
 public:
  // While it lives, an exit first calls `clean_up`, on another thread. Inner scopes are cleaned up first.
  class Scope {
   public:
    Scope(ExitHandler& handler, std::function<void()> clean_up);
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    ExitHandler& handler_;
  };

  ExitHandler();
  ~ExitHandler();

  // Thread-safe, and does not block.
  void RequestExit(int exit_code);

 private:
  void WaitForSignal(const std::stop_token& stop_token);

  std::mutex mutex_;  // held from the start of an exit, which stops the main thread at its next Scope
  std::vector<std::function<void()>> clean_ups_;
  std::atomic<int> requested_exit_code_ = -1;
  std::jthread thread_;
};

// Forks; create it before any thread. Only the child returns from the constructor. The parent waits, and
// exits with 0 once the child calls Detach, or else with the child's status. Until then the child stays in
// the foreground, and gets SIGTERM if the parent dies.
class BackgroundProcess {
 public:
  BackgroundProcess();
  // Leaves the terminal, and appends standard output and error to `log_file`.
  void Detach(const std::filesystem::path& log_file) const;

 private:
  int pipe_to_parent_ = -1;
};

}  // namespace tercet
