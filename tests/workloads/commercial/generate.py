#!/usr/bin/env python3
"""Generate the Parquet files of the commercial workload.

Companies are numbered in blocks of 50. The index within the block (the slot) determines a
company's banks, so each file can sample a bank's customers without reading another file.
"""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
ROWS_PER_COMPANY = 240
ROWS_PER_FACILITY = 23.2
GROUP_STRIDE = 19
BANK_SHARES = {1: 0.72, 2: 0.095, 3: 0.075, 4: 0.055, 5: 0.035, 6: 0.02}
SLOT_BANKS: list[tuple[int, ...]] = [
    *[(1,)] * 25, *[(1, 2)] * 4, *[(1, 3)] * 3, *[(1, 4)] * 2, (1, 5), (1, 6), (2,), (2,), (3,),
    (4,), (5,), (6,), (2, 3), (4, 5), (1, 2, 3), (1, 2, 4), (1, 3, 5), (1, 4, 6), (1, 2, 3, 6)]
random.Random(0).shuffle(SLOT_BANKS)
SLOT_BANKS.insert(0, tuple(BANK_SHARES))

SECTORS = [
    ("G46", "Wholesale", "Trade", 2.0), ("F41", "Construction", "Property", 3.5),
    ("L68", "Real estate", "Property", 3.2), ("G47", "Retail", "Trade", 2.4),
    ("C28", "Machinery", "Manufacturing", 2.1), ("I56", "Restaurants", "Services", 3.0),
    ("H49", "Road freight", "Transport", 2.3), ("C10", "Food", "Manufacturing", 1.4),
    ("A01", "Agriculture", "Primary", 1.7), ("J62", "Software", "Services", 1.6),
    ("Q86", "Health care", "Services", 1.2), ("C29", "Vehicles", "Manufacturing", 2.8),
    ("D35", "Power", "Primary", 1.5), ("H50", "Shipping", "Transport", 3.3)]
COUNTRIES = [
    ("DE", "Germany", 0), ("FR", "France", 0), ("NL", "Netherlands", 0), ("IT", "Italy", 0),
    ("PL", "Poland", 1), ("US", "United States", 0), ("CN", "China", 2), ("IN", "India", 3),
    ("BR", "Brazil", 4), ("TR", "Turkey", 5), ("EG", "Egypt", 6), ("AR", "Argentina", 7)]
COLLATERAL_TYPES = [
    ("property", 0.3, 1095), ("receivables", 0.4, 180), ("equipment", 0.5, 730),
    ("inventory", 0.6, 365), ("securities", 0.2, 90), ("cash", 0.0, 365)]
