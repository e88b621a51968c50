"""What an approval permits with and without --allow-detail."""

from harness import OWNERS, SmallFederation, Tercet


def find_second_amount(federation: SmallFederation) -> str:
    query = federation.write_query("second", "SELECT amount FROM sales ORDER BY 1 DESC LIMIT 1 OFFSET 1")
    return federation.compute_expected_csv(query).split()[-1]


def test_single_values_need_the_term_of_every_owner(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    tercet.approval_terms.clear()
    total, one_sale, largest = queries = [
        running_federation.write_query("total", "SELECT sum(amount) AS total FROM sales"),
        running_federation.write_query(
            "one_sale",
            f"SELECT sum(amount) AS total FROM sales WHERE amount > {find_second_amount(running_federation)}",
        ),
        running_federation.write_query("largest", "SELECT max(amount) AS largest FROM sales"),
    ]
    for owner in OWNERS:
        report = tercet.run("approve", f"--as={owner}", *queries, expected_exit_code=1).stdout
        assert "total: approved" in report and "one_sale: approved" in report
        assert "largest: refused: the answer (largest) can show single values of sales.amount" in report
    assert "needs --allow-detail" in tercet.run("approve", "--as=north", "--dry-run", largest).stdout
    assert tercet.run("run", total, "--format=csv").stdout == running_federation.compute_expected_csv(total)

    tercet.run("approve", "--as=north", "--allow-detail", *queries)
    assert "values of single rows" in tercet.run("approvals", "--as=north").stdout
    withheld = tercet.run("run", one_sale, "--format=csv", expected_exit_code=1)
    assert not withheld.stdout and "withheld" in withheld.stderr and "--allow-detail" in withheld.stderr
    assert "not approved by south" in tercet.run("run", largest, expected_exit_code=1).stderr

    tercet.run("approve", "--as=south", "--allow-detail", *queries)
    for query in queries:
        assert tercet.run("run", query, "--format=csv").stdout == running_federation.compute_expected_csv(
            query
        )
