"""The help and the usage errors of every command."""

import re

from harness import Tercet


def test_every_command_describes_itself_and_its_exit_codes(tercet: Tercet) -> None:
    commands: list[list[str]] = [[]]
    for command in commands:
        text = tercet.run(*command, "--help").stdout
        assert text[0].isupper() and "Exit codes: 0 success" in text, command
        subcommands = re.findall(r"^  ([a-z-]+) ", text.partition("SUBCOMMANDS:")[2], re.MULTILINE)
        commands += [[*command, name] for name in subcommands]
    assert ["snapshot", "add"] in commands


def test_a_usage_error_names_the_remedy(tercet: Tercet) -> None:
    assert "fetch" in tercet.run(expected_exit_code=2).stderr
    assert "unknown command tercet snapshot rm" in tercet.run("snapshot", "rm", expected_exit_code=2).stderr
    assert "`tercet snapshot add --help`" in tercet.run("snapshot", "add", expected_exit_code=2).stderr