RATING_SCALE = [
    (grade, ["strong", "satisfactory", "weak", "watchlist"][(grade - 1) // 3],
     round(0.1 + 0.12 * grade, 2)) for grade in range(1, 13)]

MACROS = """
CREATE MACRO clamp_value(value, minimum, maximum) AS least(greatest(value, minimum), maximum);
CREATE MACRO round_amount(value, unit) AS CAST(value / unit AS BIGINT) * unit;
CREATE MACRO format_company_id(company_index) AS
    'CR' || (100000000 + (CAST(company_index AS BIGINT) * 48271 + 7919) % 899999963);
CREATE MACRO format_name(company_index) AS
    sample_element('name', company_index, ['Adler', 'Borealis', 'Castell', 'Delmar', 'Elbe',
        'Fontaine', 'Gerlach', 'Helios', 'Ionic', 'Jansen']) || ' ' || company_index // 3;
CREATE MACRO sample_size(company_index) AS
    least(400, pow(1 - sample_uniform('size', company_index), -0.7e0));
CREATE MACRO sample_risk(company_index) AS sample_uniform('risk', company_index);
-- Month index 0 is December 2025.
CREATE MACRO get_month_end(month_index) AS
    make_date(2016 + (month_index + 120) // 12, (month_index + 120) % 12 + 1, 1) - 1;
-- Returns 1000 for a company that is never distressed.
CREATE MACRO sample_distress_month(company_index) AS
    if(sample_uniform('distress', company_index) < 0.015 + 0.3 * pow(sample_risk(company_index), 4),
       sample_integer('distress_month', company_index, 24) - 11, 1000);
"""


def build_company_query(company_count: int) -> str:
    """Return the registered companies. Each multiple of GROUP_STRIDE is a group's parent."""
    return f"""
        SELECT row_index, format_company_id(row_index) AS company_id,
            format_name(row_index) || sample_element('form', row_index,
                [' GmbH', ' Trading SA', ' BV', ' Industries AG']) AS company_name,
            {[row[0] for row in SECTORS]}[1 + sample_zipf('sector', row_index, {len(SECTORS)}, 0.6)]
                AS sector_code,
            sample_skewed_element('country', row_index, {[row[0] for row in COUNTRIES[:6]]})
                AS country_code,
            sample_size(row_index) * pow({company_count} / (row_index + 1), 0.7) AS size_factor,
            CASE WHEN size_factor > 50 THEN 'large' WHEN size_factor > 14 THEN 'medium'
                 WHEN size_factor > 4 THEN 'small' ELSE 'micro' END AS size_class,
            2022 - sample_zipf('founded', row_index, 100, 0.6) AS founded_year,
            1 + CASE WHEN row_index % {GROUP_STRIDE} = 0 THEN row_index // {GROUP_STRIDE}
                     WHEN sample_uniform('has_group', row_index) < 0.3
                     THEN sample_zipf('group', row_index, {company_count // GROUP_STRIDE}, 0.7)
                END AS group_id
        FROM source_rows WHERE row_index % {GROUP_STRIDE} = 0 OR row_index % 101 <> 43"""


def add_office_tables(writer: DatasetWriter, company_count: int) -> None:
    companies = build_company_query(company_count)
    queries = {
        "companies": companies,
        "company_groups": f"""
            SELECT group_id, format_name(row_index) || ' Group' AS group_name,
                company_id AS parent_id, sample_skewed_element('ownership', row_index,
                    ['family', 'listed', 'private_equity', 'state']) AS ownership_type
            FROM ({companies}) WHERE row_index % {GROUP_STRIDE} = 0""",
        "financial_statements": f"""
            SELECT company_id, fiscal_year, row_index * 4 + fiscal_year AS statement_key,
                round_amount(least(2e11, size_factor
                    * sample_lognormal('revenue', statement_key, 500000, 0.2)), 1000) AS revenue,
                round_amount(revenue * (0.25 * sample_uniform('ebitda', statement_key) - 0.03),
                    1000) AS ebitda,
                round_amount(revenue * (0.1 + 0.7 * sample_uniform('debt', statement_key)), 1000)
                    AS reported_bank_debt
            FROM (SELECT *, unnest([2023, 2024, 2025]) AS fiscal_year FROM ({companies}))
            WHERE sample_uniform('is_filed', row_index * 4 + fiscal_year) < 0.9""",
        "insolvencies": f"""
            SELECT company_id, get_month_end(sample_distress_month(row_index))
                    + sample_days('filing', row_index, 150) AS filed_on,
                sample_element('proceeding', row_index, ['liquidation', 'restructuring'])
                    AS proceeding
            FROM ({companies})
            WHERE filed_on <= DATE '2026-12-31' AND sample_uniform('files', row_index) < 0.6""",
    }
    for table, query in queries.items():
        writer.add_query("office", table, query, company_count)


def build_facility_query(bank: int, customer_count: int, stride: int = 1) -> str:
    """Return one facility per stride indexes; those beyond customer_count have Zipf borrowers."""
    return f"""
        SELECT *, {bank} AS bank_id, format_company_id(company_index) AS company_id,
            sample_skewed_element('product', facility_key,
                ['term_loan', 'revolver', 'overdraft', 'leasing', 'factoring', 'project']) AS product,
            if(sample_uniform('is_euro', facility_key) < 0.85, 'EUR',
               sample_skewed_element('currency', facility_key, ['USD', 'GBP', 'CHF'])) AS currency,
            get_month_end(first_month) - day_offset AS signed_on,
            get_month_end(last_month) - day_offset AS matures_on,
            sample_uniform('floating', facility_key) < {0.4 + 0.04 * bank} AS is_floating,
            round_amount(60 + 300 * sample_risk(company_index)
                + 200 * sample_uniform('margin', facility_key), 5) AS margin_bps,
            if(distress_month > first_month
                   AND sample_uniform('recognition', company_index * 8 + {bank}) < 0.8,
               distress_month + sample_integer('delay', company_index * 8 + {bank}, 4), 1000)
                AS default_month
        FROM (
            SELECT *, find_company_{bank}(customer_rank) AS company_index,
                12 - sample_integer('signed', facility_key, 60) AS first_month,
                13 + sample_integer('maturity', facility_key, 84) AS last_month,
                sample_days('day', facility_key, 28) AS day_offset,
                sample_distress_month(company_index) AS distress_month,
                round_amount(clamp_value(sample_size(company_index)
                    * sample_lognormal('limit', facility_key, 40000, 1.0), 5000, 2e9), 5000)
                    AS limit_amount
            FROM (
                SELECT row_index // {stride} + 1 AS facility_id,
                    facility_id * 8 + {bank} AS facility_key,
                    if(facility_id <= {customer_count}, facility_id - 1,
                       sample_zipf('borrower', facility_key, {customer_count}, 0.75)) AS customer_rank
                FROM source_rows WHERE row_index % {stride} = 0))"""


def add_facility_tables(
        writer: DatasetWriter, bank: int, customer_count: int, facility_count: int) -> None:
    organization = f"bank{bank}"
    facilities = build_facility_query(bank, customer_count)
    writer.add_query(organization, "facilities", facilities, facility_count)
    writer.add_query(organization, "exposures", f"""
        SELECT *, get_month_end(month_index) AS month_end,
            round_amount(limit_amount * CASE WHEN month_index >= default_month - 2 THEN 0.95e0
                WHEN product = 'revolver' OR product = 'overdraft'
                THEN sample_uniform('usage', facility_key * 8 + (month_index + day_offset % 3) // 3)
                ELSE 1 - (month_index - first_month) / (last_month - first_month) END, 500) AS drawn,
            if(product = 'revolver' OR product = 'overdraft', limit_amount - drawn, 0) AS undrawn,
            CASE WHEN month_index >= default_month THEN 3
                 WHEN month_index >= default_month - 4 OR sample_uniform('stage', facility_key * 4
                     + month_index // 5) < 0.15 * sample_risk(company_index) THEN 2
                 ELSE 1 END AS stage,
            round_amount(drawn * [0.004e0, 0.05e0, {0.52 - 0.03 * bank}][stage], 100) AS allowance,
            greatest(0, 30 * (month_index - default_month + 3) + day_offset) AS days_past_due
        FROM (SELECT *, unnest(range(13)) AS month_index
              FROM ({build_facility_query(bank, customer_count, 13)}))
        WHERE month_index >= first_month""", 13 * facility_count)
    writer.add_query(organization, "collateral", f"""
        SELECT *, facility_id * 2 + asset_index AS collateral_id,
            facility_key * 2 + asset_index AS asset_key,
            sample_skewed_element('asset', asset_key, {[row[0] for row in COLLATERAL_TYPES]})
                AS collateral_type,
            round_amount(limit_amount * (0.2 + 1.3 * sample_uniform('value', asset_key)), 1000)
                AS appraised_value,
            DATE '2026-12-31' - CAST(sample_zipf('appraisal', asset_key, 1800, 0.5) AS INTEGER)
                AS appraised_on
        FROM (SELECT *, unnest(range(sample_integer('asset_count', facility_key, 3))) AS asset_index
              FROM ({facilities}))""", facility_count)
    writer.add_query(organization, "guarantees", f"""
        SELECT *, sample_skewed_element('guarantor_type', facility_key,
                ['corporate', 'personal', 'state', 'export_agency']) AS guarantor_type,
            CASE WHEN guarantor_type = 'corporate' THEN format_company_id(
                if(guarantor_index = company_index, company_index + 1, guarantor_index))
            END AS guarantor_id,
            limit_amount * sample_element('cover', facility_key, [0.5, 0.8, 1.0]) AS guaranteed_amount
        FROM (SELECT *, sample_parent(if(sample_uniform('is_parent', facility_key) < 0.7,
                  company_index, -facility_key)) AS guarantor_index FROM ({facilities}))
        WHERE sample_uniform('is_guaranteed', facility_key) < 0.25""", facility_count)
    writer.add_query(organization, "covenant_tests", f"""
        SELECT *, ['leverage', 'interest_cover', 'current_ratio'][1 + test_index // 4]
                AS covenant_type,
            get_month_end(3 + 3 * (test_index % 4)) AS tested_on,
            [3.5, 2.0, 1.0][1 + test_index // 4] + 0.5 * sample_integer('threshold', facility_key, 3)
                AS threshold,
            0.2e0 - 0.3 * sample_risk(company_index)
                + 0.5 * sample_uniform('headroom', company_index * 12 + test_index)
                - if(distress_month <= 9 + 3 * (test_index % 4), 0.2, 0) AS headroom,
            round(threshold * (1 + if(test_index < 4, -headroom, headroom)), 1) AS measured_value,
            CASE WHEN if(test_index < 4, measured_value <= threshold, measured_value >= threshold)
                 THEN 'passed'
                 WHEN sample_uniform('waiver', facility_key * 12 + test_index) < {0.3 + 0.05 * bank}
                 THEN 'waived' ELSE 'breached' END AS outcome
        FROM (SELECT *, unnest(range(4 + 4 * sample_integer('covenant_count', facility_key, 3)))
                  AS test_index
              FROM ({build_facility_query(bank, customer_count, 3)})
              WHERE sample_uniform('has_covenants', facility_key) < 0.375)""", 3 * facility_count)
    defaults = f"""
        SELECT *, get_month_end(default_month) - day_offset AS defaulted_on,
            sample_skewed_element('reason', facility_key,
                ['past_due', 'unlikely_to_pay', 'restructuring']) AS reason,
            round_amount(limit_amount * 0.95e0, 500) AS exposure_at_default
        FROM ({facilities}) WHERE default_month <= 12"""
    writer.add_query(organization, "default_events", defaults, facility_count)
    writer.add_query(organization, "recoveries", f"""
        SELECT *, facility_key * 8 + payment_index AS payment_key,
            defaulted_on + CAST(1 + 60 * payment_index AS INTEGER)
                + sample_days('receipt', payment_key, 60) AS received_on,
            sample_skewed_element('source', payment_key,
                ['borrower', 'collateral', 'guarantor', 'debt_sale']) AS recovery_source,
            round_amount(exposure_at_default * (0.01 + 0.15 * sample_uniform('paid', payment_key)),
                10) AS amount,
            round_amount(amount * 0.1 * sample_uniform('cost', payment_key), 10) AS workout_cost
        FROM (SELECT *, unnest(range(sample_integer('payment_count', facility_key, 8)))
                  AS payment_index FROM ({defaults}))
        WHERE received_on <= DATE '2026-12-31'""", facility_count)


def add_customer_tables(
        writer: DatasetWriter, bank: int, customer_count: int, facility_count: int) -> None:
    organization = f"bank{bank}"
    writer.add_query(organization, "ratings", f"""
        SELECT {bank} AS bank_id, format_company_id(company_index) AS company_id,
            get_month_end(3 * quarter_index) AS rated_on,
            clamp_value(CAST(9 * sample_risk(company_index)
                + 3.5 * sample_uniform('grade', company_index * 8 + {bank})
                + quarter_index * (0.05 + 0.3 * sample_normal('trend', company_index)) AS INTEGER),
                1, 12) AS grade,
            {0.00052 - 0.00003 * bank} * pow(1.7, grade) AS pd
        FROM (SELECT find_company_{bank}((row_index // 5)) AS company_index,
                  row_index % 5 AS quarter_index FROM source_rows)""", 5 * customer_count)
    writer.add_query(organization, "trade_instruments", f"""
        SELECT {bank} AS bank_id, row_index + 1 AS instrument_id,
            format_company_id(find_company_{bank}(customer_rank)) AS company_id,
            CASE WHEN sample_uniform('is_registered', instrument_key) < 0.3
                 THEN nullif(format_company_id(sample_beneficiary(instrument_key)), company_id)
            END AS beneficiary_id,
            sample_skewed_element('instrument', instrument_key, ['letter_of_credit',
                'performance_bond', 'standby', 'advance_payment', 'bid_bond']) AS instrument_type,
            sample_skewed_element('partner', instrument_key, {[row[0] for row in COUNTRIES]})
                AS partner_country,
            DATE '2026-01-01' + CAST(row_index * 365 // {3 * facility_count} AS INTEGER) AS issued_on,
            sample_element('tenor', instrument_key, [30, 60, 90, 180, 360, 720]) AS tenor_days,
            round_amount(clamp_value(sample_lognormal('face', instrument_key, 20000, 1.2),
                1000, 2e9), 1000) AS face_amount,
            sample_uniform('is_called', instrument_key) < 0.015 AS is_called
        FROM (SELECT row_index, row_index * 8 + {bank} AS instrument_key,
                  sample_zipf('applicant', instrument_key, {customer_count // 3}, 0.8) AS customer_rank
              FROM source_rows)""", 3 * facility_count)
    writer.add_query(organization, "hedge_valuations", f"""
        SELECT {bank} AS bank_id, trade_id, get_month_end(7 + row_index % 6) AS month_end,
            format_company_id(find_company_{bank}(customer_rank)) AS company_id,
            sample_skewed_element('hedge', trade_key,
                ['rate_swap', 'fx_forward', 'rate_cap', 'fx_option', 'commodity_swap']) AS hedge_type,
            round_amount(clamp_value(sample_lognormal('notional', trade_key, 80000, 1.1),
                10000, 2e9), 10000) AS notional,
            round_amount(notional * (0.02 * (sample_uniform('drift', trade_key) - 0.5)
                * (4 + row_index % 6)), 100) AS market_value
        FROM (SELECT row_index, row_index // 6 + 1 AS trade_id, trade_id * 8 + {bank} AS trade_key,
                  sample_zipf('hedger', trade_key, {customer_count // 4}, 0.8) AS customer_rank
              FROM source_rows)""", 6 * (facility_count // 3))


def generate_dataset() -> None:
    arguments = parse_arguments(create_argument_parser(__doc__), MINIMUM_ROW_COUNT)
    block_count = round(arguments.rows / ROWS_PER_COMPANY / len(SLOT_BANKS))
    company_count = block_count * len(SLOT_BANKS)
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS + f"""
        CREATE MACRO sample_parent(row_key) AS
            {GROUP_STRIDE} * sample_zipf('group', row_key, {company_count // GROUP_STRIDE}, 0.7);
        CREATE MACRO sample_beneficiary(row_key) AS
            sample_zipf('beneficiary', row_key, {company_count}, 0.7);""")
    writer.add_rows("public", "sectors", SECTORS)
    writer.add_rows("public", "countries", COUNTRIES)
    writer.add_rows("public", "rating_scale", RATING_SCALE)
    writer.add_rows("public", "collateral_types", COLLATERAL_TYPES)
    add_office_tables(writer, company_count)
    for bank, share in BANK_SHARES.items():
        slots = [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]
        writer.connection.execute(f"""
            CREATE MACRO find_company_{bank}(customer_rank) AS
                customer_rank // {len(slots)} * {len(SLOT_BANKS)}
                + {slots}[1 + customer_rank % {len(slots)}]""")
        facility_count = round(arguments.rows * share / ROWS_PER_FACILITY)
        writer.add_rows(f"bank{bank}", "banks", [(bank, facility_count * (14_000 + 700 * bank))])
        add_facility_tables(writer, bank, block_count * len(slots), facility_count)
        add_customer_tables(writer, bank, block_count * len(slots), facility_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
