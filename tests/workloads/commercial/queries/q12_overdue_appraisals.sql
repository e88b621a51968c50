-- Collateral whose appraisal is older than its type permits.
select c.bank_id, c.collateral_type, count(*) as overdue_items, sum(c.appraised_value) as overdue_value,
    min(c.appraised_on) as oldest_appraisal
from collateral c
join collateral_types t on t.collateral_type = c.collateral_type
where date_diff('day', c.appraised_on, date '2026-12-31') > t.reappraisal_days
group by all
order by all;
