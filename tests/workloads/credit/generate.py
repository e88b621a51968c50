#!/usr/bin/env python3
"""Generate the Parquet files of the credit register workload.

A counterparty's index modulo 100 (its slot) determines its banks. Every borrower of a bank has one
facility; the remaining facilities are Zipf-distributed over the borrowers. Facility attributes are
functions of (bank, facility index), so every file can be generated independently.
"""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
MAXIMUM_ROW_COUNT = 4_000_000_000  # Counterparty identifiers would repeat above this.
ROWS_PER_COUNTERPARTY = 240
ROWS_PER_FACILITY = 37.4
MONTH_COUNT = 24
QUARTER_COUNT = 8

BANK_SHARES = {1: 0.70, 2: 0.10, 3: 0.08, 4: 0.06, 5: 0.04, 6: 0.02}
# The banks of each slot: 150 (bank, counterparty) pairs per 100 counterparties.
SLOT_BANKS: list[tuple[int, ...]] = [
    *[(1,)] * 52, *[(2,)] * 4, *[(3,)] * 3, *[(4,)] * 2, (5,), (6,),
    *[(1, 2)] * 9, *[(1, 3)] * 7, *[(1, 4)] * 5, *[(1, 5)] * 4, *[(1, 6)] * 2, (2, 3),
    (1, 2, 3), (1, 2, 4), (1, 3, 5), (1, 4, 6), (2, 4, 5), (1, 2, 6), (1, 3, 4), (1, 2, 3, 5)]
random.Random(1).shuffle(SLOT_BANKS)
SLOT_BANKS.insert(0, (1, 2, 3, 4, 5, 6))
SLOT_COUNT = len(SLOT_BANKS)

REGIONS = ["Capital", "Coast", "Central", "North", "South", "East", "West", "Uplands"]
SECTORS = [
    ("L68", "Real estate", False), ("G47", "Retail trade", False), ("F41", "Construction", False),
    ("G46", "Wholesale trade", False), ("I55", "Accommodation", False),
    ("M70", "Professional services", False), ("A01", "Agriculture", True),
    ("H49", "Land transport", True), ("C10", "Food products", False), ("C24", "Basic metals", True),
    ("C20", "Chemicals", True), ("C29", "Motor vehicles", True), ("D35", "Energy supply", True),
    ("J62", "Information technology", False), ("Q86", "Health", False),
    ("K64", "Financial services", False), ("H50", "Shipping", True), ("B06", "Oil and gas", True)]
PRODUCTS = [
    ("MORT", "Residential mortgage", False, 1.0), ("CONS", "Consumer loan", False, 1.0),
    ("CARD", "Credit card", True, 0.1), ("TERM", "Term loan", False, 1.0),
    ("CRE", "Commercial real estate loan", False, 1.0), ("LEASE", "Finance lease", False, 1.0),
    ("RCF", "Revolving credit facility", True, 0.4), ("TRADE", "Trade finance line", True, 0.2)]
RATING_SCALE = [
    (1, "AAA", 0.0003, 0.2), (2, "AA", 0.0006, 0.2), (3, "A", 0.0012, 0.5),
    (4, "BBB", 0.003, 0.75), (5, "BB+", 0.007, 1.0), (6, "BB", 0.015, 1.0), (7, "B", 0.04, 1.5),
    (8, "CCC", 0.11, 1.5), (9, "CC", 0.25, 1.5), (10, "D", 1.0, 1.5)]
COLLATERAL_TYPES = [
    ("residential_property", 0.2, 1095), ("commercial_property", 0.4, 365),
    ("equipment", 0.5, 730), ("receivables", 0.4, 180), ("securities", 0.15, 90), ("cash", 0, 365)]
GIVEN_NAMES = ["Alma", "Boris", "Carmen", "Dario", "Eva", "Felix", "Gita", "Henrik", "Irene",
               "Jakub", "Karin", "Leon", "Marta", "Nils", "Olga", "Pavel"]
SURNAMES = ["Albrecht", "Berg", "Conti", "Duarte", "Engel", "Fontaine", "Gruber", "Haas", "Ilic",
            "Jensen", "Keller", "Laurent", "Moreno", "Nagy", "Olsen", "Petrov", "Rossi", "Silva"]

