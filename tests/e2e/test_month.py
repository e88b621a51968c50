"""The short version of month.py: each routine event once, on four organizations."""

from harness import Tercet, wait_until
from month import Month


def test_routine_events_need_no_second_approval(tercet: Tercet) -> None:
    with Month(tercet, bank_count=3, row_count=1000) as month:
        month.run_nights()
        for command in [["approve", "products.sql"], ["policy", "withdraw"], ["status"]]:
            assert "permission denied" in month.run_as("bank1", *command, user="cron", expected_exit_code=1)

        def count_batches(pattern: str) -> int:
            return len({path.name.split("-")[0] for path in tercet.directory.glob(pattern)})

        batch_id = month.run_as("office", "purge", "--keep-last=1").split()[-1]
        wait_until(lambda: count_batches("*/state/*/outputs/*") == count_batches("*/state/*/answers/*") == 1)
        assert "purged" in month.run_as("office", "fetch", batch_id, expected_exit_code=1)
        assert "only the recipient" in month.run_as("bank1", "purge", batch_id, expected_exit_code=1)
        month.run_as("bank1", "doctor")
