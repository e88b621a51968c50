"""Holds a recorded history against Tercet's promises. It reads nothing but the history.

1. Every released answer equals the reference on the snapshots that its batch pinned.
2. Only shares, declared outputs and annotated columns leave an organization.
3. An accepted query stays accepted, keeps its input versions, and has one outcome and one answer.
4. Faults stall or refuse queries. They never fail one, and after the heal every accepted query finishes.
"""

import argparse
import itertools
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import date
from functools import cache
from pathlib import Path
from typing import Any

from history import EXIT_REFUSED, EXIT_UNAVAILABLE, Event, read_history
from workload import COMPUTING_PARTIES, MIN_CURRENT_OWNER_COUNT, ORGANIZATIONS, Workload, get_marker

Batch = dict[str, Any]
QueryKey = tuple[str, str]  # the batch's ID and the query's name


@dataclass(frozen=True, order=True)
class Violation:
    kind: str
    detail: str


Check = Callable[[], Iterator[Violation]]


def get_query_key(event: Event) -> QueryKey:
    return event.request["batch_id"], event.request["query"]


def get_versions(batch: Batch) -> dict[str, int]:
    return {owner: version for owners in batch["versions"].values() for owner, version in owners.items()}


class Checker:
    def __init__(self, events: Sequence[Event]) -> None:
        self.events = events
        self.workload = Workload(**self.select_events("start")[0].request)
        # Every description of a batch that any client received, in the order of arrival.
        self.observations: list[tuple[Event, Batch]] = []
        for event in self.select_events("submit", "status", "cancel"):
            if output := event.parse_output():
                self.observations += [
                    (event, batch) for batch in (output if isinstance(output, list) else [output])
                ]
        self.batches = {batch["batch_id"]: batch for _, batch in self.observations}
        self.answers = [event for event in self.select_events("fetch") if event.exit_code == 0]
        # Outcomes by query: each state, and when a client first saw it.
        self.outcomes: dict[QueryKey, dict[str, float]] = defaultdict(dict)
        for event, batch in self.observations:
            for query in batch["queries"]:
                if query["state"] != "running":
                    self.outcomes[batch["batch_id"], query["name"]].setdefault(query["state"], event.end_time)
        for event in self.answers:
            self.outcomes[get_query_key(event)].setdefault("released", event.end_time)
        self.confirmed_snapshots = {
            int(match[1]): event
            for event in self.select_events("snapshot add")
            if (match := re.match(r"added snapshot (\d+)", event.output))
        }

    def select_events(self, *operations: str) -> list[Event]:
        return [event for event in self.events if event.operation in operations]

    def get_first_submission(self, batch_id: str) -> Event:
        submissions = [
            event for event in self.select_events("submit") if event.request["batch_id"] == batch_id
        ]
        return min(submissions, key=lambda event: event.start_time)

    def get_final_output(self, operation: str, organization: str) -> Any:
        """The response to the last such request after the heal, or None."""
        heal_time = self.select_events("healed")[0].end_time
        events = [event for event in self.select_events(operation) if event.start_time >= heal_time]
        events = [event for event in events if event.organization == organization]
        return events[-1].parse_output() if events else None

    def find_violations(self) -> list[Violation]:
        if not self.select_events("end"):
            return [Violation("incomplete_history", "the schedule did not reach its end")]
        return sorted({violation for check in self.list_checks() for violation in check()})

    def list_checks(self) -> list[Check]:
        return [
            self.check_answers,
            self.check_egress,
            self.check_markers,
            self.check_acceptances,
            self.check_input_versions,
            self.check_late_owners,
            self.check_revocations,
            self.check_consents,
            self.check_single_outcome,
            self.check_durable_answers,
            self.check_durable_snapshots,
            self.check_outcome_causes,
            self.check_completion,
            self.check_processes,
        ]

    def list_possible_generations(self, owner: str, version: int) -> list[int]:
        """A version that no client saw confirmed belongs to a request whose response was lost.

        It cannot be that of a request that had ended before an earlier version's confirmed request started.
        """
        if version in self.confirmed_snapshots:
            return [self.confirmed_snapshots[version].request["generation"]]
        requests = [event for event in self.select_events("snapshot add") if event.organization == owner]
        min_end_time = max(
            (
                event.start_time
                for earlier_version, event in self.confirmed_snapshots.items()
                if earlier_version < version and event.organization == owner
            ),
            default=0,
        )
        return [
            event.request["generation"]
            for event in requests
            if event.exit_code != 0 and event.end_time >= min_end_time
        ]

    def check_answers(self) -> Iterator[Violation]:
        @cache
        def compute_answer(query: str, generations: tuple[tuple[str, int], ...]) -> str:
            return self.workload.compute_answer(query, dict(generations))

        for event in self.answers:
            batch_id, query = get_query_key(event)
            versions = get_versions(self.batches[batch_id]) if batch_id in self.batches else {}
            required_owners = set(ORGANIZATIONS) - (set() if query == "segments" else {"office"})
            if self.workload.has_late_owner_rule and batch_id in self.batches:
                required_owners -= set(self.batches[batch_id]["queries"][0]["absent_owners"])
            choices = [
                [(owner, generation) for generation in self.list_possible_generations(owner, versions[owner])]
                for owner in sorted(required_owners & set(versions))
            ]
            if len(choices) < len(required_owners):
                yield Violation("wrong_answer", f"{batch_id}/{query} omits an owner: {versions}")
            elif all(event.output != compute_answer(query, choice) for choice in itertools.product(*choices)):
                yield Violation("wrong_answer", f"{batch_id}/{query} on {versions}: {event.output!r}")

    def is_permitted_sharing(self, sender: str, row: dict[str, Any]) -> bool:
        """Only a batch that is unfinished at a replacement has attempts at both holders of that role."""
        recipient, batch = row["recipient"], self.batches.get(row["batch_id"])
        standby = self.workload.standby_party
        replacement = next(iter(self.select_events("replacement")), None)
        if replacement is None or recipient not in (replacement.organization, standby):
            return recipient in COMPUTING_PARTIES
        is_stored_output = row["label"].startswith(("repair of ", "overflow bit of "))
        if is_stored_output and sender in (replacement.organization, standby):
            return False
        if batch is None:
            return True
        if recipient != standby:
            return self.get_first_submission(row["batch_id"]).start_time < replacement.end_time
        return is_stored_output or not any(
            seen["batch_id"] == row["batch_id"]
            and event.end_time < replacement.start_time
            and all(query["state"] != "running" for query in seen["queries"])
            for event, seen in self.observations
        )

    def is_permitted_egress(self, sender: str, row: dict[str, Any]) -> bool:
        if row["egress_class"] == "shares":
            return self.is_permitted_sharing(sender, row)
        recipient, batch = row["recipient"], self.batches.get(row["batch_id"], {})
        is_released = "released" in self.outcomes.get((row["batch_id"], row["label"]), {})
        return {
            "control": True,
            "annotated_column": self.workload.is_hybrid and recipient == "office",
            "output_shares": recipient == batch.get("recipient") and is_released,
        }.get(row["egress_class"], False)

    def check_egress(self) -> Iterator[Violation]:
        for organization in ORGANIZATIONS:
            audit = self.get_final_output("audit", organization)
            if audit is None:
                yield Violation("stall", f"`tercet audit` fails at {organization} after the heal")
            for row in audit["egress"] if audit else []:
                if row["message_count"] > 0 and not self.is_permitted_egress(organization, row):
                    yield Violation("leak", f"{organization} sent {row}")
        for event in self.answers:
            if event.organization != self.batches.get(event.request["batch_id"], {}).get("recipient"):
                yield Violation("leak", f"{event.organization} fetched {event.request}")

    def check_markers(self) -> Iterator[Violation]:
        for event, owner, column in itertools.product(self.events, ORGANIZATIONS, ["customer", "note"]):
            is_annotated = self.workload.is_hybrid and column == "customer" and event.organization == "office"
            if (
                get_marker(owner, column) in event.output + event.error
                and event.organization != owner
                and not is_annotated
            ):
                where = f"{event.operation} {event.request}"
                yield Violation("leak", f"{owner}'s {column} reached {event.organization}: {where}")

    def check_acceptances(self) -> Iterator[Violation]:
        def describe_acceptance(batch: Batch) -> tuple[Any, ...]:
            names = [query["name"] for query in batch["queries"]]
            return batch["log_index"], batch["recipient"], batch["versions"], names

        for event, batch in self.observations:
            batch_id, acceptance = batch["batch_id"], describe_acceptance(batch)
            if acceptance != describe_acceptance(self.batches[batch_id]):
                later_acceptance = describe_acceptance(self.batches[batch_id])
                yield Violation("changed_acceptance", f"{batch_id}: {acceptance}, then {later_acceptance}")
            if event.operation == "submit" and acceptance[-1] != event.request["queries"]:
                yield Violation("changed_acceptance", f"{batch_id} was accepted again with other queries")
            for later in self.select_events("status"):
                is_later = later.start_time > event.end_time and later.organization == event.organization
                if is_later and later.request.get("batch_id") == batch_id and later.exit_code == EXIT_REFUSED:
                    yield Violation("lost_acceptance", f"{batch_id} at {later.organization}: {later.error}")
        for organization in ORGANIZATIONS:
            if (batches := self.get_final_output("status", organization)) is not None:
                listed_ids = [batch["batch_id"] for batch in batches]
                for batch_id in set(self.batches) - set(listed_ids):
                    yield Violation("lost_acceptance", f"{batch_id} is missing at {organization}")
                if len(set(listed_ids)) < len(listed_ids):
                    yield Violation("double_release", f"{organization} lists a batch twice: {listed_ids}")

    def check_input_versions(self) -> Iterator[Violation]:
        """A batch reads the versions that it names, or else none older than the last confirmed one."""
        for batch_id, batch in self.batches.items():
            submission = self.get_first_submission(batch_id)
            business_date = submission.request.get("business_date", "")
            if batch["business_date"] != business_date:
                yield Violation("stale_input", f"{batch_id} ignores its business date {business_date!r}")
            if requested_versions := submission.request["versions"]:
                if not set(requested_versions) <= set(get_versions(batch).values()):
                    yield Violation("stale_input", f"{batch_id} ignores its versions {requested_versions}")
                continue
            for version, event in self.confirmed_snapshots.items():
                if business_date and not "" < event.request.get("business_date", "") <= business_date:
                    continue
                if (
                    event.end_time < submission.start_time
                    and get_versions(batch).get(event.organization, version) < version
                ):
                    yield Violation(
                        "stale_input", f"{batch_id} ignores snapshot {version} of {event.organization}"
                    )

    def is_permitted_by_rule(self, batch: Batch, late_owner: str) -> bool:
        """A stale snapshot is the previous day's. An omitted owner was down, or missed both days."""
        batch_id, day = batch["batch_id"], date.fromisoformat(batch["business_date"]).toordinal()
        start_time = self.get_first_submission(batch_id).start_time
        end_time = min(event.end_time for event, seen in self.observations if seen["batch_id"] == batch_id)
        # The generation of a delivery is the ordinal of its date.
        generations = {
            event.request["generation"]
            for event in self.confirmed_snapshots.values()
            if event.organization == late_owner and event.end_time < start_time
        }
        if (version := get_versions(batch).get(late_owner)) is not None:
            return day not in generations and day - 1 in self.list_possible_generations(late_owner, version)
        return generations.isdisjoint([day - 1, day]) or any(
            event.organization == late_owner and event.start_time < end_time and start_time < event.end_time
            for event in self.select_events("outage")
        )

    def check_late_owners(self) -> Iterator[Violation]:
        """A batch names its stale and omitted owners. They were late or down, and enough others were not."""
        for batch_id, batch in self.batches.items() if self.workload.has_late_owner_rule else []:
            versions = get_versions(batch)
            omitted_owners = set(ORGANIZATIONS) - set(versions)
            stale_owners = {
                owner
                for owner, version in versions.items()
                if batch["business_date"]
                and date.fromisoformat(batch["business_date"]).toordinal()
                not in self.list_possible_generations(owner, version)
            }
            for query in batch["queries"]:
                if (set(query["absent_owners"]), set(query["stale_owners"])) != (
                    omitted_owners,
                    stale_owners,
                ):
                    yield Violation("wrong_answer", f"{batch_id} on {versions} is labelled {query}")
            late_owners = omitted_owners | stale_owners
            for owner in late_owners:
                if not batch["business_date"] or not self.is_permitted_by_rule(batch, owner):
                    yield Violation(
                        "stale_input", f"{batch_id} lacks the delivery of {owner} without a cause"
                    )
            if len(set(batch["versions"]["sales"]) - late_owners) < MIN_CURRENT_OWNER_COUNT:
                yield Violation("unapproved_query", f"{batch_id} has too few current owners")

    def list_decisions(self, operation: str, owner: str, recipient: str, query: str) -> list[Event]:
        """Only a schedule with the default terms records them."""
        return [
            event
            for event in self.select_events(operation)
            if (event.organization, event.request.get("recipient")) == (owner, recipient)
            and query in event.request["queries"]
        ]

    def check_revocations(self) -> Iterator[Violation]:
        """After a confirmed `revoke`, only an `approve` that started later lets the query run."""
        for batch_id, batch in self.batches.items():
            start_time = self.get_first_submission(batch_id).start_time
            end_time = min(
                event.end_time for event, seen in self.observations if seen["batch_id"] == batch_id
            )
            names = [query["name"] for query in batch["queries"] if query["state"] != "refused"]
            for owner, name in itertools.product(ORGANIZATIONS, names):
                approvals = self.list_decisions("approve", owner, batch["recipient"], name)
                for revocation in self.list_decisions("revoke", owner, batch["recipient"], name):
                    is_confirmed = revocation.exit_code == 0 and revocation.end_time < start_time
                    if is_confirmed and not any(
                        revocation.start_time < event.start_time < end_time for event in approvals
                    ):
                        yield Violation(
                            "unapproved_query", f"{batch_id}/{name} ran after the revocation of {owner}"
                        )

    def check_consents(self) -> Iterator[Violation]:
        """Each answer on one snapshot of an owner with further rows of the recipient takes an `approve`."""
        inputs: dict[tuple[str, str, str], set[tuple[int, int]]] = defaultdict(set)
        for (batch_id, name), states in self.outcomes.items():
            batch = self.batches.get(batch_id)
            if batch is None or "released" not in states or batch_id.endswith("-final"):
                continue
            versions, recipient = get_versions(batch), batch["recipient"]
            owners = set(versions) - (set() if name == "segments" else {"office"})
            for owner in owners - {recipient} if recipient in owners else []:
                inputs[owner, recipient, name].add((versions[owner], versions[recipient]))
        heal_time = self.select_events("healed")[0].end_time
        for key, pairs in inputs.items():
            approvals = [
                event for event in self.list_decisions("approve", *key) if event.start_time < heal_time
            ]
            # The first approval preceded every answer, so it was no consent.
            if approvals and len(pairs) - len({version for version, _ in pairs}) >= len(approvals):
                yield Violation(
                    "unapproved_query",
                    f"{key} has the answers {sorted(pairs)} after {len(approvals)} approvals",
                )

    def check_single_outcome(self) -> Iterator[Violation]:
        for key, states in self.outcomes.items():
            if len(states) > 1:
                yield Violation("double_release", f"{key} has the outcomes {sorted(states)}")
        first_answers: dict[QueryKey, str] = {}
        for event in self.answers:
            if first_answers.setdefault(get_query_key(event), event.output) != event.output:
                yield Violation("double_release", f"{get_query_key(event)} has two different answers")

    def check_durable_answers(self) -> Iterator[Violation]:
        """Once the recipient has seen a release, it never refuses to fetch the answer."""
        release_times: dict[tuple[str, QueryKey], float] = {}
        for event, batch in self.observations:
            for query in batch["queries"]:
                if query["state"] == "released" and event.organization == batch["recipient"]:
                    release_times.setdefault(
                        (event.organization, (batch["batch_id"], query["name"])), event.end_time
                    )
        for event in self.select_events("fetch"):
            release_time = release_times.get((event.organization, get_query_key(event)), event.end_time)
            if event.exit_code == EXIT_REFUSED and event.start_time > release_time:
                yield Violation("lost_answer", f"{get_query_key(event)}: {event.error}")

    def check_durable_snapshots(self) -> Iterator[Violation]:
        for organization in ORGANIZATIONS:
            snapshots = self.get_final_output("snapshot list", organization) or []
            owners = {snapshot["version"]: snapshot["owner"] for snapshot in snapshots}
            for version, event in self.confirmed_snapshots.items():
                if event.organization == organization and owners.get(version) != organization:
                    yield Violation("lost_snapshot", f"version {version} of {organization}")

    def check_outcome_causes(self) -> Iterator[Violation]:
        cancellations = {get_query_key(event) for event in self.select_events("cancel")}
        for _, batch in self.observations:
            for query in batch["queries"]:
                key, state = (batch["batch_id"], query["name"]), query["state"]
                is_needless_refusal = state == "refused" and batch["batch_id"].endswith("-final")
                if (
                    state == "failed"
                    or is_needless_refusal
                    or (state == "cancelled" and key not in cancellations)
                ):
                    yield Violation("failed_query", f"{key} is {state}: {query['error']}")

    def check_completion(self) -> Iterator[Violation]:
        heal_time = self.select_events("healed")[0].end_time
        fetched_keys = {get_query_key(event) for event in self.answers if event.start_time >= heal_time}
        for organization in ORGANIZATIONS:
            batches = self.get_final_output("status", organization)
            if batches is None:
                yield Violation("stall", f"`tercet status` fails at {organization} after the heal")
            for batch in batches or []:
                for query in batch["queries"]:
                    key = batch["batch_id"], query["name"]
                    if query["state"] == "running":
                        yield Violation("stall", f"{key} at {organization} waits for {batch['waiting_for']}")
                    elif query["state"] == "released" and key not in fetched_keys:
                        yield Violation("stall", f"{key} is released, but cannot be fetched after the heal")
        for event in self.select_events("submit"):
            if event.start_time >= heal_time and event.request["batch_id"] not in self.batches:
                yield Violation("stall", f"cannot submit {event.request} after the heal: {event.error}")
        for event in self.select_events("timeout"):
            yield Violation("stall", event.error)

    def check_processes(self) -> Iterator[Violation]:
        for event in self.events:
            if event.exit_code not in (None, 0, EXIT_REFUSED, EXIT_UNAVAILABLE):
                yield Violation("crash", f"`{event.operation}` exited with {event.exit_code}: {event.error}")
        # The supervisor logs only the exits that it did not cause.
        for node_exit in re.findall(
            r'[^\s"]+ (?:was killed by|exited with) [^",\n]+', self.select_events("end")[0].output
        ):
            yield Violation("crash", node_exit)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("history", type=Path, help="a history.jsonl of run_schedules.py")
    violations = Checker(read_history(parser.parse_args().history)).find_violations()
    for violation in violations:
        print(f"{violation.kind}: {violation.detail}")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
