#!/usr/bin/env python3
"""Generate the Parquet files of the households workload.

Persons are numbered in blocks of 100. The index within the block (the slot) determines a
person's banks, so each file is independent. Month indexes are relative to January 2025.
"""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from generation import DatasetWriter, create_argument_parser, parse_arguments  # noqa: E402

MINIMUM_ROW_COUNT = 240_000
# With the per-customer tables and the registers, bank1 holds 70% of all rows.
BANK_SHARES = {1: 0.727, 2: 0.09, 3: 0.07, 4: 0.05, 5: 0.038, 6: 0.025}
SLOT_BANKS: list[tuple[int, ...]] = (
    [(1,)] * 58 + [(2,)] * 4 + [(3,)] * 3 + [(4,)] * 2 + [(5,), (6,)]
    + [(1, 2)] * 7 + [(1, 3)] * 6 + [(1, 4)] * 4 + [(1, 5)] * 3 + [(1, 6)] * 2 + [(2, 3), (4, 5)]
    + [(1, 2, 3), (1, 2, 4), (1, 3, 5), (1, 4, 6), (2, 5, 6), (1, 2, 3, 6), tuple(BANK_SHARES)])
random.Random(5).shuffle(SLOT_BANKS)
SLOT_COUNT = len(SLOT_BANKS)

PRODUCTS = [
    ("personal", "consumer", 0.55), ("point_of_sale", "consumer", 0.65), ("car", "consumer", 0.4),
    ("student", "consumer", 0.45), ("mortgage", "housing", 0.25),
]
PRODUCT_CODES = [row[0] for row in PRODUCTS]
PROVINCES = ["Capital", "Coast", "Central", "North", "East", "South", "West", "Uplands"]
DISTRICT_COUNT = 96
SCENARIO_PRICE_CHANGES = {"baseline": 0.02, "adverse": -0.18, "severe": -0.35}
GIVEN_NAMES = ["Anna", "Bruno", "Clara", "David", "Elif", "Femke", "Goran", "Hanna", "Ivan",
               "Julia", "Karim", "Lena", "Marco", "Nora", "Oskar", "Paula"]
FAMILY_NAMES = ["Andersen", "Bauer", "Costa", "Dubois", "Eriksson", "Fischer", "Garcia", "Horvat",
                "Jansen", "Kowalski", "Lambert", "Moreau", "Novak", "Petrov", "Rossi", "Yilmaz"]

MACROS = f"""
-- Injective, because the multiplier is coprime to the modulus.
CREATE MACRO format_person_id(person_index) AS
    10000000000 + (CAST(person_index AS BIGINT) * 2654435761 + 977) % 90000000000;
CREATE MACRO format_title_number(property_index) AS
    'TN' || lpad(CAST(property_index * 37 + 11 AS VARCHAR), 10, '0');
CREATE MACRO compute_month_start(month_index) AS
    CAST(DATE '2025-01-01' + to_months(CAST(month_index AS INTEGER)) AS DATE);
-- A score in [0, 1) that correlates a person's arrears, scores and rejections across banks.
CREATE MACRO sample_risk(person_index) AS sample_uniform('risk', person_index);
CREATE MACRO sample_income(person_index) AS
    least(2e6, sample_lognormal('income', person_index, 46000, 0.55));
CREATE MACRO sample_property_value(property_index) AS
    least(8e6, sample_income(property_index) * (3 + 5 * sample_uniform('value', property_index)));
CREATE MACRO find_household(person_index) AS
    person_index // 10 * 6 + [0, 0, 1, 2, 2, 3, 4, 4, 4, 5][1 + person_index % 10];
CREATE MACRO sample_district(person_index) AS
    1 + sample_zipf('district', find_household(person_index), {DISTRICT_COUNT}, 0.7);
"""


