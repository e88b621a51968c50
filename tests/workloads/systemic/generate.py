#!/usr/bin/env python3
"""Generate the Parquet files of the systemic workload.

Counterparties are numbered in blocks of 100. The index within the block (the slot) determines a
counterparty's banks, so each file can sample a bank's customers without reading another file.
"""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
BANK_SHARES = {1: 0.70, 2: 0.10, 3: 0.08, 4: 0.06, 5: 0.04, 6: 0.02}

# The banks of each slot: 150 relationships per 100 counterparties.
SLOT_BANKS = (
    [(1,)] * 52 + [(2,)] * 3 + [(3,)] * 3 + [(4,)] * 2 + [(5,), (6,)]
    + [(1, 2)] * 10 + [(1, 3)] * 7 + [(1, 4)] * 5 + [(1, 5)] * 4 + [(1, 6)] * 2 + [(2, 3), (4, 5)]
    + [(1, 2, 3), (1, 2, 4), (1, 2, 6), (1, 3, 5), (1, 4, 6), (2, 5, 6), (1, 3, 4), (1, 2, 3, 5)])
random.Random(0).shuffle(SLOT_BANKS)
SLOT_BANKS.insert(0, tuple(BANK_SHARES))
SLOT_COUNT = len(SLOT_BANKS)

SECTORS = [
    ("L68", "Real estate activities", "Real estate", 40),
    ("G46", "Wholesale", "Trade", 60),
    ("F41", "Building construction", "Real estate", 150),
    ("G47", "Retail", "Trade", 50),
    ("I55", "Accommodation", "Services", 70),
    ("K64", "Funds and finance companies", "Finance", 5),
    ("H49", "Land transport", "Transport", 620),
    ("A01", "Agriculture", "Primary", 1400),
    ("J62", "Software", "Services", 10),
    ("C29", "Motor vehicles", "Manufacturing", 120),
    ("D35", "Electricity and gas", "Energy", 2100),
    ("C20", "Chemicals", "Manufacturing", 850),
    ("K65", "Insurance and pensions", "Finance", 5),
    ("C24", "Basic metals", "Manufacturing", 1600),
    ("H51", "Air transport", "Transport", 1200),
    ("B06", "Oil and gas extraction", "Energy", 1800),
]
COUNTRIES = [
    ("DE", "Germany", True, 0.0075), ("FR", "France", True, 0.01),
    ("NL", "Netherlands", True, 0.02), ("IT", "Italy", True, 0), ("ES", "Spain", True, 0.005),
    ("GB", "United Kingdom", False, 0.02), ("US", "United States", False, 0),
    ("LU", "Luxembourg", True, 0.005), ("PL", "Poland", False, 0.01),
    ("SE", "Sweden", False, 0.02), ("IE", "Ireland", True, 0.015), ("CH", "Switzerland", False, 0),
]
REGIONS = [
    ("R01", "Capital", "low"), ("R02", "Harbour", "high"), ("R03", "Midlands", "low"),
    ("R04", "North", "medium"), ("R05", "South", "low"), ("R06", "Delta", "high"),
    ("R07", "West", "medium"), ("R08", "Lakes", "medium"), ("R09", "Highlands", "low"),
    ("R10", "Islands", "high"),
]
NAME_PREFIXES = ["Alpine", "Baltic", "Crown", "Danube", "Eastgate", "Falcon", "Granite", "Hansa",
                 "Iberia", "Juniper", "Keystone", "Lumen", "Meridian", "Nordic", "Orion", "Pioneer"]

MACROS = """
CREATE MACRO clamp_value(value, minimum, maximum) AS least(greatest(value, minimum), maximum);
CREATE MACRO round_amount(value, unit) AS CAST(value / unit AS BIGINT) * unit;
-- A Pareto-distributed factor that correlates a counterparty's financials and loan amounts.
CREATE MACRO sample_size(party_index) AS
    least(500, pow(1 - sample_uniform('size', party_index), -0.6e0));
-- A score in [0, 1) that correlates a counterparty's ratings and arrears across banks.
CREATE MACRO sample_risk(party_index) AS sample_uniform('risk', party_index);
"""


