-- Monthly collection performance.
select bank_id, date_trunc('month', due_on)::date as due_month, sum(amount_due) as total_due,
    sum(amount_paid) / sum(amount_due) as collection_rate,
    count(*) filter (where days_late is null) as unpaid_count,
    avg(days_late) filter (where days_late > 0) as average_delay_days
from repayments
group by 1, 2
order by 1, 2;
