-- Borrower debt by number of lending banks.
select lender_count, count(*) as borrowers, sum(debt) as total_debt, median(debt) as median_debt,
    quantile_disc(debt, 0.99) as p99_debt
from (
    select counterparty_id, count(distinct bank_id) as lender_count, sum(outstanding) as debt
    from loan_balances
    where month_end = '2026-12-31'
    group by counterparty_id
) per_borrower
group by lender_count
order by lender_count;