def list_codes(rows: list[tuple]) -> list[str]:
    return [row[0] for row in rows]


def list_scenario_rows() -> list[tuple]:
    rows = []
    for index, (code, _, industry, emission_intensity) in enumerate(SECTORS):
        base_rate = 0.004 + 0.001 * (index % 5)
        loss_rates = {
            "baseline": base_rate,
            "rate_shock": base_rate * (6 if industry in ("Real estate", "Finance") else 3),
            "property_crash": base_rate * (18 if industry == "Real estate" else 2),
            "disorderly_transition": base_rate + emission_intensity / 20_000,
        }
        rows.extend((scenario, code, round(rate, 4)) for scenario, rate in loss_rates.items())
    return rows


def build_register_query(party_count: int) -> str:
    """Every 23rd counterparty is the ultimate parent of a group."""
    return f"""
        SELECT format_lei(row_index) AS counterparty_id,
            sample_element('prefix', row_index, {NAME_PREFIXES}) || ' '
                || sample_element('noun', row_index, ['Holdings', 'Partners', 'Industries'])
                || ' ' || row_index // 7
                || sample_element('legal_form', row_index, [' AG', ' SA', ' BV', ' Ltd']) AS name,
            {list_codes(SECTORS)}[1 + sample_zipf('sector', row_index, {len(SECTORS)}, 0.6)]
                AS sector_code,
            sample_skewed_element('country', row_index, {list_codes(COUNTRIES)}) AS country_code,
            CASE WHEN sample_uniform('is_rated', row_index) < 0.7
                 THEN ['AAA', 'AA', 'A', 'BBB', 'BB', 'B', 'CCC'][1 + CAST(floor(
                     5 * sample_risk(row_index) + 2 * sample_uniform('rating', row_index))
                     AS INTEGER)] END AS rating,
            CASE WHEN parent_index IS NOT NULL THEN format_lei(parent_index) END AS group_id,
            turnover, turnover * (0.35 * sample_uniform('margin', row_index) - 0.04) AS ebitda,
            turnover * (0.5 + 2.5 * sample_uniform('assets', row_index)) AS total_assets
        FROM (
            SELECT row_index,
                CASE WHEN row_index % 23 = 0 THEN row_index
                     WHEN sample_uniform('has_group', row_index) < 0.35
                     THEN 23 * sample_zipf('group', row_index, {party_count // 23}, 0.7)
                END AS parent_index,
                CASE WHEN sample_uniform('has_accounts', row_index) < 0.92
                     THEN round_amount(least(2e11, sample_size(row_index)
                         * pow({party_count} / (row_index + 1), 0.6)
                         * sample_lognormal('turnover', row_index, 250000, 0.7)), 1000)
                END AS turnover
            FROM source_rows
            WHERE row_index % 23 = 0 OR row_index % 97 <> 41)"""


