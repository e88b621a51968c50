"""Rewrites of one SELECT block into phrasings that another analyst might have chosen.

They see no types or constraints, so a result may fail to bind or have another answer. The caller checks both.
"""

from collections.abc import Callable
from functools import partial, reduce

import sql_tree as tree
from sql_tree import Node, format_expressions, format_query, parse_expression

Rewrite = Callable[[Node], Node]


def add_conjuncts(select: Node, conjuncts: list[Node]) -> Node:
    conjuncts = tree.split_conjunction(select["where_clause"]) + conjuncts
    return select | {"where_clause": tree.make_conjunction(conjuncts)}


def is_inner_join(table: Node) -> bool:
    return table.get("join_type") == "INNER" and table["ref_type"] in ("REGULAR", "CROSS")


def swap_join_inputs(select: Node) -> Node:
    def swap_inputs(node: Node) -> Node:
        join_types = {"INNER": "INNER", "LEFT": "RIGHT", "FULL": "FULL"}
        if node.get("join_type") not in join_types or node["ref_type"] == "ASOF":
            return node
        return node | {
            "left": node["right"],
            "right": node["left"],
            "join_type": join_types[node["join_type"]],
        }

    return select | {"from_table": tree.transform_tree(select["from_table"], swap_inputs, False)}


def reverse_from_list(select: Node) -> Node:
    table, tables, conditions = select["from_table"], [], []
    while is_inner_join(table) and not table["using_columns"]:
        tables.append(table["right"])
        conditions += tree.split_conjunction(table["condition"])[::-1]
        table = table["left"]
    if not tables:
        return select
    product = tree.parse_table("a, b")
    from_table = reduce(lambda left, right: product | {"left": left, "right": right}, [*tables, table])
    return add_conjuncts(select | {"from_table": from_table}, conditions)


def replace_inner_joins_by_left_joins(select: Node) -> Node:
    conditions: list[Node] = []

    def replace_join(node: Node) -> Node:
        if not is_inner_join(node) or node["ref_type"] == "CROSS" or not tree.get_table_name(node["right"]):
            return node
        name = tree.get_table_name(node["right"])
        references = [item.get("column_names", []) for item in tree.list_nodes(node["condition"])]
        columns = node["using_columns"] + [names[1] for names in references if names[:-1] == [name]]
        if not columns:
            return node
        conditions.append(parse_expression(f'"{name}"."{columns[0]}" IS NOT NULL'))
        return node | {"join_type": "LEFT"}

    from_table = tree.transform_tree(select["from_table"], replace_join, False)
    return add_conjuncts(select | {"from_table": from_table}, conditions) if conditions else select


def split_subquery_predicate(predicate: Node, alias: str) -> tuple[Node, Node] | None:
    """Return a table and a condition such that the IN or EXISTS `predicate` tests for a matching row."""
    if predicate.get("subquery_type") not in ("ANY", "EXISTS"):
        return None
    query = predicate["subquery"]["node"]
    if predicate["comparison_type"] == "COMPARE_EQUAL":
        condition = parse_expression(f"{format_expressions(predicate['child'])} = {alias}.{alias}_key")
        return tree.make_subquery_table(query, alias, [f"{alias}_key"]), condition
    if predicate["subquery_type"] == "ANY" or not query.get("where_clause") or query["having"]:
        return None
    return query["from_table"], query["where_clause"]


