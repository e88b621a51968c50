"""Wide reports under a rule stay within the limits of the compiler."""

from loan_federation import OWNERS, approve_file, start_federation
from support import Federation, check_condition, check_success

AMOUNTS = ("ead", "balance", "collateral", "fee", "amount", "paid", "due", "provision")
RATES = ("rate", "pd", "lgd", "ltv")
RISK_WEIGHT = "CASE product WHEN 'mortgage' THEN 0.35 WHEN 'auto' THEN 0.75 ELSE 1.0 END"


def check_report(federation: Federation, calls: list[str], source: str) -> None:
    columns = [f"{name} DECIMAL(15, 2) NOT NULL" for name in AMOUNTS] + [
        f"{name} DOUBLE NOT NULL" for name in RATES
    ]
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, region VARCHAR NOT NULL, product VARCHAR NOT NULL, "
        f"currency VARCHAR NOT NULL, term INTEGER NOT NULL, {', '.join(columns)});"
        "CREATE TABLE rates (currency VARCHAR NOT NULL, fx DOUBLE NOT NULL);",
        f"[tables.loans]\n{OWNERS}disclosure_rules.bank = {{ min_count = 3 }}\n"
        '[tables.rates]\npublic = true\npublisher = "a"\nunique = [["currency"]]\n',
    )
    values = [
        f"(1 + hash('{name}' || bank || i) % 9000000 / 100)::DECIMAL(15, 2) AS {name}" for name in AMOUNTS
    ]
    values += [f"((1 + hash('{name}' || bank || i) % 999) / 1000)::DOUBLE AS {name}" for name in RATES]
    for bank, owner in enumerate("bcd", start=1):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT {bank} AS bank, 'r' || i % 2 AS region,
            ['mortgage', 'auto', 'card'][1 + i % 3] AS product,
            if(i % 5 = 0, 'USD', 'EUR') AS currency, (1 + i % 7)::INTEGER AS term, {", ".join(values)}
            FROM range(5000) n(i)""",
        )
    federation.load_table(
        "a", "rates", "SELECT * FROM (VALUES ('EUR', 1e0), ('USD', 0.92e0)) v(currency, fx)"
    )
    query_file = federation.write_query(f"SELECT region, {', '.join(calls)} FROM {source} GROUP BY 1")
    check_success(federation.run_command("explain", query_file, "--no-advice"), "`explain`")
    check_condition(approve_file(federation, query_file, "--allow-detail"), "the approvals", "a refusal")
    rows = check_success(federation.run_query(query_file), "the run").parse_rows()
    check_condition(len(rows) == 2, "2 regions", rows)


def case_rounded_conversions_beside_averages(federation: Federation) -> None:
    calls = [f"sum(round({name} * fx, 2))" for name in AMOUNTS] + [f"avg({name})" for name in RATES]
    check_report(federation, ["count(*)", *calls], "loans JOIN rates USING (currency)")


def case_risk_weights_by_six_terms(federation: Federation) -> None:
    totals = ("count(*)", "sum(ead)", f"sum(ead * {RISK_WEIGHT})", "sum(ead * pd * lgd)")
    calls = [f"{total} FILTER (term = {term})" for term in range(1, 7) for total in totals]
    check_report(federation, ["count(*)", "sum(ead)", *calls], "loans")
