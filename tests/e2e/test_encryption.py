"""Encryption at rest: no file of a node holds a private value, and a wrong key changes no file."""

import contextlib
import re
import shutil
import threading

import duckdb
import psycopg
import pytest

from harness import OWNERS, wait_until

MARKER = "MarkerOfPrivateRows"
MAGIC = b"TERCETE1"
AS_OF = "--as-of=2020-03-01"
ORGANIZATIONS = ["office", *OWNERS]
# The files that docs/encryption.md lists as unencrypted.
PLAINTEXT_PATH = re.compile(
    r"/state/\w+/(log(\.replaced-[\w-]+)?/.*|egress\.ledger\.replaced-[\w-]+|"
    r"(egress\.ledger|stall_histories\.json|state_version|web\.crt|web\.key)(\.\w+\.tmp)?)$"
)
FEEDBACK = """
SELECT shop AS feedback_recipient, customer, total
FROM (SELECT DISTINCT shop, customer FROM sales)
JOIN (SELECT customer, sum(amount) AS total FROM sales GROUP BY customer) USING (customer)
"""


@pytest.fixture(autouse=True)
def marked_federation(tercet, federation):
    for owner in OWNERS:
        federation.write_sales(owner, f"* REPLACE ('{MARKER}' || customer AS customer)")
    tercet.environment["TERCET_CONFIG"] = str(tercet.directory / ".tercet/office/user.toml")
    yield
    tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()


def read_state_files(tercet, organization="*"):
    contents = {}
    for directory in [tercet.temporary_directory, *tercet.directory.glob(f".tercet/{organization}/state")]:
        for parent, _, names in directory.walk():
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    contents[parent / name] = (parent / name).read_bytes()
    return contents


def list_exposed_files(contents):
    return [
        path
        for path, content in contents.items()
        if MARKER.encode() in content
        or (content and not content.startswith(MAGIC) and not PLAINTEXT_PATH.search(str(path)))
    ]


@contextlib.contextmanager
def check_files_continuously(tercet):
    """Yields the paths of the non-empty files that have been checked, including temporary ones."""
    checked_paths, exposed_paths, stop_event = set(), set(), threading.Event()

    def check_files():
        is_last_pass = False
        while not is_last_pass:
            is_last_pass = stop_event.wait(0.01)
            contents = read_state_files(tercet)
            checked_paths.update(str(path) for path, content in contents.items() if content)
            exposed_paths.update(list_exposed_files(contents))

    thread = threading.Thread(target=check_files)
    thread.start()
    try:
        yield checked_paths
    finally:
        stop_event.set()
        thread.join()
    assert not exposed_paths


def replace_text(path, old_text, new_text):
    path.write_text(path.read_text().replace(old_text, new_text))


def start_nodes(tercet, federation, *options):
    return tercet.run("dev", "up", f"--federation={federation.federation_file}", "--threads=1", *options)


def wait_until_healthy(tercet, organization):
    wait_until(lambda: tercet.run("doctor", f"--as={organization}", expected_exit_code=None).returncode == 0)


def check_answer(tercet, federation, *options):
    result = tercet.run("run", federation.customers_query, "--format=csv", *options)
    assert MARKER in result.stdout and result.stdout == federation.compute_expected_csv(
        federation.customers_query
    )


def test_every_store_is_encrypted_and_survives_faults(tercet, federation):
    replace_text(federation.directory / "schema.sql", ");", ", shop VARCHAR NOT NULL);")
    owner_column = 'owner_column = { name = "shop", values = { north = "north", south = "south" } }\n'
    replace_text(federation.federation_file, "unique =", owner_column + "unique =")
    replace_text(federation.federation_file, '["office", "north"]', '["office", "north", "south"]')
    feedback_query = federation.write_query("feedback", FEEDBACK)
    exports = start_nodes(tercet, federation, "--encrypt", "--standbys", "--track-syncs").stdout
    with check_files_continuously(tercet) as checked_paths:
        for owner in OWNERS:
            federation.write_sales(
                owner, f"* REPLACE ('{MARKER}' || customer AS customer), '{owner}' AS shop"
            )
            sales = duckdb.read_parquet(str(federation.get_sales_path(owner)))
            sales.filter("sale_id < 300").write_csv(str(tercet.directory / "first.csv"))
            sales.filter("sale_id >= 300").write_parquet(str(tercet.directory / "second.parquet"))
            tercet.run("snapshot", "add", "sales", "first.csv", AS_OF, f"--as={owner}")
            tercet.run("snapshot", "add", "sales", "second.parquet", "--append", AS_OF, f"--as={owner}")
            tercet.run(
                "approve", federation.customers_query, feedback_query, "--allow-few-owners", f"--as={owner}"
            )
        check_answer(tercet, federation, AS_OF)
        tercet.run("run", feedback_query, "--batch-id=feedback", AS_OF)
        part = tercet.run("fetch", "feedback", "--as=north", "--wait", "--format=csv").stdout
    assert part.count(MARKER) == 40
    for directory in ["segments", "feedback", "standby/answers", "coordinator/answers"]:
        assert any(f"/{directory}/" in path for path in checked_paths), directory

    tercet.run("dev", "power-loss", *ORGANIZATIONS)
    segment_path = next(tercet.directory.glob(".tercet/north/state/worker1/segments/*.parquet"))
    damaged_content = segment_path.read_bytes()[:-8] + bytes(8)
    segment_path.write_bytes(damaged_content)
    tercet.run("dev", "wipe", "south/worker2")
    tercet.run("dev", "restart", *ORGANIZATIONS)
    for organization in ORGANIZATIONS:
        wait_until_healthy(tercet, organization)
    assert segment_path.read_bytes() != damaged_content
    assert tercet.run("fetch", "feedback", "--as=north", "--format=csv").stdout == part
    with psycopg.connect(re.search("TERCET_POSTGRES_URL='(.*)'", exports)[1]) as connection:
        rows = connection.execute("SELECT customer FROM answers.customers").fetchall()
    assert len(rows) == 5 and all(MARKER in customer for (customer,) in rows)
    check_answer(tercet, federation, AS_OF)
    assert not list_exposed_files(read_state_files(tercet))


