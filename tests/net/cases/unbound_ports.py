"""`doctor` fails if any node could not bind a configured port."""

import re
import socket

from support import Federation, check_condition, check_success, wait_until


def check_taken_port(federation: Federation, node: str, key: str) -> None:
    federation.start_nodes("CREATE TABLE t (amount BIGINT);", '[tables.t]\nowners = ["b"]\n')
    with socket.create_server(("127.0.0.1", 0)) as listener:
        path = federation.state_directory / f"{node}.toml"
        text = re.sub(rf"(?m)^{key} = .*\n", "", path.read_text())
        path.write_text(f"{key} = '127.0.0.1:{listener.getsockname()[1]}'\n{text}")
        federation.control_nodes("restart", node)
        federation.load_table("b", "t", "SELECT 1 AS amount")
        check_success(federation.run_approved_sql("SELECT sum(amount) FROM t", ["b"]), "the query")

        def reports_port() -> bool:
            output = federation.run_command("doctor", organization="b").output
            return bool(re.search(rf"FAILED.*{listener.getsockname()[1]}", output))

        is_reported = wait_until(reports_port, 120)
        check_condition(is_reported, "a failure", federation.run_command("doctor", organization="b"))


def case_postgres_port(federation: Federation) -> None:
    """Another process has the coordinator's PostgreSQL port."""
    check_taken_port(federation, "b/coordinator", "postgres_listen_address")


def case_worker_metrics_port(federation: Federation) -> None:
    """Another process has a worker's metrics port."""
    check_taken_port(federation, "b/worker1", "metrics_listen_address")


def case_web_port(federation: Federation) -> None:
    """The control."""
    check_taken_port(federation, "b/coordinator", "web_listen_address")
