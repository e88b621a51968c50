-- The 50 largest guarantors, with their own bank debt and their obligations relative to turnover.
with issued as (
    select guarantor_id, sum(guaranteed_amount) as guaranteed,
        count(distinct counterparty_id) as borrower_count
    from guarantees
    where expires_on > date '2026-12-31'
    group by guarantor_id
), own_debt as (
    select counterparty_id, sum(drawn_amount) as debt, max(stage) as worst_stage
    from exposures
    where month_end = date '2026-12-31'
    group by counterparty_id
)
select i.guarantor_id, c.name, c.office_grade, i.borrower_count, i.guaranteed,
    coalesce(d.debt, 0) as direct_debt, d.worst_stage,
    round((i.guaranteed + coalesce(d.debt, 0)) / nullif(c.annual_income, 0), 2) as times_turnover
from issued i
left join counterparties c on c.counterparty_id = i.guarantor_id
left join own_debt d on d.counterparty_id = i.guarantor_id
order by i.guaranteed desc, i.guarantor_id
limit 50;
