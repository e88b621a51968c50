"""Replacing a node's key or an organization's CA keeps the log, the snapshots and the answers."""

import shutil
import stat
from contextlib import ExitStack, contextmanager

import pytest

from harness import OWNERS, POLICY, reserve_address

ORGANIZATIONS = ["office", *OWNERS]


class Deployment:
    def __init__(self, tercet, federation, stack):
        self.tercet = tercet
        self.addresses = {
            name: [f"--coordinator={reserve_address(stack)}", f"--worker={reserve_address(stack)}"]
            for name in ORGANIZATIONS
        }
        self.federation = federation

    def write_configuration(self, extra_lines_of_south=""):
        """Issue the missing keys, and distribute the federation file."""
        policy = POLICY
        for name in ORGANIZATIONS:
            policy += self.tercet.run(
                "init",
                # The default ports of these listeners are not reserved.
                *["--postgres-port=0", "--web-port=0", "--metrics-host=none"],
                f"--organization={name}",
                *self.addresses[name],
            ).stdout
        for name in ORGANIZATIONS:
            (self.tercet.directory / name / "federation.toml").write_text(policy + extra_lines_of_south)
            shutil.copy(self.federation.directory / "schema.sql", self.tercet.directory / name)

    @contextmanager
    def run_nodes(self):
        with ExitStack() as stack:
            processes = []
            for name in ORGANIZATIONS:
                for node in ["coordinator", "worker1"]:
                    processes.append(
                        stack.enter_context(self.tercet.start("node", f"--config={name}/{node}.toml"))
                    )
                    stack.callback(processes[-1].terminate)
            yield
        assert [process.returncode for process in processes] == [0] * len(processes)

    def run_as(self, organization, *arguments, **options):
        return self.tercet.run(*arguments, f"--config={organization}/user.toml", **options)


@pytest.mark.parametrize("replaces_ca", [False, True], ids=["node_keys", "certificate_authority"])
def test_history_survives_new_keys(tercet, federation, tmp_path, replaces_ca):
    query = federation.totals_query
    expected_answer = federation.compute_expected_csv(query)
    with ExitStack() as stack:
        deployment = Deployment(tercet, federation, stack)
        deployment.write_configuration()
        with deployment.run_nodes():
            for owner in OWNERS:
                deployment.run_as(owner, "snapshot", "add", "sales", federation.get_sales_path(owner))
                deployment.run_as(owner, "approve", query)
            deployment.run_as("office", "run", "--batch-id=night", query)

        old_directory = shutil.copytree(tmp_path / "south", tmp_path / "old")
        for name in ["coordinator", "worker1", "user", *(["ca"] if replaces_ca else [])]:
            for path in (tmp_path / "south").glob(f"{name}.*"):
                path.unlink()
        retired_line = f"retired_ca_certificates = ['{old_directory / 'ca.crt'}']\n"
        deployment.write_configuration(retired_line if replaces_ca else "")
        assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "south").glob("*.key")} == {0o600}
        # This coordinator must verify the old signatures anew.
        shutil.rmtree(tmp_path / "office" / "state" / "coordinator")

        with deployment.run_nodes():
            assert deployment.run_as("office", "fetch", "night", "--format=csv").stdout == expected_answer
            assert deployment.run_as("office", "run", query, "--format=csv").stdout == expected_answer
            deployment.run_as("north", "audit")
            if replaces_ca:
                assert (
                    deployment.run_as("old", "status", "--timeout=1", expected_exit_code=None).returncode != 0
                )
