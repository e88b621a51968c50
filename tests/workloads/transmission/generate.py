#!/usr/bin/env python3
"""Generate the Parquet files of the transmission workload; --rows 6000000000 is its full size.

It uses the register workload's Population. The seed changes neither row counts nor distinct counts of keys.
"""

import calendar
import sys
from datetime import date
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from register import generate as register  # noqa: E402
from register.generate import COMPANY_STRIDE, LOAN_PERIODS, MONTH_COUNT, Part, Population  # noqa: E402

MINIMUM_ROW_COUNT = register.MINIMUM_ROW_COUNT
MORTGAGE_STRIDE = 9
GROUP_MEMBER_STRIDE = 4 * COMPANY_STRIDE
EMITTER_SLOTS = list(range(0, register.SLOT_COUNT, 25 * COMPANY_STRIDE))
POLICY_RATES = [2.0, 2.0, 2.25, 2.5, 2.5, 3.0, 3.25, 3.25, 3.5, 3.75, 3.75, 4.0, 4.0]
CARBON_INTENSIVE_SECTORS = {"A", "B", "C", "D", "H"}


def create_positions_part(population: Population, bank: int, contract_count: int) -> Part:
    """Each customer has one contract, and the others go to random customers. Every MORTGAGE_STRIDE-th is a mortgage."""
    slots = population.bank_slots[bank]
    customer_count = population.count_borrowers(slots)
    query = f"""
        WITH contract_months AS (
            SELECT row_index % {contract_count} AS contract_index, row_index // {contract_count} AS month_index,
                {list(map(list, LOAN_PERIODS))}[1 + contract_index % {len(LOAN_PERIODS)}] AS month_range,
                contract_index * 1024 + {bank} AS contract_key,
                if(contract_index < {customer_count}, contract_index, sample_zipf('customer', contract_key, {customer_count}, 0.3)) AS customer_rank
            FROM source_rows),
        contract_terms AS (
            SELECT *, {population.format_borrower_lookup(slots, "customer_rank")} AS borrower,
                CASE WHEN contract_index % {MORTGAGE_STRIDE} = 0 THEN 1 ELSE 2 + sample_integer('type', contract_key, 2) END AS type_index,
                type_index = 3 AS is_revolving,
                is_revolving OR sample_uniform('floating', contract_key) < {0.2 + bank % 6 / 10:.1f} AS is_floating,
                sample_element('reset', contract_key, [1, 3, 3, 6, 12]) AS reset_months,
                (month_index + sample_integer('reset_offset', contract_key, 12)) % reset_months AS months_since_reset
            FROM contract_months WHERE month_index BETWEEN month_range[1] AND month_range[2]),
        contract_states AS (
            SELECT *, type_index + if(is_company(borrower), 3, 0) AS product_index,
                least(5e9, sample_scale(borrower) * sample_lognormal('principal', contract_key, [85000, 6000, 1500, 120000, 35000, 20000][product_index], 0.6)) AS principal,
                greatest(month_range[1], if(is_floating, month_index - months_since_reset, 0)) AS pricing_month,
                month_index - sample_distress_month(borrower) - sample_integer('delay', contract_key, 3) AS missed_payment_count
            FROM contract_terms)
        SELECT {bank} AS bank_id, get_month_end(month_index) AS month_end, contract_index + 1 AS contract_id, format_borrower_id(borrower) AS borrower_id,
            ['mortgage', 'consumer_loan', 'overdraft', 'commercial_mortgage', 'term_loan', 'credit_line'][product_index] AS product,
            get_month_end(month_range[1]) - sample_days('start', contract_key, if(month_range[1] = 0, 2500, 28)) AS start_date,
            CASE WHEN NOT is_revolving THEN get_month_end(month_range[2]) + 1 + sample_days('maturity', contract_key, if(type_index = 1, 9000, 2000)) END AS maturity_date,
            if(is_floating, 'floating', 'fixed') AS rate_type,
            CASE WHEN is_floating THEN least(maturity_date, last_day(month_end + to_months(CAST(reset_months - months_since_reset AS INTEGER)))) END AS next_reset_date,
            {POLICY_RATES}[1 + pricing_month] * {0.65 + bank % 8 / 20:.2f}
                + sample_lognormal('spread', contract_key, [1.4, 5.5, 8.5, 1.9, 2.4, 3.2][product_index], 0.25) AS interest_rate,
            principal * if(is_revolving, greatest(0, 0.9 * sample_uniform('utilization', contract_key) + 0.2 * sample_uniform('drawdown', contract_key * 16 + month_index) - 0.1),
                (maturity_date - month_end) / (maturity_date - start_date)) AS outstanding,
            if(is_revolving, principal - outstanding, 0) AS undrawn,
            if(missed_payment_count BETWEEN 1 AND sample_integer('cure', contract_key, 28), least(month_end - start_date, 30 * missed_payment_count - contract_index % 29), 0) AS days_past_due,
            CASE WHEN days_past_due > 90 THEN 3 WHEN days_past_due > 30 OR sample_uniform('stage', contract_key * 4 + month_index // 4) < 0.06 THEN 2 ELSE 1 END AS ifrs_stage,
            outstanding * [0.004, 0.05, 0.5][ifrs_stage] * (0.6 + 0.8 * sample_uniform('coverage', contract_key)) AS provision
        FROM contract_states"""
    distinct_counts = {"contract_id": contract_count, "borrower_id": customer_count}
    return Part(f"bank{bank}", "credit_positions", MONTH_COUNT * contract_count, register.count_loan_months(contract_count), distinct_counts, query)


