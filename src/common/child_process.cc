#include "common/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <system_error>

namespace tercet {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr long kCloseRangeSystemCall = 436;  // Linux 5.9; the C library that we build against predates it

void CloseInheritedDescriptors() {
  if (syscall(kCloseRangeSystemCall, STDERR_FILENO + 1, ~0U, 0) == 0) return;
  for (int descriptor = getdtablesize() - 1; descriptor > STDERR_FILENO; --descriptor) close(descriptor);
}

// Runs between fork and exec in a multi-threaded program, so it may only make system calls.
[[noreturn]] void ExecuteInChild(char* const* arguments, const std::function<void()>& redirect,
                                 pid_t parent_id) {
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(kExecFailureStatus);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  redirect();
  CloseInheritedDescriptors();
  execv(arguments[0], arguments);
  _exit(kExecFailureStatus);
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& command, const std::filesystem::path& log_file) {
  Start(command, [&] {
    dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
    dup2(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666), STDOUT_FILENO);
    dup2(STDOUT_FILENO, STDERR_FILENO);
  });
}

ChildProcess::ChildProcess(const std::vector<std::string>& command, int input_descriptor,
                           int output_descriptor) {
  Start(command, [&] {
    dup2(input_descriptor, STDIN_FILENO);
    dup2(output_descriptor, STDOUT_FILENO);
  });
}

void ChildProcess::Start(const std::vector<std::string>& command, const std::function<void()>& redirect) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t index = 0; index < command.size(); ++index)
    arguments[index] = const_cast<char*>(command[index].c_str());
  const pid_t parent_id = getpid();
  // fork without its handlers. That of DuckDB's allocator crashes if it cannot allocate.
  const auto process_id = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, nullptr, nullptr, nullptr, 0));
  if (process_id == 0) ExecuteInChild(arguments.data(), redirect, parent_id);
  if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + command[0]);
  process_id_ = process_id;
}

ChildProcess::~ChildProcess() {
  SendSignal(SIGKILL);
  Reap(0);
}

void ChildProcess::SendSignal(int signal_number) const {
  if (!wait_status_) kill(process_id_, signal_number);
}

std::optional<int> ChildProcess::PollWaitStatus() {
  Reap(WNOHANG);
  return wait_status_;
}

uint64_t ChildProcess::GetPeakResidentBytes() const {
  return wait_status_ ? final_peak_resident_bytes_ : ReadPeakResidentBytes(process_id_);
}

void ChildProcess::Reap(int options) {
  int status = 0;
  rusage usage{};
  if (wait_status_ || TEMP_FAILURE_RETRY(wait4(process_id_, &status, options, &usage)) != process_id_) return;
  wait_status_ = status;
  final_peak_resident_bytes_ = static_cast<uint64_t>(usage.ru_maxrss) << 10;
}

std::string DescribeWaitStatus(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)));
}

uint64_t ReadPeakResidentBytes(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:" && status >> kibibytes) break;
  }
  return kibibytes << 10;
}

}  // namespace tercet
