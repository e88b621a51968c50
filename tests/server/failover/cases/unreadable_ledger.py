"""A sector of the active coordinator's egress ledger returns EIO."""

import stat

import standby_disks as pairs
from preloaded_library import compile_preload_prefix
from standby_damage import check_complete_audit
from support import Federation, check_condition

# A read of a file's first sector fails until its marker is overwritten, or while the file has the sticky bit.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t count, off_t offset) {
  const ssize_t result = syscall(SYS_pread64, descriptor, buffer, count, offset);
  struct stat status;
  if (offset > 0 || result < 10 || fstat(descriptor, &status) != 0) return result;
  if (memcmp(buffer, "BAD_SECTOR", 10) != 0 && !(status.st_mode & S_ISVTX)) return result;
  errno = EIO;
  return -1;
}
ssize_t pread64(int descriptor, void* buffer, size_t count, off64_t offset) __attribute__((alias("pread")));
"""


def case_takeover_after_doctor(federation: Federation) -> None:
    """`doctor` repairs an unreadable sector from the mirror, which stays current even if that fails."""
    pairs.start_pairs(federation, command_prefix=compile_preload_prefix(federation.directory, LIBRARY_SOURCE))
    federation.load_table("b", "t", "SELECT 7 AS amount FROM range(10)")
    federation.approve_query(pairs.QUERY_FILE, "b")
    pairs.run_batch(federation, "first")
    active, _ = pairs.wait_for_pair(federation)
    path = pairs.get_state_directory(federation, active) / "egress.ledger"
    content = path.read_bytes()
    with open(path, "r+b") as file:
        file.write(b"BAD_SECTOR")
    pairs.wait_for_pair(federation)
    check_condition(path.read_bytes().startswith(content), f"the repair of {path}", "a damaged ledger")

    path.chmod(path.stat().st_mode | stat.S_ISVTX)
    result = federation.run_command("doctor", organization="b")
    check_condition("replace its disk" in result.output, "the report of an unreadable ledger", result)
    pairs.run_batch(federation, "second")
    federation.control_nodes("kill", active)
    check_complete_audit(federation, "first", "second")
