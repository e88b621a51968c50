"""A statement that is described only before it has values, as by asyncpg, accepts the values of its types."""

import struct

from clients import CachingStatement, start_trades
from support import Federation, check_condition


def check_submission(federation: Federation, sql: str, value: bytes) -> None:
    """Checks that the unapproved `sql` reaches the approval check."""
    start_trades(federation)
    statement = CachingStatement(federation, sql, 0)
    statement._exchange_messages([(b"D", b"Sreport\0"), (b"S", b"")])
    bind_body = b"\0report\0" + struct.pack("!HHI", 0, 1, len(value)) + value + bytes(2)
    responses = statement._exchange_messages([(b"B", bind_body), (b"E", bytes(5)), (b"S", b"")])
    check_condition(b"not approved" in responses[b"E"], "a request for an approval", responses[b"E"])


def case_fractional_bucket_width(federation: Federation, width: bytes = b"2.5") -> None:
    """The divisor of `//` and `/` may have a fraction."""
    check_submission(federation, "SELECT max(quantity // $1), avg(quantity / $1) FROM t", width)


def case_integral_bucket_width(federation: Federation) -> None:
    """The control."""
    case_fractional_bucket_width(federation, b"2")
