"""`snapshot add` must not take time exponential in the depth of a STRUCT."""

from cpu_budget import run_within_budget
from support import Federation, check_success


def case_deep_struct(federation: Federation) -> None:
    """One row with 5 levels is accepted within 20 s, and so is one with 25."""
    depths = (5, 25)
    federation.start_nodes(
        "".join(f"CREATE TABLE t{depth} (v {'STRUCT(a ' * depth}INTEGER{')' * depth});" for depth in depths),
        "".join(f'[tables.t{depth}]\nowners = ["b"]\n' for depth in depths),
    )
    for depth in depths:
        path = federation.write_parquet("t.parquet", "SELECT " + "{a: " * depth + "1" + "}" * depth + " AS v")
        result = run_within_budget(federation, 20, "snapshot", "add", f"t{depth}", path, organization="b")
        check_success(result, f"depth {depth}")
