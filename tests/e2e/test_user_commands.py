"""The owner's and the analyst's commands against a running federation."""

import json

import duckdb

from harness import wait_until

TLS_RECORD_BYTES = 16384
TLS_RECORD_OVERHEAD_BYTES = 22
MAX_HANDSHAKE_BYTES = 30 * 1500  # for all connections of one link


def run_json(tercet, *arguments, expected_exit_code=0):
    return json.loads(tercet.run(*arguments, "--format=json", expected_exit_code=expected_exit_code).stdout)


def test_snapshot_add_list_and_drop(tercet, running_federation):
    query = running_federation.totals_query
    old_answer = running_federation.compute_expected_csv(query)
    old_version = next(
        row["version"] for row in run_json(tercet, "snapshot", "list") if row["owner"] == "north"
    )
    directory = running_federation.get_sales_path("north").parent

    running_federation.write_sales("north", "* REPLACE (1 AS sale_id)")
    error = tercet.run("snapshot", "add", "--as=north", "sales", directory, expected_exit_code=1).stderr
    assert "sale_id" in error
    assert "--empty" in tercet.run("snapshot", "add", "--as=north", "sales", expected_exit_code=1).stderr

    running_federation.write_sales("north", "* REPLACE (-amount AS amount)")
    dry_run = ["snapshot", "add", "--as=north", "--dry-run", "--min-key-bound=4096", "sales", directory]
    lines = [" ".join(line.split()) for line in tercet.run(*dry_run).stdout.splitlines()]
    assert {"rows 512", "distinct values of customer 4096"} <= set(lines)
    assert len(run_json(tercet, "snapshot", "list")) == 2
    assert "500 rows from 1 files" in tercet.run("snapshot", "add", "--as=north", "sales", directory).stdout
    assert tercet.run("run", query, "--format=csv").stdout == running_federation.compute_expected_csv(query)
    pinned_batch = [query, "--batch-id=pinned", "--format=csv", f"--snapshot={old_version}"]
    tercet.run("approve", "--as=north", f"--snapshot={old_version}", query)
    assert tercet.run("run", *pinned_batch).stdout == old_answer

    tercet.run("snapshot", "drop", "--as=south", old_version, expected_exit_code=1)
    tercet.run("snapshot", "drop", "--as=north", old_version)
    assert "was dropped" in tercet.run("run", query, f"--snapshot={old_version}", expected_exit_code=1).stderr
    assert tercet.run("run", *pinned_batch).stdout == old_answer


def test_snapshot_on_workers_does_not_omit_an_absent_worker(tercet, running_federation):
    arguments = ["snapshot", "add", "--timeout=1", "--on-workers=9", "sales", "*.parquet"]
    tercet.wait_for_outage_error("of the 9 workers", *arguments, organization="north")
    assert len(run_json(tercet, "snapshot", "list")) == 2


def test_approve_shows_disclosures_and_revoke_affects_later_batches(tercet, running_federation):
    query = running_federation.customers_query
    report = tercet.run("approve", "--as=south", "--dry-run", query).stdout
    assert "office learns all distinct values of sales.customer" in report
    assert "input sales is controlled by north" in report

    tercet.run("submit", "--batch-id=before", query)
    tercet.run("revoke", "--as=south", query)
    tercet.run("revoke", "--as=south", query, expected_exit_code=1)
    assert "not approved by south " in tercet.run("run", query, expected_exit_code=1).stderr
    tercet.run("status", "before", "--wait")

    other_recipient = [running_federation.totals_query, "--recipient=north"]
    assert "tercet submit" in tercet.run("run", *other_recipient, expected_exit_code=1).stderr
    error = tercet.run("run", "--as=north", *other_recipient, expected_exit_code=1).stderr
    assert "not approved by north, south" in error


def test_forbidden_queries_cannot_be_approved_or_run(tercet, running_federation):
    texts = {
        "row_level": "SELECT amount FROM sales",
        "file_access": "SELECT count(*) FROM read_csv('expected.csv')",
        "volatile": "SELECT sum(amount * random()) FROM sales",
        "two_statements": "SELECT count(*) FROM sales; SELECT 1",
    }
    queries = [running_federation.write_query(name, sql) for name, sql in texts.items()]
    assert all(
        report["refusal"]
        for report in run_json(tercet, "approve", "--as=north", *queries, expected_exit_code=1)
    )
    tercet.run("explain", *queries, expected_exit_code=1)
    status = run_json(
        tercet, "submit", "--batch-id=night", *queries, running_federation.totals_query, expected_exit_code=1
    )
    assert [query["state"] == "refused" for query in status["queries"]] == [True] * len(texts) + [False]
    assert not any("not approved" in query["error"] for query in status["queries"][:-1])