def build_loan_query(bank: int, customer_count: int, stride: int = 1) -> str:
    """Return one loan per stride indexes. Loans beyond customer_count have Zipf borrowers.

    Month indexes are relative to January 2025; arrears last from arrears_month to cure_month.
    """
    return f"""
        SELECT {bank} AS bank_id, loan_index + 1 AS loan_id, loan_key, first_month, term_months,
            format_lei(party_index) AS counterparty_id, committed_amount, arrears_month,
            arrears_month + 2 + sample_integer('cure', loan_key, 30) AS cure_month,
            sample_skewed_element('purpose', loan_key, ['working_capital', 'commercial_property',
                'investment', 'residential_property', 'trade_finance', 'development']) AS purpose,
            CAST(DATE '2025-01-01' + to_months(first_month) AS DATE) + due_day AS originated_on,
            CAST(DATE '2025-01-01' + to_months(first_month + term_months) AS DATE) + due_day
                AS matures_on,
            due_day,
            if(sample_uniform('rate_type', loan_key) < {0.4 + 0.04 * bank}, 'floating', 'fixed')
                AS rate_type,
            0.015 + 0.04 * sample_risk(party_index) + 0.025 * sample_uniform('rate', loan_key)
                AS interest_rate
        FROM (
            SELECT *, 23 - sample_days('origination', loan_key, 108) AS first_month,
                greatest(0, -first_month) + 14 + sample_days('term', loan_key, 130) AS term_months,
                sample_days('due_day', loan_key, 28) AS due_day,
                round_amount(clamp_value(sample_size(party_index)
                    * sample_lognormal('amount', loan_key, 50000, 1.1), 5000, 2e9), 1000)
                    AS committed_amount,
                CASE WHEN sample_uniform('has_arrears', loan_key)
                          < 0.01 + {0.4 + 0.04 * bank} * pow(sample_risk(party_index), 5)
                     THEN greatest(first_month + 3, sample_integer('distress', party_index, 38)
                         - 12 + sample_integer('arrears_delay', loan_key, 4))
                     ELSE 1000 END AS arrears_month
            FROM (
                SELECT row_index // {stride} AS loan_index, loan_index * 8 + {bank} AS loan_key,
                    find_party_{bank}(customer_rank) AS party_index
                FROM (
                    SELECT row_index, if(row_index // {stride} < {customer_count},
                        row_index // {stride},
                        sample_zipf('borrower', row_index // {stride} * 8 + {bank},
                                    {customer_count}, 0.8)) AS customer_rank
                    FROM source_rows WHERE row_index % {stride} = 0)))"""


def build_monthly_query(bank: int, customer_count: int, month_count: int) -> str:
    """Return one row per active loan in each of the last month_count months."""
    return f"""
        SELECT *, if(month_index >= arrears_month AND month_index < cure_month,
                     30 * (month_index - arrears_month + 1) - due_day, 0) AS days_past_due
        FROM (
            SELECT *, unnest(range({24 - month_count}, 24)) AS month_index
            FROM ({build_loan_query(bank, customer_count, month_count)}))
        WHERE month_index >= first_month AND month_index < first_month + term_months"""


def build_balance_query(bank: int, customer_count: int) -> str:
    return f"""
        SELECT *, round_amount(outstanding * CASE stage WHEN 1 THEN 0.004e0 WHEN 2 THEN 0.05e0
            ELSE least(0.9e0, {0.4 - 0.03 * bank} + days_past_due / 2000) END, 50) AS provision
        FROM (
            SELECT *, make_date(2025 + (month_index + 1) // 12, (month_index + 1) % 12 + 1, 1) - 1
                    AS month_end,
                round_amount(committed_amount * CASE
                    WHEN purpose = 'working_capital'
                    THEN 0.2e0 + 0.8e0 * sample_uniform('usage', loan_key * 8 + month_index // 3)
                    WHEN purpose = 'development' OR purpose = 'trade_finance' THEN 1
                    ELSE 1 - 0.8e0 * (month_index - first_month) / term_months END, 100)
                    AS outstanding,
                CASE WHEN days_past_due > 90 THEN 3
                     WHEN month_index BETWEEN arrears_month - 4 AND cure_month + 3 THEN 2
                     ELSE 1 END AS stage
            FROM ({build_monthly_query(bank, customer_count, 24)}))"""


