"""The JSON report of `approve` states what the command did."""

import json

from loan_federation import start_loan_federation
from support import Federation, check_condition


def case_refused_query_is_not_approved(federation: Federation) -> None:
    """`is_approved` is false for a query that `approve` refuses."""
    start_loan_federation(federation)
    for call, is_approved in (("sum(amount)", True), ("max(amount)", False)):
        query_file = federation.write_query(f"SELECT {call} FROM loans")
        with federation.use_default_terms():
            result = federation.run_command("approve", query_file, "--format", "json", organization="b")
        (report,) = json.loads(result.stdout)
        states = [report["is_approved"], report["refusal"] is None]
        check_condition(states == [is_approved] * 2, f"is_approved = {is_approved} for {call}", report)


def case_refusal_keeps_earlier_approval(federation: Federation) -> None:
    """`is_approved` stays true if `approve` refuses a query whose earlier approval stands."""
    start_loan_federation(federation)
    query_file = federation.write_query("SELECT max(amount) FROM loans")
    for terms in (["--allow-detail"], []):
        with federation.use_default_terms():
            result = federation.run_command("approve", query_file, "--format=json", *terms, organization="b")
        (report,) = json.loads(result.stdout)
        is_expected = report["is_approved"] and (report["refusal"] is None) == bool(terms)
        check_condition(is_expected, f"is_approved = True for {terms}", report)
