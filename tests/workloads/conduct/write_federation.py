#!/usr/bin/env python3
"""Write hybrid.toml and strict.toml of the conduct workload for a number of banks."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from federation_writer import write_federation_files  # noqa: E402

PRIVATE_TABLES = """\
[tables.account_months]
$bank_ownership
unique = [["account_id", "reporting_date"]]
keys = [["account_id"], ["borrower_id"]]
domains.reporting_date = "calendar.reporting_date"
domains.product_code = "products.product_code"
domains.sales_channel = ["branch", "online", "broker", "retailer"]
ranges.account_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.opened_on = [1985-01-01, 2026-12-31]
ranges.credit_limit = [0, 1000000000]
ranges.balance = [0, 2000000000]
ranges.apr = [0, 9.9999]
ranges.payment_due = [0, 2000000000]
ranges.payment_received = [0, 2000000000]
ranges.interest_charged = [0, 100000000]
ranges.fees_charged = [0, 1000000]
ranges.days_past_due = [0, 9999]
visible_to.borrower_id = ["office"]

[tables.customer_profiles]
$bank_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
ranges.borrower_id = $borrower_id_range
ranges.customer_since = [1950-01-01, 2026-12-31]
ranges.credit_score = [0, 999]
ranges.monthly_income = [0, 10000000]
visible_to.borrower_id = ["office"]

[tables.applications]
$bank_ownership
unique = [["application_id"]]
keys = [["borrower_id"]]
domains.product_code = "products.product_code"
domains.outcome = ["approved", "rejected", "withdrawn"]
ranges.application_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.applied_on = [2025-01-01, 2026-12-31]
ranges.decided_on = [2026-01-01, 2026-12-31]
ranges.requested_amount = [0, 1000000000]
ranges.granted_amount = [0, 1000000000]
visible_to.borrower_id = ["office"]

[tables.complaints]
$bank_ownership
unique = [["complaint_id"]]
keys = [["borrower_id"]]
domains.reason = ["fees", "affordability", "collections", "mis_selling", "credit_record"]
ranges.complaint_id = [1, 9999999999]
ranges.borrower_id = $borrower_id_range
ranges.received_on = [2026-01-01, 2026-12-31]
ranges.closed_on = [2026-01-01, 2026-12-31]
ranges.redress_amount = [0, 10000000]
visible_to.borrower_id = ["office"]

[tables.state_guarantees]
$bank_ownership
unique = [["account_id"]]
keys = [["account_id"]]
domains.scheme = ["start_up", "growth", "export", "green"]
ranges.account_id = [1, 9999999999]
ranges.coverage_ratio = [0, 1]

[tables.borrowers]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"], ["household_id"]]
domains.segment = ["consumer", "micro", "small", "medium", "large"]
domains.region_code = "regions.region_code"
domains.sector_code = "sectors.sector_code"
ranges.borrower_id = $borrower_id_range
ranges.birth_year = [1900, 2008]
ranges.household_id = [1, 999999999]
ranges.founding_year = [1600, 2026]

[tables.debt_relief_cases]
$office_ownership
unique = [["borrower_id"]]
keys = [["borrower_id"]]
domains.case_type = ["moratorium", "repayment_plan", "bankruptcy"]
ranges.borrower_id = $borrower_id_range
ranges.filed_on = [2025-01-01, 2026-12-31]
"""
PUBLIC_TABLE_KEYS = {
    "lenders": ["bank_id"],
    "calendar": ["reporting_date"],
    "products": ["product_code"],
    "regions": ["region_code"],
    "sectors": ["sector_code"],
    "shocks": ["scenario"],
}


if __name__ == "__main__":
    write_federation_files(WORKLOAD_DIRECTORY, PRIVATE_TABLES, PUBLIC_TABLE_KEYS)
