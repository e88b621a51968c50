#!/usr/bin/env python3
"""Write hybrid.toml and strict.toml of the register workload for a number of banks."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from federation_writer import write_federation_files  # noqa: E402

PRIVATE_TABLES = """\
[tables.bank_capital]
$bank_ownership
allow_row_level_release = true
unique = [["bank_id"]]
ranges.tier1_capital = [0, 10000000000000]
ranges.risk_weighted_assets = [0, 100000000000000]

[tables.exposures]
$bank_ownership
unique = [["loan_id", "month_end"]]
keys = [["loan_id"], ["borrower_id"]]
domains.month_end = [
    2025-12-31, 2026-01-31, 2026-02-28, 2026-03-31, 2026-04-30, 2026-05-31, 2026-06-30,
    2026-07-31, 2026-08-31, 2026-09-30, 2026-10-31, 2026-11-30, 2026-12-31]
domains.product = [
    "credit_card", "overdraft", "consumer_loan", "car_loan", "mortgage",
    "credit_line", "term_loan", "leasing", "property_loan"]
domains.currency = ["EUR", "USD", "CHF", "GBP"]
domains.stage = [1, 2, 3]
ranges.loan_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.originated_on = [1990-01-01, 2026-12-31]
ranges.matures_on = [2025-01-01, 2070-12-31]
ranges.interest_rate_bps = [0, 5000]
ranges.drawn = [0, 2000000000]
ranges.undrawn = [0, 2000000000]
ranges.collateral_value = [0, 20000000000]
ranges.provision = [0, 2000000000]
ranges.days_past_due = [0, 3650]
visible_to.borrower_id = ["office"]

[tables.customers]
$bank_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
domains.grade = "rating_scale.grade"
ranges.borrower_id = $borrower_id_range
ranges.annual_income = [0, 500000000000]
visible_to.borrower_id = ["office"]

[tables.guarantees]
$bank_ownership
unique = [["loan_id"]]
keys = [["loan_id"], ["borrower_id"], ["guarantor_id"]]
ranges.loan_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.guarantor_id = $borrower_id_range
ranges.guaranteed_amount = [0, 2000000000]
visible_to.borrower_id = ["office"]
visible_to.guarantor_id = ["office"]

[tables.borrowers]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"], ["group_id"]]
domains.borrower_type = ["person", "company"]
domains.region_code = "regions.region_code"
domains.sector_code = "sectors.sector_code"
domains.size_class = ["micro", "small", "medium", "large"]
ranges.borrower_id = $borrower_id_range
ranges.birth_year = [1900, 2008]
ranges.group_id = [1, 9999999]

[tables.company_groups]
$office_ownership
unique = [["group_id"]]
keys = [["group_id"]]
domains.ownership_type = ["family", "listed", "foreign", "state"]
ranges.group_id = [1, 9999999]

[tables.insolvencies]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
domains.proceeding = ["liquidation", "restructuring", "debt_relief"]
ranges.borrower_id = $borrower_id_range
ranges.filed_on = [2025-01-01, 2026-12-31]
"""
PUBLIC_TABLE_KEYS = {
    "institutions": ["bank_id"],
    "regions": ["region_code"],
    "sectors": ["sector_code"],
    "rating_scale": ["grade"],
    "stress_scenarios": ["scenario", "sector_code"],
}


if __name__ == "__main__":
    write_federation_files(WORKLOAD_DIRECTORY, PRIVATE_TABLES, PUBLIC_TABLE_KEYS)
