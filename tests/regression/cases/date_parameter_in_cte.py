"""A described date parameter that reaches `-` through a CTE or a function gives days, not an INTERVAL."""

from parameter_support import check_described_statement
from support import Federation

AS_OF = b"2027-01-18"


def case_parameter_in_cte(federation: Federation) -> None:
    """The report's date is named once."""
    sql = "WITH p AS (SELECT $1 AS as_of) SELECT max(as_of - trade_date) FROM t, p"
    check_described_statement(federation, sql, AS_OF, "10")


def case_control_direct_operand(federation: Federation) -> None:
    """The parameter is a direct operand."""
    check_described_statement(federation, "SELECT max($1 - trade_date) FROM t", AS_OF, "10")
