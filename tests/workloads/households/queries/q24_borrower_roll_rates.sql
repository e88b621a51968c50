-- Monthly roll rates in the second half-year between 30-day buckets of a borrower's worst arrears.
with monthly as (
  select person_id, period_end, least((max(days_past_due) + 29) // 30, 4) as bucket
  from loan_snapshots where period_end >= date '2026-06-30' group by person_id, period_end
), transitions as (
  select bucket as to_bucket, lag(bucket) over (partition by person_id order by period_end) as from_bucket
  from monthly
)
select from_bucket, to_bucket, count(*) as transition_count,
       count(*) / sum(count(*)) over (partition by from_bucket) as roll_rate
from transitions
where from_bucket is not null
group by from_bucket, to_bucket
order by from_bucket, to_bucket;
