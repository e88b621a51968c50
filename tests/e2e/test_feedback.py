"""Feedback reports: one query and one approval, whose rows each go only to the bank that they concern."""

import itertools
import json
import shutil

import duckdb
import pytest

from harness import Tercet, wait_until

BANKS = ["east", "north", "south", "west"]
PARTIES = ["office", "north", "south"]
DAY1, DAY2 = "2020-03-01", "2020-03-02"
SCHEMA = (
    "CREATE TABLE loans (bank VARCHAR NOT NULL, borrower BIGINT NOT NULL, amount DECIMAL(12,2) NOT NULL);"
)
POLICY = """
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office", "east", "north", "south", "west"]
organizations = {{ office = {{}}, east = {{}}, north = {{}}, south = {{}}, west = {{}} }}
limits.max_result_rows = 100
[tables.loans]
owners = {owners}
owner_column = {{ name = "bank", values = {{ {values} }} }}
keys = [["borrower"]]
visible_to.borrower = ["office"]
"""
RANDOM_BORROWERS = "SELECT hash(range || '{bank}') % 30000 FROM range(20000)"
# These keys have one unseeded clustering hash modulo 8, so they overflow a partition.
COLLIDING_BORROWERS = "FROM range(320000) WHERE hash(hash(range, NULL::VARCHAR)) % 8 = 0"
REPORT = """
SELECT bank AS feedback_recipient, borrower, total, lenders
FROM (SELECT DISTINCT bank, borrower FROM loans)
JOIN (SELECT borrower, sum(debt) AS total, count(*) FILTER (debt <> 0) AS lenders
      FROM (SELECT bank, borrower, sum({amount}) AS debt FROM loans GROUP BY ALL)
      GROUP BY borrower HAVING lenders >= {minimum}) USING (borrower)
"""


class Register:
    """Each bank has enough borrowers for several partitions, and more than limits.max_result_rows."""

    def __init__(self, tercet):
        self.tercet = tercet
        self.directory = tercet.directory
        self.report_numbers = itertools.count()

    def write_policy(self, owners):
        values = ", ".join(f'{bank} = "{bank}"' for bank in owners)
        (self.directory / "federation.toml").write_text(
            POLICY.format(owners=json.dumps(owners), values=values)
        )

    def deliver_loans(self, business_date, banks, borrowers=RANDOM_BORROWERS):
        for bank in banks:
            path = self.directory / f"{bank}-{business_date}.parquet"
            duckdb.sql(f"""
                SELECT '{bank}' AS bank, borrower,
                    (hash(borrower, '{bank}{business_date}') % 100000)::INTEGER * 0.01 - 100 AS amount
                FROM ({borrowers.format(bank=bank)}) t(borrower)""").write_parquet(str(path))
            self.tercet.run("snapshot", "add", "loans", path, f"--as={bank}", f"--as-of={business_date}")

    def write_report(self, minimum=3, amount="amount"):
        """Each call gives another query, with approvals and a history of answers of its own."""
        sql = REPORT.format(minimum=minimum, amount=amount) + f"WHERE borrower <> {next(self.report_numbers)}"
        (self.directory / "feedback.sql").write_text(sql)

    def approve_report(self, *terms, banks=BANKS):
        return [self.tercet.run("approve", "feedback.sql", f"--as={bank}", *terms).stdout for bank in banks]

    def run_report(self, batch_id, *options, business_date=DAY1, expected_exit_code=0):
        arguments = ["run", "feedback.sql", *options, f"--batch-id={batch_id}", f"--as-of={business_date}"]
        return self.tercet.run(*arguments, "--timeout=600", expected_exit_code=expected_exit_code)

    def check_part(self, batch_id, bank, business_date=DAY1, owners=BANKS, file_name="feedback.parquet"):
        output_directory = self.directory / batch_id / bank
        options = [f"--as={bank}", "--format=parquet", f"--output-directory={output_directory}"]
        self.tercet.run("fetch", batch_id, "--wait", "--timeout=600", *options)
        assert {path.name for path in output_directory.iterdir()} == {
            file_name,
            f"{batch_id}.provenance.json",
        }
        with duckdb.connect() as connection:
            paths = [str(self.directory / f"{owner}-{business_date}.parquet") for owner in owners]
            connection.read_parquet(paths).create_view("loans")
            report = connection.sql((self.directory / "feedback.sql").read_text())
            expected_rows = report.filter(f"feedback_recipient = '{bank}'").fetchall()
            rows = connection.read_parquet(str(output_directory / file_name)).fetchall()
        assert len(rows) > 100 and sorted(rows) == sorted(expected_rows)
        return rows

    def list_share_files(self, party):
        return sorted(self.directory.glob(f".tercet/{party}/**/feedback/*/*.value"))


