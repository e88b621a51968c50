-- Debt to all banks as a multiple of EBITDA.
with debt as (
    select company_id, sum(drawn) as bank_debt from exposures where month_end = '2026-12-31' group by company_id
)
select c.size_class,
    case when f.company_id is null then 'no accounts' when f.ebitda <= 0 then 'no earnings'
         when d.bank_debt > 6 * f.ebitda then 'above 6x' when d.bank_debt > 4 * f.ebitda then '4x to 6x'
         else 'up to 4x' end as leverage_bucket,
    count(*) as borrowers, sum(d.bank_debt) as total_debt
from debt d
join companies c on c.company_id = d.company_id
left join financial_statements f on f.company_id = d.company_id and f.fiscal_year = 2025
group by 1, 2
order by 1, 2;
