"""pgJDBC's setTimestamp, an untyped '2027-01-09 12:00:00+01', is output as a timestamp."""

from parameter_contexts import TIMESTAMP, check_first_values
from support import Federation


def case_cutoff_in_output(federation: Federation, cast: str = "") -> None:
    """The output has no time zone offset."""
    sql = f"SELECT $1{cast} AS cutoff, count(*) FROM t"
    check_first_values(federation, {(sql, TIMESTAMP): "2027-01-09 12:00:00"})


def case_control_with_cast(federation: Federation) -> None:
    """A cast makes the parameter a timestamp."""
    case_cutoff_in_output(federation, cast="::TIMESTAMP")