def build_repayment_query(bank: int, customer_count: int) -> str:
    return f"""
        SELECT *, make_date(2026, month_index - 11, 1 + due_day) AS due_on,
            round_amount(committed_amount * (interest_rate / 12 + 0.8e0 / term_months), 10)
                AS amount_due,
            CASE WHEN days_past_due = 0 THEN amount_due WHEN days_past_due <= 60
                 THEN amount_due // 2 ELSE 0 END AS amount_paid,
            CASE WHEN days_past_due > 60 THEN NULL WHEN days_past_due > 0 THEN days_past_due
                 ELSE greatest(0, sample_integer('delay', loan_key * 24 + month_index, 300) - 285)
            END AS days_late
        FROM ({build_monthly_query(bank, customer_count, 12)})
        WHERE month_index > first_month"""


def build_collateral_query(bank: int, customer_count: int) -> str:
    return f"""
        SELECT bank_id, loan_id, loan_id * 2 + property_index AS property_id,
            CASE purpose WHEN 'residential_property' THEN 'residential'
                 WHEN 'development' THEN 'land' ELSE sample_skewed_element(
                     'property_type', property_key, ['office', 'retail', 'logistics', 'hotel'])
            END AS property_type,
            sample_skewed_element('region', property_key, {list_codes(REGIONS)}) AS region_code,
            sample_element('energy', property_key, ['A', 'B', 'C', 'D', 'E', 'F', 'G', NULL])
                AS energy_label,
            round_amount(least(2e10, committed_amount * sample_lognormal(
                'value', property_key, 1.15, 0.35) / (1 + property_index)), 1000) AS market_value,
            DATE '2026-12-31' - CAST(sample_zipf('valued', property_key, 2000, 0.4) AS INTEGER)
                AS valued_on
        FROM (
            SELECT *, loan_key * 2 + property_index AS property_key
            FROM (
                SELECT *, unnest([0, 1]) AS property_index
                FROM ({build_loan_query(bank, customer_count)})
                WHERE purpose IN ('commercial_property', 'residential_property', 'development')))
        WHERE property_index = 0 OR sample_uniform('has_second_property', loan_key) < 0.2"""


def build_derivative_query(bank: int, trader_count: int) -> str:
    return f"""
        SELECT *, DATE '2026-07-03' + CAST(7 * week_index AS INTEGER) AS valuation_date,
            round_amount(notional * (drift * (week_index + 10)
                + 0.01e0 * (sample_uniform('noise', trade_key * 26 + week_index) - 0.5e0)), 1000)
                AS fair_value
        FROM (
            SELECT *, unnest(range(26)) AS week_index
            FROM (
                SELECT {bank} AS bank_id, trade_id, trade_key,
                    format_lei(party_index) AS counterparty_id,
                    sample_skewed_element('asset_class', trade_key,
                        ['interest_rate', 'fx', 'commodity', 'credit', 'equity']) AS asset_class,
                    sample_uniform('is_cleared', trade_key) < 0.45 AS is_cleared,
                    round_amount(clamp_value(sample_lognormal('notional', trade_key, 400000, 1.3),
                        10000, 5e9), 10000) AS notional,
                    0.006 * (sample_uniform('drift', trade_key) - 0.5) AS drift
                FROM (
                    SELECT *, find_party_{bank}(customer_rank) AS party_index
                    FROM (
                        SELECT row_index // 26 + 1 AS trade_id, trade_id * 8 + {bank} AS trade_key,
                            sample_zipf('trader', trade_key, {trader_count}, 0.9) AS customer_rank
                        FROM source_rows WHERE row_index % 26 = 0))))"""


