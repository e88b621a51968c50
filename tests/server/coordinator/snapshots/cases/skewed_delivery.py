"""The order of two consecutive deliveries does not depend on the sequencer's clock."""

from preloaded_library import compile_preload_prefix
from support import Federation, check_rows, check_success

# The sequencer dates its entries by clock_gettime, which is then five minutes ahead.
LIBRARY_SOURCE = """
#include <time.h>
time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result) *result = now.tv_sec - 300;
  return now.tv_sec - 300;
}
"""


def case_delivery_after_restart_with_skewed_clock(federation: Federation) -> None:
    """A command that starts after its coordinator's restart is not concurrent with an earlier snapshot."""
    prefix = compile_preload_prefix(federation.directory, LIBRARY_SOURCE)
    federation.start_nodes(
        "CREATE TABLE t (amount INTEGER);", '[tables.t]\nowners = ["b"]\n', command_prefix=prefix
    )
    federation.load_table("b", "t", "SELECT 1 AS amount")
    federation.control_nodes("restart", "b/coordinator")
    check_success(federation.run_command("snapshot", "list", organization="b"), "`snapshot list`")
    federation.load_table("b", "t", "SELECT 2 AS amount")
    check_rows(federation.run_approved_sql("SELECT sum(amount) FROM t", ["b"]), [["2"]])
