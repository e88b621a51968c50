"""An owner's deferred error inside a TRY on shares fails only a row that has the error."""

from equal_values_that_differ import BANKS, OWNERS, load_csv_at_banks
from support import Federation, check_condition, check_rows, is_refusal

SQL = """SELECT count(*) FROM loans l CROSS JOIN (VALUES (0), (1)) s(notch) JOIN ratings r USING (customer)
         WHERE CAST(l.code AS INTEGER) % 10 + s.notch > r.grade"""


def case_cast_with_scenarios_before_secret_join(federation: Federation) -> None:
    """The cast is combined with a VALUES list in the condition of a join across owners."""
    declaration = f'{BANKS}unique = [["customer"]]\n'
    federation.start_nodes(
        "CREATE TABLE loans (bank INTEGER NOT NULL, customer INTEGER, code VARCHAR);"
        "CREATE TABLE ratings (bank INTEGER NOT NULL, customer INTEGER, grade INTEGER);",
        f"[tables.loans]\n{declaration}[tables.ratings]\n{declaration}",
    )
    load_csv_at_banks(federation, "ratings", "customer,grade", ["7,1", "8,1"])
    load_csv_at_banks(federation, "loans", "customer,code", ["7,1", "8,2"])
    check_rows(federation.run_approved_sql(SQL, OWNERS), [["12"]])
    load_csv_at_banks(federation, "loans", "customer,code", ["7,1", "8,x"])
    result = federation.run_approved_sql(SQL, OWNERS)
    check_condition(is_refusal(result, "cannot be converted"), "the error of the joined row", result)