def build_loan_query(bank: int, customer_count: int, person_count: int, stride: int = 1) -> str:
    """Return one loan per stride indexes. Loans beyond customer_count have Zipf borrowers."""
    return f"""
        SELECT *, {bank} AS bank_id, loan_index + 1 AS loan_id,
            format_person_id(person_index) AS person_id,
            sample_skewed_element('channel', loan_key, ['branch', 'online', 'broker']) AS channel,
            23 - sample_integer('origination', loan_key, if(is_mortgage, 150, 64)) AS first_month,
            sample_days('due_day', loan_key, 28) AS due_day,
            compute_month_start(first_month) + due_day AS origination_date,
            if(is_mortgage, 240, 48) + 12 * sample_integer('term', loan_key, 7) AS term_months,
            100 * ceil(if(is_mortgage,
                appraised_value * (0.4 + 0.62 * sample_uniform('loan_to_value', loan_key)),
                least(150000, sample_lognormal('amount', loan_key, 5000, 0.9))) / 100)
                AS original_amount,
            if(is_mortgage, 0.015, 0.05) * (1 + sample_risk(person_index)
                + sample_uniform('rate', loan_key)) AS annual_rate,
            round(original_amount * (1 / term_months + annual_rate / 20), 2) AS amount_due,
            if(sample_uniform('has_arrears', loan_key)
                   < 0.02 + {0.5 + 0.04 * bank} * pow(sample_risk(person_index), 4),
               greatest(first_month + 2, sample_integer('distress', person_index, 32) - 8
                   + sample_integer('arrears_delay', loan_key, 5)), 1000) AS arrears_month,
            arrears_month + 1 + sample_integer('cure', loan_key, 20) AS cure_month
        FROM (
            SELECT *, find_person_{bank}(customer_rank) AS person_index,
                sample_uniform('is_mortgage', loan_key) < if(is_first_loan, 0.45, 0.04)
                    AS is_mortgage,
                if(is_mortgage, 'mortgage',
                   sample_skewed_element('product', loan_key, {PRODUCT_CODES[:-1]})) AS product,
                if(is_first_loan AND ({bank} = 1 OR sample_uniform('is_residence', loan_key) < 0.4),
                   person_index,
                   {person_count} + sample_integer('property', loan_key, {person_count}))
                    AS property_index,
                round(sample_property_value(property_index)
                    * (0.75 + 0.35 * sample_uniform('appraisal', loan_key)), -3) AS appraised_value
            FROM (
                SELECT row_index // {stride} AS loan_index, loan_index * 8 + {bank} AS loan_key,
                    loan_index < {customer_count} AS is_first_loan,
                    if(is_first_loan, loan_index,
                       sample_zipf('borrower', loan_key, {customer_count}, 0.5)) AS customer_rank
                FROM source_rows WHERE row_index % {stride} = 0))"""


def build_mortgage_query(loan_query: str) -> str:
    return f"""
        SELECT *, format_title_number(property_index) AS title_number,
            if(sample_uniform('is_joint', loan_key) < 0.4,
               format_person_id(xor(person_index, 1)), NULL) AS co_borrower_id,
            if(is_first_loan, sample_element('occupancy', loan_key, ['first_time_buyer', 'mover']),
               'buy_to_let') AS occupancy,
            if(sample_uniform('is_fixed', loan_key) < 0.7,
               DATE '2027-01-01' + sample_days('reset', loan_key, 2500), NULL) AS rate_reset_date
        FROM ({loan_query}) WHERE is_mortgage"""


def build_monthly_query(bank: int, loan_query: str) -> str:
    """Return the snapshot and installment columns of each active loan and month."""
    return f"""
        SELECT *, last_day(compute_month_start(month_index)) AS period_end,
            compute_month_start(month_index) + due_day AS due_date,
            if(month_index >= arrears_month AND month_index < cure_month,
               month_index - arrears_month + 1, 0) AS missed_count,
            greatest(0, 30 * missed_count - due_day) AS days_past_due,
            missed_count * amount_due AS arrears_amount,
            original_amount * (1 - (month_index - first_month - missed_count) / term_months)
                AS balance,
            CASE WHEN days_past_due > 90 THEN 3
                 WHEN month_index BETWEEN arrears_month + 1 - loan_index % 5 AND cure_month + 3
                     OR sample_uniform('watch', loan_key * 4 + month_index // 6) < 0.04 THEN 2
                 ELSE 1 END AS stage,
            balance * [0.008e0, 0.08e0, {0.66 - 0.03 * bank:.2f}e0][stage]
                * if(is_mortgage, 0.4, 1) * (0.6 + 0.8 * sample_uniform('coverage', loan_key))
                AS provision,
            CASE missed_count WHEN 0 THEN amount_due WHEN 1 THEN amount_due / 4 ELSE 0 END
                AS amount_paid,
            if(missed_count <= 1, least(DATE '2026-12-31', due_date + greatest(0,
               sample_days('delay', loan_key * 24 + month_index, 200) - 185)), NULL) AS paid_date,
            sample_skewed_element('method', loan_key, ['direct_debit', 'transfer', 'payroll'])
                AS payment_method
        FROM (
            SELECT *, unnest(range(greatest(0, first_month), least(24, first_month + term_months)))
                AS month_index
            FROM ({loan_query}))"""