def start_register(tercet, owners):
    register = Register(tercet)
    (tercet.directory / "schema.sql").write_text(SCHEMA)
    register.write_policy(owners)
    tercet.run("dev", "up", "--federation=federation.toml", "--workers=2", "--threads=1")
    tercet.environment["TERCET_CONFIG"] = str(tercet.directory / ".tercet" / "office" / "user.toml")
    try:
        register.deliver_loans(DAY1, owners)
        yield register
    finally:
        tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()


@pytest.fixture(scope="module")
def register(executable, tmp_path_factory):
    yield from start_register(Tercet(executable, tmp_path_factory.mktemp("feedback")), BANKS)


@pytest.fixture
def growing_register(tercet):
    """West is a member, but owns no table yet."""
    yield from start_register(tercet, BANKS[:3])


def test_each_bank_fetches_only_its_own_part(register):
    tercet = register.tercet
    register.write_report()
    (register.directory / "count.sql").write_text("SELECT count(*) AS n FROM loans")
    for report in register.approve_report("count.sql"):
        assert "a bank can invent a borrower" in report and "at least 2 other owners" in report
    result = register.run_report("night", "count.sql", "--output-directory=office")
    assert {path.name for path in register.directory.glob("office/*")} == {
        "count.csv",
        "night.provenance.json",
    }
    assert "each of its 4 owners fetches its own part" in result.stderr
    assert tercet.run("fetch", "night", "feedback", "--format=csv").stdout == ""
    row_counts = {bank: len(register.check_part("night", bank)) for bank in BANKS}

    tercet.run("fetch", "night", "--as=west", "--output-directory=csv")
    csv = (register.directory / "csv" / "feedback.csv").read_text()
    assert csv == tercet.run("fetch", "night", "--as=west", "--format=csv").stdout
    assert csv.count("\n") == row_counts["west"] + 1
    assert (
        "only users of office"
        in tercet.run("fetch", "night", "count", "--as=west", expected_exit_code=1).stderr
    )
    egress = json.loads(tercet.run("audit", "--as=north", "--format=json").stdout)["egress"]
    recipients = {
        row["recipient"] for row in egress if row["label"] == "feedback" and "worker" in row["node"]
    }
    assert recipients == {"east", "south", "west"}


def test_dev_run_writes_a_directory_per_owner(tercet):
    register = Register(tercet)
    (tercet.directory / "schema.sql").write_text(SCHEMA)
    register.write_policy(BANKS[:3])
    register.write_report()
    for bank in BANKS[:3]:
        (tercet.directory / "data" / bank / "loans").mkdir(parents=True)
        (tercet.directory / "data" / bank / "loans" / "part.csv").write_text(
            f"bank,borrower,amount\n{bank},7,1\n"
        )
    tercet.run(
        "dev",
        "run",
        "--federation=federation.toml",
        "--data=data",
        "--workers=1",
        "--output-directory=out",
        "feedback.sql",
    )
    parts = {path.parent.name: path.read_text() for path in tercet.directory.glob("out/**/feedback.csv")}
    assert parts == {
        bank: f"feedback_recipient,borrower,total,lenders\n{bank},7,3.00,3\n" for bank in BANKS[:3]
    }


def test_a_total_of_one_other_lender_needs_every_owners_term(register):
    register.write_report(minimum=2)
    result = register.tercet.run("approve", "feedback.sql", "--as=west", expected_exit_code=1)
    assert "--allow-few-owners" in result.stdout
    register.approve_report("--allow-few-owners", banks=BANKS[:3])
    assert "not approved by west" in register.run_report("few-refused", expected_exit_code=1).stderr
    register.approve_report("--allow-few-owners", banks=["west"])
    register.run_report("few")
    register.check_part("few", "east")


def test_the_minimum_of_a_template_counts_for_each_run(register):
    sql = "-- param $minimum BIGINT IN (2, 3)" + REPORT.format(minimum="$minimum", amount="amount")
    (register.directory / "feedback.sql").write_text(sql)
    register.approve_report()
    result = register.run_report("template", "--param=minimum=2", expected_exit_code=1)
    assert "--allow-few-owners" in result.stderr


def test_a_revocation_stops_later_runs_only(register):
    def list_approved_ids():
        approvals = json.loads(register.tercet.run("approvals", "--as=west", "--format=json").stdout)
        return {approval["id"] for approval in approvals if approval["state"] == "approved"}

    previous_ids = list_approved_ids()
    register.write_report()
    register.approve_report()
    other_ids = list_approved_ids()
    [earlier_id] = other_ids - previous_ids
    register.write_report()
    register.approve_report()
    register.run_report("approved")
    # The command revokes the file's text, and fails because the earlier texts of that name stay approved.
    output = register.tercet.run("revoke", "feedback.sql", "--as=west", expected_exit_code=1).stdout
    assert output.startswith("feedback: revoked, but") and earlier_id in output
    assert list_approved_ids() == other_ids
    assert "not approved by west" in register.run_report("revoked", expected_exit_code=1).stderr
    result = register.tercet.run("fetch", "revoked", "--as=east", expected_exit_code=1)
    assert "not approved by west" in result.stderr
    register.check_part("approved", "east")

    register.approve_report(banks=["west"])
    for approval_id in other_ids:
        register.tercet.run("revoke", f"--id={approval_id}", "--as=west")
    register.tercet.run("revoke", "feedback.sql", "--as=west")
    assert "not approved by west" in register.run_report("revoked-alone", expected_exit_code=1).stderr


