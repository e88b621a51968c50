-- Bank debt to EBITDA of profitable non-financial firms.
with debt as (
    select counterparty_id, sum(outstanding) as bank_debt
    from loan_balances where month_end = '2026-12-31' group by 1
)
select industry, count(*) as firm_count,
    round(median(bank_debt / ebitda), 3) as median_leverage,
    round(quantile_cont(bank_debt / ebitda, 0.9), 3) as p90_leverage,
    sum(if(bank_debt > 6 * ebitda, bank_debt, 0)) / sum(bank_debt) as highly_leveraged_share
from debt
join register using (counterparty_id)
join sectors using (sector_code)
where ebitda > 0 and industry != 'Finance'
group by industry
order by industry;
