"""A query whose output shares would not fit into one message is refused before acceptance."""

from support import ALLOW_ROWS, Federation, check_condition, is_refusal


def case_output_above_message_limit(federation: Federation) -> None:
    """57,344 strings of 9,216 bytes fit the limit on answers, but have over 1,000 MiB of shares."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR);", '[tables.t]\nowners = ["b"]\n' + ALLOW_ROWS)
    for party in "abc":
        path = federation.state_directory / party / "worker1.toml"
        path.write_text(path.read_text().replace("memory_budget_mib = 1024", "memory_budget_mib = 32768"))
        federation.control_nodes("restart", f"{party}/worker1")
        federation.wait_until_healthy(party)
    options = ["--hide-few-values", "--min-row-bound", "57344", "--min-string-length", "9216"]
    federation.load_table("b", "t", "SELECT 'x' AS name", *options)
    query_file = federation.write_query("SELECT name FROM t")
    federation.approve_query(query_file, ["b"])
    result = federation.run_command("run", query_file, "--format", "csv")
    check_condition(is_refusal(result, "MiB of shares"), "a refusal", result)
