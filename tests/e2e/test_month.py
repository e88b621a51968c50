"""The short version of month.py: each routine event once, on an office and three banks."""

from contextlib import ExitStack

import pytest

from harness import Tercet, wait_until
from month import run_organizations
from month_data import check_answers
from month_organizations import Settings


@pytest.mark.parametrize("size_disclosure", ["tables", "approved_queries"])
def test_routine_events_need_no_second_approval(tercet: Tercet, size_disclosure: str) -> None:
    directory = tercet.directory
    settings = Settings(
        tercet.executable,
        None,
        directory,
        night_count=6,
        bank_count=3,
        row_count=1000,
        size_disclosure=size_disclosure,
    )
    office, bank = "--config=office/office/user.toml", "--config=bank1/bank1/user.toml"
    with ExitStack() as stack:
        run_organizations(stack, directory, settings)
        assert check_answers(directory / "results") == 22 + 4 * 30
        for command in [["approve", "bank1/products.sql"], ["policy", "withdraw"], ["status"]]:
            result = tercet.run(*command, "--config=bank1/bank1/cron.toml", expected_exit_code=1)
            assert "permission denied" in result.stderr

        def count_batches(pattern: str) -> int:
            return len({path.name.split("-")[0] for path in directory.glob(f"*/*/state/*/{pattern}/*")})

        batch_id = tercet.run("purge", "--keep-last=1", office).stdout.split()[-1]
        # The last batch of the examples, and that of the other reports.
        wait_until(lambda: count_batches("outputs") == count_batches("answers") == 2)
        assert "purged" in tercet.run("fetch", batch_id, office, expected_exit_code=1).stderr
        assert "only the recipient" in tercet.run("purge", batch_id, bank, expected_exit_code=1).stderr
        tercet.run("doctor", bank)
