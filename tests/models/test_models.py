"""Checks the Promela models exhaustively. Debian's packages spin and gcc provide the tools."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

# The file and the preprocessor definitions of each model.
MODELS = {
    "log": ("log_replacement.pml", []),
    "two_disks": ("log_replacement.pml", ["WITH_TWO_LOST_DISKS"]),
    "revocation": ("log_replacement.pml", ["WITH_REVOCATION"]),
    "deposits": ("log_replacement.pml", ["WITH_REVOCATION", "WITHOUT_STANDBY"]),
    "coordinator": ("coordinator_failover.pml", []),
    "voters": ("voter_recovery.pml", []),
    "disks": ("coordinator_disks.pml", []),
    "shares": ("output_shares.pml", []),
}
SEEDED_ERRORS = [
    ("log", "NO_EPOCH_CHECK", "is_log_linear"),
    ("log", "LONGEST_LOG_WINS", "is_log_linear"),
    ("log", "SURVIVORS_DECIDE_ALONE", "is_log_linear"),
    ("log", "OLD_MEMBERS_CONTINUE", "is_configuration_current"),
    ("two_disks", "NO_RESTART_LIMIT", "is_log_linear"),
    ("revocation", "REFUSAL_INSTEAD_OF_READ", "is_revocation_binding"),
    ("revocation", "TWO_DEPOSITS", "is_revocation_binding"),
    ("deposits", "NO_DEPOSIT_READ", "is_revocation_binding"),
    ("deposits", "ONE_DEPOSIT", "is_revocation_binding"),
    ("coordinator", "NO_TERM_CHECK", "is_update_kept"),
    ("coordinator", "ASYNCHRONOUS_REPLICATION", "is_update_kept"),
    ("coordinator", "NO_ELIGIBILITY_CHECK", "is_update_kept"),
    ("voters", "NO_CATCH_UP", "is_update_kept"),
    ("voters", "ANY_PEER_SUFFICES", "is_update_kept"),
    ("voters", "EXCLUSION_AT_PEER_SUFFICES", "is_update_kept"),
    ("voters", "EXCLUDED_VOTER_COUNTS", "is_update_kept"),
    ("voters", "EXCLUSION_ENDS_AT_ONCE", "is_update_kept"),
    ("disks", "NO_VERSION_CHECK", "is_update_kept"),
    ("disks", "VOLATILE_OUTDATED_FLAG", "is_update_kept"),
    ("disks", "UNVERSIONED_WRITE_WITHOUT_MIRROR", "is_update_kept"),
    ("disks", "COPY_TO_EXCLUDED_VOTER", "is_update_kept"),
    ("shares", "NO_ROLE_BINDING", "is_sharing_private"),
    ("shares", "OUTCOME_PER_CONFIGURATION", "is_outcome_unique"),
    ("shares", "REPAIR_FOR_FORMER_MEMBERS", "is_receiver_member"),
    ("shares", "REPLACEMENT_BEFORE_REPAIR", "is_answer_fetchable"),
]


def check_model(directory: Path, model: str, *extra_definitions: str) -> str:
    """Builds the verifier of `model` in `directory`, runs it and returns its report."""
    if not (shutil.which("spin") and shutil.which("gcc")):
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test("spin and gcc are not on PATH")
    file_name, definitions = MODELS[model]
    shutil.copy(Path(__file__).with_name(file_name), directory)
    # A search that ends at the first violation takes less time than an optimized compilation.
    optimization = "-O0" if extra_definitions else "-O1"
    for command in (
        ["spin", *(f"-D{name}" for name in [*definitions, *extra_definitions]), "-a", file_name],
        ["gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-n"],  # -E: a process that is blocked for good, as a fenced one is, is no error
    ):
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("model", MODELS)
def test_invariants_hold_in_every_state(tmp_path, model):
    report = check_model(tmp_path, model)
    assert "errors: 0" in report, report
    for truncation_message in ("Search not completed", "max search depth too small", "-DMEMLIM bound"):
        assert truncation_message not in report, report


@pytest.mark.parametrize("model", MODELS)
def test_model_can_commit_across_a_failover(tmp_path, model):
    assert "assertion violated is_goal_unreached" in check_model(tmp_path, model, "CHECK_REACHABILITY")


@pytest.mark.parametrize(("model", "seeded_error", "invariant"), SEEDED_ERRORS)
def test_seeded_error_violates_its_invariant(tmp_path, model, seeded_error, invariant):
    assert f"assertion violated {invariant}" in check_model(tmp_path, model, seeded_error)
