-- For borrowers newly in default at several banks: each bank's lag behind the first to report.
with recognition as (
    select counterparty_id, bank_id, min(month_end) as recognized_on
    from exposures
    where stage = 3
    group by counterparty_id, bank_id
), earliest as (
    select counterparty_id, min(recognized_on) as first_recognized_on
    from recognition
    group by counterparty_id
    having count(*) > 1 and min(recognized_on) > date '2025-01-31'
)
select r.bank_id, count(*) as common_default_count,
    sum((r.recognized_on = e.first_recognized_on)::int) as reported_first_count,
    round(avg(date_diff('month', e.first_recognized_on, r.recognized_on)), 2) as mean_lag_months,
    max(date_diff('month', e.first_recognized_on, r.recognized_on)) as maximum_lag_months
from recognition r
join earliest e using (counterparty_id)
group by r.bank_id
order by r.bank_id;
