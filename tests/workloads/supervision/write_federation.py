#!/usr/bin/env python3
"""Write hybrid.toml and strict.toml of the supervision workload for a number of banks."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from federation_writer import write_federation_files  # noqa: E402

PRIVATE_TABLES = """\
[tables.own_funds]
$bank_ownership
allow_row_level_release = true
unique = [["bank_id"]]
ranges.cet1_capital = [0, 10000000000000]
ranges.risk_exposure_amount = [0, 100000000000000]

[tables.instruments]
$bank_ownership
unique = [["instrument_id"]]
keys = [["instrument_id"], ["debtor_id"]]
domains.instrument_type = "model_parameters.instrument_type"
domains.currency = "exchange_rates.currency"
domains.rate_type = ["fixed", "variable", "mixed"]
ranges.instrument_id = [1, 9999999999]
ranges.debtor_id = $borrower_id_range
ranges.inception_date = [1990-01-01, 2026-06-30]
ranges.maturity_date = [2025-06-30, 2070-12-31]
ranges.commitment_amount = [0, 5000000000]
visible_to.debtor_id = ["office"]

[tables.financials]
$bank_ownership
unique = [["instrument_id", "reference_date"]]
keys = [["instrument_id"]]
domains.reference_date = "exchange_rates.reference_date"
domains.default_status = ["performing", "unlikely_to_pay", "past_due"]
ranges.instrument_id = [1, 9999999999]
ranges.outstanding_amount = [0, 5000000000]
ranges.off_balance_amount = [0, 5000000000]
ranges.arrears_amount = [0, 5000000000]
ranges.impairment_amount = [0, 5000000000]
ranges.interest_rate = [0, 0.5]

[tables.joint_debtors]
$bank_ownership
unique = [["instrument_id", "debtor_id"]]
keys = [["instrument_id"], ["debtor_id"]]
ranges.instrument_id = [1, 9999999999]
ranges.debtor_id = $borrower_id_range
ranges.liability_share = [0, 1]
visible_to.debtor_id = ["office"]

[tables.protections]
$bank_ownership
unique = [["protection_id"]]
keys = [["instrument_id"], ["provider_id"]]
domains.protection_type = "haircuts.protection_type"
ranges.protection_id = [1, 9999999999]
ranges.instrument_id = [1, 9999999999]
ranges.provider_id = $borrower_id_range
ranges.allocated_value = [0, 20000000000]
ranges.valuation_date = [1990-01-01, 2026-06-30]
visible_to.provider_id = ["office"]

[tables.debtor_assessments]
$bank_ownership
unique = [["debtor_id"]]
keys = [["debtor_id"]]
ranges.debtor_id = $borrower_id_range
ranges.default_probability = [0, 1]
ranges.annual_income = [0, 500000000000]
visible_to.debtor_id = ["office"]

[tables.counterparties]
$office_ownership
unique = [["counterparty_id"]]
keys = [["counterparty_id"], ["ultimate_parent_id"]]
domains.institutional_sector = ["household", "corporation", "financial", "government"]
domains.province_id = "provinces.province_id"
domains.nace_section = "activities.nace_section"
ranges.counterparty_id = $borrower_id_range
ranges.ultimate_parent_id = $borrower_id_range
ranges.employee_count = [0, 1000000]
ranges.birth_date = [1900-01-01, 2008-06-30]
"""
PUBLIC_TABLE_KEYS = {
    "reporting_agents": ["bank_id"],
    "provinces": ["province_id"],
    "activities": ["nace_section"],
    "exchange_rates": ["reference_date", "currency"],
    "model_parameters": ["scenario", "instrument_type"],
    "haircuts": ["scenario", "protection_type"],
}


if __name__ == "__main__":
    write_federation_files(WORKLOAD_DIRECTORY, PRIVATE_TABLES, PUBLIC_TABLE_KEYS)
