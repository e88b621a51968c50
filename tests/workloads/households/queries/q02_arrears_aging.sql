-- Monthly aging of arrears.
select period_end,
       case when days_past_due <= 30 then '001-030' when days_past_due <= 90 then '031-090'
            when days_past_due <= 365 then '091-365' else '366+' end as age_bucket,
       count(*) as loan_count, sum(arrears_amount) as arrears, sum(balance) as affected_balance
from loan_snapshots
where days_past_due > 0
group by 1, 2
order by 1, 2;
