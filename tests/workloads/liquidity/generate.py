#!/usr/bin/env python3
"""Generate the Parquet files of the liquidity workload.

Counterparties are numbered in blocks of 100. The index within the block (the slot) determines a
counterparty's banks, so each file is independent. Indexes 0 to 5 are the supervised banks, and
the lowest indexes are financial institutions.
"""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
BANK_SHARES = {1: 0.705, 2: 0.10, 3: 0.075, 4: 0.055, 5: 0.04, 6: 0.025}
SLOT_BANKS: list[tuple[int, ...]] = (
    [(1,)] * 55 + [(2,)] * 4 + [(3,)] * 3 + [(4,)] * 2 + [(5,), (6,)]
    + [(1, 2)] * 8 + [(1, 3)] * 6 + [(1, 4)] * 4 + [(1, 5)] * 3 + [(1, 6)] * 2 + [(2, 3), (4, 5)]
    + [(1, 2, 3), (1, 2, 4), (1, 2, 6), (1, 3, 5), (1, 4, 6), (2, 5, 6), (1, 2, 3, 4)]
    + [tuple(BANK_SHARES)] * 2)
random.Random(3).shuffle(SLOT_BANKS)
SLOT_COUNT = len(SLOT_BANKS)
GROUP_STRIDE = 29

# The last three sectors are financial.
SECTORS = [
    ("SME", "Small businesses", False, 0.9), ("NFC", "Large corporates", False, 0.5),
    ("CRE", "Property companies", False, 0.5), ("NPO", "Non-profit bodies", False, 0.8),
    ("GOV", "Public sector", False, 0.5), ("BNK", "Credit institutions", True, 0.0),
    ("FND", "Investment funds", True, 0.0), ("INS", "Insurers and pension funds", True, 0.1),
]
COUNTRIES = [
    ("DE", "Germany", "domestic"), ("FR", "France", "euro_area"),
    ("NL", "Netherlands", "euro_area"), ("GB", "United Kingdom", "other"),
    ("LU", "Luxembourg", "euro_area"), ("US", "United States", "other"),
    ("IT", "Italy", "euro_area"), ("KY", "Cayman Islands", "offshore"),
    ("CH", "Switzerland", "other"), ("JE", "Jersey", "offshore"),
]
CURRENCIES = [("EUR", 1.0), ("USD", 0.91), ("GBP", 1.17), ("CHF", 1.06), ("SEK", 0.089)]
ASSET_CLASSES = [
    ("government", "1", 0.0, 0.005), ("covered", "2A", 0.15, 0.015),
    ("corporate", "2B", 0.5, 0.03), ("securitization", "2B", 0.25, 0.05),
    ("bank_senior", "none", 1.0, 0.06),
]
SECTOR_CODES = [row[0] for row in SECTORS]
COUNTRY_CODES = [row[0] for row in COUNTRIES]
CURRENCY_CODES = [row[0] for row in CURRENCIES]
ASSET_CLASS_CODES = [row[0] for row in ASSET_CLASSES]
SCENARIO_SEVERITIES = {"regulatory": 0.6, "market_wide": 0.75, "combined": 0.95}
NAME_PREFIXES = ["Aldera", "Borealis", "Castell", "Dunmore", "Elbe", "Fairhaven", "Gotland",
                 "Helvet", "Isar", "Jutland", "Kestrel", "Lindau", "Moselle", "Norland"]

MACROS = """
-- A lognormal amount, multiplied by a Pareto factor that is constant per counterparty.
CREATE MACRO sample_amount(stream, row_key, party_index, median_value) AS
    least(1e9, pow(1 - sample_uniform('size', party_index), -0.7e0)
        * sample_lognormal(stream, row_key, median_value, 1.2));
CREATE MACRO compute_month_end(month_index) AS
    make_date(2025 + (month_index + 1) // 12, (month_index + 1) % 12 + 1, 1) - 1;
CREATE MACRO format_isin(security_index) AS
    'XS' || lpad(CAST(security_index * 7919 + 1003 AS VARCHAR), 10, '0');
CREATE MACRO sample_class_index(security_index) AS
    if(security_index < 2, 0, sample_zipf('class', security_index, 5, 0.5));
"""


