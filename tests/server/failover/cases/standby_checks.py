"""What commands and sessions see of a coordinator that cannot serve."""

import hashlib
import re
import select
import shlex
import shutil
import socket
import ssl
import tomllib

import psycopg

from external_ca_keys import run_openssl
from operations import deploy
from standby_disks import (
    QUERY_FILE,
    TIMEOUT_OPTION,
    TIMEOUT_SECONDS,
    occupy_port,
    read_log,
    run_batch,
    start_pairs,
    wait_for_exclusion,
    wait_for_pair,
)
from support import Federation, check_condition, check_success, is_refusal, wait_until

ANSWER_SQL = b"SELECT * FROM tercet.answer('night', 'total')"


def read_rows(connection: psycopg.Connection) -> list[bytes | None]:
    """Returns the values that the query in progress gives before its end or the connection's."""
    values = []
    try:
        while connection.pgconn.is_busy():
            select.select([connection.pgconn.socket], [], [], TIMEOUT_SECONDS)
            connection.pgconn.consume_input()
        while result := connection.pgconn.get_result():
            values += [result.get_value(row, 0) for row in range(result.ntuples)]
    except psycopg.OperationalError:
        pass
    return values


def case_superseded_coordinator_answers_no_session(federation: Federation) -> None:
    """A coordinator that resumes after a takeover and a purge sends no row."""
    exports = dict(shlex.split(line)[1].split("=", 1) for line in start_pairs(federation).splitlines())
    federation.load_table("b", "t", "SELECT 7 AS amount FROM range(10)")
    federation.approve_query(QUERY_FILE, "b")
    run_batch(federation, "night")
    active, _ = wait_for_pair(federation, "a")
    url = exports["TERCET_POSTGRES_URL"].replace("=state/", f"={federation.state_directory}/")
    connections = [psycopg.connect(url, autocommit=True) for _ in range(8)]
    for connection in connections:
        connection.pgconn.send_query(ANSWER_SQL)
        check_condition(read_rows(connection) == [b"70"], "the answer before the purge", "other rows")
    federation.control_nodes("pause", active)
    check_success(federation.run_command("purge", "night", TIMEOUT_OPTION), "`purge`")
    for connection in connections:
        connection.pgconn.send_query(ANSWER_SQL)
    federation.control_nodes("resume", active)
    rows = [read_rows(connection) for connection in connections]
    check_condition(not any(rows), "no session to get the purged answer", rows)


def wait_for_failed_check(federation: Federation, pattern: str) -> None:
    outputs: list[str] = []

    def has_failed() -> bool:
        result = federation.run_command("doctor", organization="b")
        outputs[:] = [result.output]
        return result.exit_code != 0 and re.search(f"(?m)^standby .*{pattern}", result.stdout) is not None

    check_condition(wait_until(has_failed, TIMEOUT_SECONDS), f"`doctor` to report {pattern}", outputs)


def case_doctor_checks_passive_coordinator(federation: Federation) -> None:
    """`doctor` fails if the passive coordinator's port is taken, or its certificate is damaged or expires."""
    start_pairs(federation)
    _, passive = wait_for_pair(federation)
    with occupy_port(federation, passive):
        wait_for_failed_check(federation, "already in use")
    wait_for_pair(federation)
    path = federation.state_directory / f"{passive}.crt"
    run_openssl(path.parent, f"x509 -in {path} -CA ca.crt -CAkey ca.key -days 30 -out {path}")
    wait_for_failed_check(federation, "certificate expires")
    path.write_text("damaged")
    wait_for_failed_check(federation, "malformed")


