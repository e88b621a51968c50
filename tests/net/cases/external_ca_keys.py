"""A certificate and a CA are identified by their keys, whatever their encoding."""

import contextlib
import hashlib
import shutil
import ssl
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from operations import SCHEMA, Deployment, format_owners
from support import CommandResult, Federation, check_condition, check_rows, check_success, is_refusal

CA_OPTIONS = ("--ca-certificate", "issuer.pem")
OPTIONS = (*CA_OPTIONS, "--analyst", "ada")
P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


def run_openssl(directory: Path, arguments: str) -> None:
    command = [str(Path(sys.executable).with_name("openssl")), *arguments.split()]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def create_authority(directory: Path) -> None:
    """Writes issuer.pem, a P-256 CA with its chain, and reissued.pem, another certificate of its key."""
    request = "req -x509 -days 999 -subj /CN="
    run_openssl(directory, f"{request}root -newkey ed25519 -noenc -keyout root.key -out root.pem")
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout issuer.key"
    run_openssl(directory, f"{request}issuer {key} -out issuer.pem -CA root.pem -CAkey root.key")
    run_openssl(directory, f"{request}issuer -key issuer.key -out reissued.pem")
    with open(directory / "issuer.pem", "a") as chain_file:
        chain_file.write((directory / "root.pem").read_text())


def sign_request(directory: Path, request: Path, target: Path, extensions: str = "copy") -> None:
    options = f"-CA issuer.pem -CAkey issuer.key -days 365 -copy_extensions {extensions}"
    run_openssl(directory, f"x509 -req -in {request} -out {target} {options}")


def sign_requests(directory: Path, organization: str, extensions: str = "copy") -> None:
    for path in (directory / organization / "requests").glob("*.csr"):
        sign_request(directory, path, path.with_suffix(".crt"), extensions)


@contextlib.contextmanager
def deploy_with_authority(
    federation: Federation, organization: str = "a", organizations: str = "abc"
) -> Iterator[Deployment]:
    """`organization` has the external CA, and the analyst ada, whose request stays in ada.csr."""
    with contextlib.ExitStack() as stack:
        deployment = Deployment(federation, stack)
        deployment.organizations = list(organizations)
        directory = federation.directory
        path = directory / federation.write_policy(SCHEMA, format_owners("b"), organizations)
        path.write_text(path.read_text().replace('recipients = ["a"]', f'recipients = ["{organization}"]'))
        create_authority(directory)
        for name in organizations:
            deployment.run_init(name, "--policy", path, *(OPTIONS if name == organization else ()))
        shutil.copy(directory / organization / "requests/ada.csr", directory)
        sign_requests(directory, organization)
        deployment.run_init(organization, *OPTIONS)
        for name in organizations:
            deployment.distribute_member_file(name)
        deployment.start_nodes(*deployment.list_nodes())
        deployment.check_health(organization, 120)
        yield deployment


