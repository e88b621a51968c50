"""The federation of a retention schedule: dated reports, a feedback report, purges and answer tables."""

import json
import shlex
import time
from collections.abc import Callable
from datetime import date
from pathlib import Path

import psycopg

from cluster import RECOVERY_TIMEOUT_SECONDS, Cluster, wait_until
from feedback_parts import FEEDBACK_QUERY
from history import EXIT_REFUSED, EXIT_UNAVAILABLE, Event
from workload import HYBRID_ANNOTATION, ORGANIZATIONS, QUERIES, SCHEMA, STRICT_POLICY, Workload, get_marker

BANKS = ORGANIZATIONS[1:]
REPORT = "regions"
FEEDBACK = "feedback"
TABLE_SQL = f"""SELECT business_date::VARCHAR, tercet_batch_id, region, total::VARCHAR FROM answers.{REPORT}
    ORDER BY business_date, tercet_row_number"""
# After it, the client tries the other coordinator.
CONNECT_TIMEOUT_SECONDS = 5

Session = psycopg.Connection[tuple[str, ...]]


def repeat_until_answered(call: Callable[[], Event]) -> Event:
    """Return the first response that is a success or a refusal."""
    events: list[Event] = []

    def is_answered() -> bool:
        events.append(call())
        return events[-1].exit_code in (0, EXIT_REFUSED)

    if not wait_until(is_answered, time.monotonic() + RECOVERY_TIMEOUT_SECONDS):
        raise RuntimeError(f"no answer within {RECOVERY_TIMEOUT_SECONDS} s: {events[-1]}")
    return events[-1]


def repeat_until_confirmed(call: Callable[[], Event]) -> Event:
    if (event := repeat_until_answered(call)).exit_code != 0:
        raise RuntimeError(f"an unexpected refusal: {event}")
    return event


class RetentionCluster(Cluster):
    """Every organization has a standby coordinator, and encrypts its state. Thread-safe once started."""

    def __init__(self, executable: Path, directory: Path, workload: Workload) -> None:
        super().__init__(executable, directory, workload)
        self.postgres_url = ""

    def start_nodes(self) -> None:
        owner_values = ", ".join(f'{bank} = "{get_marker(bank, "note")}"' for bank in BANKS)
        policy = STRICT_POLICY.replace('["office", "west"]', json.dumps(ORGANIZATIONS))
        policy += f'owner_column = {{ name = "note", values = {{ {owner_values} }} }}\n'
        for name, text in {
            "federation.toml": policy + HYBRID_ANNOTATION * self.workload.is_hybrid,
            "schema.sql": SCHEMA.replace("note VARCHAR", "note VARCHAR NOT NULL"),
            f"{REPORT}.sql": QUERIES[REPORT],
            f"{FEEDBACK}.sql": FEEDBACK_QUERY,
        }.items():
            (self.directory / name).write_text(text)
        output = self.run_dev("up", "--federation=federation.toml", "--threads=1", "--standbys", "--encrypt")
        variables = dict(word.split("=", 1) for word in shlex.split(output) if "=" in word)
        self.postgres_url = variables["TERCET_POSTGRES_URL"]

    def approve_reports(self, bank: str) -> Event:
        return self.run_client("approve", bank, [f"{REPORT}.sql", f"{FEEDBACK}.sql"])

    def deliver_sales(self, bank: str, business_date: date, generation: int) -> Event:
        path = self.directory / f"{bank}.csv"
        self.workload.write_snapshot(bank, generation, path)
        request = {"generation": generation, "business_date": str(business_date)}
        return self.run_client(
            "snapshot add", bank, ["sales", str(path), f"--as-of={business_date}"], request
        )

    def submit_reports(self, batch_id: str, business_date: date, generations: dict[str, int]) -> Event:
        """`generations` are those of the banks' last confirmed deliveries for `business_date`."""
        arguments = [f"{REPORT}.sql", f"{FEEDBACK}.sql", f"--batch-id={batch_id}", f"--as-of={business_date}"]
        request = {
            "batch_id": batch_id,
            "queries": [REPORT, FEEDBACK],
            "versions": [],
            "business_date": str(business_date),
            "generations": generations,
        }
        return self.run_client("submit", "office", [*arguments, "--deadline=0", "--format=json"], request)

    def purge_batch(self, batch_id: str, includes_feedback: bool) -> Event:
        request = {"batch_id": batch_id, "includes_feedback": includes_feedback}
        return self.run_client(
            "purge", "office", [batch_id, *["--include-feedback"] * includes_feedback], request
        )

    def open_session(self) -> Session | None:
        """A session at the office's active coordinator, or None if neither coordinator accepts one."""
        try:
            return psycopg.connect(
                self.postgres_url, autocommit=True, connect_timeout=CONNECT_TIMEOUT_SECONDS
            )
        except psycopg.OperationalError:
            return None

    def read_answer_table(self, session: Session | None = None) -> Event:
        """Read all rows in `session`, or in a new one, and close it. A missing table has no rows."""
        event = Event("read table", "office", exit_code=EXIT_UNAVAILABLE)
        if session := session or self.open_session():
            try:
                event.exit_code, event.output = 0, json.dumps(session.execute(TABLE_SQL).fetchall())
            except psycopg.errors.UndefinedTable:
                event.exit_code, event.output = 0, "[]"
            except psycopg.OperationalError as error:
                event.error = f"{error.sqlstate}: {error}"
            except psycopg.Error as error:
                event.exit_code, event.error = EXIT_REFUSED, f"{error.sqlstate}: {error}"
            finally:
                session.close()
        event.end_time = time.time()
        self.history.append_event(event)
        return event
