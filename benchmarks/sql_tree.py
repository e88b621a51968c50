"""Parse, inspect and print SQL through the JSON form of DuckDB's syntax trees."""

import json
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from typing import Any

import duckdb

Node = dict[str, Any]


def parse_query(sql: str) -> Node:
    ((text,),) = duckdb.execute("SELECT json_serialize_sql(?)", [sql]).fetchall()
    tree = json.loads(text, object_hook=lambda node: {k: v for k, v in node.items() if k != "query_location"})
    if tree["error"]:
        raise ValueError(f"cannot parse {sql!r}: {tree['error_message']}")
    query: Node = tree["statements"][0]["node"]
    return query


def format_query(query: Node) -> str:
    tree = json.dumps({"error": False, "statements": [{"node": query}]})
    return str(duckdb.execute("SELECT json_deserialize_sql(?)", [tree]).fetchall()[0][0])


def parse_expression(sql: str) -> Node:
    expression: Node = parse_query(f"SELECT {sql}")["select_list"][0]
    return expression


def format_expressions(*expressions: Node) -> str:
    """Return a comma-separated list without aliases."""
    select_list = [expression | {"alias": ""} for expression in expressions]
    return format_query(parse_query("SELECT 1") | {"select_list": select_list}).removeprefix("SELECT ")


def parse_table(sql: str) -> Node:
    table: Node = parse_query(f"FROM {sql}")["from_table"]
    return table


def make_subquery_table(query: Node, alias: str, column_names: Sequence[str] = ()) -> Node:
    fields = {"subquery": {"node": query}, "alias": alias, "column_name_alias": list(column_names)}
    return parse_table("(SELECT 1)") | fields


def make_join(join_type: str, left: Node, right: Node, condition: Node) -> Node:
    return parse_table(f"a {join_type} JOIN b ON c") | {"left": left, "right": right, "condition": condition}


def split_conjunction(predicate: Node | None) -> list[Node]:
    if predicate is None:
        return []
    if predicate["type"] != "CONJUNCTION_AND":
        return [predicate]
    return [conjunct for child in predicate["children"] for conjunct in split_conjunction(child)]


def make_conjunction(conjuncts: Sequence[Node]) -> Node:
    return parse_expression(" AND ".join(f"({format_expressions(term)})" for term in conjuncts) or "TRUE")


def transform_tree(tree: Any, rewrite: Callable[[Node], Node], enters_subqueries: bool = True) -> Any:
    """Apply `rewrite` to each node, children first."""
    if isinstance(tree, list):
        return [transform_tree(item, rewrite, enters_subqueries) for item in tree]
    if not isinstance(tree, dict) or (tree.get("type") == "SUBQUERY" and not enters_subqueries):
        return tree
    return rewrite({name: transform_tree(child, rewrite, enters_subqueries) for name, child in tree.items()})


def list_nodes(tree: Any) -> Iterator[Node]:
    if isinstance(tree, dict):
        yield tree
        tree = list(tree.values())
    if isinstance(tree, list):
        for child in tree:
            yield from list_nodes(child)


@cache
def list_aggregate_functions() -> set[str]:
    sql = "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'"
    return {name for (name,) in duckdb.execute(sql).fetchall()}


def is_aggregate_call(node: Node) -> bool:
    return node.get("class") == "FUNCTION" and node["function_name"] in list_aggregate_functions()


def contains_class(tree: Any, node_class: str) -> bool:
    return any(node.get("class") == node_class for node in list_nodes(tree))


def get_output_name(expression: Node) -> str:
    return str(expression["alias"] or expression.get("column_names", [""])[-1])


def get_table_name(table: Node) -> str:
    return str(table["alias"] or table.get("table_name", ""))


def list_tables(table: Node) -> list[Node]:
    return list_tables(table["left"]) + list_tables(table["right"]) if table["type"] == "JOIN" else [table]


def list_qualifiers(tree: Any) -> set[str]:
    """Return the table names that qualify the column references in `tree`."""
    return {node["column_names"][0] for node in list_nodes(tree) if len(node.get("column_names", [])) == 2}


def resolve_output_reference(select: Node, expression: Node) -> Node:
    """Return the output that `expression` names by position or alias, or else `expression`."""
    outputs: list[Node] = select["select_list"]
    if expression["class"] == "CONSTANT":
        return outputs[int(expression["value"]["value"]) - 1]
    return next(
        (output for output in outputs if [output["alias"]] == expression.get("column_names")), expression
    )


def list_groups(select: Node) -> list[Node]:
    """Return the expressions of GROUP BY, with ALL, positions and aliases resolved."""
    if select["aggregate_handling"] == "FORCE_AGGREGATES":
        groups = [item for item in select["select_list"] if not any(map(is_aggregate_call, list_nodes(item)))]
    else:
        groups = [resolve_output_reference(select, group) for group in select["group_expressions"]]
    return [group | {"alias": ""} for group in groups if group["class"] != "CONSTANT"]


def replace_groups(select: Node, groups: list[Node]) -> Node:
    return select | {
        "group_expressions": groups,
        "group_sets": [list(range(len(groups)))],
        "aggregate_handling": "STANDARD_HANDLING",
    }


def transform_outputs(select: Node, rewrite: Callable[[Node], Node | None]) -> Node:
    """Apply `rewrite` to the subexpressions of the clauses that follow GROUP BY. None keeps one."""

    def rewrite_expression(node: Node) -> Node:
        result = rewrite(node | {"alias": ""}) if "class" in node else None
        return result | {"alias": node["alias"]} if result else node

    outputs = [output | {"alias": get_output_name(output)} for output in select["select_list"]]
    clauses = {"select_list": outputs} | {name: select[name] for name in ("having", "qualify", "modifiers")}
    rewritten: Node = transform_tree(clauses, rewrite_expression, enters_subqueries=False)
    return select if rewritten == clauses else select | rewritten