def test_fetch_formats_hold_the_same_rows(tercet, running_federation, tmp_path):
    query = running_federation.customers_query
    assert run_json(tercet, "explain", query)["stages"]
    table = tercet.run("run", "--batch-id=night", query).stdout
    expected_rows = [line.split(",") for line in running_federation.compute_expected_csv(query).splitlines()]
    assert [line.split() for line in table.splitlines() if not line.startswith("-")] == expected_rows

    for file_format in ["json", "parquet"]:
        tercet.run("fetch", "night", f"--format={file_format}", "--output-directory=answers")
        path = tmp_path / "answers" / f"customers.{file_format}"
        rows = duckdb.sql(f"SELECT customer, total::DECIMAL(18,2)::VARCHAR FROM '{path}'").fetchall()
        assert [list(row) for row in rows] == expected_rows[1:]
    provenance = json.loads((tmp_path / "answers" / "night.provenance.json").read_text())
    [(metadata,)] = duckdb.sql(f"SELECT decode(value) FROM parquet_kv_metadata('{path}')").fetchall()
    assert provenance["queries"][0]["sql"] == json.loads(metadata)["sql"] == query.read_text()
    assert provenance["versions"] == json.loads(metadata)["versions"]
    north_version = provenance["versions"]["sales"]["north"]
    line = f"log entry {provenance['log_index']}, snapshots: sales (north {north_version}, south"
    assert line in tercet.run("fetch", "night").stderr


def test_status_doctor_and_cancel_during_an_outage(tercet, running_federation):
    tercet.run("doctor")
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=night", running_federation.totals_query)
    checks = run_json(tercet, "doctor", "--as=south", expected_exit_code=1)
    assert {"worker worker1", "worker worker2"} <= {
        check["subject"] for check in checks if not check["is_healthy"]
    }
    tercet.run("cancel", "night", "--as=south", expected_exit_code=1)
    assert run_json(tercet, "cancel", "night")["queries"][0]["state"] == "cancelled"

    tercet.run("dev", "pause", "north/coordinator")
    submission = ["submit", "--batch-id=later", "--timeout=1", running_federation.totals_query]
    assert "same ID" in tercet.wait_for_outage_error("north", *submission)


def sum_audited_traffic(tercet, sender):
    """Return the messages and the bytes that `sender` has recorded, by recipient."""
    totals = {}
    for row in run_json(tercet, "audit", f"--as={sender}")["egress"]:
        message_count, byte_count = totals.get(row["recipient"], (0, 0))
        totals[row["recipient"]] = (message_count + row["message_count"], byte_count + row["byte_count"])
    return totals


def test_audit_attributes_egress_and_agrees_with_the_link_shaper(tercet, running_federation):
    tercet.run("run", "--batch-id=night", running_federation.totals_query, running_federation.customers_query)
    rules = {
        query: {row["rule"] for row in run_json(tercet, "audit", "--as=north", "night", query)["egress"]}
        for query in ["totals", "customers"]
    }
    assert rules["totals"] == {"computing party", "approved recipient"}
    assert rules["customers"] == rules["totals"] | {"visible_to of sales.customer"}
    tercet.run("audit", "--as=north", "night", "misspelled", expected_exit_code=1)

    # Heartbeats never stop, so the shaper's reading lies between two audits.
    totals_before = sum_audited_traffic(tercet, "north")
    links = [link for link in run_json(tercet, "dev", "status")["links"] if link["from"] == "north"]
    totals_after = sum_audited_traffic(tercet, "north")
    assert len(links) == 2
    for link in links:
        message_count, byte_count = totals_after[link["to"]]
        record_count = 2 * message_count + byte_count // TLS_RECORD_BYTES
        overhead = record_count * TLS_RECORD_OVERHEAD_BYTES + MAX_HANDSHAKE_BYTES
        assert totals_before[link["to"]][1] <= link["bytes"] <= byte_count + overhead


def test_doctor_repairs_corrupt_files_before_the_next_disk_is_lost(tercet, running_federation, tmp_path):
    query = running_federation.totals_query
    answer = tercet.run("run", "--batch-id=night", "--format=csv", query).stdout
    state = tmp_path / ".tercet" / "north" / "state"
    outputs, segments = list(state.glob("coordinator/outputs/*")), list(state.glob("worker1/segments/*"))
    assert outputs and segments
    for path in outputs + segments:
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    tercet.run("doctor", "--as=north")

    tercet.run("dev", "wipe", "north/worker2", "office/coordinator")
    assert tercet.run("fetch", "night", "--format=csv").stdout == answer
    assert tercet.run("run", "--format=csv", query).stdout == answer


def test_doctor_passes_only_once_a_wiped_worker_has_its_replicas(tercet, running_federation):
    query = running_federation.totals_query
    for worker in ["north/worker1", "north/worker2"] * 2:
        tercet.run("dev", "wipe", worker)
        wait_until(lambda: tercet.run("doctor", "--as=north", expected_exit_code=None).returncode == 0)
    assert tercet.run("run", "--format=csv", query).stdout == running_federation.compute_expected_csv(query)
