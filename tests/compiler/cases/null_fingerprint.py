"""A manifest's key count covers the value that has the fingerprint of NULL."""

from equal_values_that_differ import BANKS, OWNERS
from support import Federation, check_rows


def case_key_equal_to_null_fingerprint(federation: Federation) -> None:
    """NULL and kNullFingerprint count as two keys, so that 257 keys fit their bound."""
    federation.start_nodes(
        "CREATE TABLE loans (bank INTEGER, customer BIGINT);",
        f'[tables.loans]\n{BANKS}keys = [["customer"]]\n',
    )
    key = f"CASE range % 257 WHEN 255 THEN NULL WHEN 256 THEN {0x3D1F7A52C4E9860B} ELSE range % 257 END"
    for bank, owner in enumerate(OWNERS, 1):
        federation.load_table(owner, "loans", f"SELECT {bank} AS bank, {key} AS customer FROM range(771)")
    check_rows(federation.run_approved_sql("SELECT count(DISTINCT customer) FROM loans", OWNERS), [["256"]])