def replace_subquery_predicates(form: str, select: Node) -> Node:
    from_table, conjuncts = select["from_table"], []
    originals = tree.split_conjunction(select["where_clause"])
    for index, conjunct in enumerate(originals):
        is_negated = conjunct["type"] == "OPERATOR_NOT"
        predicate = conjunct["children"][0] if is_negated else conjunct
        alias = f"subquery{index}"
        if not (parts := split_subquery_predicate(predicate, alias)):
            conjuncts.append(conjunct)
            continue
        table, condition = parts
        rows = format_query(tree.parse_query("SELECT 1") | {"from_table": table, "where_clause": condition})
        if form == "exists":
            conjuncts.append(parse_expression(f"{'NOT' * is_negated} EXISTS ({rows})"))
        elif form == "count":
            conjuncts.append(
                parse_expression(f"(SELECT count(*) FROM ({rows})) {'=' if is_negated else '>'} 0")
            )
        elif form == "semi_join":
            from_table = tree.make_join("ANTI" if is_negated else "SEMI", from_table, table, condition)
        else:
            if predicate["subquery_type"] == "ANY":
                rows = format_query(predicate["subquery"]["node"])
            else:
                condition = parse_expression("TRUE")
            table = tree.parse_table(f"(SELECT DISTINCT * FROM ({rows})) {alias}({alias}_key)")
            from_table = tree.make_join("LEFT" if is_negated else "INNER", from_table, table, condition)
            conjuncts += [parse_expression(f"{alias}_key IS NULL")] * is_negated
    if conjuncts == originals:
        return select
    return select | {"from_table": from_table, "where_clause": tree.make_conjunction(conjuncts)}


def inline_common_tables(select: Node) -> Node:
    def inline_reference(entry: Node, node: Node) -> Node:
        if node.get("table_name") != entry["key"]:
            return node
        query, column_names = entry["value"]["query"]["node"], entry["value"]["aliases"]
        return tree.make_subquery_table(query, tree.get_table_name(node), column_names)

    result: Node = select | {"cte_map": {"map": []}}
    for entry in reversed(select["cte_map"]["map"]):
        result = tree.transform_tree(result, partial(inline_reference, entry))
    return result


def replace_filter_by_case(call: Node) -> Node | None:
    if not tree.is_aggregate_call(call) or not call["filter"]:
        return None
    condition = format_expressions(call["filter"])
    if not call["children"]:
        return parse_expression(f"coalesce(sum(CASE WHEN {condition} THEN 1 ELSE 0 END), 0)")
    argument = parse_expression(f"CASE WHEN {condition} THEN {format_expressions(call['children'][0])} END")
    return call | {"filter": None, "children": [argument, *call["children"][1:]]}


def replace_case_by_filter(call: Node) -> Node | None:
    if not tree.is_aggregate_call(call) or call["function_name"] != "sum" or call["filter"]:
        return None
    checks = call["children"][0].get("case_checks", [])
    default = format_expressions(call["children"][0]["else_expr"]) if len(checks) == 1 else ""
    if default not in ("0", "NULL"):
        return None
    filtered = call | {"filter": checks[0]["when_expr"], "children": [checks[0]["then_expr"]]}
    return parse_expression(f"coalesce({format_expressions(filtered)}, 0)") if default == "0" else filtered


def move_where_into_calls(select: Node) -> Node:
    conjuncts = tree.split_conjunction(select["where_clause"])
    if not conjuncts or not tree.list_groups(select) or len(select["group_sets"]) > 1:
        return select
    moved = conjuncts.pop()
    if len(tree.list_qualifiers(moved)) > 1:
        return select

    def add_filter(call: Node) -> Node | None:
        if not tree.is_aggregate_call(call):
            return None
        return call | {"filter": tree.make_conjunction([*tree.split_conjunction(call["filter"]), moved])}

    result = tree.transform_outputs(select, add_filter)
    has_rows = parse_expression(f"count(*) FILTER ({format_expressions(moved)}) > 0")
    having = tree.make_conjunction([*tree.split_conjunction(result["having"]), has_rows])
    return result | {"where_clause": tree.make_conjunction(conjuncts), "having": having}


def move_clause_to_outer_where(clause: str, select: Node) -> Node:
    if not select[clause] or (clause == "having" and tree.contains_class(select["select_list"], "WINDOW")):
        return select

    def remove_qualifier(node: Node) -> Node:
        return node | {"column_names": node["column_names"][-1:]} if "column_names" in node else node

    outputs = [*select["select_list"], select[clause] | {"alias": "is_kept"}]
    inner = select | {clause: None, "modifiers": [], "select_list": outputs}
    outer = tree.parse_query(f"SELECT * EXCLUDE (is_kept) FROM ({format_query(inner)}) WHERE is_kept")
    return outer | {"modifiers": tree.transform_tree(select["modifiers"], remove_qualifier)}


