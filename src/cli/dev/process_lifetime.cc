#include "cli/dev/process_lifetime.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <iostream>
#include <ranges>
#include <system_error>

namespace tercet {
namespace {

constexpr int kSignalExitBase = 128;  // a shell reports death by signal N as 128 + N

sigset_t GetExitSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  struct sigaction hangup_action{};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // nohup ignores it
  return signals;
}

int CheckSystemCall(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

[[noreturn]] void WaitForDetachment(pid_t child_id, int pipe_from_child) {
  std::signal(SIGINT, SIG_IGN);  // a terminal sends it to the child too, whose clean-up must finish first
  char byte = 0;
  if (read(pipe_from_child, &byte, 1) == 1) _exit(0);
  int status = 0;
  waitpid(child_id, &status, 0);
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status));
}

}  // namespace

ExitHandler::Scope::Scope(ExitHandler& handler, std::function<void()> clean_up) : handler_(handler) {
  const std::lock_guard lock(handler_.mutex_);
  handler_.clean_ups_.push_back(std::move(clean_up));
}

ExitHandler::Scope::~Scope() {
  const std::lock_guard lock(handler_.mutex_);
  handler_.clean_ups_.pop_back();
}

ExitHandler::ExitHandler() {
  const sigset_t signals = GetExitSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { WaitForSignal(stop_token); });
}

ExitHandler::~ExitHandler() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGINT);
}

void ExitHandler::RequestExit(int exit_code) {
  requested_exit_code_ = exit_code;
  pthread_kill(thread_.native_handle(), SIGINT);
}

void ExitHandler::WaitForSignal(const std::stop_token& stop_token) {
  const sigset_t signals = GetExitSignals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  if (stop_token.stop_requested()) return;
  const std::lock_guard lock(mutex_);
  for (const auto& clean_up : clean_ups_ | std::views::reverse) clean_up();
  _exit(requested_exit_code_ >= 0 ? requested_exit_code_.load() : kSignalExitBase + signal_number);
}

BackgroundProcess::BackgroundProcess() {
  std::array<int, 2> pipe_ends{};
  CheckSystemCall(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe");
  const pid_t child_id = CheckSystemCall(fork(), "fork");
  close(pipe_ends[child_id == 0 ? 0 : 1]);
  if (child_id != 0) WaitForDetachment(child_id, pipe_ends[0]);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  pipe_to_parent_ = pipe_ends[1];
}

void BackgroundProcess::Detach(const std::filesystem::path& log_file) const {
  const int log =
      CheckSystemCall(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666), log_file.c_str());
  const int null_device = CheckSystemCall(open("/dev/null", O_RDONLY), "/dev/null");
  std::cout.flush();
  dup2(null_device, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close(null_device);
  close(log);
  prctl(PR_SET_PDEATHSIG, 0);
  setsid();
  CheckSystemCall(static_cast<int>(write(pipe_to_parent_, "", 1)), "write");
  close(pipe_to_parent_);
}

}  // namespace tercet
