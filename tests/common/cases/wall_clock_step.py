"""Timed waits do not follow a step of the wall clock."""

import sys
import time

from preloaded_library import compile_preload_prefix
from support import Federation, check_rows

# Adds the 64-bit number of seconds in the file CONFIG.skew to the wall clock of `node --config CONFIG`.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
static long zero;
static volatile long* offset_seconds = &zero;
__attribute__((constructor)) static void MapOffset(int count, char** arguments) {
  char path[4096];
  snprintf(path, sizeof path, "%s.skew", arguments[count - 1]);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) offset_seconds = mmap(NULL, sizeof zero, PROT_READ, MAP_SHARED, descriptor, 0);
}
int clock_gettime(clockid_t id, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(id, value);
  if (result == 0 && id == CLOCK_REALTIME) value->tv_sec += *offset_seconds;
  return result;
}
time_t time(time_t* target) {
  struct timespec value;
  clock_gettime(CLOCK_REALTIME, &value);
  return target ? (*target = value.tv_sec) : value.tv_sec;
}
// As POSIX requires, an absolute deadline on the wall clock follows a step of that clock.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  static int (*wait)(pthread_cond_t*, pthread_mutex_t*, const struct timespec*);
  if (!wait) wait = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (deadline->tv_sec < 1000000000) return wait(condition, mutex, deadline);  // CLOCK_MONOTONIC
  while (1) {
    const long offset = *offset_seconds;
    const struct timespec value = {deadline->tv_sec - offset, deadline->tv_nsec};
    const int result = wait(condition, mutex, &value);
    if (result != ETIMEDOUT || *offset_seconds >= offset) return result;
  }
}
"""


def case_worker_clock_is_set_back(federation: Federation) -> None:
    """Batches continue after the clock of a party's only worker, which was an hour ahead, is corrected."""
    prefix = compile_preload_prefix(federation.directory, LIBRARY_SOURCE)
    federation.start_nodes(
        "CREATE TABLE t (amount INTEGER);", '[tables.t]\nowners = ["b"]\n', command_prefix=prefix
    )
    offset_path = federation.state_directory / "c/worker1.toml.skew"
    offset_path.write_bytes((3600).to_bytes(8, sys.byteorder))
    federation.control_nodes("restart", "c/worker1")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    query_file = federation.write_query("SELECT sum(amount) FROM t")
    federation.approve_query(query_file, ["b"])
    check_rows(federation.run_query(query_file), [["7"]])
    with open(offset_path, "r+b") as file:  # in place, since the worker has mapped it
        file.write(bytes(8))
    time.sleep(10)  # a worker without heartbeats counts as lost by then
    check_rows(federation.run_command("run", query_file, "--format=csv", "--timeout=90"), [["7"]])