def build_forbearance_query(loan_query: str) -> str:
    return f"""
        SELECT *, if(arrears_month < 1000, arrears_month + 1,
                     first_month + 1 + sample_integer('grant', loan_key, 60))
                + 7 * measure_index AS grant_month,
            compute_month_start(grant_month) + due_day AS grant_date,
            sample_skewed_element('measure', loan_key * 2 + measure_index,
                ['payment_deferral', 'term_extension', 'interest_only', 'rate_reduction'])
                AS measure,
            sample_element('duration', loan_key, [3, 6, 12, 24]) AS duration_months,
            original_amount * (1 - (grant_month - first_month) / term_months) AS forborne_amount
        FROM (
            SELECT *, unnest(range(sample_integer('measure_count', loan_key, 3))) AS measure_index
            FROM ({loan_query})
            WHERE arrears_month < 1000 OR sample_uniform('is_preventive', loan_key) < 0.05)
        WHERE grant_month BETWEEN 0 AND 23 AND grant_month < first_month + term_months"""


def build_application_query(bank: int, customer_count: int, person_count: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, row_index + 1 AS application_id,
            format_person_id(person_index) AS person_id,
            DATE '2026-01-01' + (sample_days('season', person_index, 365)
                + sample_days('applied', row_key, 150)) % 365 AS application_date,
            sample_skewed_element('requested_product', row_key, {PRODUCT_CODES}) AS product,
            100 * ceil(least(5e6, sample_lognormal('requested', row_key,
                if(product = 'mortgage', 200000, 6000), 0.7)) / 100) AS requested_amount,
            round(sample_income(person_index)
                * (0.95 + 0.7 * pow(sample_uniform('declared', row_key), 6)), -2)
                AS declared_income,
            if(sample_uniform('is_rejected', row_key) < 0.6 * sample_risk(person_index), 'rejected',
               sample_skewed_element('decision', row_key, ['approved', 'withdrawn'])) AS decision
        FROM (
            SELECT *, if(sample_uniform('is_customer', row_key) < 0.75,
                find_person_{bank}(customer_rank),
                sample_integer('prospect', row_key, {person_count})) AS person_index
            FROM (
                SELECT row_index, row_index * 8 + {bank} AS row_key,
                    sample_zipf('applicant', row_key, {customer_count}, 0.4) AS customer_rank
                FROM source_rows))"""


def build_revolving_query(bank: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, format_person_id(person_index) AS person_id,
            last_day(compute_month_start(12 + row_index % 12)) AS period_end,
            500 * ceil(sample_income(person_index)
                * (0.03 + 0.2 * sample_uniform('limit', person_index * 8 + {bank})) / 500)
                AS credit_limit,
            credit_limit * least(1.05, greatest(0, sample_risk(person_index) - 0.25
                + 0.5 * sample_uniform('usage', row_index * 8 + {bank}))) AS used_amount,
            used_amount * 0.014 + if(used_amount > credit_limit, 25, 0) AS interest_and_fees
        FROM (
            SELECT row_index, find_person_{bank}((row_index // 12)) AS person_index
            FROM source_rows)"""


def build_score_query(bank: int) -> str:
    return f"""
        SELECT {bank} AS bank_id, format_person_id(person_index) AS person_id,
            last_day(compute_month_start(14 + 3 * (row_index % 4))) AS score_date,
            {740 + 5 * bank} - 420 * sample_risk(person_index)
                + sample_integer('score', row_index * 8 + {bank}, 130) AS score
        FROM (
            SELECT row_index, find_person_{bank}((row_index // 4)) AS person_index
            FROM source_rows)"""


def add_public_tables(writer: DatasetWriter) -> None:
    writer.add_rows("public", "products", PRODUCTS)
    writer.add_rows("public", "districts", [
        (index + 1, f"District {index + 1:02d}", PROVINCES[index % len(PROVINCES)],
         (30 + index * 37 % 90) / 1000) for index in range(DISTRICT_COUNT)])
    writer.add_rows("public", "house_price_scenarios", [
        (scenario, province, round(price_change * (1.2 - 0.06 * index), 2))
        for scenario, price_change in SCENARIO_PRICE_CHANGES.items()
        for index, province in enumerate(PROVINCES)])


def add_office_tables(writer: DatasetWriter, person_count: int) -> None:
    employer_count = person_count // 25
    writer.add_query("office", "persons", f"""
        SELECT format_person_id(row_index) AS person_id,
            sample_element('given_name', row_index, {GIVEN_NAMES}) || ' '
                || chr(65 + sample_days('initial', row_index, 26)) || '. '
                || sample_element('family_name', row_index, {FAMILY_NAMES}) AS full_name,
            find_household(row_index) + 1 AS household_id,
            1950 + sample_integer('birth', row_index, 52) AS birth_year,
            sample_district(row_index) AS district_code,
            if(birth_year < 1960, 'retired', sample_skewed_element('employment', row_index,
               ['permanent', 'temporary', 'self_employed', 'unemployed'])) AS employment,
            if(employment IN ('permanent', 'temporary'),
               1 + sample_zipf('employer', row_index, {employer_count}, 0.9), NULL) AS employer_id
        FROM source_rows WHERE row_index % 97 <> 41""", person_count)
    writer.add_query("office", "employers", f"""
        SELECT row_index + 1 AS employer_id,
            sample_element('employer_name', row_index, {FAMILY_NAMES}) || ' ' || employer_id
                || ' Ltd' AS employer_name,
            sample_skewed_element('industry', row_index, ['services', 'retail', 'manufacturing',
                'construction', 'health', 'government']) AS industry
        FROM source_rows""", employer_count)
    writer.add_query("office", "tax_returns", """
        SELECT format_person_id((row_index // 2)) AS person_id, 2024 + row_index % 2 AS tax_year,
            round(sample_income((row_index // 2))
                * (0.75 + 0.45 * sample_uniform('annual_income', row_index))) AS gross_income
        FROM source_rows WHERE sample_uniform('has_filed', row_index) < 0.93""", 2 * person_count)
    writer.add_query("office", "properties", """
        SELECT format_title_number(row_index) AS title_number,
            sample_district(row_index) AS district_code,
            sample_skewed_element('dwelling', row_index, ['apartment', 'terraced', 'detached'])
                AS dwelling_type,
            round(sample_property_value(row_index), -3) AS current_value
        FROM source_rows""", 2 * person_count)
    writer.add_query("office", "insolvencies", """
        SELECT format_person_id(row_index) AS person_id,
            DATE '2025-01-01' + sample_days('filing', row_index, 730) AS filing_date,
            sample_element('procedure', row_index, ['bankruptcy', 'debt_settlement'])
                AS procedure_type
        FROM source_rows
        WHERE sample_uniform('is_insolvent', row_index) < 0.15 * pow(sample_risk(row_index), 4)
        """, person_count)


def add_bank_tables(writer: DatasetWriter, bank: int, row_count: int, person_count: int) -> None:
    slots = [slot for slot, banks in enumerate(SLOT_BANKS) if bank in banks]
    writer.connection.execute(f"""
        CREATE MACRO find_person_{bank}(customer_rank) AS
            customer_rank // {len(slots)} * {SLOT_COUNT}
            + {slots}[1 + customer_rank % {len(slots)}]""")
    customer_count = person_count // SLOT_COUNT * len(slots)
    loan_count = round(row_count * BANK_SHARES[bank] / 48)
    loan_query = build_loan_query(bank, customer_count, person_count)
    monthly_query = build_monthly_query(
        bank, build_loan_query(bank, customer_count, person_count, stride=24))
    for table, query, index_count in [
        ("loans", loan_query, loan_count),
        ("mortgages", build_mortgage_query(loan_query), loan_count),
        ("loan_snapshots", monthly_query, 24 * loan_count),
        ("installments", f"{monthly_query} WHERE month_index > first_month", 24 * loan_count),
        ("forbearance_measures", build_forbearance_query(loan_query), loan_count),
        ("applications", build_application_query(bank, customer_count, person_count),
         3 * loan_count // 2),
        ("revolving_credit", build_revolving_query(bank), 12 * customer_count),
        ("credit_scores", build_score_query(bank), 4 * customer_count),
    ]:
        writer.add_query(f"bank{bank}", table, query, index_count)


def generate_dataset() -> None:
    arguments = parse_arguments(create_argument_parser(__doc__), MINIMUM_ROW_COUNT)
    person_count = round(arguments.rows / 240 / SLOT_COUNT) * SLOT_COUNT
    writer = DatasetWriter(arguments, WORKLOAD_DIRECTORY)
    writer.connection.execute(MACROS)
    add_public_tables(writer)
    add_office_tables(writer, person_count)
    for bank in BANK_SHARES:
        add_bank_tables(writer, bank, arguments.rows, person_count)
    writer.write_files()


if __name__ == "__main__":
    generate_dataset()