def build_counterparty_query(party_count: int, dealer_count: int) -> str:
    """Offset 0 modulo GROUP_STRIDE is a group head; offset 1 is its intermediate parent."""
    return f"""
        SELECT format_lei(row_index) AS counterparty_id,
            if(row_index < 6, 'Bank ' || (row_index + 1),
               sample_element('prefix', row_index, {NAME_PREFIXES}) || ' ' || row_index // 3
               || sample_element('form', row_index, [' GmbH', ' AG', ' SA', ' Ltd'])) AS legal_name,
            CASE WHEN row_index < 6 THEN 'BNK' WHEN row_index < {dealer_count}
                 THEN sample_element('sector', row_index, {SECTOR_CODES[-3:]})
                 ELSE sample_skewed_element('sector', row_index, {SECTOR_CODES[:-3]})
            END AS sector_code,
            sample_skewed_element('country', row_index, {COUNTRY_CODES}) AS country_code,
            if(sample_uniform('is_rated', row_index) < 0.65,
               1 + sample_integer('quality', row_index, 6), NULL) AS credit_quality_step,
            CASE WHEN group_offset > 0 AND group_index IS NOT NULL
                 THEN format_lei(parent_index) END AS parent_id,
            group_index + 1 AS group_id
        FROM (
            SELECT row_index, row_index % {GROUP_STRIDE} AS group_offset,
                CASE WHEN group_offset < 2 THEN row_index // {GROUP_STRIDE}
                     WHEN row_index >= 6 AND sample_uniform('has_group', row_index) < 0.3
                     THEN sample_zipf('group', row_index, {party_count // GROUP_STRIDE - 1}, 0.6)
                         + 1 END AS candidate_index,
                nullif(candidate_index, 0) AS group_index,
                group_index * {GROUP_STRIDE} + if(group_offset > 14, 1, 0) AS parent_index
            FROM source_rows WHERE row_index % {GROUP_STRIDE} < 2 OR row_index % 97 <> 83)"""


def build_account_query(bank: int, customer_count: int, source_query: str) -> str:
    """Add the account's attributes to source_query, which must project account_index."""
    return f"""
        SELECT *, {bank} AS bank_id, account_index + 1 AS account_id,
            format_lei(party_index) AS customer_id,
            sample_skewed_element('product', account_key, ['current', 'savings', 'term', 'notice'])
                AS product,
            sample_skewed_element('currency', account_key, {['EUR'] + CURRENCY_CODES}) AS currency,
            sample_skewed_element('channel', account_key, ['branch', 'online', 'broker'])
                AS channel,
            DATE '2026-09-30' - sample_days('opened', account_key, 4000) AS opened_on,
            if(product = 'term', DATE '2027-01-01' + sample_days('term', account_key, 500), NULL)
                AS matures_on,
            product = 'current' AND sample_uniform('operational', account_key) < 0.4
                AS is_operational,
            greatest(opened_on + 90, DATE '2025-02-01' + sample_days('closed', account_key, 9000))
                AS closed_on
        FROM (
            SELECT *, find_party_{bank}(customer_rank) AS party_index
            FROM (
                SELECT *, account_index * 8 + {bank} AS account_key,
                    if(account_index < {customer_count}, account_index,
                       sample_zipf('depositor', account_key, {customer_count}, 0.75))
                        AS customer_rank
                FROM ({source_query})))"""


