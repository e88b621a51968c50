"""An output that was reported as lost is fetched again until its answer is stored."""

import shutil
import time

from feedback_support import start_register, wait_for_doctor
from share_repair import fetch_total, release_total
from support import Federation, check_condition, wait_until


def case_disk_error_when_replicas_return(federation: Federation) -> None:
    """The recipient cannot write the answer when the workers return, and can again later."""
    start_register(federation, worker_count=2)
    release_total(federation)
    wait_for_doctor(federation)
    lost_nodes = ["a/coordinator", "a/worker1", "b/coordinator", "b/worker1"]
    federation.control_nodes("kill", "a", "b")
    federation.control_nodes("wipe", *lost_nodes)
    federation.control_nodes("restart", *lost_nodes)
    status = federation.run_command("status", "total", "--wait", "--timeout=60")
    check_condition("lost their shares" in " ".join(status.output.split()), "a reported loss", status)
    blocking_file = federation.state_directory / "a/state/coordinator/answers"
    shutil.rmtree(blocking_file, ignore_errors=True)
    blocking_file.write_text("")  # each write below it fails, as on a full disk
    federation.control_nodes("restart", "a/worker2", "b/worker2")
    log_path = federation.state_directory / "a/coordinator.log"
    has_failed = wait_until(lambda: "event=answer_not_" in log_path.read_text(), 120)
    check_condition(has_failed, "a failed write of the answer", log_path.read_text()[-600:])
    time.sleep(1)
    blocking_file.unlink()
    is_released = wait_until(lambda: federation.get_status("total")["queries"][0]["state"] == "released", 30)
    check_condition(is_released, "the state released", federation.get_status("total")["queries"])
    fetch_total(federation)
