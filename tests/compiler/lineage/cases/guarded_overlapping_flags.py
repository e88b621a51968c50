"""The guard treats a summed 0/1 flag as it treats the count of the rows that have the flag."""

from guarded_declared_keys import check_withheld
from loan_federation import start_federation
from support import Federation


def start_contacts(federation: Federation) -> None:
    """Only customer 7 has neither an email address nor a phone. Only customer 0 has two defaulted loans."""
    start_federation(
        federation,
        "CREATE TABLE loans (id BIGINT NOT NULL, customer BIGINT NOT NULL, region VARCHAR NOT NULL, "
        "channel VARCHAR NOT NULL, has_email INTEGER NOT NULL, has_phone INTEGER NOT NULL, "
        "is_default INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c"]\nunique = [["id"]]\nkeys = [["customer"]]\n'
        "domains.has_email = [0, 1]\ndomains.has_phone = [0, 1]\ndomains.is_default = [0, 1]\n",
    )
    for index, owner in enumerate("bc"):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT i + {600 * index} AS id, if(id = 20, 0, id) AS customer,
            ['north', 'south'][1 + i % 2] AS region,
            if(id = 7, 'none', ['email', 'phone', 'both'][1 + i % 3]) AS channel,
            (channel IN ('email', 'both'))::INTEGER AS has_email,
            (channel IN ('phone', 'both'))::INTEGER AS has_phone,
            (i % 10 = 0)::INTEGER AS is_default FROM range(600) n(i)""",
        )


def case_two_flags_beside_count_of_both(federation: Federation) -> None:
    """All rows, minus those with each flag, plus those with both, are the only row with neither."""
    start_contacts(federation)
    sql = "SELECT region, count(*), {}, count_if(channel = 'both') FROM loans GROUP BY 1"
    check_withheld(federation, sql.format("count_if(has_email = 1), count_if(has_phone = 1)"))
    check_withheld(federation, sql.format("sum(has_email), count_if(has_phone = 1)"))
    check_withheld(federation, sql.format("sum(has_email), sum(has_phone)"))


def case_flag_beside_its_distinct_count(federation: Federation) -> None:
    """The defaulted loans minus the defaulted customers are the further loans of one customer."""
    start_contacts(federation)
    sql = "SELECT region, {}, count(DISTINCT customer) FILTER (is_default > 0) FROM loans GROUP BY 1"
    check_withheld(federation, sql.format("count_if(is_default > 0)"))
    check_withheld(federation, sql.format("sum(is_default)"))