MACROS = """
CREATE MACRO clamp_value(value, minimum, maximum) AS least(greatest(value, minimum), maximum);
CREATE MACRO compute_counterparty_id(party_index) AS
    20000000 + (party_index * 5915587 + 1009) % 16777213;
CREATE MACRO is_firm(party_index) AS party_index % 3 = 0;
CREATE MACRO sample_size(party_index) AS
    pow(1 - sample_uniform('size', party_index), if(is_firm(party_index), -0.75e0, -0.25e0));
CREATE MACRO sample_grade(party_index) AS
    1 + sample_integer('grade_a', party_index, 5) + sample_integer('grade_b', party_index, 4);
-- Month indexes count from January 2025. The value 999 means that there is no default.
CREATE MACRO sample_default_month(party_index) AS
    if(sample_uniform('has_default', party_index) < 0.003e0 * pow(sample_grade(party_index), 2),
       sample_integer('default_month', party_index, 48) - 18, 999);
-- Banks recognize a default with different lags, and 15% of relationships remain performing.
CREATE MACRO sample_bank_default_month(bank, party_index) AS
    if(sample_uniform('is_recognized', party_index * 8 + bank) < 0.85e0,
       sample_default_month(party_index)
           + sample_integer('lag', party_index * 8 + bank, if(bank = 4, 7, 3)), 999);
CREATE MACRO sample_default_duration(party_index) AS
    if(sample_uniform('is_cured', party_index) < 0.3e0,
       4 + sample_integer('cure_month', party_index, 10), 999);
CREATE TABLE months AS
    SELECT range AS month_index,
        CAST(DATE '2025-01-01' + to_months(CAST(range AS INTEGER)) AS DATE) AS month_start,
        last_day(month_start) AS month_end
    FROM range(24);
"""


def list_slots(bank: int) -> list[int]:
    return [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]


def build_party_expression(bank: int, rank_column: str) -> str:
    """Return SQL that maps a borrower's rank within bank to its counterparty index."""
    slots = list_slots(bank)
    return (f"{rank_column} // {len(slots)} * {SLOT_COUNT}"
            f" + {slots}[1 + {rank_column} % {len(slots)}]")


def build_strided_source(stride: int) -> str:
    """Return a relation with one row_index for every stride indexes of source_rows."""
    return (f"(SELECT row_index // {stride} AS row_index FROM source_rows"
            f" WHERE source_rows.row_index % {stride} = 0)")


def build_counterparty_query(counterparty_count: int) -> str:
    """Every 51st counterparty is the ultimate parent of a group."""
    return f"""
        SELECT compute_counterparty_id(row_index) AS counterparty_id,
            if(is_firm(row_index),
               sample_element('surname', row_index, {SURNAMES})
                   || if(row_index % 51 = 0, ' Holding ', ' Company ') || row_index // 3,
               sample_element('given_name', row_index, {GIVEN_NAMES}) || ' '
                   || sample_element('surname', row_index, {SURNAMES})) AS name,
            CASE WHEN NOT is_firm(row_index) THEN 'household'
                 WHEN sample_size(row_index) > 10 THEN 'corporate'
                 WHEN sample_size(row_index) > 2 THEN 'sme' ELSE 'micro' END AS segment,
            CASE WHEN is_firm(row_index) THEN {[sector[0] for sector in SECTORS]}[
                1 + sample_zipf('sector', row_index, {len(SECTORS)}, 0.6)] END AS sector_code,
            {REGIONS}[1 + sample_zipf('region', row_index, {len(REGIONS)}, 0.6)] AS region,
            compute_counterparty_id(CASE
                WHEN row_index % 51 = 0 THEN row_index
                WHEN is_firm(row_index) AND sample_uniform('has_parent', row_index) < 0.35
                THEN 51 * sample_zipf('group', row_index, {counterparty_count // 51}, 0.6)
                END) AS group_id,
            CASE WHEN NOT is_firm(row_index) OR sample_uniform('is_rated', row_index) > 0.8
                 THEN NULL
                 WHEN 23 - sample_default_month(row_index)
                      BETWEEN 0 AND sample_default_duration(row_index) THEN 10
                 ELSE sample_grade(row_index) + sample_integer('office_grade', row_index, 2)
            END AS office_grade,
            CASE WHEN sample_uniform('has_income', row_index) < 0.93
                 THEN least(1e11, sample_size(row_index) * sample_lognormal(
                     'income', row_index, if(is_firm(row_index), 300000, 42000), 0.5))
            END AS annual_income,
            CASE WHEN sample_default_month(row_index) < 21
                      AND sample_uniform('has_filing', row_index) < 0.35
                 THEN DATE '2025-01-01' + CAST(30 * sample_default_month(row_index) AS INTEGER)
                     + sample_days('filing', row_index, 120) END AS insolvency_filed_on
        FROM source_rows
        WHERE row_index % 51 = 0 OR sample_uniform('is_registered', row_index) < 0.995"""


