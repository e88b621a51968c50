"""Which worker `tercet init` makes the witness."""

import re
import tomllib

from support import Federation, check_condition, check_success, is_refusal

INIT_ARGUMENTS = "init --organization a --coordinator 127.0.0.1:7000 --worker 127.0.0.1:7001,127.0.0.1:7002"
STANDBY_ARGUMENTS = f"{INIT_ARGUMENTS} --standby 127.0.0.1:7003"


def list_witnesses(federation: Federation) -> dict[str, str]:
    configs = {path.stem: tomllib.loads(path.read_text()) for path in federation.directory.glob("a/*.toml")}
    return {name: config["voters"]["witness"] for name, config in configs.items() if "voters" in config}


def case_added_standby_with_chosen_witness(federation: Federation) -> None:
    """--witness skips a retired worker1, and a later `init` keeps the choice."""
    check_success(federation.run_command(*INIT_ARGUMENTS.split()), "`init`")
    result = federation.run_command(*STANDBY_ARGUMENTS.split(), "--witness=worker3")
    check_condition(is_refusal(result, "invalid --witness"), "the refusal of an unlisted worker", result)
    expected = dict.fromkeys(["coordinator", "standby", "worker2"], "127.0.0.1:11002")
    for options in (["--witness=worker2"], []):
        check_success(federation.run_command(*STANDBY_ARGUMENTS.split(), *options), "`init --standby`")
        check_condition(list_witnesses(federation) == expected, expected, list_witnesses(federation))
    result = federation.run_command(*STANDBY_ARGUMENTS.split(), "--witness=worker1")
    check_condition(is_refusal(result, "has the witness"), "the refusal of a second witness", result)


def case_added_standby_names_default_witness(federation: Federation) -> None:
    """Without --witness, `init` says that the first start needs worker1."""
    check_success(federation.run_command(*INIT_ARGUMENTS.split()), "`init`")
    result = check_success(federation.run_command(*STANDBY_ARGUMENTS.split()), "`init --standby`")
    check_condition("worker1 becomes the witness" in result.stderr, "a warning", result)


def case_remedy_for_retired_witness(federation: Federation) -> None:
    """`init --witness` succeeds after the steps that its warning lists."""
    check_success(federation.run_command(*INIT_ARGUMENTS.split()), "`init`")
    result = check_success(federation.run_command(*STANDBY_ARGUMENTS.split()), "`init --standby`")
    check_condition(
        re.search("delete the tables `voters`.*delete standby.toml", result.stderr), "the remedy", result
    )
    for path in federation.directory.glob("a/*.toml"):
        path.write_text(re.sub(r"(?ms)^\[voters\].*?(?=^\[|\Z)", "", path.read_text()))
    (federation.directory / "a/standby.toml").unlink()
    check_success(federation.run_command(*STANDBY_ARGUMENTS.split(), "--witness=worker2"), "`init --witness`")


def case_new_standby_file_after_moved_witness(federation: Federation) -> None:
    """A new standby.toml has the coordinator's witness, after the steps of "The witness is removed"."""
    check_success(federation.run_command(*STANDBY_ARGUMENTS.split()), "`init --standby`")
    directory = federation.directory / "a"
    text = (directory / "coordinator.toml").read_text().replace(":11001", ":11002")
    (directory / "coordinator.toml").write_text(text)
    with open(directory / "worker2.toml", "a") as file:
        file.write("\n" + re.findall(r"(?ms)^\[voters\].*?(?=^\[|\Z)", text)[0])
    (directory / "standby.toml").unlink()
    check_success(federation.run_command(*STANDBY_ARGUMENTS.split()), "`init --standby`")
    text = (directory / "standby.toml").read_text()
    check_condition(":11002" in text, "the witness worker2", text)