def replace_limit_by_qualify(select: Node) -> Node:
    if [modifier["type"] for modifier in select["modifiers"]] != ["ORDER_MODIFIER", "LIMIT_MODIFIER"]:
        return select
    order, limit = select["modifiers"]
    qualify = parse_expression(f"row_number() OVER () <= {format_expressions(limit['limit'])}")
    qualify["left"]["orders"] = [
        key | {"expression": tree.resolve_output_reference(select, key["expression"])}
        for key in order["orders"]
    ]
    return select | {"modifiers": [order], "qualify": qualify}


def replace_grouping_sets_by_union(select: Node) -> Node:
    if len(select["group_sets"]) < 2:
        return select
    groups = tree.list_groups(select)

    def replace_absent_group(kept: list[Node], node: Node) -> Node | None:
        if node["type"] == "GROUPING_FUNCTION":
            return parse_expression(str(int("".join("01"[item not in kept] for item in node["children"]), 2)))
        return None

    branches = []
    for indexes in select["group_sets"]:
        kept = [groups[index] for index in indexes]
        branch = tree.transform_outputs(select, partial(replace_absent_group, kept))
        outputs = [
            parse_expression("NULL") | {"alias": tree.get_output_name(output)}
            if output | {"alias": ""} in groups and output | {"alias": ""} not in kept
            else output
            for output in branch["select_list"]
        ]
        branch = tree.replace_groups(branch | {"modifiers": [], "select_list": outputs}, kept)
        branches.append(f"({format_query(branch)})")
    return tree.parse_query(f"FROM ({' UNION ALL '.join(branches)})") | {"modifiers": select["modifiers"]}


def aggregate_in_two_levels(extra_group: str, select: Node) -> Node:
    """Group by the argument of the DISTINCT calls or by the first join key, then by the original groups."""
    groups = tree.list_groups(select)
    if not groups or len(select["group_sets"]) > 1:
        return select
    calls = [
        node
        for node in tree.list_nodes([select["select_list"], select["having"]])
        if tree.is_aggregate_call(node)
    ]
    extra_groups = [call["children"][0] for call in calls if call["distinct"]]
    if extra_group == "join_key":
        join = select["from_table"]
        while join.get("left", {}).get("type") == "JOIN":
            join = join["left"]
        keys = [parse_expression(name) for name in join.get("using_columns", [])]
        keys += [term["left"] for term in tree.split_conjunction(join.get("condition")) if "left" in term]
        extra_groups = extra_groups + keys if keys else []
    combiners = {"sum": "sum({})", "min": "min({})", "max": "max({})", "bool_or": "bool_or({})"}
    combiners |= dict.fromkeys(["count", "count_star"], "sum({})::BIGINT")
    if not extra_groups or any(call["function_name"] not in combiners for call in calls):
        return select
    inner_outputs = groups + extra_groups

    def refer_to_inner(node: Node) -> str:
        if node not in inner_outputs:
            inner_outputs.append(node)
        return f"inner{inner_outputs.index(node)}"

    def combine_call(node: Node) -> Node | None:
        if not tree.is_aggregate_call(node):
            return None
        if node["distinct"]:
            return node | {"children": [parse_expression(refer_to_inner(node["children"][0]))]}
        return parse_expression(combiners[node["function_name"]].format(refer_to_inner(node)))

    outer = tree.transform_outputs(select, combine_call)
    outer = tree.transform_outputs(
        outer, lambda node: parse_expression(refer_to_inner(node)) if node in groups else None
    )
    outer = tree.replace_groups(outer, [parse_expression(refer_to_inner(group)) for group in groups])
    inner = tree.parse_query("SELECT 1") | {name: select[name] for name in ("from_table", "where_clause")}
    inner = tree.replace_groups(inner | {"select_list": inner_outputs}, groups + extra_groups)
    names = [f"inner{index}" for index in range(len(inner_outputs))]
    return outer | {"from_table": tree.make_subquery_table(inner, "partial", names), "where_clause": None}