def create_ratings_part(population: Population, bank: int) -> Part:
    slots = population.bank_slots[bank]
    row_count = population.count_borrowers(slots)
    return Part(f"bank{bank}", "borrower_ratings", row_count, row_count, {"borrower_id": row_count}, f"""
        SELECT {bank} AS bank_id, format_borrower_id(borrower) AS borrower_id, borrower * 1024 + {bank} AS rating_key,
            DATE '2019-02-01' - sample_days('relationship', rating_key, 6000) AS relationship_start,
            least(1, sample_lognormal('risk', borrower, if(sample_distress_month(borrower) < 15, 0.08, 0.008), 0.9) * sample_lognormal('rating', rating_key, 1, 0.4)) AS default_probability,
            CASE WHEN NOT is_company(borrower) AND sample_uniform('documented', rating_key) < 0.88
                THEN least(1e8, sample_scale(borrower) * sample_lognormal('income', borrower, 26000, 0.4) * (0.9 + 0.2 * sample_uniform('declared', rating_key))) END AS annual_income
        FROM (SELECT {population.format_borrower_lookup(slots, "row_index")} AS borrower FROM source_rows)""")


def create_requests_part(population: Population, bank: int) -> Part:
    """Every seventh slot applies at its own banks, and at their predecessors in the bank order."""
    candidate_slots = {*population.bank_slots[bank], *population.bank_slots.get(bank + 1, [])}
    slots = [0, *sorted(slot for slot in candidate_slots if slot % 7 == 1)]
    applicant_count = population.count_borrowers(slots)
    row_count = applicant_count * 5 // 4
    return Part(f"bank{bank}", "loan_requests", row_count, row_count, {"borrower_id": applicant_count}, f"""
        SELECT {bank} AS bank_id, row_index + 1 AS request_id, row_index * 1024 + {bank} AS request_key, format_borrower_id(borrower) AS borrower_id,
            sample_days('decision', request_key, 365) AS day_index, DATE '2026-01-01' + day_index AS decision_date,
            least(5e9, sample_scale(borrower) * sample_lognormal('requested', request_key, if(is_company(borrower), 40000, 9000), 1)) AS requested_amount,
            sample_uniform('granted', request_key) > {0.1 + bank % 4 / 25:.2f} + day_index / 3000 + if(sample_distress_month(borrower) < 15, 0.4, 0) AS is_granted
        FROM (SELECT row_index, {population.format_borrower_lookup(slots, f"(row_index % {applicant_count})")} AS borrower FROM source_rows)""")


