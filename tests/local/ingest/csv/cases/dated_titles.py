"""Title lines with dates are skipped without a declaration."""

from support import Federation, check_condition

ROWS = "name,amount\n" + "".join(f"K{i},{(500017 - i * 31100 + i * i) / 100:.2f}\n" for i in range(12))


def case_titles_with_dates(federation: Federation) -> None:
    """The comma of a date or before a time makes no title look like an earlier export."""
    federation.start_nodes(
        "CREATE TABLE t (name VARCHAR, amount DECIMAL(14,2));", '[tables.t]\nowners = ["b"]\n'
    )
    for title in (
        "Acme Bank, N.A.\nLoan report\n",
        "Acme Bank, N.A.\nReport date: 2026-12-31, 10:00\n",
        "Acme Bank, N.A.\nJanuary 1, 2026 - December 31, 2026\n",
        "Acme Bank, N.A.\nThursday, December 31, 2026\n",
        "Portfolio,Corporate\nRun date: 2026-12-31,Page 1\n",
        "# Loans, all\n# 2026-12-31, 23:59\n",
    ):
        result = federation.add_snapshot("b", "t", federation.write_file("t.csv", title + ROWS))
        check_condition(
            result.exit_code == 0 and ": 12 rows" in result.stdout, f"12 rows below {title!r}", result
        )