def replace_dependent_groups(function: str, select: Node) -> Node:
    """Carry as aggregates the groups that come from the table of a grouped join key."""
    groups = tree.list_groups(select)
    columns = [group["column_names"] for group in groups if "column_names" in group]
    join_columns = {
        name
        for node in tree.list_nodes(select["from_table"])
        for name in node.get("using_columns", []) + node.get("column_names", [])[-1:]
    }
    keys = [names for names in columns if names[-1] in join_columns]
    dependents = [
        group
        for group in groups
        if group.get("column_names") in columns
        and group["column_names"] not in keys
        and any(key[:-1] == group["column_names"][:-1] for key in keys)
    ]
    if not dependents or len(select["group_sets"]) > 1:
        return select

    def aggregate_dependent(node: Node) -> Node | None:
        return parse_expression(f"{function}({format_expressions(node)})") if node in dependents else None

    result = tree.transform_outputs(select, aggregate_dependent)
    return tree.replace_groups(result, [group for group in groups if group not in dependents])


def replace_group_by_with_windows(select: Node) -> Node:
    groups = tree.list_groups(select)
    has_window = tree.contains_class([select["select_list"], select["qualify"]], "WINDOW")
    if not groups or len(select["group_sets"]) > 1 or has_window:
        return select

    def add_window(call: Node) -> Node | None:
        if not tree.is_aggregate_call(call):
            return None
        return parse_expression(
            f"{format_expressions(call)} OVER (PARTITION BY {format_expressions(*groups)})"
        )

    result = tree.replace_groups(tree.transform_outputs(select, add_window), [])
    modifiers = tree.parse_query("SELECT DISTINCT 1")["modifiers"] + result["modifiers"]
    return result | {"group_sets": [], "having": None, "qualify": result["having"], "modifiers": modifiers}


REWRITES: dict[str, Rewrite] = {
    "swapped_joins": swap_join_inputs,
    "reversed_from_list": reverse_from_list,
    "left_join_not_null": replace_inner_joins_by_left_joins,
    **{
        f"subquery_as_{form}": partial(replace_subquery_predicates, form)
        for form in ("exists", "count", "semi_join", "distinct_join")
    },
    "inlined_ctes": inline_common_tables,
    "filter_as_case": partial(tree.transform_outputs, rewrite=replace_filter_by_case),
    "case_as_filter": partial(tree.transform_outputs, rewrite=replace_case_by_filter),
    "where_as_filter": move_where_into_calls,
    "having_as_where": partial(move_clause_to_outer_where, "having"),
    "qualify_as_where": partial(move_clause_to_outer_where, "qualify"),
    "limit_as_qualify": replace_limit_by_qualify,
    "grouping_sets_as_union": replace_grouping_sets_by_union,
    "grouped_by_join_key": partial(aggregate_in_two_levels, "join_key"),
    "grouped_by_distinct_argument": partial(aggregate_in_two_levels, "distinct_argument"),
    "dependent_groups_as_max": partial(replace_dependent_groups, "max"),
    "dependent_groups_as_any_value": partial(replace_dependent_groups, "any_value"),
    "group_by_as_window": replace_group_by_with_windows,
}


def list_phrasings(sql: str) -> dict[str, str]:
    """Return `sql` after each rewrite that changes it, applied to all of its SELECT blocks."""
    query = tree.parse_query(sql)

    def rewrite_block(rewrite: Rewrite, node: Node) -> Node:
        return rewrite(node) if node.get("type") == "SELECT_NODE" else node

    results = {
        name: tree.transform_tree(query, partial(rewrite_block, rule)) for name, rule in REWRITES.items()
    }
    return {name: format_query(result) for name, result in results.items() if result != query}