def build_repo_query(bank: int, dealer_count: int, repo_count: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, row_index + 1 AS repo_id,
            format_lei(party_index) AS counterparty_id,
            DATE '2026-01-01' + day_index AS traded_on,
            sample_element('repo_term', repo_key, [1, 1, 1, 1, 7, 7, 14, 30, 90]) AS term_days,
            sample_element('side', repo_key, ['lend', 'borrow']) AS side,
            ['government', 'covered', 'corporate', 'securitization'][1 + security_index]
                AS security_type,
            round_amount(clamp_value(sample_lognormal('cash', repo_key, 600000, 1.1), 1e5, 5e9),
                100000) AS cash_amount,
            0.03e0 * security_index + 0.005e0 * sample_integer('haircut', repo_key, 5) AS haircut,
            0.02e0 + 0.0025e0 * (day_index // 100) + 0.001e0 * security_index
                + 0.0001e0 * sample_integer('repo_rate', repo_key, 12) AS repo_rate
        FROM (
            SELECT *, find_party_{bank}(customer_rank) AS party_index
            FROM (
                SELECT row_index, row_index * 8 + {bank} AS repo_key,
                    CAST(row_index * 365 // {repo_count} AS INTEGER) AS day_index,
                    sample_zipf('security', repo_key, 4, 1.3) AS security_index,
                    sample_zipf('dealer', repo_key, {dealer_count}, 1.1) AS customer_rank
                FROM source_rows))"""


def build_rating_query(bank: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, counterparty_id,
            [DATE '2025-12-31', DATE '2026-06-30', DATE '2026-12-31'][1 + period_index] AS rated_on,
            clamp_value(CAST(score + trend * period_index AS INTEGER), 1, 10) AS grade,
            {0.00034 - 0.00002 * bank} * pow(2, grade) AS default_probability
        FROM (
            SELECT *, unnest(range(3)) AS period_index
            FROM (
                SELECT format_lei(party_index) AS counterparty_id,
                    7 * sample_risk(party_index)
                        + 3 * sample_uniform('grade', party_index * 8 + {bank}) AS score,
                    0.1 + 0.5 * sample_normal('grade_trend', party_index) AS trend
                FROM (
                    SELECT find_party_{bank}((row_index // 3)) AS party_index
                    FROM source_rows WHERE row_index % 3 = 0)))"""


def add_bank_tables(writer: DatasetWriter, bank: int, row_count: int, block_count: int) -> None:
    organization = f"bank{bank}"
    slots = [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]
    writer.connection.execute(f"""
        CREATE MACRO find_party_{bank}(customer_rank) AS
            customer_rank // {len(slots)} * {SLOT_COUNT}
            + {slots}[1 + customer_rank % {len(slots)}]""")
    customer_count = block_count * len(slots)
    loan_count = round(row_count * BANK_SHARES[bank] / 40)
    repo_count = loan_count // 2
    writer.add_rows(organization, "banks", [
        (bank, loan_count * (13_000 + bank * 2300 % 5000), loan_count * (98_000 + 2000 * bank))])
    for table, query, index_count in [
        ("loans", build_loan_query(bank, customer_count), loan_count),
        ("loan_balances", build_balance_query(bank, customer_count), 24 * loan_count),
        ("repayments", build_repayment_query(bank, customer_count), 12 * loan_count),
        ("collateral", build_collateral_query(bank, customer_count), loan_count),
        ("derivative_positions", build_derivative_query(bank, customer_count // 8),
         26 * round(loan_count * 0.21)),
        ("repos", build_repo_query(bank, max(10, customer_count // 200), repo_count), repo_count),
        ("internal_ratings", build_rating_query(bank), 3 * customer_count),
    ]:
        writer.add_query(organization, table, query, index_count)


def generate_dataset() -> None:
    arguments = parse_arguments(create_argument_parser(__doc__), MINIMUM_ROW_COUNT)
    block_count = round(arguments.rows / 240 / SLOT_COUNT)
    party_count = block_count * SLOT_COUNT
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS)
    writer.add_rows("public", "sectors", SECTORS)
    writer.add_rows("public", "countries", COUNTRIES)
    writer.add_rows("public", "regions", REGIONS)
    writer.add_rows("public", "stress_scenarios", list_scenario_rows())
    writer.add_query("office", "register", build_register_query(party_count), party_count)
    for bank in BANK_SHARES:
        add_bank_tables(writer, bank, arguments.rows, block_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