def build_balance_query(bank: int, customer_count: int) -> str:
    source_query = """
        SELECT row_index // 24 AS account_index FROM source_rows WHERE row_index % 24 = 0"""
    return f"""
        SELECT *, compute_month_end(month_index) AS balance_date,
            least(5e9, base_amount * exp(trend * (month_index - 12))
                * (0.7 + 0.6 * sample_uniform('noise', account_key * 24 + month_index))) AS balance,
            base_rate * (1 + month_index / 60) AS interest_rate
        FROM (
            SELECT *, unnest(range(24)) AS month_index
            FROM (
                SELECT *, sample_amount('balance', account_key, party_index, 12000) AS base_amount,
                    0.05 * sample_normal('trend', party_index * 8 + {bank}) AS trend,
                    if(product = 'current', 0.003, {0.022 + 0.002 * bank:.3f})
                        * (0.3 + sample_uniform('rate', account_key)) AS base_rate
                FROM ({build_account_query(bank, customer_count, source_query)})))
        WHERE balance_date BETWEEN opened_on AND closed_on"""


def build_transfer_query(bank: int, customer_count: int, account_count: int) -> str:
    source_query = f"""
        SELECT row_index + 1 AS transfer_id, row_index * 8 + {bank} AS transfer_key,
            sample_zipf('account', transfer_key, {account_count}, 0.6) AS account_index
        FROM source_rows"""
    other_banks = [other_bank for other_bank in BANK_SHARES if other_bank != bank]
    return f"""
        SELECT *, DATE '2026-10-01' + sample_days('value_date', transfer_key, 92) AS value_date,
            sample_element('direction', transfer_key, ['in', 'out']) AS direction,
            if(sample_uniform('is_supervised', transfer_key) < 0.6,
               sample_skewed_element('other', transfer_key, {other_banks}), NULL) AS other_bank_id,
            sample_amount('transfer', transfer_key, party_index, 1500) AS amount
        FROM ({build_account_query(bank, customer_count, source_query)})
        WHERE value_date <= closed_on"""


def build_exposure_query(bank: int, customer_count: int) -> str:
    return f"""
        SELECT *, compute_month_end(month_index) AS report_date,
            commitment * if(instrument = 'loan', 1 - month_index / 90,
                sample_uniform('usage', facility_key * 8 + month_index // 3)) AS drawn,
            if(instrument = 'loan', 0, commitment - drawn) AS undrawn,
            commitment * greatest(0, 2 * sample_uniform('secured', facility_key) - 1.1)
                AS eligible_collateral
        FROM (
            SELECT *, unnest(range(greatest(12, sample_integer('start', facility_key, 64) - 40), 24))
                AS month_index
            FROM (
                SELECT *, {bank} AS bank_id, format_lei(party_index) AS counterparty_id,
                    sample_amount('commitment', facility_key, party_index, 30000) AS commitment,
                    sample_skewed_element('instrument', facility_key,
                        ['loan', 'credit_line', 'trade_finance', 'liquidity_line']) AS instrument
                FROM (
                    SELECT *, find_party_{bank}(customer_rank) AS party_index
                    FROM (
                        SELECT row_index // 12 + 1 AS facility_id,
                            facility_id * 8 + {bank} AS facility_key,
                            sample_zipf('borrower', facility_key, {customer_count}, 0.7)
                                AS customer_rank
                        FROM source_rows WHERE row_index % 12 = 0))))"""


