"""The only other member responds at once, but sends its log over a slow link."""

import contextlib
import re
import secrets
import shutil
import socket
import threading
import time

from deployment_support import open_deployment
from joined_successor import start_and_prepare_vote
from support import Federation, check_condition, check_rows, check_success, wait_until

BYTES_PER_SECOND = 500_000  # 4 Mbit/s


def copy_stream(source: socket.socket, target: socket.socket, is_throttled: threading.Event) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            target.sendall(data)
            if is_throttled.is_set():
                time.sleep(len(data) / BYTES_PER_SECOND)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket, address: tuple[str, int], is_throttled: threading.Event) -> None:
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(address)
        except OSError:
            client.close()
            continue
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=(*pair, is_throttled), daemon=True).start()


def case_long_log_on_slow_link(federation: Federation) -> None:
    """Three empty parties start no second log while a member transfers 2 MB at 4 Mbit/s."""
    with open_deployment(federation) as deployment:
        start_and_prepare_vote(deployment, "abce")
        deployment.kill_nodes("e/coordinator")
        port = int(deployment.get_address("e", 0).split(":")[1])
        path = federation.directory / "e/coordinator.toml"
        text = re.sub(r"(?m)^(listen|advertised)_address.*\n", "", path.read_text())
        path.write_text(
            f'listen_address = "{deployment.host}:{port + 10}"\n'
            f'advertised_address = "{deployment.host}:{port}"\n{text}'
        )
        is_throttled = threading.Event()
        arguments = (
            socket.create_server((deployment.host, port)),
            (deployment.host, port + 10),
            is_throttled,
        )
        threading.Thread(target=serve_proxy, args=arguments, daemon=True).start()
        deployment.start_nodes("e/coordinator")
        for index in range(10):  # each approval adds 200 kB to the log
            sql = f"SELECT sum(amount) + {index} AS total FROM t /* {secrets.token_hex(100_000)} */"
            check_success(deployment.run_command("b", "approve", federation.write_file("q.sql", sql)), "ok")
        deployment.run_init("d", "--policy", "new/federation.toml")
        for name in "abce":
            deployment.send_member_file(name, "d")
        deployment.start_nodes(*deployment.list_nodes("d"))
        for name in "abce":
            check_success(deployment.run_command(name, "policy", "accept", "new/federation.toml"), "the vote")
        is_ready = wait_until(lambda: "standby_party_ready" in deployment.read_log("d/coordinator"), 60)
        check_condition(is_ready, "a ready standby party", "a timeout")
        deployment.kill_nodes(*deployment.list_nodes("c"))
        is_replaced = wait_until(lambda: "party_replaced" in deployment.read_log("b/coordinator"), 90)
        check_condition(is_replaced, "the replacement of c", "a timeout")
        check_success(deployment.run_command("b", "approve", "total.sql"), "`approve`")
        options = ["--format=csv", "--timeout=40"]
        check_rows(deployment.run_command("b", "run", "total.sql", "--batch-id=first", *options), [["70"]])
        check_success(deployment.run_command("e", "snapshot", "list"), "a current log at e")
        deployment.kill_nodes(*deployment.list_nodes("ab"))
        for name in "abc":
            shutil.rmtree(deployment.get_state_directory(f"{name}/coordinator"))
        is_throttled.set()
        deployment.start_nodes(*deployment.list_nodes("abc"))
        check_success(deployment.run_command("b", "approve", "total.sql", "--timeout=60"), "`approve`")
        result = deployment.run_command("b", "status", "first", "--timeout=10")
        check_condition(result.exit_code == 0, "the batch after a commit", result)