def list_bank_parts(population: Population, bank: int, row_count: float) -> list[Part]:
    """Choose the number of contracts so that the parts of bank total about row_count rows."""
    ratings, requests = create_ratings_part(population, bank), create_requests_part(population, bank)
    rows_per_contract = register.count_loan_months(len(LOAN_PERIODS)) / len(LOAN_PERIODS) + 1 / MORTGAGE_STRIDE
    contract_count = max(ratings.row_count, round((row_count - ratings.row_count - requests.row_count) / rows_per_contract))
    property_count = len(range(0, contract_count, MORTGAGE_STRIDE))
    return [
        ratings, requests, create_positions_part(population, bank, contract_count),
        Part(f"bank{bank}", "properties", property_count, property_count, {"contract_id": property_count}, f"""
            SELECT {bank} AS bank_id, row_index * {MORTGAGE_STRIDE} + 1 AS contract_id, row_index * 1024 + {bank} AS property_key,
                sample_lognormal('value', property_key, 230000, 0.5) AS market_value,
                sample_element('label', property_key, ['A', 'B', 'C', 'C', 'D', 'D', 'E', 'F', 'G', NULL, NULL]) AS energy_label,
                sample_uniform('flood', property_key) < 0.09 AS is_in_flood_zone
            FROM source_rows"""),
        Part(f"bank{bank}", "balance_sheets", MONTH_COUNT, MONTH_COUNT, {}, f"""
            SELECT {bank} AS bank_id, get_month_end(row_index) AS month_end,
                {contract_count} * (21000 + 40 * row_index + 6000 * sample_uniform('assets', {bank})) AS risk_weighted_assets,
                risk_weighted_assets * (0.11 + 0.08 * sample_uniform('capital', {bank}) + 0.0003 * row_index) AS tier1_capital,
                {POLICY_RATES}[1 + row_index] * (0.2 + 0.4 * sample_uniform('deposit_beta', {bank})) AS deposit_rate
            FROM source_rows""")]


def list_parts(population: Population) -> list[Part]:
    """Every fourth company belongs to a group, and every 25th reports its emissions. National companies do both."""
    borrower_count, emitter_count = population.borrower_count, population.count_borrowers(EMITTER_SLOTS)
    group_count = borrower_count // GROUP_MEMBER_STRIDE // 5
    # The distinct count of group_id includes NULL.
    borrowers = Part("office", "borrowers", borrower_count, borrower_count, {"borrower_id": borrower_count, "group_id": group_count + 1}, f"""
        SELECT format_borrower_id(row_index) AS borrower_id, if(is_company(row_index), 'company', 'person') AS borrower_type,
            sample_skewed_element('region', row_index, {[region[0] for region in register.REGIONS]}) AS region_code,
            if(is_company(row_index), sample_skewed_element('sector', row_index, {[sector[0] for sector in register.SECTORS]}), NULL) AS sector_code,
            if(is_company(row_index), ['micro', 'small', 'medium', 'large'][least(4, 1 + CAST(floor(log(4, sample_scale(row_index))) AS INTEGER))], NULL) AS size_class,
            (row_index - {population.national_count}) // {GROUP_MEMBER_STRIDE} AS member_rank,
            CASE WHEN row_index < {population.national_count} THEN 1 + row_index
                WHEN (row_index - {population.national_count}) % {GROUP_MEMBER_STRIDE} = 0
                THEN 1 + if(member_rank < {group_count}, member_rank, sample_zipf('group', row_index, {group_count}, 0.5)) END AS group_id
        FROM source_rows""")
    emissions = Part("office", "company_emissions", emitter_count, emitter_count, {"borrower_id": emitter_count}, f"""
        SELECT format_borrower_id(borrower) AS borrower_id,
            least(1e12, sample_scale(borrower) * sample_lognormal('company_assets', borrower, 2e6, 0.5)) AS total_assets,
            least(5e8, total_assets * sample_lognormal('intensity', borrower, 0.0002, 1.3)) AS co2_tonnes,
            sample_uniform('transition_plan', borrower) < 0.35 AS has_transition_plan
        FROM (SELECT {population.format_borrower_lookup(EMITTER_SLOTS, "row_index")} AS borrower FROM source_rows)""")
    return population.append_bank_parts([borrowers, emissions], list_bank_parts)


def create_public_rows(bank_count: int) -> dict[str, list[tuple[object, ...]]]:
    month_ends = [date(2025, 12, 31), *(date(2026, month, calendar.monthrange(2026, month)[1]) for month in range(1, 13))]
    return {
        "banks": [(bank, f"Bank {bank:03d}", "universal" if bank <= 4 else ["retail", "corporate", "cooperative"][bank % 3]) for bank in range(1, bank_count + 1)],
        "policy_rates": list(zip(month_ends, POLICY_RATES)),
        "regions": [region[:2] for region in register.REGIONS],
        "sectors": [(code, name, code in CARBON_INTENSIVE_SECTORS) for code, name, _ in register.SECTORS],
        "scenarios": [("baseline", 0, 0), ("tightening", 3, 0.25), ("carbon_price", 1, 0.1)],
        "sector_shocks": [
            (scenario, code, multiplier) for code, _, loss_rate in register.SECTORS
            for scenario, multiplier in [("baseline", 1), ("tightening", round(1 + 90 * loss_rate, 2)), ("carbon_price", 4 if code in CARBON_INTENSIVE_SECTORS else 1.2)]]}


if __name__ == "__main__":
    register.generate_dataset(sys.modules[__name__])