def build_facility_query(bank: int, borrower_count: int, source: str = "source_rows") -> str:
    return f"""
        WITH ranks AS (
            SELECT row_index AS facility_index, row_index * 8 + {bank} AS facility_key,
                if(row_index < {borrower_count}, row_index,
                   sample_zipf('borrower', row_index * 8 + {bank}, {borrower_count}, 0.8))
                    AS borrower_rank
            FROM {source}),
        borrowers AS (
            SELECT *, {build_party_expression(bank, "borrower_rank")} AS party_index FROM ranks),
        contracts AS (
            SELECT *, if(is_firm(party_index),
                sample_element('product', facility_key,
                    ['TERM', 'TERM', 'TERM', 'TERM', 'CRE', 'LEASE', 'LEASE', 'RCF', 'TRADE']),
                sample_element('product', facility_key, ['MORT', 'CONS', 'CONS', 'CONS', 'CARD']))
                AS product_code
            FROM borrowers),
        terms AS (
            SELECT *, product_code IN ('CARD', 'RCF', 'TRADE') AS is_revolving,
                365 * (4 + sample_days('term', facility_key, 7))
                    * CASE product_code WHEN 'MORT' THEN 3 WHEN 'CRE' THEN 2 ELSE 1 END AS term_days
            FROM contracts)
        SELECT *, {bank} AS bank_id, 100000000 + facility_index AS facility_id,
            compute_counterparty_id(party_index) AS counterparty_id,
            if(sample_uniform('is_euro', facility_key) < {0.75 if bank == 5 else 0.93}, 'EUR',
               sample_skewed_element('currency', facility_key, ['USD', 'CHF', 'GBP'])) AS currency,
            DATE '2026-12-31' - sample_days('age', facility_key, term_days + 700) AS originated_on,
            originated_on + term_days AS matures_on,
            round(clamp_value(sample_size(party_index) * sample_lognormal('amount', facility_key,
                CASE product_code WHEN 'MORT' THEN 140000 WHEN 'CONS' THEN 8000
                    WHEN 'CARD' THEN 3000 WHEN 'CRE' THEN 160000 ELSE 35000 END, 0.7),
                500, 2e9), -2) AS committed_amount,
            CASE product_code WHEN 'MORT' THEN 0.012 WHEN 'CARD' THEN 0.13 WHEN 'CONS' THEN 0.055
                ELSE 0.022 END + 0.003e0 * sample_grade(party_index)
                + 0.02 * sample_uniform('rate', facility_key) AS interest_rate,
            if(sample_uniform('rate_type', facility_key) < 0.3 + 0.05 * {bank}, 'floating', 'fixed')
                AS rate_type,
            sample_bank_default_month({bank}, party_index) AS default_month,
            sample_default_duration(party_index) AS default_duration,
            sample_uniform('utilization', facility_key) AS utilization,
            0.5 + sample_uniform('severity', facility_key) AS severity,
            sample_integer('stage2_month', facility_key, 150) - 12 AS stage2_month
        FROM terms"""


def build_facility_month_query(bank: int, borrower_count: int) -> str:
    return f"""
        SELECT *, month_index - default_month AS months_in_default,
            months_in_default BETWEEN 0 AND default_duration AS is_defaulted,
            sample_uniform('month', facility_key * {MONTH_COUNT} + month_index) AS noise
        FROM ({build_facility_query(bank, borrower_count, build_strided_source(MONTH_COUNT))})
        CROSS JOIN months
        WHERE least(month_end - originated_on, matures_on - month_end) >= 0"""


