"""Organizations that others reach only through one port of a stock TLS-passthrough proxy."""

import subprocess
import tomllib
from contextlib import ExitStack

import nightly
from harness import reserve_address, wait_until
from test_deployment import ORGANIZATIONS, Deployment, add_and_approve, check_answer


def start_gateway(deployment, organization):
    process = deployment.enter_context(
        subprocess.Popen(
            [nightly.SOURCE_DIRECTORY / ".env" / "bin" / "traefik", "--configFile=traefik.toml"],
            cwd=deployment.tercet.directory / organization / "gateway",
            env={},
        )
    )
    deployment.callback(process.kill)
    return process


def test_all_connections_to_an_organization_pass_its_gateway(tercet, federation):
    with ExitStack() as stack:
        options = {name: [f"--gateway={reserve_address(stack)}"] for name in ORGANIZATIONS}
        deployment = stack.enter_context(Deployment(tercet, federation, options))
        deployment.init_arguments["north"].append(f"--worker={reserve_address(stack)}")
        deployment.run_init("north")
        gateways = {name: start_gateway(deployment, name) for name in ORGANIZATIONS}
        deployment.start_all()
        add_and_approve(tercet, federation)
        check_answer(tercet, federation)
        wait_until(lambda: deployment.run_doctor("office").returncode == 0)

        gateways["north"].kill()
        gateways["north"].wait()
        wait_until(lambda: deployment.run_doctor("office").returncode != 0)
        start_gateway(deployment, "north")
        wait_until(lambda: deployment.run_doctor("office").returncode == 0)
        add_and_approve(tercet, federation)
        check_answer(tercet, federation)


def test_a_federation_goes_on_after_a_gateway_is_removed(tercet, federation):
    with Deployment(tercet, federation) as deployment:
        deployment.run_init("north", f"--gateway={reserve_address(deployment)}")
        gateway = start_gateway(deployment, "north")
        deployment.start_all()
        add_and_approve(tercet, federation)
        gateway.kill()
        deployment.run_init("north", "--gateway=none")
        deployment.send_member_file("north")
        for name in ORGANIZATIONS:
            deployment.restart_nodes(name)
        wait_until(lambda: deployment.run_doctor("office").returncode == 0)
        check_answer(tercet, federation)


def test_init_checks_and_keeps_the_gateway_address(tercet):
    init = ["init", "--organization=bank", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
    for address, message in [("127.0.0.1:7001", "address of a node"), ("127.0.0.1", "expected HOST:PORT")]:
        assert message in tercet.run(*init, f"--gateway={address}", expected_exit_code=1).stderr
    directory = tercet.directory / "bank"
    assert not directory.exists()
    tercet.run(*init, "--gateway=127.0.0.1:7443")
    tercet.run(*init, "--worker=127.0.0.1:7002", "--standby=127.0.0.1:7003")
    assert 'gateway_address = "127.0.0.1:7443"' in (directory / "members/bank.toml").read_text()
    routers = tomllib.loads((directory / "gateway/routes.toml").read_text())["tcp"]["routers"]
    assert set(routers) == {"coordinator", "standby", "worker1", "worker2"}
    assert len({router["rule"] for router in routers.values()}) == 4
    init += ["--worker=127.0.0.1:7002", "--standby=127.0.0.1:7003"]
    assert "does not listen" not in tercet.run(*init).stderr
    assert "does not listen on 127.0.0.1:7444" in tercet.run(*init, "--gateway=127.0.0.1:7444").stderr
