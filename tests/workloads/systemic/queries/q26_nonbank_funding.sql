-- Each bank's five largest financial-sector providers of repo funding in the fourth quarter.
select bank_id, counterparty_id, name, sum(cash_amount) as borrowed,
    sum(cash_amount * term_days) / sum(cash_amount) as weighted_term_days
from repos
join register using (counterparty_id)
where side = 'borrow' and traded_on >= '2026-10-01'
  and sector_code in (select sector_code from sectors where industry = 'Finance')
group by bank_id, counterparty_id, name
qualify row_number() over (partition by bank_id order by sum(cash_amount) desc, counterparty_id) <= 5
order by bank_id, borrowed desc, counterparty_id;