def build_exposure_query(bank: int, borrower_count: int) -> str:
    """Bank 4 has a lower provision rate for stage 3 than the other banks."""
    return f"""
        SELECT *, if(is_revolving, committed_amount - drawn_amount, 0) AS undrawn_amount,
            drawn_amount * least(1, severity * CASE stage WHEN 1 THEN 0.003e0 WHEN 2 THEN 0.045e0
                ELSE {0.2 if bank == 4 else 0.33} + 0.01e0 * months_in_default END) AS provision,
            stage > 1 AND months_in_default >= -6 AND facility_index % 3 = 0 AS is_forborne
        FROM (
            SELECT *, floor(100 * committed_amount * CASE
                    WHEN NOT is_revolving THEN (matures_on - month_end) / term_days
                    WHEN months_in_default BETWEEN -6 AND default_duration THEN 0.9 + 0.1 * noise
                    ELSE 0.8 * utilization + 0.2 * noise END) / 100 AS drawn_amount,
                CASE WHEN months_in_default BETWEEN -3 AND default_duration
                     THEN 91 + 30 * months_in_default + facility_index % 28
                     WHEN noise < 0.025e0 THEN 1 + CAST(noise * 1500 AS BIGINT)
                     ELSE 0 END AS days_past_due,
                CASE WHEN is_defaulted THEN 3
                     WHEN months_in_default BETWEEN -(facility_index % 14) AND default_duration + 6
                          OR month_index - stage2_month BETWEEN 0 AND 11 THEN 2
                     ELSE 1 END AS stage
            FROM ({build_facility_month_query(bank, borrower_count)}))"""


def build_instalment_query(bank: int, borrower_count: int) -> str:
    return f"""
        SELECT *, amount_due * paid_share AS amount_paid,
            CASE WHEN paid_share > 0
                 THEN due_on + if(noise < 0.06e0, CAST(noise * 750 AS INTEGER), 0) END AS paid_on
        FROM (
            SELECT *, month_start + CAST(facility_index % 28 AS INTEGER) AS due_on,
                committed_amount * (30 + interest_rate / 12 * (matures_on - month_end)) / term_days
                    AS amount_due,
                CASE WHEN months_in_default BETWEEN -3 AND default_duration
                     THEN if(noise < 0.25e0, 0.5e0, 0)
                     WHEN noise < 0.004e0 THEN 0 ELSE 1 END AS paid_share
            FROM ({build_facility_month_query(bank, borrower_count)})
            WHERE NOT is_revolving AND month_start - originated_on > 0)"""


def build_rating_query(bank: int) -> str:
    return f"""
        WITH borrowers AS (
            SELECT {build_party_expression(bank, "row_index")} AS party_index
            FROM {build_strided_source(QUARTER_COUNT)}),
        profiles AS (
            SELECT compute_counterparty_id(party_index) AS counterparty_id,
                party_index * 8 + {bank} AS pair_key,
                sample_grade(party_index) + 0.8 * sample_normal('grade_bias', pair_key)
                    + {-0.4 if bank == 4 else 0.4} AS initial_grade,
                0.05 * sample_normal('grade_trend', party_index) AS trend,
                0.7 + 0.6 * sample_uniform('pd', pair_key) AS pd_factor,
                sample_bank_default_month({bank}, party_index) AS default_month,
                sample_default_duration(party_index) AS default_duration
            FROM borrowers),
        grades AS (
            SELECT *, if(month_index - default_month BETWEEN 0 AND default_duration, 10,
                clamp_value(CAST(initial_grade + trend * month_index AS INTEGER), 1, 9)) AS grade
            FROM profiles CROSS JOIN months
            WHERE month_index % 3 = 2)
        SELECT *, {bank} AS bank_id, month_end AS quarter_end,
            if(grade = 10, 1, pd_factor * {[row[2] for row in RATING_SCALE]}[grade]) AS pd
        FROM grades"""