def build_guarantee_query(bank: int, party_count: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, row_index * 4 + 1 AS facility_id,
            format_lei(party_index) AS guarantor_id,
            sample_amount('guarantee', row_key, party_index, 15000) AS guaranteed_amount
        FROM (
            SELECT row_index, row_index * 8 + {bank} AS row_key,
                6 + sample_zipf('guarantor', row_key, {party_count - 6}, 0.9) AS party_index
            FROM source_rows)"""


def build_deal_query(bank: int, dealer_count: int, is_secured: bool) -> str:
    """Return repos if is_secured, otherwise money market deals."""
    return f"""
        SELECT {bank} AS bank_id, row_key, row_index + 1 AS deal_id, deal_id AS repo_id,
            format_lei(party_index) AS counterparty_id,
            sample_element('side', row_key, ['lend', 'borrow']) AS side,
            DATE '2026-01-01' + day_index AS trade_date,
            trade_date + sample_element('tenor', row_key, [1, 1, 1, 1, 7, 14, 30, 91, 182, 365])
                AS maturity_date,
            sample_skewed_element('deal_currency', row_key, {CURRENCY_CODES}) AS currency,
            1000 * ceil(sample_amount('deal', row_key, party_index, 40000) / 1000) AS principal,
            principal AS cash_amount,
            {0.018 if is_secured else 0.021} + day_index / 70000 + {bank} * 0.0003
                + 0.004 * sample_uniform('deal_rate', row_key) AS rate,
            sample_uniform('is_cleared', row_key) < 0.4 AS is_cleared
        FROM (
            SELECT *, dealer_rank + if(dealer_rank >= {bank - 1}, 1, 0) AS party_index
            FROM (
                SELECT row_index, row_index * 16 + {bank + 8 * is_secured} AS row_key,
                    sample_days('trade_date', row_key, 365) AS day_index,
                    sample_zipf('dealer', row_key, {dealer_count - 1}, 1.05) AS dealer_rank
                FROM source_rows))"""


def build_collateral_query(bank: int, dealer_count: int, security_count: int) -> str:
    return f"""
        SELECT *, format_isin(security_index) AS isin,
            (1 + sample_class_index(security_index)) * 0.03
                * sample_uniform('haircut', row_key * 4 + line_number) AS haircut,
            cash_amount / line_count / (1 - haircut)
                * (0.97 + 0.06 * sample_uniform('price', row_key)) AS market_value
        FROM (
            SELECT *, sample_zipf('collateral', row_key * 4 + line_number, {security_count}, 0.9)
                AS security_index
            FROM (
                SELECT *, unnest(range(1, line_count + 1)) AS line_number
                FROM (
                    SELECT *, 1 + sample_integer('lines', row_key, 3) AS line_count
                    FROM ({build_deal_query(bank, dealer_count, is_secured=True)}))))"""


def build_holding_query(bank: int, security_count: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, row_index + 1 AS lot_id, format_isin(security_index) AS isin,
            sample_skewed_element('portfolio', row_key, ['amortized_cost', 'fair_value', 'trading'])
                AS portfolio,
            least(1e9, sample_lognormal('lot', row_key, 90000, 1.1)) AS market_value,
            market_value * if(portfolio = 'amortized_cost',
                0.97 + 0.2 * sample_uniform('book', row_key), 1) AS book_value,
            sample_uniform('is_encumbered', row_key) < {0.2 + 0.03 * bank} AS is_encumbered
        FROM (
            SELECT row_index, row_index * 8 + {bank} AS row_key,
                sample_zipf('holding', row_key, {security_count}, 0.9) AS security_index
            FROM source_rows)"""


def add_public_tables(writer: DatasetWriter) -> None:
    writer.add_rows("public", "sectors", SECTORS)
    writer.add_rows("public", "countries", COUNTRIES)
    writer.add_rows("public", "currencies", CURRENCIES)
    writer.add_rows("public", "asset_classes", ASSET_CLASSES)
    writer.add_rows("public", "runoff_rates", [
        (scenario, code, round(severity * (1.05 - factor), 2),
         round(severity * (0.6 if is_financial else 0.15), 2))
        for scenario, severity in SCENARIO_SEVERITIES.items()
        for code, _, is_financial, factor in SECTORS])
    writer.add_query("public", "supervised_banks", """
        SELECT row_index + 1 AS bank_id, 'Bank ' || bank_id AS bank_name,
            format_lei(row_index) AS lei FROM source_rows""", len(BANK_SHARES))


def add_office_tables(
        writer: DatasetWriter, party_count: int, dealer_count: int, security_count: int) -> None:
    writer.add_query("office", "counterparties",
                     build_counterparty_query(party_count, dealer_count), party_count)
    writer.add_query("office", "client_groups", f"""
        SELECT row_index + 1 AS group_id, format_lei((row_index * {GROUP_STRIDE})) AS head_id,
            sample_element('prefix', row_index * {GROUP_STRIDE}, {NAME_PREFIXES})
                || ' Group ' || group_id AS group_name,
            row_index % 9 = 2 AS is_watchlisted
        FROM source_rows""", (party_count - 1) // GROUP_STRIDE, first_index=1)
    writer.add_query("office", "economic_dependencies", f"""
        SELECT format_lei(dependent_index) AS dependent_id,
            format_lei(provider_index) AS provider_id,
            0.1 + 0.9 * sample_uniform('revenue', dependent_index) AS revenue_share
        FROM (
            SELECT row_index * 5 + 7 AS dependent_index,
                6 + sample_zipf('provider', row_index, {party_count - 6}, 0.7) AS provider_index
            FROM source_rows)
        WHERE dependent_index <> provider_index""", party_count // 5 - 1)
    writer.add_query("office", "securities", f"""
        SELECT format_isin(row_index) AS isin, format_lei(issuer_index) AS issuer_id,
            {ASSET_CLASS_CODES}[1 + sample_class_index(row_index)] AS asset_class,
            DATE '2027-01-15' + sample_days('redemption', row_index, 5400) AS redemption_date
        FROM (
            SELECT row_index, sample_zipf('issuer', row_index, {dealer_count * 3}, 0.7)
                AS issuer_index FROM source_rows)""", security_count)


def add_bank_tables(writer: DatasetWriter, bank: int, total_row_count: int, party_count: int,
                    dealer_count: int, security_count: int) -> None:
    slots = [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]
    # The offset puts most of the highest Zipf ranks on non-financial counterparties.
    writer.connection.execute(f"""
        CREATE MACRO find_party_{bank}(customer_rank) AS
            6 + (customer_rank // {len(slots)} * {SLOT_COUNT} + {dealer_count - 9}
                + {slots}[1 + customer_rank % {len(slots)}]) % {party_count - 6}""")
    customer_count = party_count // SLOT_COUNT * len(slots)
    row_count = round(total_row_count * BANK_SHARES[bank])
    account_count = row_count // 40
    facility_count = row_count // 70
    writer.add_rows(f"bank{bank}", "bank_returns", [
        (bank, row_count * (200 + bank * 37 % 60), row_count * (260 - 20 * bank))])
    for table, query, index_count in [
        ("accounts", build_account_query(
            bank, customer_count, "SELECT row_index AS account_index FROM source_rows"),
         account_count),
        ("deposit_balances", build_balance_query(bank, customer_count), 24 * account_count),
        ("transfers", build_transfer_query(bank, customer_count, account_count),
         round(row_count * 0.225)),
        ("exposures", build_exposure_query(bank, customer_count), 12 * facility_count),
        ("guarantees", build_guarantee_query(bank, party_count), facility_count // 4),
        ("money_market_deals", build_deal_query(bank, dealer_count, is_secured=False),
         row_count // 80),
        ("repos", build_deal_query(bank, dealer_count, is_secured=True), row_count // 70),
        ("repo_collateral", build_collateral_query(bank, dealer_count, security_count),
         row_count // 70),
        ("holdings", build_holding_query(bank, security_count), row_count // 250),
    ]:
        writer.add_query(f"bank{bank}", table, query, index_count)


def generate_dataset() -> None:
    arguments = parse_arguments(create_argument_parser(__doc__), MINIMUM_ROW_COUNT)
    party_count = round(arguments.rows / 240 / SLOT_COUNT) * SLOT_COUNT
    dealer_count = max(60, party_count // 200)
    security_count = max(150, party_count // 40)
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS)
    add_public_tables(writer)
    add_office_tables(writer, party_count, dealer_count, security_count)
    for bank in BANK_SHARES:
        add_bank_tables(writer, bank, arguments.rows, party_count, dealer_count, security_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
