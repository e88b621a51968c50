// A process that cannot outlive its parent.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tercet {

// Not thread-safe. The kernel kills the process when the *thread* that created it ends. It has its own
// process group, so a terminal's Ctrl-C reaches only the parent.
class ChildProcess {
 public:
  // `command[0]` is the executable's path. Standard output and error are appended to `log_file`.
  ChildProcess(const std::vector<std::string>& command, const std::filesystem::path& log_file);
  // The descriptors become its standard input and output. It shares the parent's standard error.
  ChildProcess(const std::vector<std::string>& command, int input_descriptor, int output_descriptor);
  // Kills the process and waits for it.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  pid_t GetProcessId() const { return process_id_; }
  void SendSignal(int signal_number) const;
  // The status of waitpid, once the process has ended.
  std::optional<int> PollWaitStatus();
  uint64_t GetPeakResidentBytes() const;

 private:
  // `redirect` runs in the child, and may only make system calls.
  void Start(const std::vector<std::string>& command, const std::function<void()>& redirect);
  void Reap(int options);

  pid_t process_id_ = 0;
  std::optional<int> wait_status_;
  uint64_t final_peak_resident_bytes_ = 0;
};

// "exited with status 1" or "was killed by signal 9 (Killed)".
std::string DescribeWaitStatus(int wait_status);

// Of a running process; zero if it has ended.
uint64_t ReadPeakResidentBytes(pid_t process_id);

}  // namespace tercet
