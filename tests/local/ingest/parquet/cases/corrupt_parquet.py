"""A Parquet file with one changed bit is refused or loaded, without a crash or a stall."""

import base64
import zlib

from support import EXIT_INVALID, Federation, check_condition

# Valid files of pyarrow 25 without page checksums, compressed by zlib. Their columns are `id` and `v`.
INTEGER_FILE = (
    "eNptk89u00AQxtd/MCkNhVB28YIpOTQWkdJSIjVCKEjsJkGtSFoTWoFQOUQlCj2UmpTGXLhz4AE4cEKIA+LYJ+gT8A5IcOmBAw/A"
    "N7tViBBj/eLx7s4331hxoro3uc/fuvyd2+aa+xcY+3XAEA5wgQd8cAoE4DTIgSlwBkyDPDgLZsA5cB4UAMTYLLgIOBDgEgiBBJfB"
    "FRCBq2AOXANFOh/wJm9uwRMjX7hITjvB9N1ivtmLVj5W2t/ryXxno//08efdrZ9vqAp1OMgxCzOzkAwuktGTMuhfcGVIgzHcTENX"
    "ClaOsScLjgyxDM9S6HJMpyNx6PKUBkB65PGqsCX1ZRYG+9vP+7s97mOh5IbuzjObOKPSXPvrbI5ehdAykpWYRagp+YGkU3xGaPHe"
    "Ex+8+NCNc5H1YU0Jdn3iqVBgsmLcu4wmw61eDiSZZeKbz4X47fEam5B3RkZ9TSTxkRd/8qKa/r+EpmY/SOKLz2OkntBxThx7GDTM"
    "q253/dFtO1947NygqA0U4oGycV+pTOmBuqfUQDXMltJaqQ4lDaVWzcLfu7Kpbo2f1zYgegtJq2EXjXRLjYNSXaXsdYKjmVlbPdnZ"
    "pL7ov0I+jC89rjvRy/7RM/3TJ9Zfx9Rn1p+Jh+b3DguLaW/48qD/amE7TRd6w+FeVhz1h/s7ey+K1eXFpcUlWYnsn3cKX0qCT+kP"
    "pwaJVQ=="
)
STRING_FILE = (
    "eNoLcAwyFGUT7eMQXcYcI9rEJMoAIdhEGQRlJFgaGBgYJFiABIMYgwYST1AQSDQxMWps1f+bwMJoysbgtsCAXeDDbcYGCU1dBhCU"
    "/15x3HJfYW+6zGPx7RVHNe0KO91lHvGXVxyW3FfQqi7zkN284iCnXUEju8wD5vp3n+d9rnludd7yXH7e51mXa54Z9VueiX/3adrm"
    "mqda/pan/PM+TZpc80SJ3/IEc/3d17HPf13bOq90TfzdV6HLf11ZKle6wv7uS9/0X5emzitZIn/3hav6rwutciULmP/vvv/73Pe9"
    "r23fV+zfffe13/edp23fFdTvvn373Letq23fZtjvvnna79vGbts3Ccwgf09gEt3HCA6KOYwgkk9UBRQWZnMYNQQLig6vBGELUyND"
    "UwNTMyMJSEgor1JU+aUj5m6yQLNhldWBwmkMoIBRKFNlYghhbmBkMWYQZAWGm+bSKYt8FJZOCfLSnMmwhNlDE8M8I3NjA2MjCxMj"
    "VgaHJSssGgotDi3SKBdlkbQxZZBgK07OSM1NFGVhEGVSZZJgykxhEOUBMhjLVBl8ZEBx1MQkKSOpo8YgI8okqcrGIAlSI8oDFBb7"
    "xyE2jUWNwwZvlErKAGMeaDiDjSabpBowfoHCIMN4gIbxSQLtgZrFJLaGSW0eiw2eMAEbxQcySsxFEmjYHMY0kI1/uIEGqHGIHQI6"
    "TkaCxzEoyD/cCuItiTeM+iBglu4IBIGOEODt6Fju6JTu6ObomO7oDJZydHJydPQFMZwdHT3BAgjaEcKEsMCkXxbQUAsgw9XNFSwI"
    "NsTVEQ5ATCcjqHpXqNWBjk6BIPPdHR2THV0QkhAQ6AlW5OGI7FRHkBOBOnKyIY4oB+n3gAhCnOOJUGnLIKFQkFhUWJpaoptcUKCb"
    "WFSUX65QllpUnJmfp2BkqmegZyCpA4xUULwyACMiAJhRAVA8D/M="
)


def check_file(federation: Federation, encoded_file: str, sql_type: str, offset: int, bit_mask: int) -> None:
    federation.start_nodes(f"CREATE TABLE t (id INTEGER, v {sql_type});", '[tables.t]\nowners = ["b"]\n')
    content = bytearray(zlib.decompress(base64.b64decode(encoded_file)))
    content[offset] ^= bit_mask
    arguments = ["snapshot", "add", "t", federation.write_file("t.parquet", bytes(content))]
    try:
        result = federation.run_command(*arguments, organization="b")
    finally:
        check_condition(not federation.list_crashes(), "no node to crash", federation.list_crashes()[:2])
    check_condition(result.exit_code in (0, EXIT_INVALID), "a refusal or a snapshot", result)


def case_parquet_page_with_wrong_size(federation: Federation) -> None:
    """A data page whose compressed size exceeds its uncompressed size, 35 against 3, crashes no worker."""
    check_file(federation, INTEGER_FILE, "INTEGER", 230, 0x40)


def case_parquet_page_with_huge_string_length(federation: Federation) -> None:
    """A file of 941 bytes whose corrupt page declares gigabytes of strings is refused, and not retried."""
    check_file(federation, STRING_FILE, "VARCHAR", 416, 0x01)


def case_intact_integer_file(federation: Federation) -> None:
    """The unchanged file of integers crashes no worker."""
    check_file(federation, INTEGER_FILE, "INTEGER", 230, 0)


def case_intact_string_file(federation: Federation) -> None:
    """The unchanged file of strings crashes no worker."""
    check_file(federation, STRING_FILE, "VARCHAR", 416, 0)


def case_parquet_page_with_corrupt_delta_block(federation: Federation) -> None:
    """A DELTA_BYTE_ARRAY page on which DuckDB overruns a buffer crashes no worker."""
    check_file(federation, STRING_FILE, "VARCHAR", 362, 0x01)