def test_uploads_and_spills_are_encrypted(tercet, federation):
    duckdb.sql(f"""
        SELECT range AS sale_id, '{MARKER}' || repeat(md5(range::VARCHAR), 6) AS customer, 'EU' AS region,
            1::DECIMAL(9,2) AS amount
        FROM range(500000)""").write_parquet(str(federation.get_sales_path("north")))
    replace_text(federation.federation_file, 'owners = ["north", "south"]', 'owners = ["north"]')
    query = federation.write_query(
        "running",
        "SELECT sum(total) AS total FROM (SELECT sum(amount) OVER (ORDER BY customer) AS total FROM sales)",
    )
    expected_csv = f"total\n{sum(range(500001))}.00\n"
    start_nodes(tercet, federation, "--encrypt", "--workers=1", "--memory-mib=128")
    with check_files_continuously(tercet) as checked_paths:
        tercet.run("snapshot", "add", "sales", federation.get_sales_path("north"), "--as=north")
        tercet.run("approve", query, "--as=north")

        def has_checked_spill():
            assert tercet.run("run", query, "--format=csv").stdout == expected_csv
            return any("/spill/" in path for path in checked_paths.copy())

        wait_until(has_checked_spill)
    assert any("/uploads/" in path for path in checked_paths)


@pytest.mark.smoke
def test_existing_state_is_encrypted_and_its_key_rotated(tercet, federation):
    start_nodes(tercet, federation, f"--data={federation.data_directory}", federation.customers_query)
    check_answer(tercet, federation, "--batch-id=before")
    assert any(MARKER.encode() in content for content in read_state_files(tercet).values())
    (tercet.directory / "old.key").write_text("1a" * 32 + "\n")
    for organization in ORGANIZATIONS:
        tercet.run("set-key", f".tercet/{organization}", "--key-file=old.key")
    tercet.run("dev", "restart", "north/worker1")
    wait_until(
        lambda: (
            "disabled on coordinator, worker2"
            in tercet.run("doctor", "--as=north", expected_exit_code=None).stdout
        )
    )
    tercet.run("dev", "restart", *ORGANIZATIONS)
    for organization in ORGANIZATIONS:
        wait_until_healthy(tercet, organization)
    assert not list_exposed_files(read_state_files(tercet))

    tercet.run("dev", "down")
    contents = read_state_files(tercet)
    for organization in ORGANIZATIONS:
        tercet.run("set-key", f".tercet/{organization}", f"--key-command=echo {'2B' * 32}")
    (tercet.directory / "old.key").unlink()
    assert read_state_files(tercet) == contents
    start_nodes(tercet, federation)
    assert tercet.run("fetch", "before", "--format=csv").stdout == federation.compute_expected_csv(
        federation.customers_query
    )
    check_answer(tercet, federation)


def test_wrong_or_missing_key_changes_no_file(tercet, federation):
    start_nodes(
        tercet,
        federation,
        "--encrypt",
        "--workers=1",
        f"--data={federation.data_directory}",
        federation.customers_query,
    )
    tercet.run("dev", "down")
    contents = read_state_files(tercet)
    key_directory = tercet.directory / ".tercet/north/encryption"
    backup_directory = shutil.copytree(key_directory, tercet.directory / "backup")

    (tercet.directory / "short.key").write_text("password")
    for option, exit_code, message in [
        ("--key-file=short.key", 1, "64 hexadecimal digits"),
        ("--key-file=absent.key", 1, "cannot read the master key"),
        ("--key-command=exit 7", 3, "exited with status 7"),
        ("--key-command=printf %064d $$", 1, "the same master key each time"),
    ]:
        assert message in tercet.run("set-key", ".tercet/north", option, expected_exit_code=exit_code).stderr
        assert (key_directory / "data_key.toml").read_text() == (
            backup_directory / "data_key.toml"
        ).read_text()

    def check_refusals(message):
        for arguments in [
            ["node", "--config=.tercet/north/worker1.toml"],
            ["node", "--config=.tercet/north/coordinator.toml"],
            ["start", ".tercet/north"],
            ["set-key", ".tercet/north", "--key-file=backup/master.key"],
        ]:
            assert message in tercet.run(*arguments, expected_exit_code=1).stderr
        assert read_state_files(tercet) == contents

    (key_directory / "master.key").write_text("00" * 32)
    check_refusals("wrong master key")
    (key_directory / "master.key").unlink()
    check_refusals("cannot read the master key")
    shutil.rmtree(key_directory)
    check_refusals("data_key.toml is missing")
    shutil.copytree(tercet.directory / ".tercet/south/encryption", key_directory, dirs_exist_ok=True)
    check_refusals("data_key.toml has another")

    shutil.copytree(backup_directory, key_directory, dirs_exist_ok=True)
    start_nodes(tercet, federation, "--workers=1")
    check_answer(tercet, federation)
