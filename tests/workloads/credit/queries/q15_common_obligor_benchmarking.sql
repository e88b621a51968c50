-- Each bank's ratings compared with those of the other lenders to the same non-defaulted firm.
-- A negative notch difference means that the bank is more optimistic than its peers.
with rated as (
    select bank_id, grade, pd,
        count(*) over obligor as bank_count,
        sum(grade) over obligor as grade_sum,
        max(pd) over obligor as highest_pd
    from internal_ratings
    where quarter_end = date '2026-12-31' and grade < 10
        and counterparty_id in (
            select counterparty_id from counterparties where segment <> 'household')
    window obligor as (partition by counterparty_id)
)
select bank_id, count(*) as common_obligor_count,
    round(avg(grade - (grade_sum - grade) / (bank_count - 1)), 6) as mean_notch_difference,
    count(*) filter (where 3 * pd < highest_pd) as pd_outlier_count
from rated
where bank_count >= 2
group by bank_id
order by bank_id;