def test_an_absent_owner_gets_no_part(register):
    register.write_report()
    register.approve_report("--allow-absent=west")
    register.run_report("partial", "--without=west")
    register.check_part("partial", "east", owners=BANKS[:3], file_name="feedback.partial.parquet")
    assert (
        "no part for west, which was omitted"
        in register.tercet.run("fetch", "partial", "--as=west", expected_exit_code=1).stderr
    )


def test_an_error_releases_no_row(register):
    register.write_report(amount="if(amount::TINYINT > 0, amount, 0)")
    register.approve_report()
    assert "out of range" in register.run_report("error", expected_exit_code=1).stderr
    result = register.tercet.run("fetch", "error", "--wait", "--as=east", "-o", "error", expected_exit_code=1)
    assert "out of range" in result.stderr and not list(register.directory.glob("error/*"))


def test_parts_survive_restarts_and_lost_shares_until_the_purge(register):
    tercet = register.tercet
    register.write_report()
    register.approve_report()
    earlier_keys = {path.parent.name for party in PARTIES for path in register.list_share_files(party)}

    def run_doctor():
        return tercet.run("doctor", "--as=north", expected_exit_code=None).stdout

    def list_new_files(party):
        return [path for path in register.list_share_files(party) if path.parent.name not in earlier_keys]

    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "feedback.sql", "--batch-id=faults", f"--as-of={DAY1}")
    tercet.run("dev", "restart", "south", "office/coordinator")
    tercet.run("status", "faults", "--wait", "--timeout=600")
    tercet.run("dev", "kill", "west")
    rows = register.check_part("faults", "east")

    # North loses all of its shares, and repairs them although nobody fetches.
    part_count = len({path.parts[-2:] for path in list_new_files("north")})
    assert part_count > len(BANKS)
    tercet.run("dev", "kill", "north", "south/worker1", "south/worker2")
    for directory in {path.parent for path in list_new_files("north")}:
        shutil.rmtree(directory)
    tercet.run("dev", "restart", "north", "west")
    wait_until(lambda: "await their repair" in run_doctor())
    tercet.run("dev", "restart", "south/worker1", "south/worker2")
    wait_until(lambda: "the workers have all" in run_doctor())
    wait_until(lambda: len({path.parts[-2:] for path in list_new_files("north")}) == part_count)

    for path in list_new_files("south"):
        path.write_bytes(path.read_bytes()[:-1])
    tercet.run("dev", "wipe", "east/coordinator")
    assert register.check_part("faults", "east") == rows

    # West has not fetched its part yet.
    assert "--include-feedback" in tercet.run("purge", "faults", expected_exit_code=1).stderr
    assert "batch faults is not purged" in tercet.run("purge", "--keep-last=0").stderr
    register.check_part("faults", "west")

    tercet.run("purge", "faults", "--include-feedback")
    wait_until(lambda: not any(list_new_files(party) for party in PARTIES))
    assert "purged" in tercet.run("fetch", "faults", "--as=east", expected_exit_code=1).stderr


def test_a_new_owner_needs_new_approvals_and_earlier_dates_stay_available(growing_register):
    register, tercet = growing_register, growing_register.tercet
    register.write_report()
    register.approve_report(banks=BANKS[:3])
    register.run_report("first")
    register.write_policy(BANKS)
    for organization in ["office", *BANKS]:
        tercet.run("policy", "accept", "federation.toml", f"--as={organization}")
    register.deliver_loans(DAY2, BANKS)
    register.approve_report(banks=["west"])
    result = register.run_report("joined", business_date=DAY2, expected_exit_code=1)
    assert "not approved by east, north, south for feedback to an owner that has joined" in result.stderr
    register.approve_report()
    register.run_report("second", business_date=DAY2)
    register.check_part("second", "west", business_date=DAY2)
    register.check_part("first", "east", owners=BANKS[:3])
    assert "only users of office" in tercet.run("fetch", "first", "--as=west", expected_exit_code=1).stderr


def test_a_partition_overflow_gives_the_parts_of_the_rerun(growing_register):
    register, owners = growing_register, BANKS[:3]
    register.write_report()
    register.approve_report(banks=owners)
    register.deliver_loans(DAY2, owners, COLLIDING_BORROWERS)
    result = register.tercet.run("submit", "feedback.sql", "--batch-id=night", "--format=json")
    register.check_part("night", "east", business_date=DAY2, owners=owners)
    register.tercet.run("status", f"rerun-of-entry-{json.loads(result.stdout)['log_index']}")
