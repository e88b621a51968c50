"""The feedback report of fault_month.py, its expected parts, and the check of their fetches."""

from collections import Counter
from collections.abc import Mapping, Sequence

from history import EXIT_REFUSED, Event
from workload import TABLE_BY_OWNER, Workload, generate_rows, get_marker, sum_by_key

MIN_OWNER_COUNT = 3
HEADER = "feedback_recipient,customer,total"
# `note` has one value per owner, so the policy declares it as the owner_column.
FEEDBACK_QUERY = f"""SELECT note AS feedback_recipient, customer, total
    FROM (SELECT DISTINCT note, customer FROM sales)
    JOIN (SELECT customer, sum(subtotal) AS total
          FROM (SELECT note, customer, sum(amount) AS subtotal FROM sales GROUP BY ALL) GROUP BY 1
          HAVING count(*) FILTER (subtotal <> 0) >= {MIN_OWNER_COUNT}) USING (customer)"""


def compute_parts(workload: Workload, generations: Mapping[str, int]) -> dict[str, list[str]]:
    """The CSV lines of each bank's part."""
    sales = {
        owner: dict(
            sum_by_key((str(row[0]), int(row[2])) for row in generate_rows(workload, owner, generation))
        )
        for owner, generation in generations.items()
        if TABLE_BY_OWNER[owner] == "sales"
    }
    totals = dict(sum_by_key(pair for amounts in sales.values() for pair in amounts.items()))
    owner_counts = Counter(
        customer for amounts in sales.values() for customer in amounts if amounts[customer]
    )
    parts = {}
    for owner, amounts in sales.items():
        keys = [customer for customer in amounts if owner_counts[customer] >= MIN_OWNER_COUNT]
        parts[owner] = [HEADER, *(f"{get_marker(owner, 'note')},{key},{totals[key]}" for key in keys)]
    return parts


def list_part_violations(
    events: Sequence[Event], batch_id: str, workload: Workload, generations: Mapping[str, int]
) -> list[str]:
    """Every fetch gives a bank exactly its part. The office gets no row, and an omitted bank a refusal."""
    parts: dict[str, list[str]] = compute_parts(workload, generations) | {"office": []}
    violations, fetching_organizations = [], set()
    for event in events:
        if event.operation != "fetch" or event.request["arguments"][:2] != [batch_id, "feedback"]:
            continue
        name = event.organization
        fetching_organizations.add(name)
        expected = (0, sorted(parts[name])) if name in parts else (EXIT_REFUSED, [])
        if (event.exit_code, sorted(event.output.splitlines())) != expected:
            violations.append(f"{name} got a wrong part of {batch_id}: {event.output[:200]!r} {event.error}")
    return violations + [f"{name} did not fetch {batch_id}" for name in parts.keys() - fetching_organizations]
