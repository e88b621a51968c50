"""A sector of the active coordinator's egress ledger returns EIO."""

import json
import stat

import standby_disks as pairs
from preloaded_library import compile_preload_prefix
from standby_damage import check_complete_audit
from support import CommandResult, Federation, check_condition, check_success, wait_until

PAGE_BYTES = 4096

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


def start_with_unreadable_ledger(federation: Federation) -> tuple[str, str]:
    """Returns the active and the passive coordinator. The latter is down, and lacks the batch `second`."""
    pairs.start_pairs(federation, command_prefix=compile_preload_prefix(federation.directory, LIBRARY_SOURCE))
    federation.load_table("b", "t", "SELECT 7 AS amount FROM range(10)")
    federation.approve_query(pairs.QUERY_FILE, "b")
    pairs.run_batch(federation, "first")
    active, passive = pairs.wait_for_pair(federation)
    path = pairs.get_state_directory(federation, active) / "egress.ledger"
    while path.stat().st_size < PAGE_BYTES:
        pairs.run_batch(federation, "first" + str(path.stat().st_size))
    pairs.wait_for_pair(federation)
    federation.control_nodes("kill", passive)
    pairs.run_batch(federation, "second")
    path.chmod(path.stat().st_mode | stat.S_ISVTX)
    return active, passive


def take_over_with_new_session(federation: Federation, active: str, passive: str) -> CommandResult:
    """Returns the result of `audit` at the new active coordinator, which has run the batch `third`."""

    def count_sessions() -> int:
        return pairs.read_log(federation, active).count("event=mirror_current")

    session_count = count_sessions()
    federation.control_nodes("restart", passive)
    is_current = wait_until(lambda: count_sessions() > session_count, 60)
    check_condition(is_current, "a current mirror", "a timeout")
    result = federation.run_command("doctor", organization="b")
    check_condition("replace its disk" in result.output, "the report of an unreadable ledger", result)
    federation.control_nodes("kill", active)
    pairs.run_batch(federation, "third")
    return federation.run_command("audit", "--format=json", "--timeout=100", organization="b")


def case_new_session_with_unreadable_page(federation: Federation) -> None:
    """A page that stays unreadable prevents no takeover, and loses nothing if the mirror has it."""
    active, passive = start_with_unreadable_ledger(federation)
    rows = json.loads(
        check_success(take_over_with_new_session(federation, active, passive), "`audit`").stdout
    )
    batch_ids = {row["batch_id"] for row in rows["egress"] if row["egress_class"] == "output_shares"}
    check_condition(batch_ids >= {"first", "second", "third"}, "the output shares of all batches", batch_ids)


def case_page_that_the_mirror_lacks(federation: Federation) -> None:
    """A page that neither coordinator has prevents no takeover, and `audit` reports the loss."""
    active, passive = start_with_unreadable_ledger(federation)
    federation.control_nodes("wipe", passive)
    result = take_over_with_new_session(federation, active, passive)
    check_condition(
        result.exit_code == 1 and "second" in result.stdout, "a loss, and the later lines", result
    )
