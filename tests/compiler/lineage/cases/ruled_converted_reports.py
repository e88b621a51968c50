"""A report in one currency keeps its row if no total cancels the exchange rate."""

from ruled_case_weights import BANK_RULE, check_row_count, start_weighted_loans
from support import Federation

RATE = "CASE currency WHEN 'USD' THEN 0.9 ELSE 1 END"


def check_row_is_kept(federation: Federation, calls: str) -> None:
    """Only one bank lends USD, and none GBP."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, calls.format(rate=RATE.replace("USD", "GBP")))
    check_row_count(federation, 1, calls.format(rate=RATE))


def case_exposure_beside_loss(federation: Federation) -> None:
    """Both totals are converted."""
    check_row_is_kept(federation, "sum(ead * {rate}), sum(ead * lgd * {rate})")


def case_weighted_average(federation: Federation) -> None:
    """The answer is one quotient."""
    check_row_is_kept(federation, "sum(ead * {rate} * rate) / sum(ead * {rate})")


def case_total_beside_maximum(federation: Federation) -> None:
    """A maximum cancels no sum."""
    check_row_is_kept(federation, "sum(ead * {rate}), max(ead)")


def case_converted_sum_of_columns(federation: Federation) -> None:
    """No other total reads either column."""
    check_row_is_kept(federation, "sum((ead + collateral) * {rate}), count(*)")


def case_converted_branches(federation: Federation) -> None:
    """The count cancels neither total."""
    check_row_is_kept(federation, "sum(greatest(ead - collateral, 0) * {rate}), count(*)")
