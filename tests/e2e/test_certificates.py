"""Expiry, renewal, and what other TLS implementations require."""

import shutil
import subprocess
from pathlib import Path

import nightly
from harness import SmallFederation, Tercet, wait_until
from postgres_harness import PostgresFederation


def run_openssl(directory: Path, arguments: str) -> str:
    command = [str(nightly.SOURCE_DIRECTORY / ".env" / "bin" / "openssl"), *arguments.split()]
    return subprocess.run(command, cwd=directory, input="", capture_output=True, text=True, check=True).stdout


def set_expiry(directory: Path, name: str, options: str) -> None:
    run_openssl(directory, f"x509 -in {name}.crt -CA ca.crt -CAkey ca.key {options} -out {name}.crt")


def test_an_expired_certificate_gives_no_token_until_init_renews_it(tercet: Tercet) -> None:
    init = ["init", "--organization=bank", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
    tercet.run(*init)
    directory = tercet.directory / "bank"
    run_openssl(directory, "verify -x509_strict -CAfile ca.crt coordinator.crt user.crt")
    set_expiry(directory, "user", "-not_before 20200101000000Z -not_after 20210101000000Z")
    assert "expired" in tercet.run("token", "--config=bank/user.toml", expected_exit_code=1).stderr
    tercet.run(*init)
    tercet.run("token", "--config=bank/user.toml")
    tercet.run(*init, "--revoke=user")
    assert len(list((directory / "revoked").iterdir())) == 2


def test_doctor_warns_before_expiry_and_the_web_server_sends_its_chain(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    directory = tercet.directory / ".tercet" / "office"
    set_expiry(directory, "coordinator", "-days 30")
    (directory / "web.crt").write_text(
        (directory / "coordinator.crt").read_text() + (directory / "ca.crt").read_text()
    )
    shutil.copy(directory / "coordinator.key", directory / "web.key")
    config = directory / "coordinator.toml"
    config.write_text(
        "web_certificate_file = 'web.crt'\nweb_private_key_file = 'web.key'\n" + config.read_text()
    )
    tercet.run("dev", "restart", "office/coordinator")
    wait_until(
        lambda: "certificate expires at" in tercet.run("doctor", "--as=north", expected_exit_code=None).stdout
    )
    address = PostgresFederation(tercet, running_federation, "").get_address("office", "web_listen_address")
    assert run_openssl(directory, f"s_client -showcerts -connect {address}").count("BEGIN CERTIFICATE") == 2
