"""`init` checks the ports that it derives from those of the nodes."""

from support import Federation, check_condition, check_success, is_refusal


def run_init(federation, *options):
    return federation.run_command("init", "--organization=b", "--coordinator=one:7400", *options)


def case_collisions_are_refused(federation: Federation) -> None:
    """Two listeners on one machine never get one port, and a refused command writes nothing."""
    for options in (
        ["--worker=one:8400"],
        ["--worker=one:9400"],
        ["--worker=one:4400"],
        ["--worker=two:7000,two:10000"],
        ["--worker=one:7401", "--web-port=7401"],
        ["--worker=one:7401", "--gateway=one:8400"],
        ["--worker=one:11400", "--standby=two:7400"],
    ):
        result = run_init(federation, *options)
        check_condition(is_refusal(result, "would both use port"), f"a refusal of {options}", result)
        check_condition(not (federation.directory / "b").exists(), "no directory", "one")


def case_configured_ports_count(federation: Federation) -> None:
    """A repeated command takes an existing node's listeners from its file."""
    check_success(run_init(federation, "--worker=two:8400", "--postgres-port=5432"), "`init`")
    result = run_init(federation, "--worker=two:8400,one:5432")
    check_condition(is_refusal(result, "would both use port 5432"), "a refusal", result)
    check_success(run_init(federation, "--worker=two:8400,one:8400"), "`init` with a free port")
