#!/usr/bin/env python3
"""Write hybrid.toml and strict.toml of the stability workload for a number of banks."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

from federation_writer import write_federation_files  # noqa: E402

PRIVATE_TABLES = """\
[tables.loan_balances]
$bank_ownership
unique = [["contract_id", "period_end"]]
keys = [["contract_id"], ["obligor_id"]]
domains.period_end = "periods.period_end"
domains.portfolio = [
    "mortgage", "consumer", "revolving_retail", "working_capital", "investment", "commercial_property"]
domains.currency = ["EUR", "USD", "CHF", "GBP"]
domains.ifrs_stage = [1, 2, 3]
ranges.contract_id = [1, 9999999999]
ranges.obligor_id = $borrower_id_range
ranges.origination_date = [1985-01-01, 2026-12-31]
ranges.maturity_date = [2000-01-01, 2076-12-31]
ranges.interest_rate = [0, 0.5]
ranges.gross_amount = [0, 10000000000]
ranges.undrawn_amount = [0, 10000000000]
ranges.collateral_amount = [0, 10000000000]
ranges.loss_allowance = [0, 10000000000]
ranges.monthly_payment = [0, 10000000000]
ranges.days_in_arrears = [0, 9999]
visible_to.obligor_id = ["office"]

[tables.relationships]
$bank_ownership
unique = [["obligor_id"]]
keys = [["obligor_id"]]
domains.rating_grade = "rating_grades.rating_grade"
domains.prior_year_grade = "rating_grades.rating_grade"
ranges.obligor_id = $borrower_id_range
ranges.start_date = [1950-01-01, 2026-12-31]
ranges.verified_income = [0, 100000000]
visible_to.obligor_id = ["office"]

[tables.mortgage_terms]
$bank_ownership
unique = [["contract_id"]]
keys = [["contract_id"], ["obligor_id"]]
domains.property_district = "districts.district_code"
domains.buyer_type = ["first_time", "mover", "buy_to_let"]
ranges.contract_id = [1, 9999999999]
ranges.obligor_id = $borrower_id_range
ranges.origination_date = [1985-01-01, 2026-12-31]
ranges.original_amount = [0, 100000000]
ranges.purchase_price = [0, 100000000]
ranges.annual_income = [0, 100000000]
visible_to.obligor_id = ["office"]

[tables.workouts]
$bank_ownership
unique = [["obligor_id"]]
keys = [["obligor_id"]]
domains.resolution = ["settlement", "foreclosure", "sale", "write_off"]
ranges.obligor_id = $borrower_id_range
ranges.default_date = [2000-01-01, 2026-12-31]
ranges.closure_date = [2000-01-01, 2026-12-31]
ranges.defaulted_amount = [0, 10000000000]
ranges.recovered_amount = [0, 10000000000]
visible_to.obligor_id = ["office"]

[tables.capital_returns]
$bank_ownership
allow_row_level_release = true
unique = [["period_end"]]
domains.period_end = "periods.period_end"
ranges.cet1_capital = [0, 10000000000000]
ranges.risk_weighted_assets = [0, 100000000000000]
ranges.operating_profit = [-1000000000000, 1000000000000]

[tables.obligors]
$office_ownership
unique = [["obligor_id"]]
keys = [["obligor_id"], ["group_id"]]
domains.obligor_type = ["person", "company"]
domains.district_code = "districts.district_code"
domains.industry_code = "industries.industry_code"
ranges.obligor_id = $borrower_id_range
ranges.birth_year = [1900, 2008]
ranges.group_id = [1, 9999999]

[tables.company_accounts]
$office_ownership
unique = [["obligor_id", "fiscal_year"]]
keys = [["obligor_id"]]
domains.fiscal_year = [2024, 2025]
ranges.obligor_id = $borrower_id_range
ranges.turnover = [0, 1000000000000]
ranges.ebitda = [-1000000000000, 1000000000000]
ranges.interest_expense = [0, 1000000000000]
ranges.equity = [-1000000000000, 1000000000000]
ranges.cash = [0, 1000000000000]
ranges.employee_count = [0, 1000000]
"""
PUBLIC_TABLE_KEYS = {
    "banks": ["bank_id"],
    "periods": ["period_end"],
    "districts": ["district_code"],
    "house_prices": ["district_code", "price_year"],
    "industries": ["industry_code"],
    "rating_grades": ["rating_grade"],
    "scenarios": ["scenario"],
}


if __name__ == "__main__":
    write_federation_files(WORKLOAD_DIRECTORY, PRIVATE_TABLES, PUBLIC_TABLE_KEYS)
