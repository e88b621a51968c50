"""Checks a retention schedule's history: a released output is readable until its purge, and no longer."""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

from checker import Check, Checker, Violation
from feedback_parts import compute_parts
from history import EXIT_REFUSED, Event
from retention_clients import list_fetches
from retention_cluster import BANKS, FEEDBACK, REPORT
from workload import COMPUTING_PARTIES, ORGANIZATIONS, format_csv


class RetentionChecker(Checker):
    def __init__(self, events: Sequence[Event]) -> None:
        super().__init__(events)
        # The inherited checks judge the office's answers.
        self.parts = [event for event in self.answers if event.request["query"] == FEEDBACK]
        self.answers = [event for event in self.answers if event.request["query"] != FEEDBACK]
        self.submissions = {
            batch_id: self.get_first_submission(batch_id)
            for batch_id in sorted(self.batches, key=lambda batch_id: self.batches[batch_id]["log_index"])
        }
        # A purge can take effect from its first request on, and has done so at its first confirmation.
        self.purge_start_times = dict.fromkeys(self.batches, math.inf)
        self.purge_end_times = dict.fromkeys(self.batches, math.inf)
        for event in self.select_events("purge"):
            if event.request["includes_feedback"]:
                batch_id = event.request["batch_id"]
                self.purge_start_times[batch_id] = min(self.purge_start_times[batch_id], event.start_time)
                if event.exit_code == 0:
                    self.purge_end_times[batch_id] = min(self.purge_end_times[batch_id], event.end_time)

    def list_checks(self) -> list[Check]:
        return [
            self.check_answers,
            self.check_egress,
            self.check_acceptances,
            self.check_input_versions,
            self.check_single_outcome,
            self.check_outcome_causes,
            self.check_processes,
            self.check_parts,
            self.check_purges,
            self.check_final_reads,
            self.check_answer_tables,
            self.check_ledgers,
            self.check_encryption,
        ]

    def get_release_time(self, batch_id: str, query: str) -> float:
        return self.outcomes[batch_id, query].get("released", math.inf)

    def is_permitted_egress(self, sender: str, row: dict[str, Any]) -> bool:
        if (row["egress_class"], row["label"]) == ("output_shares", FEEDBACK):
            return (
                self.get_release_time(row["batch_id"], FEEDBACK) < math.inf
                and row["recipient"] in ORGANIZATIONS
            )
        return super().is_permitted_egress(sender, row)

    def check_parts(self) -> Iterator[Violation]:
        for event in self.parts:
            batch_id = event.request["batch_id"]
            parts = compute_parts(self.workload, self.submissions[batch_id].request["generations"])
            if sorted(event.output.splitlines()) != sorted(parts.get(event.organization, [])):
                detail = f"the part of {event.organization} in {batch_id}: {event.output[:200]!r}"
                yield Violation("wrong_answer", detail)

    def check_purges(self) -> Iterator[Violation]:
        """Only finished batches are fetched, so only a purge explains a refusal."""
        for event in self.select_events("fetch"):
            batch_id, description = event.request["batch_id"], f"{event.request} at {event.organization}"
            if event.exit_code == 0 and event.start_time > self.purge_end_times[batch_id]:
                yield Violation("purged_answer", f"{description} was fetched after its purge")
            if event.exit_code == EXIT_REFUSED and event.end_time < self.purge_start_times[batch_id]:
                yield Violation("lost_answer", f"{description}: {event.error}")
        for event in self.select_events("purge"):
            batch_id = event.request["batch_id"]
            if event.exit_code == 0 and event.end_time < self.purge_start_times[batch_id]:
                yield Violation("lost_answer", f"{batch_id} was purged without --include-feedback")

    def check_final_reads(self) -> Iterator[Violation]:
        heal_time = self.select_events("healed")[0].end_time
        answered_fetches = {
            (event.organization, event.request["batch_id"], event.request["query"])
            for event in self.select_events("fetch")
            if event.start_time >= heal_time and event.exit_code in (0, EXIT_REFUSED)
        }
        for fetch in itertools.chain.from_iterable(map(list_fetches, self.batches)):
            if fetch not in answered_fetches:
                yield Violation("stall", f"{fetch} has no response after the heal")
        if self.get_final_output("read table", "office") is None:
            yield Violation("stall", "the answer table cannot be read after the heal")

    def list_possible_sources(self, read: Event, business_date: str) -> set[str | None]:
        """The batches whose answer `read` may have for that date. None stands for no answer."""
        sources: set[str | None] = {None}
        for batch_id, submission in self.submissions.items():
            if submission.request["business_date"] != business_date or submission.start_time > read.end_time:
                continue
            if self.get_release_time(batch_id, REPORT) < read.start_time:
                sources.clear()
            if self.purge_end_times[batch_id] > read.start_time:
                sources.add(batch_id)
            if self.purge_start_times[batch_id] < read.end_time:
                sources.add(None)
        return sources

    def check_answer_tables(self) -> Iterator[Violation]:
        business_dates = {submission.request["business_date"] for submission in self.submissions.values()}
        for read in self.select_events("read table"):
            if read.exit_code == EXIT_REFUSED:
                yield Violation("failed_query", f"a query of the answer table: {read.error}")
            if read.exit_code != 0:
                continue
            rows = read.parse_output()
            for business_date in business_dates | {row[0] for row in rows}:
                date_rows = [row for row in rows if row[0] == business_date]
                batch_ids = {row[1] for row in date_rows} or {None}
                sources = self.list_possible_sources(read, business_date)
                if len(batch_ids) > 1 or not batch_ids <= sources:
                    detail = f"the answer table has {batch_ids} for {business_date}, and not one of {sources}"
                    yield Violation("wrong_table", detail)
                elif date_rows:
                    generations = self.submissions[date_rows[0][1]].request["generations"]
                    answer = format_csv("region", [(row[2], row[3]) for row in date_rows])
                    if answer != self.workload.compute_answer(REPORT, generations):
                        yield Violation("wrong_answer", f"the answer table has the rows {date_rows}")

    def check_ledgers(self) -> Iterator[Violation]:
        """One coordinator of each party always had an intact disk, so its ledger lists every release."""
        for party in set(COMPUTING_PARTIES) & set(BANKS):
            audit = self.get_final_output("audit", party) or {"egress": []}
            listed_ids = {
                row["batch_id"]
                for row in audit["egress"]
                if (row["egress_class"], row["label"]) == ("output_shares", REPORT)
            }
            if missing_ids := sorted(self.batches.keys() - listed_ids):
                yield Violation("lost_ledger", f"the audit of {party} lacks the releases of {missing_ids}")

    def check_encryption(self) -> Iterator[Violation]:
        for event in self.select_events("scan"):
            if event.request["encrypted_count"] == 0:
                yield Violation("plaintext", f"{event.organization} has no encrypted file")
            for path in event.request["plaintext_paths"]:
                yield Violation("plaintext", path)
