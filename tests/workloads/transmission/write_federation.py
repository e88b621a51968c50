#!/usr/bin/env python3
"""Write hybrid.toml and strict.toml of the transmission workload for a number of banks."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from federation_writer import write_federation_files  # noqa: E402

PRIVATE_TABLES = """\
[tables.credit_positions]
$bank_ownership
unique = [["contract_id", "month_end"]]
keys = [["contract_id"], ["borrower_id"]]
domains.month_end = "policy_rates.month_end"
domains.product = [
    "mortgage", "consumer_loan", "overdraft", "commercial_mortgage", "term_loan", "credit_line"]
domains.rate_type = ["fixed", "floating"]
ranges.contract_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.start_date = [1980-01-01, 2026-12-31]
ranges.maturity_date = [2000-01-01, 2076-12-31]
ranges.next_reset_date = [2026-01-01, 2076-12-31]
ranges.interest_rate = [0, 99]
ranges.outstanding = [0, 5000000000]
ranges.undrawn = [0, 5000000000]
ranges.provision = [0, 5000000000]
ranges.ifrs_stage = [1, 3]
ranges.days_past_due = [0, 9999]
visible_to.borrower_id = ["office"]

[tables.borrower_ratings]
$bank_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
ranges.borrower_id = $borrower_id_range
ranges.relationship_start = [1900-01-01, 2026-12-31]
ranges.default_probability = [0, 1]
ranges.annual_income = [0, 100000000]
visible_to.borrower_id = ["office"]

[tables.loan_requests]
$bank_ownership
unique = [["request_id"]]
keys = [["borrower_id"]]
ranges.request_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.decision_date = [2026-01-01, 2026-12-31]
ranges.requested_amount = [0, 5000000000]
visible_to.borrower_id = ["office"]

[tables.properties]
$bank_ownership
unique = [["contract_id"]]
keys = [["contract_id"]]
domains.energy_label = ["A", "B", "C", "D", "E", "F", "G"]
ranges.contract_id = [1, 9999999999]
ranges.market_value = [0, 10000000000]

[tables.balance_sheets]
$bank_ownership
allow_row_level_release = true
unique = [["bank_id", "month_end"]]
domains.month_end = "policy_rates.month_end"
ranges.tier1_capital = [0, 10000000000000]
ranges.risk_weighted_assets = [0, 100000000000000]
ranges.deposit_rate = [-5, 99]

[tables.borrowers]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"], ["group_id"]]
domains.borrower_type = ["person", "company"]
domains.region_code = "regions.region_code"
domains.sector_code = "sectors.sector_code"
domains.size_class = ["micro", "small", "medium", "large"]
ranges.borrower_id = $borrower_id_range
ranges.group_id = [1, 99999999]

[tables.company_emissions]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
ranges.borrower_id = $borrower_id_range
ranges.co2_tonnes = [0, 500000000]
ranges.total_assets = [0, 1000000000000]
"""
PUBLIC_TABLE_KEYS = {
    "banks": ["bank_id"],
    "policy_rates": ["month_end"],
    "regions": ["region_code"],
    "sectors": ["sector_code"],
    "scenarios": ["scenario"],
    "sector_shocks": ["scenario", "sector_code"],
}


if __name__ == "__main__":
    write_federation_files(WORKLOAD_DIRECTORY, PRIVATE_TABLES, PUBLIC_TABLE_KEYS)