def case_doctor_compares_passive_files(federation: Federation) -> None:
    """`doctor` fails if the passive machine has another policy, CA or revocation, but not after a vote."""
    start_pairs(federation)
    _, passive = wait_for_pair(federation)
    directory = federation.directory / "passive_machine"
    check_success(federation.run_command("policy", "show", "-o", directory), "`policy show`")
    policy_path = directory / "federation.toml"
    policy = policy_path.read_text()
    config_path = federation.state_directory / f"{passive}.toml"
    setting = f"federation_file = '{policy_path}'"
    config_path.write_text(re.sub(r"(?m)^federation_file.*$", setting, config_path.read_text()))
    federation.control_nodes("restart", passive)
    wait_for_pair(federation)

    policy_path.write_text(f"{policy}\n[limits]\nmax_rounds = 10001\n")
    wait_for_failed_check(federation, "federation file and schema lead to policy")
    next_path = directory / "next.toml"
    shutil.move(policy_path, next_path)
    policy_path.write_text(policy)
    for name in "abc":
        check_success(federation.run_command("policy", "accept", next_path, organization=name), "the vote")
    federation.wait_until_healthy("b")
    check_condition(wait_for_pair(federation)[1] == passive, f"{passive} to stay passive", "a takeover")

    arguments = ["--organization=c", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
    check_success(federation.run_command("init", *arguments), "`init`")
    certificate = tomllib.loads(policy)["organizations"]["c"]["ca_certificate"]
    policy_path.write_text(policy.replace(certificate, (federation.directory / "c/ca.crt").read_text()))
    wait_for_failed_check(federation, r"organizations\.c\.ca_certificate differs")
    header = "[organizations.c]"
    policy_path.write_text(policy.replace(header, f"{header}\nrevoked_certificates = ['{'0' * 64}']"))
    wait_for_failed_check(federation, r"organizations\.c\.revoked_certificates differs")
    policy_path.write_text(policy)
    wait_for_pair(federation)


def check_revocation_after_takeover(federation: Federation, *, corrupts_stored_keys: bool) -> None:
    start_pairs(federation)
    active, passive = wait_for_pair(federation)
    directory = federation.state_directory / "b"
    certificate = ssl.PEM_cert_to_DER_cert((directory / "user.crt").read_text())
    check_success(federation.run_command("policy", "show", "-o", "active_machine"), "`policy show`")
    policy_path = federation.directory / "active_machine/federation.toml"
    fingerprint = hashlib.sha256(certificate).hexdigest()
    header = "[organizations.b]"
    policy_path.write_text(
        policy_path.read_text().replace(header, f"{header}\nrevoked_certificates = ['{fingerprint}']")
    )
    config_path = federation.state_directory / f"{active}.toml"
    setting = f"federation_file = '{policy_path}'"
    config_path.write_text(re.sub(r"(?m)^federation_file.*$", setting, config_path.read_text()))

    def wait_for_event(node: str, event: str, offset: int) -> None:
        has_event = wait_until(
            lambda: f"event={event}" in read_log(federation, node)[offset:], TIMEOUT_SECONDS
        )
        check_condition(has_event, f"{node} to log {event}", "a timeout")

    def check_key_is_revoked(node: str) -> None:
        offset = len(read_log(federation, node))
        result = federation.run_command("snapshot", "list", "--timeout=5", organization="b")
        has_refused = result.exit_code != 0 and "revoked" in read_log(federation, node)[offset:]
        check_condition(has_refused, f"{node} to refuse the revoked key", result)

    federation.control_nodes("kill", passive)
    wait_for_exclusion(federation, passive)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", active)
    wait_for_event(active, "node_started", offset)
    check_key_is_revoked(active)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", passive)
    wait_for_event(active, "mirror_current", offset)
    offset = len(read_log(federation, passive))
    if corrupts_stored_keys:
        state_directory = tomllib.loads((federation.state_directory / f"{passive}.toml").read_text())[
            "state_directory"
        ]
        keys_path = directory / state_directory / "withdrawn_keys/b.value"
        keys_path.write_bytes(keys_path.read_bytes()[:-1])
    federation.control_nodes("kill", active)
    if corrupts_stored_keys:
        wait_until(
            lambda: re.search("event=(node_started|takeover_failed)", read_log(federation, passive)[offset:]),
            TIMEOUT_SECONDS,
        )
        result = federation.run_command("snapshot", "list", "--timeout=5", organization="b")
        check_condition(result.exit_code != 0, "no service for the revoked key", result)
        log_text = read_log(federation, passive)[offset:]
        check_condition("withdrawn_keys/b.value is corrupt" in log_text, "the damaged file's name", log_text)
        # The other coordinator repairs the file, and is then lost again.
        active_offset = len(read_log(federation, active))
        federation.control_nodes("restart", active)
        wait_for_event(active, "mirror_current", active_offset)
        offset = len(read_log(federation, passive))
        federation.control_nodes("kill", active)
    wait_for_event(passive, "node_started", offset)
    check_key_is_revoked(passive)


def case_revocation_outlasts_takeover(federation: Federation) -> None:
    """A key stays revoked after a takeover by a coordinator whose files lack the revocation."""
    check_revocation_after_takeover(federation, corrupts_stored_keys=False)


def case_revocation_outlasts_corrupt_file(federation: Federation) -> None:
    """A coordinator whose stored revocations are corrupt does not serve until the other has repaired them."""
    check_revocation_after_takeover(federation, corrupts_stored_keys=True)


def case_doctor_reports_missing_voters(federation: Federation) -> None:
    """`doctor` fails if the member file names a standby, but the coordinator takes part in no election."""
    with deploy(federation, ["b"]) as deployment:
        with open(federation.directory / "b/members/b.toml", "a") as member_file:
            member_file.write(f'standby_address = "{deployment.get_address("b/standby")}"\n')
        is_reported = wait_until(
            lambda: "without `voters`" in deployment.run_command("b", "doctor").stdout, TIMEOUT_SECONDS
        )
        check_condition(is_reported, "`doctor` to report the missing voters", "a timeout")


def case_added_standby_gets_replica_count(federation: Federation) -> None:
    """`init --standby` gives the standby the coordinator's replica_count."""
    arguments = [
        "init",
        "--organization",
        "a",
        "--coordinator",
        "127.0.0.1:7000",
        "--worker",
        "127.0.0.1:7001",
    ]
    check_success(federation.run_command(*arguments), "`init`")
    path = federation.directory / "a/coordinator.toml"
    path.write_text(f"replica_count = 3\n{path.read_text()}")
    check_success(federation.run_command(*arguments, "--standby", "127.0.0.1:7002"), "`init --standby`")
    config = tomllib.loads(path.with_name("standby.toml").read_text())
    check_condition(config.get("replica_count") == 3, "replica_count = 3", config)


def case_doctor_compares_replica_counts(federation: Federation) -> None:
    """`doctor` fails if a takeover would change replica_count."""
    start_pairs(federation)
    _, passive = wait_for_pair(federation)
    path = federation.state_directory / f"{passive}.toml"
    path.write_text(f"replica_count = 3\n{path.read_text()}")
    federation.control_nodes("restart", passive)
    wait_for_failed_check(federation, "replica_count is")


def case_witness_moves_before_its_retirement(federation: Federation) -> None:
    """`retire-worker` refuses the witness, and accepts it after the steps of docs/failover.md."""
    start_pairs(federation, worker_count=2)
    wait_for_pair(federation)
    federation.control_nodes("kill", "b/worker1")
    result = federation.run_command("retire-worker", "worker1", TIMEOUT_OPTION, organization="b")
    check_condition(is_refusal(result, "set voters.witness"), "a refusal that names the remedy", result)
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        directory = federation.state_directory / "b"
        table = (directory / "coordinator.toml").read_text().split("[voters]")[1]
        table = re.sub(r"witness = .*", f"witness = '127.0.0.1:{reservation.getsockname()[1]}'", table)
        for name in ("coordinator", "standby", "worker2"):
            path = directory / f"{name}.toml"
            path.write_text(f"{path.read_text().split('[voters]')[0]}\n[voters]{table}")
            federation.control_nodes("restart", f"b/{name}")
        result = federation.run_command("retire-worker", "worker1", TIMEOUT_OPTION, organization="b")
        check_success(result, "`retire-worker`")
        federation.control_nodes("kill", wait_for_pair(federation)[0])
        check_success(federation.run_command("status", TIMEOUT_OPTION, organization="b"), "`status`")
