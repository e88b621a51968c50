"""Certificates from an organization's own issuing CA, below a root that Tercet does not trust."""

import pytest

from test_certificates import run_openssl
from test_deployment import Deployment, add_and_approve, check_answer

INIT = ["init", "--organization=bank", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
ECDSA_KEY = "ec -pkeyopt ec_paramgen_curve:P-384"


class Authority:
    def __init__(self, directory, key_type=ECDSA_KEY):
        self.directory = directory
        directory.mkdir()
        request = f"req -x509 -newkey {key_type} -noenc -days 999 -subj /O={directory.name}.plc/CN="
        run_openssl(directory, f"{request}Root -keyout root.key -out root.crt")
        run_openssl(directory, f"{request}Issuing -keyout ca.key -out ca.crt -CA root.crt -CAkey root.key")
        chain_path = directory / "chain.crt"
        chain_path.write_text((directory / "ca.crt").read_text() + (directory / "root.crt").read_text())
        self.option = f"--ca-certificate={chain_path}"

    def sign_requests(self, organization_directory, options="", usage="serverAuth,clientAuth", issuer="ca"):
        (self.directory / "extensions").write_text(f"extendedKeyUsage={usage}\n")
        for path in (organization_directory / "requests").glob("*.csr"):
            run_openssl(
                self.directory,
                f"x509 -req -in {path} -out {path.with_suffix('.crt')} -CA {issuer}.crt -CAkey {issuer}.key "
                f"-days 365 -copy_extensions copy -extfile extensions {options}",
            )


def test_nodes_with_external_certificates_answer_and_renew(tercet, federation):
    authorities = {
        "north": Authority(tercet.directory / "north_ca", "rsa:3072"),
        "office": Authority(tercet.directory / "office_ca"),
    }
    options = {name: [authority.option] for name, authority in authorities.items()}
    with Deployment(tercet, federation, options) as deployment:
        for name, authority in authorities.items():
            directory = tercet.directory / name
            authority.sign_requests(directory)
            deployment.run_init(name)
            assert not (directory / "ca.key").exists() and not list((directory / "requests").iterdir())
            assert (directory / "members" / f"{name}.toml").read_text().count("BEGIN CERTIFICATE") == 1
            run_openssl(directory, "verify -CAfile ca.crt -verify_ip 127.0.0.1 coordinator.crt")
        deployment.start_all()
        add_and_approve(tercet, federation)

        key_path = tercet.directory / "north/coordinator.key"
        old_key = key_path.read_text()
        deployment.run_init("north", "--renew")
        assert key_path.read_text() == old_key
        authorities["north"].sign_requests(key_path.parent)
        deployment.run_init("north", "--renew")
        assert key_path.read_text() != old_key and not list((key_path.parent / "requests").iterdir())
        deployment.restart_nodes("north")
        check_answer(tercet, federation)


@pytest.mark.parametrize(
    ("signing_options", "message"),
    [
        ({"usage": "serverAuth"}, "no valid TLS client certificate"),
        ({"usage": "clientAuth"}, "no valid TLS server certificate"),
        ({"issuer": "root"}, "unable to get local issuer"),
        ({"options": "-subj /O=bank/OU=owner/CN=coordinator"}, "identifies owner coordinator"),
        ({"options": "-subj /CN=coordinator"}, "no organizationName"),
        ({"options": "-force_pubkey ca.key"}, "no Ed25519 key"),
        ({"options": "-not_before 20200101000000Z -not_after 20210101000000Z"}, "expired"),
    ],
)
def test_init_refuses_an_unusable_certificate(tercet, signing_options, message):
    authority = Authority(tercet.directory / "authority")
    tercet.run(*INIT, authority.option)
    directory = tercet.directory / "bank"
    authority.sign_requests(directory, **signing_options)
    error = tercet.run(*INIT, authority.option, expected_exit_code=1).stderr
    assert "requests/coordinator.crt" in error and message in error
    assert [path.name for path in directory.glob("*.crt")] == ["ca.crt"]


def test_repeated_init_keeps_requests_and_the_authority_and_revokes(tercet):
    authority = Authority(tercet.directory / "authority")
    assert "pending: have the CA sign bank/requests/user.csr" in tercet.run(*INIT, authority.option).stderr
    directory = tercet.directory / "bank"
    request = (directory / "requests/user.csr").read_text()
    tercet.run(*INIT, authority.option)
    assert (directory / "requests/user.csr").read_text() == request
    assert "repeat its --ca-certificate" in tercet.run(*INIT, expected_exit_code=1).stderr
    other_authority = Authority(tercet.directory / "other")
    assert "is another CA" in tercet.run(*INIT, other_authority.option, expected_exit_code=1).stderr
    authority.sign_requests(directory)
    assert "pending" not in tercet.run(*INIT, authority.option).stderr
    tercet.run("token", "--config=bank/user.toml")
    assert "requests/user.csr" in tercet.run(*INIT, authority.option, "--revoke=user").stderr
    assert "revoked_certificates" in (directory / "members/bank.toml").read_text()
    assert not (directory / "user.key").exists()