def encode_der(tag: int, content: bytes) -> bytes:
    size = len(content).to_bytes(max(1, (len(content).bit_length() + 7) // 8))
    return bytes([tag]) + (size if len(content) < 128 else bytes([128 + len(size)]) + size) + content


def split_der(content: bytes) -> list[bytes]:
    """Returns the contents of consecutive DER values."""
    values = []
    while content:
        start = 2 + max(0, content[1] - 128)
        size = content[1] if start == 2 else int.from_bytes(content[2:start])
        values.append(content[start : start + size])
        content = content[start + size :]
    return values


def negate_signature(certificate: str) -> str:
    """Returns `certificate` with the equally valid signature (r, -s)."""
    body, algorithm, signature = split_der(split_der(ssl.PEM_cert_to_DER_cert(certificate))[0])
    r_bytes, s_bytes = split_der(split_der(signature[1:])[0])
    s_value = P256_ORDER - int.from_bytes(s_bytes)
    pair = encode_der(2, r_bytes) + encode_der(2, s_value.to_bytes(s_value.bit_length() // 8 + 1))
    fields = (
        encode_der(0x30, body) + encode_der(0x30, algorithm) + encode_der(3, b"\0" + encode_der(0x30, pair))
    )
    return ssl.DER_cert_to_PEM_cert(encode_der(0x30, fields))


def copy_credentials(deployment: Deployment) -> Path:
    directory = deployment.directory
    return Path(shutil.copytree(directory / "a", directory / "copy", ignore=shutil.ignore_patterns("state")))


def connect_with_copy(deployment: Deployment, certificate: str) -> CommandResult:
    deployment.federation.write_file("copy/ada.crt", certificate)
    return deployment.federation.run_command("status", "--config", "copy/ada.toml", "--timeout=5")


def check_rejected(deployment: Deployment, *certificates: str) -> None:
    deployment.restart_nodes()
    deployment.check_health("a", 120)
    for certificate in certificates:
        result = connect_with_copy(deployment, certificate)
        check_condition(result.exit_code != 0, "the revoked key to be rejected", result)


def case_revocation_covers_each_certificate_of_the_key(federation: Federation) -> None:
    """`init --revoke` also ends a re-encoded certificate, and a second one of the same key."""
    with deploy_with_authority(federation) as deployment:
        directory = deployment.directory
        certificate = (copy_credentials(deployment) / "ada.crt").read_text()
        sign_request(directory, directory / "ada.csr", directory / "second.crt")
        certificates = [negate_signature(certificate), (directory / "second.crt").read_text()]
        for variant in certificates:
            check_success(connect_with_copy(deployment, variant), "`status` before the revocation")
        deployment.run_init("a", *CA_OPTIONS, "--revoke", "ada")
        check_rejected(deployment, certificate, *certificates)


def case_certificate_fingerprint_covers_negated_signature(federation: Federation) -> None:
    """A member file of release 0.3.0 lists only the certificate's SHA-256, which covers both signatures."""
    with deploy_with_authority(federation) as deployment:
        certificate = (copy_credentials(deployment) / "ada.crt").read_text()
        fingerprint = hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate)).hexdigest()
        with open(deployment.directory / "a/members/a.toml", "a") as member_file:
            member_file.write(f'revoked_certificates = ["{fingerprint}"]\n')
        check_rejected(deployment, certificate, negate_signature(certificate))


def case_revocation_during_renewal(federation: Federation) -> None:
    """`init --revoke` revokes the key of a pending request. A repetition keeps the new one."""
    with deploy_with_authority(federation) as deployment:
        directory = deployment.directory
        deployment.run_init("a", *OPTIONS, "--renew")
        copy = copy_credentials(deployment)
        shutil.copy(copy / "requests/ada.key", copy)
        sign_request(directory, copy / "requests/ada.csr", directory / "renewed.crt")
        deployment.run_init("a", *OPTIONS, "--revoke", "ada")
        sign_request(directory, directory / "a/requests/ada.csr", directory / "a/requests/ada.crt")
        deployment.run_init("a", *OPTIONS, "--revoke", "ada")
        check_rejected(
            deployment, (directory / "renewed.crt").read_text(), (directory / "a/ada.crt").read_text()
        )
        check_success(federation.run_command("status", "--config", "a/ada.toml"), "`status` with the new key")


def case_certificate_without_alternative_name(federation: Federation) -> None:
    """`init` refuses a coordinator's certificate that lacks the host of its request."""
    create_authority(federation.directory)
    for host in ("127.0.0.1", "coordinator.example"):
        arguments = f"init --organization a --directory {host} --coordinator {host}:7000 --worker {host}:7001"
        check_success(federation.run_command(*arguments.split(), *CA_OPTIONS), "`init`")
        sign_requests(federation.directory, host, extensions="none")
        result = federation.run_command(*arguments.split(), *CA_OPTIONS)
        check_condition(is_refusal(result, "coordinator.crt.*alternative name"), "a refusal", result)
        sign_requests(federation.directory, host)
        check_success(federation.run_command(*arguments.split(), *CA_OPTIONS), "`init`")


def case_joiner_with_ca_key_of_member(federation: Federation) -> None:
    """`policy accept` refuses a joiner whose CA has the key of a member's, and the nodes keep running."""
    with deploy_with_authority(federation) as deployment:
        check_success(deployment.run_command("a", "policy", "show", "-o", "new"), "`policy show`")
        path = deployment.directory / "new/federation.toml"
        path.write_text(f"{path.read_text()}\n[organizations.d]\n")
        for certificate_file in ("issuer.pem", "reissued.pem"):
            shutil.rmtree(deployment.directory / "d", ignore_errors=True)
            deployment.run_init("d", "--ca-certificate", certificate_file)
            member_file = deployment.directory / "d/members/d.toml"
            federation.write_file("new/members/d.toml", member_file.read_text())
            result = deployment.run_command("b", "policy", "accept", path)
            check_condition(is_refusal(result, "could certify nodes of both"), "a refusal", result)
        deployment.load_amount("b", 7)
        check_rows(deployment.run_sum("b"), [["7"]])


def case_vote_for_policy_that_cannot_start(federation: Federation) -> None:
    """`policy accept` refuses a policy with which the voter's coordinator could not restart."""
    with deploy_with_authority(federation) as deployment:
        check_success(deployment.run_command("a", "policy", "show", "-o", "new"), "`policy show`")
        path = deployment.directory / "new/federation.toml"
        path.write_text(f"{path.read_text()}\n[organizations.d]\n")
        deployment.run_init("d")
        member_text = (deployment.directory / "d/members/d.toml").read_text()
        federation.write_file("new/members/d.toml", member_text)
        federation.write_file("b/members/d.toml", member_text[:-200])
        result = deployment.run_command("b", "policy", "accept", path)
        check_condition(is_refusal(result, r"members/d\.toml"), "a refusal", result)


def check_retired_authority(federation: Federation, certificate_file: str) -> None:
    with deploy_with_authority(federation, "d", "abcd") as deployment:
        directory = deployment.directory
        deployment.load_amount("b", 7)
        query_file = federation.write_file("sum.sql", "SELECT sum(amount) FROM t")
        check_success(deployment.run_command("b", "approve", query_file), "`approve`")
        check_rows(
            deployment.run_command("d", "run", query_file, "--batch-id=night", "--format=csv"), [["7"]]
        )
        policy_file = federation.write_policy(SCHEMA, format_owners("b"), "abc")
        for name in "abc":
            check_success(deployment.run_command(name, "policy", "accept", policy_file), "`policy accept`")
        for name in "abc":
            deployment.check_health(name, 120)
            shutil.copy(directory / certificate_file, directory / name / "members/d.crt")
            with open(directory / name / "members/d.toml", "a") as member_file:
                member_file.write('retired_ca_certificates = ["d.crt"]\n')
        deployment.stop_nodes(*deployment.list_nodes())
        shutil.rmtree(directory / "d/state")  # so the answer must come from the computing parties
        deployment.start_nodes(*deployment.list_nodes())
        for name in "abc":
            deployment.check_health(name, 120)
        result = deployment.run_command("d", "fetch", "night", "--timeout=10")
        check_condition(result.exit_code != 0, "the computing parties to reject the retired CA", result)


def case_retired_ca_file_with_chain(federation: Federation) -> None:
    """A former recipient's ca.crt with a chain ends its access."""
    check_retired_authority(federation, "d/ca.crt")


def case_retired_ca_with_other_certificate(federation: Federation) -> None:
    """Another certificate of the key of a former recipient's CA ends its access."""
    check_retired_authority(federation, "reissued.pem")


def case_former_recipient_with_renewed_ca(federation: Federation) -> None:
    """A former recipient that renewed its CA's certificate as a member, with the same key, still fetches."""
    with deploy_with_authority(federation, "d", "abcd") as deployment:
        directory = deployment.directory
        # "Key rotation" of docs/log.md, with a new certificate of the CA's key
        for name in ("ca", "coordinator", "worker1", "user", "ada"):
            for path in directory.glob(f"d/{name}.*"):
                path.unlink()
        deployment.run_init("d", "--ca-certificate", "reissued.pem")
        sign_requests(directory, "d")
        deployment.run_init("d", "--ca-certificate", "reissued.pem")
        deployment.distribute_member_file("d")
        deployment.restart_nodes()
        deployment.check_health("d", 120)
        deployment.load_amount("b", 7)
        query_file = federation.write_file("sum.sql", "SELECT sum(amount) FROM t")
        check_success(deployment.run_command("b", "approve", query_file), "`approve`")
        check_rows(
            deployment.run_command("d", "run", query_file, "--batch-id=night", "--format=csv"), [["7"]]
        )
        policy_file = federation.write_policy(SCHEMA, format_owners("b"), "abc")
        for name in "abc":
            check_success(deployment.run_command(name, "policy", "accept", policy_file), "`policy accept`")
        for name in "abc":
            deployment.check_health(name, 120)
        deployment.stop_nodes(*deployment.list_nodes())
        shutil.rmtree(directory / "d/state")  # so the answer must come from the computing parties
        deployment.start_nodes(*deployment.list_nodes())
        for name in "abc":
            deployment.check_health(name, 120)
        check_rows(deployment.run_command("d", "fetch", "night", "--timeout=30", "--format=csv"), [["7"]])