def build_collateral_query(bank: int, borrower_count: int) -> str:
    return f"""
        SELECT *, 1 + facility_index * 2 + item_index AS collateral_id,
            facility_key * 2 + item_index AS item_key,
            CASE WHEN item_index = 1
                 THEN sample_element('collateral_type', item_key, ['cash', 'securities'])
                 WHEN product_code = 'MORT' THEN 'residential_property'
                 WHEN product_code = 'CRE' THEN 'commercial_property'
                 WHEN product_code IN ('LEASE', 'CONS') THEN 'equipment'
                 ELSE sample_element('collateral_type', item_key,
                     ['receivables', 'equipment', 'commercial_property']) END AS collateral_type,
            least(1e10, committed_amount
                * sample_lognormal('value', item_key, if(item_index = 0, 1.2, 0.2), 0.3))
                AS market_value,
            greatest(originated_on, DATE '2026-12-31'
                - CAST(sample_zipf('valued', item_key, 1800, 0.6) AS INTEGER)) AS valued_on
        FROM ({build_facility_query(bank, borrower_count)})
        CROSS JOIN range(2) AS items(item_index)
        WHERE sample_uniform('is_secured', facility_key) * (1 + 4 * item_index)
            < CASE WHEN product_code IN ('MORT', 'CRE', 'LEASE') THEN 0.99
                   WHEN product_code = 'CARD' THEN 0 WHEN product_code = 'CONS' THEN 0.15
                   ELSE 0.5 END"""


def build_guarantee_query(bank: int, borrower_count: int, counterparty_count: int) -> str:
    """Guarantors are Zipf-distributed firms, or a fixed partner firm for reciprocal guarantees."""
    return f"""
        SELECT *, 1 + facility_index AS guarantee_id, matures_on AS expires_on,
            compute_counterparty_id(guarantor_index) AS guarantor_id,
            committed_amount * sample_element('cover', facility_key, [0.3, 0.5, 0.8, 1.0])
                AS guaranteed_amount
        FROM (
            SELECT *, 3 * if(
                is_firm(party_index) AND sample_uniform('is_partner', facility_key) < 0.2,
                xor(party_index // 3, 1),
                sample_zipf('guarantor', facility_key, {counterparty_count // 3}, 0.9))
                AS guarantor_index
            FROM ({build_facility_query(bank, borrower_count)})
            WHERE sample_uniform('is_guaranteed', facility_key)
                < if(is_firm(party_index), 0.3, 0.03))
        WHERE guarantor_index <> party_index AND guarantor_index < {counterparty_count}"""


def add_bank_tables(writer: DatasetWriter, bank: int, row_count: int, block_count: int) -> None:
    organization = f"bank{bank}"
    borrower_count = block_count * len(list_slots(bank))
    facility_count = round(row_count * BANK_SHARES[bank] / ROWS_PER_FACILITY)
    writer.add_rows(organization, "banks", [
        (bank, facility_count * (5500 + bank * 1700 % 2200), facility_count * 44000)])
    for table, query, index_count in [
        ("facilities", build_facility_query(bank, borrower_count), facility_count),
        ("exposures", build_exposure_query(bank, borrower_count), facility_count * MONTH_COUNT),
        ("instalments", build_instalment_query(bank, borrower_count), facility_count * MONTH_COUNT),
        ("internal_ratings", build_rating_query(bank), borrower_count * QUARTER_COUNT),
        ("collateral", build_collateral_query(bank, borrower_count), facility_count),
        ("guarantees", build_guarantee_query(bank, borrower_count, block_count * SLOT_COUNT),
         facility_count),
    ]:
        writer.add_query(organization, table, query, index_count)


def generate_dataset() -> None:
    parser = create_argument_parser(__doc__)
    arguments = parse_arguments(parser, MINIMUM_ROW_COUNT)
    if arguments.rows > MAXIMUM_ROW_COUNT:
        parser.error(f"--rows must be at most {MAXIMUM_ROW_COUNT}, got {arguments.rows}")
    block_count = round(arguments.rows / ROWS_PER_COUNTERPARTY / SLOT_COUNT)
    counterparty_count = block_count * SLOT_COUNT
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS)
    writer.add_rows("public", "sectors", SECTORS)
    writer.add_rows("public", "products", PRODUCTS)
    writer.add_rows("public", "rating_scale", RATING_SCALE)
    writer.add_rows("public", "collateral_types", COLLATERAL_TYPES)
    writer.add_query(
        "office", "counterparties", build_counterparty_query(counterparty_count),
        counterparty_count)
    for bank in BANK_SHARES:
        add_bank_tables(writer, bank, arguments.rows, block_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
