// The build targets glibc 2.28, for which libstdc++ converts each wait for a steady_clock deadline into a
// wait for a wall-clock deadline. A wall clock that is set back would extend all of them. The linker's
// --wrap=pthread_cond_timedwait sends those waits here, and they use the monotonic clock from glibc 2.30 on.
#include <dlfcn.h>
#include <pthread.h>

#include <ctime>

namespace {

constexpr long kNanosecondsPerSecond = 1'000'000'000;

using ClockWaitFunction = int(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*);

timespec ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker defines these names.
extern "C" int __real_pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                             const timespec* deadline);

extern "C" int __wrap_pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                             const timespec* deadline) {
  static auto* const wait_on_clock =
      reinterpret_cast<ClockWaitFunction*>(dlsym(RTLD_DEFAULT, "pthread_cond_clockwait"));
  const timespec wall_time = ReadClock(CLOCK_REALTIME);
  // An earlier `deadline` has expired, or `condition` already uses the monotonic clock, as those of Asio do.
  if (wait_on_clock == nullptr || deadline->tv_sec < wall_time.tv_sec)
    return __real_pthread_cond_timedwait(condition, mutex, deadline);
  timespec time = ReadClock(CLOCK_MONOTONIC);
  const long nanoseconds = time.tv_nsec + deadline->tv_nsec - wall_time.tv_nsec + kNanosecondsPerSecond;
  time.tv_sec += deadline->tv_sec - wall_time.tv_sec - 1 + nanoseconds / kNanosecondsPerSecond;
  time.tv_nsec = nanoseconds % kNanosecondsPerSecond;
  return wait_on_clock(condition, mutex, CLOCK_MONOTONIC, &time);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
